package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A restore of the fleet copies a database with its ID, so several clusters can have it. A deletion ends the copy of its own
// cluster, and covers the backups from which that cluster was restored. It does not cover a copy that another cluster changes afterwards.

const (
	// unknownClusterID stands for the writer of a tombstone of storage format 2.
	unknownClusterID = "unknown"
	// formerStoreID stands for the deletions and rollbacks that preceded the current store, and that it may not record.
	formerStoreID = "former-store"
	// unknownClusterMargin is above the time between a tombstone and the last extent of the same cluster, and above a usual clock skew.
	unknownClusterMargin = time.Hour
	// deletedNameMargin covers the skew of clocks for an app that deletes a name just before it creates it.
	deletedNameMargin = 10 * time.Second
	// recoverySuffixPrefix precedes tombstone.recoveryVersion in the name of an object.
	recoverySuffixPrefix = ".recovery-"
)

// tombstone records that a cluster has deleted a database. An ID of zero means that it had no database of that name.
type tombstone struct {
	database  databaseKey
	clusterID string
	writeTime time.Time
	// recoveryVersion is that of the last forced recovery before the first upload of the tombstone, or zero.
	recoveryVersion kv.Version
	// isInManifest is set for a record in a log of the store's current identity.
	isInManifest bool
}

// followsLostDatabase reports whether t may have deleted the name after its cluster had lost database in a forced recovery or a rollback.
// The ID of an imported database has no order with the versions, so the times must agree.
func (t tombstone) followsLostDatabase(database *storedDatabase) bool {
	if t.database.id == 0 {
		return database.mayBeLost() && t.writeTime.Add(-deletedNameMargin).UnixMicro() > database.lastTime
	}
	return t.database.id != database.key.id && t.database.id > database.lastVersion && t.writeTime.UnixMicro() > database.lastTime
}

// followsRecoveryOf reports whether t follows a forced recovery that may have lost database. It ignores writeTime. The tombstone of
// an earlier imported database can be uploaded that late too, so it justifies only verdictContested.
func (t tombstone) followsRecoveryOf(database *storedDatabase) bool {
	return t.database.id != database.key.id && database.lastVersion < min(t.recoveryVersion, t.database.id)
}

func (s *Store) makeTombstoneKey(database databaseKey) string {
	return fmt.Sprintf("%s%s.%d.%s", tombstonePrefix, database.name, database.id, s.clusterID)
}

// uploadTombstone dates a tombstone by its deletion. After an outage or a change of the store, the upload can follow the changes of a later database.
func (c *Config) uploadTombstone(ctx context.Context, database databaseKey) (deletionTime int64, err error) {
	if deletionTime, err = c.Client.OpenChangeLog(database.name).LoadDeletionTime(ctx, database.id); err != nil {
		return 0, err
	} else if deletionTime != 0 {
		return deletionTime, c.writeTombstone(ctx, database, deletionTime)
	}
	// The current time is a safe upper bound, but would cover a later database of the name until that changes.
	deletionTime = c.getTime()
	if err := c.writeTombstone(ctx, database, deletionTime); err != nil {
		return 0, err
	}
	return deletionTime, c.logChangeIfLive(ctx, database.name)
}

// logChangeIfLive makes the backup show that the database of name, if there is one, exists now.
func (c *Config) logChangeIfLive(ctx context.Context, name string) error {
	live, err := c.Client.GetDatabase(ctx, name)
	if err == nil {
		_, err = c.Client.OpenChangeLog(name).LogEmptyChange(ctx, live.Header.Incarnation)
	}
	if errors.Is(err, kv.ErrDatabaseNotFound) || errors.Is(err, message.StatusNotFound) {
		return nil
	}
	return err
}

// writeTombstone first records tombstone.recoveryVersion.
func (c *Config) writeTombstone(ctx context.Context, database databaseKey, deletionTime int64) error {
	if err := c.recordPrecedingRecovery(ctx, database); err != nil {
		return err
	}
	return c.Store.writeTombstone(ctx, database, deletionTime)
}

