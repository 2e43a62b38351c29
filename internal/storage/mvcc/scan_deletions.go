package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// maxRestoredKeyCount bounds the deleted rows per epoch that one scan restores from history.
const maxRestoredKeyCount = 256

const (
	// A scan is long if its snapshot is minLongScanAge microseconds old, and it has no limit below minLongScanLimit.
	minLongScanAge, minLongScanLimit = 1_000_000, 64
)

// findDeletionLimit returns where a long scan must resume because of the deletions ahead of it, or nil. An iterator steps over any
// number of tombstones at once, and would do so again for each reply that restores a few of those rows.
//
// It reads the history of each epoch until a reply would be full, or for maxCost. If all of that precedes snapshot, the epoch sets no limit.
func (r *Reader) findDeletionLimit(read kv.Read, snapshot kv.Version, maxCost admission.Cost) (resume []byte, err error) {
	span := keys.Span{Start: read.Start, End: read.End}
	if read.End == nil || r.snapshotCopy != nil || read.AwaitsAllIntents || read.Limit > 0 && read.Limit < minLongScanLimit || span.IsEmpty() ||
		!r.changes.MayHaveDeletions(span, snapshot) || r.history.Now() < snapshot+invariants.VaryValue[kv.Version]("minLongScanAge", minLongScanAge, 0) {
		return nil, nil
	}
	epochs, err := r.listEpochs(snapshot)
	maxCount := invariants.VaryValue("maxPassedDeletionCount", maxRestoredKeyCount, 16)
	for index := 0; index < len(epochs) && err == nil; index++ {
		space, startCost, restoredCount, hasLaterDeletion := keys.MakeHistorySpace(keys.DeleteHistory, epochs[index]), r.Cost, 0, false
		err = r.iterateSpace(space, makeHistorySpan(span), read.Reverse, func(historyKey, encoded []byte) (bool, error) {
			key, deletedAt := splitHistoryKey(historyKey)
			if !span.Contains(key) {
				return true, nil
			}
			if deletedAt > snapshot {
				var record Record
				if err := record.decode(encoded); err != nil {
					return false, err
				} else if record.Version <= snapshot {
					restoredCount++
				}
				hasLaterDeletion = true
			}
			if restoredCount < maxCount && r.Cost-startCost <= maxCost {
				return true, nil
			} else if !hasLaterDeletion {
				return false, nil
			}
			resume = read.MakeResumeAfter(r.retain(key))
			span = read.GetCoveredSpan(resume)
			return false, nil
		})
	}
	return resume, err
}

// restoreDeletedPairs completes the result with the keys that were deleted above the snapshot.
func (s *scanner) restoreDeletedPairs() (kv.Result, error) {
	read := &s.read
	deleted, resume, err := s.listDeletedPairs()
	if err != nil || deleted == nil && bytes.Equal(resume, s.resume) {
		return kv.Result{Pairs: s.pairs[s.pairStart:], Resume: resume}, err
	}
	covered := read.GetCoveredSpan(resume)
	for _, pair := range deleted {
		if !covered.Contains(pair.Key) {
			continue
		}
		if err := s.addRow(pair.Key, pair.Value); err != nil {
			return kv.Result{}, err
		}
	}
	pairs := slices.DeleteFunc(s.pairs[s.pairStart:], func(pair kv.Pair) bool { return !covered.Contains(pair.Key) })
	slices.SortFunc(pairs, func(left, right kv.Pair) int { return read.CompareKeys(left.Key, right.Key) })
	pairs = slices.CompactFunc(pairs, func(left, right kv.Pair) bool { return bytes.Equal(left.Key, right.Key) })
	return read.ApplyLimit(kv.Result{Pairs: pairs, Resume: resume}), nil
}

// listDeletedPairs returns the rows of the snapshot that have been deleted in the scanned span, up to resume. Each epoch
// may cost as much as the scan, so that the rows beyond resume have not wasted more than the work that is kept.
func (s *scanner) listDeletedPairs() (deleted []kv.Pair, resume []byte, err error) {
	resume = s.resume
	covered := s.read.GetCoveredSpan(resume)
	var epoch struct {
		id            uint32
		restoredCount int
		maxCost       admission.Cost
		lastKey       []byte
	}
	restorer := deletionRestorer{Reader: s.Reader, span: covered, snapshot: s.options.Snapshot, lookup: s.makeHistoryLookup(s.options.Snapshot, s.read.Reverse)}
	defer restorer.lookup.closeCursors()
	iterationError := s.iterateDeletions(covered, s.options.Snapshot, s.read.Reverse, func(key, record []byte, epochID uint32) bool {
		if epoch.lastKey == nil || epochID != epoch.id {
			epoch.id, epoch.restoredCount, epoch.maxCost, epoch.lastKey = epochID, 0, s.Cost+s.options.MaxCost, nil
		}
		if err != nil || !covered.Contains(key) {
			return false
		}
		// A key can have been deleted several times, and any of those records may be the visible one.
		if epoch.lastKey != nil && !bytes.Equal(key, epoch.lastKey) && (epoch.restoredCount >= maxRestoredKeyCount || s.Cost > epoch.maxCost) {
			resume = s.read.MakeResumeAfter(s.retain(epoch.lastKey))
			covered = s.read.GetCoveredSpan(resume)
			return false
		}
		epoch.lastKey = append(epoch.lastKey[:0], key...)
		var value []byte
		if value, err = restorer.getVisibleValue(key, record); value != nil {
			deleted = append(deleted, kv.Pair{Key: s.retain(key), Value: s.retain(value)})
			epoch.restoredCount++
		}
		return err == nil
	})
	return deleted, resume, cmp.Or(err, iterationError)
}

// deletionRestorer finds the values at snapshot of the deleted keys of span.
type deletionRestorer struct {
	*Reader
	span     keys.Span
	snapshot kv.Version
	// lookup may lack what was replaced after the scan, which has returned those rows.
	lookup historyLookup
	// hasUpdates is valid if isKnown is set.
	hasUpdates, isKnown bool
}

// getVisibleValue returns the value at the snapshot of a key with a deleted record. It may return nil if another deleted
// record has that value. So the entries that an index has gained and lost since the snapshot need no lookup.
func (d *deletionRestorer) getVisibleValue(key, encoded []byte) (value []byte, err error) {
	var record Record
	if err := record.decode(encoded); err != nil {
		return nil, err
	}
	if value, err = d.rewindRecord(&record, d.snapshot); value != nil || err != nil {
		return value, err
	}
	if !d.isKnown {
		d.hasUpdates, err = d.mayHaveUpdates(d.span, d.snapshot)
		d.isKnown = true
	}
	if !d.hasUpdates || err != nil {
		return nil, err
	}
	return d.lookup.getValue(key)
}
