// Package ddl executes the statements that change a database's schema.
//
// A statement edits a private copy of the catalog, does its work on rows through the caller's transaction, and
// buffers the changed catalog records in that transaction, so it commits or rolls back with everything else.
// Rows are never converted in place: a change of encoding writes them under new index IDs and drops the old spans.
package ddl

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Result is the outcome of a statement.
type Result struct {
	// Catalog is the schema after the statement. It is private to the transaction until that commits.
	Catalog *catalog.Catalog
	Tag     string
	// IsSchemaChanged is false if no stored record changed, as after a no-op IF NOT EXISTS or a change of pg_temp.
	IsSchemaChanged bool
	// Notices is set even if the statement fails.
	Notices []*sqlstate.Error
}

// Host is what statements need from the session.
type Host interface {
	// GetCommittedCatalog returns the catalog without the transaction's own changes.
	GetCommittedCatalog() *catalog.Catalog
	// LockSchema precedes each change of a stored record. Two schema changes cannot be merged, so the later one waits.
	// oid is the statement's target, or the first object that it changes.
	LockSchema(oid catalog.OID) error
	// ExcludeReaders waits for the transactions that could not continue under changed, in which the objects with oids
	// differ from current, and makes later ones wait.
	ExcludeReaders(oids []catalog.OID, current, changed *catalog.Catalog) error
	// EnableTemporaryStorage makes the transaction serve the keys of temporary tables and sequences.
	EnableTemporaryStorage()
	// IsVersionActive reports whether the formats of version may be written.
	IsVersionActive(version clusterconfig.Version) bool
}

// executor is the state of one statement. Its Environment.Catalog follows the editor, so that expressions see the
// objects created so far.
type executor struct {
	*exec.Environment
	host           Host
	isSchemaLocked bool
	editor         *catalog.Editor
	tag            string
	notices        []*sqlstate.Error
	arguments      exec.Arguments
	// committed is the catalog that other transactions see.
	committed *catalog.Catalog
	// lockedIndexes are those whose spans the statement has locked.
	lockedIndexes map[catalog.IndexID]bool
	// alteredTableOID is the target of ALTER TABLE, until writeChanges has excluded its readers.
	alteredTableOID catalog.OID
	// skipsOwnerCheck is set by resolveUnowned.
	skipsOwnerCheck bool
}

// IsStatement reports whether Execute handles node.
func IsStatement(node *pg.Node) bool {
	_, run := dispatch(node)
	return run != nil
}

// Execute runs a statement for which IsStatement holds. It modifies neither node nor, once it returns, environment.
func Execute(environment *exec.Environment, host Host, node *pg.Node) (Result, error) {
	return ExecuteWithArguments(environment, host, node, exec.Arguments{})
}

// ExecuteWithArguments is Execute with the arguments of the query of CREATE TABLE AS.
func ExecuteWithArguments(environment *exec.Environment, host Host, node *pg.Node, arguments exec.Arguments) (Result, error) {
	tag, run := dispatch(node)
	result, err := execute(environment, host, tag, func(e *executor) error {
		e.arguments = arguments
		return run(e)
	})
	if err == nil && !result.IsSchemaChanged && mayRepeatReduction(node) {
		environment.Txn.RequireUpload()
	}
	return result, err
}

func execute(environment *exec.Environment, host Host, tag string, run handler) (Result, error) {
	if environment.ForbidsSchemaChange {
		return Result{}, sqlstate.Unsupportedf("%s in a function that another schema change calls", tag)
	}
	before, wasChangingSchema := environment.Catalog, environment.IsChangingSchema
	environment.IsChangingSchema, environment.ForbidsSchemaChange = true, true
	defer func() {
		environment.Catalog, environment.IsChangingSchema, environment.ForbidsSchemaChange = before, wasChangingSchema, false
	}()
	e := &executor{Environment: environment, host: host, editor: newEditor(environment), committed: host.GetCommittedCatalog(), tag: tag,
		lockedIndexes: map[catalog.IndexID]bool{}}
	if err := run(e); err != nil || e.Catalog == before {
		return Result{Catalog: before, Tag: e.tag, Notices: e.notices}, err
	}
	// The statement that has called this one may be using the remaining owner.
	if !wasChangingSchema {
		if err := e.repairRemainingOwners(before); err != nil {
			return Result{Catalog: before, Tag: e.tag, Notices: e.notices}, err
		}
	}
	changes := catalog.Diff(before, e.Catalog)
	if len(changes) > 0 && before.NeedsMigration() {
		e.editor.FinishMigration()
		e.Catalog = e.editor.GetCatalog()
		changes = catalog.Diff(before, e.Catalog)
	}
	return Result{Catalog: e.Catalog, Tag: e.tag, IsSchemaChanged: len(changes) > 0, Notices: e.notices}, e.writeChanges(before, changes)
}

