package engine

import (
	"errors"
	"fmt"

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

// makePlaceholder returns the part that extract selects from a table with a deletion of key, padded so that the part has
// length bytes. It returns nil if no padding gives that length.
func (e *Engine) makePlaceholder(key pebble.InternalKey, length int, extract func(table []byte) []byte) []byte {
	// The lengths of offsets depend on the padding, so that it takes a few corrections.
	const maxAttemptCount = 8
	options := e.options.MakeWriterOptions(0, e.DB.TableFormat())
	options.Compression, options.FilterPolicy = sstable.NoCompression, nil
	for attempt, paddingLength := 0, 1; attempt < maxAttemptCount && paddingLength >= 0; attempt++ {
		var object objstorage.MemObj
		writer := sstable.NewRawWriter(&object, options)
		err := writer.Add(pebble.MakeInternalKey(key.UserKey, key.SeqNum(), pebble.InternalKeyKindDelete), make([]byte, paddingLength), false)
		if errors.Join(err, writer.Close()) != nil {
			return nil
		}
		part := extract(object.Data())
		if len(part) == length {
			return part
		}
		paddingLength += length - len(part)
	}
	return nil
}

// makePlaceholderBlock returns a data block of length bytes and its trailer, or nil.
func (e *Engine) makePlaceholderBlock(key pebble.InternalKey, length int) []byte {
	return e.makePlaceholder(key, length+block.TrailerLen, func(table []byte) []byte {
		reader, err := sstable.NewMemReader(table, e.options.MakeReaderOptions())
		if err != nil {
			return nil
		}
		defer reader.Close()
		layout, err := reader.Layout()
		if err != nil {
			return nil
		}
		return table[:layout.Data[0].Length+block.TrailerLen]
	})
}

// PatchTable makes a damaged table readable. The caller must have recorded durably that it uses no key of damage.Spans before
// replacing it. An interrupted call leaves a corrupt table. The result is ErrTableReplaced if more than data blocks was damaged.
func (e *Engine) PatchTable(damage *Damage) error {
	if damage.patches == nil {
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

// replaceTable keeps the table's size, which Pebble compares with its manifest. Open readers keep the old file.
func (e *Engine) replaceTable(damage *Damage) error {
	placeholder := e.makePlaceholder(damage.table.Smallest, int(damage.table.Size), func(table []byte) []byte { return table })
	if placeholder == nil {
		return fmt.Errorf("%w: file %q is corrupt, and no placeholder has its size of %d bytes", ErrCorrupt, damage.Path, damage.table.Size)
	}
	temporaryPath := damage.Path + ".placeholder"
	if err := e.writePatches(temporaryPath, []blockPatch{{data: placeholder}}); err != nil {
		return err
	}
	if err := e.FS.Rename(temporaryPath, damage.Path); err != nil {
		return err
	}
	return fmt.Errorf("%w: %q", ErrTableReplaced, damage.Path)
}
