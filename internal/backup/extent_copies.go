package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/kv/message"
)

// A forced recovery can discard the update of an index by a compaction, which has then deleted the original objects. The
// directories of the archives still describe the copies. A Reader searches them, and the Collector repairs the index at the review
// of each such archive. A Reader must not repair it, since a review in progress would delete an archive that the index has come to name.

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

// findOriginal requires a newer object of copied. An interrupted import leaves older extents with the same versions and other rows.
func (o originalExtents) findOriginal(copied message.Extent) (original message.Extent, isFound bool) {
	original, isFound = o[clearLocation(copied)]
	return original, isFound && copied.Object.IsArchive && copied.Object.Time > original.Object.Time
}

// repairIndex replaces each extent of index whose object is missing by its copy among extents, and reports whether there was one.
func (c *Config) repairIndex(ctx context.Context, database databaseKey, index []message.Extent, extents []*examinedExtent) (isChanged bool, _ error) {
	originals, copies := newOriginalExtents(index), map[message.Extent]message.Extent{}
	for _, extent := range extents {
		if original, isFound := originals.findOriginal(extent.Extent); isFound {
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

// relocateChain returns chain with a copy in place of each extent whose object is missing. It returns nil if the store has no
// RangeRecovery, or lacks such a copy.
func (s *Store) relocateChain(ctx context.Context, database databaseKey, chain []message.Extent) ([]message.Extent, error) {
	recoveries, err := s.ListRangeRecoveries(ctx)
	if err != nil || len(recoveries) == 0 {
		return nil, err
	}
	missing, err := s.findMissingExtents(ctx, chain)
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	archives, err := s.listObjects(ctx, s.makeArchivePrefix(), true, latestPosition.time)
	if err != nil {
		return nil, err
	}
	// The copies were most likely written shortly before a recovery.
	slices.SortFunc(archives, func(left, right storedObject) int {
		return cmp.Compare(measureDistance(left.id.Time, recoveries), measureDistance(right.id.Time, recoveries))
	})
	originals, copies := newOriginalExtents(missing), map[message.Extent]message.Extent{}
	for batch := range slices.Chunk(archives, directoryReaderCount) {
		if _, err := s.visitEntries(ctx, batch, func(listed entry) {
			if original, isFound := originals.findOriginal(listed.Extent); isFound && listed.database == database {
				copies[original] = listed.Extent
			}
		}); err != nil {
			return nil, fmt.Errorf("search the archives for copies of %d extents: %w", len(missing), err)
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
