package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// recoverySlotCount bounds the databases that are restored at once. One takes a slot for each recoverySlotSize bytes of
	// its extents, up to maxRecoverySlotCount.
	recoverySlotCount, maxRecoverySlotCount, recoverySlotSize = 256, 32, 128 << 10
	// directoryReaderCount bounds the directories that are read at once.
	directoryReaderCount = 64
)

var errNameConflict = errors.New("another database has the name")

// Recovery restores databases from the store alone, without the cluster that has written it.
type Recovery struct {
	// Source is the part of the store that belongs to that cluster.
	Source *Store
	// Target is the new cluster. Without its Store, databases are restored without their snapshots.
	Target          Config
	TargetClusterID string
	SkipsSnapshots  bool
	// Replaces restores a database in place if the target has it with the same ID.
	Replaces bool
	// IgnoredClusterIDs are clusters whose deletions do not count, apart from those of the source's and the target's own databases.
	IgnoredClusterIDs []string
	// Name selects one database. Empty means all.
	Name string
	// Time, unless it is zero, selects an earlier state than the latest. The settings are always the latest.
	Time time.Time
}

// RecoveryReport counts the databases of a Recovery.
type RecoveryReport struct {
	RestoredCount int `json:"restored_count"`
	// ExistingCount is the number of those whose name the target already had. NameConflicts holds the names among them that
	// belong to another database there.
	ExistingCount int      `json:"existing_count"`
	NameConflicts []string `json:"name_conflicts,omitempty"`
	// DeletedElsewhere holds, by name, the cluster that was restored from the source and has deleted the database.
	DeletedElsewhere map[string]string `json:"deleted_elsewhere,omitempty"`
	// Failures holds the error of each that could not be restored, by name.
	Failures map[string]string `json:"failures,omitempty"`
	// LostSnapshots holds, by name, the IDs of the snapshots whose state the backup lacks.
	LostSnapshots map[string][]string `json:"lost_snapshots,omitempty"`
	// CorruptObjects holds the error of each object that was skipped. A database may lack the last changes if they were there.
	CorruptObjects []string `json:"corrupt_objects,omitempty"`
	// LastChangeTime is the time of the newest change in the backup.
	LastChangeTime time.Time `json:"last_change_time"`
}

// ListClusters returns the IDs of the clusters that have used the store.
func (s *Store) ListClusters(ctx context.Context) (clusterIDs []string, err error) {
	err = s.visitKeys(ctx, clustersPrefix, true, func(listed listedKey) error {
		clusterIDs = append(clusterIDs, strings.TrimSuffix(listed.name[len(clustersPrefix):], "/"))
		return nil
	})
	return clusterIDs, err
}

// storedDatabase is what the directories say about one database.
type storedDatabase struct {
	key databaseKey
	// lastVersion is the highest To, and lastImageVersion that of a base image.
	lastVersion, lastImageVersion kv.Version
	// lastTime is the highest LastTime. lastChangeTime ignores the time at which a base image was read.
	lastTime, lastChangeTime int64
	finder                   rollbackFinder
	rollbacks                []rollback
	// settings is the newest entry with a header.
	settings entry
	chainBuilder
	// snapshotEntries are those with snapshot changes, from the newest base image on.
	snapshotEntries []entry
	snapshots       []storedSnapshot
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
	if added.IsBase && added.To > d.lastImageVersion {
		d.lastImageVersion = added.To
		d.snapshotEntries = slices.DeleteFunc(d.snapshotEntries, func(other entry) bool { return other.To < added.To })
	}
	if len(added.snapshotChanges) > 0 && added.To >= d.lastImageVersion {
		d.snapshotEntries = append(d.snapshotEntries, added)
	}
	d.addExtent(added.Extent)
}

// isImported reports whether a Recovery has created the database, which is then older than its first extent.
func (d *storedDatabase) isImported() bool {
	decoder := codec.NewDecoder(d.settings.header)
	header := message.ReadHeader(&decoder)
	return header.GetCreationVersion() != cmp.Or(header.FirstIncarnation, header.Incarnation)
}

