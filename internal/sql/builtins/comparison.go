package builtins

import (
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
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
					operator.register(r, left, right)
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

func (o comparisonOperator) register(r *registry, left, right string) {
	r.insert(fmt.Sprintf("%s(%s, %s) bool", o.name, left, right), Function{
		Comparison: o.comparison, Specialize: func(call *Call) (Implementation, error) { return o.specialize(call), nil },
	})
}

func (o comparisonOperator) specialize(call *Call) Implementation {
	results := [3]datum{types.NewBool(o.results[0]), types.NewBool(o.results[1]), types.NewBool(o.results[2])}
	operandType, isEquality := call.getOperandType(), o.comparison == Equal || o.comparison == NotEqual
	if !areAlwaysComparable(operandType, call.ArgumentTypes[1]) {
		// An index or a hash table would not raise the errors.
		function := *call.Function
		function.Comparison, call.Function = NotComparison, &function
		return adaptBinary(func(ctx *Context, a, b datum) (datum, error) {
			order, err := containerComparison{ctx, isEquality, call.defaultOrder}.compare(operandType, a, b)
			return results[1+order], err
		})
	}
	switch operandType.Family {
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
		if !isEquality {
			compare = call.GetComparator()
		}
		return adaptBinary(func(_ *Context, a, b datum) (datum, error) { return results[1+compare(a, b)], nil })
	}
}

func countArguments(areNull bool) func(*Call) Implementation {
	return adaptVariadic(func(_ *Context, args []datum, _ func(int) *sqlType) (datum, error) {
		return newInt(len(slices.DeleteFunc(slices.Clone(args), func(d datum) bool { return d.IsNull() != areNull }))), nil
	})
}
