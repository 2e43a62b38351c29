package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
)

// See journal/bounded-compaction.md.
const (
	// pieceBytes is the size of the tables that one manual compaction selects.
	pieceBytes = 64 << 20
	// garbageDivisor bounds the deleted bytes of each piece of an idle engine to an eighth of its size.
	garbageDivisor = 8
	// maxReclaimDuration ends one call of ReclaimSpace, so that the calls on a range's nodes rarely overlap.
	maxReclaimDuration = 10 * time.Second
	// quietDivisor bounds the writes between two calls of ReclaimSpaceIfQuiet to an eighth of a memtable.
	quietDivisor = 8
)

// piece is a span of stored keys, with the size of the tables that start in it and an estimate of their deleted bytes.
type piece struct {
	span                    keys.Span
	sizeBytes, garbageBytes uint64
}

func getTableSpan(table *pebble.SSTableInfo) keys.Span {
	if table.Largest.IsExclusiveSentinel() {
		return keys.Span{Start: table.Smallest.UserKey, End: table.Largest.UserKey}
	}
	return keys.Span{Start: table.Smallest.UserKey, End: keys.MakeSuccessor(table.Largest.UserKey)}
}

// listPieces partitions the stored keys, and attributes each table's deletions to the pieces that it overlaps.
func listPieces(levels [][]pebble.SSTableInfo) []piece {
	tables := slices.Concat(levels...)
	// Pebble's estimates omit what a table deletes within level 0.
	for index := range levels[0] {
		table := &tables[index]
		span := getTableSpan(table)
		if slices.ContainsFunc(levels[0], func(other pebble.SSTableInfo) bool {
			return other.LargestSeqNum > table.LargestSeqNum && getTableSpan(&other).Overlaps(span)
		}) {
			table.TableStats.RangeDeletionsBytesEstimate += table.Size
		}
	}
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int {
		return bytes.Compare(left.Smallest.UserKey, right.Smallest.UserKey)
	})
	pieces := []piece{{span: keys.Span{Start: []byte{0}, End: []byte{0xff}}}}
	for index := range tables {
		last, start := &pieces[len(pieces)-1], tables[index].Smallest.UserKey
		if last.sizeBytes >= pieceBytes && !bytes.Equal(start, last.span.Start) {
			next := piece{span: keys.Span{Start: start, End: last.span.End}}
			last.span.End = start
			pieces = append(pieces, next)
		}
		pieces[len(pieces)-1].sizeBytes += tables[index].Size
	}
	for index := range tables {
		span, statistics := getTableSpan(&tables[index]), &tables[index].TableStats
		first := sort.Search(len(pieces), func(index int) bool { return bytes.Compare(pieces[index].span.End, span.Start) > 0 })
		end := sort.Search(len(pieces), func(index int) bool { return bytes.Compare(pieces[index].span.Start, span.End) >= 0 })
		for index := first; index < end; index++ {
			pieces[index].garbageBytes += (statistics.PointDeletionsBytesEstimate + statistics.RangeDeletionsBytesEstimate) / uint64(end-first)
		}
	}
	return pieces
}

// measureOverlap returns the size of the tables that overlap span, and span extended to their bounds.
func measureOverlap(tables []pebble.SSTableInfo, span keys.Span) (sizeBytes uint64, bounds keys.Span) {
	bounds = span
	for index := range tables {
		if other := getTableSpan(&tables[index]); other.Overlaps(span) {
			sizeBytes += tables[index].Size
			bounds.Start = slices.MinFunc([][]byte{bounds.Start, other.Start}, bytes.Compare)
			bounds.End = slices.MaxFunc([][]byte{bounds.End, other.End}, bytes.Compare)
		}
	}
	return sizeBytes, bounds
}