// predatesStore reports whether the database has only extents of former stores, from before the current one.
func (d *storedDatabase) predatesStore() bool {
	return !d.finder.storeChange.hasCurrentExtent && d.lastTime < d.finder.storeChange.identityTime
}

// precedes orders the databases of one name. Versions from before a rollback have no order with later ones.
func (d *storedDatabase) precedes(other *storedDatabase) bool {
	if d.predatesStore() != other.predatesStore() {
		return d.predatesStore()
	}
	return cmp.Or(cmp.Compare(len(d.finder.recorded), len(other.finder.recorded)), cmp.Compare(d.lastVersion, other.lastVersion)) < 0
}

// Run creates each selected database that has not been deleted, with its ID, settings and snapshots. A database appears whole
// or not at all, and an existing one is left as it is, so Run can be repeated after a failure.
func (r Recovery) Run(ctx context.Context) (report RecoveryReport, err error) {
	if r.Replaces && r.Target.Store != nil {
		if err := r.checkOnlySource(ctx); err != nil {
			return report, err
		}
	}
	objects, err := r.Source.listAllObjects(ctx)
	if err != nil {
		return report, err
	}
	report.Failures, report.LostSnapshots, report.DeletedElsewhere = map[string]string{}, map[string][]string{}, map[string]string{}
	databases, err := r.findDatabases(ctx, objects, &report)
	if err == nil {
		err = r.removeDeleted(ctx, databases, &report)
	}
	if err == nil && r.Target.Store != nil && len(databases) > 0 {
		err = r.Target.Store.writeMarker(ctx, restorePrefix+r.Source.clusterID+"."+r.Target.Store.clusterID)
	}
	if err == nil && r.Target.Store != nil && !r.SkipsSnapshots {
		err = r.findSnapshots(ctx, objects, databases)
	}
	if err != nil {
		return report, err
	}
	var mutex sync.Mutex
	var running sync.WaitGroup
	slots := semaphore.NewWeighted(recoverySlotCount)
	for name, database := range databases {
		size := database.measureExtents()
		for _, snapshot := range database.snapshots {
			size += snapshot.measureExtents()
		}
		slotCount := min(1+size/recoverySlotSize, maxRecoverySlotCount)
		if !database.hasImage && len(database.changes) == 0 && database.next.From == 0 && database.finder.lastStartTime == 0 && !database.isImported() {
			// It was created after the target, unless it is older than its backup.
			continue
		} else if slots.Acquire(ctx, slotCount) != nil {
			break
		}
		running.Go(func() {
			defer slots.Release(slotCount)
			lostIDs, err := r.restoreDatabase(ctx, database)
			if errors.Is(err, kv.ErrDatabaseExists) {
				if err = r.handleExisting(ctx, database); err == nil {
					lostIDs, err = r.listMissingSnapshots(ctx, database)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				report.RestoredCount++
				if len(lostIDs) > 0 {
					report.LostSnapshots[name] = lostIDs
				}
			case errors.Is(err, kv.ErrDatabaseExists):
				report.ExistingCount++
			case errors.Is(err, errNameConflict):
				report.ExistingCount, report.NameConflicts = report.ExistingCount+1, append(report.NameConflicts, name)
			case errors.Is(err, kv.ErrDatabaseDeleted):
				report.DeletedElsewhere[name] = r.TargetClusterID
			default:
				report.Failures[name] = err.Error()
			}
		})
	}
	running.Wait()
	slices.Sort(report.NameConflicts)
	return report, context.Cause(ctx)
}

// listAllObjects returns the newest first, so that the extents before a base image are discarded as they are read.
func (s *Store) listAllObjects(ctx context.Context) (objects []storedObject, err error) {
	// Archives are listed last, so that a running collector cannot hide an extent: it would make a listed object disappear.
	for shard := range uint32(shardCount + 1) {
		prefix, isArchive := s.makeShardPrefix("recent", shard), shard == shardCount
		if isArchive {
			prefix = s.makeArchivePrefix()
		}
		listed, err := s.listObjects(ctx, prefix, isArchive, latestPosition.time)
		if err != nil {
			return nil, err
		}
		objects = append(objects, listed...)
	}
	slices.SortFunc(objects, func(left, right storedObject) int { return cmp.Compare(right.id.Time, left.id.Time) })
	return objects, nil
}

// visitEntries calls visit for one entry of objects at a time. It skips the corrupt directories, and returns their errors.
func (s *Store) visitEntries(ctx context.Context, objects []storedObject, visit func(entry)) (corruptions []string, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(directoryReaderCount)
	for _, object := range objects {
		group.Go(func() error {
			entries, err := s.readDirectory(ctx, object)
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, codec.ErrMalformed) {
				corruptions, err = append(corruptions, err.Error()), nil
			}
			for _, listed := range entries {
				visit(listed)
			}
			return err
		})
	}
	err = group.Wait()
	return corruptions, err
}

