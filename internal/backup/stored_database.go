package backup

import (
	"cmp"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

var errNeverUploaded = errors.New("the cluster had this database, but has not uploaded it")

// storedDatabase is what the backup says about one database.
type storedDatabase struct {
	key databaseKey
	// isUnsaved is set if the manifest lists the database without any extent. startsWithCreation, lastVersion and lastTime are then those of
	// its pendingChange.
	isUnsaved, startsWithCreation bool
	// lastVersion is the highest To, and lastImageVersion that of an entry with all snapshots.
	lastVersion, lastImageVersion kv.Version
	// checkpointVersion is the highest To in a checkpoint of the current store.
	checkpointVersion kv.Version
	// lastTime is the highest LastTime. lastChangeTime ignores the time at which a base image was read.
	lastTime, lastChangeTime int64
	finder                   rollbackFinder
	rollbacks                []rollback
	// settings is the newest entry with a header.
	settings entry
	chainBuilder
	// latest finds the latest state. It is nil if that is the target.
	latest *chainBuilder
	// snapshotEntries are those with snapshot changes, from the newest base image on.
	snapshotEntries []entry
	snapshots       []storedSnapshot
	// deletions are those in the manifest.
	deletions []tombstone
	// hasClusterRollback is set if the store records a rollback of the cluster, at any time.
	hasClusterRollback bool
}

func (d *storedDatabase) addEntry(added entry) {
	d.lastVersion, d.lastTime = max(d.lastVersion, added.To), max(d.lastTime, added.LastTime)
	if !added.IsBase {
		d.lastChangeTime = max(d.lastChangeTime, added.LastTime)
	} else if added.From != added.To {
		d.lastChangeTime = max(d.lastChangeTime, added.FirstTime)
	}
	if added.header != nil && (d.settings.header == nil || added.To > d.settings.To) {
		d.settings = added
	}
	if hasAllSnapshots := added.IsBase && added.origin == originUpload || added.origin == originSummary; hasAllSnapshots && added.To > d.lastImageVersion {
		d.lastImageVersion = added.To
		d.snapshotEntries = slices.DeleteFunc(d.snapshotEntries, func(other entry) bool { return other.To < added.To })
	}
	if len(added.snapshotChanges) > 0 && added.To >= d.lastImageVersion {
		d.snapshotEntries = append(d.snapshotEntries, added)
	}
	if added.origin == originSummary {
		d.checkpointVersion = max(d.checkpointVersion, added.To)
		return
	}
	d.addExtent(added.Extent)
	if d.target != latestPosition {
		d.latest = cmp.Or(d.latest, &chainBuilder{target: latestPosition})
		d.latest.addExtent(added.Extent)
	}
}

func (d *storedDatabase) existsAtTarget() bool {
	return d.hasImage || len(d.changes) > 0 || d.isUnsaved && !d.isCreatedAfterTarget()
}

// isCreatedAfterTarget is false for a database that is older than its backup.
func (d *storedDatabase) isCreatedAfterTarget() bool {
	if d.isUnsaved {
		return d.startsWithCreation && d.target.precedes(d.lastVersion, d.lastTime)
	}
	return !d.existsAtTarget() && d.next != nil && d.next.From == 0 && d.finder.lastStartTime == 0 && !d.isImported()
}

// findChain is buildChain, and also explains a database without extents.
func (d *storedDatabase) findChain() ([]message.Extent, error) {
	if d.isUnsaved || d.settings.header == nil && d.lastTime == 0 {
		return nil, errNeverUploaded
	}
	return d.buildChain()
}

func (d *storedDatabase) decodeHeader() (kv.Header, error) {
	decoder := codec.NewDecoder(d.settings.header)
	header := message.ReadHeader(&decoder)
	return header, decoder.Err()
}

func (d *storedDatabase) listSnapshots() ([]kv.Snapshot, error) {
	var changes []byte
	for _, listed := range d.snapshotEntries {
		changes = append(changes, listed.snapshotChanges...)
	}
	return message.MergeSnapshotChanges(changes)
}

// isImported reports whether a ClusterRestore has created the database, which is then older than its first extent.
func (d *storedDatabase) isImported() bool {
	header, _ := d.decodeHeader()
	return header.GetCreationVersion() != cmp.Or(header.FirstIncarnation, header.Incarnation)
}

// predatesStore reports whether the database has only extents of former stores, from before the current one. The record of an unsaved
// database is in a log of the current store.
func (d *storedDatabase) predatesStore() bool {
	return !d.isUnsaved && !d.finder.storeChange.hasCurrentExtent && d.lastTime < d.finder.storeChange.identityTime
}

// mayBeLost reports whether the cluster can lack the database without having deleted it. A change of the store may hide either cause.
func (d *storedDatabase) mayBeLost() bool {
	return d.hasClusterRollback || d.isOnlyInFormerStore() ||
		slices.ContainsFunc(d.recoveries, func(recovery RangeRecovery) bool { return d.lastVersion < recovery.Version })
}

// precedes orders the databases of one name. Versions from before a rollback have no order with later ones.
func (d *storedDatabase) precedes(other *storedDatabase) bool {
	if d.predatesStore() != other.predatesStore() {
		return d.predatesStore()
	}
	return cmp.Or(cmp.Compare(len(d.finder.recorded), len(other.finder.recorded)), cmp.Compare(d.lastVersion, other.lastVersion)) < 0
}
