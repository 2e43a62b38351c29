package backup

import (
	"context"
	"io"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/backup/block"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// targetBlockSize is the size of the changes that are compressed together, in about one time slice.
	targetBlockSize = 128 << 10
	// maxSharedExtentSize is the size above which an extent gets an archive of its own.
	maxSharedExtentSize = 4 << 20
)

// extentWriter builds one extent in memory, or streams it to an archive once it is large. The caller defers abort.
type extentWriter struct {
	config *Config
	entry  entry
	// data holds the blocks that are in no object yet.
	data           []byte
	block, encoded []byte
	archive        *objectWriter
	// base is a finished image that this extent continues. It goes to the same archive, since a restore needs both or neither.
	base *extentWriter
	// spool, if set, gets the blocks in place of an object.
	spool io.Writer
	// observeChange, if set, gets each added change, or part of one.
	observeChange func(*message.Change) error
	// isSmall limits the extent to maxSmallExportSize.
	isSmall bool
	// databaseSize is the expected size of an archive.
	databaseSize int64
}

func (w *extentWriter) addChange(ctx context.Context, change *message.Change) error {
	if w.observeChange != nil {
		if err := w.observeChange(change); err != nil {
			return err
		}
	}
	w.encoded = change.Append(w.encoded[:0])
	w.block = codec.AppendBytes(w.block, w.encoded)
	if len(w.block) < targetBlockSize {
		return nil
	}
	admission.Yield()
	return w.endBlock(ctx)
}

// addState writes a base image.
func (w *extentWriter) addState(ctx context.Context, state kv.State) error {
	var part message.Change
	for pairs, err := range state {
		part.Writes = part.Writes[:0]
		for _, pair := range pairs {
			part.Writes = message.AppendWrite(part.Writes, pair.Key, pair.Value)
		}
		if err == nil && len(pairs) > 0 {
			err = w.addChange(ctx, &part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *extentWriter) endBlock(ctx context.Context) (err error) {
	if len(w.block) > 0 {
		start := len(w.data)
		w.data, w.block = block.Append(w.data, w.block), w.block[:0]
		w.entry.Size += int64(len(w.data) - start)
	}
	if w.isSmall && w.entry.Size > maxSmallExportSize {
		return errLargeExport
	} else if w.spool != nil {
		_, err = w.spool.Write(w.data)
		w.data = w.data[:0]
	} else if w.archive == nil && len(w.data) > maxSharedExtentSize {
		err = w.startArchive(ctx)
	}
	if w.archive != nil && err == nil {
		_, err = w.archive.Write(w.data)
		w.data = w.data[:0]
	}
	return err
}

func (w *extentWriter) startArchive(ctx context.Context) (err error) {
	if w.archive, err = w.config.startArchive(withExpectedSize(ctx, w.databaseSize), w.entry.database.name); err != nil || w.base == nil || w.base.archive != nil {
		return err
	}
	_, err = w.archive.Write(w.base.data)
	w.base.archive, w.base.data = w.archive, nil
	w.archive.addEntry(&w.base.entry)
	return err
}

// finish leaves either data to be written to a shared object, or an entry that names its archive.
func (w *extentWriter) finish(ctx context.Context) error {
	err := w.endBlock(ctx)
	w.block, w.encoded = nil, nil
	if err != nil || w.archive == nil {
		return err
	}
	w.data = nil
	w.archive.addEntry(&w.entry)
	return w.archive.commit()
}

func (w *extentWriter) abort() {
	if w.archive != nil {
		w.archive.abort()
	}
}
