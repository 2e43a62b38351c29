package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kv/rolepassword"
)

const (
	// restoreSlotCount bounds the databases that are restored at once. One takes a slot for each restoreSlotSize bytes of
	// its extents, up to maxRestoreSlotCount.
	restoreSlotCount, maxRestoreSlotCount, restoreSlotSize = 256, 32, 128 << 10
)

var errNameConflict = errors.New("another database has the name")

// ClusterRestore restores databases from the store alone, without the cluster that has written it.
type ClusterRestore struct {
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
	// PartIndex selects one of PartCount disjoint sets of names, unless that is zero. One process can restore each.
	PartIndex, PartCount int
	// Time, unless it is zero, selects an earlier state than the latest. The settings and the passwords of roles are always the latest.
	Time time.Time
}

// RestoreReport counts the databases of a ClusterRestore.
type RestoreReport struct {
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
	// LostRolePasswords holds, by name, the reason for which the latest passwords of a database's roles are unknown. They then have none.
	LostRolePasswords map[string]string `json:"lost_role_passwords,omitempty"`
	// CorruptObjects holds the error of each object that was skipped. A database may lack the last changes if they were there.
	CorruptObjects []string `json:"corrupt_objects,omitempty"`
	// ManifestGaps describes what the manifest lacks. Databases may then be missing, deleted or outdated, without a failure.
	ManifestGaps []string `json:"manifest_gaps,omitempty"`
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

// restoreRun is one call of ClusterRestore.Run.
type restoreRun struct {
	ClusterRestore
	content *backupContent
	// importConfig is nil if no snapshot is restored.
	importConfig *Config
	tombstones   map[string][]tombstone
	isDerived    map[string]bool
	slots        *semaphore.Weighted
	running      sync.WaitGroup
	// laterDatabases were created after the Time of a replacement.
	laterDatabases []databaseKey

	reportMutex sync.Mutex
	report      RestoreReport
}

// Run creates each selected database that has not been deleted, with its ID, settings and snapshots. A database appears whole
// or not at all, and an existing one is left as it is, so Run can be repeated after a failure.
func (r ClusterRestore) Run(ctx context.Context) (RestoreReport, error) {
	run := &restoreRun{
		ClusterRestore: r, slots: semaphore.NewWeighted(restoreSlotCount),
		report: RestoreReport{
			Failures: map[string]string{}, LostSnapshots: map[string][]string{}, LostRolePasswords: map[string]string{}, DeletedElsewhere: map[string]string{},
		},
	}
	span, err := run.loadSource(ctx)
	if err != nil {
		return run.report, err
	}
	if r.Target.Store != nil && !r.SkipsSnapshots {
		run.importConfig = r.Target.applyDefaults()
	}
	recordStart := sync.OnceValue(func() error {
		return r.Target.Store.writeMarker(ctx, restorePrefix+r.Source.clusterID+"."+r.Target.Store.clusterID)
	})
	err = run.content.visitDatabases(ctx, span, func(group *databaseGroup) error {
		databases := run.selectDatabases(group)
		if r.Target.Store != nil && len(databases) > 0 {
			if err := recordStart(); err != nil {
				return err
			}
		}
		if run.importConfig != nil {
			if err := findSnapshots(group.source, databases); err != nil {
				return err
			}
		}
		return run.startRestores(ctx, databases)
	})
	run.running.Wait()
	err = cmp.Or(err, run.reportLaterDatabases(ctx))
	slices.Sort(run.report.NameConflicts)
	run.report.CorruptObjects, run.report.ManifestGaps = run.content.corruptions, run.content.gapDescriptions
	run.report.LastChangeTime = time.UnixMicro(run.content.lastChangeTime).UTC()
	return run.report, cmp.Or(context.Cause(ctx), err)
}

// loadSource returns the keys of the selected databases in the source.
func (r *restoreRun) loadSource(ctx context.Context) (span keys.Span, err error) {
	if r.Replaces && r.Target.Store != nil {
		if err := r.checkOnlySource(ctx); err != nil {
			return span, err
		}
	}
	if r.content, err = r.Source.loadContent(ctx, nil, keys.DatabasesSpan); err != nil {
		return span, err
	} else if !r.Time.IsZero() {
		r.content.target.time = r.Time.UnixMicro()
	}
	r.content.scansAllObjects = r.content.scansAllObjects || slices.Contains(r.IgnoredClusterIDs, formerStoreID)
	span = manifest.MakePartSpan(r.PartIndex, max(1, r.PartCount))
	if r.Name != "" {
		prefix := keys.MakeDatabasePrefix(r.content.hashKey, r.Name)
		span = span.Intersect(keys.Span{Start: prefix, End: keys.MakeSuccessor(prefix)})
	}
	return span, r.loadTombstones(ctx, span)
}

func (r *restoreRun) updateReport(update func(report *RestoreReport)) {
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	update(&r.report)
}

// selectDatabases returns the database to restore for each name, and reports those that are omitted for another reason than the source's tombstone.
func (r *restoreRun) selectDatabases(group *databaseGroup) map[string]*storedDatabase {
	selected := map[string]*storedDatabase{}
	for name, databases := range group.databasesByName {
		// A later database of the name proves a deletion even without its tombstone, unless a forced recovery lies between them.
		database, lost := databases[len(databases)-1], findLostDatabase(databases)
		var failure string
		judged, clusterID := r.judgeDeletions(cmp.Or(lost, database))
		switch {
		case lost == nil:
		case judged == verdictUnaffected && group.isComplete:
			database = lost
		case judged <= verdictContested:
			failure = "`range recover` may have lost the database that had this name at that time; " +
				"it is not restored, because a later database has the name and the store cannot rule out its deletion"
		default:
			judged, clusterID = r.judgeDeletions(database)
		}
		switch {
		case failure != "", judged == verdictDeleted:
		case judged == verdictDeletedElsewhere:
			r.updateReport(func(report *RestoreReport) { report.DeletedElsewhere[name] = clusterID })
		case judged == verdictContested:
			failure = fmt.Sprintf("the cluster %s has deleted this name, but perhaps not this copy of its database; "+
				"if that is needed, repeat the command with --ignore-deletions-in %[1]s", clusterID)
		case database.isOnlyInFormerStore() && !slices.Contains(r.IgnoredClusterIDs, formerStoreID):
			failure = "the cluster has not uploaded this database since it changed its store, and may have deleted or discarded it; " +
				"if it was live, repeat the command with --database " + name + " --ignore-deletions-in " + formerStoreID
		case !database.isCreatedAfterTarget():
			selected[name] = database
		case r.Replaces:
			r.laterDatabases = append(r.laterDatabases, database.key)
		}
		if failure != "" {
			r.updateReport(func(report *RestoreReport) { report.Failures[name] = failure })
		}
	}
	return selected
}

// reportLaterDatabases names those that an earlier attempt has created. It deletes none, since they may have new commits.
func (r *restoreRun) reportLaterDatabases(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequestCount)
	for _, later := range r.laterDatabases {
		group.Go(func() error {
			existing, err := r.Target.Client.GetDatabase(ctx, later.name)
			if errors.Is(err, kv.ErrDatabaseNotFound) {
				return nil
			} else if err == nil && existing.Header.GetCreationVersion() == later.id {
				r.updateReport(func(report *RestoreReport) {
					report.Failures[later.name] = "it was created after --timestamp, and keeps the state of an earlier attempt; delete it if it is not needed"
				})
			}
			return err
		})
	}
	return group.Wait()
}

