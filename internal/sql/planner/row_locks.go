package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/plan"
)

// skipsWrittenRows reports whether a lock omits the rows that the transaction has written since the statement started.
func (p *planner) skipsWrittenRows(query *plan.Query) bool {
	return p.LocksRows && query.Mutation == nil &&
		(query.CanWrite || p.Options.IsCursor && !p.ModifiesData || !p.keepsWrittenRows && (p.ModifiesData || p.CanWrite))
}

// filtersAfterTargets reports whether the query omits written rows only after it has computed its targets, as PostgreSQL does.
func (q *queryPlanner) filtersAfterTargets() bool {
	return q.skipsWrittenRows(q.query) && slices.ContainsFunc(q.query.ListTargetExprs(), (*plan.Expr).IsVolatile) &&
		len(listLockedSources(q.query)) > 0
}

// listLockedSources returns the tables that PostgreSQL locks at the level of query, into which it merges simple subqueries.
func listLockedSources(query *plan.Query) (sources []*plan.Source) {
	query.From.VisitLeaves(func(source *plan.Source) {
		if source.Lock.Strength != plan.LockNone {
			sources = append(sources, source)
		} else if inner := source.Query; source.Kind == plan.SourceQuery && !inner.HasLockingClause && inner.Limit == nil &&
			inner.Offset == nil && len(inner.OrderBy) == 0 && !slices.ContainsFunc(inner.ListTargetExprs(), (*plan.Expr).IsVolatile) {
			sources = append(sources, listLockedSources(inner)...)
		}
	})
	return sources
}

// canSkipRows reports whether the query's locks can omit a row.
func (q *queryPlanner) canSkipRows() bool {
	skips := q.filtersAfterTargets()
	q.query.From.VisitLeaves(func(source *plan.Source) {
		skips = skips || source.Lock.Wait == plan.WaitSkip || source.Lock.Strength != plan.LockNone && q.skipsWrittenRows(q.query)
	})
	return skips
}

// addLocks locks the rows that reach this point. A scan locks them itself, which saves a round trip and reads the
// latest values, unless it would then lock rows that a later operator discards, or the lock does not protect the values.
func (q *queryPlanner) addLocks() {
	filtersAfterTargets := q.filtersAfterTargets()
	skipsWrittenRows := q.skipsWrittenRows(q.query) && !filtersAfterTargets
	q.query.From.VisitLeaves(func(source *plan.Source) {
		if source.Lock.Strength == plan.LockNone {
			return
		}
		if scan := q.findLockableScan(); scan != nil && scan.KeyColumn == source.KeyColumn && source.Lock.Strength != plan.LockKeyShare {
			scan.Lock = source.Lock
			if skipsWrittenRows {
				q.node = &plan.LockRows{Input: q.node, KeyColumn: source.KeyColumn, SkipsWrittenRows: true}
			}
			return
		}
		markLockCandidates(q.node, source)
		columns, fieldIDs := listKeyShareColumns(source)
		q.node = &plan.LockRows{Input: q.node, KeyColumn: source.KeyColumn, Lock: source.Lock, ProtectedColumns: columns, ProtectedFieldIDs: fieldIDs,
			SkipsWrittenRows: skipsWrittenRows}
	})
	q.query.From.VisitLeaves(func(source *plan.Source) {
		if q.guardedSources[source] && !q.skipsWrittenRows(q.query) {
			q.node = &plan.LockRows{Input: q.node, KeyColumn: source.KeyColumn, RefusesWrittenRows: true}
		}
	})
	if filtersAfterTargets {
		// The locks come first, so that no function runs for a row that SKIP LOCKED passes.
		q.projectTargets(func(plan.Projection) bool { return true })
		for _, source := range listLockedSources(q.query) {
			q.node = &plan.LockRows{Input: q.node, KeyColumn: q.GetKeyColumn(source), SkipsWrittenRows: true}
		}
	}
}

// listKeyShareColumns returns the columns that FOR KEY SHARE protects besides the row's key: those that a foreign key can reference.
func listKeyShareColumns(source *plan.Source) (columns []plan.ColumnID, fieldIDs []uint64) {
	for _, index := range source.Table.Indexes {
		positions := plan.FindPositions(source.Table, index.GetKeyColumnIDs())
		if source.Lock.Strength == plan.LockKeyShare && index.Unique && index.Predicate == "" && !slices.Contains(positions, -1) {
			for _, position := range positions {
				columns, fieldIDs = append(columns, source.Columns[position]), append(fieldIDs, uint64(source.Table.Columns[position].ID))
			}
		}
	}
	slices.Sort(fieldIDs)
	return columns, slices.Compact(fieldIDs)
}

// markLockCandidates gives the scans that find the rows of source its wait policy, so that they do not wait in its place.
func markLockCandidates(node plan.Node, source *plan.Source) {
	if scan, isScan := node.(*plan.Scan); isScan && scan.KeyColumn == source.KeyColumn {
		scan.Lock.Wait = source.Lock.Wait
	}
	if search, isSearch := node.(*plan.SearchScan); isSearch {
		markLockCandidates(search.Rows, source)
		markLockCandidates(search.ExactRows, source)
	}
	for _, input := range node.GetStructure().Inputs {
		markLockCandidates(input, source)
	}
}

func (q *queryPlanner) findLockableScan() *plan.Scan {
	for node := q.node; ; {
		switch n := node.(type) {
		case *plan.Project:
			node = n.Input
		case *plan.Filter:
			node = n.Input
			if !n.OneTime {
				return nil
			}
		case *plan.Sort:
			if q.query.Limit != nil {
				return nil
			}
			node = n.Input
		case *plan.Scan:
			if n.Filter == nil || n.CanReleaseRejectedRow() {
				return n
			}
			return nil
		default:
			return nil
		}
	}
}
