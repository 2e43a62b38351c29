package deparse

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// resultNames says how the result columns of a query are named.
type resultNames struct {
	names []string // If not nil, replaces the targets' names.
	// areVisible is set if an enclosing query or a client uses the names, so that even "?column?" is printed.
	areVisible bool
}

func (r resultNames) getName(query *plan.Query, index int) string {
	if r.names != nil {
		return r.names[index]
	}
	return query.Targets[index].Name
}

// isQueryBody reports whether source is the VALUES list or set operation that its query consists of.
func isQueryBody(source *plan.Source) bool {
	return source != nil && (source.Kind == plan.SourceValues || source.Kind == plan.SourceSetOperation)
}

func (d *Deparser) writeQuery(query *plan.Query, names resultNames) {
	indentation, relationCount, qualifyColumns := d.indentation, len(d.relationNames), d.QualifyColumns
	isNested := d.depth > 0 || relationCount > 0
	d.depth++
	commonTableCount := len(d.commonTableNames)
	for _, table := range query.With {
		d.commonTableNames = append(d.commonTableNames, table.Name)
	}
	mutation, _ := query.Mutation.(*binder.WrittenMutation)
	leafCount := d.declareMutationSources(mutation) + d.declareSources(query.From)
	d.QualifyColumns = d.ForStorage || isNested || leafCount != 1 || mutation != nil
	d.writeWith(query)
	switch {
	case mutation != nil:
		d.writeMutation(query, mutation, names)
	case !isQueryBody(query.From):
		d.writeSelect(query, names)
	case query.From.Kind == plan.SourceSetOperation:
		d.writeSetOperation(query.From, names)
	default:
		d.writeValues(query, names)
	}
	if len(query.OrderBy) > 0 {
		d.startClause(1, " ORDER BY ")
		d.writeSortKeys(query.OrderBy, func(key *plan.Expr) { d.writeOrderByExpr(query, names, key) })
	}
	d.writeLimit(query)
	d.writeLocks(query.From)
	d.depth--
	d.commonTableNames = d.commonTableNames[:commonTableCount]
	d.indentation, d.relationNames, d.QualifyColumns = indentation, d.relationNames[:relationCount], qualifyColumns
}

func (d *Deparser) writeWith(query *plan.Query) {
	if len(query.With) == 0 {
		return
	}
	d.indentation += clauseIndentation
	d.write(" WITH ")
	d.writeIf(query.Recursive, "RECURSIVE ")
	writeList(d, query.With, func(table *plan.CommonTable) {
		d.writeIdentifier(table.Name)
		if len(table.ColumnNames) > 0 {
			d.writeIdentifierList(table.ColumnNames)
		}
		d.write(" AS ")
		d.writeIf(table.Materialized, "MATERIALIZED ")
		d.write("(")
		d.startLine(0, "")
		d.writeQuery(table.Query, resultNames{areVisible: true})
		d.startLine(0, ")")
	})
	d.indentation -= clauseIndentation
	d.startLine(0, "")
}

func (d *Deparser) writeSelect(query *plan.Query, names resultNames) {
	d.indentation += clauseIndentation
	d.writeIf(!d.isSingleLine || !bytes.HasSuffix(d.output, []byte("(")), " ")
	d.write("SELECT")
	if len(query.DistinctOn) > 0 {
		d.write(" DISTINCT ON (")
		writeList(d, query.DistinctOn, func(key *plan.Expr) { d.writeOrderByExpr(query, names, key) })
		d.write(")")
	}
	d.writeIf(query.Distinct, " DISTINCT")
	d.writeTargets(query, names)
	if query.From != nil {
		d.startClause(2, " FROM ")
		d.writeSource(query.From)
	}
	if query.Where != nil {
		d.startClause(1, " WHERE ")
		d.writeExpr(query.Where, false)
	}
	d.writeGroupBy(query)
	if query.Having != nil {
		d.startClause(0, " HAVING ")
		d.writeExpr(query.Having, false)
	}
}

func (d *Deparser) writeTargets(query *plan.Query, names resultNames) {
	for i, target := range query.Targets {
		d.write(map[bool]string{true: " ", false: ", "}[i == 0])
		text := d.capture(func() { d.writeTarget(target.Expr, names.getName(query, i), names.areVisible) })
		if strings.HasPrefix(text, "\n") {
			d.trimSpaces()
		} else if i > 0 {
			d.startClause(itemIndentation, "")
		}
		d.write(text)
	}
}

func (d *Deparser) writeTarget(expr *plan.Expr, name string, isNameVisible bool) {
	// Only a set operation converts a target implicitly, and it does so again when the text is bound.
	expr = stripImplicitCasts(expr)
	d.writeListItem(expr, true)
	derivedName := ""
	if expr.Kind == plan.ExprColumn {
		derivedName = d.getColumn(expr.Column).name
	} else if !isNameVisible {
		derivedName = "?column?"
	}
	d.writeIf(name != derivedName, " AS ", types.QuoteIdentifier(name))
}

// writeOrderByExpr prints a sort key, in which a bare name would denote a result column before an input column.
func (d *Deparser) writeOrderByExpr(query *plan.Query, names resultNames, key *plan.Expr) {
	if key.Kind != plan.ExprColumn {
		d.writeKeyExpr(key)
		return
	}
	if isQueryBody(query.From) {
		d.write(strconv.Itoa(slices.Index(query.From.Columns, key.Column) + 1))
		return
	}
	column, isQualified := d.getColumn(key.Column), d.QualifyColumns
	for i, target := range query.Targets {
		isQualified = isQualified || names.getName(query, i) == column.name && !target.Expr.Equal(key)
	}
	d.writeColumn(column, isQualified)
}

