package kvclient

import (
	"bytes"
	"context"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// maxRowLocksPerScan is the number of rows after which a scan that locks every row locks the rest of its span at once.
const maxRowLocksPerScan = 16384

// lockingScan is the progress of a transaction's last such scan.
type lockingScan struct {
	rest     keys.Span
	rowCount int
}

// isEscalationCandidate reports whether locking reads are one scan that locks every row of its span exclusively.
func (t *txn) isEscalationCandidate(reads []kv.Read) bool {
	return len(reads) == 1 && reads[0].End != nil && reads[0].Limit == 0 && !reads[0].Follow && t.lockFlags == 0
}

// fetchWithEscalation is fetch under kv.LockWait for such a scan. Under the span lock its reads are plain, and so are read
// ahead. Only home has span locks.
func (t *txn) fetchWithEscalation(ctx context.Context, reads []kv.Read) ([]kv.Result, error) {
	scan, rest := &t.lockingScan, reads[0]
	if !bytes.Equal(scan.rest.Start, rest.Start) || !bytes.Equal(scan.rest.End, rest.End) {
		scan.rowCount = 0
	}
	lock, err := t.escalateLock(ctx, reads)
	if err != nil {
		return nil, err
	}
	results, err := t.fetchWithLock(ctx, reads, lock)
	if scan.rest = (keys.Span{}); err == nil && rest.Advance(results[0]) {
		scan.rest, scan.rowCount = keys.Span{Start: bytes.Clone(rest.Start), End: bytes.Clone(rest.End)}, scan.rowCount+len(results[0].Pairs)
	}
	return results, err
}

// escalateLock returns the lock mode that the rows of the scan still need.
func (t *txn) escalateLock(ctx context.Context, reads []kv.Read) (kv.LockMode, error) {
	if t.lockingScan.rowCount < maxRowLocksPerScan {
		return kv.LockWait, nil
	}
	home, err := t.database.locate(ctx, nil)
	switch {
	case err != nil || !home.bounds.ContainsSpan(t.lockingScan.rest):
		return kv.LockWait, err
	case t.lease.coversReads(reads):
		return kv.LockNone, nil
	}
	return kv.LockNone, t.LockSpan(ctx, t.lockingScan.rest)
}
