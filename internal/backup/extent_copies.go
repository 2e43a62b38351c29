package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A forced recovery can discard the update of an index by a compaction, which has then deleted the original objects. The
// recovery repairs the index from the manifest, if it can read that. The directories of the archives still describe the copies.
// A Reader searches them, and the Collector repairs the index at the review of each such archive. A cluster that moves to a copy of
// its store has the opposite: an index that names the archives of later compactions, and the original objects. The Collector repairs
// that before it would delete them.
// A Reader must not repair an index, since a review in progress would delete an archive that the index has come to name.

// clearLocation returns what an extent has in common with its copies.
func clearLocation(extent message.Extent) message.Extent {
	extent.Object, extent.Offset = message.ObjectID{}, 0
	return extent
}

// originalExtents holds extents of one database by the result of clearLocation.
type originalExtents map[message.Extent]message.Extent

func newOriginalExtents(extents []message.Extent) originalExtents {
	originals := make(originalExtents, len(extents))
	for _, extent := range extents {
		originals[clearLocation(extent)] = extent
	}
	return originals
}

// findOriginal accepts an older imported extent only with importNonce. An interrupted import leaves some with the same versions and other rows.
func (o originalExtents) findOriginal(copied entry, importNonce uint32) (original message.Extent, isFound bool) {
	original, isFound = o[clearLocation(copied.Extent)]
	if !isFound || copied.Object == original.Object {
		return original, false
	} else if copied.Object.Time > original.Object.Time {
		return original, copied.Object.IsArchive
	}
	return original, original.Object.IsArchive && (!copied.IsImported() || importNonce != 0 && getImportNonce(copied) == importNonce)
}

// loadImportNonce returns the kv.Snapshot.ImportNonce of a database's imported snapshots, or zero if none of extents is imported.
func (c *Config) loadImportNonce(ctx context.Context, name string, extents []message.Extent) (uint32, error) {
	if !slices.ContainsFunc(extents, func(extent message.Extent) bool { return extent.IsImported() }) {
		return 0, nil
	}
	_, snapshots, err := c.Client.ListSnapshots(ctx, name)
	if len(snapshots) > 0 {
		return snapshots[0].ImportNonce, err
	} else if errors.Is(err, kv.ErrDatabaseNotFound) {
		return 0, nil
	}
	return 0, err
}

// repairIndex replaces each extent of index whose object is missing by its copy among extents, and reports whether there was one.
func (c *Config) repairIndex(ctx context.Context, database databaseKey, index []message.Extent, extents []*examinedExtent) (isChanged bool, _ error) {
	importNonce, err := c.loadImportNonce(ctx, database.name, index)
	if err != nil {
		return false, err
	}
	originals, copies := newOriginalExtents(index), map[message.Extent]message.Extent{}
	for _, extent := range extents {
		if original, isFound := originals.findOriginal(extent.entry, importNonce); isFound {
			copies[original] = extent.Extent
		}
	}
	missing, err := c.Store.findMissingExtents(ctx, slices.Collect(maps.Keys(copies)))
	if err != nil {
		return false, err
	}
	return len(missing) > 0, c.replaceExtents(ctx, database, missing, copies)
}

// replaceExtents puts the copy of each of originals in the index, if that still holds the original.
func (c *Config) replaceExtents(ctx context.Context, database databaseKey, originals []message.Extent, copies map[message.Extent]message.Extent) error {
	for replaced := range slices.Chunk(originals, maxUpdatedExtentCount) {
		update := &message.UpdateExtents{DatabaseID: database.id, Originals: replaced}
		for _, original := range replaced {
			update.Copies = append(update.Copies, copies[original])
		}
		if err := c.Client.OpenChangeLog(database.name).UpdateExtents(ctx, update); err != nil {
			return err
		}
	}
	return nil
}

// listCandidateObjects returns the objects that may have copies of missing, the likeliest first.
func (s *Store) listCandidateObjects(ctx context.Context, missing []message.Extent) ([]storedObject, error) {
	recoveries, err := s.ListRangeRecoveries(ctx)
	if err != nil {
		return nil, err
	}
	// A copy for a later compaction was most likely written shortly before a recovery, and an original soon after its last change.
	likelyTimes, lastArchiveTime := slices.Clone(recoveries), int64(0)
	for _, extent := range missing {
		if extent.Object.IsArchive {
			likelyTimes, lastArchiveTime = append(likelyTimes, RangeRecovery{Time: extent.LastTime}), max(lastArchiveTime, extent.Object.Time)
		}
	}
	if len(likelyTimes) == 0 {
		return nil, nil
	}
	objects, err := s.listAllObjects(ctx)
	objects = slices.DeleteFunc(objects, func(object storedObject) bool {
		return object.id.Time > lastArchiveTime && (len(recoveries) == 0 || !object.id.IsArchive)
	})
	distances := make(map[message.ObjectID]int64, len(objects))
	for _, object := range objects {
		distances[object.id] = measureDistance(object.id.Time, likelyTimes)
	}
	slices.SortFunc(objects, func(left, right storedObject) int { return cmp.Compare(distances[left.id], distances[right.id]) })
	return objects, err
}

// relocateChain returns chain with a copy in place of each extent whose object is missing. It returns nil if the store lacks such a copy.
func (c *Config) relocateChain(ctx context.Context, database databaseKey, chain []message.Extent) ([]message.Extent, error) {
	missing, err := c.Store.findMissingExtents(ctx, chain)
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	objects, err := c.Store.listCandidateObjects(ctx, missing)
	if err != nil {
		return nil, err
	}
	importNonce, err := c.loadImportNonce(ctx, database.name, missing)
	if err != nil {
		return nil, err
	}
	originals, copies := newOriginalExtents(missing), map[message.Extent]message.Extent{}
	for batch := range slices.Chunk(objects, directoryReaderCount) {
		if _, err := c.Store.visitEntries(ctx, batch, func(listed entry) {
			if original, isFound := originals.findOriginal(listed, importNonce); isFound && listed.database == database {
				copies[original] = listed.Extent
			}
		}); err != nil {
			return nil, fmt.Errorf("search the store for copies of %d extents: %w", len(missing), err)
		} else if len(copies) < len(originals) {
			continue
		}
		relocated := slices.Clone(chain)
		for index, extent := range chain {
			relocated[index] = cmp.Or(copies[extent], extent)
		}
		return relocated, nil
	}
	return nil, nil
}

// measureDistance returns the microseconds between time and the nearest of recoveries.
func measureDistance(time int64, recoveries []RangeRecovery) int64 {
	distance := int64(math.MaxInt64)
	for _, recovery := range recoveries {
		distance = min(distance, max(time-recovery.Time, recovery.Time-time))
	}
	return distance
}
