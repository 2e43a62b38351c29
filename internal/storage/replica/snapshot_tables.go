package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// A new replica of a range with at least Config.SnapshotTableBytes receives the sender's table files, most of them unchanged.
// They overlap, so their ingestion is not atomic. A replica that has keys therefore gets a stream of keys instead.

// A chunk of tables is a layer, one of these markers, and the next bytes of a file.
const (
	fileContinues byte = iota
	fileEnds
	snapshotEnds
)

// tableSource is shared by the streams of one outgoing snapshot, of which one reads at a time.
type tableSource struct {
	*engine.TableExport
	engine     *engine.Engine
	isLinked   bool
	tableCount int
}

// tableReader is the position of one stream in a tableSource.
type tableReader struct {
	*tableSource
	index, layer int
	// savedCount is the number of tables of the last resumePoint, which no stream sends again.
	savedCount int
	// path is empty between files.
	path   string
	offset int64
}

// beginTableExport follows openEngineSnapshot. It returns nil for a small range, without space for the rewritten tables, and while a
// table is corrupt, because a stream of keys skips the deleted ones.
func (s *Store) beginTableExport(r *replica) *tableSource {
	const minExportFreeBytes = 1 << 30
	storageEngine := s.config.Engine
	if r.sizeBytes < int64(s.config.SnapshotTableBytes) || s.freeDiskBytes.Load() < minExportFreeBytes || storageEngine.HasSuspectTables() {
		return nil
	}
	export, err := storageEngine.BeginExport(storageEngine.FS.PathJoin(s.getSnapshotDirectory(), fmt.Sprintf("outgoing-%016x", s.random.Uint64())))
	s.checkError(err)
	return &tableSource{TableExport: export, engine: storageEngine}
}

// appendChunk uses source only in the first call for a tableSource.
func (r *tableReader) appendChunk(chunk []byte, source pebble.Reader, span keys.Span, chunkBytes int) (_ []byte, isLast bool, err error) {
	if !r.isLinked {
		storedSpans, err := listStoredSpans(source, keys.ReplicatedSpaces, span)
		if err != nil {
			return nil, false, err
		} else if r.tableCount, err = r.LinkTables(storedSpans); err != nil {
			return nil, false, err
		}
		r.isLinked = true
	}
	if err := r.ReleaseTables(r.savedCount); err != nil {
		return nil, false, err
	} else if r.index == r.tableCount {
		return append(chunk, 0, snapshotEnds), true, nil
	} else if r.path == "" {
		if r.path, r.layer, err = r.PrepareTable(r.index); err != nil {
			return nil, false, err
		}
	}
	file, err := r.engine.FS.Open(r.path)
	if err != nil {
		return nil, false, err
	}
	chunk = slices.Grow(append(codec.AppendUint(chunk, r.layer), fileContinues), chunkBytes)
	length, err := file.ReadAt(chunk[len(chunk):][:chunkBytes], r.offset)
	r.offset += int64(length)
	if errors.Is(err, io.EOF) {
		chunk[len(chunk)-1], r.index, r.path, r.offset, err = fileEnds, r.index+1, "", 0, nil
	}
	return chunk[:len(chunk)+length], false, errors.Join(err, file.Close())
}

func (f *snapshotFiles) addTableChunk(chunk []byte) (result messageResult, err error) {
	decoder := codec.NewDecoder(chunk)
	layer, marker, data := int(decoder.ReadUint()), byte(decoder.ReadUint()), decoder.ReadRest()
	if marker == snapshotEnds || decoder.Err() != nil {
		return messageResult{isLast: true}, decoder.Err()
	} else if f.file == nil {
		path, err := f.addTablePath()
		if err != nil {
			return result, err
		} else if f.file, err = f.engine.CreateTableFile(path); err != nil {
			return result, err
		}
		f.Layers = append(f.Layers, layer)
	}
	f.unsavedBytes += len(data)
	if _, err := f.file.Write(data); err != nil || marker == fileContinues {
		return result, err
	}
	f.file, err = nil, errors.Join(f.file.Sync(), f.file.Close())
	if err == nil && f.unsavedBytes >= f.maxTableBytes {
		result.encodedPoint, err = f.saveResumePoint()
	}
	return result, err
}

// ingestLayers requires that no replica has keys in ClearedSpan. Until writes are durable, a record makes the next start delete them.
func (f *snapshotFiles) ingestLayers(ctx context.Context, offer *snapshotOffer, writes []localWrite) error {
	database, recordKey := f.engine.DB, appendLocalKey(nil, ingestionKind, offer.state.descriptor.RangeID)
	record, _ := json.Marshal(ingestionRecord{Span: f.ClearedSpan})
	if err := errors.Join(deleteIngestedKeys(database, recordKey, f.ClearedSpan), f.engine.SetDurably(recordKey, record)); err != nil {
		return err
	}
	var err error
	if offer.isLarge() {
		err = f.engine.SplitTablesAt(ctx, keys.DataSpace.AppendKey(nil, f.ClearedSpan.Start))
	}
	for paths, layers := f.listPaths(), f.Layers; len(paths) > 0 && err == nil; {
		count, _ := slices.BinarySearch(layers, layers[0]+1)
		paths, layers, err = paths[count:], layers[count:], database.Ingest(ctx, paths[:count])
	}
	if err != nil {
		return errors.Join(err, deleteIngestedKeys(database, recordKey, f.ClearedSpan), f.engine.Flush())
	}
	batch := database.NewBatch()
	defer batch.Close()
	return errors.Join(addWrites(batch, append(writes, localWrite{key: recordKey})), batch.Commit(pebble.NoSync), f.engine.Flush())
}

// ingestionRecord is the value of ingestionKind.
type ingestionRecord struct {
	Span keys.Span `json:"span"`
}

func deleteIngestedKeys(database *pebble.DB, recordKey []byte, span keys.Span) error {
	batch := database.NewBatch()
	defer batch.Close()
	if err := errors.Join(addSpanDeletion(database, batch, span), batch.Delete(recordKey, nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (s *Store) undoInterruptedIngestions() (err error) {
	scanError := s.scanLocalKeys(ingestionKind, func(key, value []byte) bool {
		var record ingestionRecord
		if err = json.Unmarshal(value, &record); err == nil {
			err = errors.Join(deleteIngestedKeys(s.config.Engine.DB, key, record.Span), s.config.Engine.Flush())
		}
		return err == nil
	})
	return errors.Join(err, scanError)
}
