package builtins

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// As in PostgreSQL, rows and arrays are compared part by part, and a part that cannot be compared is an error only if
// the earlier parts are equal.

// areAlwaysComparable reports whether no comparison of values of the two types can fail.
func areAlwaysComparable(a, b *sqlType) bool {
	switch {
	case a.Element != nil && b.Element != nil:
		return areAlwaysComparable(a.Element, b.Element)
	case a.Family != types.FamilyRecord:
		return a.IsComparable()
	}
	return a.Fields != nil && slices.EqualFunc(a.Fields, b.Fields, func(x, y types.Field) bool {
		return x.Type.Is(y.Type) && areAlwaysComparable(x.Type, y.Type)
	})
}

// checkComparable returns an error if t has no ordering. The fields of an anonymous row are checked when compared.
func checkComparable(t *sqlType) error {
	if element := cmp.Or(t.Element, t); !element.IsComparable() && !element.Is(types.AnyRecord) {
		return sqlstate.Errorf(sqlstate.UndefinedFunction, "could not identify an equality operator for type %s", t)
	}
	return nil
}

// containerComparison compares rows and arrays whose parts may lack an ordering or differ in type.
type containerComparison struct {
	ctx *Context
	// isEquality is set if only the difference of the result from 0 matters.
	isEquality   bool
	defaultOrder collation.Order
}

func (c containerComparison) compare(t *sqlType, a, b datum) (int, error) {
	switch {
	case a.IsNull() || b.IsNull():
		return t.CompareNullable(a, b), c.ctx.Meter.Step(1)
	case t.Family != types.FamilyRecord && t.Element == nil:
		return t.GetCollatedComparator(c.defaultOrder)(a, b), c.ctx.Meter.Step(1)
	case t.Is(types.OidVector):
		return t.Compare(a, b), c.ctx.Meter.Step(len(a.GetArray().Elements))
	case t.Family == types.FamilyRecord:
		return c.compareRecords(a.GetRecord(), b.GetRecord())
	}
	x, y := a.GetArray(), b.GetArray()
	if c.isEquality && !slices.Equal(x.Dimensions, y.Dimensions) {
		return 1, nil
	}
	if err := checkComparable(t.Element); err != nil {
		return 0, err
	}
	for i := range min(len(x.Elements), len(y.Elements)) {
		if order, err := c.compare(t.Element, x.Elements[i], y.Elements[i]); order != 0 || err != nil {
			return order, err
		}
	}
	return t.Compare(a, b), nil
}

func (c containerComparison) compareRecords(x, y *types.Record) (int, error) {
	for i := range min(len(x.Values), len(y.Values)) {
		fieldType, other := x.Type.Fields[i].Type, y.Type.Fields[i].Type
		if !fieldType.Is(other) {
			return 0, sqlstate.Errorf(sqlstate.DatatypeMismatch,
				"cannot compare dissimilar column types %s and %s at record column %d", fieldType, other, i+1)
		}
		if err := checkComparable(fieldType); err != nil {
			return 0, err
		}
		if order, err := c.compare(fieldType, x.Values[i], y.Values[i]); order != 0 || err != nil {
			return order, err
		}
	}
	if len(x.Values) != len(y.Values) {
		return 0, sqlstate.Errorf(sqlstate.DatatypeMismatch, "cannot compare record types with different numbers of columns")
	}
	return 0, nil
}
