package transaction

import (
	"hash/crc32"
	"unsafe"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/exec"
)

// Storage decides what to lock. This file tells it what only SQL knows.

// shapeTable makes a shape the same on every query node, which compiler.Statement.Hash is not.
var shapeTable = crc32.MakeTable(crc32.Castagnoli)

// DescribeStatement precedes the execution of each statement. compiled is nil until a query has been planned.
func (r *Runner) DescribeStatement(source *compiler.Statement, compiled *exec.Statement) {
	t := &r.transaction
	r.storage.statement = kv.Statement{
		Shape:  crc32.Checksum(unsafe.Slice(unsafe.StringData(source.Text), len(source.Text)), shapeTable),
		Writes: compiled != nil && compiled.ModifiesData, IsVisible: compiled == nil || compiled.ReturnsRows && !compiled.IsBlindUpdate(),
		IsReadOnly:   r.isSessionReadOnly || !t.hasQueried && t.isAlwaysReadOnly() || t.hasQueried && t.isReadOnly && r.storage.statement.IsReadOnly,
		IsReplayable: r.record.canReplay() || r.storage.Txn == nil || r.retryScope.isWholeTransaction,
	}
	r.retryScope.isStatementReadOnly = compiled != nil && !compiled.ModifiesData && !compiled.CanWrite && !compiled.LocksRows
	r.storage.statement.SharesCatalog = r.storage.sharesCatalog && r.storage.Txn != nil
	if r.retryScope.isRestarted && compiled != nil {
		// Otherwise frequent DDL on other tables would restart a long statement without end.
		r.storage.statement.AdoptSchema = r.storage.adoptSchema
	}
	if r.storage.Txn != nil && r.execution != executingBatch {
		r.storage.DescribeStatement(r.storage.statement)
	}
}

// markReadOnly keeps storage from advancing a snapshot that will be pinned. Later statements inherit the mark from the first query, which
// no DescribeStatement precedes if it is a bound portal or a failed planning.
func (t *storageTxn) markReadOnly() {
	if !t.statement.IsReadOnly && t.runner.execution != executingBatch {
		t.statement.IsReadOnly = true
		t.DescribeStatement(t.statement)
	}
}

// DescribeCopyFrom follows DescribeStatement for a statement that consumes the client's input.
func (r *Runner) DescribeCopyFrom() {
	r.storage.statement.Writes, r.storage.statement.SharesCatalog, r.storage.statement.AdoptSchema = true, true, r.storage.adoptSchema
	r.storage.DescribeStatement(r.storage.statement)
}

// MarkIdle is called when the session waits for its client.
func (r *Runner) MarkIdle() {
	if r.storage.Txn != nil {
		r.storage.MarkIdle()
	}
}

// shareObject makes a change of the object wait for the transaction's end.
func (t *storageTxn) shareObject(oid catalog.OID) {
	switch {
	case t.Txn == nil || catalog.IsTemporary(oid&^definitionFlag):
	case oid == wholeCatalog:
		t.ShareSpan(keys.CatalogSpan)
	default:
		// The lock of ExcludeReaders covers this key, but the write of the record alone does not.
		t.ShareSpan(keys.Span{Start: append(catalog.MakeRecordKey(oid), 0)})
	}
}

// HasOnlyRead is kv.Txn.HasOnlyRead for the open transaction.
func (r *Runner) HasOnlyRead() bool { return r.storage.Txn != nil && r.storage.HasOnlyRead() }
