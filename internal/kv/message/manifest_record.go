package message

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// ManifestRecordKind selects the fields of a ManifestRecord.
type ManifestRecordKind uint8

// The kinds of manifest record. They are stored.
const (
	// ManifestUpload repeats an entry of an object's directory: one of Extents, Header, SnapshotChanges and StoreID. Without Extents, it
	// announces an overdue first image by PendingVersion and PendingTime. Binaries of cluster version 5 ignore that form.
	ManifestUpload ManifestRecordKind = iota
	// ManifestCheckpoint describes a live database. SnapshotChanges create all of its snapshots, and StoreID is BackupState.StoreID. Extents is
	// the part of the index that holds the last chain, those of the snapshots, and everything before the restore window.
	ManifestCheckpoint
	// ManifestDeletion repeats a tombstone, with its DeletionTime.
	ManifestDeletion
	// ManifestRemoval precedes the deletion of Objects as garbage.
	ManifestRemoval
	// ManifestDamage states that a verification has reported Objects as missing or corrupt.
	ManifestDamage
)

// ManifestRecord is a fact about one database in the manifest of the backup.
type ManifestRecord struct {
	// DatabasePrefix is the record's key, and is not part of its encoding.
	DatabasePrefix []byte

	Kind       ManifestRecordKind
	DatabaseID kv.Version
	Extents    []Extent
	// Header is a result of AppendHeader, and SnapshotChanges are results of AppendSnapshotChange.
	Header, SnapshotChanges []byte
	StoreID                 uint64
	// PendingVersion and PendingTime are those of BackupState. Binaries of cluster version 5 write no PendingTime.
	PendingVersion kv.Version
	PendingTime    int64
	// DeletionTime is in Unix microseconds.
	DeletionTime int64
	Objects      []ObjectID
}

func (r *ManifestRecord) codeFields(c *coder) {
	c.startRecord()
	codeInteger(c, 1, &r.Kind)
	codeInteger(c, 2, &r.DatabaseID)
	codeRecords(c, 3, &r.Extents, codeExtent)
	codeBytes(c, 4, &r.Header)
	codeBytes(c, 5, &r.SnapshotChanges)
	codeInteger(c, 6, &r.StoreID)
	codeInteger(c, 7, &r.PendingVersion)
	codeInteger(c, 8, &r.DeletionTime)
	codeRecords(c, 9, &r.Objects, func(c *coder, id *ObjectID) {
		codeInteger(c, 1, &id.Time)
		codeInteger(c, 2, &id.Nonce)
		codeBool(c, 3, &id.IsArchive)
	})
	codeInteger(c, 10, &r.PendingTime)
	c.endRecord()
}

// Append appends the encoding of r.
func (r *ManifestRecord) Append(buffer []byte) []byte {
	c := startEncoding(buffer)
	r.codeFields(c)
	buffer, _ = c.finish()
	return buffer
}

// DecodeManifestRecord decodes a record, which aliases its arguments.
func DecodeManifestRecord(databasePrefix, data []byte) (ManifestRecord, error) {
	record, c := ManifestRecord{DatabasePrefix: databasePrefix}, startDecoding(codec.NewDecoder(data))
	record.codeFields(c)
	_, err := c.finish()
	return record, err
}
