package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// createStatistics records a statistics object, which only the system catalogs read.
func (e *executor) createStatistics(statement *pg.CreateStatsStmt) error {
	if len(statement.Relations) != 1 || statement.Relations[0].GetRangeVar() == nil {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "only a single relation is allowed in CREATE STATISTICS")
	}
	table, err := e.resolveTable(statement.Relations[0].GetRangeVar())
	if err != nil {
		return err
	}
	statistics := &catalog.Statistics{SchemaOID: table.SchemaOID, Kinds: catalog.GetStrings(statement.StatTypes)}
	for _, kind := range statistics.Kinds {
		if !slices.Contains([]string{"ndistinct", "dependencies", "mcv"}, kind) {
			return sqlstate.Errorf(sqlstate.SyntaxError, `unrecognized statistics kind "%s"`, kind)
		}
	}
	var keyNames []string
	for _, node := range statement.Exprs {
		if err := e.addStatisticsKey(statistics, table, node.GetStatsElem()); err != nil {
			return err
		}
		keyNames = append(keyNames, cmp.Or(node.GetStatsElem().Name, "expr"))
	}
	if len(statistics.Columns) == 1 && len(statistics.Expressions) == 0 {
		return sqlstate.Errorf(sqlstate.InvalidObjectDefinition, "extended statistics require at least 2 columns")
	}
	slices.Sort(statistics.Columns)
	if len(statement.Defnames) == 0 {
		statistics.Name = chooseName(table.Name, keyNames, "stat", func(name string) bool { return e.Catalog.FindStatistics(table.SchemaOID, name) != nil })
	} else {
		header, err := e.resolveNewName(statement.Defnames)
		if err != nil {
			return err
		}
		statistics.SchemaOID, statistics.Name = header.SchemaOID, header.Name
	}
	if err := e.checkStatisticsNameUnused(statistics.SchemaOID, statistics.Name); err != nil {
		return e.skipDuplicate(statement.IfNotExists, err)
	}
	return e.editTable(table, func(t *tableEditor) error {
		statistics.OID, t.table.Statistics = t.allocateOID(), append(t.table.Statistics, statistics)
		return nil
	})
}

func (e *executor) addStatisticsKey(statistics *catalog.Statistics, table *catalog.Table, element *pg.StatsElem) error {
	node := cmp.Or(element.Expr, pg.MakeColumnRefNode(makeNameList(element.Name), -1))
	stored, err := e.getFormatter().FormatNode(binder.ExpressionSite{Clause: "statistics expressions", Table: table}, node)
	if err != nil {
		return err
	}
	statistics.Dependencies = mergeDependencies(statistics.Dependencies, stored.Dependencies)
	if ids := catalog.ListColumnIDs(stored.Dependencies, table.OID); stored.Root.Kind == plan.ExprColumn && len(ids) == 1 {
		statistics.Columns = append(statistics.Columns, ids[0])
	} else {
		statistics.Expressions = append(statistics.Expressions, stored.Text)
	}
	return nil
}

func (e *executor) checkStatisticsNameUnused(schemaOID catalog.OID, name string) error {
	if e.Catalog.FindStatistics(schemaOID, name) != nil {
		return sqlstate.Errorf(sqlstate.DuplicateObject, `statistics object "%s" already exists`, name)
	}
	return nil
}

func (e *executor) resolveStatistics(names []*pg.Node) (catalog.OID, error) {
	schemaName, name, err := catalog.SplitName(names)
	if err != nil {
		return 0, err
	}
	for _, schema := range e.Catalog.GetSearchedSchemas(e.SearchPath, schemaName) {
		if statistics := e.Catalog.FindStatistics(schema.OID, name); statistics != nil {
			return statistics.OID, e.checkOwner(e.Catalog.GetOwningTable(statistics.OID))
		}
	}
	return 0, sqlstate.Errorf(sqlstate.UndefinedObject, `statistics object "%s" does not exist`, catalog.JoinName(schemaName, name))
}
