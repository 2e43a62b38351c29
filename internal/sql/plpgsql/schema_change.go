package plpgsql

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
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