// findLostDatabase takes the databases of one name, in order. It returns the one that existed at the target, if a forced recovery may have
// lost it before the creation of the last one, or has returned to the last one although that is its predecessor.
func findLostDatabase(databases []*storedDatabase) *storedDatabase {
	last := databases[len(databases)-1]
	for _, database := range slices.Backward(databases) {
		mayBeLost := slices.ContainsFunc(database.recoveries, func(recovery RangeRecovery) bool {
			return database.target.time < recovery.Time && recovery.CompleteUntil < database.lastTime &&
				database.lastVersion < recovery.Version && recovery.Version <= last.lastVersion
		})
		if mayBeLost && database.existsAtTarget() && (!last.existsAtTarget() || last.hasImage && last.image.To < database.lastVersion) {
			return database
		}
	}
	return nil
}

func (r *restoreRun) startRestores(ctx context.Context, databases map[string]*storedDatabase) error {
	for name, database := range databases {
		size := database.measureExtents()
		if database.latest != nil {
			size = max(size, database.latest.measureExtents())
		}
		for _, snapshot := range database.snapshots {
			size += snapshot.measureExtents()
		}
		slotCount := min(1+size/restoreSlotSize, maxRestoreSlotCount)
		if err := r.slots.Acquire(ctx, slotCount); err != nil {
			return err
		}
		r.running.Go(func() {
			defer r.slots.Release(slotCount)
			lostIDs, err := r.restoreDatabase(ctx, database)
			if errors.Is(err, kv.ErrDatabaseExists) {
				if err = r.handleExisting(ctx, database); err == nil {
					lostIDs, err = r.listMissingSnapshots(ctx, database)
				}
			}
			r.updateReport(func(report *RestoreReport) { report.addOutcome(name, r.TargetClusterID, lostIDs, err) })
		})
	}
	return nil
}

