package transaction

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/temporary"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The entries of catalogReads that stand for several objects.
const (
	// wholeCatalog is every object, and the absence of all others.
	wholeCatalog catalog.OID = iota
	// routineCalls covers no object. Its lock makes a change of any relation's columns wait for the callers of routines.
	routineCalls
	// allRowTypes is the columns of every relation, and allNonRelations every object other than a table or view.
	allRowTypes
	allNonRelations
)

// definitionFlag, with the OID of a stored object, is the entry for only the type that it defines, or for a sequence's parameters.
const definitionFlag catalog.OID = 1 << 31

// catalogReads lists the objects that the transaction has used. It implements exec.CatalogObserver.
//
// Relations, sequences, functions and types are tracked one by one, and a schema through its members. holdUnder takes every
// extension as used, so a path that reaches one needs no hook.
type catalogReads struct {
	oids    []catalog.OID
	storage *storageTxn
	// isEditing is set during DDL, whose result would lack the changes of a catalog that was adopted meanwhile.
	isEditing bool
	// cursorReads is nil outside WatchCursorReads.
	cursorReads *CursorReads
}

func (c *catalogReads) add(oid catalog.OID) {
	if !slices.Contains(c.oids, oid) {
		c.oids = append(c.oids, oid)
		c.storage.shareObject(oid)
	}
}

// addWithoutLock is add for an object whose change waits for every transaction that holds locks.
func (c *catalogReads) addWithoutLock(oid catalog.OID) {
	if !slices.Contains(c.oids, oid) {
		c.oids = append(c.oids, oid)
	}
}

// addDefinition locks the row type of a relation, whose change does not wait for every transaction.
func (c *catalogReads) addDefinition(oid catalog.OID) {
	switch {
	case catalog.IsTemporary(oid):
	case isRelation(c.storage.runner.schema.Catalog.GetObject(oid)):
		c.add(oid | definitionFlag)
	default:
		c.addWithoutLock(oid | definitionFlag)
	}
}

func (c *catalogReads) ReadFunction(oid catalog.OID) { c.addWithoutLock(oid) }

func (c *catalogReads) ReadTypes(definerOIDs []catalog.OID) {
	for _, oid := range definerOIDs {
		c.addDefinition(oid)
	}
}

func (c *catalogReads) ReadCatalog() { c.add(wholeCatalog) }

func (c *catalogReads) ReadTables(tables []*catalog.Table) {
	for _, table := range tables {
		c.storage.startQuery()
		c.cursorReads.addTable(table)
		if table.OID < catalog.FirstUserOID {
			c.ReadCatalog()
		} else {
			c.add(table.OID)
		}
		if catalog.IsTemporary(table.OID) {
			c.readTemporaryColumns(table)
		}
	}
}

// readTemporaryColumns registers their types and the sequences of their defaults, because holdUnder compares committed catalogs.
func (c *catalogReads) readTemporaryColumns(table *catalog.Table) {
	for i := range table.Columns {
		c.ReadTypes(catalog.AppendDefinerOIDs(nil, table.Columns[i].Type))
		for _, dependency := range table.Columns[i].Dependencies {
			c.addDefinition(dependency.OID)
		}
	}
}

func (c *catalogReads) truncate(count int) { c.oids = c.oids[:min(count, len(c.oids))] }

// holdUnder reports whether statements that have read the first count objects of before would do the same in after.
func (c *catalogReads) holdUnder(count int, before, after *catalog.Catalog) bool {
	used := c.oids[:count]
	if before == after {
		return true
	} else if c.hasReadChange(count, before, after) {
		return false
	}
	return !slices.ContainsFunc(catalog.Diff(before, after), func(change catalog.Record) bool {
		old, current := before.GetObject(change.OID), after.GetObject(change.OID)
		if before.HasSameDefinition(after, change.OID) && old != nil {
			return false
		}
		return old != nil && isAffected(used, before, after, old) || current != nil && !hasSameCallSites(old, current) && hidesObject(before, after, current)
	})
}

// isAffected reports whether the entries in used depend on the difference between old, an object of before, and its version in after.
func isAffected(used []catalog.OID, before, after *catalog.Catalog, old catalog.Object) bool {
	oid := old.GetHeader().OID
	if slices.Contains(used, oid) || !isRelation(old) && slices.Contains(used, allNonRelations) {
		return true
	}
	switch old := old.(type) {
	case *catalog.Schema:
		return isAffectedBySchema(used, before, after, old)
	case *catalog.Table:
		if current := after.GetTable(oid); isRelation(old) && hasSameColumns(old, current) {
			return isUsed(used, before, old) && !hasSameRowType(old, current)
		}
	}
	return isUsed(used, before, old) || isRelation(old) && slices.Contains(used, allRowTypes)
}

