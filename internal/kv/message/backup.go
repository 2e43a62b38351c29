package message

import (
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// MaxUnlistedCreationAge is the age from which the manifest lists a database without a first image. A usual upload takes less.
const MaxUnlistedCreationAge = 5 * time.Second

// BackupState is the progress of one database's backup. It is stored in the usage record. Times are Unix microseconds.
type BackupState struct {
	// StoreID identifies the object store that has the base image, or is zero if there is none.
	StoreID uint64
	// Cursor is the To of the last extent.
	Cursor kv.Version
	// PendingVersion and PendingTime are lower bounds on the changes above Cursor, or zero if there are none.
	PendingVersion kv.Version
	PendingTime    int64
	// HasGap is set if some of those changes are not in the change log.
	HasGap bool
	// ReplayCost measures, in bytes, the work of reading the extents that follow the last base image.
	ReplayCost int64
	// WasSplit is set once a sequence may have been outside the home range, where its changes are not logged.
	WasSplit bool
}

// UntrustedReplayCost is added to the ReplayCost of a chain of storage format 2, which can differ from its database in the spans
// that a kv.DropFilter rejects. No change may extend such a chain.
const UntrustedReplayCost = 1 << 60

// Covers reports whether the backup holds every change up to version.
func (s *BackupState) Covers(version kv.Version) bool {
	return s.StoreID != 0 && (s.PendingVersion == 0 || s.PendingVersion > version)
}

// Append appends the encoding of s.
func (s *BackupState) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, s.StoreID), s.Cursor), s.PendingVersion)
	buffer = codec.AppendBool(codec.AppendInt(buffer, s.PendingTime), s.HasGap)
	return codec.AppendBool(codec.AppendInt(buffer, s.ReplayCost), s.WasSplit)
}

// ReadBackupState reads a value of BackupState.Append. Storage format 1 has none, which gives the zero state.
func ReadBackupState(decoder *codec.Decoder) BackupState {
	if !decoder.HasMore() {
		return BackupState{}
	}
	return BackupState{
		StoreID: decoder.ReadUint(), Cursor: kv.Version(decoder.ReadUint()), PendingVersion: kv.Version(decoder.ReadUint()),
		PendingTime: decoder.ReadInt(), HasGap: decoder.ReadBool(), ReplayCost: decoder.ReadInt(), WasSplit: decoder.ReadBool(),
	}
}

// ObjectID names an object of the backup.
type ObjectID struct {
	// Time is the start of the upload, in Unix microseconds.
	Time  int64
	Nonce uint32
	// IsArchive is set for an object that is kept for as long as half of it is needed. Any other ends with the restore window.
	IsArchive bool
}

// Extent is the part of an object that leads one database from its state at From to that at To.
type Extent struct {
	// IsBase is set for an image of the state at To. Any other extent holds each change in (From, To].
	IsBase   bool
	From, To kv.Version
	// The state at From lasts until just before FirstVersion and FirstTime, and that at To starts by LastTime.
	FirstVersion        kv.Version
	FirstTime, LastTime int64

	Object       ObjectID
	Offset, Size int64
}

// IsImported reports whether e leads to a snapshot of a lost cluster. It has no wall time, and serves only that snapshot and later ones.
func (e *Extent) IsImported() bool { return e.LastTime == 0 }

// AppendKey appends what orders the extents of one database.
func (e *Extent) AppendKey(buffer []byte) []byte {
	return codec.AppendFixedUint(codec.AppendFixedUint(buffer, uint64(e.From)), uint64(e.To))
}

// Append appends the encoding of e.
func (e *Extent) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendBool(buffer, e.IsBase), e.From)
	buffer = codec.AppendUint(codec.AppendUint(buffer, e.To-e.From), e.FirstVersion-e.From)
	buffer = codec.AppendBool(codec.AppendUint(codec.AppendInt(buffer, e.Object.Time), e.Object.Nonce), e.Object.IsArchive)
	buffer = codec.AppendInt(codec.AppendInt(buffer, e.FirstTime-e.Object.Time), e.LastTime-e.Object.Time)
	return codec.AppendInt(codec.AppendInt(buffer, e.Offset), e.Size)
}

// ReadExtent reads a value of Extent.Append.
func ReadExtent(decoder *codec.Decoder) Extent {
	e := Extent{IsBase: decoder.ReadBool(), From: kv.Version(decoder.ReadUint())}
	e.To, e.FirstVersion = e.From+kv.Version(decoder.ReadUint()), e.From+kv.Version(decoder.ReadUint())
	e.Object = ObjectID{Time: decoder.ReadInt(), Nonce: uint32(decoder.ReadUint()), IsArchive: decoder.ReadBool()}
	e.FirstTime, e.LastTime = e.Object.Time+decoder.ReadInt(), e.Object.Time+decoder.ReadInt()
	e.Offset, e.Size = decoder.ReadInt(), decoder.ReadInt()
	return e
}

