package mvcc

import (
	"bytes"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// fillCredit is the cost of misses that pays for one fill, so that fills at most double the cost of reads that never hit.
const fillCredit = admission.Cost(100 * time.Microsecond)

// maxWarmUpCost covers one scan of a large range.
const maxWarmUpCost = admission.Cost(time.Second)

// PageScope lets a Read use and fill a database's pages.
type PageScope struct {
	// Set is nil if the read must see the engine.
	Set *PageSet
	// Bounds are the keys that the range holds.
	Bounds keys.Span
	Now    time.Duration
	// IsWarmingUp is set while a new leader lacks the pages that its predecessor had. Fills are then free, up to maxWarmUpCost.
	IsWarmingUp bool
}

// findPage returns the page that holds the start of span in the direction of a scan, or else the part of span
// that precedes the first page.
func (r *Reader) findPage(scope *PageScope, span keys.Span, isReverse bool) (found *page, gap keys.Span) {
	if scope.Set == nil {
		return nil, span
	}
	switch found = scope.Set.findFirst(r.dataPrefix, span, isReverse); {
	case found == nil:
		return nil, span
	case isReverse && bytes.Compare(found.span.End, span.End) < 0:
		return nil, keys.Span{Start: found.span.End, End: span.End}
	case !isReverse && bytes.Compare(found.span.Start, span.Start) > 0:
		return nil, keys.Span{Start: span.Start, End: found.span.Start}
	}
	found.usedAt.Store(int64(scope.Now))
	return found, keys.Span{}
}

// findHolder returns the page whose span holds key, or nil.
func (s *PageScope) findHolder(dataPrefix, key []byte) *page {
	if s.Set == nil {
		return nil
	}
	found := s.Set.findHolder(dataPrefix, key)
	if found != nil {
		found.usedAt.Store(int64(s.Now))
	}
	return found
}

// findPageRecord returns the stored record of key, which may be the zero Record, if a page of r.RecordPages has all of it.
func (r *Reader) findPageRecord(key []byte) (record Record, isFound bool) {
	if r.RecordPages.Set != nil && !r.recordSpan.Contains(key) {
		r.recordPage, r.recordSpan = r.findPage(&r.RecordPages, keys.Span{Start: key, End: keys.RelativeSpan.End}, false)
		if r.recordPage != nil {
			r.recordSpan = r.recordPage.span
		}
	}
	if r.recordPage == nil || r.recordPage.omitsUndo {
		return Record{}, false
	}
	if index := r.recordPage.findKey(key); index >= 0 {
		record = Record{Version: r.recordPage.versions[index], Value: r.recordPage.getValue(index)}
	}
	r.Cost += admission.ScannedRowCost + admission.ReadByteCost*admission.Cost(len(record.Value))
	return record, true
}

// fillPage reads a page that starts at start, which no page holds. It returns nil if the cache has no room.
func (r *Reader) fillPage(scope *PageScope, start []byte) (filled *page, err error) {
	if scope.Set == nil || !scope.Set.cache.evictUntilBelowCapacity(scope.Now) {
		return nil, nil
	}
	span := keys.Span{Start: bytes.Clone(start), End: keys.MakeIndexEnd(start)}.Intersect(scope.Bounds)
	if filled, span = r.findPage(scope, span, false); filled != nil || span.IsEmpty() {
		return filled, nil
	}
	span.End = bytes.Clone(span.End)
	fill := scope.Set.startFill(span)
	defer func() { scope.Set.finishFill(fill, filled, r.dataPrefix) }()
	r.builder.reset()
	r.skippedKeyCount = 0
	startCost := r.Cost
	err = r.Iterate(span, false, func(key []byte, record *Record) (bool, error) {
		if r.builder.add(key, record) {
			return true, nil
		}
		span.End = bytes.Clone(key)
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	if cost := r.Cost - startCost; scope.IsWarmingUp && admission.Cost(scope.Set.warmUpCost.Add(int64(cost))) <= maxWarmUpCost {
		r.WarmUpCost += cost
	}
	filled = r.builder.build(span)
	filled.hasDeletedKeys = r.skippedKeyCount > 0
	filled.usedAt.Store(int64(scope.Now))
	return filled, nil
}

// recordMiss accounts for cost that a page at key would have saved, and fills one once misses have paid for it.
func (r *Reader) recordMiss(scope *PageScope, key []byte, cost admission.Cost) error {
	if scope.Set == nil || admission.Cost(scope.Set.credit.Add(int64(cost))) < fillCredit {
		return nil
	}
	scope.Set.credit.Store(0)
	startCost := r.Cost
	_, err := r.fillPage(scope, key)
	r.Cost, r.deferredCost = startCost, r.deferredCost+r.Cost-startCost
	return err
}

// getPageValue returns the value at snapshot of a page's record, or nil.
func (r *Reader) getPageValue(source *page, index int, snapshot kv.Version) ([]byte, error) {
	if source.maxVersion > snapshot && source.versions[index] > snapshot {
		return r.Get(source.getKey(index), snapshot)
	}
	r.NewestVersion = max(r.NewestVersion, source.versions[index])
	return source.getValue(index), nil
}

// getThroughPages is Get for one of many keys.
func (r *Reader) getThroughPages(key []byte, options *ReadOptions) ([]byte, error) {
	if r.snapshotCopy != nil {
		return r.getFromCopy(key, r.followedCount == 0 || r.followedCount >= manyFollowedCount), nil
	} else if err := r.CheckIntents(keys.Span{Start: key}); err != nil {
		return nil, err
	}
	if found := options.Pages.findHolder(r.dataPrefix, key); found != nil {
		r.Cost += admission.CachedSeekCost
		if r.followedCount > 0 && r.followedCount < manyFollowedCount {
			// The price of a short index scan must not depend on the cache.
			r.deferredCost += admission.SeekCost - admission.CachedSeekCost
		}
		if index := found.findKey(key); index >= 0 {
			return r.getPageValue(found, index, options.Snapshot)
		}
		return r.getVisibleValue(key, &Record{}, options.Snapshot)
	}
	value, err := r.Get(key, options.Snapshot)
	if err == nil && options.IsLong {
		err = r.recordMiss(&options.Pages, key, 2*admission.SeekCost)
	}
	return value, err
}