// estimateInputBytes returns the input of the largest step of a manual compaction of span. Pebble merges the tables of each
// level that overlap span with all that they overlap in the next level, and keeps a step's inputs until it ends.
func estimateInputBytes(levels [][]pebble.SSTableInfo, span keys.Span) (maxBytes uint64) {
	lastLevel := len(levels) - 1
	var upperBytes uint64
	for level, tables := range levels[:lastLevel] {
		sizeBytes, bounds := measureOverlap(tables, span)
		outputLevel := level + 1
		if level == 0 {
			// Level 0 contributes the transitive closure of its overlaps, and skips the empty levels.
			for previousBytes := uint64(0); previousBytes != sizeBytes; {
				previousBytes = sizeBytes
				sizeBytes, bounds = measureOverlap(tables, bounds)
			}
			for outputLevel < lastLevel && len(levels[outputLevel]) == 0 {
				outputLevel++
			}
		}
		lowerBytes, _ := measureOverlap(levels[outputLevel], bounds)
		if level == 0 && outputLevel == lastLevel && lowerBytes > 2*baseLevelBytes {
			lowerBytes = 0 // The base level is an empty one above the last.
		}
		upperBytes += sizeBytes
		maxBytes = max(maxBytes, upperBytes+lowerBytes)
	}
	return maxBytes
}

// findReclaimablePiece returns the first piece after startKey that has enough garbage, and whose output fits in half of the
// free space. A filesystem that does not report its usage counts as large.
func (e *Engine) findReclaimablePiece(startKey []byte) (span keys.Span, isFound bool, err error) {
	levels, err := e.DB.SSTables()
	if err != nil {
		return span, false, err
	}
	usage, usageError := e.FS.GetDiskUsage(e.Directory)
	for _, candidate := range listPieces(levels) {
		if bytes.Compare(candidate.span.End, startKey) <= 0 || candidate.garbageBytes*garbageDivisor <= candidate.sizeBytes {
			continue
		}
		if usageError != nil || estimateInputBytes(levels, candidate.span) <= usage.AvailBytes/2+min(candidate.garbageBytes, candidate.sizeBytes) {
			return candidate.span, true, nil
		}
	}
	return span, false, nil
}

// ReclaimSpace compacts, one at a time, the pieces of which flushed deletions may cover a large share. Writes trigger
// compactions by themselves, so this is for an idle node. Pebble's estimates trail a flush by a moment.
func (e *Engine) ReclaimSpace(ctx context.Context) error {
	if !e.reclaimMutex.TryLock() {
		return nil
	}
	defer e.reclaimMutex.Unlock()
	return e.compactPiecesLocked(ctx)
}

func (e *Engine) compactPiecesLocked(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e.cancelReclaim.Store(&cancel)
	var startKey []byte
	var pause time.Duration
	for deadline := time.Now().Add(maxReclaimDuration); time.Now().Before(deadline); {
		span, isFound, err := e.findReclaimablePiece(startKey)
		if !isFound || !sleep(ctx, pause) {
			return err
		}
		startTime := time.Now()
		// Pebble has reported a corrupt table, whose repair does not depend on this call.
		if err := e.compactSpan(ctx, span); ctx.Err() != nil || pebble.IsCorruptionError(err) {
			return nil
		} else if err != nil {
			return fmt.Errorf("compact the stored keys from %x to %x: %w", span.Start, span.End, err)
		}
		// The pause leaves the disk to requests half of the time, and lets Pebble remove the inputs.
		startKey, pause = span.End, time.Since(startTime)
	}
	return nil
}

// sleep reports whether duration has passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// ReclaimSpaceIfQuiet is called periodically, with the size of the writes since the last call. If they are too few to trigger
// compactions, it reclaims space, and flushes, so that the next call sees the latest deletions. Under load, each such flush would
// add a small sublevel, and bring the next rewrite of the base level forward.
func (e *Engine) ReclaimSpaceIfQuiet(ctx context.Context, writtenBytes uint64) error {
	if writtenBytes > e.options.MemTableSize/quietDivisor || !e.reclaimMutex.TryLock() {
		return nil
	}
	defer e.reclaimMutex.Unlock()
	if err := e.compactPiecesLocked(ctx); err != nil {
		return err
	}
	return e.Flush()
}
