package deparse

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// printedSource is how a FROM item is named.
type printedSource struct {
	name        string
	columnNames []string
	// needsAlias and needsColumnAliases are set if the names differ from those that the item has by itself.
	needsAlias, needsColumnAliases bool
}

// makeUnique returns name, with a numeric suffix if taken holds it.
func makeUnique(name string, taken []string) string {
	const maxBaseLength = 56 // Leaves room for a suffix within the length of an identifier.
	unique := name
	for suffix := 1; slices.Contains(taken, unique); suffix++ {
		runes := []rune(name)
		for len(string(runes)) > maxBaseLength {
			runes = runes[:len(runes)-1]
		}
		unique = string(runes) + "_" + strconv.Itoa(suffix)
	}
	return unique
}

// declareSources gives the items of a FROM clause names that no enclosing query uses, and returns their number.
func (d *Deparser) declareSources(from *plan.Source) (count int) {
	if d.sources == nil {
		d.sources = map[*plan.Source]printedSource{}
	}
	from.VisitLeaves(func(source *plan.Source) {
		count++
		if isQueryBody(source) {
			return
		}
		ownName, ownColumnNames := d.getOwnNames(source)
		printed := printedSource{name: makeUnique(cmp.Or(source.Alias, ownName, "unnamed_subquery"), d.relationNames)}
		d.relationNames = append(d.relationNames, printed.name)
		rowTable := d.getNamedRowTable(source)
		// The names are those of the fields of a whole row, and so can be part of a result.
		keepsNames := d.ForStorage && slices.ContainsFunc(source.Computed, func(computed plan.Projection) bool { return computed.Expr.Type.Is(types.AnyRecord) })
		for i, id := range source.Columns {
			name := ownColumnNames[i]
			// Stored text names a table's columns, because positional aliases would shift when one is dropped.
			if i < len(source.ColumnAliases) && (source.Table == nil && rowTable == nil || !d.ForStorage) {
				name = source.ColumnAliases[i]
			}
			column := printedColumn{relation: printed.name, name: name}
			if !keepsNames {
				column.name = makeUnique(name, printed.columnNames)
			}
			if source.Table != nil && d.Names.Catalog.GetTable(source.Table.OID) != nil {
				column.origin = catalog.Dependency{OID: source.Table.OID, ColumnID: source.Table.Columns[i].ID}
			} else if rowTable != nil {
				column.origin = catalog.Dependency{OID: rowTable.OID, ColumnID: rowTable.Columns[i].ID}
			}
			printed.columnNames = append(printed.columnNames, column.name)
			d.declareColumn(id, column)
			for _, added := range d.listAddedColumnsAfter(source, id) {
				printed.columnNames = append(printed.columnNames, makeUnique(added.Name, slices.Concat(printed.columnNames, ownColumnNames)))
			}
		}
		if keepsNames {
			d.markAmbiguousColumns(source.Columns, printed.columnNames)
		}
		for _, computed := range source.Computed {
			d.declareColumn(computed.Column, printedColumn{relation: printed.name, name: d.Registers[computed.Column].Name})
		}
		printed.needsColumnAliases = rowTable == nil && (source.Kind == plan.SourceFunction || !slices.Equal(printed.columnNames, ownColumnNames))
		printed.needsAlias = source.Alias != "" || printed.name != ownName || printed.needsColumnAliases || rowTable != nil
		d.sources[source] = printed
	})
	return count
}

func (d *Deparser) markAmbiguousColumns(ids []plan.ColumnID, names []string) {
	nameCounts := map[string]int{}
	for _, name := range names {
		nameCounts[name]++
	}
	for _, id := range ids {
		column := d.getColumn(id)
		column.isAmbiguous = nameCounts[column.name] > 1
		d.declareColumn(id, column)
	}
}

// getNamedRowTable returns the table whose rows the only function of source returns, if the text is for storage. Such
// text refers to the columns by name, and so depends only on those that it uses.
func (d *Deparser) getNamedRowTable(source *plan.Source) *catalog.Table {
	if !d.ForStorage || len(source.Functions) != 1 || source.Ordinality || !source.Functions[0].ExpandsRecord {
		return nil
	}
	return d.Names.Catalog.GetTable(catalog.GetDefiningOID(source.Functions[0].Expr.Type.StripDomain()))
}

