package mvcc

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A sequence's record has the version of its creation or of its last setval, and nextval overwrites its value. A snapshot
// therefore sees the value before the next setval, which is beyond every value that its commits have used.

// SetSequence replaces the record of a sequence. It moves previous to history if version is higher. An inline undo would not
// survive the next overwrite.
func (w *Writer) SetSequence(key, value []byte, version kv.Version, previous *Record) {
	w.SetRecord(key, &Record{Version: max(version, previous.Version), Value: value})
	if version > previous.Version {
		w.addHistory(key, value, version, previous)
	}
}

// AppendSequenceRecords appends record and its predecessors, back to the one that snapshot sees. A pair's key ends with the version.
func (r *Reader) AppendSequenceRecords(pairs []kv.Pair, key []byte, record Record, snapshot kv.Version) ([]kv.Pair, error) {
	for {
		historyKey, epoch := appendVersion(key[:len(key):len(key)], record.Version), getEpoch(record.Version)
		pairs = append(pairs, kv.Pair{Key: historyKey, Value: r.retain(record.Value)})
		if record.Version <= snapshot {
			return pairs, nil
		}
		r.lowestEpoch = min(r.lowestEpoch, epoch)
		replaced, err := GetCopy(r.history.engine, r.appendStoredKey(nil, keys.MakeHistorySpace(keys.UpdateHistory, epoch), historyKey))
		if replaced == nil {
			return pairs, err
		} else if err := record.decode(replaced); err != nil {
			return nil, err
		}
	}
}