func (report *RestoreReport) addOutcome(name, targetClusterID string, lostIDs []string, err error) {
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
		report.DeletedElsewhere[name] = targetClusterID
	default:
		report.Failures[name] = err.Error()
	}
}

func (r *restoreRun) restoreDatabase(ctx context.Context, database *storedDatabase) (lostSnapshotIDs []string, err error) {
	chain, err := database.findChain()
	if err != nil {
		return nil, err
	}
	create := new(message.Create)
	if create.Header, err = database.decodeHeader(); err != nil {
		return nil, err
	}
	create.Header.CreationVersion, create.Header.FirstIncarnation = database.key.id, 0
	create.IgnoresDeletedName = r.TargetClusterID == r.Source.clusterID || slices.Contains(r.IgnoredClusterIDs, r.TargetClusterID)
	if len(database.snapshots) > 0 {
		if lostSnapshotIDs, err = r.importSnapshots(ctx, database, create); err != nil {
			return nil, err
		}
	}
	state, passwordLoss, err := r.replayWithLatestPasswords(ctx, database, chain)
	if err == nil {
		_, err = r.Target.Client.ImportDatabase(ctx, database.key.name, create, state)
	}
	if err == nil && passwordLoss != "" {
		r.updateReport(func(report *RestoreReport) { report.LostRolePasswords[database.key.name] = passwordLoss })
	}
	collectedIDs, err := r.endImport(ctx, create, err)
	return append(lostSnapshotIDs, collectedIDs...), err
}

// replayWithLatestPasswords returns the state of chain with the latest passwords of its roles. If the backup has lost the latest
// state, any earlier password may be revoked, so the state has none. passwordLoss is then the reason, unless it had none anyway.
func (r *restoreRun) replayWithLatestPasswords(ctx context.Context, database *storedDatabase, chain []message.Extent) (state kv.State, passwordLoss string, _ error) {
	state = r.Source.replayChain(ctx, chain, database.target)
	if last := chain[len(chain)-1]; database.latest == nil || last.To == database.lastVersion && !database.target.precedes(last.To, last.LastTime) {
		return state, "", nil
	}
	var passwords []kv.Pair
	latestChain, lossCause := database.latest.buildChain()
	if lossCause == nil {
		if passwords, lossCause = rolepassword.ReadFromState(r.Source.replayChain(ctx, latestChain, latestPosition)); lossCause != nil && !isDamagedObject(lossCause) {
			return nil, "", lossCause
		}
	}
	if lossCause != nil {
		if earlier, err := rolepassword.ReadFromState(state); err != nil {
			return nil, "", err
		} else if len(earlier) > 0 {
			passwordLoss = lossCause.Error()
		}
	}
	return rolepassword.ReplaceInState(state, passwords), passwordLoss, nil
}

// handleExisting returns kv.ErrDatabaseExists if the target has the same database, and leaves it as it is.
func (r *restoreRun) handleExisting(ctx context.Context, database *storedDatabase) error {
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
	chain, err := database.findChain()
	reader := NewReader(r.Target)
	if err == nil {
		err = reader.Flush(ctx, name, id)
	}
	replaced := kv.Snapshot{Incarnation: existing.Header.Incarnation, CreatedAt: time.Now().UnixMicro(), Label: kv.ReplacedStateLabel}
	if err == nil {
		replaced, err = rolepassword.RestoreDatabase(ctx, r.Target.Client, name, replaced, r.Source.replayChain(ctx, chain, database.target))
	}
	if err != nil {
		return err
	}
	return reader.FlushSnapshot(ctx, name, id, replaced.Version)
}

// listMissingSnapshots returns the IDs of the source's snapshots that the target lacks, since a replacement adds none.
func (r *restoreRun) listMissingSnapshots(ctx context.Context, database *storedDatabase) (missingIDs []string, _ error) {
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
