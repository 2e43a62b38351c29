package kvclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxReadsPerRequest keeps a request within about one time slice of its storage node.
const maxReadsPerRequest = 512

// freeReadSetSize is the memory of a read set that counts as part of its session.
const freeReadSetSize = 16 << 10

// readCall is what all requests of one fetch have in common.
type readCall struct {
	kv.ReadOptions
	selection *kv.Selection
	deriver   message.ReadLocks
	// waitsForResolution is that of message.Read.
	waitsForResolution bool
	// heldSize is the memory of the replies so far.
	heldSize int
}

// holdResults counts a reply of a fetch in *heldSize before the next is requested. The caller of Read charges the last.
func (t *txn) holdResults(heldSize *int, results []kv.Result) error {
	const minChargedSize = 64 << 10
	for index := range results {
		*heldSize += results[index].GetMemorySize()
	}
	if *heldSize < minChargedSize {
		return nil
	}
	return t.meter.ReserveWorkingMemory(t.meter.GetUsedSize() + *heldSize)
}

func (c *readCall) makeBody(reads []kv.Read) message.Read {
	body := message.Read{Reads: reads[:min(len(reads), maxReadsPerRequest)], WaitsForResolution: c.waitsForResolution}
	if c.selection != nil && len(reads) > 0 && reads[0].Selection != nil {
		body.Program, body.IsPacked, body.IsProjected = c.selection.Program, c.selection.IsPacked, c.selection.IsProjected
	}
	if c.Lock.SkipsLocked() && c.SeenAt != nil {
		body.SeenAt = *c.SeenAt
	}
	return body
}

// fetch executes reads in storage, without the buffered writes, and adds them to the read set. A pair that is to be
// followed but has no RowKey is not followed yet.
func (t *txn) fetch(ctx context.Context, reads []kv.Read, options kv.ReadOptions) (results []kv.Result, err error) {
	call := &readCall{ReadOptions: options, deriver: message.ReadLocks{Mode: options.Lock, KeyPredicate: options.KeyPredicate}}
	t.locks.hasTriedWrite = t.locks.hasTriedWrite || options.Lock.LocksRows()
	t.locks.precedesRowLock = options.PrecedesRowLock || options.Lock.LocksRows()
	defer func() { t.locks.precedesRowLock = false }()
	if selection := reads[0].Selection; selection != nil && !options.Lock.LocksRows() {
		call.selection = selection
		if !t.locks.statement.IsReadOnly {
			call.deriver.Predicate = t.reads.internPredicate(fields.MakePredicate(selection.Program, selection.IsPacked || selection.IsProjected))
		}
	} else if options.Lock.GetStrength() == kv.ForKeyShare {
		call.deriver.Predicate = fields.ExistencePredicate
	}
	return t.executeReadCall(ctx, reads, call)
}

func (t *txn) executeReadCall(ctx context.Context, reads []kv.Read, call *readCall) (results []kv.Result, err error) {
	err = t.retryRouting(ctx, func() error {
		for len(results) < len(reads) {
			fetched, err := t.fetchSome(ctx, reads[len(results):], call)
			if hasStatus(err, message.StatusReadersExcluded) {
				t.locks.checksAccess = true
				if t.LocksReads() && t.hasOnlyRead() && !call.Lock.LocksRows() {
					t.acceptDecline()
				}
			} else if isRestrictionTimeout(err) && !call.Lock.LocksRows() && t.tryDeclineReadLocks() {
				continue
			} else if err != nil {
				return err
			} else if results == nil {
				results = fetched
			} else {
				results = append(results, fetched...)
			}
			if len(results) == len(reads) {
				break
			} else if err := t.holdResults(&call.heldSize, fetched); err != nil {
				return err
			}
		}
		return nil
	})
	if size := t.reads.getMemorySize() - freeReadSetSize; err == nil && size > t.readSetSize {
		if err = t.meter.Grow(size - t.readSetSize); err == nil {
			t.readSetSize = size
		}
	}
	if call.Lock == kv.LockCandidates && *call.SeenAt == 0 {
		*call.SeenAt = t.snapshot
	}
	return results, err
}

// isRestrictionTimeout reports whether err is the lock_timeout of a wait that PostgreSQL lacks.
func isRestrictionTimeout(err error) bool {
	return sqlstate.HasCode(err, sqlstate.LockNotAvailable) && sqlstate.Convert(err).Routine == sqlstate.RestrictionRoutine
}

