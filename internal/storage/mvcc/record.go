package mvcc

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// Record is what keys.DataSpace holds for one key. The zero value is an absent key. A history space holds the
// replaced Record under the key followed by the replacing version.
type Record struct {
	Version kv.Version
	Value   []byte
	// Undo leads from Value to the most recently replaced values, which the history spaces then do not hold.
	Undo []byte
}

// An encoded record starts with its version, shifted left to make room for undoFlag.
const undoFlag = 1

// Exists reports whether the key has a committed value.
func (r *Record) Exists() bool { return len(r.Value) > 0 }

func (r *Record) append(buffer []byte) []byte {
	if len(r.Undo) == 0 {
		return append(codec.AppendUint(buffer, r.Version<<1), r.Value...)
	}
	return append(codec.AppendBytes(codec.AppendUint(buffer, r.Version<<1|undoFlag), r.Undo), r.Value...)
}

// decode sets r from data, which it then aliases.
func (r *Record) decode(data []byte) error {
	decoder := codec.NewDecoder(data)
	tag := decoder.ReadUint()
	r.Version, r.Undo = kv.Version(tag>>1), nil
	if tag&undoFlag != 0 {
		r.Undo = decoder.ReadBytes()
	}
	r.Value = decoder.ReadRest()
	return decoder.Err()
}

// DecodeRecord returns the record of a stored value, which it aliases. A nil value gives an absent key.
func DecodeRecord(storedValue []byte) (record Record, err error) {
	if storedValue != nil {
		err = record.decode(storedValue)
	}
	return record, err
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
