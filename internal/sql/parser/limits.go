package parser

import (
	"strings"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// The limits of one query text.
const (
	// MaxTextSize is in bytes.
	MaxTextSize = 16 << 20
	// MaxTokenCount bounds the time and memory of a parse.
	MaxTokenCount = 1 << 20
	// MaxTreeDepth is the height of a syntax tree in messages. An operator takes two, and a set operation one.
	MaxTreeDepth = 10_000
	// maxRescannedSize bounds the bytes that PostgreSQL's scanner reads more than once.
	maxRescannedSize = MaxTextSize
)

// rescanCounter bounds the time of PostgreSQL's scanner, which reads to the end of a run of operator characters from
// every operator and comment that starts in it.
type rescanCounter struct {
	text         string
	runEnd, size int
}

func (c *rescanCounter) addScan(start int) {
	if start < c.runEnd {
		c.size += c.runEnd - start
		return
	}
	for c.runEnd = start; c.runEnd < len(c.text) && isOperatorCharacter(c.text[c.runEnd]); {
		c.runEnd++
	}
}

// addComments counts the block comments in text[start:end].
func (c *rescanCounter) addComments(start, end int) {
	for ; start+1 < end; start++ {
		if c.text[start] == '/' && c.text[start+1] == '*' {
			c.addScan(start)
		}
	}
}

// CheckLimits returns the number of tokens in text, or an error if text is too large to parse.
func CheckLimits(text string) (tokenCount int, err error) {
	if len(text) > MaxTextSize {
		return 0, sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
			"query text of %d bytes exceeds the limit of %d bytes", len(text), MaxTextSize).MarkRestriction()
	}
	if strings.IndexByte(text, 0) >= 0 {
		return 0, sqlstate.Errorf(sqlstate.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x00`)
	}
	lexer, rescans := NewLexer(text), rescanCounter{text: text}
	for previousEnd := 0; ; tokenCount++ {
		token := lexer.Next()
		rescans.addComments(previousEnd, token.Start)
		previousEnd = token.Start + len(token.Text)
		switch {
		case token.Kind == TokenOperator:
			rescans.addScan(token.Start)
		case token.Kind == TokenUnterminated && token.Text[0] == '/':
			rescans.addComments(token.Start, previousEnd)
		}
		switch {
		case rescans.size > maxRescannedSize:
			return 0, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "query text has too many adjacent operators and comments").
				WithHint("Separate them with spaces.").MarkRestriction()
		case token.Kind == TokenEnd:
			return tokenCount, nil
		case tokenCount == MaxTokenCount:
			return 0, sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
				"query text exceeds the limit of %d tokens", MaxTokenCount).WithHint("Split it, or use COPY.").MarkRestriction()
		}
	}
}

func newDepthError() error {
	return sqlstate.Errorf(sqlstate.StatementTooComplex, "stack depth limit exceeded").
		WithDetail("A syntax tree can have %d levels, which is a chain of about %d operators.", MaxTreeDepth, MaxTreeDepth/2)
}
