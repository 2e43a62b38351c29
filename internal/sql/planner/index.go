package planner

import (
	"math"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// indexMatcher turns the filters of a table into the key constraints of a scan over one index.
type indexMatcher struct {
	*planner
	scan    *plan.Scan
	index   *boundIndex
	outputs plan.ColumnSet
	// filters are the conditions that the key constraints do not imply.
	filters    []*plan.Expr
	entryCount float64
	// arrayFilter is the condition of the last match that is an array, and arrayKeys are the keys of the arrays that it pairs.
	arrayFilter *plan.Expr
	arrayKeys   []*plan.Expr
}

// A further array multiplies the spans of a scan. It may follow maxMultipliedSpanCount spans, or lead to maxKnownSpanCount,
// so the spans stay linear in the input.
const maxMultipliedSpanCount, maxKnownSpanCount = 8, 256

// matchKeys constrains the leading keys by equality, and the next one by a range.
func (m *indexMatcher) matchKeys() {
	for position, key := range m.index.keys {
		if !m.matchEquality(key) {
			m.matchRange(position)
			return
		}
	}
	if m.scan.IsPointLookup() {
		m.entryCount = 1
		if m.scan.HasArrayMatch() {
			m.entryCount = assumedArrayLength
		}
	}
}

// use records that a key constraint stands for filter. Unless it isExact, the filter still applies.
func (m *indexMatcher) use(filter *plan.Expr, isExact bool, selectivity float64) {
	if !slices.Contains(m.scan.Conditions, filter) {
		m.scan.Conditions = append(m.scan.Conditions, filter)
	}
	if isExact {
		m.filters = slices.DeleteFunc(slices.Clone(m.filters), func(other *plan.Expr) bool { return other == filter })
	}
	m.entryCount = scaleRowCount(m.entryCount, selectivity)
}

// isBound reports whether value can be computed before the scan.
func (m *indexMatcher) isBound(value *plan.Expr) bool {
	return !value.CollectColumns().Intersects(m.outputs) && !value.IsVolatile()
}

// orientComparison returns the comparison of key with a value that condition makes, or NotComparison.
func (m *indexMatcher) orientComparison(condition, key *plan.Expr, isKey func(a, b *plan.Expr) bool) (builtins.Comparison, *plan.Expr) {
	if condition.Kind != plan.ExprOperator || condition.Call.Function.Comparison == builtins.NotComparison {
		return builtins.NotComparison, nil
	}
	comparison, left, right := condition.Call.Function.Comparison, condition.Args[0], condition.Args[1]
	switch {
	case isKey(left, key) && m.isBound(right):
		return comparison, right
	case isKey(right, key) && m.isBound(left):
		return commute(comparison), left
	}
	return builtins.NotComparison, nil
}

func commute(comparison builtins.Comparison) builtins.Comparison {
	switch comparison {
	case builtins.Less:
		return builtins.Greater
	case builtins.LessOrEqual:
		return builtins.GreaterOrEqual
	case builtins.Greater:
		return builtins.Less
	case builtins.GreaterOrEqual:
		return builtins.LessOrEqual
	}
	return comparison
}

// findValue returns the only value that condition allows for key, or nil.
func (m *indexMatcher) findValue(condition, key *plan.Expr) *plan.Expr {
	if comparison, value := m.orientComparison(condition, key, isSameKey); comparison == builtins.Equal &&
		value.Type.Family == key.Type.Family {
		return value
	}
	if key.Type.Is(types.Bool) && (condition.Equal(key) || condition.Kind == plan.ExprNot && condition.Args[0].Equal(key)) {
		return plan.NewConstant(types.NewBool(condition.Equal(key)), types.Bool)
	}
	return nil
}

func (m *indexMatcher) matchEquality(key *plan.Expr) bool {
	selectivity := estimateEqualitySelectivity(key.Type)
	accept := func(filter *plan.Expr, match plan.KeyMatch, isExact bool, selectivity float64) bool {
		m.scan.Matches = append(m.scan.Matches, match)
		m.use(filter, isExact, selectivity)
		return true
	}
	for _, filter := range m.filters {
		if value := m.findValue(filter, key); value != nil {
			return accept(filter, plan.KeyMatch{Value: value}, true, selectivity)
		}
	}
	for _, filter := range m.filters {
		if filter.Kind == plan.ExprIsNull && !filter.Negated && isSameKey(filter.Args[0], key) &&
			key.Type.Family != types.FamilyRecord {
			match := plan.KeyMatch{Value: plan.NewConstant(types.Null, key.Type), MatchesNull: true}
			return accept(filter, match, true, lowCardinalitySelectivity)
		}
		if key.Type.GetArrayType() == nil {
			continue
		}
		if array, isExact := m.findArray(filter, key); array != nil && (filter == m.arrayFilter || m.canMultiplySpans(array)) {
			match := plan.KeyMatch{Value: array, IsArray: true, IsPaired: filter == m.arrayFilter}
			if !match.IsPaired {
				m.arrayFilter, m.arrayKeys = filter, nil
			}
			m.arrayKeys = append(m.arrayKeys, key)
			return accept(filter, match, isExact, min(selectivity*assumedArrayLength, lowCardinalitySelectivity))
		}
	}
	return false
}

func (m *indexMatcher) canMultiplySpans(array *plan.Expr) bool {
	spanCount := 1.0
	for _, match := range m.scan.Matches {
		if match.IsArray && !match.IsPaired {
			spanCount *= getMaxLength(match.Value)
		}
	}
	return spanCount <= maxMultipliedSpanCount || spanCount*getMaxLength(array) <= maxKnownSpanCount
}

// getMaxLength returns the number of elements of array, or infinity if only the execution knows that.
func getMaxLength(array *plan.Expr) float64 {
	switch {
	case array.Kind == plan.ExprConstant && !array.Value.IsNull():
		return float64(len(array.Value.GetArray().Elements))
	case array.Kind == plan.ExprArray && (len(array.Args) == 0 || array.Args[0].Type.Element == nil):
		return float64(len(array.Args))
	}
	return math.Inf(1)
}

// findArray returns an array of the values that condition allows for key, and whether it allows all of them.
func (m *indexMatcher) findArray(condition, key *plan.Expr) (array *plan.Expr, isExact bool) {
	switch condition.Kind {
	case plan.ExprAny:
		array = condition.Args[1]
		if condition.Call.Function.Comparison == builtins.Equal && isSameKey(condition.Args[0], key) &&
			array.Type.Element.Family == key.Type.Family && m.isBound(array) {
			return array, true
		}
	case plan.ExprOr:
		array = &plan.Expr{Kind: plan.ExprArray, Type: key.Type.GetArrayType()}
		for _, branch := range condition.Args {
			terms := plan.SplitConjunction(branch)
			index := m.findKeyTerm(terms, key)
			if index < 0 {
				return nil, false
			}
			array.Args = append(array.Args, m.findValue(terms[index], key))
		}
		return array, m.coversDisjunction(condition)
	case plan.ExprSubquery:
		return m.convertInSubquery(condition, key), true
	}
	return nil, false
}

// findKeyTerm returns the index of the first of terms that allows only one value for key, or -1.
func (m *indexMatcher) findKeyTerm(terms []*plan.Expr, key *plan.Expr) int {
	return slices.IndexFunc(terms, func(term *plan.Expr) bool { return m.findValue(term, key) != nil })
}

// coversDisjunction reports whether an array for the next key, with the arrays that it is paired with, uses every term of
// disjunction. Evaluating a long one for each row would take quadratic time.
func (m *indexMatcher) coversDisjunction(disjunction *plan.Expr) bool {
	keys := []*plan.Expr{m.index.keys[len(m.scan.Matches)]}
	if disjunction == m.arrayFilter {
		keys = append(keys, m.arrayKeys...)
	}
	for _, branch := range disjunction.Args {
		terms := plan.SplitConjunction(branch)
		for index := range terms {
			if !slices.ContainsFunc(keys, func(key *plan.Expr) bool { return m.findKeyTerm(terms, key) == index }) {
				return false
			}
		}
	}
	return true
}

// convertInSubquery returns ARRAY(subquery) for the condition "key IN (subquery)", or nil for any other.
func (m *indexMatcher) convertInSubquery(condition, key *plan.Expr) *plan.Expr {
	subquery := condition.Subquery
	if subquery.Kind != plan.SubqueryAny || len(subquery.Query.Targets) != 1 || !isEquality(condition.Args[0]) {
		return nil
	}
	left, right := condition.Args[0].Args[0], condition.Args[0].Args[1]
	if !isSameKey(left, key) || right.StripRelabeling().Kind != plan.ExprColumn {
		return nil
	}
	array := &plan.Expr{Kind: plan.ExprSubquery, Type: key.Type.GetArrayType(),
		Subquery: &plan.Subquery{Kind: plan.SubqueryArray, Query: subquery.Query, Dependencies: subquery.Dependencies}}
	if !m.isBound(array) {
		return nil
	}
	return array
}

func (m *indexMatcher) matchRange(position int) {
	key, textOrder := m.index.keys[position], m.index.index.Keys[position].Order
	if !key.Type.HasOrderedKey() {
		return
	}
	for _, filter := range m.filters {
		if filter.Kind == plan.ExprRowCompare {
			m.matchRowComparison(filter, position)
		}
	}
	for _, filter := range m.filters {
		comparison, value := m.orientComparison(filter, key, isSameKey)
		if value != nil && value.Type.Family == key.Type.Family {
			if filter.Call.TextOrder == textOrder && m.setBound(comparison, value) {
				m.use(filter, true, rangeSelectivity)
			}
		} else if plan.IsTemporal(key.Type) {
			m.matchTemporalRange(filter, key)
		}
	}
	for _, filter := range m.filters {
		if filter.Kind == plan.ExprOr && key.Type.GetTextOrder(m.DefaultOrder) == textOrder {
			m.matchDisjunctionBound(filter, key, builtins.Less, builtins.LessOrEqual)
			m.matchDisjunctionBound(filter, key, builtins.Greater, builtins.GreaterOrEqual)
		}
	}
	for _, filter := range m.filters {
		switch {
		case m.scan.Lower != nil || m.scan.Upper != nil || m.scan.LikePattern != nil:
			return
		case textOrder == collation.CodePoints && m.isPrefixMatch(filter, key):
			m.scan.LikePattern = filter.Args[1]
			m.use(filter, false, rangeSelectivity)
		case filter.Kind == plan.ExprIsNull && filter.Negated && isSameKey(filter.Args[0], key) &&
			key.Type.Family != types.FamilyRecord:
			m.scan.Lower = &plan.KeyBound{}
			m.use(filter, true, 1)
		}
	}
}

// matchDisjunctionBound bounds key on one side if every branch of an OR does, as in the condition of keyset pagination:
// "a < $1 OR a = $1 AND b < $2". The bound is the loosest one. It ignores NULL, with which a branch is never true.
func (m *indexMatcher) matchDisjunctionBound(disjunction, key *plan.Expr, exclusive, inclusive builtins.Comparison) {
	bound := &plan.Expr{Kind: plan.ExprGreatest, Type: key.Type, Negated: exclusive == builtins.Greater}
	for index, branch := range disjunction.Args {
		for _, term := range plan.SplitConjunction(branch) {
			comparison, value := m.orientComparison(term, key, isSameKey)
			isLimit := (comparison == exclusive || comparison == inclusive) && term.Call.TextOrder == key.Type.GetTextOrder(m.DefaultOrder)
			if (isLimit || comparison == builtins.Equal) && value.Type.Family == key.Type.Family {
				bound.Args = append(bound.Args, value)
				break
			}
		}
		if len(bound.Args) == index {
			return
		}
	}
	if m.setBound(inclusive, bound) {
		m.use(disjunction, false, rangeSelectivity)
	}
}

// isPrefixMatch reports whether filter is "key LIKE pattern" with a pattern that is the same for a whole execution, and
// is not known to start with a wildcard.
func (m *indexMatcher) isPrefixMatch(filter, key *plan.Expr) bool {
	if filter.Kind != plan.ExprOperator || filter.Name != "~~" || key.Type.Family != types.FamilyText ||
		!isSameKey(filter.Args[0], key) {
		return false
	}
	pattern := filter.Args[1].StripRelabeling()
	isRepeatable := pattern.IsRepeatable()
	for pattern.Kind == plan.ExprOperator && pattern.Name == "||" {
		pattern = pattern.Args[0].StripRelabeling()
	}
	return isRepeatable && (pattern.Kind == plan.ExprParameter ||
		pattern.Kind == plan.ExprConstant && pattern.Type.Family == types.FamilyText && builtins.ExtractLikePrefix(pattern.Value.GetText()) != "")
}

// setBound sets the end of the range that comparison limits, and reports whether that end was still open.
func (m *indexMatcher) setBound(comparison builtins.Comparison, values ...*plan.Expr) bool {
	end := &m.scan.Lower
	switch comparison {
	case builtins.Less, builtins.LessOrEqual:
		end = &m.scan.Upper
	case builtins.Greater, builtins.GreaterOrEqual:
	default:
		return false
	}
	if *end != nil {
		return false
	}
	*end = &plan.KeyBound{Values: values, Inclusive: comparison == builtins.LessOrEqual || comparison == builtins.GreaterOrEqual}
	return true
}

// matchRowComparison bounds the keys from position on by the leading fields of a row comparison.
func (m *indexMatcher) matchRowComparison(filter *plan.Expr, position int) {
	definitions := m.index.index.Keys
	var values []*plan.Expr
	var comparison builtins.Comparison
	for i, pair := range filter.Args {
		if position+i == len(definitions) || definitions[position+i].Descending != definitions[position].Descending ||
			!m.index.keys[position+i].Type.HasOrderedKey() {
			break
		}
		pairComparison, value := m.orientComparison(pair, m.index.keys[position+i], isSameKey)
		if value == nil || pair.Call.TextOrder != definitions[position+i].Order || i > 0 && pairComparison != comparison {
			break
		}
		comparison, values = pairComparison, append(values, value)
	}
	if m.setBound(comparison, values...) {
		bound := m.scan.Lower
		if comparison == builtins.Less || comparison == builtins.LessOrEqual {
			bound = m.scan.Upper
		}
		bound.Inclusive = bound.Inclusive || len(values) < len(filter.Args)
		m.use(filter, false, rangeSelectivity)
	}
}

// matchTemporalRange bounds a date or timestamp key that filter compares with another temporal type. Converting the
// value depends on the time zone and is not monotonic across a transition, so the bound is one day wider.
func (m *indexMatcher) matchTemporalRange(filter, key *plan.Expr) {
	comparison, value := m.orientComparison(filter, key, func(operand, key *plan.Expr) bool {
		return operand.Equal(key) || operand.Kind == plan.ExprCast && !operand.Explicit && operand.Args[0].Equal(key)
	})
	if value == nil || !plan.IsTemporal(value.Type) {
		return
	}
	widen := func(operator string) *plan.Expr {
		day := m.Coerce(plan.NewConstant(types.NewText("1 day"), types.Unknown), types.Interval)
		return m.CastExplicitly(m.MakeOperator(operator, m.CastExplicitly(value, key.Type.GetBaseType()), day), key.Type.GetBaseType())
	}
	isLower := comparison == builtins.Greater || comparison == builtins.GreaterOrEqual || comparison == builtins.Equal
	isUpper := comparison == builtins.Less || comparison == builtins.LessOrEqual || comparison == builtins.Equal
	if isLower && m.setBound(builtins.GreaterOrEqual, widen("-")) {
		m.use(filter, false, rangeSelectivity)
	}
	if isUpper && m.setBound(builtins.LessOrEqual, widen("+")) {
		m.use(filter, false, rangeSelectivity)
	}
}
