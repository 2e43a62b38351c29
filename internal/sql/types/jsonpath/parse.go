package jsonpath

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxTokenCount bounds the depth of a path, and so of every recursion over it.
const maxTokenCount = 4000

var tokenPattern = regexp.MustCompile(`(?s)^\s*(\$?"(?:[^"\\]|\\.)*"|0[xob][[:xdigit:]](?:_?[[:xdigit:]])*|` +
	`(?:(?:0|[1-9](?:_?\d)*)(?:\.(?:\d(?:_?\d)*)?)?|\.\d(?:_?\d)*)(?:[eE][+-]?\d(?:_?\d)*)?|` +
	`\*\*|&&|\|\||[=!<>]=|<>|\$?[^\s?%$.[\]{}()|&!=<>@#,*:\-+/\\"]+|\S)`)

// parser is a precedence-climbing parser. After its first error it sees only the end of the input.
type parser struct {
	token, rest                 string
	tokenCount                  int
	filterDepth, subscriptDepth int
	err                         error
}

// Parse is the input function of jsonpath.
func Parse(text string) (*Path, error) {
	p := parser{rest: text}
	p.advance()
	if p.token == "" {
		return nil, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `invalid input syntax for type jsonpath: "%s"`, text)
	}
	path := &Path{isStrict: !p.skip("lax") && p.skip("strict")}
	path.root = p.parseBinary(precedenceOr)
	p.require(p.token == "")
	return path, p.err
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err, p.token, p.rest = err, "", ""
	}
}

// require reports a syntax error at the current token unless isValid is set.
func (p *parser) require(isValid bool) {
	switch {
	case isValid:
	case p.token == "":
		p.fail(sqlstate.Errorf(sqlstate.SyntaxError, "syntax error at end of jsonpath input"))
	default:
		p.fail(sqlstate.Errorf(sqlstate.SyntaxError, `syntax error at or near "%s" of jsonpath input`, p.token))
	}
}

// advance returns the current token and reads the next.
func (p *parser) advance() string {
	current := p.token
	if match := tokenPattern.FindStringSubmatch(p.rest); match != nil {
		p.token, p.rest = match[1], p.rest[len(match[0]):]
	} else {
		p.token = ""
	}
	if p.tokenCount++; p.tokenCount > maxTokenCount {
		p.fail(sqlstate.Errorf(sqlstate.StatementTooComplex, "a jsonpath can hold at most %d tokens", maxTokenCount))
	}
	return current
}

func (p *parser) skip(token string) bool {
	isMatch := strings.EqualFold(p.token, token)
	if isMatch {
		p.advance()
	}
	return isMatch
}

func (p *parser) expect(token string) { p.require(p.skip(token)) }

func (p *parser) parseExpression() *node {
	expression := p.parseBinary(precedenceSum)
	p.require(!expression.isPredicate())
	return expression
}

func (p *parser) parseEnclosedPredicate() *node {
	p.expect("(")
	predicate := p.parseBinary(precedenceOr)
	p.require(predicate.isPredicate())
	p.expect(")")
	return predicate
}

func (p *parser) parseBinary(minPrecedence int) *node {
	left := p.parseUnary()
	for {
		operator := strings.ToLower(p.token)
		if canonical, isAlias := map[string]string{"<>": "!=", "starts": "starts with", "like_regex": "=="}[operator]; isAlias {
			operator = canonical
		}
		precedence, isOperator := binaryPrecedences[operator]
		if !isOperator || precedence < minPrecedence {
			return left
		}
		isLogical := precedence <= precedenceAnd
		p.require(left.isPredicate() == isLogical)
		if p.skip("like_regex") {
			left = p.parsePattern(left)
			continue
		}
		p.advance()
		if operator == "starts with" {
			p.expect("with")
		}
		left = &node{kind: kindArithmetic, name: operator, left: left, right: p.parseBinary(precedence + 1)}
		p.require(left.right.isPredicate() == isLogical)
		if isLogical {
			left.kind = kindLogical
		} else if precedence == precedenceComparison {
			left.kind = kindComparison
		}
	}
}

func (p *parser) parsePattern(left *node) *node {
	pattern := &node{kind: kindPattern, left: left, value: jsonb.NewString(p.parseString())}
	if p.skip("flag") {
		if pattern.name = p.parseString(); strings.Trim(pattern.name, "ismxq") != "" {
			p.fail(sqlstate.Errorf(sqlstate.SyntaxError, "invalid input syntax for type jsonpath").
				WithDetail(`Unrecognized flag in "%s" in LIKE_REGEX predicate.`, pattern.name))
		} else if strings.Contains(pattern.name, "x") && !strings.Contains(pattern.name, "q") {
			p.fail(sqlstate.Errorf(sqlstate.FeatureNotSupported, `the flag "x" of like_regex is not supported`))
		}
		pattern.name = string(slices.DeleteFunc([]rune("ismxq"), func(flag rune) bool { return !strings.ContainsRune(pattern.name, flag) }))
	}
	return pattern
}

func (p *parser) parseString() string {
	p.require(len(p.token) > 1 && p.token[0] == '"')
	return p.unquote(p.advance())
}

// unquote returns the content of a string token, and any other token as it is.
func (p *parser) unquote(token string) string {
	if !strings.HasPrefix(token, `"`) {
		return token
	}
	value, err := jsonb.Parse(escapePattern.ReplaceAllStringFunc(token, convertEscape))
	if err != nil {
		p.fail(sqlstate.Errorf(sqlstate.SyntaxError, "invalid string %s in jsonpath input", token))
		return ""
	}
	return value.GetText()
}

