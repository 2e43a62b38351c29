package exec

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// ConflictQuery finds two rows that violate an exclusion constraint. The constraint's index is stored as a B-tree,
// so the leading keys that are compared with = narrow the query's reads.
type ConflictQuery struct {
	statement *Statement
	keyCount  int
	scope     ConflictScope
	// rangePosition is the result of findRangeKey. Unless it is -1, the statement is that of formatRangeQuery.
	rangePosition int
	// restrictedTable is nil, or the index's table if the query validates it and its expressions can run a user's function.
	restrictedTable *catalog.Table
}

// ConflictScope selects the first of the two rows of a ConflictQuery.
type ConflictScope uint8

// The conflict scopes. The last two take the first row's key values as parameters.
const (
	ConflictOfAnyRow ConflictScope = iota
	ConflictOfStoredRow
	ConflictOfProposedRow // A row that the table does not hold.
)

// CompileConflictQuery returns the query for the constraint of index.
func CompileConflictQuery(environment *Environment, definition *catalog.Table, index *catalog.Index, scope ConflictScope) (*ConflictQuery, error) {
	options := plan.Options{Catalog: environment.Catalog, LookupSystemFunctions: environment.SystemTables.LookupFunctions}.ForStoredText()
	columns, conditions := []string{"ctid AS id"}, []string{"a.id <> b.id"}
	if scope == ConflictOfProposedRow {
		conditions = nil
	}
	var firstKey, secondKey []string
	for i, key := range index.Keys {
		name, text := "k"+strconv.Itoa(i), key.Expression
		if text == "" {
			text = types.QuoteIdentifier(definition.GetColumn(key.ColumnID).Name)
		}
		operand := "a." + name
		if scope != ConflictOfAnyRow {
			operand, options.ParameterTypes = "$"+strconv.Itoa(i+1), append(options.ParameterTypes, key.Type)
		}
		if scope == ConflictOfStoredRow {
			conditions = append(conditions, "a."+name+" = "+operand)
		}
		columns, firstKey, secondKey = append(columns, text+" AS "+name), append(firstKey, operand), append(secondKey, "b."+name)
		conditions = append(conditions, "b."+name+" "+index.Operators[i]+" "+operand)
	}
	rows := fmt.Sprintf("SELECT %s FROM %s.%s WHERE %s", strings.Join(columns, ", "),
		types.QuoteIdentifier(environment.Catalog.GetSchemaName(definition)), types.QuoteIdentifier(definition.Name), cmp.Or(index.Predicate, "true"))
	from := "(" + rows + ") b"
	if scope != ConflictOfProposedRow {
		from = "(" + rows + ") a, " + from
	}
	text := fmt.Sprintf("SELECT %s FROM %s WHERE %s LIMIT 1", strings.Join(append(firstKey, secondKey...), ", "), from, strings.Join(conditions, " AND "))
	rangePosition := findRangeKey(index)
	if rangePosition >= 0 {
		text = formatRangeQuery(rows, len(index.Keys), rangePosition, scope)
	}
	node, err := parser.ParseStatement(text)
	if err != nil {
		return nil, err
	}
	statement, err := Compile(options, node)
	query := &ConflictQuery{statement: statement, keyCount: len(index.Keys), scope: scope, rangePosition: rangePosition}
	if err == nil && scope == ConflictOfAnyRow && index.HasExpressions() && (statement.CallsUserFunctions || len(statement.TypeDefinerOIDs) > 0) {
		query.restrictedTable = definition
	}
	return query, err
}

// Find returns the key values of two conflicting rows, or nil.
func (q *ConflictQuery) Find(environment *Environment, key []types.Datum) (first, second []types.Datum, err error) {
	if q.restrictedTable == nil {
		return q.runSearch(environment, key)
	}
	mode, err := environment.newIndexMode(q.restrictedTable, q.statement.FunctionOIDs)
	if err != nil {
		return nil, nil, err
	}
	err = environment.RunRestricted(mode, func() (err error) {
		first, second, err = q.runSearch(environment, key)
		return err
	})
	return first, second, err
}

func (q *ConflictQuery) runSearch(environment *Environment, key []types.Datum) (first, second []types.Datum, err error) {
	cursor, err := q.statement.Start(environment, key)
	if err != nil {
		return nil, nil, err
	}
	defer cursor.Close()
	if q.rangePosition >= 0 {
		if q.scope == ConflictOfAnyRow {
			return q.findAdjacentOverlap(cursor)
		}
		return q.findNeighborOverlap(cursor, key)
	}
	row, err := cursor.Next()
	if row == nil {
		return nil, nil, err
	}
	return slices.Clone(row[:q.keyCount]), slices.Clone(row[q.keyCount:]), nil
}

// conflictQueries caches the queries of stored rows by index OID.
type conflictQueries map[catalog.OID]*ConflictQuery

// findConflict returns the key values of the checked row and of one that conflicts with it, or nil.
func (q conflictQueries) findConflict(environment *Environment, check keyCheck) (first, second []types.Datum, err error) {
	oid := check.index.OID
	if q[oid] == nil {
		definition := environment.Catalog.GetTable(check.tableOID)
		if q[oid], err = CompileConflictQuery(environment, definition, definition.GetIndex(oid), ConflictOfStoredRow); err != nil {
			return nil, nil, err
		}
	}
	return q[oid].Find(environment, check.values)
}

// verifyExclusions runs the checks of exclusion constraints.
func verifyExclusions(environment *Environment, checks []keyCheck) error {
	queries := conflictQueries{}
	for _, check := range checks {
		first, second, err := queries.findConflict(environment, check)
		if err != nil {
			return err
		}
		if first != nil {
			reporter := check.newReporter(environment)
			return reporter.NewExclusionViolation(reporter.Table.GetIndex(check.index.OID), first, second)
		}
	}
	return nil
}
