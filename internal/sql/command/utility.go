package command

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// startUtility runs a statement that the executor does not run.
func (e *Executor) startUtility(p *portal.Portal) (err error) {
	switch p.Statement.Node.GetNode().(type) {
	case *pg.Node_PrepareStmt, *pg.Node_DeallocateStmt, *pg.Node_DiscardStmt, *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt:
		if err := e.Runner.RequireLocksForReads(p.IsLast); err != nil {
			return err
		}
	}
	switch node := p.Statement.Node.GetNode().(type) {
	case nil:
	case *pg.Node_TransactionStmt:
		p.Command, err = e.executeTransactionControl(node.TransactionStmt)
	case *pg.Node_VariableShowStmt:
		err = e.startShow(p, node.VariableShowStmt.Name)
	case *pg.Node_PrepareStmt:
		p.Command, err = "PREPARE", e.Runner.ChangePrepared(func() error { return e.executePrepare(p.Statement, node.PrepareStmt) })
	case *pg.Node_ExecuteStmt:
		err = e.startExecute(p, node.ExecuteStmt)
	case *pg.Node_DeallocateStmt:
		p.Command, err = e.executeDeallocate(node.DeallocateStmt)
	case *pg.Node_DiscardStmt:
		p.Command, err = e.executeDiscard(node.DiscardStmt.Target)
	case *pg.Node_DeclareCursorStmt:
		p.Command, err = "DECLARE CURSOR", e.declareCursor(p, node.DeclareCursorStmt)
	case *pg.Node_FetchStmt:
		err = e.startFetch(p, node.FetchStmt)
	case *pg.Node_ClosePortalStmt:
		p.Command, err = e.closeCursor(node.ClosePortalStmt.Portalname)
	case *pg.Node_CopyStmt:
		p.Command, p.HasRowCount, p.Result.IsCopyOut = "COPY", true, !node.CopyStmt.IsFrom
		p.RowCount, err = e.executeCopy(p.Statement, node.CopyStmt)
	case *pg.Node_LockStmt:
		if !e.Runner.IsInAnyBlock() {
			return transaction.NewBlockRequiredError("LOCK TABLE")
		}
		p.Command, err = e.executeUtility(p.Statement.Node, exec.Arguments{})
	default:
		var arguments exec.Arguments
		if arguments, err = e.decodeUtilityArguments(p); err == nil {
			p.Command, err = e.executeUtility(p.Statement.Node, arguments)
		}
	}
	return err
}

// executeUtility runs a statement that returns no rows and that a routine may also run, and returns its tag.
func (e *Executor) executeUtility(node *pg.Node, arguments exec.Arguments) (string, error) {
	if set := node.GetVariableSetStmt(); set != nil {
		return e.executeSet(set)
	}
	e.Runner.BeginQuery()
	switch concrete := node.Node.(type) {
	case *pg.Node_DoStmt:
		return "DO", e.routines.ExecuteDo(e.environment, concrete.DoStmt)
	case *pg.Node_ConstraintsSetStmt:
		return "SET CONSTRAINTS", exec.SetConstraints(e.environment, concrete.ConstraintsSetStmt)
	case *pg.Node_LockStmt:
		return "LOCK TABLE", e.lockTables(concrete.LockStmt)
	case *pg.Node_VacuumStmt:
		return e.executeVacuum(concrete.VacuumStmt)
	case *pg.Node_UnlistenStmt: // No session listens.
		return "UNLISTEN", nil
	case *pg.Node_NotifyStmt:
		return "NOTIFY", builtins.CheckNotification(concrete.NotifyStmt.Conditionname, concrete.NotifyStmt.Payload)
	}
	if ddl.IsStatement(node) {
		return e.executeDDL(node, arguments)
	}
	failure := sqlstate.Unsupportedf("%s", getStatementName(node))
	if isPrivileged(node) {
		failure.Routine = ""
	}
	return "", failure
}

// isPrivileged reports whether PostgreSQL refuses node to a database's owner too, so that scripts expect its error.
func isPrivileged(node *pg.Node) bool {
	switch node.Node.(type) {
	case *pg.Node_CreatedbStmt, *pg.Node_DropdbStmt, *pg.Node_AlterSystemStmt, *pg.Node_CreateEventTrigStmt:
		return true
	}
	return false
}

// getStatementName returns a name such as "CREATE ROLE" for error messages.
func getStatementName(node *pg.Node) string {
	switch concrete := node.Node.(type) {
	case *pg.Node_DefineStmt:
		return "CREATE " + strings.TrimPrefix(concrete.DefineStmt.Kind.String(), "OBJECT_")
	case *pg.Node_CreateEventTrigStmt:
		return "CREATE EVENT TRIGGER"
	case *pg.Node_CreateRangeStmt:
		return "CREATE TYPE AS RANGE"
	case *pg.Node_RuleStmt:
		return "CREATE RULE"
	}
	message := node.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().Get(0))
	return strings.ToUpper(strings.ReplaceAll(strings.TrimSuffix(string(field.Name()), "_stmt"), "_", " "))
}

func (e *Executor) resolveTable(name *pg.RangeVar) (*catalog.Table, error) {
	return e.environment.Catalog.ResolveTable(e.environment.SearchPath, name.Schemaname, name.Relname)
}