// listAddedColumnsAfter returns the columns that a function's row type has gained since the binding, if id is the
// last register of that function.
func (d *Deparser) listAddedColumnsAfter(source *plan.Source, id plan.ColumnID) []catalog.Column {
	for _, function := range source.Functions {
		table := d.Names.Catalog.GetTable(catalog.GetDefiningOID(function.Expr.Type))
		if count := len(function.Columns); function.ExpandsRecord && table != nil && count > 0 && function.Columns[count-1] == id {
			return table.Columns[min(count, len(table.Columns)):]
		}
	}
	return nil
}

// getOwnNames returns the name and the column names that a FROM item has without an alias.
func (d *Deparser) getOwnNames(source *plan.Source) (name string, columnNames []string) {
	rowTable := d.getNamedRowTable(source)
	for i, id := range source.Columns {
		columnName := d.Registers[id].Name
		switch {
		case source.Table != nil:
			columnName = d.getCurrentTable(source.Table).GetColumn(source.Table.Columns[i].ID).Name
		case rowTable != nil:
			columnName = rowTable.Columns[i].Name
		case source.Kind == plan.SourceQuery:
			columnName = source.Query.Targets[i].Name
		case source.CommonTable != nil && i < len(source.CommonTable.ColumnNames):
			columnName = source.CommonTable.ColumnNames[i]
		case source.CommonTable != nil:
			columnName = source.CommonTable.Query.Targets[i].Name
		}
		columnNames = append(columnNames, columnName)
	}
	switch {
	case source.Table != nil:
		name = d.getCurrentTable(source.Table).Name
	case source.CommonTable != nil:
		name = source.CommonTable.Name
	case source.Kind == plan.SourceFunction:
		name = source.Functions[0].Expr.Name
	}
	return name, columnNames
}

// writeRelationName qualifies the name in stored text and wherever a query of a WITH clause would hide it.
func (d *Deparser) writeRelationName(oid catalog.OID) {
	d.AddDependency(catalog.Dependency{OID: oid})
	relation := d.Names.Catalog.GetRelation(oid)
	header := relation.GetHeader()
	isVisible := !d.ForStorage && !slices.Contains(d.commonTableNames, header.Name) && d.Names.IsRelationVisible(relation)
	d.write(d.Names.Qualify(header.SchemaOID, header.Name, isVisible))
}

func (d *Deparser) writeSource(source *plan.Source) {
	switch {
	case source.Kind == plan.SourceJoin:
		d.writeJoin(source)
		return
	case source.Table != nil:
		d.writeRelationName(source.Table.OID)
	case source.CommonTable != nil:
		d.writeIdentifier(source.CommonTable.Name)
	case source.Kind == plan.SourceFunction:
		d.writeIf(source.Lateral || !source.OuterColumns.IsEmpty() && d.depth == 1, "LATERAL ")
		d.writeTableFunctions(source)
	default:
		d.writeIf(source.Lateral, "LATERAL ")
		d.write("(")
		d.writeQuery(source.Query, resultNames{areVisible: true})
		d.write(")")
	}
	printed := d.sources[source]
	d.writeIf(printed.needsAlias, " ", types.QuoteIdentifier(printed.name))
	if len(source.Functions) == 1 && !source.Ordinality && hasColumnDefinitions(source.Functions[0]) {
		d.writeColumnDefinitions(source.Functions[0], func(id plan.ColumnID) string { return d.getColumn(id).name })
	} else if printed.needsColumnAliases && len(printed.columnNames) > 0 {
		d.writeIdentifierList(printed.columnNames)
	}
}

// hasColumnDefinitions reports whether the columns of function come from a column definition list.
func hasColumnDefinitions(function plan.TableFunction) bool {
	call := function.Expr
	if call.Kind != plan.ExprCall || !call.Type.Is(types.AnyRecord) || len(call.Call.Function.Columns) > 0 {
		return false
	}
	// A polymorphic function takes its columns from its first argument, if that has any.
	return call.Call.Function.Result.Is(types.AnyRecord) ||
		len(call.Args) > 0 && call.Args[0].Type.Is(types.AnyRecord) && call.Args[0].Type.Fields == nil
}

