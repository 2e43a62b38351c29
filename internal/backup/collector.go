package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/panics"
)

const (
	// collectionInterval is also how long an object outlasts the window, by when a busy database no longer needs it.
	collectionInterval = time.Hour
	// shardCheckInterval is how soon a node collects a shard that it has started to lead. An hourly check would never collect
	// a shard whose leadership moves between the checks of its nodes.
	shardCheckInterval = time.Minute
	// One compaction reads objects until they have maxCompactedSize bytes or maxCompactedExtentCount extents.
	maxCompactedSize, maxCompactedExtentCount = 1 << 30, 200_000
	// compactionRequestCount bounds a compaction's concurrent requests to storage.
	compactionRequestCount = 8
)

// Collector deletes the objects that have left the restore window, after it has copied the extents that are still needed
// to an archive. It reads the index only of databases that have an extent in such an object.
//
// The index decides what is needed, and an extent moves by compare-and-swap before its old object is deleted. So a
// collector can stop at any point, and two can serve the same shard.
type Collector struct {
	config         *Config
	manifestWriter *manifest.Writer
	failureCount   atomic.Int64
	// collectionTimes holds the start of this collector's last collection of each shard, successful or not.
	collectionTimes [shardCount]int64
}

// NewCollector makes no request.
func NewCollector(config Config) *Collector {
	completed := config.applyDefaults()
	return &Collector{config: completed, manifestWriter: completed.newManifestWriter(config.Client.GetHashKey(), removalLogPeriodCount)}
}

// GetFailureCount returns the number of failed collections.
func (c *Collector) GetFailureCount() int64 { return c.failureCount.Load() }

// Run collects garbage periodically until ctx ends.
func (c *Collector) Run(ctx context.Context, node Node) {
	for clock.SystemRuntime.Sleep(ctx, shardCheckInterval) == nil {
		if err := panics.Catch(func() error { return c.CollectGarbage(ctx, node) }); err != nil && ctx.Err() == nil {
			c.failureCount.Add(1)
			c.config.Logger.Error("cannot collect the backup's garbage", "error", err)
		}
	}
}

// startDueShards returns the shards whose position in the key space node leads, and that c has not collected within
// collectionInterval. It records the start of their collection.
func (c *Collector) startDueShards(node Node) (shards []uint32) {
	now := c.config.getTime()
	for shard := range uint32(shardCount) {
		age := now - c.collectionTimes[shard]
		if (age < 0 || age >= collectionInterval.Microseconds()) && node.IsLeader(keys.MakeHashBoundary(int(shard), shardCount)) {
			shards, c.collectionTimes[shard] = append(shards, shard), now
		}
	}
	return shards
}

// CollectGarbage serves the shards that are due on node. Calls must not overlap.
func (c *Collector) CollectGarbage(ctx context.Context, node Node) (err error) {
	store, maxTime := c.config.Store, c.config.getWindowStart()-collectionInterval.Microseconds()
	var objects []storedObject
	var reviewKeys []string
	shards := c.startDueShards(node)
	for _, shard := range shards {
		expired, err := store.listObjects(ctx, store.makeShardPrefix("recent", shard), false, maxTime)
		if err != nil {
			return err
		}
		archives, dueKeys, err := c.listDueReviews(ctx, shard)
		if err != nil {
			return err
		}
		objects, reviewKeys = slices.Concat(objects, expired, archives), append(reviewKeys, dueKeys...)
	}
	failures := &collectionFailures{keptObjectNames: map[string]bool{}}
	for err == nil && len(objects) > 0 {
		objects, err = c.compactFirstObjects(ctx, objects, failures)
	}
	for index := 0; err == nil && index < len(reviewKeys); index++ {
		if _, objectName, _ := strings.Cut(path.Base(reviewKeys[index]), "."); !failures.keptObjectNames[objectName] {
			err = ignoreMissingObject(store.deleteKey(ctx, reviewKeys[index]))
		}
	}
	if err == nil && len(shards) > 0 {
		err = c.deleteObsoleteLogs(ctx, shards)
	}
	if err == nil && slices.Contains(shards, 0) {
		isExpiredJournalKey := func(key string) bool { return store.isExpiredJournalKey(key, maxTime) }
		err = store.deleteUnfinishedUploads(ctx, store.clusterPrefix, func(key string) bool {
			id, isValid := parseObjectName(path.Base(key), false)
			return isValid && id.Time <= maxTime || manifest.IsExpiredKey(key, maxTime) || isExpiredJournalKey(key)
		})
		err = errors.Join(err, store.deleteJournalParts(ctx, store.makeJournalPrefix(), isExpiredJournalKey))
	}
	return errors.Join(append(failures.causes, err)...)
}

