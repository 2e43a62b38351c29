package jsonpath

import (
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/jsonb"
)

// unknown is the third truth value, beside jsonb.True and jsonb.False.
const unknown = jsonb.Null

// test evaluates a predicate. Only an error that cannot be suppressed is returned.
func (e evaluator) test(n *node) (jsonb.Value, error) {
	truth, err := e.testOrFail(n)
	if IsSuppressible(err) {
		return unknown, nil
	}
	if err != nil {
		return unknown, err
	}
	return truth, nil
}

func (e evaluator) testOrFail(n *node) (jsonb.Value, error) {
	switch n.kind {
	case kindExists:
		items, err := e.collect(n.left, false, true)
		return jsonb.NewBool(len(items) > 0), err
	case kindComparison, kindPattern:
		return e.testPairs(n)
	}
	left, err := e.test(n.left)
	switch decisive := jsonb.NewBool(n.name == "||"); {
	case n.kind == kindUnknown:
		return jsonb.NewBool(left == unknown), err
	case n.kind == kindNot && left != unknown:
		return jsonb.NewBool(left == jsonb.False), nil
	case n.kind == kindNot || left == decisive || err != nil:
		return left, err
	default:
		if right, err := e.test(n.right); right == decisive || right == unknown {
			return right, err
		}
		return left, nil
	}
}

// testPairs is true if any pair of items satisfies the predicate. In strict mode, any unknown pair prevails.
func (e evaluator) testPairs(n *node) (jsonb.Value, error) {
	lefts, err := e.collect(n.left, true, false)
	rights := []jsonb.Value{n.value}
	if err == nil && n.kind == kindComparison {
		rights, err = e.collect(n.right, n.name != "starts with", false)
	}
	result, decisive := jsonb.False, jsonb.True
	if e.isStrict {
		decisive = unknown
	}
	for i := 0; i < len(lefts)*len(rights) && err == nil && result != decisive; i++ {
		var truth jsonb.Value
		if truth, err = e.testPair(n, lefts[i/len(rights)], rights[i%len(rights)]); truth != jsonb.False {
			result = truth
		}
	}
	return result, err
}

func (e evaluator) testPair(n *node, left, right jsonb.Value) (jsonb.Value, error) {
	areStrings := left.GetKind() == jsonb.KindString && right.GetKind() == jsonb.KindString
	switch err := e.host.Step(); {
	case err != nil || !areStrings && (n.kind == kindPattern || n.name == "starts with"):
		return unknown, err
	case n.kind == kindPattern:
		isMatch, err := e.host.MatchPattern(left.GetText(), right.GetText(), n.name)
		return jsonb.NewBool(isMatch), err
	case n.name == "starts with":
		return jsonb.NewBool(strings.HasPrefix(left.GetText(), right.GetText())), nil
	case left.GetKind() != right.GetKind() && (left == jsonb.Null || right == jsonb.Null):
		return jsonb.NewBool(n.name == "!="), nil
	case left.GetKind() != right.GetKind() || !left.IsScalar():
		return unknown, nil
	}
	order := jsonb.Compare(left, right)
	if n.name == "!=" {
		return jsonb.NewBool(order != 0), nil
	}
	return jsonb.NewBool(strings.IndexByte(n.name, "<=>"[order+1]) >= 0), nil
}
