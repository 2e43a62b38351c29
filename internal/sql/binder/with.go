package binder

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// commonTableEntry is a query of a WITH clause while its statement is bound. table.Query is nil until it is bound.
type commonTableEntry struct {
	table *plan.CommonTable
	node  *pg.CommonTableExpr
	// scope is the scope that encloses the query.
	scope     *scope
	isBinding bool
	// height is the depth of the bound query, which the planner and the executor add to that of each reference.
	height int
	// initialTerm and recursionScope are the first operand and the scope of a UNION whose second operand is being bound.
	initialTerm    *plan.Query
	recursionScope *scope
	iteration      plan.ColumnID // Set by the self-reference.
}

// bindWith binds a WITH clause, which may be nil, and makes its queries visible in s.
func (b *Binder) bindWith(s *scope, clause *pg.WithClause) {
	if clause == nil {
		return
	}
	s.query.Recursive = clause.Recursive
	b.checkListLength(len(clause.Ctes))
	var entries []*commonTableEntry
	for _, item := range clause.Ctes {
		node := item.GetCommonTableExpr()
		for _, other := range entries {
			if other.table.Name == node.Ctename {
				b.setLocation(node.Location)
				b.failf(sqlstate.DuplicateAlias, `WITH query name "%s" specified more than once`, node.Ctename)
			}
		}
		table := &plan.CommonTable{Name: node.Ctename, ColumnNames: catalog.GetStrings(node.Aliascolnames),
			Materialized: node.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways}
		entries = append(entries, &commonTableEntry{table: table, node: node})
		s.query.With = append(s.query.With, table)
	}
	for i, entry := range entries {
		entry.scope = s.withRelations(nil, nil)
		entry.scope.commonTables = entries[:i]
		if clause.Recursive {
			entry.scope.commonTables = entries
		}
	}
	for _, entry := range entries {
		if entry.table.Query == nil {
			b.bindCommonTable(entry)
		}
	}
	s.commonTables = entries
}

func (b *Binder) bindCommonTable(entry *commonTableEntry) {
	node, table := entry.node, entry.table
	b.setLocation(node.Location)
	if node.SearchClause != nil || node.CycleClause != nil {
		b.failUnsupported("a SEARCH or CYCLE clause")
	}
	entry.isBinding = true
	enclosingPeakDepth, callCount := b.peakDepth, len(b.repeatedCalls)
	b.peakDepth = b.depth
	statement := node.Ctequery.GetSelectStmt()
	switch {
	case statement.GetOp() == pg.SetOperation_SETOP_UNION:
		table.Query = b.bindRecursiveSelect(entry.scope, statement, entry)
	case statement == nil && entry.scope.parent != nil:
		b.failf(sqlstate.FeatureNotSupported, "WITH clause containing a data-modifying statement must be at the top level")
	default:
		table.Query = b.bindStatement(entry.scope, node.Ctequery)
	}
	if statement == nil {
		b.Writers = append(b.Writers, table)
	}
	entry.height, b.peakDepth = b.peakDepth-b.depth, max(b.peakDepth, enclosingPeakDepth)
	if query := table.Query; query.From == nil && query.Mutation == nil && len(query.SetFunctions) == 0 && query.OuterColumns.IsEmpty() && !entry.scope.query.Recursive {
		b.truncateRepeatedCalls(callCount)
	}
	if !b.addStartDependency(entry.scope, table.Query) && !table.Query.OuterColumns.IsEmpty() {
		b.correlatedTables = append(b.correlatedTables, entry)
	}
	table.Dependencies = table.Query.OuterColumns.ToSlice()
	b.checkColumnNameCount(entry, table.Query)
}

func (b *Binder) checkColumnNameCount(entry *commonTableEntry, query *plan.Query) {
	if names := entry.table.ColumnNames; len(names) > len(query.Targets) {
		b.setLocation(entry.node.Location)
		b.failf(sqlstate.InvalidColumnReference, `WITH query "%s" has %d columns available but %d columns specified`,
			entry.table.Name, len(query.Targets), len(names))
	}
}

func findCommonTable(s *scope, name string) *commonTableEntry {
	for ; s != nil; s = s.parent {
		for _, entry := range s.commonTables {
			if entry.table.Name == name {
				return entry
			}
		}
	}
	return nil
}

