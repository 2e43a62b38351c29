package exec

import (
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// This file checks an exclusion constraint that has && on one range key and = on all other keys. Among rows that are
// equal in the other keys and sorted by range, a range that overlaps any later one also overlaps its successor, so only
// adjacent rows are compared.
//
// Invariant: for two adjacent rows that overlap, a check is pending whose key is between theirs, inclusive. An insert
// queues such a check. A delete preserves the invariant, because the check of a deleted row compares its two neighbors.

// findRangeKey returns the position of the range key of such a constraint, or -1 for any other constraint.
func findRangeKey(index *catalog.Index) int {
	position := slices.Index(index.Operators, "&&")
	for i, operator := range index.Operators {
		if i == position && index.Keys[i].Type.Family != types.FamilyRange || i != position && operator != "=" {
			return -1
		}
	}
	return position
}

// formatRangeQuery returns a query over rows, whose result has the keys and one more column. For ConflictOfAnyRow, it
// returns all rows in order, with their IDs. Otherwise it returns the last row before the parameters and the next two
// rows, with a boolean that is true for the former.
func formatRangeQuery(rows string, keyCount, rangePosition int, scope ConflictScope) string {
	var columns, order, conditions []string
	for i := range keyCount {
		name := fmt.Sprintf("k%d", i)
		columns = append(columns, name)
		if i != rangePosition {
			order, conditions = append(order, name), append(conditions, fmt.Sprintf("%s = $%d AND ", name, i+1))
		}
	}
	keyList, rangeName := strings.Join(columns, ", "), columns[rangePosition]
	if scope == ConflictOfAnyRow {
		return fmt.Sprintf("SELECT %s, id FROM (%s) a WHERE %s IS NOT NULL ORDER BY %s",
			keyList, rows, strings.Join(columns, " IS NOT NULL AND "), strings.Join(append(order, rangeName), ", "))
	}
	return fmt.Sprintf("(SELECT %[1]s, true FROM (%[2]s) a WHERE %[3]s%[4]s < $%[5]d ORDER BY %[4]s DESC LIMIT 1) UNION ALL "+
		"(SELECT %[1]s, false FROM (%[2]s) a WHERE %[3]s%[4]s >= $%[5]d ORDER BY %[4]s LIMIT 2)",
		keyList, rows, strings.Join(conditions, ""), rangeName, rangePosition+1)
}

func (q *ConflictQuery) compareColumn(position int, a, b []types.Datum) int {
	return q.statement.Columns[position].Type.Compare(a[position], b[position])
}

// hasOverlap reports whether the ranges of two keys overlap. It is false if a or b is nil.
func (q *ConflictQuery) hasOverlap(a, b []types.Datum) bool {
	rangeType := q.statement.Columns[q.rangePosition].Type
	return a != nil && b != nil && rangeType.HasOverlap(rangeType.GetRange(a[q.rangePosition]), rangeType.GetRange(b[q.rangePosition]))
}

// findAdjacentOverlap returns the keys of the first two adjacent rows of cursor that conflict, in the order of their IDs.
func (q *ConflictQuery) findAdjacentOverlap(cursor *Cursor) (first, second []types.Datum, err error) {
	var previous []types.Datum
	for {
		row, err := cursor.Next()
		if row == nil || err != nil {
			return nil, nil, err
		}
		isConflict := q.hasOverlap(previous, row)
		for i := 0; isConflict && i < q.keyCount; i++ {
			isConflict = i == q.rangePosition || q.compareColumn(i, previous, row) == 0
		}
		row = types.CloneValues(row)
		if isConflict {
			if q.compareColumn(q.keyCount, previous, row) > 0 {
				previous, row = row, previous
			}
			return previous[:q.keyCount], row[:q.keyCount], nil
		}
		previous = row
	}
}

// findNeighborOverlap returns two conflicting keys among key and its neighbors, which are the rows of cursor.
func (q *ConflictQuery) findNeighborOverlap(cursor *Cursor, key []types.Datum) (first, second []types.Datum, err error) {
	var predecessor, stored, successor []types.Datum
	if q.scope == ConflictOfProposedRow {
		stored = key
	}
	for {
		row, err := cursor.Next()
		if err != nil {
			return nil, nil, err
		}
		if row == nil {
			break
		}
		switch values := types.CloneValues(row[:q.keyCount]); {
		case values[q.rangePosition].IsNull():
			// An insert with a duplicate primary key hides the row of this entry, until the key's check fails the statement.
		case row[q.keyCount].GetBool():
			predecessor = values
		case stored == nil && q.compareColumn(q.rangePosition, values, key) == 0:
			stored = values
		case successor == nil:
			successor = values
		}
	}
	switch {
	case q.hasOverlap(stored, predecessor):
		return stored, predecessor, nil
	case q.hasOverlap(stored, successor):
		return stored, successor, nil
	case stored == nil && q.hasOverlap(successor, predecessor):
		return successor, predecessor, nil
	}
	return nil, nil, nil
}