// isAffectedBySchema is isAffected for a schema. A change of its name or of USAGE on it amounts to dropping and creating its members.
func isAffectedBySchema(used []catalog.OID, before, after *catalog.Catalog, old *catalog.Schema) bool {
	// The members of a dropped schema have changes of their own.
	current := after.GetSchema(old.OID)
	if current == nil || current.Name == old.Name && current.HasPrivilege(catalog.PrivilegeUsage) == old.HasPrivilege(catalog.PrivilegeUsage) {
		return false
	}
	for member := range catalog.IterateObjects[catalog.Object](before) {
		if member.GetHeader().SchemaOID == old.OID && (isUsed(used, before, member) || hidesObject(before, after, member)) {
			return true
		}
	}
	return false
}

// isUsed reports whether the entries in used cover an object of committed. It leaves the types of their relations' columns to
// hasReadChange.
func isUsed(used []catalog.OID, committed *catalog.Catalog, object catalog.Object) bool {
	oid := object.GetHeader().OID
	if slices.Contains(used, oid) || slices.Contains(used, oid|definitionFlag) {
		return true
	}
	switch object.(type) {
	case *catalog.Function, *catalog.Table, *catalog.Enum, *catalog.Database:
		return false
	case *catalog.Sequence:
		// A plan holds the parameters of its tables' sequences before it takes a value.
		return slices.ContainsFunc(used, func(entry catalog.OID) bool { return hasDefaultOn(committed.GetTable(entry), oid) })
	}
	return true
}

// hasDefaultOn reports whether a column of table, which may be nil, depends on the sequence sequenceOID.
func hasDefaultOn(table *catalog.Table, sequenceOID catalog.OID) bool {
	return table != nil && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return slices.Contains(column.Dependencies, catalog.Dependency{OID: sequenceOID})
	})
}

// hasSameCallSites reports whether old and current are versions of a function that match the same calls.
func hasSameCallSites(old, current catalog.Object) bool {
	before, wasFunction := old.(*catalog.Function)
	after, isFunction := current.(*catalog.Function)
	return wasFunction && isFunction && before.SchemaOID == after.SchemaOID && before.Name == after.Name &&
		slices.EqualFunc(before.Parameters, after.Parameters, func(a, b catalog.Parameter) bool {
			return a.Name == b.Name && a.Mode == b.Mode && a.Type.Is(b.Type) && (a.Default == "") == (b.Default == "")
		})
}

// hasReadChange reports whether the first count objects include the whole catalog, or one that differs in after.
func (c *catalogReads) hasReadChange(count int, before, after *catalog.Catalog) bool {
	return slices.ContainsFunc(c.oids[:count], func(oid catalog.OID) bool {
		if before.GetTable(oid) != nil {
			return !before.HasSameTable(after, oid)
		}
		return oid == wholeCatalog || oid >= catalog.FirstUserOID && before.GetObject(oid) != nil && !before.HasSameRecord(after, oid)
	})
}

func isRelation(object catalog.Object) bool {
	table, isTable := object.(*catalog.Table)
	return isTable && !table.IsType()
}

func hasSameColumns(before, after *catalog.Table) bool {
	return after != nil && slices.EqualFunc(before.Columns, after.Columns, func(a, b catalog.Column) bool {
		return a.Name == b.Name && a.Type.Is(b.Type) && a.Type.Typmod == b.Type.Typmod
	})
}

func hasSameRowType(before, after *catalog.Table) bool {
	return hasSameColumns(before, after) && before.Name == after.Name && before.SchemaOID == after.SchemaOID
}

// RecordRoutineCall precedes the execution of a routine.
func (r *Runner) RecordRoutineCall() { r.catalogReads.add(routineCalls) }

// hidesObject reports whether a name that resolved in before could resolve to added instead. An object that has
// lost the name counts as changed instead, so several changes hold together if each holds, as ExcludeReaders assumes.
func hidesObject(before, after *catalog.Catalog, added catalog.Object) bool {
	header := added.GetHeader()
	if _, isFunction := added.(*catalog.Function); isFunction && len(builtins.LookupFunctions(header.Name)) > 0 {
		return true
	}
	return before.HasOtherObjectNamed(header.Name, header.OID) && after.HasOtherObjectNamed(header.Name, header.OID)
}

// observedNames registers the objects that values of regclass and similar types name.
type observedNames struct {
	types.ObjectNames
	reads *catalogReads
}

