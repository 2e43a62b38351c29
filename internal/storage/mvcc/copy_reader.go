package mvcc

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pagetree"
)

// A query node reads its copy of a database through a Reader, so that filters, joins, prefetches and prices are those of storage.

// ResetToCopy is Reset for Read and Prefetch on a copy of one snapshot, which ignore ReadOptions.Snapshot and Pages.
func (r *Reader) ResetToCopy(snapshot *pagetree.Tree) {
	r.Reset(nil, noChanges{}, CacheScope{}, nil)
	r.snapshotCopy = snapshot
}

type noChanges struct{}

func (noChanges) MayHaveDeletions(keys.Span, kv.Version) bool { return false }

func (noChanges) NarrowToDeletions(span keys.Span, _ kv.Version) keys.Span { return span }

func (noChanges) AppendEpochsAfter(epochs []uint32, _ kv.Version) ([]uint32, error) {
	return epochs, nil
}

func (noChanges) GetIntents() Intents { return Intents{} }

// getFromCopy has the price of a page's record if the key is one of many.
func (r *Reader) getFromCopy(key []byte, isOneOfMany bool) []byte {
	value := r.snapshotCopy.Get(key)
	if isOneOfMany {
		r.Cost += admission.CachedSeekCost
	} else {
		r.Cost += admission.SeekCost + admission.ReadByteCost*admission.Cost(len(value))
	}
	return value
}

// scanCopy has the price of a scan of pages.
func (s *scanner) scanCopy(span keys.Span) (err error) {
	s.Cost += admission.CachedSeekCost
	rowCost := s.getCachedRowCost() + admission.CountedRowCost
	var trySkip func(int) bool
	if rowCost == admission.CountedRowCost {
		trySkip = s.tryCountRows
	}
	s.snapshotCopy.Iterate(span, s.read.Reverse, trySkip, func(key, value []byte) bool {
		s.Cost += rowCost
		err = s.addRowAndCheckLimits(key, value)
		return err == nil && s.resume == nil
	})
	return err
}

// tryCountRows adds rowCount rows to a scan that only counts, unless its result would then be full.
func (s *scanner) tryCountRows(rowCount int) bool {
	cost := s.Cost + admission.CountedRowCost*admission.Cost(rowCount)
	if cost > s.options.MaxCost || s.read.Limit > 0 && s.rowCount+rowCount >= s.read.Limit {
		return false
	}
	s.rowCount, s.Cost = s.rowCount+rowCount, cost
	return true
}
