package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// guardLockedInputs adds to guardedSources the tables of the lateral locking inputs of query, if the statement can write one of their
// rows on behalf of an earlier one. Any other input of a join returns the rows of a PostgreSQL plan that reads it before the first write.
func (p *planner) guardLockedInputs(query *plan.Query) {
	if !p.LocksRows || query.From == nil {
		return
	}
	isJoin := query.From.Kind == plan.SourceJoin
	var updatedOID catalog.OID
	var isKeyJoin bool
	switch mutation := query.Mutation.(type) {
	case *plan.Modify:
		updatedOID = mutation.Target.Table.OID
		isKeyJoin = isJoin && !mutation.IsMerge() && p.joinsRowsToThemselves(query, mutation.Target.Table)
	case *plan.Insert:
		if mutation.Conflict != nil && mutation.Conflict.Update != nil {
			updatedOID = mutation.Target.Table.OID
		}
	}
	canWriteAnyTable := isJoin && query.CanWrite
	if updatedOID == 0 && !canWriteAnyTable {
		return
	}
	visitLockedInputs(query.From, nil, map[*plan.Query]bool{}, func(source *plan.Source, lockingQuery *plan.Query) {
		// A key join ignores a row that it has changed. Only a limit lets another row take its position in PostgreSQL.
		if isKeyJoin && !canWriteAnyTable && lockingQuery.Limit == nil && lockingQuery.Offset == nil {
			return
		}
		if (canWriteAnyTable || source.Table.OID == updatedOID) && !lockingQuery.OuterColumns.IsEmpty() {
			p.guardedSources[source] = true
		}
	})
}

// visitLockedInputs calls visit for each table that a subquery of from locks, unless its rows are aggregated. lockingQuery is
// the innermost subquery with a locking clause that encloses from, or nil.
func visitLockedInputs(from *plan.Source, lockingQuery *plan.Query, isVisited map[*plan.Query]bool, visit func(*plan.Source, *plan.Query)) {
	from.VisitLeaves(func(source *plan.Source) {
		inner := source.Query
		if source.Kind == plan.SourceCommonTable {
			inner = source.CommonTable.Query
		}
		if lockingQuery != nil && source.Lock.Strength != plan.LockNone {
			visit(source, lockingQuery)
		}
		if inner == nil || inner.Mutation != nil || inner.IsGrouped() || isVisited[inner] {
			return
		}
		isVisited[inner] = true
		if inner.HasLockingClause {
			visitLockedInputs(inner.From, inner, isVisited, visit)
		} else {
			visitLockedInputs(inner.From, lockingQuery, isVisited, visit)
		}
	})
}

// joinsRowsToThemselves reports whether the conditions of query equate a unique key of table with itself, as those of a job queue do.
func (p *planner) joinsRowsToThemselves(query *plan.Query, table *catalog.Table) bool {
	var equatedIDs []catalog.ColumnID
	for _, condition := range slices.Concat(plan.SplitConjunction(query.Where), plan.SplitConjunction(query.From.Condition)) {
		if !isEquality(condition) {
			continue
		}
		left, right := p.Registers[condition.Args[0].StripRelabeling().Column], p.Registers[condition.Args[1].StripRelabeling().Column]
		if left.Name == "ctid" || right.Name == "ctid" {
			return true
		} else if left.TableOID == table.OID && right.TableOID == table.OID && left.Number == right.Number {
			equatedIDs = append(equatedIDs, left.Number)
		}
	}
	return slices.ContainsFunc(table.ListStoredIndexes(), func(index *catalog.Index) bool {
		return index.IsDeclaredUnique() && !slices.ContainsFunc(index.GetKeyColumnIDs(), func(id catalog.ColumnID) bool { return !slices.Contains(equatedIDs, id) })
	})
}