// fetchSome answers a prefix of reads, which may be empty.
func (t *txn) fetchSome(ctx context.Context, reads []kv.Read, call *readCall) (results []kv.Result, err error) {
	if err := t.prepareLocks(ctx, call.Lock.LocksRows()); err != nil {
		return nil, err
	}
	if t.shouldAdvanceBefore(reads) {
		if err := t.advanceDeclined(ctx); err != nil {
			return nil, err
		}
	}
	// No validation would reveal the rows that such a read has missed. The lock token of a protected one reveals a deposed leader.
	if t.mayBeStale && !call.Lock.IsValidated() && !t.isProtected() {
		if err := t.refresh(ctx); err != nil {
			return nil, err
		}
	}
	home, err := t.database.locate(ctx, nil)
	if err != nil {
		return nil, err
	}
	isOneRange := home.bounds.ContainsSpan(keys.RelativeSpan)
	call.deriver.LocksReads = t.LocksReads()
	if (call.deriver.LocksReads || call.Lock.LocksRows()) && (t.snapshot == 0 || call.Lock.SkipsLocked() || !t.isLocked(reads, &call.deriver)) {
		if isOneRange {
			results, err = t.readAndLockAtHome(ctx, reads, call)
		} else {
			results, err = t.readAndLockAcrossRanges(ctx, home, reads, call)
		}
		t.recordLockedScans(reads, results, &call.deriver)
		return results, err
	}
	if !t.wantsReadLocks() {
		t.locks.token = 0 // It would not cover these reads if a rollback ended the read-only mode.
	}
	if t.locks.checksAccess {
		if err := t.waitForAccess(ctx, reads); err != nil {
			return nil, err
		}
	}
	if isOneRange {
		results, err = t.readRange(ctx, home, reads, call)
	} else {
		results, err = t.readAcrossRanges(ctx, home, reads, call)
	}
	if err == nil {
		t.recordReads(reads, results, call)
	}
	return results, err
}

// readAcrossRanges executes plain reads of a split database.
func (t *txn) readAcrossRanges(ctx context.Context, home target, reads []kv.Read, call *readCall) ([]kv.Result, error) {
	groups, err := t.groupReads(ctx, home, reads)
	if err != nil {
		return nil, err
	}
	// Every statement checks the header, and the first takes its snapshot, at home.
	if len(groups[0].reads) == 0 && !t.hasConfirmedSnapshot() {
		if _, err := t.readRange(ctx, home, nil, call); err != nil {
			return nil, err
		}
	}
	results, heldSize := make([]kv.Result, len(reads)), call.heldSize
	for _, group := range groups {
		for doneCount := 0; doneCount < len(group.reads); {
			answered, err := t.readRange(ctx, group.target, group.reads[doneCount:], call)
			if err == nil && len(answered) < len(reads) {
				err = t.holdResults(&heldSize, answered)
			}
			if err != nil {
				return nil, err
			}
			for _, result := range answered {
				original, clipped := &reads[group.indexes[doneCount]], &group.reads[doneCount]
				if result.Resume == nil && !bytes.Equal(original.Start, clipped.Start) {
					result.Resume = clipped.Start
				} else if result.Resume == nil && !bytes.Equal(original.End, clipped.End) {
					result.Resume = clipped.End
				}
				results[group.indexes[doneCount]], doneCount = result, doneCount+1
			}
		}
	}
	return results, nil
}

// readGroup is the reads that start in one range, clipped to it and without IndexJoin.
type readGroup struct {
	target
	reads   []kv.Read
	indexes []int
}