// escapePattern matches the escapes and control characters that a path allows and JSON does not.
var escapePattern = regexp.MustCompile(`\\(?:x[[:xdigit:]]{2}|u\{[[:xdigit:]]{1,6}\}|[^ubfnrtx])|[\x01-\x1f]`)

func convertEscape(escape string) string {
	text := strings.TrimPrefix(escape, `\`)
	if code, err := strconv.ParseUint(strings.Trim(text[1:], "{}"), 16, 21); err == nil {
		text = string(rune(code))
	} else if text == "v" {
		text = "\v"
	}
	quoted := jsonb.AppendQuoted(nil, text)
	return string(quoted[1 : len(quoted)-1])
}

func (p *parser) parseUnary() *node {
	switch {
	case p.token == "+" || p.token == "-":
		signed := &node{kind: kindSign, name: p.advance(), left: p.parseUnary()}
		p.require(!signed.left.isPredicate())
		if operand := signed.left; operand.kind == kindLiteral && operand.value.GetKind() == jsonb.KindNumber {
			if signed.name == "-" {
				operand.value = jsonb.NewNumber(operand.value.GetNumber().Negate())
			}
			return operand
		}
		return signed
	case p.skip("!"):
		if strings.EqualFold(p.token, "exists") {
			return &node{kind: kindNot, left: p.parseUnary()}
		}
		return &node{kind: kindNot, left: p.parseEnclosedPredicate()}
	case p.skip("exists"):
		p.expect("(")
		exists := &node{kind: kindExists, left: p.parseExpression()}
		p.expect(")")
		return exists
	}
	operand := p.parsePrimary()
	if operand.isPredicate() && p.skip("is") {
		p.expect("unknown")
		return &node{kind: kindUnknown, left: operand}
	}
	for accessor := p.parseAccessor(); accessor != nil; accessor = p.parseAccessor() {
		accessor.left, operand = operand, accessor
	}
	return operand
}

func (p *parser) parsePrimary() *node {
	switch token := p.token; {
	case p.skip("("):
		inner := p.parseBinary(precedenceOr)
		p.expect(")")
		return inner
	case p.skip("$"):
		return &node{kind: kindRoot, name: token}
	case p.skip("@"):
		if p.filterDepth == 0 {
			p.fail(sqlstate.Errorf(sqlstate.SyntaxError, "@ is not allowed in root expressions"))
		}
		return &node{kind: kindCurrent, name: token}
	case p.skip("last"):
		if p.subscriptDepth == 0 {
			p.fail(sqlstate.Errorf(sqlstate.SyntaxError, "LAST is allowed only in array subscripts"))
		}
		return &node{kind: kindLast, name: "last"}
	case strings.HasPrefix(token, "$"):
		return &node{kind: kindVariable, name: p.unquote(p.advance()[1:])}
	case strings.HasPrefix(token, `"`):
		return &node{value: jsonb.NewString(p.parseString())}
	}
	value, err := jsonb.Parse(p.token)
	if number, numberErr := decimal.Parse(p.token); numberErr == nil && number.IsFinite() {
		value, err = jsonb.NewNumber(number), nil
	}
	p.require(err == nil)
	if err != nil {
		value = jsonb.Null
	}
	p.advance()
	return &node{value: value}
}

// parseAccessor returns nil if no accessor follows.
func (p *parser) parseAccessor() *node {
	switch {
	case p.skip("?"):
		p.filterDepth++
		defer func() { p.filterDepth-- }()
		return &node{kind: kindFilter, right: p.parseEnclosedPredicate()}
	case p.skip("["):
		return p.parseSubscripts()
	case !p.skip("."):
		return nil
	case p.skip("*"):
		return &node{kind: kindMembers}
	case p.skip("**"):
		return &node{kind: kindDescend, levels: p.parseLevels()}
	}
	p.require(p.token != "" && p.token != `"` && !strings.ContainsAny(p.token[:1], "0123456789?%$.[]{}()|&!=<>@#,*:-+/\\"))
	token := p.advance()
	if !p.skip("(") {
		return &node{kind: kindMember, name: p.unquote(token)}
	}
	name := strings.ToLower(token)
	if slices.Contains([]string{"datetime", "date", "time", "time_tz", "timestamp", "timestamp_tz", "decimal"}, name) {
		p.fail(sqlstate.Unsupportedf("jsonpath item method .%s()", name))
	}
	p.require(methods[name] != nil)
	p.expect(")")
	return &node{kind: kindMethod, name: name}
}

func (p *parser) parseSubscripts() *node {
	accessor := &node{kind: kindElements}
	p.subscriptDepth++
	for hasSubscript := !p.skip("*"); hasSubscript; hasSubscript = p.skip(",") {
		subscript := [2]*node{p.parseExpression()}
		if p.skip("to") {
			subscript[1] = p.parseExpression()
		}
		accessor.kind, accessor.subscripts = kindIndexes, append(accessor.subscripts, subscript)
	}
	p.subscriptDepth--
	p.expect("]")
	return accessor
}

func (p *parser) parseLevels() [2]int {
	if !p.skip("{") {
		return [2]int{0, lastLevel}
	}
	parseLevel := func() int {
		level, err := strconv.ParseUint(p.token, 10, 31)
		if p.skip("last") {
			return lastLevel
		}
		p.require(err == nil)
		p.advance()
		return int(level)
	}
	first := parseLevel()
	levels := [2]int{first, first}
	if p.skip("to") {
		levels[1] = parseLevel()
	}
	p.expect("}")
	return levels
}
