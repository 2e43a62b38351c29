package ddl

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// findIntoClause returns the leftmost operand of a SELECT if that has an INTO clause, and otherwise nil.
func findIntoClause(statement *pg.SelectStmt) *pg.SelectStmt {
	for statement.Larg != nil {
		statement = statement.Larg
	}
	if statement.IntoClause == nil {
		return nil
	}
	return statement
}

// convertSelectInto returns the CREATE TABLE AS that a SELECT with an INTO clause stands for.
func convertSelectInto(statement *pg.SelectStmt) *pg.CreateTableAsStmt {
	query := proto.CloneOf(statement)
	leftmost := findIntoClause(query)
	into := leftmost.IntoClause
	leftmost.IntoClause = nil
	return &pg.CreateTableAsStmt{Query: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, Into: into}
}

// FindTableQuery returns the SELECT of CREATE TABLE AS, SELECT INTO or CREATE MATERIALIZED VIEW, and otherwise nil.
func FindTableQuery(node *pg.Node) *pg.Node {
	if statement := node.GetSelectStmt(); statement != nil && findIntoClause(statement) != nil {
		return convertSelectInto(statement).Query
	} else if query := node.GetCreateTableAsStmt().GetQuery(); query.GetSelectStmt() != nil {
		return query
	}
	return nil
}

func (e *executor) selectInto(statement *pg.SelectStmt) error {
	return e.createTableAs(convertSelectInto(statement))
}

// bindTableQuery binds the query of a new relation of the given kind with the statement's arguments, and returns its options.
func (e *executor) bindTableQuery(node *pg.Node, kind catalog.TableKind) (*plan.Statement, plan.Options, error) {
	options := e.getPlanOptions()
	options.ForbidParameters, options.ResolveVariable = true, e.arguments.ResolveVariable
	if kind == catalog.KindTable {
		options.ParameterTypes = e.arguments.Types
	}
	query, err := e.bindQuery(options, node)
	if kind != catalog.KindTable && (err == nil && len(query.ParameterTypes) > 0 || len(e.arguments.Types) > 0 && sqlstate.HasCode(err, sqlstate.UndefinedParameter)) {
		err = sqlstate.Errorf(sqlstate.FeatureNotSupported, "materialized views may not be defined using bound parameters")
	}
	return query, options, err
}

// createTableAs executes CREATE TABLE AS and CREATE MATERIALIZED VIEW.
func (e *executor) createTableAs(statement *pg.CreateTableAsStmt) error {
	kind, into := catalog.KindTable, statement.Into
	if statement.Objtype == pg.ObjectType_OBJECT_MATVIEW {
		kind, e.tag = catalog.KindMaterializedView, "CREATE MATERIALIZED VIEW"
	}
	if err := checkTableStorage(into.AccessMethod, into.TableSpaceName); err != nil {
		return err
	}
	query, options, err := e.bindTableQuery(statement.Query, kind)
	if err != nil {
		return err
	}
	header, err := e.resolveNewRelation(into.Rel)
	if err != nil {
		return err
	}
	if err := e.checkRelationNameUnused(header.SchemaOID, header.Name); err != nil {
		return e.skipDuplicate(statement.IfNotExists, err)
	}
	if len(into.ColNames) > len(query.Columns) {
		return sqlstate.Errorf(sqlstate.SyntaxError, "too many column names were specified")
	}
	t, err := e.newTable(header, kind)
	if err != nil {
		return err
	}
	t.table.Unlogged = into.Rel.Relpersistence == persistenceUnlogged
	if err := t.setCommitAction(into.OnCommit); err != nil {
		return err
	}
	if t.table.Options, err = setStorageParameters(nil, into.Options); err != nil {
		return err
	}
	if err := t.setViewColumns(listQueryFields(query, into.ColNames)); err != nil {
		return err
	}
	if kind == catalog.KindMaterializedView {
		t.table.Unpopulated = into.SkipData
		if err := t.setQuery(query); err != nil {
			return err
		}
	}
	if into.SkipData {
		return t.save()
	}
	rowCount, err := t.loadRows(options, statement.Query)
	e.tag = "SELECT " + strconv.Itoa(rowCount)
	return err
}

