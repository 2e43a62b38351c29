package compiler

import (
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/parser"
)

// The limits of a text that is never throttled. Comments do not count as tokens.
const maxExemptLength, maxExemptTokenCount = 64 << 10, 128

// maxConcatenationCount keeps the cost of an unlock query linear in its length.
const maxConcatenationCount = 8

var (
	exemptCommands = []string{
		"begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release", "close", "deallocate", "discard", "reset", "unlisten",
	}
	unlockFunctions = []string{"pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all"}
	// unlockWords are the other words of an unlock query, whose cost is linear in its length.
	unlockWords = []string{
		"pg_catalog", "hashtext", "hashtextextended", "cast", "as", "int", "integer", "bigint", "smallint", "int2", "int4", "int8", "text", "varchar",
		"bool", "boolean", "case", "when", "then", "else", "end", "coalesce", "nullif", "and", "or", "not", "is", "null", "true", "false",
	}
	unlockSymbols = []string{",", ".", "-", "+", "=", "<>", "!=", "<", "<=", ">", ">=", "::", ";"}
)

// MayBeExemptFromBudget reports whether the first statement of text may be one that is never refused.
func MayBeExemptFromBudget(text string) bool {
	if len(text) > maxExemptLength {
		return true
	}
	lexer := parser.NewLexer(text)
	token := lexer.Next()
	return token.Kind == parser.TokenEnd || token.Text == ";" || slices.ContainsFunc(exemptCommands, token.IsKeyword) || isExemptQuery(text)
}

// isExemptFromBudget reports whether text is cheap to parse, and is empty, starts or ends a transaction or a savepoint, or
// releases resources of the session, or lists or signals sessions.
func isExemptFromBudget(text string) bool {
	if len(text) > maxExemptLength {
		return false
	}
	lexer := parser.NewLexer(text)
	token := lexer.Next()
	isExempt := slices.ContainsFunc(exemptCommands, token.IsKeyword)
	for tokenCount := 0; tokenCount < maxExemptTokenCount && token.Kind != parser.TokenEnd && (isExempt || token.Text == ";"); tokenCount++ {
		token = lexer.Next()
	}
	return token.Kind == parser.TokenEnd || isExemptQuery(text)
}

func isExemptQuery(text string) bool { return isUnlockQuery(text) || isActivityQuery(text) }

// isUnlockQuery reports whether text is one SELECT that calls unlockFunctions among scalar expressions of literals and parameters,
// in its select list or after "* FROM".
func isUnlockQuery(text string) (hasUnlock bool) {
	if len(text) > maxExemptLength {
		return false
	}
	lexer := parser.NewLexer(text)
	previous := lexer.Next()
	if !previous.IsKeyword("select") {
		return false
	}
	nestingDepth, concatenationCount, hasFrom, hasString, hasNumeric := 0, 0, false, false, false
	for range maxExemptTokenCount {
		token := lexer.Next()
		switch {
		case token.Kind == parser.TokenEnd:
			// A string that is coerced to numeric can have an exponent.
			return hasUnlock && (!hasString || !hasNumeric) && concatenationCount <= maxConcatenationCount
		case previous.Text == ";":
			return false
		case token.Text == "*" && previous.IsKeyword("select"):
			if hasFrom = skipToUnlockArguments(&lexer); !hasFrom {
				return false
			}
			hasUnlock, nestingDepth = true, 1
		// A further item could be a table.
		case hasFrom && nestingDepth == 0 && token.Text == ",":
			return false
		case token.Text == "(":
			nestingDepth++
		case token.Text == ")":
			nestingDepth--
		case token.IsKeyword("where") && !hasFrom:
		// An alias follows AS outside parentheses, and a type inside them.
		case previous.IsKeyword("as") && nestingDepth == 0, slices.ContainsFunc(unlockWords, token.IsKeyword):
		case slices.ContainsFunc(unlockFunctions, token.IsKeyword):
			hasUnlock = true
		case isCheapValue(token):
			hasString, hasNumeric = hasString || token.Kind == parser.TokenString, hasNumeric || isNumericLiteral(token)
		case token.Text == "||":
			concatenationCount++
		case !slices.Contains(unlockSymbols, token.Text):
			return false
		}
		previous = token
	}
	return false
}

// skipToUnlockArguments reports whether the next tokens are FROM, one of unlockFunctions and an opening parenthesis.
func skipToUnlockArguments(lexer *parser.Lexer) bool {
	if !lexer.Next().IsKeyword("from") {
		return false
	}
	name := lexer.Next()
	if name.IsKeyword("pg_catalog") && lexer.Next().Text == "." {
		name = lexer.Next()
	}
	return slices.ContainsFunc(unlockFunctions, name.IsKeyword) && lexer.Next().Text == "("
}

func isCheapValue(token parser.Token) bool {
	return token.Kind == parser.TokenNumber && !hasExponent(token.Text) || token.Kind == parser.TokenString || token.Kind == parser.TokenParameter
}

// isNumericLiteral reports whether token is a number that may not fit in bigint.
func isNumericLiteral(token parser.Token) bool {
	if token.Kind != parser.TokenNumber {
		return false
	}
	_, err := strconv.ParseInt(token.Text, 0, 64)
	return err != nil
}

// hasExponent does not take a hexadecimal digit for an exponent.
func hasExponent(number string) bool {
	return strings.ContainsAny(number, "eE") && !strings.HasPrefix(strings.ToLower(number), "0x")
}
