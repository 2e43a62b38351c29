package rolepassword

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const lockTimeoutIncrement = 100 * time.Millisecond

// schemaLock is the lock that all DDL of the named database takes. It only gives a restore progress, so it may be absent or lost.
type schemaLock struct {
	cluster kv.Cluster
	name    string
	// txn holds the lock, or is nil.
	txn kv.Txn
}

// tryAcquire keeps the lock if it is held, and otherwise waits for it until timeout.
func (l *schemaLock) tryAcquire(ctx context.Context, timeout time.Duration) {
	if l.txn == nil {
		database, _, _, err := l.cluster.OpenDatabase(ctx, l.name, 0)
		if err != nil {
			return
		}
		l.txn = database.OpenForOperator().Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), IsUrgent: true})
	}
	l.txn.SetLockTimeout(timeout)
	if err := l.txn.LockRecords(ctx, []kv.RecordLock{{Span: keys.CatalogSpan, ExcludesOnlyWriters: true}}); err != nil {
		l.release()
	}
}

func (l *schemaLock) release() {
	if l.txn != nil {
		l.txn.Rollback()
		l.txn = nil
	}
}