func (n observedNames) ResolveObjectName(aliasType *types.Type, name string) (types.OID, error) {
	oid, err := n.ObjectNames.ResolveObjectName(aliasType, name)
	n.reads.add(oid)
	// The OID of a type or an index need not be that of an object.
	current := n.reads.storage.runner.environment.Catalog
	n.reads.ReadTypes(catalog.AppendDefinerOIDs(nil, current.GetType(oid)))
	if table := current.GetOwningTable(oid); table != nil {
		n.reads.add(table.OID)
	}
	return oid, err
}

func (n observedNames) FormatObjectName(aliasType *types.Type, oid types.OID) (string, bool) {
	n.reads.ReadCatalog()
	return n.ObjectNames.FormatObjectName(aliasType, oid)
}

// A block that only reads keeps its first snapshot, and the catalog that storage has verified with it.

func (r *Runner) canPinSnapshot() bool {
	return r.transaction.isSnapshotOnly && r.transaction.hasQueried && !r.storage.isPinned
}

func (r *Runner) pinSnapshot() {
	r.storage.isPinned = true
	r.storage.SetSchemaVersion(0)
}

func (r *Runner) unpinSnapshot() {
	if r.storage.isPinned {
		r.storage.isPinned = false
		r.storage.SetSchemaVersion(r.schema.Version)
	}
}

// takePinnedSnapshot gives a snapshot to a block whose first query has read only the catalog.
func (r *Runner) takePinnedSnapshot() error {
	if !r.canPinSnapshot() {
		return nil
	}
	_, err := r.storage.Read(r.environment.StatementContext, []kv.Read{{Start: unusedKey}}, kv.ReadOptions{})
	return err
}

// unusedKey is in the home range, and is never written.
var unusedKey = binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, keys.CatalogIndexID), math.MaxUint32)

// restartStorageStatement follows a retryable error, and discards what storage has done since start. Either the
// snapshot and the catalog both advance, or neither does.
func (r *Runner) restartStorageStatement(cause error, start *Checkpoint) error {
	ctx, txn, adopted := r.environment.StatementContext, r.storage.Txn, r.schema
	r.unpinSnapshot()
	for range maxAttemptCount {
		if errors.Is(cause, kv.ErrSchemaChanged) {
			if adopted, cause = r.database.Schemas.FetchNewer(ctx, r.meter, adopted); cause != nil {
				break
			}
			if start.state.hasSchemaChange || start.hasQueried && !r.catalogReads.holdUnder(start.catalogReadCount, r.schema.Catalog, adopted.Catalog) {
				cause = sqlstate.Errorf(sqlstate.SerializationFailure, "%s", kv.ErrSchemaChanged.Error())
				break
			}
			txn.SetSchemaVersion(adopted.Version)
		}
		if cause = txn.RestartStatement(ctx); !errors.Is(cause, kv.ErrSchemaChanged) {
			break
		}
	}
	if cause != nil {
		txn.SetSchemaVersion(r.schema.Version)
		return cause
	}
	r.schema = adopted
	r.applyState()
	return nil
}

// fetchLatestSchema returns a schema with every acknowledged change. FetchNewer alone can return an older one from the cache.
func (r *Runner) fetchLatestSchema() (*schema.Snapshot, error) {
	for known := r.database.Schemas.GetLatest(); ; {
		fetched, err := r.database.Schemas.FetchNewer(r.environment.StatementContext, r.meter, known)
		if err != nil || fetched.Version == known.Version {
			return fetched, err
		}
		known = fetched
	}
}

// schemaPolicy implements kv.SchemaPolicy.
type schemaPolicy Runner

// FindIgnorableSchema lets the statement adopt the schema later, because it may cease to be retryable and then write.
func (p *schemaPolicy) FindIgnorableSchema() (kv.Version, error) {
	if p.needsLatestSchema || p.execution != executingForClient {
		return 0, nil
	}
	latest, err := (*Runner)(p).fetchLatestSchema()
	if err != nil || !p.catalogReads.holdUnder(len(p.catalogReads.oids), p.schema.Catalog, latest.Catalog) {
		return 0, err
	}
	(*Runner)(p).enableSchemaAdoption()
	return latest.Version, nil
}

// CanFollowSchema counts on a restart or a replay. A replay can fail, so it is tried only if a relation or function of the running
// statement has changed, and none of an earlier one.
func (p *schemaPolicy) CanFollowSchema() (bool, error) {
	r := (*Runner)(p)
	if !r.retryScope.isRetryable() || r.execution != executingForClient {
		return false, nil
	}
	latest, err := r.fetchLatestSchema()
	if err != nil {
		return false, err
	}
	reads, count := &r.catalogReads, r.retryScope.start.catalogReadCount
	before, after := r.schema.Catalog, latest.Catalog
	return reads.holdUnder(count, before, after) ||
		r.canReplay() && !reads.hasReadChange(count, before, after) && reads.hasReadChange(len(reads.oids), before, after), nil
}

