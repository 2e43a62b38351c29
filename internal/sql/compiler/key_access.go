package compiler

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/parser"
)

var (
	keyAccessCommands = []string{"select", "insert", "update", "delete"}
	// scanKeywords add a relation, an aggregation or a condition that is no equality.
	scanKeywords     = []string{"select", "join", "group", "distinct", "count", "sum", "avg", "or", "like", "ilike", "between"}
	keyAccessSymbols = []string{"=", "::", "*", "-"}
	// groupingKeywords may precede a parenthesis without calling a function.
	groupingKeywords = []string{"where", "and", "not", "in", "any", "cast"}
)

// NameStatement is admission.Meter.NameStatement, which it also tells whether text may be an access by key.
func (c *Compiler) NameStatement(text string, argumentHash uint64) {
	if meter := c.environment.Meter; meter.NeedsName() {
		meter.NameStatement(text, argumentHash)
		if mayBeKeyAccess(text) {
			meter.MarkKeyAccess()
		}
	}
}

// mayBeKeyAccess reports whether text has VALUES, or a WHERE clause of equalities, none of scanKeywords, and no call after FROM.
// The test is lexical, because a refusal precedes parsing.
func mayBeKeyAccess(text string) bool {
	if len(text) > maxExemptLength {
		return false
	}
	lexer := parser.NewLexer(text)
	if !slices.ContainsFunc(keyAccessCommands, lexer.Next().IsKeyword) {
		return false
	}
	hasValues, hasFrom, hasWhere := false, false, false
	for previous, token := (parser.Token{}), lexer.Next(); token.Kind != parser.TokenEnd; previous, token = token, lexer.Next() {
		isCall := token.Text == "(" && previous.Kind == parser.TokenWord && !slices.ContainsFunc(groupingKeywords, previous.IsKeyword)
		isOtherOperator := token.Kind == parser.TokenOperator && !slices.Contains(keyAccessSymbols, token.Text)
		if slices.ContainsFunc(scanKeywords, token.IsKeyword) || hasFrom && isCall || hasWhere && isOtherOperator {
			return false
		}
		hasValues, hasFrom, hasWhere = hasValues || token.IsKeyword("values"), hasFrom || token.IsKeyword("from"), hasWhere || token.IsKeyword("where")
	}
	return hasValues || hasWhere
}
