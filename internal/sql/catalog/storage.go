package catalog

import (
	"encoding/binary"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// oidSize is the length of the big-endian OID that follows the index ID in a record's key.
const oidSize = 4

// ReadRecords converts the pairs of keys.CatalogSpan. The records do not alias them.
func ReadRecords(pairs []kv.Pair) ([]Record, error) {
	prefixLength := len(keys.CatalogSpan.Start)
	records := make([]Record, len(pairs))
	for i, pair := range pairs {
		if len(pair.Key) != prefixLength+oidSize {
			return nil, sqlstate.Errorf(sqlstate.DataCorrupted, "catalog key %x is invalid", pair.Key)
		}
		records[i] = Record{OID: binary.BigEndian.Uint32(pair.Key[prefixLength:]), Value: string(pair.Value)}
	}
	return records, nil
}

// MakeRecordKey returns the key of an object's record.
func MakeRecordKey(oid OID) []byte {
	return binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, keys.CatalogIndexID), oid)
}

// WriteChanges buffers the result of Diff and marks the schema as changed.
func WriteChanges(txn kv.StatementTxn, changes []Record) error {
	for _, change := range changes {
		key := MakeRecordKey(change.OID)
		var err error
		if change.Value == "" {
			err = txn.Delete(key)
		} else {
			err = txn.Put(key, []byte(change.Value))
		}
		if err != nil {
			return err
		}
	}
	txn.MarkSchemaChanged()
	return nil
}

// GetParameters returns what storage needs to advance the sequence.
func (s *Sequence) GetParameters() kv.Sequence {
	return kv.Sequence{ID: s.ID, OID: s.OID, Increment: s.Increment, Min: s.Minimum, Max: s.Maximum, Cycle: s.Cycle}
}