// findDatabases returns, for each name, the last database that has had it.
func (r Recovery) findDatabases(ctx context.Context, objects []storedObject, report *RecoveryReport) (databases map[string]*storedDatabase, err error) {
	target, byKey, lastChangeTime := latestPosition, map[databaseKey]*storedDatabase{}, int64(0)
	if !r.Time.IsZero() {
		target.time = r.Time.UnixMicro()
	}
	rollbackTimes, err := r.Source.listRollbackTimes(ctx)
	if err != nil {
		return nil, err
	}
	identityTime, err := r.Source.loadIdentityTime(ctx)
	if err != nil {
		return nil, err
	}
	recoveries, err := r.Source.ListRangeRecoveries(ctx)
	if err != nil {
		return nil, err
	}
	finder := rollbackFinder{storeChange: storeChange{identityTime: identityTime}}
	report.CorruptObjects, err = r.Source.visitEntries(ctx, objects, func(listed entry) {
		lastChangeTime = max(lastChangeTime, listed.LastTime)
		if r.Name != "" && listed.database.name != r.Name || listed.IsImported() {
			return
		} else if byKey[listed.database] == nil {
			byKey[listed.database] = &storedDatabase{key: listed.database, finder: finder, chainBuilder: chainBuilder{target: target}}
		}
		byKey[listed.database].addEntry(listed)
		byKey[listed.database].finder.addEntry(listed, rollbackTimes)
	})
	if err == nil {
		err = r.discardRolledBackExtents(ctx, objects, byKey)
	}
	report.LastChangeTime, databases = time.UnixMicro(lastChangeTime).UTC(), make(map[string]*storedDatabase, len(byKey))
	for key, database := range byKey {
		database.recoveries = recoveries
		// A later database of the name proves a deletion, even without its tombstone.
		if other := databases[key.name]; other == nil || other.precedes(database) {
			databases[key.name] = database
		}
	}
	if err != nil {
		return nil, err
	}
	return databases, r.reportSupersededDatabases(ctx, byKey, databases, report)
}

