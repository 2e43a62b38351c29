package backup

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A cluster that returns to old copies of its disks continues each chain from an earlier cursor, with versions that have no
// order with the discarded ones. The store records the time of that. For storage format 1 it also shows by itself: the
// chain starts again. A change of the store may be an unrecorded rollback, so a chain also discards the extents of former stores
// beyond the cursor from which it has continued in this one.

// chainStartMargin covers the skew of clocks where the store shows no earlier start, whose object may have been collected.
const chainStartMargin = time.Minute

func (s *Store) makeRollbackPrefix() string { return s.clusterPrefix + "rollbacks/" }

// RecordRollback follows a start from an old disk at startTime. It gives each database that node has a replica of a new base
// image, whose extent also shows where its chain has continued. It can be repeated.
func (u *Uploader) RecordRollback(ctx context.Context, node Node, startTime time.Time) error {
	if _, err := u.config.loadStoreIDs(ctx); err != nil {
		return err
	} else if err := u.config.Store.writeMarker(ctx, fmt.Sprint(u.config.Store.makeRollbackPrefix(), startTime.UnixMicro())); err != nil {
		return err
	}
	var names []string
	err := node.ListBackupWork(keys.ClusterSpan, func(name string, _ message.BackupState) { names = append(names, name) }, func(string, kv.Version) {})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequestCount)
	for _, name := range names {
		group.Go(func() error { return u.config.Client.OpenChangeLog(name).MarkGap(ctx) })
	}
	return group.Wait()
}

func (s *Store) listRollbackTimes(ctx context.Context) (times []int64, err error) {
	err = s.visitNames(ctx, s.makeRollbackPrefix(), func(listed listedKey) bool {
		if rollbackTime, err := strconv.ParseInt(listed.name, 10, 64); err == nil {
			times = append(times, rollbackTime)
		}
		return true
	})
	return times, err
}

// rollback discards the extents of one database whose LastTime is below time, and whose To is at least minVersion.
type rollback struct {
	time       int64
	minVersion kv.Version
}

// storeChange divides the extents of one database into those of the current store, and those that were copied from former ones.
type storeChange struct {
	// identityTime is the creation time of the oldest current identity, or zero. An extent with an older one is from a former store.
	identityTime                      int64
	hasFormerExtent, hasCurrentExtent bool
	// cursor is the lowest From in the current store.
	cursor kv.Version
}

func (c *storeChange) isOfFormerStore(listed entry) bool {
	return getIdentityTime(listed.storeID) < c.identityTime
}

func (c *storeChange) addEntry(added entry) {
	if added.origin == originEarlierChain {
		return
	} else if c.isOfFormerStore(added) {
		c.hasFormerExtent = true
	} else if !c.hasCurrentExtent || added.From < c.cursor {
		c.hasCurrentExtent, c.cursor = true, added.From
	}
}

func (c *storeChange) isOutlived() bool { return c.hasFormerExtent && c.hasCurrentExtent }

// discardsEntry keeps later objects, since the nodes of a rolling change continue one chain in both stores.
func (c *storeChange) discardsEntry(listed entry) bool {
	return c.hasCurrentExtent && c.isOfFormerStore(listed) && !listed.IsImported() && listed.To > c.cursor && listed.Object.Time < c.identityTime
}

// rollbackFinder derives the rollbacks of one database from its extents. Times are Unix microseconds.
type rollbackFinder struct {
	// recorded holds the store's rollbacks that the database has outlived.
	recorded    []rollback
	storeChange storeChange
	// firstStartTime and lastStartTime are those of the chain's starts, or zero. minTime is the lowest LastTime.
	firstStartTime, lastStartTime, minTime int64
}

func (f *rollbackFinder) addEntry(added entry, rollbackTimes []int64) {
	f.storeChange.addEntry(added)
	if f.minTime == 0 || added.LastTime < f.minTime {
		f.minTime = added.LastTime
	}
	// This excludes the image of a creation, which has one time or starts at the ID.
	if added.IsBase && added.From == 0 && (added.To == 0 || added.FirstTime != added.LastTime && added.FirstVersion != added.database.id) {
		if f.firstStartTime == 0 || added.FirstTime < f.firstStartTime {
			f.firstStartTime = added.FirstTime
		}
		f.lastStartTime = max(f.lastStartTime, added.FirstTime)
	}
	for _, rollbackTime := range rollbackTimes {
		if added.LastTime < rollbackTime {
			continue
		} else if index := slices.IndexFunc(f.recorded, func(other rollback) bool { return other.time == rollbackTime }); index < 0 {
			f.recorded = append(f.recorded, rollback{time: rollbackTime, minVersion: added.From + 1})
		} else {
			f.recorded[index].minVersion = min(f.recorded[index].minVersion, added.From+1)
		}
	}
}

func (f *rollbackFinder) listRollbacks() []rollback {
	if f.firstStartTime < f.lastStartTime || f.minTime < f.lastStartTime-chainStartMargin.Microseconds() {
		return append(f.recorded, rollback{time: f.lastStartTime})
	}
	return f.recorded
}

// getLastRestartTime returns a time at which the database existed although deletion may be earlier, or zero.
func (f *rollbackFinder) getLastRestartTime(deletion tombstone) int64 {
	lastTime := f.lastStartTime
	// The cluster has written a record of the manifest after the change of the store, which therefore has not discarded that deletion.
	if f.storeChange.isOutlived() && !deletion.isInManifest {
		lastTime = max(lastTime, f.storeChange.identityTime)
	}
	for _, outlived := range f.recorded {
		lastTime = max(lastTime, outlived.time)
	}
	return lastTime
}

func (d *storedDatabase) isOnlyInFormerStore() bool {
	return d.finder.storeChange.hasFormerExtent && !d.finder.storeChange.hasCurrentExtent
}

func (d *storedDatabase) isDiscarded(listed entry) bool {
	return d.finder.storeChange.discardsEntry(listed) ||
		slices.ContainsFunc(d.rollbacks, func(found rollback) bool { return listed.LastTime < found.time && listed.To >= found.minVersion })
}

// discardRolledBackExtents reads source again if some databases may have such extents.
func discardRolledBackExtents(source inventorySource, databases map[databaseKey]*storedDatabase) error {
	rebuilt := map[databaseKey]*storedDatabase{}
	for key, database := range databases {
		if rollbacks := database.finder.listRollbacks(); len(rollbacks) > 0 || database.finder.storeChange.isOutlived() {
			databases[key] = &storedDatabase{key: key, finder: database.finder, rollbacks: rollbacks, chainBuilder: chainBuilder{target: database.target}}
			rebuilt[key] = databases[key]
		}
	}
	if len(rebuilt) == 0 {
		return nil
	}
	return source.visitEntries(func(listed entry) {
		if database := rebuilt[listed.database]; database != nil && !listed.IsImported() && !database.isDiscarded(listed) {
			database.addEntry(listed)
		}
	})
}
