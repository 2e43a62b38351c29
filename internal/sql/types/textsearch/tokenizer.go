package textsearch

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// tokenKind groups the token types of PostgreSQL's default parser by how they are treated.
type tokenKind uint8

const (
	tokenWord    tokenKind = iota // Only letters, so it is stemmed.
	tokenLiteral                  // A word with digits, an address or a path.
	tokenNumber                   // Also a version.
	tokenMarkup                   // An XML entity, or the protocol of a URL.
	tokenTag
	tokenBlank
)

// token is a part of a text. The tokens that are not compound add up to the text.
type token struct {
	kind tokenKind
	text string
	// isCompound marks a hyphenated word or a URL, whose parts follow as tokens of their own.
	isCompound bool
}

func (t token) takesPosition() bool { return t.kind <= tokenNumber && len(t.text) <= maxLexemeLength }

// tokenizer divides a text. Its scan methods take an offset and return the end of what starts there, or 0.
type tokenizer struct {
	text     string
	position int
	meter    Meter
	visit    func(token) error
	// lookahead counts the bytes that were scanned in vain since the last token.
	lookahead  int
	isInScript bool // Inside a script or style element, all is blank.
	err        error
}

// visitTokens calls visit with each token of text, until it fails.
func visitTokens(meter Meter, text string, visit func(token) error) error {
	t := tokenizer{text: text, meter: meter, visit: visit}
	for t.position < len(text) && t.err == nil {
		t.readToken()
	}
	return t.err
}

// emit reports the text up to end, unless end is 0. It moves there, unless the token is compound.
func (t *tokenizer) emit(kind tokenKind, end int, isCompound bool) bool {
	const bytesPerStep = 16
	if end == 0 {
		return false
	}
	if t.err == nil {
		t.err, t.lookahead = t.meter.Step(2+(end-t.position+t.lookahead)/bytesPerStep), 0
	}
	if t.err == nil {
		t.err = t.visit(token{kind, t.text[t.position:end], isCompound})
	}
	if !isCompound {
		t.position = end
	}
	return true
}

func (t *tokenizer) accept(kind tokenKind, end int) bool { return t.emit(kind, end, false) }

// decodeCharacter returns the character at offset, or 0 at the end of text.
func decodeCharacter(text string, offset int) (character rune, size int) {
	if offset >= len(text) {
		return 0, 0
	}
	return utf8.DecodeRuneInString(text[offset:])
}

func (t *tokenizer) getCharacter(offset int) rune {
	character, _ := decodeCharacter(t.text, offset)
	return character
}

func (t *tokenizer) hasAt(offset int, prefix string) bool {
	return strings.HasPrefix(t.text[offset:], prefix)
}

// skipWhile returns the offset of the first character from offset on that does not match.
func (t *tokenizer) skipWhile(offset int, matches func(rune) bool) int {
	return len(t.text) - len(strings.TrimLeftFunc(t.text[offset:], matches))
}

func isDigit(c rune) bool             { return c >= '0' && c <= '9' }
func isASCIILetter(c rune) bool       { return c|0x20 >= 'a' && c|0x20 <= 'z' }
func isASCIIAlphanumeric(c rune) bool { return isASCIILetter(c) || isDigit(c) }
func isAlphanumeric(c rune) bool      { return isDigit(c) || isLetter(c) }
func isWordCharacter(c rune) bool     { return isAlphanumeric(c) || isMark(c) }

// isLetter is iswalpha.
func isLetter(c rune) bool {
	return isASCIILetter(c) || c >= utf8.RuneSelf && unicode.In(c, unicode.L, unicode.Nl, unicode.Nd, unicode.Other_Alphabetic)
}

// isMark reports whether c continues a word, although it cannot start one.
func isMark(c rune) bool { return c >= utf8.RuneSelf && unicode.In(c, unicode.M, unicode.Cf) }

func (t *tokenizer) readToken() {
	start, first := t.position, t.getCharacter(t.position)
	switch {
	case first == '<' && t.accept(tokenTag, t.scanTag(start)):
	case t.isInScript:
		t.accept(tokenBlank, t.skipWhile(start+1, func(c rune) bool { return c != '<' }))
	case isAlphanumeric(first):
		t.readAlphanumeric()
	case (first == '-' || first == '+') && t.readSignedNumber():
	case first == '&' && t.accept(tokenMarkup, t.scanEntity(start+1)):
	case first == '/' && t.accept(tokenLiteral, t.scanPath(start+1)):
	case (first == '~' || t.hasAt(start, "./") || t.hasAt(start, "..")) && t.accept(tokenLiteral, t.scanPath(start)):
	default:
		_, size := decodeCharacter(t.text, start)
		t.accept(tokenBlank, t.skipWhile(start+size, func(c rune) bool { return !isAlphanumeric(c) && !strings.ContainsRune("<-+&/", c) }))
	}
}