func (b *Binder) bindCommonTableReference(s *scope, entry *commonTableEntry) *plan.Source {
	table := entry.table
	if table.Query == nil && entry.isBinding {
		return b.bindSelfReference(s, entry)
	}
	if table.Query == nil {
		b.bindCommonTable(entry)
	}
	if table.Query.Mutation != nil && len(table.Query.Targets) == 0 {
		b.failf(sqlstate.FeatureNotSupported, `WITH query "%s" does not have a RETURNING clause`, table.Name)
	}
	b.recordDepth(b.depth + entry.height)
	table.ReferenceCount++
	if table.Query.Mutation != nil || table.Query.CanWrite {
		b.recordPossibleWrite(s)
	}
	if table.Query.CallsStableRoutine {
		s.recordStableCall()
	}
	s.recordOuterColumns(entry.scope, table.Query.OuterColumns)
	return &plan.Source{Kind: plan.SourceCommonTable, CommonTable: table, Columns: b.copyTargetRegisters(table, table.Query),
		OuterColumns: table.Query.OuterColumns}
}

// copyTargetRegisters allocates the registers of one reference to table, whose columns are the targets of query.
func (b *Binder) copyTargetRegisters(table *plan.CommonTable, query *plan.Query) []plan.ColumnID {
	columns := make([]plan.ColumnID, len(query.Targets))
	for i, target := range query.Targets {
		column := b.Registers[target.Column]
		if i < len(table.ColumnNames) {
			column.Name = table.ColumnNames[i]
		}
		columns[i] = b.NewRegister(column)
	}
	return columns
}

func (b *Binder) bindSelfReference(s *scope, entry *commonTableEntry) *plan.Source {
	name := entry.table.Name
	switch {
	case entry.node.Ctequery.GetSelectStmt().GetOp() != pg.SetOperation_SETOP_UNION:
		b.setLocation(entry.node.Location)
		b.failf(sqlstate.InvalidRecursion,
			`recursive query "%s" does not have the form non-recursive-term UNION [ALL] recursive-term`, name)
	case entry.initialTerm == nil:
		b.failf(sqlstate.InvalidRecursion,
			`recursive reference to query "%s" must not appear within its non-recursive term`, name)
	case entry.iteration != 0:
		b.failf(sqlstate.InvalidRecursion, `recursive reference to query "%s" must not appear more than once`, name)
	}
	for level := s; level == nil || level.query != entry.recursionScope.query; level = level.parent {
		if level == nil {
			b.failf(sqlstate.FeatureNotSupported, "mutual recursion between WITH items is not implemented")
		}
		if level.clause != "" && level.clause != fromSubqueryClause {
			b.failf(sqlstate.InvalidRecursion, `recursive reference to query "%s" must not appear within a subquery`, name)
		}
	}
	b.resolveUnknownTargets(entry.initialTerm)
	b.checkColumnNameCount(entry, entry.initialTerm)
	entry.iteration = b.NewRegister(plan.Column{Name: name})
	dependencies := plan.NewColumnSet(entry.iteration)
	s.recordOuterColumns(entry.recursionScope, dependencies)
	return &plan.Source{Kind: plan.SourceWorkTable, CommonTable: entry.table, Iteration: entry.iteration,
		Columns: b.copyTargetRegisters(entry.table, entry.initialTerm), OuterColumns: dependencies}
}

// checkRecursion fails if a recursive UNION has a form whose result would depend on how it is iterated.
func (b *Binder) checkRecursion(statement *pg.SelectStmt, recursiveTerm *plan.Query) {
	switch {
	case len(statement.SortClause) > 0:
		b.failf(sqlstate.FeatureNotSupported, "ORDER BY in a recursive query is not implemented")
	case statement.LimitOffset != nil:
		b.failf(sqlstate.FeatureNotSupported, "OFFSET in a recursive query is not implemented")
	case statement.LimitCount != nil:
		b.failf(sqlstate.FeatureNotSupported, "LIMIT in a recursive query is not implemented")
	}
	b.checkSelfReferenceSite(recursiveTerm, recursiveTerm.From, false)
}

func (b *Binder) checkSelfReferenceSite(query *plan.Query, source *plan.Source, isNullable bool) {
	switch {
	case source == nil:
	case source.Kind == plan.SourceJoin:
		kind := source.JoinKind
		b.checkSelfReferenceSite(query, source.Left, isNullable || kind == plan.JoinRight || kind == plan.JoinFull)
		b.checkSelfReferenceSite(query, source.Right, isNullable || kind == plan.JoinLeft || kind == plan.JoinFull)
	case source.Kind != plan.SourceWorkTable:
	case isNullable:
		b.failf(sqlstate.InvalidRecursion, `recursive reference to query "%s" must not appear within an outer join`,
			source.CommonTable.Name)
	case len(query.Aggregates) > 0:
		b.setErrorPosition(query.Aggregates[0])
		b.failf(sqlstate.InvalidRecursion, "aggregate functions are not allowed in a recursive query's recursive term")
	}
}
