package transaction

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A block that only reads keeps its first snapshot, and the catalog that storage has verified with it. Any other transaction
// advances both together.

// unusedKey is in the home range. No key with this prefix is ever written.
var unusedKey = binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, keys.CatalogIndexID), math.MaxUint32)

// schemaPolicy implements kv.SchemaPolicy.
type schemaPolicy Runner

// FindIgnorableSchema lets the statement adopt the schema later, because it may cease to be retryable and then write.
func (p *schemaPolicy) FindIgnorableSchema() (kv.Version, error) {
	if p.Verifier.needsLatestSchema || p.execution != executingForClient {
		return 0, nil
	}
	latest, err := p.Session.fetchLatestSchema(p.environment.StatementContext)
	if err != nil {
		return 0, err
	} else if holds, err := p.catalogReads.holdUnder(len(p.catalogReads.oids), p.Session.schema.Catalog, latest.Catalog); !holds {
		return 0, err
	}
	p.storage.enableSchemaAdoption()
	return latest.Version, nil
}

// CanFollowSchema counts on a restart or a replay. A replay can fail, so it is tried only if a relation or function of the running
// statement has changed, and none of an earlier one.
func (p *schemaPolicy) CanFollowSchema() (bool, error) {
	r := (*Runner)(p)
	if !r.retryScope.isRetryable() || r.execution != executingForClient {
		return false, nil
	}
	latest, err := r.Session.fetchLatestSchema(r.environment.StatementContext)
	if err != nil {
		return false, err
	}
	reads, count := &r.catalogReads, r.retryScope.start.catalogReadCount
	before, after := r.Session.schema.Catalog, latest.Catalog
	if holds, err := reads.holdUnder(count, before, after); holds || err != nil {
		return holds, err
	}
	return r.record.canReplay() && !reads.hasReadChange(count, before, after) && reads.hasReadChange(len(reads.oids), before, after), nil
}

func (t *storageTxn) canPinSnapshot() bool {
	return t.runner.transaction.isSnapshotOnly && t.runner.transaction.hasQueried && !t.isPinned
}

func (t *storageTxn) pinSnapshot() {
	// Home has just verified the catalog.
	t.isPinned, t.runner.Verifier.latestSchema = true, t.runner.Session.schema
	t.SetSchemaVersion(0)
}

func (t *storageTxn) unpinSnapshot() {
	if t.isPinned {
		t.isPinned = false
		t.SetSchemaVersion(t.runner.Session.schema.Version)
	}
}

// endSnapshotOnlyMode takes the locks that a read-only block has omitted. It has read no row, so its tables are those of LOCK TABLE.
func (t *storageTxn) endSnapshotOnlyMode() error {
	r := t.runner
	r.OpenRetryScope()
	r.transaction.isSnapshotOnly, t.statement.IsReadOnly = false, false
	t.DescribeStatement(t.statement)
	t.unpinSnapshot()
	t.watchSchema()
	t.RequireLatestSnapshot()
	var spans []keys.Span
	for _, oid := range r.catalogReads.oids {
		t.shareObject(oid)
		if table := r.Session.schema.Catalog.GetTable(oid); table != nil && table.Primary != nil {
			spans = append(spans, keys.MakeIndexSpan(table.Primary.ID))
		}
	}
	if len(spans) == 0 {
		return nil
	}
	return t.LockSpans(r.environment.StatementContext, spans, kv.AccessShare, false)
}

// takePinnedSnapshot gives a snapshot to a block whose first query has read only the catalog.
func (t *storageTxn) takePinnedSnapshot() error {
	if !t.canPinSnapshot() {
		return nil
	}
	_, err := t.Read(t.runner.environment.StatementContext, []kv.Read{{Start: unusedKey}}, kv.ReadOptions{})
	return err
}

// AdvancesSnapshot reports whether a later statement of the transaction can see later commits than the running one.
func (r *Runner) AdvancesSnapshot() bool {
	return r.storage.isInteractive && !r.transaction.isSnapshotOnly
}

// TakeCursorSnapshot follows the planning of a cursor. A block's first read locks its catalog records, and gives it the snapshot at
// which it outlives DDL once it has lost those locks.
func (r *Runner) TakeCursorSnapshot() error {
	// A restart discards the reads of its retry scope.
	if !r.storage.isInteractive || r.storage.hasRead && !r.retryScope.isRestarted || r.transaction.isSnapshotOnly || len(r.catalogReads.oids) == 0 {
		return nil
	}
	return r.storage.readUnusedKey()
}

