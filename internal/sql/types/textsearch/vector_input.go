package textsearch

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sqlstate"
)

const digits = "0123456789"

// inputReader consumes the text format of a vector or a query. Its first error is sticky.
type inputReader struct {
	typeName, text, rest string
	err                  error
}

func (r *inputReader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
	r.rest = ""
}

func (r *inputReader) failAt(problem string) {
	// Each enclosing parenthesis fails too, and must not copy the text again.
	err := r.err
	if err == nil {
		err = sqlstate.Errorf(sqlstate.SyntaxError, `%s in %s: "%s"`, problem, r.typeName, r.text)
	}
	r.fail(err)
}

func (r *inputReader) failSyntax() { r.failAt("syntax error") }

func (r *inputReader) skip(prefix string) (found bool) {
	r.rest, found = strings.CutPrefix(r.rest, prefix)
	return found
}

// isSpace is iswspace, which excludes the spaces that do not break a line.
func isSpace(character rune) bool {
	return unicode.IsSpace(character) && !strings.ContainsRune("\u0085\u00a0\u2007\u202f", character)
}

// skipSpace reports whether any text remains.
func (r *inputReader) skipSpace() bool {
	r.rest = strings.TrimLeftFunc(r.rest, isSpace)
	return r.rest != ""
}

func (r *inputReader) readDigits() string {
	length := len(r.rest) - len(strings.TrimLeft(r.rest, digits))
	number := r.rest[:length]
	r.rest = r.rest[length:]
	return number
}

// readLexeme reads a quoted word, or one that ends before a space, a colon or one of delimiters.
func (r *inputReader) readLexeme(delimiters string) string {
	var lexeme strings.Builder
	isQuoted := r.skip("'")
	for r.rest != "" {
		character, _ := utf8.DecodeRuneInString(r.rest)
		if isQuoted && r.skip("'") && !strings.HasPrefix(r.rest, "'") {
			isQuoted = false
			break
		}
		if !isQuoted && (isSpace(character) || character == ':' && lexeme.Len() > 0 || strings.ContainsRune(delimiters, character)) {
			break
		}
		if r.skip(`\`) && r.rest == "" {
			r.fail(sqlstate.Errorf(sqlstate.SyntaxError, `there is no escaped character: "%s"`, r.text))
		}
		_, size := utf8.DecodeRuneInString(r.rest)
		lexeme.WriteString(r.rest[:size])
		r.rest = r.rest[size:]
	}
	if isQuoted || lexeme.Len() == 0 {
		r.failSyntax()
	}
	return lexeme.String()
}

func (r *inputReader) readOccurrence() Occurrence {
	number := r.readDigits()
	position, _ := strconv.Atoi(number) // An overflow gives the highest integer.
	if number == "" {
		r.failSyntax()
	} else if position == 0 {
		r.failAt("wrong position info")
	}
	var weight Weight
	for r.rest != "" {
		next, isWeight := ParseWeight(strings.Replace(r.rest[:1], "*", "A", 1)[0])
		if !isWeight || weight > 0 {
			break
		}
		weight, r.rest = next, r.rest[1:]
	}
	if character, size := utf8.DecodeRuneInString(r.rest); size > 0 && character != ',' && !isSpace(character) {
		r.failSyntax()
	}
	return NewOccurrence(position, weight)
}

// ParseVector is the input function of tsvector.
func ParseVector(text string) (Vector, error) {
	var builder VectorBuilder
	r := inputReader{typeName: "tsvector", text: text, rest: text}
	for r.skipSpace() {
		lexeme := r.readLexeme("")
		err := builder.Add(lexeme)
		for separator := ":"; err == nil && r.skip(separator); separator = "," {
			err = builder.Add(lexeme, r.readOccurrence())
		}
		if err != nil {
			r.fail(err)
		}
	}
	return builder.Finish(), r.err
}