func newEditor(environment *exec.Environment) *catalog.Editor {
	editor := catalog.NewEditor(environment.Catalog)
	editor.OIDFloor = environment.OIDFloor
	return editor
}

// runWithNestedChanges calls run, whose functions may execute DDL, and continues from the catalog that they leave. It
// fails if they have altered one of tables.
func (e *executor) runWithNestedChanges(tables []*catalog.Table, run func() error) error {
	e.ForbidsSchemaChange = false
	err := run()
	e.ForbidsSchemaChange = true
	if err != nil || e.Catalog == e.editor.GetCatalog() {
		return err
	}
	e.editor = newEditor(e.Environment)
	for _, table := range tables {
		if err := e.Catalog.CheckUnaltered(table); err != nil {
			return err
		}
	}
	return nil
}

// useCatalog makes functions see an earlier catalog of the statement, until the returned function is called.
func (e *executor) useCatalog(earlier *catalog.Catalog) (restore func()) {
	current := e.Catalog
	e.Catalog = earlier
	return func() { e.Catalog = current }
}

// writeChanges first waits for the transactions that use a changed object, and then for those that have written a changed
// table, which could not commit afterwards. In the other order, a block that has read the table could no longer write it.
func (e *executor) writeChanges(before *catalog.Catalog, changes []catalog.Record) error {
	if len(changes) == 0 {
		return nil
	}
	redefinitions := slices.DeleteFunc(slices.Clone(changes), func(change catalog.Record) bool {
		return !before.NeedsMigration() && before.GetTable(change.OID) != nil && before.HasSameDefinition(e.Catalog, change.OID)
	})
	var changedOIDs []catalog.OID
	for _, change := range redefinitions {
		changedOIDs = append(changedOIDs, change.OID)
	}
	// A foreign key also changes the table that it references.
	changedTables := before.ListChangedTables(e.Catalog, redefinitions)
	for _, changed := range changedTables {
		changedOIDs = append(changedOIDs, changed.OID)
	}
	slices.Sort(changedOIDs)
	committedOIDs := slices.DeleteFunc(slices.Compact(changedOIDs), func(oid catalog.OID) bool { return e.committed.GetObject(oid) == nil })
	if err := e.host.ExcludeReaders(committedOIDs, before, e.Catalog); err != nil {
		return err
	}
	e.alteredTableOID = 0
	if err := e.lockTables(changedTables...); err != nil {
		return err
	}
	if slices.ContainsFunc(changes, func(change catalog.Record) bool { return e.committed.MayReduceAccess(e.Catalog, change.OID) }) {
		e.Txn.RequireUpload()
	}
	return catalog.WriteChanges(e.Txn, changes)
}

type handler func(*executor) error

func handle[T any](method func(*executor, T) error, statement T) handler {
	return func(e *executor) error { return method(e, statement) }
}

// dispatch returns the command tag and the handler of a statement, or nil if it is not DDL.
func dispatch(node *pg.Node) (string, handler) {
	if tag, run := dispatchCreation(node); run != nil {
		return tag, run
	}
	return dispatchChange(node)
}

