package transaction

import (
	"slices"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/temporary"
)

// ChangeSchema runs a DDL statement, and makes its catalog the session's unless it fails.
func (r *Runner) ChangeSchema(change func(ddl.Host) (ddl.Result, error)) (ddl.Result, error) {
	defer func(wasEditing bool) { r.catalogReads.isEditing = wasEditing }(r.catalogReads.isEditing)
	r.catalogReads.isEditing = true
	result, err := r.runSchemaChange(change)
	if err == nil {
		err = r.Session.checkStateGrowth(r.environment.Catalog.GetTemporarySize(), result.Catalog.GetTemporarySize())
	}
	if err == nil && result.Catalog != r.environment.Catalog {
		r.Session.current.editedCatalog = result.Catalog
		r.Session.current.hasSchemaChange = r.Session.current.hasSchemaChange || result.IsSchemaChanged
		r.Session.applyState()
	}
	return result, err
}

// runSchemaChange restores what DDL sets in the environment. Package ddl does too, but the watchdog can interrupt it at any instruction.
func (r *Runner) runSchemaChange(change func(ddl.Host) (ddl.Result, error)) (ddl.Result, error) {
	e := r.environment
	previous, wasChanging, wasForbidden, rewrittenOID := e.Catalog, e.IsChangingSchema, e.ForbidsSchemaChange, e.RewrittenTableOID
	defer func() {
		e.Catalog, e.IsChangingSchema, e.ForbidsSchemaChange, e.RewrittenTableOID = previous, wasChanging, wasForbidden, rewrittenOID
	}()
	e.OIDFloor = r.transaction.initialOIDFloor.Raise(r.transaction.abortedOIDFloor)
	return change((*ddlHost)(r))
}

// ddlHost implements ddl.Host.
type ddlHost Runner

func (h *ddlHost) GetCommittedCatalog() *catalog.Catalog { return h.Session.schema.Catalog }

func (h *ddlHost) IsVersionActive(version clusterconfig.Version) bool {
	return h.database.ClusterSettings.IsActive(version)
}

func (h *ddlHost) LockSchema(oid catalog.OID) error {
	if h.Session.current.hasSchemaChange {
		return nil
	}
	record := kv.RecordLock{Span: keys.CatalogSpan, ExcludesOnlyWriters: true}
	if table := h.Session.schema.Catalog.GetTable(oid); table != nil && table.Primary != nil {
		record.IndexID = table.Primary.ID
	} else if sequence := h.Session.schema.Catalog.GetSequence(oid); sequence != nil {
		record.IndexID = sequence.ID
	}
	return h.storage.LockRecords(h.environment.StatementContext, []kv.RecordLock{record})
}

// ExcludeReaders also waits for the transactions that share none of the records, but for which holdUnder would fail. They
// would otherwise learn of the change at COMMIT.
func (h *ddlHost) ExcludeReaders(oids []catalog.OID, current, changed *catalog.Catalog) error {
	if h.Session.current.excludesCatalogReaders {
		return nil
	}
	var records []kv.RecordLock
	for _, oid := range oids {
		records = appendRecordLocks(records, oid, h.Session.schema.Catalog.GetTable(oid), changed.GetTable(oid), current == changed)
		if h.Session.schema.Catalog.GetSequence(oid) != nil {
			records[len(records)-1].IsExclusive = true
		} else if table := h.Session.schema.Catalog.GetTable(oid); table != nil && !hasSameRowType(table, changed.GetTable(oid)) {
			records = appendRecordLocks(records, oid|definitionFlag, nil, nil, false)
		}
	}
	routineReads, isWholeCatalog := catalogReads{oids: []catalog.OID{allNonRelations, allRowTypes}, storage: &h.storage}, len(oids) > maxExcludedRecordCount
	holds, err := routineReads.holdUnder(2, current, changed)
	if !holds && err == nil {
		holds, err = routineReads.holdUnder(1, current, changed)
		records, isWholeCatalog = appendRecordLocks(records, routineCalls, nil, nil, false), isWholeCatalog || !holds
	}
	if err != nil {
		return err
	}
	if isWholeCatalog {
		records = slices.DeleteFunc(records, func(record kv.RecordLock) bool { return record.IndexID == 0 && !record.IsExclusive })
		whole := kv.RecordLock{Span: keys.CatalogSpan}
		if len(oids) == 1 && h.Session.schema.Catalog.GetSequence(oids[0]) != nil {
			whole.IndexID = h.Session.schema.Catalog.GetSequence(oids[0]).ID // An insert has locked it with its value.
		}
		records = append(records[:min(len(records), maxExcludedRecordCount)], whole)
	} else if len(records) == 0 {
		return nil
	}
	err = h.storage.LockRecords(h.environment.StatementContext, records)
	h.Session.current.excludesCatalogReaders = isWholeCatalog && err == nil
	return err
}

// appendRecordLocks appends the locks of the object oid. If that is a table, committed and changed are its definitions, and
// isAltered is set if ALTER TABLE has yet to change it.
func appendRecordLocks(records []kv.RecordLock, oid catalog.OID, committed, changed *catalog.Table, isAltered bool) []kv.RecordLock {
	record := kv.RecordLock{Span: keys.MakePrefixSpan(catalog.MakeRecordKey(oid))}
	if committed == nil {
		return append(records, record)
	}
	record.IsExclusive = isAltered || !hasSameColumns(committed, changed)
	if committed.Primary == nil {
		record.IsExclusive = record.IsExclusive || changed.Query != committed.Query
		return append(records, record)
	}
	record.IsExclusive = record.IsExclusive || changed.Primary == nil || changed.Primary.ID != committed.Primary.ID
	for _, index := range committed.ListStoredIndexes() {
		if committed.IsLockedByWriters(index) {
			record.IndexID = index.ID
			records = append(records, record)
		}
	}
	return records
}

// maxExcludedRecordCount is the number of records above which ExcludeReaders locks the whole catalog.
const maxExcludedRecordCount = 64

func (h *ddlHost) EnableTemporaryStorage() {
	if h.storage.temporaryStore == nil {
		h.storage.temporaryStore = temporary.NewStore(h.meter.GetMemoryAccount())
		h.storage.Txn = h.storage.temporaryStore.Wrap(h.storage.Txn)
	}
}
