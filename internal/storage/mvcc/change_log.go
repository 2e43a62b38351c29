package mvcc

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// The change log is history: it expires with its epoch, whether or not it has been uploaded. It is free of charge, so a
// statement's price does not depend on the backup's configuration.

const (
	// maxChangePageSize bounds the bytes of one read of the change log.
	maxChangePageSize = 256 << 10
	// maxChangePageKeyCount bounds the keys that it visits.
	maxChangePageKeyCount = 4096
)

// GetEpochEnd returns the highest version in the epoch of version.
func GetEpochEnd(version kv.Version) kv.Version { return version | (1<<epochShift - 1) }

// appendChangeKey appends a cluster key below every row of the database, which therefore stays in the home range.
func appendChangeKey(buffer, databasePrefix []byte, version kv.Version) []byte {
	return appendVersion(append(append(buffer, databasePrefix...), 0), version)
}

// splitChangeKey returns the version in the key of a change, and the encoded commit ID that may follow it.
func splitChangeKey(clusterKey, databasePrefix []byte) (version kv.Version, encodedID []byte) {
	length := len(databasePrefix) + 1 + versionLength
	_, version = splitHistoryKey(clusterKey[:length])
	return version, clusterKey[length:]
}

// LogChange logs change with the writes among mutations. deltas is nil, or has the result of MakeLoggedDelta for each. Unless id is
// zero, the change takes the place of SetOutcome, at the same cost. The result is valid until the next write.
func (w *Writer) LogChange(databasePrefix []byte, change *message.Change, mutations []message.Mutation, deltas [][]byte, id message.CommitID) (encoded []byte) {
	space := keys.MakeHistorySpace(keys.ChangeHistory, getEpoch(change.Version))
	w.storedKey = appendChangeKey(space.AppendKey(w.storedKey[:0], nil), databasePrefix, change.Version)
	if id != (message.CommitID{}) {
		w.storedKey = message.AppendCommitID(w.storedKey, id)
		w.Cost += admission.WrittenKeyCost + admission.WrittenByteCost*admission.Cost(len(codec.AppendUint(w.value[:0], change.Version)))
	}
	w.value = change.Append(w.value[:0])
	for index := range mutations {
		if mutation := &mutations[index]; deltas != nil && deltas[index] != nil {
			w.value = message.AppendDelta(w.value, mutation.Key, deltas[index])
		} else if mutation.IsWrite {
			w.value = message.AppendWrite(w.value, mutation.Key, mutation.Value)
		}
	}
	_ = w.historyBatch.Set(w.storedKey, w.value, nil)
	return w.value
}

// LogChunk logs the resolution of intents at version. Unless keepsWrites is set, it logs only that writes are missing.
func (w *Writer) LogChunk(intents []message.Mutation, version kv.Version, keepsWrites bool) {
	set := func(kind byte, value []byte) {
		w.storedKey = keys.MakeHistorySpace(kind, getEpoch(version)).AppendKey(w.storedKey[:0], w.dataPrefix)
		w.storedKey = appendVersion(append(w.storedKey, intents[0].Key...), version)
		_ = w.historyBatch.Set(w.storedKey, value, nil)
	}
	w.value = w.value[:0]
	if keepsWrites {
		w.value = message.AppendWrites(w.value, intents)
	}
	if len(w.value) > maxInlineChunkSize {
		set(keys.LargeChunkHistory, w.value)
		w.value = w.value[:0]
	}
	set(keys.ChunkHistory, w.value)
}

// ReadChanges returns the first logged changes with a version in [minVersion, maxVersion], which is within one epoch, and
// the version up to which they are complete.
func (r *Reader) ReadChanges(databasePrefix []byte, minVersion, maxVersion kv.Version) (changes []kv.Pair, _ kv.Version, err error) {
	r.lowestEpoch = min(r.lowestEpoch, getEpoch(minVersion))
	span := keys.Span{Start: appendChangeKey(nil, databasePrefix, minVersion), End: appendChangeKey(nil, databasePrefix, maxVersion+1)}
	err = IterateSpace(r.history.engine, keys.MakeHistorySpace(keys.ChangeHistory, getEpoch(minVersion)), span, func(clusterKey, value []byte) (bool, error) {
		changes = append(changes, kv.Pair{Value: r.retain(value)})
		isFull := len(r.arena) >= invariants.VaryValue("maxChangePageSize", maxChangePageSize, 2<<10) || len(changes) == maxChangePageKeyCount
		if isFull {
			maxVersion, _ = splitChangeKey(clusterKey, databasePrefix)
		}
		return !isFull, nil
	})
	return changes, maxVersion, err
}

// ReadLoggedChunks answers read within the relative keys below end.
func (r *Reader) ReadLoggedChunks(read *message.ReadLoggedChunks, end []byte) (result kv.Result, err error) {
	epoch := getEpoch(read.MinVersion)
	r.lowestEpoch = min(r.lowestEpoch, epoch)
	if read.IsPoint {
		writes, err := GetCopy(r.history.engine, r.appendStoredKey(nil, keys.MakeHistorySpace(keys.LargeChunkHistory, epoch), read.Start))
		if err == nil && writes == nil {
			err = message.StatusTooOld
		}
		return kv.Result{Pairs: []kv.Pair{{Value: writes}}}, err
	}
	visitedCount := 0
	err = r.iterateSpace(keys.MakeHistorySpace(keys.ChunkHistory, epoch), keys.Span{Start: read.Start, End: end}, false, func(key, writes []byte) (bool, error) {
		visitedCount++
		if visitedCount > maxChangePageKeyCount || len(r.arena) >= invariants.VaryValue("maxChangePageSize", maxChangePageSize, 2<<10) {
			result.Resume = r.retain(key)
		} else if _, version := splitHistoryKey(key); read.MinVersion <= version && version <= read.MaxVersion {
			result.Pairs = append(result.Pairs, kv.Pair{Key: r.retain(key), Value: r.retain(writes)})
		}
		return result.Resume == nil, nil
	})
	return result, err
}
