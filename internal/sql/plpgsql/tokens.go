package plpgsql

import (
	"fmt"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The limits of one body. Parsing cannot be interrupted.
const (
	maxBodySize      = 1 << 20
	maxNestingDepth  = 200
	maxVariableCount = 4096
)

// bodyParser is a recursive-descent parser of one body. It reports an error by panicking with a parseFailure, which
// compileProgram recovers.
type bodyParser struct {
	options plan.Options
	program *program
	text    string
	lexer   parser.Lexer
	token   parser.Token // The next token.
	// consumedEnd is the byte offset after the last consumed token, and line is the line of token.
	consumedEnd, line int

	names *namespace
	label string // Of the innermost block.
	// jumpTargets are the enclosing blocks and loops, outermost first.
	jumpTargets []*jumpTarget
	depth       int
}

type parseFailure struct{ err error }

func newBodyParser(options plan.Options, compiled *program) *bodyParser {
	text := compiled.function.Body
	return &bodyParser{options: options, program: compiled, text: text, lexer: parser.NewLexer(text), line: 1}
}

func (p *bodyParser) recoverFailure(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case parseFailure:
		*err = clearPosition(recovered.err)
		if !sqlstate.HasCode(*err, sqlstate.SyntaxError) {
			*err = exec.AddErrorContext(*err, fmt.Sprintf("compilation of %s near line %d", p.program.describe(), p.line))
		}
	default:
		panic(recovered)
	}
}

// clearPosition removes a position within a body, which the client would apply to its own statement.
func clearPosition(err error) error {
	if sqlError := sqlstate.Convert(err); sqlError.Position != 0 {
		cleared := *sqlError
		cleared.Position = 0
		return &cleared
	}
	return err
}

func (p *bodyParser) check(err error) {
	if err != nil {
		panic(parseFailure{err})
	}
}

func (p *bodyParser) failf(code sqlstate.Code, format string, args ...any) {
	p.check(sqlstate.Errorf(code, format, args...))
}

// failNear reports a syntax error at the next token.
func (p *bodyParser) failNear(message string) {
	if p.token.Kind == parser.TokenEnd {
		p.failf(sqlstate.SyntaxError, "%s at end of input", message)
	}
	p.failf(sqlstate.SyntaxError, `%s at or near "%s"`, message, p.token.Text)
}

// advance consumes the next token and returns it.
func (p *bodyParser) advance() parser.Token {
	consumed := p.token
	p.token, p.consumedEnd = p.lexer.Next(), consumed.Start+len(consumed.Text)
	p.line += strings.Count(p.text[consumed.Start:p.token.Start], "\n")
	if p.token.Kind == parser.TokenUnterminated {
		p.failNear("unterminated quoted string")
	}
	return consumed
}

// peekSecond returns the token after the next one.
func (p *bodyParser) peekSecond() parser.Token {
	lexer := p.lexer
	return lexer.Next()
}

// matches reports whether token is one of the lowercase keywords or symbols.
func matches(token parser.Token, texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return token.Text == text || token.IsKeyword(text) })
}

func (p *bodyParser) isAt(texts ...string) bool { return matches(p.token, texts...) }

// accept consumes the next token if it is one of texts.
func (p *bodyParser) accept(texts ...string) bool {
	if !p.isAt(texts...) {
		return false
	}
	p.advance()
	return true
}

// expect consumes a sequence of tokens.
func (p *bodyParser) expect(sequence ...string) {
	for _, text := range sequence {
		if !p.accept(text) {
			p.failNear("syntax error")
		}
	}
}

func isIdentifier(token parser.Token) bool {
	return token.Kind == parser.TokenWord || token.Kind == parser.TokenQuotedIdentifier && token.Text[0] == '"'
}

func (p *bodyParser) parseIdentifier() string {
	if !isIdentifier(p.token) {
		p.failNear("syntax error")
	}
	return p.advance().GetIdentifier()
}

func (p *bodyParser) parseDottedName() []string {
	names := []string{p.parseIdentifier()}
	for p.accept(".") {
		names = append(names, p.parseIdentifier())
	}
	return names
}

func (p *bodyParser) isAtString() bool {
	return p.token.Kind == parser.TokenString || p.token.Kind == parser.TokenSpecialString
}

func (p *bodyParser) parseString() string {
	if !p.isAtString() {
		p.failNear("syntax error")
	}
	node, err := parser.ParseExpression(p.advance().Text)
	p.check(err)
	return node.GetAConst().GetSval().GetSval()
}

// readText consumes the tokens before the first terminator outside brackets, and returns their text.
func (p *bodyParser) readText(terminators ...string) string {
	start := p.token.Start
	for depth := 0; depth > 0 || !p.isAt(terminators...); p.advance() {
		switch {
		case p.isAt("(", "["):
			depth++
		case p.isAt(")", "]"):
			depth--
		case p.token.Kind == parser.TokenEnd && terminators[0] == ";" && depth == 0:
			p.failNear("syntax error")
		case (p.isAt(";") || p.token.Kind == parser.TokenEnd) && depth == 0:
			p.failf(sqlstate.SyntaxError, `missing "%s" at end of SQL expression`, strings.ToUpper(terminators[0]))
		}
		if depth < 0 || p.isAt(";") || p.token.Kind == parser.TokenEnd {
			p.failNear("mismatched parentheses")
		}
	}
	return p.text[start:max(start, p.consumedEnd)]
}

// tryParse runs parse, and rewinds the input unless it returns true.
func (p *bodyParser) tryParse(parse func() bool) bool {
	saved := *p
	if parse() {
		return true
	}
	*p = saved
	return false
}