// recordPrecedingRecovery skips an existing tombstone, which may precede the recovery, and a name whose live database supersedes every lost one.
func (c *Config) recordPrecedingRecovery(ctx context.Context, database databaseKey) error {
	version, key := c.Store.getLastRecoveryVersion(), c.Store.makeTombstoneKey(database)
	if version == 0 || database.id == 0 {
		return nil
	} else if exists, err := c.Store.hasKey(ctx, key); exists || err != nil {
		return err
	} else if _, err := c.Client.GetDatabase(ctx, database.name); !errors.Is(err, kv.ErrDatabaseNotFound) {
		return err
	}
	return c.Store.writeMarker(ctx, fmt.Sprintf("%s%s%s%d", deletionTimePrefix, strings.TrimPrefix(key, tombstonePrefix), recoverySuffixPrefix, version))
}

// writeTombstone first puts deletionTime in the name of another object, because a copy of the store has new modification times.
func (s *Store) writeTombstone(ctx context.Context, database databaseKey, deletionTime int64) error {
	key := s.makeTombstoneKey(database)
	isDated, err := s.hasKey(ctx, key)
	if err == nil && isDated && database.id != 0 {
		// After a rollback, the tombstone may be that of a discarded deletion.
		var rollbackTimes []int64
		rollbackTimes, err = s.listRollbackTimes(ctx)
		isDated = len(rollbackTimes) == 0
	}
	if err == nil && !isDated {
		err = s.writeMarker(ctx, fmt.Sprintf("%s%s.%d", deletionTimePrefix, strings.TrimPrefix(key, tombstonePrefix), deletionTime))
	}
	if err != nil {
		return err
	}
	return s.writeMarker(ctx, key)
}

// listDeletionTimes returns the time of the last attempt to write each tombstone with namePrefix, and its recoveryVersion, by its key
// without tombstonePrefix.
func (s *Store) listDeletionTimes(ctx context.Context, namePrefix string) (map[string]int64, map[string]kv.Version, error) {
	times, recoveryVersions := map[string]int64{}, map[string]kv.Version{}
	return times, recoveryVersions, s.visitNames(ctx, deletionTimePrefix+namePrefix, func(listed listedKey) bool {
		suffix := path.Ext(namePrefix + listed.name)
		name := strings.TrimSuffix(namePrefix+listed.name, suffix)
		if deletionTime, err := strconv.ParseInt(strings.TrimPrefix(suffix, "."), 10, 64); err == nil {
			times[name] = max(times[name], deletionTime)
		} else if version, err := strconv.ParseInt(strings.TrimPrefix(suffix, recoverySuffixPrefix), 10, 64); err == nil {
			recoveryVersions[name] = max(recoveryVersions[name], kv.Version(version))
		}
		return true
	})
}

// DeletionStatus is what the store records about a database in one replica.
type DeletionStatus int

const (
	// NotDeleted means that this cluster has no tombstone of the database.
	NotDeleted DeletionStatus = iota
	// DeletedByCluster means that this cluster has one.
	DeletedByCluster
	// DeletedByUnknownCluster means a tombstone of storage format 2, which another cluster may have written for its own copy.
	DeletedByUnknownCluster
)

// LoadDeletionStatus looks for a tombstone of the database with name and databaseID. findLastUploadTime returns the highest
// message.Extent.LastTime in the replica. A replica has every deletion of its range from before that time.
func (s *Store) LoadDeletionStatus(ctx context.Context, name string, databaseID kv.Version, findLastUploadTime func() (int64, error)) (DeletionStatus, error) {
	key := s.makeTombstoneKey(databaseKey{name: name, id: databaseID})
	if exists, err := s.hasKey(ctx, key); err != nil {
		return DeletedByCluster, err
	} else if exists {
		isDiscarded, err := s.isDeletionDiscarded(ctx, key, findLastUploadTime)
		if isDiscarded {
			return NotDeleted, err
		}
		return DeletedByCluster, err
	}
	key = strings.TrimSuffix(key, "."+s.clusterID)
	if exists, err := s.hasKey(ctx, key); !exists {
		return NotDeleted, err
	}
	var writeTime time.Time
	err := s.visitNames(ctx, key, func(listed listedKey) bool {
		if listed.name == "" {
			writeTime = listed.writeTime
		}
		return writeTime.IsZero()
	})
	if err != nil {
		return DeletedByUnknownCluster, err
	}
	uploadTime, err := findLastUploadTime()
	if !writeTime.IsZero() && uploadTime > writeTime.Add(unknownClusterMargin).UnixMicro() {
		return NotDeleted, err
	}
	return DeletedByUnknownCluster, err
}