// loadRows saves the table and inserts the rows of query. The query is bound first, so that the table cannot hide
// a relation of the same name later in the search path. For an existing table, the query's functions see the catalog
// of options, which has the former rows.
func (t *tableEditor) loadRows(options plan.Options, query *pg.Node) (rowCount int, err error) {
	options.Access = t.Access
	statement, err := exec.Compile(options, query)
	if err != nil {
		return 0, err
	}
	literalPath := t.SearchPath
	err = t.writeRows(func(saved *catalog.Table, writer *table.Writer) error {
		load := func() error {
			return t.runStatementOfPath(statement, literalPath, func(row []types.Datum) error {
				rowCount++
				_, err := writer.InsertRow(t.StatementContext, t.Txn, row)
				return err
			})
		}
		if saved.Kind == catalog.KindMaterializedView {
			mode, err := t.NewViewMode(saved, statement.FunctionOIDs)
			if err != nil {
				return err
			}
			loadUnrestricted := load
			load = func() error { return t.RunRestricted(mode, loadUnrestricted) }
		}
		if t.isNew {
			return t.runWithNestedChanges([]*catalog.Table{saved}, load)
		}
		defer t.useCatalog(options.Catalog)()
		return load()
	})
	return rowCount, err
}

// refreshView replaces a materialized view's rows. Readers are never blocked, so CONCURRENTLY changes nothing.
func (e *executor) refreshView(statement *pg.RefreshMatViewStmt) error {
	relation, err := resolveUnowned(e, func() (catalog.Relation, error) { return e.resolveRelation(statement.Relation) })
	if err != nil {
		return err
	}
	if mismatch := checkRelationKind(relation, pg.ObjectType_OBJECT_MATVIEW); mismatch != nil {
		mismatch.Code = sqlstate.FeatureNotSupported
		return mismatch
	}
	if err := e.checkCanMaintain(relation.Table); err != nil {
		return err
	}
	defer e.SwitchToOwner(relation.Table)()
	if statement.Concurrent {
		if err := checkConcurrentRefresh(relation.Table, statement.SkipData); err != nil {
			return err
		}
	}
	query, err := parser.ParseStatement(relation.Table.Query)
	if err != nil {
		return err
	}
	options := e.getPlanOptions().ForStoredText()
	// The text that an earlier version has stored lacks the cast of a column of JOIN ... USING.
	for _, column := range relation.Table.Columns {
		options.ResultTypes = append(options.ResultTypes, column.Type.GetBaseType())
	}
	err = e.editTable(relation.Table, func(t *tableEditor) error {
		t.table.Unpopulated = statement.SkipData
		if err := t.replaceStorage(); err != nil || statement.SkipData {
			return err
		}
		_, err := t.loadRows(options, query)
		return err
	})
	if err == nil {
		e.dropStorage(relation.Table)
	}
	return err
}

// checkConcurrentRefresh enforces the conditions that PostgreSQL puts on REFRESH ... CONCURRENTLY.
func checkConcurrentRefresh(view *catalog.Table, skipsData bool) error {
	isKey := func(index *catalog.Index) bool {
		return index.Unique && index.Predicate == "" && !slices.Contains(index.GetKeyColumnIDs(), 0)
	}
	switch {
	case view.Unpopulated:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "CONCURRENTLY cannot be used when the materialized view is not populated")
	case skipsData:
		return sqlstate.Errorf(sqlstate.SyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together")
	case !slices.ContainsFunc(view.Indexes, isKey):
		return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, `cannot refresh materialized view "%s" concurrently`, view.Name).
			WithHint("Create a unique index with no WHERE clause on one or more columns of the materialized view.")
	}
	return nil
}
