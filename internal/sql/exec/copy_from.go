package exec

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/copyformat"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxContextLength is the number of bytes of input that an error's context shows.
const maxContextLength = 100

// copyInput converts the input of COPY FROM to rows, and inserts them.
type copyInput struct {
	environment *Environment
	format      *copyformat.Options
	definition  *catalog.Table
	// positions, names, isForcedNotNull and isForcedNull parallel the fields of a row.
	positions                     []int
	names                         []string
	isForcedNotNull, isForcedNull []bool
	filter                        *Evaluator // The WHERE clause, or nil.

	reader *copyformat.Reader
	writer *tableWriter
	// lines has the origin of each row of the current batch.
	lines           []copyLine
	skippedRowCount int
}

type copyLine struct {
	number int
	text   []byte // Nil if unknown.
}

func copyFrom(environment *Environment, options plan.Options, statement *pg.CopyStmt, format *copyformat.Options,
	checkInput func(CopyInput) error,
) (result CopyResult, err error) {
	input := &copyInput{environment: environment, format: format}
	target, err := input.bind(options, statement)
	if err != nil {
		return result, err
	}
	if err := options.Catalog.CheckOwnStorage(target.ListTables()); err != nil {
		return result, err
	}
	if statement.WhereClause != nil {
		site := binder.ExpressionSite{Clause: "COPY FROM WHERE conditions", Table: input.definition, Type: types.Bool}
		condition, err := binder.BindExpression(options, site, statement.WhereClause)
		if err != nil {
			return result, err
		}
		for position, column := range input.definition.Columns {
			if column.Generated != "" && condition.Root.CollectColumns().Contains(condition.Inputs[position]) {
				return result, sqlstate.Errorf(sqlstate.InvalidColumnReference, "generated columns are not supported in COPY FROM WHERE conditions").
					WithDetail(`Column "%s" is a generated column.`, column.Name)
			}
		}
		input.filter = NewEvaluator(environment, condition)
		defer input.filter.Close()
	}
	var queue mutationQueue
	defer queue.reset()
	if input.writer, err = queue.getWriter(environment, target); err != nil {
		return result, err
	}
	// STABLE functions and triggers do not see the copied rows.
	defer environment.Triggers.SwapStableSavepoint(environment.Triggers.SwapStableSavepoint(environment.Txn.Savepoint()))
	input.writer.isIsolated = !target.RunsUserCode(catalog.TriggerOnInsert) && input.filter == nil
	if err := lockCopyTarget(environment, target); err != nil {
		return result, err
	}
	isBinary, fields := format.Format == copyformat.Binary, listCopyFields(input.definition, input.positions)
	if err := checkInput(CopyInput{Table: input.definition, Fields: fields, IsBinary: isBinary, HasColumnList: len(statement.Attlist) > 0}); err != nil {
		return result, err
	}
	source, err := environment.CopyStream.BeginCopyIn(isBinary, len(input.positions))
	if err != nil {
		return result, err
	}
	input.reader = copyformat.NewReader(format, source, environment.Meter)
	defer input.reader.Close()
	if result.RowCount, err = input.insertRows(); err != nil {
		return result, err
	}
	return result, queue.finish()
}

// lockCopyTarget precedes the stream, after which the statement cannot be restarted. It finds an outdated schema, and makes
// the DDL that would fail the commit wait.
func lockCopyTarget(environment *Environment, target *plan.WritableTable) error {
	if environment.CatalogObserver != nil {
		environment.CatalogObserver.ReadTables(target.ListTables())
	}
	if primary := target.Table.Primary; primary != nil {
		if err := environment.Txn.LockSpans(environment.StatementContext, []keys.Span{keys.MakeIndexSpan(primary.ID)}, kv.RowExclusive, false); err != nil {
			return err
		}
	}
	return environment.Txn.Check(environment.StatementContext)
}

func (c *copyInput) bind(options plan.Options, statement *pg.CopyStmt) (target *plan.WritableTable, err error) {
	if c.definition, c.positions, err = resolveCopyTarget(options, statement); err != nil {
		return nil, err
	}
	if c.definition.Kind == catalog.KindView && !c.definition.HasInsteadOfTrigger(catalog.TriggerOnInsert) {
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, `cannot copy to view "%s"`, c.definition.Name).
			WithHint("To enable copying to a view, provide an INSTEAD OF INSERT trigger.")
	}
	if err := cmp.Or(binder.CheckWritable(c.definition), c.checkAccess()); err != nil {
		return nil, err
	}
	for _, position := range c.positions {
		c.names = append(c.names, c.definition.Columns[position].Name)
	}
	if c.isForcedNotNull, err = resolveColumnSet("FORCE_NOT_NULL", c.format.ForceNotNull, c.names); err != nil {
		return nil, err
	}
	if c.isForcedNull, err = resolveColumnSet("FORCE_NULL", c.format.ForceNull, c.names); err != nil {
		return nil, err
	}
	positionsWithoutDefault := c.positions
	if c.format.Default != nil {
		positionsWithoutDefault = nil
	}
	return binder.BindInsertTarget(options, c.definition, binder.ListOtherPositions(c.definition, positionsWithoutDefault))
}

