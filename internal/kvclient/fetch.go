package kvclient

import (
	"bytes"
	"context"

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

// readCall sends the requests of one fetch.
type readCall struct {
	txn *txn
	kv.ReadOptions
	selection *kv.Selection
	deriver   message.ReadLocks
	// waitsForResolution is that of message.Read.
	waitsForResolution bool
	// heldSize is the memory of the replies so far.
	heldSize int
}

// holdResults counts a reply of a fetch in *heldSize before the next is requested. The caller of Read charges the last.
func (c *readCall) holdResults(heldSize *int, results []kv.Result) error {
	const minChargedSize = 64 << 10
	for index := range results {
		*heldSize += results[index].GetMemorySize()
	}
	if *heldSize < minChargedSize {
		return nil
	}
	return c.txn.meter.ReserveWorkingMemory(c.txn.meter.GetUsedSize() + *heldSize)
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
	if err := t.checkCommitLoad(); err != nil {
		return nil, err
	}
	call := &readCall{txn: t, ReadOptions: options, deriver: message.ReadLocks{Mode: options.Lock, KeyPredicate: options.KeyPredicate}}
	if options.Lock.LocksRows() {
		t.locks.writeAttempt = max(t.locks.writeAttempt, writeTried)
	}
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
	results, err = call.executeReads(ctx, reads)
	if options.Lock.LocksRows() {
		t.rows.recordFoundRows(results)
	}
	return results, err
}

func (c *readCall) executeReads(ctx context.Context, reads []kv.Read) (results []kv.Result, err error) {
	t := c.txn
	err = t.retryRouting(ctx, func() error {
		for len(results) < len(reads) {
			fetched, err := c.fetchSome(ctx, reads[len(results):])
			if hasStatus(err, message.StatusReadersExcluded) {
				t.locks.checksAccess = true
				if t.LocksReads() && t.HasOnlyRead() && !c.Lock.LocksRows() {
					t.unlocked.dropReadLocks(true)
				}
			} else if isRestrictionTimeout(err) && !c.Lock.LocksRows() && t.unlocked.tryDropReadLocks() {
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
			} else if err := c.holdResults(&c.heldSize, fetched); err != nil {
				return err
			}
		}
		if c.IsBlind {
			return nil
		}
		return t.conditions.validateUnlocked(ctx)
	})
	if size := t.reads.getMemorySize() - freeReadSetSize; err == nil && size > t.readSetSize {
		if err = t.meter.Grow(size - t.readSetSize); err == nil {
			t.readSetSize = size
		}
	}
	if c.Lock == kv.LockCandidates && *c.SeenAt == 0 {
		*c.SeenAt = t.snapshot
	}
	return results, err
}

// IsVerified implements kv.Txn.
func (t *txn) IsVerified() bool {
	return t.hasConfirmedSnapshot() && !t.isProvisional && !t.mayBeStale && len(t.conditions.pending) == 0
}

// isRestrictionTimeout reports whether err is the lock_timeout of a wait that PostgreSQL lacks.
func isRestrictionTimeout(err error) bool {
	return sqlstate.HasCode(err, sqlstate.LockNotAvailable) && sqlstate.Convert(err).Routine == sqlstate.RestrictionRoutine
}

// fetchSome answers a prefix of reads, which may be empty.
func (c *readCall) fetchSome(ctx context.Context, reads []kv.Read) (results []kv.Result, err error) {
	t := c.txn
	if err := t.prepareLocks(ctx, c.Lock.LocksRows()); err != nil {
		return nil, err
	}
	if t.unlocked.shouldAdvanceBefore(reads) {
		if err := t.unlocked.tryAdvanceSnapshot(ctx); err != nil {
			return nil, err
		}
	}
	// No validation would reveal the rows that such a read has missed. The lock token of a protected one reveals a deposed leader.
	if t.mayBeStale && !c.Lock.IsValidated() && !t.isProtected() {
		if err := t.refresh(ctx); err != nil {
			return nil, err
		}
	}
	home, err := t.database.locate(ctx, nil)
	if err != nil {
		return nil, err
	}
	isOneRange := home.bounds.ContainsSpan(keys.RelativeSpan)
	c.deriver.LocksReads = t.LocksReads()
	if (c.deriver.LocksReads || c.Lock.LocksRows()) && (t.snapshot == 0 || c.Lock.SkipsLocked() || !t.isLocked(reads, &c.deriver)) {
		if isOneRange {
			results, err = c.readAndLockAtHome(ctx, reads)
		} else {
			results, err = c.readAndLockAcrossRanges(ctx, home, reads)
		}
		t.recordLockedScans(reads, results, &c.deriver)
		return results, err
	}
	if !t.locks.needsReadLocks() {
		t.locks.token = 0 // It would not cover these reads if a rollback ended the read-only mode.
	}
	if t.locks.checksAccess {
		if err := c.waitForAccess(ctx, reads); err != nil {
			return nil, err
		}
	}
	if isOneRange {
		results, err = c.readRange(ctx, home, reads)
	} else {
		results, err = c.readAcrossRanges(ctx, home, reads)
	}
	if err == nil {
		c.recordReads(reads, results)
	}
	return results, err
}

// readAcrossRanges executes plain reads of a split database.
func (c *readCall) readAcrossRanges(ctx context.Context, home target, reads []kv.Read) ([]kv.Result, error) {
	groups, err := c.txn.database.groupReads(ctx, home, reads)
	if err != nil {
		return nil, err
	}
	// Every statement checks the header, and the first takes its snapshot, at home.
	if len(groups[0].reads) == 0 && !c.txn.hasConfirmedSnapshot() {
		if _, err := c.readRange(ctx, home, nil); err != nil {
			return nil, err
		}
	}
	results, heldSize := make([]kv.Result, len(reads)), c.heldSize
	for _, group := range groups {
		if group.hasUnjoinedRead {
			c.PrefetchHints = nil
		}
		for doneCount := 0; doneCount < len(group.reads); {
			answered, err := c.readRange(ctx, group.target, group.reads[doneCount:])
			if err == nil && len(answered) < len(reads) {
				err = c.holdResults(&heldSize, answered)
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

// readRange executes a prefix of plain reads in one request.
func (c *readCall) readRange(ctx context.Context, destination target, reads []kv.Read) (_ []kv.Result, err error) {
	t := c.txn
	t.readBody = c.makeBody(reads)
	defer func() { t.readBody = message.Read{} }()
	body, isOneRange := &t.readBody, destination.bounds.ContainsSpan(keys.RelativeSpan)
	request := message.Request{Body: body, Flags: t.getReadFlags(), Snapshot: t.snapshot}
	body.WaitsForAccess = (t.snapshot == 0 || t.locks.hasLostReadLocks) && !t.locks.statement.IsReadOnly && !t.locks.checksAccess
	body.NeedsRecentSnapshot = t.snapshot == 0 && t.locks.statement.IsReadOnly && t.locks.isInteractive()
	if t.hasConfirmedSnapshot() && isOneRange {
		request.Flags |= message.FlagSkipConfirm
	}
	if c.PrefetchHints != nil && !t.LocksReads() {
		body.PrefetchHints = c.PrefetchHints.Requested
	}
	var response message.Response
	isCached := false
	if isOneRange {
		isCached, err = t.readFromCache(ctx, body, &response)
	}
	switch {
	case isCached:
	case t.scans.isLongScan(body):
		err = t.scans.callLongScan(ctx, destination, &request, body, &response)
	default:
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
		read := c.PrefetchHints.Requested[prefetched.HintIndex].MakeRead(prefetched.Start)
		c.recordRead(&read, &prefetched.Result, kv.LockNone, nil)
		c.PrefetchHints.Results = append(c.PrefetchHints.Results, *prefetched)
	}
	return response.Results, nil
}

// hasConfirmedSnapshot reports whether the statement has checked the header and has a durable snapshot. Any node that
// has applied the snapshot holds the same rows at it, whether or not it still leads.
func (t *txn) hasConfirmedSnapshot() bool {
	return t.homeContact != contactNone && t.snapshot != 0 && t.dependency == 0
}

func (c *readCall) recordReads(reads []kv.Read, results []kv.Result) {
	if !reads[0].IsContinued {
		d := &c.txn.unlocked
		d.hasStatementSnapshot, d.needsLatest, d.ignoredVersion = true, false, 0
	}
	for index := range results {
		c.recordRead(&reads[index], &results[index], c.Lock, c.deriver.Predicate)
	}
}

func (c *readCall) recordRead(read *kv.Read, result *kv.Result, lock kv.LockMode, predicate []byte) {
	t := c.txn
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
