package parser

import "strings"

// TokenKind classifies a Token.
type TokenKind uint8

// The token kinds.
const (
	TokenEnd              TokenKind = iota
	TokenWord                       // An unquoted identifier or a keyword.
	TokenQuotedIdentifier           // "name"
	TokenString                     // 'text', with no prefix and no continuation line.
	TokenSpecialString              // E'text', B'01', X'ff', N'text', U&'text', $tag$text$tag$, or a continued string.
	TokenNumber                     // Includes any letters that directly follow the digits.
	TokenParameter                  // $1
	TokenOperator                   // Includes ::, := and the range separator "..".
	TokenPunctuation                // Any other single byte.
	TokenUnterminated               // A string, quoted identifier or comment that reaches the end of the text.
)

// Token is one lexical element. Text is a slice of the input that starts at byte offset Start.
type Token struct {
	Kind  TokenKind
	Start int
	Text  string
}

// IsKeyword reports whether t is the given lowercase keyword, in any case.
func (t Token) IsKeyword(keyword string) bool {
	if t.Kind != TokenWord || len(t.Text) != len(keyword) {
		return false
	}
	for index := range len(keyword) {
		if toLower(t.Text[index]) != keyword[index] {
			return false
		}
	}
	return true
}

// GetIdentifier returns the name that a TokenWord, or a TokenQuotedIdentifier without a prefix, stands for.
func (t Token) GetIdentifier() string {
	text := t.Text
	if text[0] == '"' {
		return strings.ReplaceAll(text[1:len(text)-1], `""`, `"`)
	}
	// PostgreSQL folds only ASCII letters.
	return strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}, text)
}

// Lexer splits SQL text at the same boundaries as PostgreSQL's scanner with standard_conforming_strings on. It does
// not allocate, and it validates nothing.
type Lexer struct {
	text     string
	position int
	// signsEnd ends the run of + and - that an operator gave back. Scanning it again would take quadratic time.
	signsEnd int
}

// NewLexer returns a lexer at the start of text.
func NewLexer(text string) Lexer { return Lexer{text: text} }

// Next returns the next token, skipping white space and comments.
func (l *Lexer) Next() Token {
	isTerminated := l.skipSeparators()
	start := l.position
	kind := TokenEnd
	switch {
	case !isTerminated:
		kind, l.position = TokenUnterminated, len(l.text)
	case start < len(l.text):
		kind = l.scanToken()
	}
	return Token{Kind: kind, Start: start, Text: l.text[start:l.position]}
}

// peek returns the byte at offset from the position, or 0 past the end.
func (l *Lexer) peek(offset int) byte {
	if l.position+offset < len(l.text) {
		return l.text[l.position+offset]
	}
	return 0
}

// skipSeparators returns false, at the start of the comment, if a block comment is unterminated.
func (l *Lexer) skipSeparators() bool {
	for {
		switch character := l.peek(0); {
		case isSpace(character):
			l.position++
		case character == '-' && l.peek(1) == '-':
			l.skipLineComment()
		case character == '/' && l.peek(1) == '*':
			if !l.skipBlockComment() {
				return false
			}
		default:
			return true
		}
	}
}

func (l *Lexer) skipLineComment() {
	for l.position < len(l.text) && !isNewline(l.text[l.position]) {
		l.position++
	}
}

func (l *Lexer) skipBlockComment() bool {
	depth := 0
	for index := l.position; index+1 < len(l.text); index++ {
		switch l.text[index : index+2] {
		case "/*":
			depth++
			index++
		case "*/":
			index++
			if depth--; depth == 0 {
				l.position = index + 1
				return true
			}
		}
	}
	return false
}

func (l *Lexer) scanToken() TokenKind {
	character, next := l.peek(0), l.peek(1)
	switch {
	case isWordStart(character):
		return l.scanWord()
	case isDigit(character), character == '.' && isDigit(next):
		return l.scanNumber()
	case character == '\'':
		return l.scanString(TokenString, false)
	case character == '"':
		return l.scanQuotedIdentifier()
	case character == '$':
		return l.scanDollar()
	case character == ':' && (next == ':' || next == '='), character == '.' && next == '.':
		l.position += 2
		return TokenOperator
	case isOperatorCharacter(character):
		return l.scanOperator()
	}
	l.position++
	return TokenPunctuation
}

func (l *Lexer) scanWord() TokenKind {
	switch prefix, next := toLower(l.peek(0)), l.peek(1); {
	case next == '\'' && (prefix == 'e' || prefix == 'b' || prefix == 'x' || prefix == 'n'):
		l.position++
		return l.scanString(TokenSpecialString, prefix == 'e')
	case prefix == 'u' && next == '&' && l.peek(2) == '\'':
		l.position += 2
		return l.scanString(TokenSpecialString, false)
	case prefix == 'u' && next == '&' && l.peek(2) == '"':
		l.position += 2
		return l.scanQuotedIdentifier()
	}
	l.skipWordCharacters()
	return TokenWord
}

