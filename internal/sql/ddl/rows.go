package ddl

import (
	"fmt"
	"strings"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// lockTables waits for the tables' writers and makes later ones wait, so that a scan of them can validate at commit.
// Storage that this transaction has allocated has no other
// writers.
func (e *executor) lockTables(definitions ...*catalog.Table) error {
	var spans []keys.Span
	for _, definition := range definitions {
		if err := e.prepareChange(definition.OID); err != nil {
			return err
		}
		for _, index := range definition.ListStoredIndexes() {
			if definition.IsLockedByWriters(index) && e.committed.HasAllocatedIndexID(index.ID) && !e.lockedIndexes[index.ID] {
				spans, e.lockedIndexes[index.ID] = append(spans, keys.MakeIndexSpan(index.ID)), true
			}
		}
	}
	if len(spans) == 0 {
		return nil
	}
	if definitions[0].OID == e.alteredTableOID {
		// This keeps the order of writeChanges.
		if err := e.host.ExcludeReaders([]catalog.OID{e.alteredTableOID}, e.Catalog, e.Catalog); err != nil {
			return err
		}
	}
	return e.Txn.LockSpans(e.StatementContext, spans, kv.ExcludeWriters, false)
}

// scanTable locks a table and visits its rows. It then verifies the uniqueness conditions that visit has added.
func (e *executor) scanTable(definition *catalog.Table, visit func(rowKey []byte, row []types.Datum) error) error {
	return e.scanColumns(definition, nil, visit)
}

// scanColumns is scanTable with the positions of table.Scan.
func (e *executor) scanColumns(definition *catalog.Table, positions []int, visit func(rowKey []byte, row []types.Datum) error) error {
	if err := e.lockTables(definition); err != nil || definition.Primary == nil {
		return err
	}
	if err := e.Catalog.CheckOwnRows(definition); err != nil {
		return err
	}
	if err := table.Scan(e.StatementContext, e.Txn, e.Meter, definition, positions, visit); err != nil {
		return err
	}
	return e.Txn.Check(e.StatementContext)
}

func (e *executor) newReporter(definition *catalog.Table) table.Reporter {
	return table.Reporter{Table: definition, SchemaName: e.Catalog.GetSchemaName(definition), Viewer: e.GetViewer()}
}

// writeRows saves the table and calls write with the saved definition and a writer of it.
func (t *tableEditor) writeRows(write func(saved *catalog.Table, writer *table.Writer) error) error {
	if err := t.save(); err != nil {
		return err
	}
	compiled := &evaluators{executor: t.executor, table: t.getSaved()}
	defer compiled.close()
	writer, err := table.NewWriter(table.WriterOptions{
		Reporter: t.newReporter(compiled.table), Compile: compiled.compileIndexText, IsBuildingIndexes: true})
	if err != nil {
		return err
	}
	writer.SetSession(t.GetViewer(), t.Meter)
	return write(compiled.table, writer)
}

// validateIndexExpressions saves the table and evaluates the expressions of a new index without entries for each row.
func (t *tableEditor) validateIndexExpressions(index *catalog.Index) error {
	if t.isNew || !index.HasExpressions() {
		return nil
	}
	return t.writeRows(func(saved *catalog.Table, writer *table.Writer) error {
		return t.scanTable(saved, func(_ []byte, row []types.Datum) error { return writer.EvaluateIndexExpressions(row) })
	})
}

// dropStorage reclaims the rows and index entries of a table after the commit.
func (e *executor) dropStorage(definition *catalog.Table) {
	for _, index := range definition.ListStoredIndexes() {
		e.dropIndexStorage(index)
	}
}

func (e *executor) dropIndexStorage(index *catalog.Index) {
	for _, id := range index.ListIDs() {
		e.dropIndexID(id)
	}
}

// dropIndexID reclaims the keys of id after the commit. Those of a shared ID stay, since they can be the rows of a table.
func (e *executor) dropIndexID(id catalog.IndexID) {
	if !e.Catalog.MayShareIndexID(id) {
		e.Txn.DropSpan(keys.MakeIndexSpan(id))
	}
}

// replaceStorage empties the table by giving every stored index a new ID, and saves it. The caller drops the old spans.
func (t *tableEditor) replaceStorage() error {
	for _, index := range t.table.ListStoredIndexes() {
		if err := t.allocateIndexStorage(index, index.EntryListID != 0); err != nil {
			return err
		}
	}
	for i := range t.table.Columns {
		t.table.Columns[i].MissingValue = types.Null
	}
	return t.save()
}

// rebuild streams the rows of old, an earlier definition of the table, into new storage for the edited definition.
// transforms computes columns from an old row; every other column keeps its value.
func (t *tableEditor) rebuild(old *catalog.Table, transforms map[catalog.ColumnID]table.Expression) error {
	if t.isNew || old.Primary == nil {
		return t.save()
	}
	if err := t.copyRows(old, transforms); err != nil {
		return err
	}
	t.dropStorage(old)
	for _, index := range t.table.Indexes {
		if err := t.validateKeys(index); err != nil {
			return err
		}
	}
	return nil
}

func (t *tableEditor) copyRows(old *catalog.Table, transforms map[catalog.ColumnID]table.Expression) error {
	if err := t.replaceStorage(); err != nil {
		return err
	}
	t.RewrittenTableOID = old.OID
	defer func() { t.RewrittenTableOID = 0 }()
	return t.writeRows(func(saved *catalog.Table, writer *table.Writer) error {
		sources := listColumnSources(old, saved, transforms)
		row := make([]types.Datum, len(saved.Columns))
		return t.scanTable(old, func(_ []byte, oldRow []types.Datum) (err error) {
			for position, source := range sources {
				if row[position], err = source(oldRow); err != nil {
					return err
				}
				if column := &saved.Columns[position]; column.NotNull && row[position].IsNull() {
					return t.newNullValuesError(column)
				}
			}
			_, err = writer.InsertRow(t.StatementContext, t.Txn, row)
			return err
		})
	})
}

// listColumnSources returns, for each column of current, the function that computes it from a row of old.
func listColumnSources(old, current *catalog.Table, transforms map[catalog.ColumnID]table.Expression) []table.Expression {
	sources := make([]table.Expression, len(current.Columns))
	for position, column := range current.Columns {
		if sources[position] = transforms[column.ID]; sources[position] == nil {
			oldPosition := old.FindColumnByID(column.ID)
			sources[position] = func(row []types.Datum) (types.Datum, error) { return row[oldPosition], nil }
		}
	}
	return sources
}

func (t *tableEditor) newNullValuesError(column *catalog.Column) error {
	violation := sqlstate.Errorf(sqlstate.NotNullViolation, `column "%s" of relation "%s" contains null values`, column.Name, t.table.Name)
	violation.Schema, violation.Table, violation.Column = t.Catalog.GetSchemaName(t.table), t.table.Name, column.Name
	return violation
}

// validateNotNull saves the table and checks that no row has NULL in column.
func (t *tableEditor) validateNotNull(column *catalog.Column) error {
	if err := t.save(); err != nil {
		return err
	}
	position := t.table.FindColumnByID(column.ID)
	return t.scanColumns(t.getSaved(), []int{position}, func(_ []byte, row []types.Datum) error {
		if row[position].IsNull() {
			return t.newNullValuesError(column)
		}
		return nil
	})
}

// validateCheck checks the rows of the saved table against check.
func (t *tableEditor) validateCheck(check *catalog.Check) error {
	if t.isNew {
		return nil
	}
	compiled := &evaluators{executor: t.executor, table: t.getSaved()}
	defer compiled.close()
	condition, err := compiled.compileText(check.Expression)
	if err != nil {
		return err
	}
	if t.table.Kind == catalog.KindDomain {
		return t.validateDomain(sqlstate.CheckViolation, "values that violate the new constraint", condition)
	}
	return t.scanTable(compiled.table, func(_ []byte, row []types.Datum) error {
		result, err := condition(row)
		if err != nil || result.IsNull() || result.GetBool() {
			return err
		}
		violation := sqlstate.Errorf(sqlstate.CheckViolation,
			`check constraint "%s" of relation "%s" is violated by some row`, check.Name, t.table.Name)
		violation.Schema, violation.Table, violation.Constraint = t.Catalog.GetSchemaName(t.table), t.table.Name, check.Name
		return violation
	})
}

// validateKeys searches the saved table for the conflicts that the index of a deferrable or exclusion constraint accepts.
func (t *tableEditor) validateKeys(index *catalog.Index) error {
	if index.Constraint == catalog.ConstraintExclusion {
		return t.validateExclusion(index)
	}
	if t.isNew || !index.Deferrable {
		return nil
	}
	saved := t.getSaved()
	columns := saved.GetColumnNames(index.GetKeyColumnIDs())
	for i, name := range columns {
		columns[i] = types.QuoteIdentifier(name)
	}
	query := fmt.Sprintf("SELECT %[1]s FROM %[2]s WHERE %[3]t OR num_nulls(%[1]s) = 0 GROUP BY %[1]s HAVING count(*) > 1",
		strings.Join(columns, ", "), t.quoteRelationName(saved), index.NullsNotDistinct)
	return t.runText(query, func(values []types.Datum) error {
		reporter := t.newReporter(saved)
		return reporter.NewIndexBuildViolation(saved.GetIndex(index.OID), values)
	})
}