// collectionFailures holds what one collection skips. An index or a ClusterRestore may need those objects, so they stay, with their reviews.
type collectionFailures struct {
	mutex  sync.Mutex
	causes []error
	// spans are those of the ranges that have failed. They get no further request, since each would wait for its timeout.
	spans           []keys.Span
	keptObjectNames map[string]bool
}

// skipDatabase keeps the objects of extents, and reports true, if the range of homeKey has failed.
func (f *collectionFailures) skipDatabase(homeKey []byte, extents []*examinedExtent) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.ContainsFunc(f.spans, func(span keys.Span) bool { return span.Contains(homeKey) }) {
		return false
	}
	for _, extent := range extents {
		f.keptObjectNames[formatObjectName(extent.Object)] = true
	}
	return true
}

func (f *collectionFailures) addRange(span keys.Span, cause error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.spans, f.causes = append(f.spans, span), append(f.causes, cause)
}

func (c *Collector) listDueReviews(ctx context.Context, shard uint32) (archives []storedObject, reviewKeys []string, err error) {
	store, now := c.config.Store, c.config.getTime()
	prefix, isDue := store.makeShardPrefix("reviews", shard), map[message.ObjectID]bool{}
	err = store.visitNames(ctx, prefix, func(listed listedKey) bool {
		dueText, objectName, _ := strings.Cut(listed.name, ".")
		dueTime, _ := strconv.ParseInt(dueText, 16, 64)
		if id, isValid := parseObjectName(objectName, true); isValid && dueTime <= now {
			isDue[id], reviewKeys = true, append(reviewKeys, prefix+listed.name)
		}
		return dueTime <= now
	})
	if err != nil {
		return nil, nil, err
	}
	for id := range isDue {
		size, err := store.getSize(ctx, store.makeObjectKey(id))
		if err == nil {
			archives = append(archives, storedObject{id: id, size: size})
		} else if !isMissingObject(err) {
			return nil, nil, err
		}
	}
	return archives, reviewKeys, nil
}

// examinedExtent is an extent of an object that is being compacted.
type examinedExtent struct {
	entry
	isNeeded bool
	// fillsGap is set if the extent lies in a gap of the index that ends in the restore window. It may hold commits that a forced
	// recovery has lost, which a ClusterRestore can return. It is also set if a snapshot in an older gap can need the extent.
	fillsGap bool
	// copied is set once the new archive has the extent.
	copied *entry
}