func dispatchCreation(node *pg.Node) (string, handler) {
	switch node := node.GetNode().(type) {
	case *pg.Node_CreateStmt:
		return "CREATE TABLE", handle((*executor).createTable, node.CreateStmt)
	case *pg.Node_CreateTableAsStmt:
		return "CREATE TABLE AS", handle((*executor).createTableAs, node.CreateTableAsStmt)
	case *pg.Node_SelectStmt:
		if findIntoClause(node.SelectStmt) != nil {
			return "SELECT INTO", handle((*executor).selectInto, node.SelectStmt)
		}
	case *pg.Node_IndexStmt:
		return "CREATE INDEX", handle((*executor).createIndex, node.IndexStmt)
	case *pg.Node_CreateSchemaStmt:
		return "CREATE SCHEMA", handle((*executor).createSchema, node.CreateSchemaStmt)
	case *pg.Node_CreateSeqStmt:
		return "CREATE SEQUENCE", handle((*executor).createSequence, node.CreateSeqStmt)
	case *pg.Node_CreateEnumStmt:
		return "CREATE TYPE", handle((*executor).createEnum, node.CreateEnumStmt)
	case *pg.Node_CompositeTypeStmt:
		return "CREATE TYPE", handle((*executor).createCompositeType, node.CompositeTypeStmt)
	case *pg.Node_CreateDomainStmt:
		return "CREATE DOMAIN", handle((*executor).createDomain, node.CreateDomainStmt)

	case *pg.Node_ViewStmt:
		return "CREATE VIEW", handle((*executor).createView, node.ViewStmt)
	case *pg.Node_CreateFunctionStmt:
		if node.CreateFunctionStmt.IsProcedure {
			return "CREATE PROCEDURE", handle((*executor).createFunction, node.CreateFunctionStmt)
		}
		return "CREATE FUNCTION", handle((*executor).createFunction, node.CreateFunctionStmt)
	case *pg.Node_CreateTrigStmt:
		return "CREATE TRIGGER", handle((*executor).createTrigger, node.CreateTrigStmt)
	case *pg.Node_CreatePolicyStmt:
		return "CREATE POLICY", handle((*executor).createPolicy, node.CreatePolicyStmt)
	case *pg.Node_CreateExtensionStmt:
		return "CREATE EXTENSION", handle((*executor).createExtension, node.CreateExtensionStmt)
	case *pg.Node_CreateStatsStmt:
		return "CREATE STATISTICS", handle((*executor).createStatistics, node.CreateStatsStmt)
	case *pg.Node_CreatedbStmt:
		return "CREATE DATABASE", denyCreation("database", "The admin API creates databases.")
	case *pg.Node_CreateRoleStmt:
		return "CREATE ROLE", handle((*executor).createRole, node.CreateRoleStmt)
	}
	return "", nil
}

func dispatchChange(node *pg.Node) (string, handler) {
	switch node := node.GetNode().(type) {
	case *pg.Node_AlterDomainStmt:
		return "ALTER DOMAIN", handle((*executor).alterDomain, node.AlterDomainStmt)
	case *pg.Node_AlterDatabaseSetStmt:
		return "ALTER DATABASE", handle((*executor).alterDatabaseSetting, node.AlterDatabaseSetStmt)
	case *pg.Node_AlterRoleSetStmt:
		return "ALTER ROLE", handle((*executor).alterRoleSetting, node.AlterRoleSetStmt)
	case *pg.Node_AlterRoleStmt:
		return "ALTER ROLE", handle((*executor).alterRole, node.AlterRoleStmt)
	case *pg.Node_DropRoleStmt:
		return "DROP ROLE", handle((*executor).dropRoles, node.DropRoleStmt)
	case *pg.Node_GrantRoleStmt:
		return map[bool]string{true: "GRANT ROLE", false: "REVOKE ROLE"}[node.GrantRoleStmt.IsGrant], handle((*executor).grantRoles, node.GrantRoleStmt)
	case *pg.Node_ReassignOwnedStmt:
		return "REASSIGN OWNED", handle((*executor).reassignOwned, node.ReassignOwnedStmt)
	case *pg.Node_AlterExtensionStmt:
		return "ALTER EXTENSION", handle((*executor).updateExtension, node.AlterExtensionStmt)
	case *pg.Node_DropOwnedStmt:
		return "DROP OWNED", handle((*executor).dropOwned, node.DropOwnedStmt)
	case *pg.Node_ClusterStmt:
		return "CLUSTER", handle((*executor).executeCluster, node.ClusterStmt)
	case *pg.Node_AlterTableStmt:
		return getTag("ALTER", node.AlterTableStmt.Objtype), handle((*executor).alterRelation, node.AlterTableStmt)
	case *pg.Node_AlterSeqStmt:
		return "ALTER SEQUENCE", handle((*executor).alterSequence, node.AlterSeqStmt)
	case *pg.Node_AlterEnumStmt:
		return "ALTER TYPE", handle((*executor).alterEnum, node.AlterEnumStmt)
	case *pg.Node_AlterFunctionStmt:
		return getTag("ALTER", node.AlterFunctionStmt.Objtype), handle((*executor).alterFunction, node.AlterFunctionStmt)
	case *pg.Node_AlterPolicyStmt:
		return "ALTER POLICY", handle((*executor).alterPolicy, node.AlterPolicyStmt)
	case *pg.Node_AlterOwnerStmt:
		return getTag("ALTER", node.AlterOwnerStmt.ObjectType), handle((*executor).alterOwner, node.AlterOwnerStmt)
	case *pg.Node_AlterObjectSchemaStmt:
		statement := node.AlterObjectSchemaStmt
		return getTag("ALTER", statement.ObjectType), handle((*executor).setSchema, statement)
	case *pg.Node_AlterDefaultPrivilegesStmt:
		return "ALTER DEFAULT PRIVILEGES", handle((*executor).alterDefaultPrivileges, node.AlterDefaultPrivilegesStmt)
	case *pg.Node_RenameStmt:
		return getTag("ALTER", getRenamedObjectType(node.RenameStmt)), handle((*executor).rename, node.RenameStmt)
	case *pg.Node_DropStmt:
		return getTag("DROP", node.DropStmt.RemoveType), handle((*executor).drop, node.DropStmt)
	case *pg.Node_TruncateStmt:
		return "TRUNCATE TABLE", handle((*executor).truncate, node.TruncateStmt)
	case *pg.Node_CommentStmt:
		return "COMMENT", handle((*executor).setComment, node.CommentStmt)
	case *pg.Node_GrantStmt:
		if node.GrantStmt.IsGrant {
			return "GRANT", handle((*executor).grant, node.GrantStmt)
		}
		return "REVOKE", handle((*executor).grant, node.GrantStmt)
	case *pg.Node_RefreshMatViewStmt:
		return "REFRESH MATERIALIZED VIEW", handle((*executor).refreshView, node.RefreshMatViewStmt)
	case *pg.Node_ReindexStmt:
		return "REINDEX", handle((*executor).reindex, node.ReindexStmt)
	}
	return "", nil
}

