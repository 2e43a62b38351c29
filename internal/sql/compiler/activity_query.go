package compiler

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/parser"
)

// maxActivityQueryLength bounds the literals of an activity query, which may be compared with every session.
const maxActivityQueryLength = 2 << 10

var (
	activityNames = []string{"pg_stat_activity", "pg_cancel_backend", "pg_terminate_backend"}
	// activityCallNames may precede a parenthesis in an activity query.
	activityCallNames = []string{
		"pg_cancel_backend", "pg_terminate_backend", "pg_backend_pid", "pg_blocking_pids", "current_database", "now", "clock_timestamp", "age",
		"extract", "count", "min", "max", "left", "substr", "substring", "lower", "coalesce", "cast", "select", "where", "and", "or", "not", "in", "any",
	}
	activitySymbols = []string{",", ".", "::", "*", "-", "=", "<>", "!=", "<", "<=", ">", ">="}
	// relationKeywords would add a relation.
	relationKeywords = []string{"select", "table", "values", "join", "into"}
)

// isActivityQuery reports whether text is one SELECT that lists or signals the database's sessions, with simple expressions and
// no other relation than pg_stat_activity.
func isActivityQuery(text string) (hasActivityName bool) {
	lexer := parser.NewLexer(text)
	previous := lexer.Next()
	if len(text) > maxActivityQueryLength || !previous.IsKeyword("select") {
		return false
	}
	nestingDepth, isInFromClause, expectsRelation := 0, false, false
	for range maxExemptTokenCount {
		token := lexer.Next()
		switch {
		case token.Kind == parser.TokenEnd:
			return hasActivityName
		case previous.Text == ";", slices.ContainsFunc(relationKeywords, token.IsKeyword), isInFromClause && token.Text == ",":
			return false
		case slices.ContainsFunc(activityNames, token.IsKeyword):
			hasActivityName, expectsRelation = true, false
		case token.IsKeyword("pg_catalog"), token.Text == ";", slices.Contains(activitySymbols, token.Text):
		case expectsRelation:
			return false
		case token.Text == "(" && slices.ContainsFunc(activityCallNames, previous.IsKeyword):
			nestingDepth++
		case token.Text == ")":
			nestingDepth--
		case token.IsKeyword("from") && nestingDepth == 0:
			isInFromClause, expectsRelation = true, true
		case token.IsKeyword("where"), token.IsKeyword("order"), token.IsKeyword("group"):
			isInFromClause = false
		case token.Kind != parser.TokenWord && !isCheapValue(token):
			return false
		}
		previous = token
	}
	return false
}
