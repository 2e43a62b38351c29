package deparse

import (
	"bytes"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// Deparser prints bound, unplanned expressions and queries as PostgreSQL's pg_get_expr and pg_get_viewdef do.
// It takes the names of objects from Names by OID, so that can be a later catalog than the one of the binding.
type Deparser struct {
	Names     catalog.Names
	Registers []plan.Column
	// Settings, which may be nil, selects the output format of constants.
	Settings *types.Settings
	// Pretty omits the parentheses that precedence makes unnecessary.
	Pretty bool
	// ForStorage prints stored text, which binds to the same tree again: it omits implicit casts and indentation, and
	// qualifies every relation and every column of a query.
	ForStorage bool
	// Function, if set, names the parameters.
	Function *catalog.Function
	// QualifyColumns prefixes the columns of an expression outside any query with their relation.
	QualifyColumns bool
	// NormalizeLiteral, if set, returns the canonical text of a literal whose input depends on the session.
	NormalizeLiteral func(text string, literalType *types.Type) string
	// FormatSubquery, if set, returns the text of a subquery expression.
	FormatSubquery func(*plan.Subquery) string

	// Dependencies receives the user's objects and columns that the printed text names.
	Dependencies []catalog.Dependency
	// UsedRelations receives the names of the relations whose columns the printed text references.
	UsedRelations []string

	output       []byte
	indentation  int
	isSingleLine bool
	columns      map[plan.ColumnID]printedColumn
	sources      map[*plan.Source]printedSource
	// relationNames are the names that the current and the enclosing query levels have taken.
	relationNames    []string
	commonTableNames []string // The names of the WITH queries in scope.
	depth            int      // The number of enclosing queries.
	// err is the first reason why the text would not bind to the same tree.
	err error
}

// printedColumn is how a register is referenced.
type printedColumn struct {
	relation, name string
	origin         catalog.Dependency // The table column, if any.
	isAmbiguous    bool               // Another column of the relation has the same name.
}

// The widths of PostgreSQL's layout.
const (
	clauseIndentation = 8
	itemIndentation   = 4
	maxIndentation    = 40
)

// DeclareInputs names the Inputs of a standalone expression, which was bound at site.
func (d *Deparser) DeclareInputs(site binder.ExpressionSite, inputs []plan.ColumnID) {
	if site.Table == nil {
		return
	}
	table := d.getCurrentTable(site.Table)
	d.relationNames = slices.Clone(site.Aliases)
	if d.QualifyColumns = len(site.Aliases) > 0; !d.QualifyColumns {
		d.relationNames = []string{table.Name}
	}
	for i, id := range inputs {
		columnID := site.Table.Columns[i%len(site.Table.Columns)].ID
		d.declareColumn(id, printedColumn{
			relation: d.relationNames[i/len(site.Table.Columns)], name: table.GetColumn(columnID).Name, origin: catalog.Dependency{OID: table.OID, ColumnID: columnID}})
	}
}

func (d *Deparser) declareColumn(id plan.ColumnID, column printedColumn) {
	if d.columns == nil {
		d.columns = map[plan.ColumnID]printedColumn{}
	}
	d.columns[id] = column
}

func (d *Deparser) getColumn(id plan.ColumnID) printedColumn {
	if column, ok := d.columns[id]; ok {
		return column
	}
	return printedColumn{relation: d.Registers[id].Relation, name: d.Registers[id].Name}
}

// getCurrentTable returns the definition of table in d.Names.
func (d *Deparser) getCurrentTable(table *catalog.Table) *catalog.Table {
	if current := d.Names.Catalog.GetTable(table.OID); current != nil {
		return current
	}
	return table
}

// FormatExpr returns the text of an expression, without a cast at its root that is implicit.
func (d *Deparser) FormatExpr(expr *plan.Expr) string {
	return d.capture(func() { d.writeExpr(expr, false) })
}

// FormatQuery returns the text of a SELECT. columnNames, if not nil, replaces the names of its result columns.
func (d *Deparser) FormatQuery(query *plan.Query, columnNames []string) string {
	return d.capture(func() { d.writeQuery(query, resultNames{names: columnNames, areVisible: true}) })
}

// capture returns what write prints, instead of appending it to the output.
func (d *Deparser) capture(write func()) string {
	enclosing := d.output
	d.output = nil
	write()
	text := string(d.output)
	d.output = enclosing
	return text
}

// AddDependency records a reference to an object, unless that is built in.
func (d *Deparser) AddDependency(dependency catalog.Dependency) {
	if dependency.OID >= catalog.FirstUserOID && !slices.Contains(d.Dependencies, dependency) {
		d.Dependencies = append(d.Dependencies, dependency)
	}
}

func (d *Deparser) write(texts ...string) {
	for _, text := range texts {
		d.output = append(d.output, text...)
	}
}

func (d *Deparser) writeIf(condition bool, texts ...string) {
	if condition {
		d.write(texts...)
	}
}

func writeList[T any](d *Deparser, items []T, writeItem func(T)) {
	for i, item := range items {
		d.writeIf(i > 0, ", ")
		writeItem(item)
	}
}

func (d *Deparser) writeIdentifier(name string) { d.write(types.QuoteIdentifier(name)) }

func (d *Deparser) writeIdentifierList(names []string) {
	d.write("(")
	writeList(d, names, d.writeIdentifier)
	d.write(")")
}

func (d *Deparser) writeTypeName(t *types.Type) {
	d.AddDependency(catalog.Dependency{OID: catalog.GetDefiningOID(t)})
	if name := d.Names.FormatType(t); t.Typmod == types.NoTypmod && name == "character" {
		d.write("bpchar")
	} else {
		d.write(name)
	}
}

func (d *Deparser) writeTypeLabel(t *types.Type) {
	d.write("::")
	d.writeTypeName(t)
}

func (d *Deparser) trimSpaces() { d.output = bytes.TrimRight(d.output, " ") }

// startLine writes text on a new line, at the current indentation plus offset.
func (d *Deparser) startLine(offset int, text string) {
	d.trimSpaces()
	if d.ForStorage || d.isSingleLine || d.FormatSubquery != nil {
		d.writeIf(len(d.output) > 0 && !bytes.HasSuffix(d.output, []byte("(")) && text != "" && text[0] != ' ' || text == "", " ")
		d.write(text)
		return
	}
	width := max(d.indentation, 0)
	if width >= maxIndentation {
		width = (maxIndentation + (width-maxIndentation)/itemIndentation) % maxIndentation
	}
	d.output = append(append(d.output, '\n'), bytes.Repeat([]byte(" "), width+offset)...)
	d.write(text)
}

// startClause is startLine at the indentation of the enclosing query.
func (d *Deparser) startClause(offset int, text string) {
	d.indentation -= clauseIndentation
	d.startLine(offset, text)
	d.indentation += clauseIndentation
}

// SuggestColumnName returns the name that an expression gives to a column, or an empty string if it suggests none.
func SuggestColumnName(node *pg.Node) string {
	name, _ := binder.FindColumnName(node)
	return name
}
