package regex

import (
	"fmt"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// classes holds the content of a Go bracket expression for each named class.
var classes = map[string]string{
	"alpha": `\pL`, "alnum": `\pL0-9`, "word": `\pL0-9_`, "digit": `0-9`, "upper": `\p{Lu}`, "lower": `\p{Ll}`,
	"space": `\t-\r\x85\pZ`, "blank": `\t `, "punct": `\pP\pS`, "cntrl": `\p{Cc}`, "xdigit": `0-9A-Fa-f`,
	"ascii": `\x00-\x7f`, "graph": `\pL\pM\pN\pP\pS`, "print": `\pL\pM\pN\pP\pS\p{Zs}`,
}

var (
	classEscapes     = map[byte]string{'d': classes["digit"], 's': classes["space"], 'w': classes["word"]}
	characterEscapes = map[byte]rune{
		'a': '\a',
		'b': '\b',
		'B': '\\',
		'e': 0x1b,
		'f': '\f',
		'n': '\n',
		'r': '\r',
		't': '\t',
		'v': '\v',
	}
)

// complementClass returns the content of a bracket expression that matches what class does not.
func complementClass(class string) string {
	tree, _ := syntax.Parse("[^"+class+"]", syntax.Perl) // Every named class is valid.
	var ranges strings.Builder
	for bounds := range slices.Chunk(tree.Rune, 2) {
		fmt.Fprintf(&ranges, `\x{%x}-\x{%x}`, bounds[0], bounds[1])
	}
	return ranges.String()
}

const invalidEscape = `invalid escape \ sequence`

// characterSet is the set of characters that one position of a pattern accepts.
type characterSet struct {
	goSyntax string
	ranges   []rune // Sorted pairs of inclusive bounds.
}

func (s *characterSet) contains(character rune) bool {
	index, isBound := slices.BinarySearch(s.ranges, character)
	return isBound || index%2 == 1
}

func quoteCharacter(character rune) string { return fmt.Sprintf(`\x{%x}`, character) }

// makeCharacterNode returns the node for the content of a Go bracket expression.
func (p *parser) makeCharacterNode(content string) *node {
	set := p.sets[content]
	if set == nil {
		set = &characterSet{goSyntax: "[" + content + "]"}
		if p.IgnoresCase {
			set.goSyntax = "(?i:" + set.goSyntax + ")"
		}
		tree, err := syntax.Parse(set.goSyntax, syntax.Perl)
		if err != nil {
			return p.fail("invalid character range")
		}
		set.ranges, p.sets[content] = listRanges(tree), set
	}
	if p.rangeCount += len(set.ranges) / 2; p.rangeCount > maxRangeCount {
		return p.fail(tooComplex)
	}
	return &node{kind: kindCharacter, set: set}
}

// listRanges returns the bounds of a parsed bracket expression, which Go's parser may have simplified.
func listRanges(tree *syntax.Regexp) []rune {
	switch tree.Op {
	case syntax.OpAnyChar:
		return []rune{0, unicode.MaxRune}
	case syntax.OpAnyCharNotNL:
		return []rune{0, '\n' - 1, '\n' + 1, unicode.MaxRune}
	case syntax.OpLiteral:
		first, second := tree.Rune[0], tree.Rune[0]
		if tree.Flags&syntax.FoldCase != 0 {
			second = unicode.SimpleFold(first)
		}
		return []rune{min(first, second), min(first, second), max(first, second), max(first, second)}
	}
	return tree.Rune
}

// getNegationPrefix returns the start of the content of a negated bracket expression.
func (p *parser) getNegationPrefix() string {
	if p.DotStopsAtNewline {
		return `^\n`
	}
	return `^\x00`
}

// parseBracket parses what follows an opening bracket.
func (p *parser) parseBracket() *node {
	var content strings.Builder
	if p.skip("^") {
		content.WriteString(p.getNegationPrefix())
	}
	for isFirst := true; p.err == nil && (isFirst || !p.skip("]")); isFirst = false {
		switch {
		case p.rest == "":
			return p.fail("brackets [] not balanced")
		case content.Len() > maxBracketLength:
			return p.fail(tooComplex)
		case p.skip("[:"):
			var name string
			if name, p.rest, _ = strings.Cut(p.rest, ":]"); classes[name] == "" {
				return p.fail("invalid character class")
			}
			content.WriteString(classes[name])
		case p.skip("[.") || p.skip("[="):
			p.err = sqlstate.Unsupportedf("a collating element in a regular expression")
		case p.skip(`\`):
			content.WriteString(p.parseCharacterEscape())
		case !isFirst && !strings.HasPrefix(p.rest, "-]") && p.skip("-"):
			content.WriteByte('-')
		default:
			content.WriteString(quoteCharacter(p.takeRune()))
		}
	}
	return p.makeCharacterNode(content.String())
}

// parseCharacterEscape parses what follows a backslash, and returns it as the content of a Go bracket expression.
func (p *parser) parseCharacterEscape() string {
	if p.rest == "" {
		p.fail(invalidEscape)
		return ""
	}
	if p.rest[0] >= '0' && p.rest[0] <= '7' {
		return p.parseCodePoint(8, 1, 3)
	}
	character := p.takeRune()
	if character >= utf8.RuneSelf || !unicode.IsLetter(character) && !unicode.IsDigit(character) {
		return quoteCharacter(character)
	}
	switch letter, class := byte(character), classEscapes[byte(character)|0x20]; {
	case class != "" && letter < 'a':
		return complementClass(class)
	case class != "":
		return class
	case characterEscapes[letter] != 0:
		return quoteCharacter(characterEscapes[letter])
	case letter == 'c' && p.rest != "":
		return quoteCharacter(p.takeRune() & 0x1f)
	case letter == 'x':
		return p.parseCodePoint(16, 1, 8)
	case letter == 'u':
		return p.parseCodePoint(16, 4, 4)
	case letter == 'U':
		return p.parseCodePoint(16, 8, 8)
	}
	p.fail(invalidEscape)
	return ""
}

func (p *parser) parseCodePoint(base, minLength, maxLength int) string {
	alphabet := "0123456789abcdefABCDEF"
	if base == 8 {
		alphabet = alphabet[:8]
	}
	length := min(len(p.rest)-len(strings.TrimLeft(p.rest, alphabet)), maxLength)
	code, err := strconv.ParseUint(p.rest[:length], base, 32)
	if err != nil || length < minLength || code > unicode.MaxRune {
		p.fail(invalidEscape)
		return ""
	}
	p.rest = p.rest[length:]
	return quoteCharacter(rune(code))
}