// reportSupersededDatabases adds a failure for each name whose database at r.Time a forced recovery may have lost before the creation
// of the one in lastByName. It is not restored, since a deleted database whose tombstone the store lacks has the same objects.
func (r Recovery) reportSupersededDatabases(ctx context.Context, byKey map[databaseKey]*storedDatabase, lastByName map[string]*storedDatabase, report *RecoveryReport) error {
	superseded := map[string]*storedDatabase{}
	existsAtTarget := func(database *storedDatabase) bool { return database.hasImage || len(database.changes) > 0 }
	for key, database := range byKey {
		if !existsAtTarget(database) || existsAtTarget(lastByName[key.name]) {
			continue
		}
		mayBeLost := slices.ContainsFunc(database.recoveries, func(recovery RangeRecovery) bool {
			return database.target.time < recovery.Time && recovery.CompleteUntil < database.lastTime &&
				database.lastVersion < recovery.Version && recovery.Version <= lastByName[key.name].lastVersion
		})
		if other := superseded[key.name]; mayBeLost && (other == nil || other.precedes(database)) {
			superseded[key.name] = database
		}
	}
	if len(superseded) == 0 {
		return nil
	}
	names := slices.Collect(maps.Keys(superseded))
	deletions := RecoveryReport{Failures: map[string]string{}, DeletedElsewhere: map[string]string{}, LastChangeTime: report.LastChangeTime}
	if err := r.removeDeleted(ctx, superseded, &deletions); err != nil {
		return err
	}
	for _, name := range names {
		if superseded[name] != nil || deletions.Failures[name] != "" {
			report.Failures[name] = "`range recover` may have lost the database that had this name at that time; " +
				"it is not restored, because a later database has the name and the store cannot rule out its deletion"
		}
	}
	return nil
}

func (r Recovery) restoreDatabase(ctx context.Context, database *storedDatabase) (lostSnapshotIDs []string, err error) {
	chain, err := database.buildChain()
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(database.settings.header)
	create := &message.Create{Header: message.ReadHeader(&decoder)}
	if decoder.Err() != nil {
		return nil, decoder.Err()
	}
	create.Header.CreationVersion, create.Header.FirstIncarnation = database.key.id, 0
	create.IgnoresDeletedName = r.TargetClusterID == r.Source.clusterID || slices.Contains(r.IgnoredClusterIDs, r.TargetClusterID)
	if len(database.snapshots) > 0 {
		if lostSnapshotIDs, err = r.importSnapshots(ctx, database, create); err != nil {
			return nil, err
		}
	}
	_, err = r.Target.Client.ImportDatabase(ctx, database.key.name, create, r.Source.replayChain(ctx, chain, database.target))
	return lostSnapshotIDs, err
}

// handleExisting returns kv.ErrDatabaseExists if the target has the same database, and leaves it as it is.
func (r Recovery) handleExisting(ctx context.Context, database *storedDatabase) error {
	name, id := database.key.name, database.key.id
	existing, err := r.Target.Client.GetDatabase(ctx, name)
	switch {
	case errors.Is(err, kv.ErrDatabaseNotFound):
		// The next attempt finds the record of the deletion, unless that was of another database.
		_, err = r.restoreDatabase(ctx, database)
		return err
	case err != nil:
		return err
	case existing.Header.GetCreationVersion() != id:
		return errNameConflict
	case !r.Replaces:
		return kv.ErrDatabaseExists
	case r.Target.Store == nil:
		return errors.New("a replacement needs the new cluster's backup store, which keeps the replaced state")
	}
	chain, err := database.buildChain()
	reader := NewReader(r.Target)
	if err == nil {
		err = reader.Flush(ctx, name, id)
	}
	replaced := kv.Snapshot{Incarnation: existing.Header.Incarnation, CreatedAt: time.Now().UnixMicro(), Label: kv.ReplacedStateLabel}
	if err == nil {
		replaced, err = r.Target.Client.RestoreDatabase(ctx, name, replaced, r.Source.replayChain(ctx, chain, database.target))
	}
	if err != nil {
		return err
	}
	return reader.FlushSnapshot(ctx, name, id, replaced.Version)
}

// listMissingSnapshots returns the IDs of the source's snapshots that the target lacks, since a replacement adds none.
func (r Recovery) listMissingSnapshots(ctx context.Context, database *storedDatabase) (missingIDs []string, _ error) {
	_, snapshots, err := r.Target.Client.ListSnapshots(ctx, database.key.name)
	isPresent := map[kv.Version]bool{}
	for _, snapshot := range snapshots {
		isPresent[snapshot.ImportedID] = true
	}
	for _, snapshot := range database.snapshots {
		if !isPresent[snapshot.GetID()] {
			missingIDs = append(missingIDs, snapshot.FormatID())
		}
	}
	return missingIDs, err
}
