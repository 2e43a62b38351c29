package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// entryOrigin says what an entry of an inventory knows.
type entryOrigin uint8

const (
	// originUpload is an entry of a directory, or its copy in the manifest.
	originUpload entryOrigin = iota
	// originLastChain is an extent of a checkpoint, without a header or snapshots.
	originLastChain
	// originEarlierChain is such an extent before the last base image, which may have been uploaded to a former store.
	originEarlierChain
	// originSummary has the header and all snapshots of a checkpoint. Its extent only dates them, since its object may have been removed.
	originSummary
)

// objectUse is the part of an object that belongs to one database.
type objectUse struct {
	database databaseKey
	object   message.ObjectID
}

// inventory is what a slice of the manifest, or a directory, says about its databases.
type inventory struct {
	// entries has the newest objects first, so a copy precedes its original, and a new base image the one that it replaces.
	entries   []entry
	deletions []tombstone
	// pendingChanges has each database that a record lists without an extent.
	pendingChanges map[databaseKey]pendingChange
	// isKnownDamage holds what a verification has reported.
	isKnownDamage map[objectUse]bool
}

// inventorySource visits the same inventories in each call.
type inventorySource func(visit func(*inventory)) error

// visitInventory implements inventorySource.
func (i *inventory) visitInventory(visit func(*inventory)) error {
	visit(i)
	return nil
}

func (source inventorySource) visitEntries(visit func(entry)) error {
	return source(func(listed *inventory) {
		for _, next := range listed.entries {
			visit(next)
		}
	})
}

// decodeInventory omits the entries of removed objects.
func decodeInventory(slice *manifest.Slice) (*inventory, error) {
	decoded := &inventory{entries: make([]entry, 0, len(slice.Records)), pendingChanges: map[databaseKey]pendingChange{}, isKnownDamage: map[objectUse]bool{}}
	isRemoved := map[objectUse]bool{}
	for _, encoded := range slice.Records {
		record, err := message.DecodeManifestRecord(encoded.Key, encoded.Value)
		if err != nil {
			return nil, fmt.Errorf("decode a manifest record of the key %x: %w", encoded.Key, err)
		}
		database := databaseKey{name: keys.GetDatabaseName(encoded.Key), id: record.DatabaseID}
		markObjects := func(isMarked map[objectUse]bool) {
			for _, object := range record.Objects {
				isMarked[objectUse{database, object}] = true
			}
		}
		switch record.Kind {
		case message.ManifestUpload:
			decoded.addPendingChange(database, record)
			for _, extent := range record.Extents {
				decoded.entries = append(decoded.entries, entry{database: database, header: record.Header, snapshotChanges: record.SnapshotChanges, storeID: record.StoreID, Extent: extent})
			}
		case message.ManifestCheckpoint:
			decoded.addPendingChange(database, record)
			decoded.addCheckpoint(database, record)
		case message.ManifestDeletion:
			decoded.deletions = append(decoded.deletions, tombstone{database: database, writeTime: time.UnixMicro(record.DeletionTime), isInManifest: true})
		case message.ManifestRemoval:
			markObjects(isRemoved)
		case message.ManifestDamage:
			markObjects(decoded.isKnownDamage)
		default:
			return nil, fmt.Errorf("a manifest record of %q has the unknown kind %d; use the release that has written the backup", database.name, record.Kind)
		}
	}
	decoded.entries = slices.DeleteFunc(decoded.entries, func(listed entry) bool {
		return listed.origin != originSummary && isRemoved[objectUse{listed.database, listed.Object}]
	})
	decoded.sortEntries()
	return decoded, nil
}

func (i *inventory) sortEntries() {
	slices.SortFunc(i.entries, func(left, right entry) int {
		return cmp.Or(cmp.Compare(right.Object.Time, left.Object.Time), cmp.Compare(left.origin, right.origin))
	})
}

// addPendingChange ignores a record with extents, and prefers one with a time.
func (i *inventory) addPendingChange(database databaseKey, record message.ManifestRecord) {
	if len(record.Extents) == 0 && record.PendingTime >= i.pendingChanges[database].time {
		i.pendingChanges[database] = readPendingChange(record)
	}
}

func (i *inventory) addCheckpoint(database databaseKey, record message.ManifestRecord) {
	if len(record.Extents) == 0 {
		return
	}
	origin := originLastChain
	for _, extent := range slices.Backward(record.Extents) {
		listed := entry{database: database, storeID: record.StoreID, origin: origin, Extent: extent}
		if extent.IsImported() {
			// This identifies the import.
			listed.snapshotChanges = record.SnapshotChanges
		}
		i.entries = append(i.entries, listed)
		if extent.IsBase {
			origin = originEarlierChain
		}
	}
	last := record.Extents[len(record.Extents)-1]
	i.entries = append(i.entries, entry{database: database, header: record.Header, snapshotChanges: record.SnapshotChanges, storeID: record.StoreID, origin: originSummary, Extent: last})
}