// groupReads divides reads among the ranges of a split database. The first group is home's, even if it is empty.
func (t *txn) groupReads(ctx context.Context, home target, reads []kv.Read) ([]readGroup, error) {
	groups := []readGroup{{target: home}}
	for readIndex, read := range reads {
		var group *readGroup
		for key := read.Start; group == nil || (read.Reverse && bytes.Compare(key, read.End) < 0); key = group.bounds.End {
			index := slices.IndexFunc(groups, func(candidate readGroup) bool { return candidate.bounds.Contains(key) })
			if index < 0 {
				destination, err := t.database.locate(ctx, key)
				if err != nil {
					return nil, err
				}
				index, groups = len(groups), append(groups, readGroup{target: destination})
			}
			group = &groups[index]
		}
		if read.IndexJoin && read.Selection.UsesRows() {
			read.Selection = nil
		}
		read.IndexJoin = false
		if read.End != nil {
			clipped := keys.Span{Start: read.Start, End: read.End}.Intersect(group.bounds)
			read.Start, read.End = clipped.Start, clipped.End
		}
		group.reads, group.indexes = append(group.reads, read), append(group.indexes, readIndex)
	}
	return groups, nil
}

// readRange executes a prefix of plain reads in one request.
func (t *txn) readRange(ctx context.Context, destination target, reads []kv.Read, call *readCall) (_ []kv.Result, err error) {
	t.readBody = call.makeBody(reads)
	defer func() { t.readBody = message.Read{} }()
	body, isOneRange := &t.readBody, destination.bounds.ContainsSpan(keys.RelativeSpan)
	request := message.Request{Body: body, Flags: t.getReadFlags(), Snapshot: t.snapshot}
	body.WaitsForAccess = (t.snapshot == 0 || t.locks.isDeclined) && !t.locks.statement.IsReadOnly && !t.locks.checksAccess
	if t.hasConfirmedSnapshot() && isOneRange {
		request.Flags |= message.FlagSkipConfirm
	}
	if t.locks.options.IsUrgent {
		request.Flags |= message.FlagUrgent
	}
	if call.PrefetchHints != nil && isOneRange && !t.LocksReads() {
		body.PrefetchHints = call.PrefetchHints.Requested
	}
	var response message.Response
	if t.isLongScan(body) {
		err = t.callLongScan(ctx, destination, &request, body, &response)
	} else {
		err = t.call(ctx, destination.clusterKey, &request, &response)
	}
	if err != nil {
		return nil, err
	}
	// The read at home has waited until the snapshot was durable.
	t.snapshot = response.Version
	if t.database.isHome(destination.clusterKey) {
		t.dependency = 0
	}
	for index := range response.Prefetched {
		prefetched := &response.Prefetched[index]
		read := call.PrefetchHints.Requested[prefetched.HintIndex].MakeRead(prefetched.Start)
		t.recordRead(&read, &prefetched.Result, kv.LockNone, nil)
		call.PrefetchHints.Results = append(call.PrefetchHints.Results, *prefetched)
	}
	return response.Results, nil
}

// hasConfirmedSnapshot reports whether the statement has checked the header and has a durable snapshot. Any node that
// has applied the snapshot holds the same rows at it, whether or not it still leads.
func (t *txn) hasConfirmedSnapshot() bool {
	return t.hasContactedHome && t.snapshot != 0 && t.dependency == 0
}

func (t *txn) recordReads(reads []kv.Read, results []kv.Result, call *readCall) {
	if !reads[0].IsContinued {
		d := &t.locks.decline
		d.hasStatementSnapshot, d.needsLatest, d.ignoredVersion = true, false, 0
	}
	for index := range results {
		t.recordRead(&reads[index], &results[index], call.Lock, call.deriver.Predicate)
	}
}

func (t *txn) recordRead(read *kv.Read, result *kv.Result, lock kv.LockMode, predicate []byte) {
	if read.End != nil && result.Resume != nil && (bytes.Equal(result.Resume, read.End) || bytes.Equal(result.Resume, read.Start)) {
		result.Resume = nil
	}
	if lock == kv.LockCandidates {
		return
	}
	row := message.Check{Predicate: predicate}
	if t.LocksReads() {
		row.Version = t.snapshot
	}
	if covered := row; lock.IsValidated() {
		covered.Span = read.GetCoveredSpan(result.Resume)
		if read.IndexJoin {
			covered.Predicate = nil
		}
		t.reads.add(covered)
	}
	if result.JoinedKeys != nil {
		t.reads.addFollowed(result.JoinedKeys, read.Selection.RowSpan, row)
		return
	}
	for index := range result.Pairs {
		if pair := &result.Pairs[index]; pair.RowKey != nil || lock.SkipsLocked() && !read.IndexJoin {
			row.Span = keys.Span{Start: pair.GetRowKey()}
			t.reads.add(row)
		}
	}
}