func (l *Lexer) skipWordCharacters() {
	for character := l.peek(0); isWordStart(character) || isDigit(character) || character == '$'; character = l.peek(0) {
		l.position++
	}
}

func (l *Lexer) skipDigits() {
	for isDigit(l.peek(0)) || l.peek(0) == '_' {
		l.position++
	}
}

func (l *Lexer) scanNumber() TokenKind {
	l.skipDigits()
	if l.peek(0) == '.' && l.peek(1) != '.' {
		l.position++
		l.skipDigits()
	}
	if toLower(l.peek(0)) == 'e' && (l.peek(1) == '+' || l.peek(1) == '-') && isDigit(l.peek(2)) {
		l.position += 2
	}
	for isWordStart(l.peek(0)) || isDigit(l.peek(0)) {
		l.position++
	}
	return TokenNumber
}

// scanString starts at the opening quote. A continuation keeps the escape mode of the first part.
func (l *Lexer) scanString(kind TokenKind, hasEscapes bool) TokenKind {
	for l.position++; l.position < len(l.text); l.position++ {
		if !hasEscapes {
			length := strings.IndexByte(l.text[l.position:], '\'')
			if length < 0 {
				break
			}
			l.position += length
		}
		switch character := l.text[l.position]; {
		case character == '\\' && hasEscapes, character == '\'' && l.peek(1) == '\'':
			l.position++
		case character == '\'':
			l.position++
			if !l.skipToContinuation() {
				return kind
			}
			kind = TokenSpecialString
		}
	}
	l.position = len(l.text)
	return TokenUnterminated
}

// skipToContinuation moves to the next quote if only white space with a newline, and line comments, precede it.
func (l *Lexer) skipToContinuation() bool {
	start, hasNewline := l.position, false
	for {
		switch character := l.peek(0); {
		case isSpace(character):
			hasNewline = hasNewline || isNewline(character)
			l.position++
		case character == '-' && l.peek(1) == '-':
			l.skipLineComment()
		case character == '\'' && hasNewline:
			return true
		default:
			l.position = start
			return false
		}
	}
}

func (l *Lexer) scanQuotedIdentifier() TokenKind {
	for l.position++; l.position < len(l.text); l.position++ {
		if l.text[l.position] == '"' {
			l.position++
			if l.peek(0) != '"' {
				return TokenQuotedIdentifier
			}
		}
	}
	return TokenUnterminated
}

func (l *Lexer) scanDollar() TokenKind {
	start := l.position
	l.position++
	if isDigit(l.peek(0)) {
		for isDigit(l.peek(0)) {
			l.position++
		}
		return TokenParameter
	}
	for isWordStart(l.peek(0)) || isDigit(l.peek(0)) {
		l.position++
	}
	if l.peek(0) != '$' {
		l.position = start + 1
		return TokenPunctuation
	}
	l.position++
	delimiter := l.text[start:l.position]
	length := strings.Index(l.text[l.position:], delimiter)
	if length < 0 {
		l.position = len(l.text)
		return TokenUnterminated
	}
	l.position += length + len(delimiter)
	return TokenSpecialString
}

// scanOperator stops before a comment. An operator made only of SQL-standard characters cannot end in + or -, so
// that a=-1 has two operators.
func (l *Lexer) scanOperator() TokenKind {
	start := l.position
	if start < l.signsEnd {
		l.position++
		return TokenOperator
	}
	for l.position++; isOperatorCharacter(l.peek(0)); l.position++ {
		if l.peek(0) == '-' && l.peek(1) == '-' || l.peek(0) == '/' && l.peek(1) == '*' {
			break
		}
	}
	if operator := l.text[start:l.position]; len(operator) > 1 && !strings.ContainsAny(operator, "~!@#^&|`?%") {
		l.signsEnd, l.position = l.position, start+max(1, len(strings.TrimRight(operator, "+-")))
	}
	return TokenOperator
}

func toLower(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

func isNewline(character byte) bool { return character == '\n' || character == '\r' }

func isSpace(character byte) bool { return character == ' ' || '\t' <= character && character <= '\r' }

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWordStart(character byte) bool {
	lower := character | 0x20
	return 'a' <= lower && lower <= 'z' || character == '_' || character >= 0x80
}

func isOperatorCharacter(character byte) bool {
	switch character {
	case '+', '-', '*', '/', '<', '>', '=', '~', '!', '@', '#', '^', '&', '|', '`', '?', '%':
		return true
	}
	return false
}
