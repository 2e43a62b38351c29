package replica

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
)

// maxBufferedChunkCount bounds a snapshot that is written as one batch. An ingestion costs a sync for each space, and holds
// up the engine's other writes for a sync of the manifest.
const maxBufferedChunkCount = 4

// snapshotData holds the received part of a snapshot. Its methods run in the background.
type snapshotData struct {
	// buffered holds every chunk until there are more than maxBufferedChunkCount, and *snapshotFiles holds them after that.
	buffered [][]byte
	*snapshotFiles
	chunkCount int
	// chunk holds the messages of a chunk until its last arrives.
	chunk []byte
}

type messageResult struct {
	isLast, hasFailed bool
	// encodedPoint is a new resumePoint, or nil.
	encodedPoint []byte
}

// visitChunk calls visit with each key and value, and reports whether the chunk is the last.
func visitChunk(chunk []byte, visit func(key, value []byte) error) (isLast bool, err error) {
	decoder := codec.NewDecoder(chunk)
	for decoder.HasMore() {
		key := decoder.ReadBytes()
		if len(key) < keys.SpaceLength {
			return true, decoder.Err()
		}
		if err := visit(key, decoder.ReadBytes()); err != nil {
			return false, err
		}
	}
	return false, decoder.Err()
}

// addMessage takes the part of snapshotReader.makePayload's result that follows the number.
func (d *snapshotData) addMessage(message []byte) (result messageResult, err error) {
	// A crash may have interrupted the removal of the tables that the stream continues.
	if d.chunkCount == 0 && !d.hasAllTables() {
		return messageResult{hasFailed: true}, nil
	}
	decoder := codec.NewDecoder(message)
	isPartial := decoder.ReadBool()
	part, err := s2.Decode(d.chunk[len(d.chunk):cap(d.chunk)], decoder.ReadRest())
	d.chunk = append(d.chunk, part...)
	if isPartial || err != nil {
		return result, err
	} else if d.copiesTables {
		result, err = d.addTableChunk(d.chunk)
		d.chunk, d.chunkCount = d.chunk[:0], d.chunkCount+1
		return result, err
	}
	d.buffered = append(d.buffered, d.chunk)
	if d.chunkCount++; d.chunkCount <= maxBufferedChunkCount && d.TableNames == nil {
		result.isLast, err = visitChunk(d.chunk, func(_, _ []byte) error { return nil })
		d.chunk = nil
		return result, err
	}
	for _, buffered := range d.buffered {
		if result.isLast, err = visitChunk(buffered, d.set); err != nil {
			return result, err
		}
	}
	d.buffered, d.chunk = nil, d.chunk[:0]
	if !result.isLast && d.unsavedBytes >= d.maxTableBytes {
		if err := d.finishTableAt(keys.MakeSuccessor(d.lastKey)); err != nil {
			return result, err
		}
		result.encodedPoint, err = d.saveResumePoint()
	}
	return result, err
}

// install atomically and durably replaces the keys of clearedSpan by the snapshot, and applies writes.
func (d *snapshotData) install(ctx context.Context, offer *snapshotOffer, writes []localWrite) error {
	if d.copiesTables {
		return d.ingestLayers(ctx, offer, writes)
	}
	oldSpans, err := listStoredSpans(d.engine.DB, keys.ReplicatedSpaces, d.ClearedSpan)
	if err != nil {
		return err
	}
	if d.TableNames != nil {
		return d.ingest(oldSpans, writes)
	}
	batch := d.engine.DB.NewBatch()
	defer batch.Close()
	for _, stored := range oldSpans {
		err = errors.Join(err, batch.DeleteRange(stored.Start, stored.End, nil))
	}
	for _, chunk := range d.buffered {
		_, chunkError := visitChunk(chunk, func(key, value []byte) error { return batch.Set(key, value, nil) })
		err = errors.Join(err, chunkError)
	}
	if err := errors.Join(err, addWrites(batch, writes)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return d.engine.Flush()
}
