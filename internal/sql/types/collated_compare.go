package types

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// GetTextOrder returns the order of the strings in t's values, in a database whose default collation has defaultOrder. For a
// row type it is the highest of its fields' orders.
func (t *Type) GetTextOrder(defaultOrder collation.Order) (order collation.Order) {
	switch {
	case t.Element != nil:
		return t.Element.GetTextOrder(defaultOrder)
	case t.Family == FamilyJSONB, t.Family == FamilyRecord && t.Fields == nil:
		return defaultOrder
	case t.IsCollatable():
		return t.GetCollation().GetOrder(defaultOrder)
	}
	for _, field := range t.Fields {
		order = max(order, field.Type.GetTextOrder(defaultOrder))
	}
	return order
}

// GetCollatedComparator returns the order of ORDER BY and of the operator <. It finds the same values equal as GetComparator.
func (t *Type) GetCollatedComparator(defaultOrder collation.Order) func(a, b Datum) int {
	order := t.GetTextOrder(defaultOrder)
	switch {
	case t.Family == FamilyRecord:
		return func(a, b Datum) int {
			return compareRecordsFunc(a, b, func(field *Type, x, y Datum) int {
				return compareNullable(field.GetCollatedComparator(defaultOrder), x, y)
			})
		}
	case order == collation.CodePoints && cmp.Or(t.Element, t).Family != FamilyRecord:
		return t.GetComparator()
	case t.Element != nil:
		compare := t.Element.GetCollatedComparator(defaultOrder)
		return func(a, b Datum) int {
			if result := slices.CompareFunc(a.GetArray().Elements, b.GetArray().Elements, func(x, y Datum) int { return compareNullable(compare, x, y) }); result != 0 {
				return result
			}
			return t.compareArrays(a, b)
		}
	case t.Family == FamilyJSONB:
		return func(a, b Datum) int {
			return bytes.Compare(t.AppendSortKey(nil, a, KeyOrder{}, order), t.AppendSortKey(nil, b, KeyOrder{}, order))
		}
	}
	return func(a, b Datum) int { return order.Compare(t.getSignificantText(a), t.getSignificantText(b)) }
}

// getSignificantText returns the part of a string that its comparisons read.
func (t *Type) getSignificantText(d Datum) string {
	switch t.Family {
	case FamilyBPChar:
		return TrimPadding(d.GetText())
	case FamilyCIText:
		return strings.ToLower(d.GetText())
	}
	return d.GetText()
}

func compareNullable(compare func(a, b Datum) int, a, b Datum) int {
	if a.IsNull() || b.IsNull() {
		return cmp.Compare(b.getKind(), a.getKind())
	}
	return compare(a, b)
}