func (t *tokenizer) readAlphanumeric() {
	start := t.position
	digitsEnd := t.skipWhile(start, isDigit)
	if digitsEnd > start && t.accept(tokenNumber, t.scanExponent(digitsEnd)) || t.readAddress() {
		return
	}
	end := t.skipWhile(start, isWordCharacter)
	if end == digitsEnd {
		if numberEnd, _ := t.scanNumber(start); numberEnd > end || !t.hasAt(end, "/") || !t.accept(tokenLiteral, t.scanPath(end+1)) {
			t.accept(tokenNumber, numberEnd)
		}
		return
	}
	kind, isASCIIWord := getWordKind(t.text[start:end]), t.skipWhile(start, isASCIILetter) == end
	mayStartPath := isASCIIWord || kind == tokenLiteral
	switch next := t.getCharacter(end); {
	case isASCIIWord && t.hasAt(end, "://"):
		t.accept(tokenMarkup, end+len("://"))
	case kind == tokenLiteral && next == '@' && t.accept(tokenLiteral, t.scanMailHost(end+1)):
	case mayStartPath && next == '/' && t.accept(tokenLiteral, t.scanPath(end+1)):
	case mayStartPath && next == '.' && isNameCharacter(t.getCharacter(end+1)):
		t.accept(tokenLiteral, t.scanPath(end))
	case t.scanHyphenatedPart(end) > 0:
		t.readHyphenated(end)
	default:
		t.accept(kind, end)
	}
}

func getWordKind(word string) tokenKind {
	if strings.ContainsAny(word, digits) {
		return tokenLiteral
	}
	return tokenWord
}

// scanHyphenatedPart scans a hyphen and a word that is not only digits.
func (t *tokenizer) scanHyphenatedPart(offset int) int {
	if !t.hasAt(offset, "-") || !isAlphanumeric(t.getCharacter(offset+1)) {
		return 0
	}
	if end := t.skipWhile(offset+1, isWordCharacter); end > t.skipWhile(offset+1, isDigit) {
		return end
	}
	return 0
}

func (t *tokenizer) readHyphenated(firstEnd int) {
	end := firstEnd
	for next := end; next > 0; next = t.scanHyphenatedPart(end) {
		end = next
	}
	t.emit(getWordKind(t.text[t.position:end]), end, true)
	for t.position < end {
		partEnd := t.skipWhile(t.position, isWordCharacter)
		t.accept(getWordKind(t.text[t.position:partEnd]), partEnd)
		// Also after the last part, a hyphen is not the sign of a number.
		if t.hasAt(partEnd, "-") && isWordCharacter(t.getCharacter(partEnd+1)) {
			t.accept(tokenBlank, partEnd+1)
		}
	}
}

func (t *tokenizer) readSignedNumber() bool {
	if !isDigit(t.getCharacter(t.position + 1)) {
		return false
	}
	end, isVersion := t.scanNumber(t.position + 1)
	if isVersion {
		t.accept(tokenBlank, t.position+1)
		return true
	}
	return t.accept(tokenNumber, end)
}

// scanNumber scans an integer, a decimal number or a version, starting at a digit.
func (t *tokenizer) scanNumber(offset int) (end int, isVersion bool) {
	pointCount := 0
	for end = t.skipWhile(offset, isDigit); t.hasAt(end, ".") && isDigit(t.getCharacter(end+1)); pointCount++ {
		end = t.skipWhile(end+1, isDigit)
	}
	if pointCount > 1 {
		return end, true
	}
	return max(end, t.scanExponent(end)), false
}

func (t *tokenizer) scanExponent(offset int) int {
	if t.getCharacter(offset)|0x20 != 'e' {
		return 0
	}
	if offset++; t.hasAt(offset, "+") || t.hasAt(offset, "-") {
		offset++
	}
	if !isDigit(t.getCharacter(offset)) {
		return 0
	}
	return t.skipWhile(offset, isDigit)
}
