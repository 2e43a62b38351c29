package parser

import "strings"

// maxSplitTextSize keeps bulk scripts, whose statements rarely repeat, from filling the caches.
const maxSplitTextSize = 256 << 10

// SplitScript returns the statements of text without their trees, so that each can be parsed and cached by itself. It
// returns nil unless there are several, and the semicolons alone determine their bounds.
func SplitScript(text string) (statements []Statement) {
	if _, rest, _ := strings.Cut(text, ";"); len(text) > maxSplitTextSize || strings.TrimSpace(rest) == "" || strings.IndexByte(text, 0) >= 0 {
		return nil
	}
	lexer, start, depth := NewLexer(text), -1, 0
	for {
		switch token := lexer.Next(); {
		case token.Kind == TokenEnd || token.Text == ";":
			if depth != 0 { // The actions of a rule.
				return nil
			}
			if start >= 0 {
				statements, start = append(statements, Statement{Text: text[start:token.Start], Offset: start}), -1
			}
			if token.Kind != TokenEnd {
				continue
			} else if len(statements) < 2 {
				return nil
			}
			return statements
		case token.IsKeyword("atomic"): // The body of a function.
			return nil
		default:
			if start < 0 {
				start = token.Start
			}
			switch token.Text {
			case "(":
				depth++
			case ")":
				depth--
			}
		}
	}
}
