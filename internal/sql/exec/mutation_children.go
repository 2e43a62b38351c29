package exec

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// childRow is a row that references a removed key.
type childRow struct {
	key, value []byte
	keyOrdinal int // Index into removal.keys.
}

// childSearch finds the children of one removal.
type childSearch struct {
	*removal
	// keyOrdinals maps each removed key of the parent's index to its index in removal.keys. It decides what matches;
	// an index of the child only narrows the rows to look at.
	keyOrdinals map[string]int
	children    []childRow
	readAt      kv.Savepoint

	values []types.Datum
	key    []byte
}

// childRead is one unfinished read of a search.
type childRead struct {
	kv.Read
	search *childSearch
}

func newChildSearch(removed *removal) *childSearch {
	search := &childSearch{
		removal: removed, keyOrdinals: make(map[string]int, len(removed.keys)),
		values: make([]types.Datum, len(removed.reference.ChildPositions)),
	}
	for ordinal, key := range slices.Backward(removed.keys) {
		search.keyOrdinals[string(makePathKey(removed.reference.ParentPath, key.oldValues))] = ordinal
	}
	return search
}

// isExact reports whether every row that the search reads is a child.
func (s *childSearch) isExact() bool {
	return len(s.reference.ChildPath.Ordinals) == len(s.reference.ChildPositions)
}

func (s *childSearch) appendReads(reads []childRead) []childRead {
	path, primary := s.reference.ChildPath, s.reference.Child.Primary
	if path.Index == nil {
		span := keys.MakeIndexSpan(primary.ID)
		return append(reads, childRead{kv.Read{Start: span.Start, End: span.End}, s})
	}
	limit := 0
	if s.isExact() && !plan.IsModifyingAction(s.action) {
		limit = 1
	}
	isRead := make(map[string]bool, len(s.keys))
	for _, key := range s.keys {
		if span := keys.MakePrefixSpan(makePathKey(path, key.oldValues)); !isRead[string(span.Start)] {
			isRead[string(span.Start)] = true
			reads = append(reads, childRead{kv.Read{Start: span.Start, End: span.End, Limit: limit, IndexJoin: path.Index != primary}, s})
		}
	}
	return reads
}

// findChildren runs searches together, normally in one round trip. It locks the children that an action will modify,
// in a second round trip if a search has to read other rows too.
func (q *mutationQueue) findChildren(searches ...*childSearch) error {
	var reads []childRead
	isExact, isModifying := true, false
	for _, search := range searches {
		search.children, search.readAt = nil, q.environment.Txn.Savepoint()
		reads = search.appendReads(reads)
		isExact, isModifying = isExact && search.isExact(), isModifying || plan.IsModifyingAction(search.action)
	}
	if isExact && isModifying {
		return q.readChildren(reads, kv.LockWait)
	}
	if err := q.readChildren(reads, kv.LockNone); err != nil {
		return err
	}
	reads = reads[:0]
	for _, search := range searches {
		if plan.IsModifyingAction(search.action) {
			for _, child := range search.children {
				reads = append(reads, childRead{kv.Read{Start: child.key}, search})
			}
			search.children = search.children[:0]
		}
	}
	return q.readChildren(reads, kv.LockWait)
}

// After minSortedChildCount rows, or from the start with as many as minSortedScanCount scans, index scans sort their row
// keys before they read the rows, which in key order costs a fraction.
const minSortedChildCount, minSortedScanCount = 2048, 512