// checkAsReader is Verifier.Check for a query or a cursor.
func (r *Runner) checkAsReader() error { return r.checkKeptSchema(r.Verifier.Check()) }

// CheckKeptDescription is checkKeptSchema for a description, which must choose its schema as a new statement does.
func (r *Runner) CheckKeptDescription(err error) error {
	if errors.Is(err, kv.ErrSchemaChanged) {
		r.storage.DescribeStatement(r.storage.statement)
	}
	return r.checkKeptSchema(err)
}

// checkKeptSchema returns err, the result of a verification, unless a block that has only read has met a newer schema. A read then decides
// whether it follows that, or keeps the schema of its snapshot because it has lost its locks.
func (r *Runner) checkKeptSchema(err error) error {
	if !errors.Is(err, kv.ErrSchemaChanged) || !r.storage.isInteractive || !r.storage.hasRead || !r.HasOnlyRead() {
		return err
	} else if err := r.storage.readUnusedKey(); err != nil {
		return err
	}
	return r.Verifier.Check()
}

// readUnusedKey has the effects of a query's read. That can take an update lock, so no two blocks use the same key.
func (t *storageTxn) readUnusedKey() error {
	key := binary.BigEndian.AppendUint64(slices.Clip(unusedKey), rand.Uint64())
	_, err := t.Read(t.runner.environment.StatementContext, []kv.Read{{Start: key}}, kv.ReadOptions{})
	return err
}

// restartFromCheckpoint follows a retryable error, and discards what storage has done since start. Either the
// snapshot and the catalog both advance, or neither does.
func (t *storageTxn) restartFromCheckpoint(cause error, start *Checkpoint) error {
	r := t.runner
	ctx, txn, adopted := r.environment.StatementContext, t.Txn, r.Session.schema
	t.unpinSnapshot()
	for range maxAttemptCount {
		if errors.Is(cause, kv.ErrSchemaChanged) {
			if adopted, cause = r.database.Schemas.FetchNewer(ctx, r.meter, adopted); cause != nil {
				break
			}
			holds := !start.state.hasSchemaChange
			if holds && start.hasQueried {
				holds, cause = r.catalogReads.holdUnder(start.catalogReadCount, r.Session.schema.Catalog, adopted.Catalog)
			}
			if !holds {
				cause = cmp.Or(cause, error(sqlstate.Errorf(sqlstate.SerializationFailure, "%s", kv.ErrSchemaChanged.Error())))
				break
			}
			txn.SetSchemaVersion(adopted.Version)
		}
		if cause = txn.RestartStatement(ctx); !errors.Is(cause, kv.ErrSchemaChanged) {
			break
		}
	}
	if cause != nil {
		txn.SetSchemaVersion(r.Session.schema.Version)
		return cause
	}
	r.Session.setSchema(adopted)
	return nil
}

// adoptSchema is kv.Statement.AdoptSchema.
func (t *storageTxn) adoptSchema() (kv.Version, error) {
	r := t.runner
	if r.retryScope.isRetryable() && !r.retryScope.isRestarted || r.Session.current.hasSchemaChange || r.catalogReads.isEditing {
		return 0, kv.ErrSchemaChanged
	}
	adopted, err := r.database.Schemas.FetchNewer(r.environment.StatementContext, r.meter, r.Session.schema)
	if err != nil {
		return 0, err
	} else if holds, err := r.catalogReads.holdUnder(len(r.catalogReads.oids), r.Session.schema.Catalog, adopted.Catalog); !holds {
		return 0, cmp.Or(err, kv.ErrSchemaChanged)
	}
	r.Session.setSchema(adopted)
	return adopted.Version, nil
}

// enableSchemaAdoption lets the running statement, which cannot be retried, outlive DDL on objects that it does not use.
func (t *storageTxn) enableSchemaAdoption() {
	if t.Txn != nil {
		t.statement.AdoptSchema = t.adoptSchema
		t.DescribeStatement(t.statement)
	}
}

// disableSchemaAdoption precedes the planning of another statement. adoptSchema knows the objects of a plan only once it has started,
// so it would accept a catalog under which the plan is outdated.
func (t *storageTxn) disableSchemaAdoption() {
	if t.statement.AdoptSchema == nil {
		return
	}
	t.statement.AdoptSchema = nil
	if t.Txn != nil && t.runner.execution != executingBatch {
		t.DescribeStatement(t.statement)
	}
}