// isDeletionDiscarded reports whether a rollback lies between the tombstone of key and the last upload of a replica that has its database.
func (s *Store) isDeletionDiscarded(ctx context.Context, key string, findLastUploadTime func() (int64, error)) (bool, error) {
	rollbackTimes, err := s.listRollbackTimes(ctx)
	if err != nil || len(rollbackTimes) == 0 {
		return false, err
	}
	name := strings.TrimPrefix(key, tombstonePrefix)
	deletionTimes, _, err := s.listDeletionTimes(ctx, name)
	if err != nil || deletionTimes[name] == 0 {
		return false, err
	}
	uploadTime, err := findLastUploadTime()
	return slices.ContainsFunc(rollbackTimes, func(rollbackTime int64) bool { return deletionTimes[name] < rollbackTime && rollbackTime <= uploadTime }), err
}

// ErrUnknownStore means that a store may lack the tombstones of a replica's databases.
var ErrUnknownStore = errors.New("the backup store is not the one to which the databases were uploaded")

// RequireIdentity fails unless the store has one of storeIDs, an operator has marked it as the successor of one, or those are empty. The
// absence of a tombstone proves nothing in another store, such as an empty mount point.
func (s *Store) RequireIdentity(ctx context.Context, storeIDs []uint64) error {
	listed, err := s.listStoreIDs(ctx)
	if err != nil || len(storeIDs) == 0 || hasCommonID(listed, storeIDs) {
		return err
	}
	makeMarkerKey := func(storeID uint64) string { return fmt.Sprintf("%sreplaces-%d", s.clusterPrefix, storeID) }
	for _, storeID := range storeIDs {
		if exists, err := s.hasKey(ctx, makeMarkerKey(storeID)); exists || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it has the identities %v, and that one had %v; check --backup-url and the mount, or, if the cluster has changed or emptied its store, "+
		"copy %s from the former one if it still exists, and create the empty object %s in this one; then repeat the command",
		ErrUnknownStore, listed, storeIDs, tombstonePrefix, makeMarkerKey(slices.Min(storeIDs)))
}

// visitTombstones visits those of every cluster for the names with namePrefix.
func (s *Store) visitTombstones(ctx context.Context, namePrefix string, visit func(tombstone)) error {
	deletionTimes, recoveryVersions, err := s.listDeletionTimes(ctx, namePrefix)
	if err != nil {
		return err
	}
	return s.visitNames(ctx, tombstonePrefix+namePrefix, func(listed listedKey) bool {
		// A tombstone of storage format 2 has only its modification time.
		if deletionTime, isRecorded := deletionTimes[namePrefix+listed.name]; isRecorded {
			listed.writeTime = time.UnixMicro(deletionTime)
		}
		parts := append(strings.SplitN(namePrefix+listed.name, ".", 3), unknownClusterID)
		if id, err := strconv.ParseUint(parts[1], 10, 64); err == nil {
			database := databaseKey{name: parts[0], id: kv.Version(id)}
			visit(tombstone{database: database, clusterID: parts[2], writeTime: listed.writeTime, recoveryVersion: recoveryVersions[namePrefix+listed.name]})
		}
		return true
	})
}

func (r ClusterRestore) listStores() []*Store {
	if r.Target.Store == nil {
		return []*Store{r.Source}
	}
	return []*Store{r.Source, r.Target.Store}
}

