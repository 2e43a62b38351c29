package plpgsql

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A plan or a frame can outlive a schema change of its transaction, and then holds values of an earlier version of a row type.

// findCurrentType returns the version of t in current, or t itself if it is built in or has been dropped.
func findCurrentType(current *catalog.Catalog, t *types.Type) *types.Type {
	if oid := t.GetCatalogOID(); oid >= catalog.FirstUserOID {
		if found := current.GetType(oid); found != nil {
			return found.WithCollation(t.GetCollation())
		}
	}
	return t
}

// refreshVariables gives the variables the current versions of their declared types, and converts their values.
func (f *frame) refreshVariables() error {
	current := f.environment.Catalog
	if f.catalog == current {
		return nil
	}
	f.catalog, f.variables = current, slices.Clone(f.variables)
	for slot := range f.variables {
		declared := &f.variables[slot]
		declared.declaredType = findCurrentType(current, declared.declaredType)
		if !isNamedRowType(declared.declaredType) || f.values[slot].IsNull() {
			continue
		}
		value, err := f.convertVersion(f.values[slot], declared.declaredType)
		if err == nil {
			err = f.setVariable(slot, value)
		}
		if err != nil {
			return err
		}
	}
	return f.environment.Meter.Step(len(f.variables))
}

// isNamedRowType reports whether t is a user-defined row type, or an array of one.
func isNamedRowType(t *types.Type) bool {
	element := cmp.Or(t.Element, t)
	return element.Family == types.FamilyRecord && element.OID >= catalog.FirstUserOID
}

// convertVersion converts value, which has some version of the type target, to that version. Fields are matched by
// column, and a column that value lacks gets the default with which it was added.
func (f *frame) convertVersion(value types.Datum, target *types.Type) (_ types.Datum, err error) {
	if value.IsNull() || !isNamedRowType(target) {
		return value, nil
	}
	if target.Element != nil {
		return f.convertArrayVersion(value, target.Element)
	}
	record := value.GetRecord()
	if isSameType(record.Type, target) {
		return value, nil
	}
	definition, _ := f.environment.Catalog.GetTypeDefiner(target.OID).(*catalog.Table)
	values := make([]types.Datum, len(target.Fields))
	for i, field := range target.Fields {
		index := slices.IndexFunc(record.Type.Fields, func(old types.Field) bool { return old.ColumnID == field.ColumnID })
		if index >= 0 {
			if values[i], err = f.convertValue(record.Values[index], record.Type.Fields[index].Type, field.Type); err != nil {
				return types.Null, err
			}
		} else if definition != nil {
			if column := definition.GetColumn(catalog.ColumnID(field.ColumnID)); column != nil && isSameType(column.GetCollatedType(), field.Type) {
				values[i] = column.MissingValue
			}
		}
	}
	return types.NewRecord(target, values), f.environment.Meter.Step(len(values))
}

// convertArrayVersion is convertVersion for an array, whose elements all have one version.
func (f *frame) convertArrayVersion(value types.Datum, element *types.Type) (_ types.Datum, err error) {
	array := value.GetArray()
	first := slices.IndexFunc(array.Elements, func(row types.Datum) bool { return !row.IsNull() })
	if first < 0 || isSameType(array.Elements[first].GetRecord().Type, element) {
		return value, nil
	}
	elements := make([]types.Datum, len(array.Elements))
	for i, row := range array.Elements {
		if elements[i], err = f.convertVersion(row, element); err != nil {
			return types.Null, err
		}
	}
	return types.NewShapedArray(elements, array.Dimensions), nil
}

// findNamedRowType returns the type of targets if they are one variable of a user-defined row type, and otherwise nil.
func (f *frame) findNamedRowType(targets []*target) *types.Type {
	first := targets[0]
	if declared := f.variables[first.slot].declaredType; len(targets) == 1 && len(first.fields) == 0 && declared.Element == nil && isNamedRowType(declared) {
		return declared
	}
	return nil
}

// makeRowAssigner returns assignRow for the rows of a query that starts now. Their positions are those of the present
// version of a row variable's type, which the loop's body, or another session after a COMMIT, can alter.
func (f *frame) makeRowAssigner(targets []*target, rowType *types.Type) func(row []types.Datum) error {
	startType := f.findNamedRowType(targets)
	return func(row []types.Datum) error {
		if startType == nil || startType == f.variables[targets[0].slot].declaredType {
			return f.assignRow(targets, row, rowType)
		}
		value, err := f.convertRecord(types.NewRecord(rowType, row), startType)
		if err != nil {
			return err
		}
		return f.assign(targets[0], value, startType)
	}
}

// checkCursorColumns fails if a cursor's row has a column that has been dropped from the type of the variable in targets,
// whose later fields would then get the wrong values.
func (f *frame) checkCursorColumns(targets []*target, columns []plan.Column) error {
	rowType := f.findNamedRowType(targets)
	if rowType == nil {
		return nil
	}
	table, _ := f.environment.Catalog.GetTypeDefiner(rowType.OID).(*catalog.Table)
	for _, column := range columns {
		if table != nil && column.TableOID == table.OID && table.GetColumn(column.Number) == nil {
			return sqlstate.Errorf(sqlstate.ObjectInUse, `column "%s" of table "%s" was dropped while a cursor was reading it`, column.Name, table.Name)
		}
	}
	return nil
}