func (c *copyInput) insertRows() (rowCount int64, err error) {
	if err := c.writer.startEvent(catalog.TriggerOnInsert, nil); err != nil {
		return 0, err
	}
	if err := c.readHeader(); err != nil {
		return 0, c.addContext(err, c.getCurrentLine())
	}
	var batch insertBatch
	for defaultPositions := binder.ListOtherPositions(c.definition, c.positions); !batch.isLast; {
		c.lines = c.lines[:0]
		if err := batch.fill(c.writer, defaultPositions, false, c.readRow); err != nil {
			return 0, err
		}
		for ordinal := range batch.rowCount {
			isInserted, err := c.insertRow(batch.getRow(ordinal))
			if err != nil {
				return 0, c.addContext(err, c.lines[ordinal])
			}
			if isInserted {
				rowCount++
			}
		}
	}
	if c.skippedRowCount == 1 {
		c.notify("1 row was skipped due to data type incompatibility")
	} else if c.skippedRowCount > 1 {
		c.notify("%d rows were skipped due to data type incompatibility", c.skippedRowCount)
	}
	return rowCount, c.writer.endEvent(catalog.TriggerOnInsert, nil)
}

func (c *copyInput) insertRow(row []types.Datum) (bool, error) {
	if c.filter != nil {
		if isSelected, err := c.filter.Evaluate(row); err != nil || !isSelected.GetBool() {
			return false, err
		}
	}
	// Unlike INSERT, COPY counts a row for which an INSTEAD OF trigger returns NULL.
	isInserted, err := c.writer.insertRow(row)
	return isInserted || c.definition.Kind == catalog.KindView, err
}

func (c *copyInput) notify(format string, args ...any) {
	notice := sqlstate.Errorf(sqlstate.SuccessfulCompletion, format, args...)
	notice.Severity = "NOTICE"
	c.environment.SendNotice(notice)
}

func (c *copyInput) readHeader() error {
	if c.format.Header == copyformat.HeaderNone {
		return nil
	}
	var fields []copyformat.Field
	var err error
	if c.format.Header == copyformat.HeaderMatch {
		fields, err = c.reader.ReadRow()
	} else {
		err = c.reader.SkipLine()
	}
	if errors.Is(err, io.EOF) {
		fields, err = nil, nil
	}
	if err != nil || c.format.Header != copyformat.HeaderMatch {
		return err
	}
	if len(fields) != len(c.names) {
		return sqlstate.Errorf(sqlstate.BadCopyFileFormat, "wrong number of fields in header line: got %d, expected %d", len(fields), len(c.names))
	}
	for i, field := range fields {
		if string(field.Data) != c.names[i] {
			return sqlstate.Errorf(sqlstate.BadCopyFileFormat, `column name mismatch in header line field %d: got "%s", expected "%s"`,
				i+1, field.Data, c.names[i])
		}
	}
	return nil
}

func (c *copyInput) readRow(row []types.Datum) (bool, error) {
	for {
		fields, err := c.reader.ReadRow()
		if errors.Is(err, io.EOF) {
			return false, nil
		}
		if err == nil {
			err = c.environment.Meter.Step(len(fields))
		}
		if err != nil {
			return false, c.addContext(err, c.getCurrentLine())
		}
		if isValid, err := c.convertFields(fields, row); isValid || err != nil {
			c.lines = append(c.lines, c.getCurrentLine())
			return isValid, err
		}
		c.skippedRowCount++
	}
}