// compactFirstObjects compacts as many objects as fit in one compaction, and returns the others.
func (c *Collector) compactFirstObjects(ctx context.Context, objects []storedObject, failures *collectionFailures) (others []storedObject, err error) {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	storeIDs := c.config.Store.getSettingStoreIDs()
	byObject, byDatabase := map[message.ObjectID][]*examinedExtent{}, map[databaseKey][]*examinedExtent{}
	for size, extentCount := int64(0), 0; len(objects) > 0 && size < maxCompactedSize && extentCount < maxCompactedExtentCount; objects = objects[1:] {
		entries, err := c.config.Store.readDirectory(ctx, objects[0])
		if errors.Is(err, codec.ErrMalformed) {
			failures.causes, failures.keptObjectNames[formatObjectName(objects[0].id)] = append(failures.causes, err), true
		} else if err != nil && !isMissingObject(err) {
			return nil, err
		}
		for _, listed := range entries {
			extent := &examinedExtent{entry: listed}
			byObject[listed.Object], byDatabase[listed.database] = append(byObject[listed.Object], extent), append(byDatabase[listed.database], extent)
		}
		size, extentCount = size+objects[0].size, extentCount+len(entries)
	}
	if err := c.visitDatabases(ctx, byDatabase, failures, c.markNeededExtents); err != nil {
		return nil, err
	}
	// No checkpoint repeats an extent that the index lacks, so each collection does.
	var unindexedRecords []message.ManifestRecord
	for id, extents := range byObject {
		for _, extent := range extents {
			if extent.fillsGap {
				failures.keptObjectNames[formatObjectName(id)], unindexedRecords = true, append(unindexedRecords, c.config.makeUploadRecord(&extent.entry))
			}
		}
		if failures.keptObjectNames[formatObjectName(id)] || id.IsArchive && isMostlyNeeded(extents) {
			delete(byObject, id)
		}
	}
	if err := c.config.Store.recordAndMerge(ctx, c.manifestWriter, unindexedRecords); err != nil {
		return nil, err
	} else if err := c.copyNeededExtents(ctx, byObject); err != nil {
		return nil, err
	}
	if err := c.visitDatabases(ctx, byDatabase, failures, c.recordCopies); err != nil {
		return nil, err
	}
	maps.DeleteFunc(byObject, func(id message.ObjectID, _ []*examinedExtent) bool {
		return failures.keptObjectNames[formatObjectName(id)]
	})
	return objects, c.deleteObjects(ctx, storeIDs, byObject, byDatabase)
}

// deleteObjects first records their removal in the manifest, where a missing object otherwise means a loss. It stops if the
// store has ceased to have storeIDs, since another one may lack the copies.
func (c *Collector) deleteObjects(ctx context.Context, storeIDs []uint64, byObject map[message.ObjectID][]*examinedExtent, byDatabase map[databaseKey][]*examinedExtent) error {
	var records []message.ManifestRecord
	for database, extents := range byDatabase {
		record := c.config.makeRecord(message.ManifestRemoval, database)
		for _, extent := range extents {
			if byObject[extent.Object] != nil {
				record.Objects = append(record.Objects, extent.Object)
			}
		}
		if len(record.Objects) > 0 {
			records = append(records, record)
		}
	}
	err := c.config.Store.recordAndMerge(ctx, c.manifestWriter, records)
	for id := range byObject {
		if !slices.Equal(storeIDs, c.config.Store.getSettingStoreIDs()) {
			return errFormerIdentity
		} else if err == nil {
			err = ignoreMissingObject(c.config.Store.deleteKey(ctx, c.config.Store.makeObjectKey(id)))
		}
	}
	return err
}

// deleteObsoleteLogs also deletes the requests to repair their gaps.
func (c *Collector) deleteObsoleteLogs(ctx context.Context, shards []uint32) error {
	store := c.config.Store
	storeIDs, err := store.listCurrentStoreIDs(ctx)
	if err != nil {
		return err
	}
	var logNames []string
	for _, shard := range shards {
		deletedNames, deletionError := manifest.DeleteObsoleteLogs(ctx, manifestBucket{store}, storeIDs, shard, c.config.getWindowStart())
		logNames, err = append(logNames, deletedNames...), errors.Join(err, deletionError)
	}
	if len(logNames) == 0 {
		return err
	}
	requests, listError := store.listRepairRequests(ctx)
	for _, gapID := range requests[gapRepair] {
		if slices.ContainsFunc(logNames, func(logName string) bool { return strings.HasPrefix(gapID, logName) }) {
			err = errors.Join(err, ignoreMissingObject(store.deleteKey(ctx, store.makeRepairKey(gapRepair, gapID))))
		}
	}
	return errors.Join(err, listError)
}

