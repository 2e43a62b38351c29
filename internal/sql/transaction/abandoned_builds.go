package transaction

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/schema"
)

// A statement locks the span of each index that it builds, in a mode that delays no reader or writer. The lock ends with its query
// node, and no restore or clone copies it, so a building index without one is abandoned. No result depends on the lock: if a
// running build loses it and is removed, its statement starts again.

// buildCheckInterval separates a query node's checks for the abandoned builds of one database, and the renewals of a lock.
const buildCheckInterval, buildRemovalTimeout = time.Second, 2 * time.Second

// buildLocks holds those locks in a transaction of their own.
type buildLocks struct {
	database    *Database
	sessionID   uint64
	txn         kv.Txn
	spans       []keys.Span
	renewalTime time.Time
}

// lockBuilds replaces the earlier locks.
func (l *buildLocks) lockBuilds(ctx context.Context, builds []*ddl.IndexBuild) error {
	l.releaseLocks()
	if len(builds) == 0 {
		return nil
	}
	for _, build := range builds {
		l.spans = append(l.spans, keys.MakeIndexSpan(build.IndexID))
	}
	l.txn = l.database.Storage.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), Interactive: true, IsAdmitted: true, SessionID: l.sessionID})
	return l.requestLocks(ctx)
}

func (l *buildLocks) requestLocks(ctx context.Context) error {
	l.renewalTime = time.Now().Add(buildCheckInterval)
	l.txn.StartStatement()
	return l.txn.LockSpans(ctx, l.spans, kv.ShareUpdateExclusive, true)
}

// renewLocks restores the locks that a crash of the home range's leader has lost.
func (l *buildLocks) renewLocks(ctx context.Context, meter *admission.Meter) {
	if time.Now().After(l.renewalTime) {
		meter.Pause()
		defer meter.Resume()
		_ = l.requestLocks(ctx)
	}
}

func (l *buildLocks) releaseLocks() {
	if l.txn != nil {
		l.txn.Rollback()
	}
	l.txn, l.spans = nil, nil
}

// checkIndexBuilds starts removeAbandonedBuilds if that is due. Only transactions call it, so an idle database has no timer.
func (d *Database) checkIndexBuilds(snapshot *schema.Snapshot) {
	dueTime := snapshot.NextBuildCheckTime.Load()
	if (dueTime == nil || time.Now().After(*dueTime)) && snapshot.NextBuildCheckTime.CompareAndSwap(dueTime, new(time.Now().Add(buildCheckInterval))) {
		go d.removeAbandonedBuilds(snapshot)
	}
}

// removeAbandonedBuilds makes one attempt, which fails if snapshot is outdated or a block uses one of the tables.
func (d *Database) removeAbandonedBuilds(snapshot *schema.Snapshot) {
	ctx, cancel := context.WithTimeout(context.Background(), buildRemovalTimeout)
	defer cancel()
	txn := d.Storage.Begin(kv.TxnOptions{
		SchemaVersion: snapshot.Version, Meter: admission.NewUnlimitedMeter(), Interactive: true, IsAdmitted: true, IgnoresStorageBudget: true,
	})
	defer txn.Rollback()
	txn.StartStatement()
	txn.SetLockTimeout(minStepLockTimeout)
	editor := catalog.NewEditor(snapshot.Catalog)
	var err error
	for _, table := range snapshot.Catalog.ListTablesWithIndexBuilds() {
		if err == nil {
			err = removeUnlockedBuilds(ctx, txn, editor, table)
		}
	}
	if changes := catalog.Diff(snapshot.Catalog, editor.GetCatalog()); err == nil && len(changes) > 0 {
		if err = catalog.WriteChanges(txn, changes); err == nil {
			_, err = txn.Commit(ctx)
		}
	}
	if err != nil {
		d.Logger.Debug("removing the abandoned index builds failed", "database", d.Name, "error", err)
	}
}

// removeUnlockedBuilds takes the locks of DDL on table, in the same order.
func removeUnlockedBuilds(ctx context.Context, txn kv.Txn, editor *catalog.Editor, table *catalog.Table) error {
	changed, err := catalog.Clone(editor.GetCatalog(), table)
	if err != nil {
		return err
	}
	removedIDs := changed.RemoveIndexBuilds(func(index *catalog.Index) bool {
		return txn.LockSpans(ctx, []keys.Span{keys.MakeIndexSpan(index.ID)}, kv.ShareUpdateExclusive, true) == nil
	})
	if len(removedIDs) == 0 {
		return nil
	}
	records := appendRecordLocks([]kv.RecordLock{{Span: keys.CatalogSpan, ExcludesOnlyWriters: true}}, table.OID, table, changed, false)
	var writtenSpans []keys.Span
	for _, record := range records[1:] {
		writtenSpans = append(writtenSpans, keys.MakeIndexSpan(record.IndexID))
	}
	if err := txn.LockRecords(ctx, records); err != nil {
		return err
	} else if err := txn.LockSpans(ctx, writtenSpans, kv.ExcludeWriters, false); err != nil {
		return err
	}
	for _, id := range removedIDs {
		txn.DropSpan(keys.MakeIndexSpan(id))
	}
	return editor.Put(changed)
}
