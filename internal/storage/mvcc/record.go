package mvcc

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Record is what keys.DataSpace holds for one key. The zero value is an absent key. A history space holds the
// replaced Record, without its intent, under the key followed by the replacing version.
type Record struct {
	Version kv.Version
	// Value is empty if the key has only an intent.
	Value []byte
	// An intent is the commit lock and the provisional value of a two-phase commit. An empty value is a deletion.
	HasIntent   bool
	IntentID    message.CommitID
	IntentValue []byte
}

// Exists reports whether the key has a committed value.
func (r *Record) Exists() bool { return len(r.Value) > 0 }

func (r *Record) append(buffer []byte) []byte {
	if !r.HasIntent {
		return append(codec.AppendUint(buffer, r.Version<<1), r.Value...)
	}
	buffer = message.AppendCommitID(codec.AppendUint(buffer, r.Version<<1|1), r.IntentID)
	return append(codec.AppendBytes(buffer, r.IntentValue), r.Value...)
}

func hasEncodedIntent(data []byte) bool { return len(data) > 0 && data[0]&1 != 0 }

// decode sets r from data, which it then aliases.
func (r *Record) decode(data []byte) error {
	decoder := codec.NewDecoder(data)
	tag := decoder.ReadUint()
	r.Version, r.HasIntent = kv.Version(tag>>1), tag&1 != 0
	if r.HasIntent {
		r.IntentID, r.IntentValue = message.ReadCommitID(&decoder), decoder.ReadBytes()
	}
	r.Value = decoder.ReadRest()
	return decoder.Err()
}

// GetSize returns the bytes that a key with value counts against the storage budget; nothing if value is empty.
func GetSize(key, value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	return int64(len(key) + len(value))
}

// GetStoredSize is GetSize for an encoded record.
func GetStoredSize(key, storedValue []byte) (int64, error) {
	var record Record
	err := record.decode(storedValue)
	return GetSize(key, record.Value), err
}
