package mvcc

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const undoSpaceSize = 8 << 10

// A value from minLargeValueSize on costs half as much again if it moves no record to history, whose price otherwise covers the
// copy in the change log.
const minLargeValueSize = 128 << 10

// Writer builds the Pebble batch of one command. The batch has no index and no engine, so its methods cannot fail.
type Writer struct {
	// Cost is the work of replicating and storing the batch.
	Cost admission.Cost
	// UsesCompactFormat means that clusterconfig.CompactChangeVersion is active.
	UsesCompactFormat bool
	// UsesSizedDeletions means that clusterconfig.SizedDeletionVersion is active.
	UsesSizedDeletions bool

	dataPrefix []byte
	// historyBatch follows batch, so that the memtable receives each space's keys as one ascending sequence.
	batch, historyBatch pebble.Batch
	storedKey, value    []byte
	// undoSpace is the unused rest of an allocation for the results of Commit.
	undoSpace []byte
}

// Reset prepares w for a command on one incarnation of a database, and reuses its buffers.
func (w *Writer) Reset(dataPrefix []byte) {
	w.Cost, w.dataPrefix = 0, dataPrefix
	w.batch.Reset()
	w.historyBatch.Reset()
}

// SelectIncarnation makes the following writes of records concern another incarnation, and keeps the batch.
func (w *Writer) SelectIncarnation(dataPrefix []byte) { w.dataPrefix = dataPrefix }

// CopyBatch returns the representation of the batch.
func (w *Writer) CopyBatch() []byte {
	batch := slices.Concat(w.batch.Repr(), w.historyBatch.Repr()[batchrepr.HeaderLen:])
	batchrepr.SetCount(batch, w.batch.Count()+w.historyBatch.Count())
	return batch
}

// GetBatchSize returns the size of the batch in bytes.
func (w *Writer) GetBatchSize() int { return w.batch.Len() + w.historyBatch.Len() }

// Set stores value under the cluster key prefix+suffix in space. An empty value deletes the key.
func (w *Writer) Set(space keys.Space, prefix, suffix, value []byte) {
	w.storedKey = append(space.AppendKey(w.storedKey[:0], prefix), suffix...)
	w.setStoredKey(&w.batch, value)
}

func (w *Writer) setStoredKey(batch *pebble.Batch, value []byte) {
	w.Cost += admission.WrittenKeyCost + admission.WrittenByteCost*admission.Cost(len(value))
	if len(value) == 0 {
		_ = batch.Delete(w.storedKey, nil)
	} else {
		_ = batch.Set(w.storedKey, value, nil)
	}
}

// SetRecord stores record as it is, without history.
func (w *Writer) SetRecord(key []byte, record *Record) {
	w.value = w.value[:0]
	if record.Exists() {
		w.value = record.append(w.value)
	}
	w.Set(keys.DataSpace, w.dataPrefix, key, w.value)
}

// DeleteRecord removes the record of key without history. valueSize is the length of its Value, from which Pebble estimates the
// space that a compaction frees.
//
// The stored size is larger. Pebble therefore turns the tombstone into an unsized one when it meets the record, and then assumes
// the average size for older records of key in lower levels. After an exact size, it would assume none.
func (w *Writer) DeleteRecord(key []byte, valueSize int) {
	if !w.UsesSizedDeletions || valueSize == 0 {
		w.Set(keys.DataSpace, w.dataPrefix, key, nil)
		return
	}
	w.storedKey = append(keys.DataSpace.AppendKey(w.storedKey[:0], w.dataPrefix), key...)
	w.Cost += admission.WrittenKeyCost
	_ = w.batch.DeleteSized(w.storedKey, uint32(valueSize), nil)
}

// Commit replaces the record of key by value at version. An empty value deletes the key. It returns the new record's
// Undo, which stays valid, or else moves the previous record to history.
func (w *Writer) Commit(key, value []byte, version kv.Version, previous *Record) (undo []byte) {
	if previous.Exists() && len(value) > 0 {
		if cap(w.undoSpace) < 2*getMaxUndoSize(len(value)) {
			w.undoSpace = make([]byte, 0, undoSpaceSize)
		}
		undo = appendUndo(w.undoSpace, value, version, previous, w.UsesCompactFormat)
		w.undoSpace = undo[len(undo):]
	}
	if len(value) == 0 {
		w.DeleteRecord(key, len(previous.Value))
	} else {
		w.SetRecord(key, &Record{Version: version, Value: value, Undo: undo})
	}
	if previous.Exists() && len(undo) == 0 {
		w.addHistory(key, value, version, previous)
	} else if len(value) >= minLargeValueSize {
		w.Cost += admission.WrittenByteCost * admission.Cost(len(value)) / 2
	}
	return undo
}

func (w *Writer) addHistory(key, value []byte, version kv.Version, previous *Record) {
	kind := byte(keys.UpdateHistory)
	if len(value) == 0 {
		kind = keys.DeleteHistory
	}
	w.storedKey = keys.MakeHistorySpace(kind, getEpoch(version)).AppendKey(w.storedKey[:0], w.dataPrefix)
	w.storedKey = appendVersion(append(w.storedKey, key...), version)
	w.value = (&Record{Version: previous.Version, Value: previous.Value, Undo: previous.Undo}).append(w.value[:0])
	w.setStoredKey(&w.historyBatch, w.value)
}

// DeleteSpan removes the records in span with one range tombstone, and without history.
func (w *Writer) DeleteSpan(span keys.Span) {
	w.DeleteSpaceSpan(keys.DataSpace, keys.Span{Start: slices.Concat(w.dataPrefix, span.Start), End: slices.Concat(w.dataPrefix, span.End)})
}

// DeleteSpaceSpan removes a span of cluster keys from space with one range tombstone.
func (w *Writer) DeleteSpaceSpan(space keys.Space, span keys.Span) {
	stored := space.MakeSpan(span)
	_ = w.batch.DeleteRange(stored.Start, stored.End, nil)
}

// SetOutcome records, in the epoch of version, that a commit succeeded at that version or can never succeed.
func (w *Writer) SetOutcome(databasePrefix []byte, id message.CommitID, version kv.Version, isCommitted bool) {
	w.storedKey = appendOutcomeKey(w.storedKey[:0], getEpoch(version), databasePrefix, id)
	if !isCommitted {
		version = 0
	}
	w.value = codec.AppendUint(w.value[:0], version)
	w.setStoredKey(&w.historyBatch, w.value)
}

// SetOutcomeWithReply is SetOutcome for a forwarded commit that has committed.
func (w *Writer) SetOutcomeWithReply(databasePrefix []byte, id message.CommitID, version kv.Version, reply []byte) {
	w.storedKey = appendOutcomeKey(w.storedKey[:0], getEpoch(version), databasePrefix, id)
	w.value = append(codec.AppendUint(w.value[:0], version), reply...)
	w.setStoredKey(&w.historyBatch, w.value)
}
