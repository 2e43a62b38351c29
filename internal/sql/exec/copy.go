package exec

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/copyformat"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// CopyResult is the outcome of COPY.
type CopyResult struct {
	RowCount int64
	// Tables is as plan.Binding.Tables.
	Tables []*catalog.Table
}

// CopyInput is how COPY FROM will decode the client's data.
type CopyInput struct {
	Table                   *catalog.Table
	Fields                  []CopyField
	IsBinary, HasColumnList bool
}

// Copy executes COPY FROM STDIN or COPY TO STDOUT over environment.CopyStream. The former calls checkInput under the lock of its
// table, before it reads any data.
func Copy(environment *Environment, options plan.Options, statement *pg.CopyStmt, checkInput func(CopyInput) error) (CopyResult, error) {
	if statement.Filename != "" || statement.IsProgram {
		return CopyResult{}, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to COPY to or from a file or an external program").
			WithHint("Anyone can COPY to stdout or from stdin. psql's \\copy command also works for anyone.")
	}
	format, err := copyformat.ParseOptions(statement.Options, statement.IsFrom)
	if err != nil {
		return CopyResult{}, err
	}
	if statement.IsFrom {
		return copyFrom(environment, options, statement, format, checkInput)
	}
	return copyTo(environment, options, statement, format)
}

// resolveCopyTarget returns the table of statement and the positions of the columns that it copies.
func resolveCopyTarget(options plan.Options, statement *pg.CopyStmt) (*catalog.Table, []int, error) {
	definition, err := options.Catalog.ResolveTable(options.SearchPath, statement.Relation.Schemaname, statement.Relation.Relname)
	if err != nil {
		return nil, nil, err
	}
	if len(statement.Attlist) == 0 {
		return definition, listDefaultCopyPositions(definition), nil
	}
	var positions []int
	for _, name := range catalog.GetStrings(statement.Attlist) {
		switch position := definition.FindColumn(name); {
		case position < 0:
			return nil, nil, sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, definition.Name)
		case definition.Columns[position].Generated != "":
			return nil, nil, sqlstate.Errorf(sqlstate.InvalidColumnReference, `column "%s" is a generated column`, name).
				WithDetail("Generated columns cannot be used in COPY.")
		case slices.Contains(positions, position):
			return nil, nil, sqlstate.Errorf(sqlstate.DuplicateColumn, `column "%s" specified more than once`, name)
		default:
			positions = append(positions, position)
		}
	}
	return definition, positions, nil
}

func listDefaultCopyPositions(definition *catalog.Table) []int {
	return slices.DeleteFunc(binder.ListOtherPositions(definition, nil), func(position int) bool { return definition.Columns[position].Generated != "" })
}

// resolveColumnSet reports, for each of the copied columns, whether the named FORCE option applies to it.
func resolveColumnSet(option string, set copyformat.ColumnSet, columnNames []string) ([]bool, error) {
	isSelected := slices.Repeat([]bool{set.All}, len(columnNames))
	for _, name := range set.Names {
		ordinal := slices.Index(columnNames, name)
		if ordinal < 0 {
			return nil, sqlstate.Errorf(sqlstate.InvalidColumnReference, `%s column "%s" not referenced by COPY`, option, name)
		}
		isSelected[ordinal] = true
	}
	return isSelected, nil
}

// makeCopyQuery returns the query whose rows COPY TO writes.
func makeCopyQuery(options plan.Options, statement *pg.CopyStmt) (*pg.Node, error) {
	if statement.Query != nil {
		return statement.Query, nil
	}
	definition, positions, err := resolveCopyTarget(options, statement)
	if err != nil {
		return nil, err
	}
	if kind := map[catalog.TableKind]string{catalog.KindView: "view", catalog.KindMaterializedView: "materialized view"}[definition.Kind]; kind != "" {
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, `cannot copy from %s "%s"`, kind, definition.Name).
			WithHint("Try the COPY (SELECT ...) TO variant.")
	}
	query := &pg.SelectStmt{FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: statement.Relation}}}}
	for _, position := range positions {
		column := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(definition.Columns[position].Name)}, -1)
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(column, -1))
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, nil
}

func copyTo(environment *Environment, options plan.Options, statement *pg.CopyStmt, format *copyformat.Options) (CopyResult, error) {
	node, err := makeCopyQuery(options, statement)
	if err != nil {
		return CopyResult{}, err
	}
	query, err := Compile(options, node)
	if err != nil {
		return CopyResult{}, err
	}
	if !query.ReturnsRows {
		return CopyResult{}, sqlstate.Errorf(sqlstate.FeatureNotSupported, "COPY query must have a RETURNING clause")
	}
	cursor, err := query.Start(environment, nil)
	if err != nil {
		return CopyResult{}, err
	}
	defer cursor.Close()
	// The first row is read before the stream begins, so that the statement can still be restarted.
	row, err := cursor.Next()
	if err == nil {
		err = environment.Txn.Check(environment.StatementContext)
	}
	if err != nil {
		return CopyResult{}, err
	}
	output, err := beginCopyOutput(environment, format, query.Columns)
	result := CopyResult{Tables: query.Tables}
	for ; err == nil && row != nil; result.RowCount++ {
		if err = output.writeRow(row); err == nil {
			row, err = cursor.Next()
		}
	}
	if err != nil {
		return CopyResult{}, err
	}
	return result, output.writer.Finish()
}

// copyOutput formats the rows of COPY TO.
type copyOutput struct {
	environment *Environment
	writer      *copyformat.Writer
	isBinary    bool
	columns     []plan.Column
	isQuoted    []bool
	field       []byte
}

func beginCopyOutput(environment *Environment, format *copyformat.Options, columns []plan.Column) (*copyOutput, error) {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = column.Name
	}
	isQuoted, err := resolveColumnSet("FORCE_QUOTE", format.ForceQuote, names)
	if err != nil {
		return nil, err
	}
	isBinary := format.Format == copyformat.Binary
	destination, err := environment.CopyStream.BeginCopyOut(isBinary, len(columns))
	if err != nil {
		return nil, err
	}
	writer := copyformat.NewWriter(format, destination, len(columns))
	if format.Header != copyformat.HeaderNone {
		for _, name := range names {
			writer.AddField([]byte(name), false)
		}
		err = writer.EndRow()
	}
	return &copyOutput{environment: environment, writer: writer, isBinary: isBinary, columns: columns, isQuoted: isQuoted}, err
}

func (o *copyOutput) writeRow(row []types.Datum) error {
	size := 0
	for i, value := range row {
		switch columnType := o.columns[i].Type; {
		case value.IsNull():
			o.writer.AddNull()
			continue
		case o.isBinary:
			o.field = columnType.AppendBinary(o.field[:0], value)
		default:
			o.field = columnType.AppendText(&o.environment.Settings, o.field[:0], value)
		}
		o.writer.AddField(o.field, o.isQuoted[i])
		size += len(o.field)
	}
	// Each field is also escaped.
	if err := o.environment.Meter.Step(GetOutputStepCount(len(row), 2*size)); err != nil {
		return err
	}
	return o.writer.EndRow()
}