// findDerivedClusters returns the target, and the clusters that were restored from the source or from one of them.
func (r ClusterRestore) findDerivedClusters(ctx context.Context) (map[string]bool, error) {
	targetIDs := map[string][]string{}
	for _, store := range r.listStores() {
		err := store.visitNames(ctx, restorePrefix, func(listed listedKey) bool {
			sourceID, targetID, _ := strings.Cut(listed.name, ".")
			targetIDs[sourceID] = append(targetIDs[sourceID], targetID)
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	isDerived := map[string]bool{}
	for unvisited := slices.Clone(targetIDs[r.Source.clusterID]); len(unvisited) > 0; unvisited = unvisited[1:] {
		if id := unvisited[0]; !isDerived[id] {
			isDerived[id], unvisited = true, append(unvisited, targetIDs[id]...)
		}
	}
	isDerived[r.TargetClusterID] = true
	return isDerived, nil
}

// checkOnlySource refuses a replacement in a target that has another source, whose passwords and snapshots would stay.
func (r ClusterRestore) checkOnlySource(ctx context.Context) error {
	var otherID string
	err := r.Target.Store.visitNames(ctx, restorePrefix, func(listed listedKey) bool {
		if sourceID, targetID, _ := strings.Cut(listed.name, "."); targetID == r.Target.Store.clusterID && sourceID != r.Source.clusterID {
			otherID = sourceID
		}
		return otherID == ""
	})
	if otherID != "" {
		return fmt.Errorf("the new cluster has databases from the cluster %s, whose settings and snapshots --replace would keep; restore into another empty cluster", otherID)
	}
	return err
}

// verdict is the effect of a tombstone on a ClusterRestore. The highest one of a database counts.
type verdict int

const (
	verdictUnaffected verdict = iota
	// verdictContested means that the source may have gone on serving a copy. The operator decides.
	verdictContested
	verdictDeletedElsewhere
	verdictDeleted
)

// judgeTombstone lets no clock decide alone that a database returns.
func (r ClusterRestore) judgeTombstone(found tombstone, database *storedDatabase, isDerived bool, lastChangeTime time.Time) verdict {
	isOfName, hasOutlived := found.database.id == 0, lastChangeTime.After(found.writeTime)
	isIgnored := slices.Contains(r.IgnoredClusterIDs, found.clusterID)
	switch {
	case found.clusterID == r.Source.clusterID && !isIgnored && (found.followsLostDatabase(database) || found.followsRecoveryOf(database)):
	case !isOfName && found.database.id != database.key.id, isOfName && (!isDerived || found.clusterID == r.Source.clusterID):
		return verdictUnaffected
	case database.finder.getLastRestartTime(found) > found.writeTime.UnixMicro() && slices.Contains([]string{r.Source.clusterID, unknownClusterID}, found.clusterID):
		// A rollback has undone the deletion.
		if isIgnored {
			return verdictUnaffected
		}
	case !isOfName && (found.clusterID == r.Source.clusterID || found.clusterID == r.TargetClusterID):
		return verdictDeleted
	case found.clusterID == unknownClusterID && database.lastTime <= found.writeTime.Add(unknownClusterMargin).UnixMicro():
		return verdictDeleted
	case isIgnored:
		return verdictUnaffected
	case isDerived && !hasOutlived:
		return verdictDeletedElsewhere
	case !isDerived && database.lastChangeTime > found.writeTime.UnixMicro() && found.clusterID != unknownClusterID:
		// The deletion cannot have covered those changes.
		return verdictUnaffected
	}
	return verdictContested
}

// loadTombstones keeps those of the names in span.
func (r *restoreRun) loadTombstones(ctx context.Context, span keys.Span) (err error) {
	r.tombstones = map[string][]tombstone{}
	r.isDerived, err = r.findDerivedClusters(ctx)
	for _, store := range r.listStores() {
		if err != nil {
			break
		}
		err = store.visitTombstones(ctx, r.Name, func(found tombstone) {
			if name := found.database.name; r.content.isNameInSpan(name, span) {
				r.tombstones[name] = append(r.tombstones[name], found)
			}
		})
	}
	return err
}

// judgeDeletions returns the highest verdict on database, and the cluster that has caused it.
func (r *restoreRun) judgeDeletions(database *storedDatabase) (highest verdict, clusterID string) {
	for _, found := range slices.Concat(r.tombstones[database.key.name], database.deletions) {
		if judged := r.judgeTombstone(found, database, r.isDerived[found.clusterID], time.UnixMicro(r.content.lastChangeTime)); judged > highest {
			highest, clusterID = judged, found.clusterID
		}
	}
	return highest, clusterID
}
