package engine

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/keys"
)

// IsSalvageable reports whether the damage consists of data blocks that hold only rows or history.
func (d *Damage) IsSalvageable() bool {
	metadata := keys.Span{Start: keys.HeaderSpace[:1], End: keys.DurableSpaces.End}
	return d.patches != nil && !slices.ContainsFunc(d.Spans, metadata.Overlaps)
}

// PatchCheckpoint replaces a checkpoint's hard link to a damaged table, if it has one, by a copy without the keys of the corrupt blocks.
func (e *Engine) PatchCheckpoint(directory string, damage *Damage) error {
	path := e.FS.PathJoin(directory, e.FS.PathBase(damage.Path))
	temporaryPath := path + ".patched"
	if err := vfs.Copy(e.FS, path, temporaryPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if err := e.writePatches(temporaryPath, damage.patches); err != nil {
		return err
	}
	parent, err := e.FS.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(e.FS.Rename(temporaryPath, path), parent.Sync(), parent.Close())
}
