package builtins

import (
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// comparisonOperator lists the results of an operator when its left operand is less, equal and greater.
type comparisonOperator struct {
	name       string
	comparison Comparison
	results    [3]bool
}

var comparisonOperators = []comparisonOperator{
	{"=", Equal, [3]bool{false, true, false}},
	{"<>", NotEqual, [3]bool{true, false, true}},
	{"<", Less, [3]bool{true, false, false}},
	{"<=", LessOrEqual, [3]bool{true, true, false}},
	{">", Greater, [3]bool{false, false, true}},
	{">=", GreaterOrEqual, [3]bool{false, true, true}},
}

func registerComparisons(r *registry) {
	// Types of one group share a key encoding, so comparisons across them can use an index. Dates and timestamps
	// of different types are compared through implicit casts.
	groups := [][]string{{"int4", "int8", "int2"}, {"text", "name"}, {"float8", "float4"}}
	for _, name := range []string{"uuid", "bool", "numeric", "timestamp", "timestamptz", "date", "time", "timetz",
		"interval", "oid", "bpchar", "char", "bytea", "bit", "varbit", "jsonb", "inet", "tsvector", "tsquery", "oidvector", "anyenum", "anyarray", "record"} {
		groups = append(groups, []string{name})
	}
	for _, t := range types.RangeTypes {
		groups = append(groups, []string{t.Name})
	}
	for _, operator := range comparisonOperators {
		for _, group := range groups {
			for _, left := range group {
				for _, right := range group {
					r.addComparing(fmt.Sprintf("%s(%s, %s) bool", operator.name, left, right),
						Function{Comparison: operator.comparison}, operator.specialize)
				}
			}
		}
		if operator.comparison == Equal || operator.comparison == NotEqual {
			r.addGeneric(operator.name+"(xid, xid) bool", operator.specialize)
			r.addGeneric(operator.name+"(xid, int4) bool", operator.specialize)
		}
	}
	r.addGeneric("num_nulls(variadic any) int4 nullable", countArguments(true))
	r.addGeneric("num_nonnulls(variadic any) int4 nullable", countArguments(false))
}

func (o comparisonOperator) specialize(call *Call) Implementation {
	results := [3]datum{types.NewBool(o.results[0]), types.NewBool(o.results[1]), types.NewBool(o.results[2])}
	switch operandType := call.ArgumentTypes[0]; operandType.Family {
	case types.FamilyInt, types.FamilyTimestamp, types.FamilyTimestampTZ, types.FamilyDate, types.FamilyBool:
		return adaptBinary(func(_ *Context, a, b datum) (datum, error) {
			if a.GetInt() == b.GetInt() {
				return results[1], nil
			}
			if a.GetInt() < b.GetInt() {
				return results[0], nil
			}
			return results[2], nil
		})
	default:
		compare := operandType.GetComparator()
		return adaptBinary(func(_ *Context, a, b datum) (datum, error) { return results[1+compare(a, b)], nil })
	}
}

// checkComparable returns an error unless values of the two types, which may be containers, can be compared.
func checkComparable(a, b *sqlType) error {
	for a.Element != nil {
		a = a.Element
	}
	for b.Element != nil {
		b = b.Element
	}
	if !b.IsComparable() && b.Fields == nil {
		return sqlstate.Errorf(sqlstate.UndefinedFunction, "could not identify an equality operator for type %s", b)
	}
	if a.Fields == nil || b.Fields == nil {
		return nil
	}
	if len(a.Fields) != len(b.Fields) {
		return sqlstate.Errorf(sqlstate.DatatypeMismatch, "cannot compare record types with different numbers of columns")
	}
	for i, field := range b.Fields {
		if other := a.Fields[i].Type; !field.Type.Is(other) {
			return sqlstate.Errorf(sqlstate.DatatypeMismatch,
				"cannot compare dissimilar column types %s and %s at record column %d", field.Type, other, i+1)
		} else if err := checkComparable(other, field.Type); err != nil {
			return err
		}
	}
	return nil
}

func countArguments(areNull bool) func(*Call) Implementation {
	return adaptVariadic(func(_ *Context, args []datum, _ func(int) *sqlType) (datum, error) {
		return newInt(len(slices.DeleteFunc(slices.Clone(args), func(d datum) bool { return d.IsNull() != areNull }))), nil
	})
}