func (q *mutationQueue) readChildren(reads []childRead, lock kv.LockMode) error {
	var entryReads []childRead
	// deferRead moves an index scan of every child to entryReads.
	deferRead := func(read childRead) (isDeferred bool) {
		if isDeferred = read.IndexJoin && read.Limit == 0; isDeferred {
			read.IndexJoin = false
			entryReads = append(entryReads, read)
		}
		return isDeferred
	}
	if len(reads) >= minSortedScanCount {
		reads = slices.DeleteFunc(reads, deferRead)
	}
	rowCount := 0
	err := q.runChildReads(reads, lock, func(read childRead, pairs []kv.Pair, hasMore bool) (bool, error) {
		if rowCount += len(pairs); hasMore && rowCount >= minSortedChildCount {
			hasMore = !deferRead(read)
		}
		return hasMore && (read.Limit == 0 || len(pairs) == 0), q.collectChildren(read.search, pairs)
	})
	for len(entryReads) > 0 && err == nil {
		var rowReads []childRead
		if rowReads, entryReads, err = q.listRowReads(entryReads); err == nil {
			err = q.readChildren(rowReads, lock)
		}
	}
	return err
}

// maxSortedChildCount bounds the row keys that are sorted together.
const maxSortedChildCount = 1 << 16

// listRowReads returns sorted reads of the rows that the first index entries of entryReads refer to, and the rest of
// entryReads.
func (q *mutationQueue) listRowReads(entryReads []childRead) (rowReads, remaining []childRead, err error) {
	for len(entryReads) > 0 && len(rowReads) < maxSortedChildCount {
		batch := entryReads[:min(len(entryReads), maxReadsPerRequest)]
		entryReads = entryReads[len(batch):]
		for i := range batch {
			batch[i].Limit = maxSortedChildCount / len(batch)
		}
		err := q.runChildReads(slices.Clip(batch), kv.LockNone, func(rest childRead, entries []kv.Pair, hasMore bool) (bool, error) {
			for _, entry := range entries {
				rowReads = append(rowReads, childRead{kv.Read{Start: entry.Value}, rest.search})
			}
			if hasMore {
				entryReads = append(entryReads, rest)
			}
			return false, q.environment.Meter.Step(1 + len(entries))
		})
		if err != nil {
			return nil, nil, err
		}
	}
	comparisonCount := 0
	slices.SortFunc(rowReads, func(a, b childRead) int {
		if comparisonCount++; err == nil && comparisonCount%4 == 0 {
			err = q.environment.Meter.Step(1)
		}
		return bytes.Compare(a.Start, b.Start)
	})
	return rowReads, entryReads, err
}

// runChildReads executes reads in batches. visit gets each result with the rest of its read, and reports whether to
// continue that.
func (q *mutationQueue) runChildReads(reads []childRead, lock kv.LockMode, visit func(rest childRead, pairs []kv.Pair, hasMore bool) (bool, error)) error {
	var batch []kv.Read
	for len(reads) > 0 {
		batch = batch[:0]
		for _, read := range reads[:min(len(reads), maxReadsPerRequest)] {
			batch = append(batch, read.Read)
		}
		results, err := q.environment.Txn.Read(q.environment.StatementContext, batch, kv.ReadOptions{Lock: lock, FollowsWrites: true, PrecedesRowLock: true})
		if err != nil {
			return err
		}
		for i, result := range results {
			rest := reads[i]
			hasMore := rest.Advance(result)
			if isContinued, err := visit(rest, result.Pairs, hasMore); err != nil {
				return err
			} else if isContinued {
				reads = append(reads, rest)
			}
		}
		reads = reads[len(batch):]
	}
	return nil
}

func (q *mutationQueue) collectChildren(search *childSearch, pairs []kv.Pair) (err error) {
	for _, pair := range pairs {
		if err := q.environment.Meter.Step(1); err != nil {
			return err
		}
		if err := search.reference.ChildDecoder.Decode(pair.Value, search.values); err != nil {
			return err
		}
		if search.key, err = appendReferencedKey(q.environment, search.key[:0], search.reference, search.values); err != nil {
			return err
		}
		ordinal, isChild := search.keyOrdinals[string(search.key)]
		if !isChild {
			continue
		}
		if err := q.charge(queueEntrySize + len(pair.Value)); err != nil {
			return err
		}
		// The copies let go of a reply that may hold mostly other rows.
		search.children = append(search.children, childRow{slices.Clone(getRowKey(pair)), slices.Clone(pair.Value), ordinal})
	}
	return nil
}