// executeVacuum only validates its arguments: storage reclaims space by itself, and the planner uses no statistics.
func (e *Executor) executeVacuum(node *pg.VacuumStmt) (string, error) {
	command := "ANALYZE"
	if node.IsVacuumcmd {
		command = "VACUUM"
	}
	blockError := e.forbidBlock(command)
	if node.IsVacuumcmd && blockError != nil {
		return "", blockError
	}
	var tables []*catalog.Table
	for _, relation := range node.Rels {
		table, err := e.resolveTable(relation.GetVacuumRelation().Relation)
		for _, name := range catalog.GetStrings(relation.GetVacuumRelation().VaCols) {
			if err == nil {
				_, err = table.ResolveColumn(name)
			}
		}
		if err != nil {
			return "", err
		}
		tables = append(tables, table)
	}
	if blockError != nil { // In a block, the reads would take locks.
		return command, nil
	}
	if node.Rels == nil {
		tables = slices.Collect(catalog.IterateObjects[*catalog.Table](e.environment.Catalog))
	}
	return command, e.waitForBulkWrites(tables)
}

// waitForBulkWrites returns once the acknowledged commits to tables are stored in place. Any scan of an index waits for that.
func (e *Executor) waitForBulkWrites(tables []*catalog.Table) error {
	const maxReadCount = 1024
	selection := &kv.Selection{Program: fields.AppendProgram(nil, nil, fields.Projection{}), IsPacked: true}
	var reads []kv.Read
	for _, table := range tables {
		for _, index := range table.ListStoredIndexes() {
			span := keys.MakeIndexSpan(index.ID)
			reads = append(reads, kv.Read{Start: span.Start, End: span.End, Limit: 1, AwaitsAllIntents: true, Selection: selection})
		}
	}
	for batch := range slices.Chunk(reads, maxReadCount) {
		if _, err := e.environment.Txn.Read(e.environment.StatementContext, batch, kv.ReadOptions{}); err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) executeCopy(source *compiler.Statement, node *pg.CopyStmt) (int64, error) {
	if e.environment.CopyStream == nil {
		return 0, sqlstate.Unsupportedf("COPY over HTTP")
	}
	e.Runner.BeginQuery()
	if err := e.checkCopyAccessMode(source, node); err != nil {
		return 0, err
	}
	if node.IsFrom {
		e.Runner.DescribeCopyFrom()
	}
	options, err := e.Compiler.MakePlanOptions(source, compiler.NoParameters)
	if err != nil {
		return 0, err
	}
	var checkedInput exec.CopyInput
	result, err := exec.Copy(e.environment, options, node, func(input exec.CopyInput) error {
		if err := e.Runner.Client.ExpectInput(input); err != nil {
			return err
		}
		checkedInput = input
		return e.copyDescriptions.checkInput(input, &e.Portals, e.environment.Catalog, e.environment.SearchPath)
	})
	e.environment.CatalogObserver.ReadTables(result.Tables)
	if err != nil {
		return 0, err
	}
	e.copyDescriptions.markUsed(checkedInput, e.environment.Catalog, e.environment.SearchPath)
	// Until the stream has begun, a replay can still precede the statement.
	return result.RowCount, e.Runner.RecordEffect(transaction.EffectUnrepeatable)
}

func (e *Executor) executeDDL(node *pg.Node, arguments exec.Arguments) (string, error) {
	if err := e.Runner.CheckWritable(getStatementName(node)); err != nil {
		return "", err
	}
	e.environment.CatalogObserver.ReadCatalog()
	e.environment.Meter.ExpectColdCode()
	result, err := e.Runner.ChangeSchema(func(host ddl.Host) (ddl.Result, error) {
		return ddl.ExecuteWithArguments(e.environment, host, node, arguments)
	})
	for _, notice := range result.Notices {
		const stepsPerNotice = 25
		e.addNotice(notice)
		if stepError := e.environment.Meter.Step(stepsPerNotice); stepError != nil {
			return "", cmp.Or(err, stepError)
		}
	}
	return result.Tag, err
}

func (e *Executor) executeDiscard(target pg.DiscardMode) (tag string, err error) {
	isAll := target == pg.DiscardMode_DISCARD_ALL
	if isAll {
		if err := e.forbidBlock("DISCARD ALL"); err != nil {
			return "", err
		} else if !e.Runner.IsFirstStatement() {
			return "", sqlstate.Errorf(sqlstate.ActiveSQLTransaction, "DISCARD ALL cannot be executed within a pipeline")
		}
	}
	if isAll || target == pg.DiscardMode_DISCARD_TEMP {
		if err := e.dropTemporaryObjects(); err != nil {
			return "", err
		}
	}
	if err := e.Runner.RecordEffect(transaction.EffectIrreversible); err != nil {
		return "", err
	}
	if isAll {
		e.Portals.DiscardPortals(0)
		e.Portals.DiscardPrepared(0)
		err = cmp.Or(e.resetAllSettings(), e.Runner.AdvisoryLocks.ReleaseAll())
	}
	if isAll || target == pg.DiscardMode_DISCARD_SEQUENCES {
		e.Runner.ChangeSequences().Reset()
	}
	return strings.Replace(target.String(), "_", " ", 1), err
}

func (e *Executor) dropTemporaryObjects() error {
	if !e.environment.Catalog.HasTemporaryObjects() {
		return nil
	}
	// DISCARD cannot be executed again, so a concurrent schema change must show before it has any effect.
	e.Runner.BeginQuery()
	if err := e.Runner.Verifier.CheckLatestSchema(); err != nil {
		return err
	}
	_, err := e.Runner.ChangeSchema(func(host ddl.Host) (ddl.Result, error) { return ddl.DropTemporaryObjects(e.environment, host) })
	return err
}