func (d *Deparser) writeGroupBy(query *plan.Query) {
	if len(query.GroupBy) == 0 && query.GroupingSets == nil {
		return
	}
	// A column outside GROUP BY is valid only while its table has its primary key.
	query.From.VisitLeaves(func(source *plan.Source) {
		if source.Kind == plan.SourceTable && source.Table.HasPrimaryKey() && source.CollectOutputs().Intersects(plan.NewColumnSet(query.CarriedColumns...)) {
			d.AddDependency(catalog.Dependency{OID: source.Table.Primary.ConstraintOID})
		}
	})
	d.startClause(1, " GROUP BY ")
	if query.GroupingSets == nil {
		writeList(d, query.GroupBy, d.writeKeyExpr)
		return
	}
	d.write("GROUPING SETS (")
	writeList(d, query.GroupingSets, func(set []int) {
		d.write("(")
		writeList(d, set, func(index int) {
			// An expression would denote the first result column that equals it.
			key, targetIndex := query.GroupBy[index], query.GroupKeyTargets[index]
			if targetIndex > 0 && slices.ContainsFunc(query.ListTargetExprs()[:targetIndex], func(expr *plan.Expr) bool { return expr.StripIdentity().Equal(key) }) {
				d.write(strconv.Itoa(targetIndex + 1))
			} else {
				d.writeKeyExpr(key)
			}
		})
		d.write(")")
	})
	d.write(")")
}

func (d *Deparser) writeLimit(query *plan.Query) {
	if query.Offset != nil {
		d.startClause(0, " OFFSET ")
		d.writeExpr(query.Offset, false)
	}
	switch {
	case query.Limit == nil:
	case query.WithTies:
		d.startClause(0, " FETCH FIRST ("+d.FormatExpr(query.Limit)+") ROWS WITH TIES")
	case query.Limit.Kind == plan.ExprConstant && query.Limit.Value.IsNull():
		d.startClause(0, " LIMIT ALL")
	default:
		d.startClause(0, " LIMIT ")
		d.writeExpr(query.Limit, false)
	}
}

func (d *Deparser) writeLocks(from *plan.Source) {
	from.VisitLeaves(func(source *plan.Source) {
		if source.Lock.Strength != plan.LockNone {
			d.startClause(0, " "+source.Lock.Strength.String()+" OF ")
			d.writeIdentifier(d.sources[source].name)
			d.write([...]string{plan.WaitSkip: " SKIP LOCKED", plan.WaitError: " NOWAIT"}[source.Lock.Wait])
		}
	})
}

// writeValues prints a VALUES query. If its columns are renamed, it is wrapped in a SELECT.
func (d *Deparser) writeValues(query *plan.Query, names resultNames) {
	d.indentation += clauseIndentation
	isRenamed := false
	for i, target := range query.Targets {
		isRenamed = isRenamed || names.getName(query, i) != target.Name
	}
	d.writeIf(isRenamed, " SELECT * FROM (")
	d.write(" VALUES ")
	writeList(d, query.From.Rows, func(row []*plan.Expr) {
		d.write("(")
		for i, value := range row {
			d.writeIf(i > 0, ",")
			d.writeListItem(value, false)
		}
		d.write(")")
	})
	if isRenamed {
		d.write(`) "*VALUES*"`)
		d.writeIdentifierList(names.names)
	}
}

// hasOuterClauses reports whether query has a clause that applies to a whole set operation unless it is parenthesized.
func hasOuterClauses(query *plan.Query) bool {
	return len(query.With) > 0 || len(query.OrderBy) > 0 || query.Limit != nil || query.Offset != nil
}

func (d *Deparser) writeSetOperation(operation *plan.Source, names resultNames) {
	left, right := operation.Operands[0], operation.Operands[1]
	if inner := getSetOperation(left); inner != nil && (inner.SetOperator != operation.SetOperator || inner.All != operation.All) {
		d.writeNestedSetOperation(inner, names)
		d.write(" ")
	} else {
		d.writeSetOperand(left, names)
		d.startLine(0, "")
	}
	d.write([...]string{plan.Union: "UNION ", plan.Intersect: "INTERSECT ", plan.Except: "EXCEPT "}[operation.SetOperator])
	d.writeIf(operation.All, "ALL ")
	names.areVisible = false
	if inner := getSetOperation(right); inner != nil {
		d.writeNestedSetOperation(inner, names)
	} else {
		d.startLine(0, "")
		d.writeSetOperand(right, names)
	}
}

// getSetOperation returns the set operation that is all of query, or nil.
func getSetOperation(query *plan.Query) *plan.Source {
	if query.From == nil || query.From.Kind != plan.SourceSetOperation || hasOuterClauses(query) {
		return nil
	}
	return query.From
}

func (d *Deparser) writeNestedSetOperation(operation *plan.Source, names resultNames) {
	d.write("(")
	d.indentation += clauseIndentation
	d.startLine(0, "")
	d.writeSetOperation(operation, names)
	d.indentation -= clauseIndentation
	d.startLine(0, ")")
}

func (d *Deparser) writeSetOperand(query *plan.Query, names resultNames) {
	d.writeIf(hasOuterClauses(query), "(")
	d.writeQuery(query, names)
	d.writeIf(hasOuterClauses(query), ")")
}
