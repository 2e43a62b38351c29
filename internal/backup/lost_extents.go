package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A snapshot's record precedes the index update of its upload. A forced recovery can lose only the latter, so that an acknowledged
// snapshot lies in a gap of the index. Its extents are then found by their directories, and the Collector leaves them in their objects.
// They stay out of the index, since the last one can also hold commits that the recovery has discarded.

// gapSearchMargin covers the skew between the clocks that have dated a gap and its objects.
const gapSearchMargin = time.Hour

// isInGap reports whether image ends a gap that contains version.
func isInGap(image message.Extent, version kv.Version) bool {
	return image.IsBase && image.FirstVersion <= version && version < image.To
}

// findGap returns the ordinal of the image in index that ends a gap with version, or -1.
func findGap(index []message.Extent, version kv.Version) int {
	return slices.IndexFunc(index, func(extent message.Extent) bool { return isInGap(extent, version) })
}

// loadChainWithLostExtents is loadChain, but also serves the version of a snapshot in the gap of a forced recovery.
func (r *Reader) loadChainWithLostExtents(ctx context.Context, database databaseKey, target position) ([]message.Extent, error) {
	chain, _, chainError := r.loadChain(ctx, database, target)
	if !errors.Is(chainError, kv.ErrHistoryGap) || target.time != latestPosition.time {
		return chain, chainError
	}
	index, err := r.loadIndexSuffix(ctx, database, target)
	gapOrdinal := findGap(index, target.version)
	if gapOrdinal < 0 {
		return nil, cmp.Or(err, chainError)
	}
	gap := index[gapOrdinal]
	lost, err := r.config.Store.findLostExtents(ctx, database, gap, target.version)
	if err != nil {
		return nil, fmt.Errorf("%w: search for the extents of the snapshot at version %d: %w", kv.ErrHistoryUnavailable, target.version, err)
	} else if lost == nil {
		return nil, chainError
	}
	if index, err = r.loadIndexSuffix(ctx, database, makeVersionPosition(gap.From)); err != nil {
		return nil, err
	}
	index = append(slices.DeleteFunc(index, func(extent message.Extent) bool { return extent.To > gap.From }), lost...)
	start, end, err := findChain(index, target)
	return index[start:end], err
}

// findLostExtents returns successive extents from gap.From to the one that records the snapshot of version. It returns nil if the
// store lacks one, or has no RangeRecovery in gap.
func (s *Store) findLostExtents(ctx context.Context, database databaseKey, gap message.Extent, version kv.Version) ([]message.Extent, error) {
	recoveries, err := s.ListRangeRecoveries(ctx)
	if err != nil || !slices.ContainsFunc(recoveries, func(recovery RangeRecovery) bool { return version < recovery.Version && recovery.Version <= gap.To }) {
		return nil, err
	}
	objects, err := s.listAllObjects(ctx)
	if err != nil {
		return nil, err
	}
	objects = slices.DeleteFunc(objects, func(object storedObject) bool {
		return max(gap.FirstTime-object.id.Time, object.id.Time-gap.LastTime) > gapSearchMargin.Microseconds()
	})
	gapStart := []RangeRecovery{{Time: gap.FirstTime}}
	slices.SortStableFunc(objects, func(left, right storedObject) int {
		return cmp.Compare(measureDistance(left.id.Time, gapStart), measureDistance(right.id.Time, gapStart))
	})
	var candidates []entry
	for batch := range slices.Chunk(objects, directoryReaderCount) {
		if _, err := s.visitEntries(ctx, batch, func(listed entry) {
			// The image of another gap may be a long one, which is no state by itself.
			if listed.database == database && mayLeadToSnapshot(listed.Extent, gap, version) && !isInGap(listed.Extent, listed.FirstVersion) {
				candidates = append(candidates, listed)
			}
		}); err != nil {
			return nil, err
		} else if lost := linkExtents(candidates, gap.From, version); lost != nil {
			return lost, nil
		}
	}
	return nil, nil
}

// mayLeadToSnapshot reports whether the snapshot of version lies in gap, and can need extent.
func mayLeadToSnapshot(extent, gap message.Extent, version kv.Version) bool {
	return isInGap(gap, version) && !extent.IsImported() && gap.From <= extent.From && extent.From <= version && extent.From < extent.To && extent.To < gap.To
}

// linkExtents returns candidates of which each starts at the previous To, from cursor to the record of the snapshot of version, or nil.
// Without that record, they could be from a log that has diverged from the survivor's before the snapshot.
func linkExtents(candidates []entry, cursor, version kv.Version) []message.Extent {
	slices.SortFunc(candidates, func(left, right entry) int {
		return cmp.Or(cmp.Compare(left.From, right.From), cmp.Compare(right.Object.Time, left.Object.Time))
	})
	chains := map[kv.Version][]message.Extent{cursor: nil}
	for _, candidate := range candidates {
		chain, isLinked := chains[candidate.From]
		if !isLinked {
			continue
		}
		chains[candidate.To] = append(slices.Clip(chain), candidate.Extent)
		// Malformed changes record no snapshot.
		snapshots, _ := message.MergeSnapshotChanges(candidate.snapshotChanges)
		if slices.ContainsFunc(snapshots, func(snapshot kv.Snapshot) bool { return snapshot.Version == version }) {
			return chains[candidate.To]
		}
	}
	return nil
}

// keepLostExtents sets fillsGap for each of extents that a snapshot in a gap of index can need.
func (c *Config) keepLostExtents(ctx context.Context, name string, index []message.Extent, extents []*examinedExtent) error {
	gaps := slices.DeleteFunc(slices.Clone(index), func(gap message.Extent) bool {
		return !gap.IsBase || !slices.ContainsFunc(extents, func(extent *examinedExtent) bool { return mayLeadToSnapshot(extent.Extent, gap, gap.To-1) })
	})
	if len(gaps) == 0 {
		return nil
	}
	_, snapshots, err := c.Client.ListSnapshots(ctx, name)
	if errors.Is(err, kv.ErrDatabaseNotFound) {
		return nil
	}
	for _, gap := range gaps {
		for _, extent := range extents {
			if slices.ContainsFunc(snapshots, func(snapshot kv.Snapshot) bool { return mayLeadToSnapshot(extent.Extent, gap, snapshot.Version) }) {
				extent.fillsGap = true
			}
		}
	}
	return err
}