func (d *Deparser) writeColumnDefinitions(function plan.TableFunction, getName func(plan.ColumnID) string) {
	d.write("(")
	writeList(d, function.Columns, func(id plan.ColumnID) {
		d.write(types.QuoteIdentifier(getName(id)), " ")
		columnType := d.Registers[id].Type
		d.writeTypeName(columnType)
		if columnType.GetCollation() != columnType.GetDeclaredCollation() {
			d.write(" COLLATE ", types.QuoteIdentifier(columnType.GetCollation().String()))
		}
	})
	d.write(")")
}

func (d *Deparser) writeTableFunctions(source *plan.Source) {
	needsRowsFrom := len(source.Functions) > 1 || source.Ordinality && hasColumnDefinitions(source.Functions[0])
	d.writeIf(needsRowsFrom, "ROWS FROM(")
	writeList(d, source.Functions, func(function plan.TableFunction) {
		if expr := function.Expr; expr.Kind == plan.ExprCall || expr.Kind == plan.ExprCoalesce || expr.Keyword != "" {
			d.writeArgument(expr)
		} else {
			d.write("CAST(", d.FormatExpr(expr), " AS ")
			d.writeTypeName(expr.Type)
			d.write(")")
		}
		// The column aliases of a function that returns a table's rows are positional.
		table := d.Names.Catalog.GetTable(catalog.GetDefiningOID(function.Expr.Type))
		if table != nil && function.ExpandsRecord && d.getNamedRowTable(source) == nil {
			for i := range table.Columns {
				d.AddDependency(catalog.Dependency{OID: table.OID, ColumnID: table.Columns[i].ID})
			}
		}
		if needsRowsFrom && hasColumnDefinitions(function) {
			d.write(" AS ")
			// The function reads these names. The aliases follow the closing parenthesis.
			d.writeColumnDefinitions(function, func(id plan.ColumnID) string { return function.Definitions[slices.Index(function.Columns, id)].Name })
		}
	})
	d.writeIf(needsRowsFrom, ")")
	d.writeIf(source.Ordinality, " WITH ORDINALITY")
}

// writeJoin omits the alias of a join, because references to its columns are bound to those of its inputs.
func (d *Deparser) writeJoin(join *plan.Source) {
	if join.Implicit {
		d.writeSource(join.Left)
		d.write(",")
		d.startClause(itemIndentation, "")
		d.writeSource(join.Right)
		return
	}
	keywords := [...]string{plan.JoinInner: " JOIN ", plan.JoinLeft: " LEFT JOIN ", plan.JoinRight: " RIGHT JOIN ", plan.JoinFull: " FULL JOIN "}[join.JoinKind]
	if join.JoinKind == plan.JoinInner && join.Condition == nil {
		keywords = " CROSS JOIN "
	}
	isRightNested := d.Pretty && join.Right.Kind == plan.SourceJoin
	d.writeIf(!d.Pretty, "(")
	d.writeSource(join.Left)
	d.startClause(itemIndentation, keywords)
	d.writeIf(isRightNested, "(")
	d.writeSource(join.Right)
	d.writeIf(isRightNested, ")")
	switch {
	case d.canWriteUsing(join):
		d.FormatExpr(join.Condition) // Records the dependencies on the compared columns.
		d.write(" USING ")
		d.writeIdentifierList(join.Using)
	case join.Condition != nil:
		d.write(" ON ")
		d.writeIf(!d.Pretty, "(")
		d.writeExpr(join.Condition, false)
		d.writeIf(!d.Pretty, ")")
	case join.JoinKind != plan.JoinInner:
		d.write(" ON TRUE")
	}
	d.writeIf(!d.Pretty, ")")
}

// canWriteUsing reports whether the join has a USING list whose columns still have those names.
func (d *Deparser) canWriteUsing(join *plan.Source) bool {
	// In stored text, a column that is added to one table of a nested join could make the list ambiguous.
	if len(join.Using) == 0 || d.ForStorage && (join.Left.Kind == plan.SourceJoin || join.Right.Kind == plan.SourceJoin) {
		return false
	}
	for i, equality := range plan.SplitConjunction(join.Condition) {
		if equality.Contains(func(e *plan.Expr) bool {
			return e.Kind == plan.ExprColumn && d.getColumn(e.Column).name != join.Using[i]
		}) {
			return false
		}
	}
	return true
}