func codeExtent(c *coder, extent *Extent) {
	var encoded []byte
	if c.isEncoding {
		encoded = extent.Append(nil)
	}
	codeBytes(c, 1, &encoded)
	if decoder := codec.NewDecoder(encoded); !c.isEncoding {
		*extent = ReadExtent(&decoder)
		if decoder.Err() != nil {
			c.decoder.Fail()
		}
	}
}

// AdvanceBackup records an upload. It does nothing unless the database's ID, BackupState.Cursor and BackupState.StoreID are as given.
type AdvanceBackup struct {
	DatabaseID, Cursor kv.Version
	// ExpectedStoreID is the BackupState.StoreID that the export has read. A base image in another store can leave Cursor unchanged.
	ExpectedStoreID uint64
	// StoreID is zero unless Extents has a base image.
	StoreID uint64
	// Extents continue from Cursor, and hold every change up to ResolvedVersion.
	Extents         []Extent
	ResolvedVersion kv.Version
	ReplayCost      int64
	// ClosesGap is set if the last extent is a base image that needs no change log.
	ClosesGap bool
}

// GetType implements Body.
func (*AdvanceBackup) GetType() Type { return TypeAdvanceBackup }

func (b *AdvanceBackup) codeFields(c *coder) {
	codeInteger(c, 1, &b.DatabaseID)
	codeInteger(c, 2, &b.Cursor)
	codeInteger(c, 3, &b.StoreID)
	codeRecords(c, 4, &b.Extents, codeExtent)
	codeInteger(c, 5, &b.ResolvedVersion)
	codeInteger(c, 6, &b.ReplayCost)
	codeBool(c, 7, &b.ClosesGap)
	codeInteger(c, 8, &b.ExpectedStoreID)
}

// ListExtents returns a page of a database's extent index.
type ListExtents struct {
	DatabaseID kv.Version
	// Resume is that of the previous page.
	Resume    []byte
	IsReverse bool
	// FlushVersion, unless it is zero, gives StatusUndecided and starts an upload if the backup does not cover it, or
	// the applied version if that is lower. The response has the lower one. A node without a store gives StatusAborted.
	FlushVersion kv.Version
	// StoreIDs, unless it is empty, makes a flush also wait for a base image in a store with one of these identities.
	StoreIDs []uint64
}

// GetType implements Body.
func (*ListExtents) GetType() Type { return TypeListExtents }

func (b *ListExtents) codeFields(c *coder) {
	codeInteger(c, 1, &b.DatabaseID)
	codeBytes(c, 2, &b.Resume)
	codeBool(c, 3, &b.IsReverse)
	codeInteger(c, 4, &b.FlushVersion)
	codeRecords(c, 5, &b.StoreIDs, func(c *coder, id *uint64) { codeInteger(c, 1, id) })
}

// UpdateExtents changes a database's extent index.
type UpdateExtents struct {
	DatabaseID     kv.Version
	Added, Removed []Extent
	// Each of Copies replaces the element of Originals at its index, if the index still holds that.
	Originals, Copies []Extent
	// EndsDeletion is set once the store has the tombstone of the deleted database, and its index is empty.
	EndsDeletion bool
	// StoreID identifies that store, and DeletionTime is the tombstone's time in Unix microseconds.
	// Added is ignored if StoreID is neither zero nor BackupState.StoreID.
	StoreID      uint64
	DeletionTime int64
}

// GetType implements Body.
func (*UpdateExtents) GetType() Type { return TypeUpdateExtents }

func (b *UpdateExtents) codeFields(c *coder) {
	codeInteger(c, 1, &b.DatabaseID)
	codeRecords(c, 2, &b.Added, codeExtent)
	codeRecords(c, 3, &b.Removed, codeExtent)
	codeRecords(c, 4, &b.Originals, codeExtent)
	codeRecords(c, 5, &b.Copies, codeExtent)
	codeBool(c, 6, &b.EndsDeletion)
	codeInteger(c, 7, &b.StoreID)
	codeInteger(c, 8, &b.DeletionTime)
}

// ListDeletions returns the IDs of the name's deleted databases whose tombstone may not be uploaded.
type ListDeletions struct {
	// FinishedID, unless it is zero, is also returned if an UpdateExtents has ended its deletion.
	FinishedID kv.Version
}

func (b *ListDeletions) codeFields(c *coder) { codeInteger(c, 1, &b.FinishedID) }

// GetType implements Body.
func (*ListDeletions) GetType() Type { return TypeListDeletions }

// AwaitBackup starts an upload, and succeeds once the backup has the commit of Version, is failing, or is within its backlog limit
// for the database.
type AwaitBackup struct {
	Version kv.Version
	// IsRequired ignores the limit.
	IsRequired bool
}

// GetType implements Body.
func (*AwaitBackup) GetType() Type { return TypeAwaitBackup }

func (b *AwaitBackup) codeFields(c *coder) {
	codeInteger(c, 1, &b.Version)
	codeBool(c, 2, &b.IsRequired)
}
