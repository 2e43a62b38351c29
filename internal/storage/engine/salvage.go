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
	return errors.Join(e.FS.Rename(temporaryPath, path), e.syncDirectory(directory))
}

// SaveDamagedTable keeps a copy of a table that may hold the last copy of its keys, for the operator. It precedes PatchTable.
func (e *Engine) SaveDamagedTable(damage *Damage) error {
	err := vfs.Copy(e.FS, damage.Path, e.FS.PathJoin(e.Directory, "corrupt-"+e.FS.PathBase(damage.Path)))
	if errors.Is(err, fs.ErrNotExist) { // A compaction has dropped the table.
		return nil
	}
	return errors.Join(err, e.syncDirectory(e.Directory))
}

func (e *Engine) syncDirectory(path string) error {
	directory, err := e.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