// prepareChange precedes a change of the object with the given OID, or of its storage.
func (e *executor) prepareChange(oid catalog.OID) error {
	if catalog.IsTemporary(oid) && e.Identity.IsRestricted() {
		return exec.NewRestrictionError("create or change a temporary object")
	} else if catalog.IsTemporary(oid) || e.isSchemaLocked {
		return nil
	}
	e.isSchemaLocked = true
	return e.host.LockSchema(cmp.Or(e.alteredTableOID, oid))
}

// put stores object in the private catalog.
func (e *executor) put(object catalog.Object) error {
	// Comparing, storing and cloning an object each take time in proportion to its record.
	if err := e.Meter.Step(stepsPerObject + e.Catalog.GetRecordSize(object.GetHeader().OID)); err != nil {
		return err
	}
	if e.editor.IsUnchanged(object) {
		return nil
	}
	if err := e.prepareChange(object.GetHeader().OID); err != nil {
		return err
	}
	if oid := object.GetHeader().OID; oid >= catalog.FirstUserOID && e.editor.GetCatalog().GetObject(oid) == nil {
		e.initializeOwnership(object)
	}
	if err := e.checkTypeUsage(object); err != nil {
		return err
	}
	if err := e.editor.Put(object); err != nil {
		return err
	}
	e.Catalog = e.editor.GetCatalog()
	if table := e.Catalog.GetTable(object.GetHeader().OID); table != nil {
		if err := table.RowType.CheckNesting(); err != nil {
			return err
		}
	}
	return e.Meter.Step(stepsPerEdit)
}

// The metered work of visiting one object of the catalog, and of updating the catalog's directories for one.
const stepsPerObject, stepsPerEdit = 10, 200

// edit applies change to a copy of object and stores the copy.
func edit[T catalog.Object](e *executor, object T, change func(T) error) error {
	clone, err := catalog.Clone(e.Catalog, object)
	if err != nil {
		return err
	}
	if err := change(clone); err != nil {
		return err
	}
	return e.put(clone)
}

func (e *executor) addNotice(code sqlstate.Code, format string, args ...any) {
	e.notices = append(e.notices, &sqlstate.Error{Severity: "NOTICE", Code: code, Message: fmt.Sprintf(format, args...)})
}

// skipDuplicate implements IF NOT EXISTS: if isAllowed, it turns the error that an object exists into a notice.
func (e *executor) skipDuplicate(isAllowed bool, duplicate error) error {
	if !isAllowed {
		return duplicate
	}
	cause := sqlstate.Convert(duplicate)
	e.addNotice(cause.Code, "%s, skipping", cause.Message)
	return nil
}

// skipMissing implements IF EXISTS: if isAllowed, it turns an error that an object does not exist into a notice.
func (e *executor) skipMissing(isAllowed bool, err error) error {
	if err == nil || !isAllowed {
		return err
	}
	switch cause := sqlstate.Convert(err); cause.Code {
	case sqlstate.UndefinedTable, sqlstate.UndefinedColumn, sqlstate.UndefinedObject, sqlstate.UndefinedFunction,
		sqlstate.InvalidSchemaName:
		e.addNotice(sqlstate.SuccessfulCompletion, "%s, skipping", cause.Message)
		return nil
	default:
		return err
	}
}
