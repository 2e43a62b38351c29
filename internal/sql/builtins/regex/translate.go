// Package regex runs PostgreSQL's regular expressions on Go's linear-time engine, or, if they have back
// references, lookaround or word boundaries, on a backtracking matcher.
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

// Options are the flags of a regular expression.
type Options struct {
	IgnoresCase bool
	// DotStopsAtNewline also applies to negated bracket expressions.
	DotStopsAtNewline bool
	AnchorsMatchLines bool
	IgnoresWhitespace bool
	IsLiteral         bool
	IsGlobal          bool
}

// ParseOptions returns the options of a flags argument.
func ParseOptions(flags string) (Options, error) {
	var options Options
	for _, flag := range flags {
		if !options.set(flag) {
			return options, sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid regular expression option: "%c"`, flag)
		}
	}
	return options, nil
}

func (o *Options) set(flag rune) bool {
	switch flag {
	case 'g':
		o.IsGlobal = true
	case 'c', 'i':
		o.IgnoresCase = flag == 'i'
	case 'm', 'n', 'p', 'w', 's':
		o.DotStopsAtNewline, o.AnchorsMatchLines = flag != 'w' && flag != 's', flag != 'p' && flag != 's'
	case 't', 'x':
		o.IgnoresWhitespace = flag == 'x'
	case 'q':
		o.IsLiteral = true
	default:
		return false
	}
	return true
}

func newSyntaxError(problem string) error {
	return sqlstate.Errorf(sqlstate.InvalidRegularExpression, "invalid regular expression: %s", problem)
}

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
	anchorEscapes = map[byte]string{'A': `\A`, 'Z': `\z`}
	// wordEscapes need backtracking, because Go's engine knows only ASCII words and no direction.
	wordEscapes = map[byte]string{
		'y': `\b`, 'Y': `\B`,
		'm': `\b(?P<` + groupAhead + `>[` + classes["word"] + `])`,
		'M': `\b(?P<` + groupNegated + groupAhead + `>[` + classes["word"] + `])`,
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

// translator rewrites a pattern in Go's syntax.
type translator struct {
	Options
	rest   string
	output strings.Builder
	// prefersShortest is set if the first quantifier is non-greedy, which decides for the whole expression.
	prefersShortest, hasQuantifier bool
	needsBacktracking              bool
	groupCount                     int
	// openGroups says of each open parenthesis whether it is, or lies inside, a lookaround.
	openGroups []bool
}

func (t *translator) skip(prefix string) (found bool) {
	t.rest, found = strings.CutPrefix(t.rest, prefix)
	return found
}

func (t *translator) takeRune() rune {
	character, size := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[size:]
	return character
}

func (t *translator) writeLiteral(character rune) { fmt.Fprintf(&t.output, `\x{%x}`, character) }

func (t *translator) translate() error {
	if err := t.readDirectives(); err != nil {
		return err
	}
	for flag, isSet := range map[string]bool{"(?i)": t.IgnoresCase, "(?s)": !t.DotStopsAtNewline, "(?m)": t.AnchorsMatchLines} {
		if isSet {
			t.output.WriteString(flag)
		}
	}
	for t.rest != "" {
		if t.IsLiteral {
			t.writeLiteral(t.takeRune())
		} else if err := t.translateItem(); err != nil {
			return err
		}
	}
	return nil
}

// readDirectives reads a leading ***= or (?flags).
func (t *translator) readDirectives() error {
	if t.IsLiteral = t.IsLiteral || t.skip("***="); t.IsLiteral {
		return nil
	}
	t.skip("***:")
	if len(t.rest) < 3 || !strings.HasPrefix(t.rest, "(?") || !unicode.IsLetter(rune(t.rest[2])) {
		return nil
	}
	flags, rest, isClosed := strings.Cut(t.rest[2:], ")")
	for _, flag := range flags {
		if !isClosed || flag == 'g' || !t.set(flag) {
			return newSyntaxError("invalid embedded option")
		}
	}
	t.rest = rest
	return nil
}

func (t *translator) translateItem() error {
	switch {
	case t.skip("[[:<:]]"):
		t.rest = `\m` + t.rest
	case t.skip("[[:>:]]"):
		t.rest = `\M` + t.rest
	case t.skip("["):
		return t.translateBracket()
	case t.skip(`\`):
		return t.translateEscape(false)
	case t.skip("(?#"):
		_, t.rest, _ = strings.Cut(t.rest, ")")
	case t.skip("("):
		return t.openGroup()
	case t.skip(")"):
		t.openGroups = t.openGroups[:max(0, len(t.openGroups)-1)]
		t.output.WriteByte(')')
	case t.IgnoresWhitespace && t.skip("#"):
		_, t.rest, _ = strings.Cut(t.rest, "\n")
	default:
		return t.translateCharacter(t.takeRune())
	}
	return nil
}

var lookarounds = map[string]string{
	"?=": groupAhead, "?!": groupNegated + groupAhead, "?<=": groupBehind, "?<!": groupNegated + groupBehind,
}

func (t *translator) isInLookaround() bool {
	return len(t.openGroups) > 0 && t.openGroups[len(t.openGroups)-1]
}

// openGroup translates what follows an opening parenthesis.
func (t *translator) openGroup() error {
	name := ""
	if t.isInLookaround() {
		name = groupUnused
	}
	for marker, lookaround := range lookarounds {
		if t.skip(marker) {
			name, t.needsBacktracking = lookaround, true
			break
		}
	}
	switch t.openGroups = append(t.openGroups, name != ""); {
	case t.skip("?:"):
		t.output.WriteString("(?:")
	case t.skip("?"):
		return newSyntaxError("quantifier operand invalid")
	case name != "":
		t.output.WriteString("(?P<" + name + ">")
	default:
		t.output.WriteByte('(')
		t.groupCount++
	}
	return nil
}

func (t *translator) translateCharacter(character rune) error {
	switch {
	case t.IgnoresWhitespace && unicode.IsSpace(character):
	case character == '{' && t.rest != "" && unicode.IsDigit(rune(t.rest[0])):
		return t.translateBound()
	case strings.ContainsRune("*+?", character):
		t.output.WriteRune(character)
		t.finishQuantifier(true)
	case strings.ContainsRune("|.^$", character):
		t.output.WriteRune(character)
	default:
		t.writeLiteral(character)
	}
	return nil
}

func (t *translator) finishQuantifier(hasPreference bool) {
	isLazy := t.skip("?")
	if isLazy {
		t.output.WriteByte('?')
	}
	if hasPreference && !t.hasQuantifier {
		t.prefersShortest, t.hasQuantifier = isLazy, true
	}
}

func (t *translator) translateBound() error {
	const maxRepetitionCount = 255
	bound, rest, isClosed := strings.Cut(t.rest, "}")
	if !isClosed {
		return newSyntaxError("braces {} not balanced")
	}
	low, high, isRange := strings.Cut(bound, ",")
	for _, digits := range []string{low, high} {
		if count, err := strconv.ParseUint("0"+digits, 10, 32); err != nil || count > maxRepetitionCount {
			return newSyntaxError("invalid repetition count(s)")
		}
	}
	t.rest = rest
	t.output.WriteString("{" + bound + "}")
	t.finishQuantifier(isRange)
	return nil
}

func (t *translator) translateBracket() error {
	isNegated := t.skip("^")
	t.output.WriteString(map[bool]string{false: "[", true: "[^"}[isNegated])
	if isNegated && t.DotStopsAtNewline {
		t.writeLiteral('\n')
	}
	for isFirst := true; isFirst || !t.skip("]"); isFirst = false {
		switch {
		case t.rest == "":
			return newSyntaxError("brackets [] not balanced")
		case t.skip("[:"):
			var name string
			if name, t.rest, _ = strings.Cut(t.rest, ":]"); classes[name] == "" {
				return newSyntaxError("invalid character class")
			}
			t.output.WriteString(classes[name])
		case t.skip("[.") || t.skip("[="):
			return sqlstate.Unsupportedf("a collating element in a regular expression")
		case t.skip(`\`):
			if err := t.translateEscape(true); err != nil {
				return err
			}
		case !isFirst && !strings.HasPrefix(t.rest, "-]") && t.skip("-"):
			t.output.WriteByte('-')
		default:
			t.writeLiteral(t.takeRune())
		}
	}
	t.output.WriteByte(']')
	return nil
}

// translateEscape translates what follows a backslash.
func (t *translator) translateEscape(isInBracket bool) error {
	if t.rest == "" {
		return newSyntaxError(`invalid escape \ sequence`)
	}
	character := t.takeRune()
	if character >= utf8.RuneSelf || !unicode.IsLetter(character) && !unicode.IsDigit(character) {
		t.writeLiteral(character)
		return nil
	}
	letter := byte(character)
	switch class, isNegated := classEscapes[letter|0x20], letter < 'a'; {
	case t.output.Len() > maxTranslatedLength:
		return newSyntaxError(tooComplex)
	case class != "" && isInBracket && isNegated:
		t.output.WriteString(complementClass(class))
	case class != "" && isInBracket:
		t.output.WriteString(class)
	case class != "" && isNegated:
		t.output.WriteString("[^" + class + "]")
	case class != "":
		t.output.WriteString("[" + class + "]")
	case characterEscapes[letter] != 0:
		t.writeLiteral(characterEscapes[letter])
	case anchorEscapes[letter] != "" && !isInBracket:
		t.output.WriteString(anchorEscapes[letter])
	case wordEscapes[letter] != "" && !isInBracket:
		t.output.WriteString(wordEscapes[letter])
		t.needsBacktracking = true
	case letter >= '1' && letter <= '9':
		if isInBracket || t.isInLookaround() || int(letter-'0') > t.groupCount {
			return newSyntaxError("invalid backreference number")
		}
		t.output.WriteString("(?P<" + groupReference + string(letter) + ">)")
		t.needsBacktracking = true
	default:
		return t.translateCodePoint(letter)
	}
	return nil
}

// translateCodePoint translates \xHH, \uHHHH, \UHHHHHHHH or \0OO, after its letter.
func (t *translator) translateCodePoint(letter byte) error {
	alphabet, base, prefix := "0123456789abcdefABCDEF", 16, ""
	if letter == '0' {
		alphabet, base, prefix = alphabet[:8], 8, "0"
	}
	length := min(len(t.rest)-len(strings.TrimLeft(t.rest, alphabet)), map[byte]int{'x': 8, 'u': 4, 'U': 8, '0': 2}[letter])
	code, err := strconv.ParseUint(prefix+t.rest[:length], base, 21)
	if err != nil {
		return newSyntaxError(`invalid escape \ sequence`)
	}
	t.rest = t.rest[length:]
	t.writeLiteral(rune(code))
	return nil
}
