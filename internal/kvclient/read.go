package kvclient

import (
	"context"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxBufferedScanSize bounds the buffered writes that one scan merges.
const maxBufferedScanSize = 512 << 10

// Read implements kv.Txn.
func (t *txn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) (results []kv.Result, err error) {
	options.IsBlind = options.IsBlind && options.Lock == kv.LockWait && len(reads) == 1 && reads[0].End == nil && !reads[0].IndexJoin
	t.hasVisibleRead = t.hasVisibleRead || !options.IsBlind
	if options.FollowsWrites && len(t.conditions.pending) == 0 {
		if err := t.conditions.checkPending(ctx, false); err != nil {
			return nil, err
		}
	} else if options.FollowsWrites && len(t.locks.pending.locks) > 0 {
		if err := t.retryRouting(ctx, func() error { return t.lockWrites(ctx, false) }); err != nil {
			return nil, err
		}
	}
	if options.IsLockOnly && !options.Lock.SkipsLocked() && t.isLocked(reads, &message.ReadLocks{Mode: options.Lock}) {
		// The snapshot has advanced since the span was locked, so the rows still exist.
		results, pairs := make([]kv.Result, len(reads)), make([]kv.Pair, len(reads))
		for index := range reads {
			pairs[index].Key, results[index].Pairs = reads[index].Start, pairs[index:index+1]
		}
		t.rows.recordFoundRows(results)
		return results, nil
	}
	if len(reads) > 0 && t.writes.isEmpty() && !slices.ContainsFunc(reads, isEmptyScan) {
		results, err = t.fetch(ctx, reads, options)
	} else {
		options.PrefetchHints = nil
		results, err = t.readThroughBuffer(ctx, reads, options)
	}
	if err != nil {
		return nil, err
	}
	if err := t.joinPairs(ctx, reads, results, options); err != nil {
		return nil, err
	}
	return results, t.patches.resolvePlaceholders(ctx, results)
}

func isEmptyScan(read kv.Read) bool {
	return read.End != nil && keys.Span{Start: read.Start, End: read.End}.IsEmpty()
}

func (t *txn) readThroughBuffer(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	results := make([]kv.Result, len(reads))
	var remoteReads []kv.Read
	var remoteIndexes []int
	selection := t.writes.limitSelection(reads)
	for index, read := range reads {
		read.Selection = selection
		if read.End == nil {
			write, err := t.writes.findWrite(read.Start, options.Before)
			if err != nil {
				return nil, err
			}
			if write != nil {
				if options.Lock == kv.LockWait|kv.ForUpdate && t.locks.needsReadLocks() {
					// The lock of the write does not exclude kv.ForKeyShare.
					t.locks.pending.add((&message.ReadLocks{Mode: options.Lock, Origin: t.makeLockOrigin()}).MakeRowLock(read.Start))
				}
				if write.value != nil {
					results[index].Pairs = []kv.Pair{{Key: slices.Clone(read.Start), Value: write.value}}
				}
				continue
			}
		} else {
			t.writes.skipEmptiedSpans(&read, &options)
		}
		if !isEmptyScan(read) {
			remoteReads, remoteIndexes = append(remoteReads, read), append(remoteIndexes, index)
		}
	}
	if len(remoteReads) == 0 {
		return results, nil
	}
	fetched, err := t.fetch(ctx, remoteReads, options)
	for index := 0; err == nil && index < len(fetched); index++ {
		results[remoteIndexes[index]] = fetched[index]
		if remoteReads[index].End != nil && fetched[index].PackedCount == 0 {
			results[remoteIndexes[index]], err = t.writes.mergeBufferedWrites(&remoteReads[index], fetched[index], options.Before)
			if err == nil {
				err = t.recordEmptiedSpan(ctx, &remoteReads[index], fetched[index], results[remoteIndexes[index]], &options)
			}
		}
	}
	return results, err
}

// limitSelection returns as much of the selection of reads as leaves their results mergeable with the buffered writes.
func (b *writeBuffer) limitSelection(reads []kv.Read) *kv.Selection {
	if len(reads) == 0 || reads[0].Selection == nil {
		return nil
	}
	selection, written := reads[0].Selection, b.records.ListIndexSpans()
	isWritten := func(read kv.Read) bool {
		return slices.ContainsFunc(written, keys.Span{Start: read.Start, End: read.End}.Widen().Overlaps)
	}
	switch {
	case reads[0].IndexJoin && (slices.ContainsFunc(written, selection.RowSpan.Overlaps) || slices.ContainsFunc(reads, isWritten)):
		return nil
	case selection.IsPacked && slices.ContainsFunc(reads, isWritten):
		return &kv.Selection{Program: selection.Program}
	}
	return selection
}

// mergeBufferedWrites applies the buffered writes in the span that a scan's result covers.
func (b *writeBuffer) mergeBufferedWrites(read *kv.Read, stored kv.Result, before kv.Savepoint) (kv.Result, error) {
	merged, bufferedSize := kv.Result{Resume: stored.Resume}, 0
	span, err := b.skipDeletedRun(read, &stored, before)
	if err != nil {
		return kv.Result{}, err
	}
	var lastDeletedKey []byte
	deletedCount := 0
	err = b.iterateWrites(span, read.Reverse, before, func(key, value []byte) bool {
		if value == nil && bufferedSize == 0 {
			lastDeletedKey, deletedCount = key, deletedCount+1
		}
		for len(stored.Pairs) > 0 {
			order := read.CompareKeys(stored.Pairs[0].Key, key)
			if order > 0 {
				break
			} else if order < 0 {
				merged.Pairs = append(merged.Pairs, stored.Pairs[0])
			}
			stored.Pairs = stored.Pairs[1:]
		}
		if value != nil {
			merged.Pairs = append(merged.Pairs, kv.Pair{Key: key, Value: value})
			bufferedSize += versionOverhead + len(key) + len(value)
		}
		if bufferedSize < maxBufferedScanSize && (read.Limit == 0 || len(merged.Pairs) < read.Limit) {
			return true
		}
		merged.Resume, stored.Pairs = read.MakeResumeAfter(key), nil
		return false
	})
	if err == nil && deletedCount >= minDeletedRunLength {
		b.addDeletedRun(read.GetCoveredSpan(read.MakeResumeAfter(lastDeletedKey)), before)
	}
	if merged.Pairs == nil {
		merged.Pairs = stored.Pairs
	} else {
		merged.Pairs = append(merged.Pairs, stored.Pairs...)
	}
	return read.ApplyLimit(merged), err
}

// skipDeletedRun applies a known run of deletions at the start of a scan to its result, and returns the rest of the span
// that the result covers. So a transaction that drains a queue does not pass each deleted key again.
func (b *writeBuffer) skipDeletedRun(read *kv.Read, stored *kv.Result, before kv.Savepoint) (rest keys.Span, err error) {
	rest = read.GetCoveredSpan(stored.Resume)
	run := b.findDeletedRun(rest, read.Reverse, before)
	if run == nil {
		return rest, nil
	}
	stored.Pairs = slices.DeleteFunc(slices.Clone(stored.Pairs), func(pair kv.Pair) bool {
		var write *version
		if err == nil && run.Contains(pair.Key) {
			write, err = b.findWrite(pair.Key, before)
		}
		return write != nil
	})
	if read.Reverse {
		return keys.Span{Start: rest.Start, End: run.Start}, err
	}
	return keys.Span{Start: run.End, End: rest.End}, err
}

// joinPairs gives the pairs of IndexJoin reads their rows: from the write buffer, or else by reading those that storage
// has not followed.
func (t *txn) joinPairs(ctx context.Context, reads []kv.Read, results []kv.Result, options kv.ReadOptions) error {
	var rowReads []kv.Read
	var unfollowed []*kv.Pair
	for readIndex := range reads {
		for index := 0; reads[readIndex].IndexJoin && index < len(results[readIndex].Pairs); index++ {
			pair := &results[readIndex].Pairs[index]
			isFollowed := pair.RowKey != nil
			if !isFollowed {
				pair.RowKey = pair.Value
			}
			write, err := t.writes.findWrite(pair.RowKey, options.Before)
			switch {
			case err != nil:
				return err
			case write != nil:
				pair.Value = write.value
			case !isFollowed:
				rowReads, unfollowed = append(rowReads, kv.Read{Start: pair.RowKey}), append(unfollowed, pair)
			}
		}
	}
	if len(rowReads) > 0 {
		options.PrefetchHints = nil
		if options.Lock.SkipsLocked() {
			// Nothing validates the entries, so a row that has changed since may no longer belong to its own.
			options.SeenAt = new(t.snapshot)
		}
		rows, err := t.fetch(ctx, rowReads, options)
		if err != nil {
			return err
		}
		for index, pair := range unfollowed {
			pair.Value = nil
			if len(rows[index].Pairs) > 0 {
				pair.Value = rows[index].Pairs[0].Value
			} else if options.Lock.IsValidated() {
				return fmt.Errorf("index entry refers to a row that is absent at snapshot %d", t.snapshot)
			}
		}
	}
	for index := range reads {
		if reads[index].IndexJoin {
			results[index].Pairs = slices.DeleteFunc(results[index].Pairs, func(pair kv.Pair) bool { return pair.Value == nil })
		}
	}
	return nil
}
