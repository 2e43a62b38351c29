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
	// Undo leads from Value to the most recently replaced values, which the history spaces then do not hold.
	Undo []byte
	// An intent is the commit lock and the provisional value of a two-phase commit. An empty value is a deletion.
	HasIntent   bool
	IntentID    message.CommitID
	IntentValue []byte
}

// An encoded record starts with its version, shifted left to make room for these flags.
const (
	intentFlag = 1 << iota
	undoFlag
	flagBitCount = iota
)

// Exists reports whether the key has a committed value.
func (r *Record) Exists() bool { return len(r.Value) > 0 }

func (r *Record) append(buffer []byte) []byte {
	tag := uint64(r.Version) << flagBitCount
	if r.HasIntent {
		tag |= intentFlag
	}
	if len(r.Undo) > 0 {
		tag |= undoFlag
	}
	buffer = codec.AppendUint(buffer, tag)
	if r.HasIntent {
		buffer = codec.AppendBytes(message.AppendCommitID(buffer, r.IntentID), r.IntentValue)
	}
	if len(r.Undo) > 0 {
		buffer = codec.AppendBytes(buffer, r.Undo)
	}
	return append(buffer, r.Value...)
}

func hasEncodedIntent(data []byte) bool { return len(data) > 0 && data[0]&intentFlag != 0 }

// decode sets r from data, which it then aliases.
func (r *Record) decode(data []byte) error {
	decoder := codec.NewDecoder(data)
	tag := decoder.ReadUint()
	r.Version, r.HasIntent, r.Undo = kv.Version(tag>>flagBitCount), tag&intentFlag != 0, nil
	if r.HasIntent {
		r.IntentID, r.IntentValue = message.ReadCommitID(&decoder), decoder.ReadBytes()
	}
	if tag&undoFlag != 0 {
		r.Undo = decoder.ReadBytes()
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