// convertFields returns false for a row that ON_ERROR skips.
func (c *copyInput) convertFields(fields []copyformat.Field, row []types.Datum) (isValid bool, err error) {
	isBinary, columnCount := c.format.Format == copyformat.Binary, len(c.positions)
	if isBinary && len(fields) != columnCount {
		return false, c.newLineError("row field count is %d, expected %d", len(fields), columnCount)
	}
	if len(fields) > columnCount && (columnCount > 0 || len(c.reader.GetLine()) > 0) {
		return false, c.newLineError("extra data after last expected column")
	}
	for i, position := range c.positions {
		if i == len(fields) {
			return false, c.newLineError(`missing data for column "%s"`, c.names[i])
		}
		switch field := fields[i]; {
		case field.Kind == copyformat.FieldDefault && c.writer.target.Defaults[position] == nil:
			return false, c.addContext(sqlstate.Errorf(sqlstate.BadCopyFileFormat, "unexpected default marker in COPY data").
				WithDetail(`Column "%s" has no default value.`, c.names[i]), c.getCurrentLine())
		case field.Kind == copyformat.FieldDefault:
			if err := c.writer.fillDefaults(row, position); err != nil {
				return false, err
			}
		case field.Kind == copyformat.FieldNull && !c.isForcedNotNull[i],
			field.Kind == copyformat.FieldValue && c.isForcedNull[i] && string(field.Data) == c.format.Null:
			row[position] = types.Null
		default:
			if row[position], err = c.parseValue(c.definition.Columns[position].Type, field.Data); err != nil {
				return false, c.handleInvalidValue(err, c.names[i], field.Data)
			}
		}
		// A domain's constraints are part of its input function, so ON_ERROR applies to them.
		if columnType := c.definition.Columns[position].Type; c.format.IgnoresErrors && columnType.ContainsDomain && fields[i].Kind != copyformat.FieldDefault {
			err := CheckDomains(c.environment, columnType, row[position])
			if sqlstate.HasCode(err, sqlstate.NotNullViolation) || sqlstate.HasCode(err, sqlstate.CheckViolation) {
				return false, c.handleInvalidValue(err, c.names[i], fields[i].Data)
			} else if err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

func (c *copyInput) parseValue(columnType *types.Type, data []byte) (value types.Datum, err error) {
	if c.format.Format == copyformat.Binary {
		value, err = columnType.ParseBinary(data)
	} else {
		value, err = columnType.ParseText(&c.environment.Settings, types.NewBytes(data).GetText())
	}
	if err != nil || columnType.Typmod == types.NoTypmod {
		return value, err
	}
	return columnType.ApplyTypmod(value, false)
}

// handleInvalidValue returns nil if ON_ERROR skips the row.
func (c *copyInput) handleInvalidValue(err error, columnName string, data []byte) error {
	lineNumber := c.reader.GetLineNumber()
	switch {
	case sqlstate.HasCode(err, sqlstate.CharacterNotInRepertoire):
		return c.addContext(err, copyLine{number: lineNumber})
	case !c.format.IgnoresErrors:
		location := fmt.Sprintf("line %d, column %s", lineNumber, columnName)
		if c.format.Format == copyformat.Binary {
			data = nil
		}
		return c.addLocation(err, location, data)
	case c.format.IsVerbose:
		c.notify(`skipping row due to data type incompatibility at line %d for column "%s": "%s"`, lineNumber, columnName, abbreviateInput(data))
	}
	return nil
}

func (c *copyInput) getCurrentLine() copyLine {
	return copyLine{c.reader.GetLineNumber(), c.reader.GetLine()}
}

func (c *copyInput) newLineError(format string, args ...any) error {
	return c.addContext(sqlstate.Errorf(sqlstate.BadCopyFileFormat, format, args...), c.getCurrentLine())
}

// addContext names the line in err. A unique or foreign key violation gets none, because a later row may report it.
func (c *copyInput) addContext(err error, line copyLine) error {
	if sqlstate.HasCode(err, sqlstate.UniqueViolation) || sqlstate.HasCode(err, sqlstate.ForeignKeyViolation) {
		return err
	}
	return c.addLocation(err, fmt.Sprintf("line %d", line.number), line.text)
}

func (c *copyInput) addLocation(err error, location string, data []byte) error {
	if data != nil {
		location += `: "` + abbreviateInput(data) + `"`
	}
	return AddErrorContext(err, "COPY "+c.definition.Name+", "+location)
}

func abbreviateInput(data []byte) string {
	text := table.AbbreviateText(types.NewBytes(data).GetText(), maxContextLength)
	return strings.ReplaceAll(strings.ToValidUTF8(text, "?"), "\x00", "?")
}

// AddErrorContext returns err with one more line of context, if it is an error for the client.
func AddErrorContext(err error, line string) error {
	sqlError, isSQLError := errors.AsType[*sqlstate.Error](err)
	if !isSQLError {
		return err
	}
	extended := *sqlError
	if extended.Where != "" {
		extended.Where += "\n"
	}
	extended.Where += line
	return &extended
}
