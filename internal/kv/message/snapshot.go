package message

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// AppendSnapshot appends the value of snapshot in keys.SnapshotSpace.
func AppendSnapshot(buffer []byte, snapshot kv.Snapshot) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, snapshot.Version), snapshot.Incarnation)
	buffer = codec.AppendBytes(codec.AppendInt(buffer, snapshot.CreatedAt), snapshot.Label)
	if snapshot.ImportedID == 0 {
		return buffer
	}
	return codec.AppendUint(codec.AppendUint(buffer, snapshot.ImportedID), snapshot.ImportNonce)
}

// DecodeSnapshot decodes a value of AppendSnapshot.
func DecodeSnapshot(data []byte) (kv.Snapshot, error) {
	decoder := codec.NewDecoder(data)
	snapshot := kv.Snapshot{
		Version: kv.Version(decoder.ReadUint()), Incarnation: kv.Version(decoder.ReadUint()),
		CreatedAt: decoder.ReadInt(), Label: string(decoder.ReadBytes()),
	}
	if decoder.HasMore() {
		snapshot.ImportedID = kv.Version(decoder.ReadUint())
	}
	if decoder.HasMore() {
		snapshot.ImportNonce = uint32(decoder.ReadUint())
	}
	return snapshot, decoder.Err()
}

// AppendSnapshotChange appends the creation or the deletion of snapshot.
func AppendSnapshotChange(buffer []byte, snapshot kv.Snapshot, isDeletion bool) []byte {
	return codec.AppendBool(codec.AppendBytes(buffer, AppendSnapshot(nil, snapshot)), isDeletion)
}

// MergeSnapshotChanges returns the snapshots that changes create and do not delete, oldest first. changes holds results of
// AppendSnapshotChange, in any order and with repetitions.
func MergeSnapshotChanges(changes []byte) (snapshots []kv.Snapshot, err error) {
	isDeleted := map[kv.Version]bool{}
	for decoder := codec.NewDecoder(changes); decoder.HasMore(); {
		snapshot, err := DecodeSnapshot(decoder.ReadBytes())
		if err != nil {
			return nil, err
		} else if decoder.ReadBool() {
			isDeleted[snapshot.Version] = true
		}
		snapshots = append(snapshots, snapshot)
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot kv.Snapshot) bool { return isDeleted[snapshot.Version] })
	slices.SortFunc(snapshots, func(left, right kv.Snapshot) int { return cmp.Compare(left.Version, right.Version) })
	return slices.Compact(snapshots), nil
}

func codeSnapshot(c *coder, snapshot *kv.Snapshot) {
	codeInteger(c, 1, &snapshot.Version)
	codeInteger(c, 2, &snapshot.Incarnation)
	codeInteger(c, 3, &snapshot.CreatedAt)
	codeString(c, 4, &snapshot.Label)
	codeInteger(c, 5, &snapshot.ImportedID)
	codeInteger(c, 6, &snapshot.ImportNonce)
}

// CreateSnapshot stores Snapshot with the request's incarnation and the version before its own.
type CreateSnapshot struct {
	LifecycleFence
	Snapshot kv.Snapshot
}

// GetType implements Body.
func (*CreateSnapshot) GetType() Type { return TypeCreateSnapshot }

func (b *CreateSnapshot) codeFields(c *coder) {
	codeRecord(c, 1, &b.Snapshot, codeSnapshot)
	codeInteger(c, 2, &b.Token)
}

// ListSnapshots returns the header and the snapshots, oldest first.
type ListSnapshots struct{ noFields }

// GetType implements Body.
func (*ListSnapshots) GetType() Type { return TypeListSnapshots }

// DeleteSnapshot deletes the snapshot of Version, or answers StatusConditionFailed.
type DeleteSnapshot struct {
	LifecycleFence
	Version kv.Version
}

// GetType implements Body.
func (*DeleteSnapshot) GetType() Type { return TypeDeleteSnapshot }

func (b *DeleteSnapshot) codeFields(c *coder) {
	codeInteger(c, 1, &b.Version)
	codeInteger(c, 2, &b.Token)
}