// adoptSchema is kv.Statement.AdoptSchema.
func (r *Runner) adoptSchema() (kv.Version, error) {
	if r.retryScope.isRetryable() && !r.retryScope.isRestarted || r.state.hasSchemaChange || r.catalogReads.isEditing {
		return 0, kv.ErrSchemaChanged
	}
	adopted, err := r.database.Schemas.FetchNewer(r.environment.StatementContext, r.meter, r.schema)
	if err != nil {
		return 0, err
	} else if !r.catalogReads.holdUnder(len(r.catalogReads.oids), r.schema.Catalog, adopted.Catalog) {
		return 0, kv.ErrSchemaChanged
	}
	r.schema = adopted
	r.applyState()
	return adopted.Version, nil
}

// ChangeSchema runs a DDL statement, and makes its catalog the session's unless it fails.
func (r *Runner) ChangeSchema(change func(ddl.Host) (ddl.Result, error)) (ddl.Result, error) {
	defer func(wasEditing bool) { r.catalogReads.isEditing = wasEditing }(r.catalogReads.isEditing)
	r.catalogReads.isEditing = true
	result, err := r.runSchemaChange(change)
	if err == nil {
		err = r.checkStateGrowth(r.environment.Catalog.GetTemporarySize(), result.Catalog.GetTemporarySize())
	}
	if err == nil && result.Catalog != r.environment.Catalog {
		r.state.editedCatalog = result.Catalog
		r.state.hasSchemaChange = r.state.hasSchemaChange || result.IsSchemaChanged
		r.applyState()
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
	return change((*ddlHost)(r))
}

// ddlHost implements ddl.Host.
type ddlHost Runner

func (h *ddlHost) GetCommittedCatalog() *catalog.Catalog { return h.schema.Catalog }

func (h *ddlHost) LockSchema(oid catalog.OID) error {
	if h.state.hasSchemaChange {
		return nil
	}
	record := kv.RecordLock{Span: keys.CatalogSpan, ExcludesOnlyWriters: true}
	if table := h.schema.Catalog.GetTable(oid); table != nil && table.Primary != nil {
		record.IndexID = table.Primary.ID
	} else if sequence := h.schema.Catalog.GetSequence(oid); sequence != nil {
		record.IndexID = sequence.ID
	}
	return h.storage.LockRecords(h.environment.StatementContext, []kv.RecordLock{record})
}

// ExcludeReaders also waits for the transactions that share none of the records, but for which holdUnder would fail. They
// would otherwise learn of the change at COMMIT.
func (h *ddlHost) ExcludeReaders(oids []catalog.OID, current, changed *catalog.Catalog) error {
	if h.state.excludesCatalogReaders {
		return nil
	}
	var records []kv.RecordLock
	for _, oid := range oids {
		records = appendRecordLocks(records, oid, h.schema.Catalog.GetTable(oid), changed.GetTable(oid), current == changed)
		if h.schema.Catalog.GetSequence(oid) != nil {
			records[len(records)-1].IsExclusive = true
		} else if table := h.schema.Catalog.GetTable(oid); table != nil && !hasSameRowType(table, changed.GetTable(oid)) {
			records = appendRecordLocks(records, oid|definitionFlag, nil, nil, false)
		}
	}
	routineReads, isWholeCatalog := catalogReads{oids: []catalog.OID{allNonRelations, allRowTypes}}, len(oids) > maxExcludedRecordCount
	if !routineReads.holdUnder(2, current, changed) {
		records, isWholeCatalog = appendRecordLocks(records, routineCalls, nil, nil, false), isWholeCatalog || !routineReads.holdUnder(1, current, changed)
	}
	if isWholeCatalog {
		records = slices.DeleteFunc(records, func(record kv.RecordLock) bool { return record.IndexID == 0 && !record.IsExclusive })
		whole := kv.RecordLock{Span: keys.CatalogSpan}
		if len(oids) == 1 && h.schema.Catalog.GetSequence(oids[0]) != nil {
			whole.IndexID = h.schema.Catalog.GetSequence(oids[0]).ID // An insert has locked it with its value.
		}
		records = append(records[:min(len(records), maxExcludedRecordCount)], whole)
	} else if len(records) == 0 {
		return nil
	}
	err := h.storage.LockRecords(h.environment.StatementContext, records)
	h.state.excludesCatalogReaders = isWholeCatalog && err == nil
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