// visitDatabases records the errors of visit in failures.
func (c *Collector) visitDatabases(
	ctx context.Context, byDatabase map[databaseKey][]*examinedExtent, failures *collectionFailures, visit func(context.Context, databaseKey, []*examinedExtent) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(compactionRequestCount)
	for database, extents := range byDatabase {
		group.Go(func() error {
			log := c.config.Client.OpenChangeLog(database.name)
			if failures.skipDatabase(log.GetHomeKey(), extents) {
				return nil
			}
			cause := panics.Catch(func() error { return visit(ctx, database, extents) })
			if cause == nil || ctx.Err() != nil {
				return cause
			}
			span, err := log.LocateHome(ctx)
			if err == nil {
				failures.addRange(span, fmt.Errorf("database %q: %w", database.name, cause))
			}
			if err != nil || !failures.skipDatabase(log.GetHomeKey(), extents) {
				return cause
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Collector) markNeededExtents(ctx context.Context, database databaseKey, extents []*examinedExtent) error {
	var maxFrom kv.Version
	byLocation := make(map[message.Extent]*examinedExtent, len(extents))
	for _, extent := range extents {
		maxFrom, byLocation[extent.Extent] = max(maxFrom, extent.From), extent
	}
	remaining, err := c.config.pruneIndex(ctx, database, maxFrom)
	if err != nil {
		return err
	}
	isRepaired, err := c.config.repairIndex(ctx, database, remaining, extents)
	if err == nil && isRepaired {
		remaining, err = c.config.pruneIndex(ctx, database, maxFrom)
	}
	if err != nil || len(remaining) == 0 {
		return err
	}
	for _, indexed := range remaining {
		if extent := byLocation[indexed]; extent != nil {
			extent.isNeeded = true
		}
	}
	gaps, err := c.config.listRecentGaps(ctx, remaining, maxFrom)
	if err != nil {
		return err
	}
	for _, extent := range extents {
		extent.fillsGap = !extent.isNeeded && !extent.IsImported() && slices.ContainsFunc(gaps, func(gap message.Extent) bool {
			return gap.From <= extent.From && extent.To < gap.To
		})
	}
	return c.config.keepLostExtents(ctx, database.name, remaining, extents)
}

func isMostlyNeeded(extents []*examinedExtent) bool {
	var neededSize, size int64
	for _, extent := range extents {
		// An empty base image counts too.
		size += 1 + extent.Size
		if extent.isNeeded {
			neededSize += 1 + extent.Size
		}
	}
	return 2*neededSize >= size
}

func (c *Collector) copyNeededExtents(ctx context.Context, byObject map[message.ObjectID][]*examinedExtent) error {
	var sources [][]*examinedExtent
	var size int64
	for _, extents := range byObject {
		if needed := slices.DeleteFunc(extents, func(extent *examinedExtent) bool { return !extent.isNeeded }); len(needed) > 0 {
			sources = append(sources, needed)
			for _, extent := range needed {
				size += extent.Size
			}
		}
	}
	if len(sources) == 0 {
		return nil
	}
	archive, err := c.config.startArchive(withExpectedSize(ctx, size), sources[0][0].database.name)
	if err != nil {
		return err
	}
	defer archive.abort()
	var records []message.ManifestRecord
	for _, extents := range sources {
		if err := c.copyExtents(ctx, extents, archive); err != nil {
			return err
		}
		for _, extent := range extents {
			records = append(records, c.config.makeUploadRecord(extent.copied))
		}
	}
	if err := archive.commit(); err != nil {
		return err
	}
	return c.config.Store.recordAndMerge(ctx, c.manifestWriter, records)
}

// copyExtents reads extents, which are in one object and in its order, with one request.
func (c *Collector) copyExtents(ctx context.Context, extents []*examinedExtent, archive *objectWriter) error {
	offset, last := extents[0].Offset, extents[len(extents)-1]
	reader := c.config.Store.newRangeReader(ctx, last.Object, offset, last.Offset+last.Size-offset)
	defer reader.close()
	for _, extent := range extents {
		if _, err := io.CopyN(io.Discard, reader, extent.Offset-offset); err != nil {
			return err
		} else if _, err := io.CopyN(archive, reader, extent.Size); err != nil {
			return err
		}
		offset, extent.copied = extent.Offset+extent.Size, new(extent.entry)
		archive.addEntry(extent.copied)
	}
	return nil
}

func (c *Collector) recordCopies(ctx context.Context, database databaseKey, extents []*examinedExtent) error {
	var originals []message.Extent
	copies := map[message.Extent]message.Extent{}
	for _, extent := range extents {
		if extent.copied != nil {
			originals, copies[extent.Extent] = append(originals, extent.Extent), extent.copied.Extent
		}
	}
	return c.config.replaceExtents(ctx, database, originals, copies)
}
