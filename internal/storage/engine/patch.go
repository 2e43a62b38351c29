package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble must read a block to compact it away, to excise it or to ingest over it. A corrupt block is therefore overwritten by a
// placeholder: a valid block of the same length that holds one deletion. See journal/scrubbing.md.

// ErrTableReplaced means that the engine must be closed and opened again, because Pebble caches a replaced table's layout.
var ErrTableReplaced = errors.New("a corrupt table was replaced")

type blockPatch struct {
	offset int64
	data   []byte
}

// makeTable returns a table without a filter, and its layout.
func (e *Engine) makeTable(addKeys func(sstable.RawWriter) error) ([]byte, *sstable.Layout, error) {
	options := e.options.MakeWriterOptions(0, e.DB.TableFormat())
	options.Compression, options.FilterPolicy = sstable.NoCompression, nil
	var object objstorage.MemObj
	writer := sstable.NewRawWriter(&object, options)
	if err := errors.Join(addKeys(writer), writer.Close()); err != nil {
		return nil, nil, err
	}
	reader, err := sstable.NewMemReader(object.Data(), e.options.MakeReaderOptions())
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	return object.Data(), layout, err
}

// makePlaceholderBlock returns a data block of length bytes that deletes key, and its trailer. It returns nil if no padding gives
// that length.
func (e *Engine) makePlaceholderBlock(key pebble.InternalKey, length int) []byte {
	// The lengths of offsets depend on the padding, so that it takes a few corrections.
	const maxAttemptCount = 8
	for attempt, paddingLength := 0, 1; attempt < maxAttemptCount && paddingLength >= 0; attempt++ {
		table, layout, err := e.makeTable(func(writer sstable.RawWriter) error { return writer.Add(key, make([]byte, paddingLength), false) })
		if err != nil {
			return nil
		} else if int(layout.Data[0].Length) == length {
			return table[:length+block.TrailerLen]
		}
		paddingLength += length - int(layout.Data[0].Length)
	}
	return nil
}

// NeedsReopening reports whether PatchTable returns ErrTableReplaced.
func (d *Damage) NeedsReopening() bool { return d.patches == nil }

// PatchTable makes a damaged table readable. The caller must have recorded durably that it uses no key of damage.Spans before
// replacing it. An interrupted call leaves a corrupt table. The result is ErrTableReplaced if more than data blocks was damaged.
func (e *Engine) PatchTable(damage *Damage) error {
	if damage.NeedsReopening() {
		return e.replaceTable(damage)
	}
	// If a compaction has just removed the table, this creates a file that the next start removes.
	// The table stays suspect, so that the next LocateDamage checks its other blocks.
	return e.writePatches(damage.Path, damage.patches)
}

func (e *Engine) writePatches(path string, patches []blockPatch) error {
	file, err := e.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, patch := range patches {
		_, writeError := file.WriteAt(patch.data, patch.offset)
		err = errors.Join(err, writeError)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// replaceTable writes a table without keys, which is smaller than any other. A gap before its footer keeps the size that Pebble
// compares with its manifest. Open readers keep the old file.
func (e *Engine) replaceTable(damage *Damage) error {
	empty, layout, err := e.makeTable(func(sstable.RawWriter) error { return nil })
	if err != nil {
		return err
	} else if uint64(len(empty)) > damage.table.Size {
		return fmt.Errorf("%w: file %q is corrupt, and no placeholder has its size of %d bytes", ErrCorrupt, damage.Path, damage.table.Size)
	}
	placeholder := slices.Insert(empty, int(layout.Footer.Offset), make([]byte, int(damage.table.Size)-len(empty))...)
	temporaryPath := damage.Path + ".placeholder"
	if err := e.writePatches(temporaryPath, []blockPatch{{data: placeholder}}); err != nil {
		return err
	}
	if err := e.FS.Rename(temporaryPath, damage.Path); err != nil {
		return err
	}
	return fmt.Errorf("%w: %q", ErrTableReplaced, damage.Path)
}
