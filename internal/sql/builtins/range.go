package builtins

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// rangeFunctions registers the functions of one range type.
type rangeFunctions struct {
	*sqlType
	registry *registry
}

func registerRanges(r *registry) {
	for _, t := range types.RangeTypes {
		f := rangeFunctions{t, r}
		f.add("RANGE(ELEMENT, ELEMENT, text = [)) RANGE nullable", adaptTernary(f.construct))
		f.registerAccessors()
		f.registerPredicates()
		f.addCombination("+", func(a, b types.Range) (types.Range, error) {
			if !a.IsEmpty() && !b.IsEmpty() && (f.isBefore(a.Upper, b.Lower) || f.isBefore(b.Upper, a.Lower)) {
				return a, sqlstate.Errorf(sqlstate.DataException, "result of range union would not be contiguous")
			}
			return f.merge(a, b)
		})
		f.addCombination("range_merge", f.merge)
		f.addCombination("*", f.intersect)
		f.addCombination("-", f.subtract)
	}
}

func (f rangeFunctions) add(signature string, implementation Implementation) {
	f.registry.add(strings.NewReplacer("RANGE", f.Name, "ELEMENT", f.Subtype.Name).Replace(signature), implementation)
}

func (f rangeFunctions) construct(_ *Context, lower, upper, brackets datum) (datum, error) {
	switch text := brackets.GetText(); {
	case brackets.IsNull():
		return types.Null, sqlstate.Errorf(sqlstate.DataException, "range constructor flags argument must not be null")
	case !slices.Contains([]string{"[]", "[)", "(]", "()"}, text):
		return types.Null, sqlstate.Errorf(sqlstate.SyntaxError, "invalid range bound flags").WithHint(`Valid values are "[]", "[)", "(]", and "()".`)
	default:
		return f.NewRange(types.MakeRange(lower, upper, text[0] == '[', text[1] == ']'))
	}
}

func (f rangeFunctions) registerAccessors() {
	f.add("lower(RANGE) ELEMENT", adaptPureUnary(func(d datum) datum { return f.GetRange(d).Lower.Value }))
	f.add("upper(RANGE) ELEMENT", adaptPureUnary(func(d datum) datum { return f.GetRange(d).Upper.Value }))
	addTest := func(name string, test func(types.Range) bool) {
		f.add(name+"(RANGE) bool", adaptPureUnary(func(d datum) bool { return test(f.GetRange(d)) }))
	}
	addTest("isempty", types.Range.IsEmpty)
	addTest("lower_inc", types.Range.IncludesLower)
	addTest("upper_inc", types.Range.IncludesUpper)
	addTest("lower_inf", func(r types.Range) bool { return !r.IsEmpty() && r.Lower.Value.IsNull() })
	addTest("upper_inf", func(r types.Range) bool { return !r.IsEmpty() && r.Upper.Value.IsNull() })
}

func (f rangeFunctions) isBefore(a, b types.Bound) bool { return f.CompareBounds(a, b) < 0 }

func (f rangeFunctions) contains(outer, inner types.Range) bool {
	return inner.IsEmpty() || !f.isBefore(inner.Lower, outer.Lower) && !f.isBefore(outer.Upper, inner.Upper)
}

func (f rangeFunctions) registerPredicates() {
	containsRange := adaptPureBinary(func(outer, inner datum) bool { return f.contains(f.GetRange(outer), f.GetRange(inner)) })
	containsElement := adaptPureBinary(func(outer, element datum) bool {
		return f.contains(f.GetRange(outer), types.MakeRange(element, element, true, true))
	})
	f.add("@>(RANGE, RANGE) bool", containsRange)
	f.add("<@(RANGE, RANGE) bool", swapArguments(containsRange))
	f.add("@>(RANGE, ELEMENT) bool", containsElement)
	f.add("<@(ELEMENT, RANGE) bool", swapArguments(containsElement))
	// These are false if a range is empty.
	addRelation := func(name string, holds func(a, b types.Range) bool) {
		f.add(name+"(RANGE, RANGE) bool", adaptPureBinary(func(left, right datum) bool {
			a, b := f.GetRange(left), f.GetRange(right)
			return !a.IsEmpty() && !b.IsEmpty() && holds(a, b)
		}))
	}
	addRelation("&&", f.HasOverlap)
	addRelation("<<", func(a, b types.Range) bool { return !f.isBefore(b.Lower, a.Upper) })
	addRelation(">>", func(a, b types.Range) bool { return !f.isBefore(a.Lower, b.Upper) })
	addRelation("&<", func(a, b types.Range) bool { return !f.isBefore(b.Upper, a.Upper) })
	addRelation("&>", func(a, b types.Range) bool { return !f.isBefore(a.Lower, b.Lower) })
	addRelation("-|-", func(a, b types.Range) bool {
		return f.CompareBounds(a.Upper, b.Lower) == 0 || f.CompareBounds(b.Upper, a.Lower) == 0
	})
}

func (f rangeFunctions) addCombination(name string, combine func(a, b types.Range) (types.Range, error)) {
	f.add(name+"(RANGE, RANGE) RANGE", adaptFallibleBinary(func(a, b datum) (datum, error) {
		result, err := combine(f.GetRange(a), f.GetRange(b))
		if err != nil {
			return types.Null, err
		}
		return f.NewRange(result)
	}))
}

// merge returns the smallest range that contains both.
func (f rangeFunctions) merge(a, b types.Range) (types.Range, error) {
	if b.IsEmpty() {
		return a, nil
	}
	if !a.IsEmpty() && f.isBefore(a.Lower, b.Lower) {
		b.Lower = a.Lower
	}
	if f.isBefore(b.Upper, a.Upper) {
		b.Upper = a.Upper
	}
	return b, nil
}

func (f rangeFunctions) intersect(a, b types.Range) (types.Range, error) {
	if !f.HasOverlap(a, b) {
		return types.Range{}, nil
	}
	if f.isBefore(a.Lower, b.Lower) {
		a.Lower = b.Lower
	}
	if f.isBefore(b.Upper, a.Upper) {
		a.Upper = b.Upper
	}
	return a, nil
}

func (f rangeFunctions) subtract(a, b types.Range) (types.Range, error) {
	switch hasLeftPart, hasRightPart := f.isBefore(a.Lower, b.Lower), f.isBefore(b.Upper, a.Upper); {
	case !f.HasOverlap(a, b):
		return a, nil
	case hasLeftPart && hasRightPart:
		return a, sqlstate.Errorf(sqlstate.DataException, "result of range difference would not be contiguous")
	case hasLeftPart:
		return types.Range{Lower: a.Lower, Upper: b.Lower}, nil
	case hasRightPart:
		return types.Range{Lower: b.Upper, Upper: a.Upper}, nil
	}
	return types.Range{}, nil
}
