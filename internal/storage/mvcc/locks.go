package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A lock table is stored like the outcome of the zero commit ID, and so expires with its epoch.

// SetLocks stores a database's encoded lock table as of version.
func (w *Writer) SetLocks(databasePrefix []byte, version kv.Version, encoded []byte) {
	w.storedKey = appendOutcomeKey(w.storedKey[:0], getEpoch(version), databasePrefix, message.CommitID{})
	w.setStoredKey(&w.historyBatch, codec.AppendBytes(codec.AppendUint(nil, version), encoded))
}

// DeleteLocks removes the lock table that was stored as of version.
func (w *Writer) DeleteLocks(databasePrefix []byte, version kv.Version) {
	w.storedKey = appendOutcomeKey(w.storedKey[:0], getEpoch(version), databasePrefix, message.CommitID{})
	w.setStoredKey(&w.historyBatch, nil)
}

// LoadLocks returns the last lock table that was stored between two versions, with its version, or nil.
func LoadLocks(engine *pebble.DB, databasePrefix []byte, earliest, latest kv.Version) ([]byte, kv.Version, error) {
	for epoch := int64(getEpoch(latest)); epoch >= int64(getEpoch(earliest)); epoch-- {
		value, err := GetCopy(engine, appendOutcomeKey(nil, uint32(epoch), databasePrefix, message.CommitID{}))
		if err != nil {
			return nil, 0, err
		}
		decoder := codec.NewDecoder(value)
		if version := kv.Version(decoder.ReadUint()); value != nil && version >= earliest {
			return decoder.ReadBytes(), version, decoder.Err()
		}
	}
	return nil, 0, nil
}
