package parser

import (
	"strings"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// The limits of one query text.
const (
	// MaxTextSize is in bytes.
	MaxTextSize = 16 << 20
	// MaxTokenCount bounds the time and memory of a parse, which cannot be interrupted.
	MaxTokenCount = 1 << 20
	// MaxDepth bounds the estimated height of the syntax tree, which the C library walks recursively without a stack
	// check. An operator, join or set operation counts 1, and a level of parentheses counts groupDepth.
	MaxDepth   = 3000
	groupDepth = 3
)

// group is the depth estimate of the text between two brackets, or between CASE and END.
type group struct {
	isCase bool
	// tableDepth counts joins and set operations, whose chains continue across separators.
	tableDepth int
	// operatorCount and childDepth describe the expression since the last separator.
	operatorCount, childDepth int
	// expressionDepth is the maximum over the expressions that have ended.
	expressionDepth int
	// pendingBetweenCount is the number of following ANDs that belong to a BETWEEN, and so separate nothing.
	pendingBetweenCount int
}

func (g *group) endExpression() {
	g.expressionDepth = max(g.expressionDepth, g.operatorCount+g.childDepth)
	g.operatorCount, g.childDepth = 0, 0
}

func (g *group) getDepth() int {
	return g.tableDepth + max(g.expressionDepth, g.operatorCount+g.childDepth)
}

// groupStack holds the open groups. Its first element is the statement.
type groupStack []group

func (s groupStack) closeGroup() groupStack {
	if len(s) == 1 {
		return s
	}
	parent := &s[len(s)-2]
	parent.childDepth = max(parent.childDepth, s[len(s)-1].getDepth()+groupDepth)
	return s[:len(s)-1]
}

func (s groupStack) addPunctuation(character byte) groupStack {
	switch character {
	case '(', '[':
		return append(s, group{})
	case ')', ']':
		// CASE can be a column label, which no END follows.
		for s[len(s)-1].isCase {
			s = s.closeGroup()
		}
		return s.closeGroup()
	case ',':
		s[len(s)-1].endExpression()
	case ';':
		s[len(s)-1] = group{isCase: s[len(s)-1].isCase, expressionDepth: s[len(s)-1].expressionDepth}
	}
	return s
}

func (s groupStack) addWord(word string) groupStack {
	var lowercase [len("intersect")]byte
	if len(word) > len(lowercase) {
		return s
	}
	for index := range len(word) {
		lowercase[index] = toLower(word[index])
	}
	switch current := &s[len(s)-1]; string(lowercase[:len(word)]) {
	case "case":
		return append(s, group{isCase: true})
	case "end":
		if current.isCase {
			return s.closeGroup()
		}
	case "join", "union", "intersect", "except":
		current.tableDepth++
	case "between":
		current.pendingBetweenCount++
		current.operatorCount++
	case "is", "isnull", "notnull", "not", "in", "like", "ilike", "similar", "at", "collate", "operator", "overlaps":
		current.operatorCount++
	case "and":
		if current.pendingBetweenCount > 0 {
			current.pendingBetweenCount--
			break
		}
		current.endExpression()
	case "or", "when", "select": // The grammar flattens chains of AND and of OR.
		current.endExpression()
	}
	return s
}

// CheckLimits returns the number of tokens in text, or an error if text is unsafe to pass to the C library.
func CheckLimits(text string) (tokenCount int, err error) {
	if len(text) > MaxTextSize {
		return 0, sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
			"query text of %d bytes exceeds the limit of %d bytes", len(text), MaxTextSize)
	}
	if strings.IndexByte(text, 0) >= 0 {
		return 0, sqlstate.Errorf(sqlstate.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x00`)
	}
	stack := append(make(groupStack, 0, 16), group{})
	lexer, isFieldName := NewLexer(text), false
	for token := lexer.Next(); token.Kind != TokenEnd; token = lexer.Next() {
		switch {
		case token.Kind == TokenPunctuation:
			stack = stack.addPunctuation(token.Text[0])
		case token.Kind == TokenOperator:
			stack[len(stack)-1].operatorCount++
		case token.Kind == TokenWord && !isFieldName:
			stack = stack.addWord(token.Text)
		}
		isFieldName = token.Text == "."
		if (len(stack)-1)*groupDepth+stack[len(stack)-1].getDepth() > MaxDepth {
			return 0, newDepthError()
		}
		if tokenCount++; tokenCount > MaxTokenCount {
			return 0, sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
				"query text exceeds the limit of %d tokens", MaxTokenCount).WithHint("Split it, or use COPY.")
		}
	}
	return tokenCount, nil
}

func newDepthError() error {
	return sqlstate.Errorf(sqlstate.StatementTooComplex, "stack depth limit exceeded").
		WithDetail("A statement can chain %d operators or nest %d levels of parentheses.", MaxDepth, MaxDepth/groupDepth)
}
