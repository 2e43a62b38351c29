package regex

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	maxRepetitionCount = 255
	digits             = "0123456789"
	invalidOperand     = "quantifier operand invalid"
	unbalancedGroup    = "parentheses () not balanced"
)

// parser reads one of PostgreSQL's advanced regular expressions. Its first error is sticky.
type parser struct {
	Options
	rest            string
	groups          []*node // By number - 1; nil while the group is open.
	lookaroundDepth int
	rangeCount      int
	// otherBranchGroups has the first and last number of the groups in the earlier branches of each open alternation.
	otherBranchGroups [][2]int
	err               error
}

func (p *parser) fail(problem string) *node {
	if p.err == nil {
		p.err = newSyntaxError(problem)
	}
	return &node{}
}

// refuse rejects a construct for which PostgreSQL's matcher misses matches, so that no result can agree with both it and the standard.
func (p *parser) refuse(construct string) *node {
	if p.err == nil {
		p.err = sqlstate.Unsupportedf("%s in a regular expression", construct)
	}
	return &node{}
}

func (p *parser) skip(prefix string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, prefix)
	return found
}

func (p *parser) takeRune() rune {
	character, size := utf8.DecodeRuneInString(p.rest)
	p.rest = p.rest[size:]
	return character
}

func (p *parser) parsePattern() *node {
	p.parseDirectives()
	if p.IsLiteral {
		var atoms []*node
		for _, character := range p.rest {
			atoms = append(atoms, p.makeCharacterNode(character))
		}
		return newSequence(atoms)
	}
	tree := p.parseAlternation()
	if p.rest != "" {
		return p.fail(unbalancedGroup)
	}
	return tree
}

// parseDirectives reads a leading ***= or (?flags).
func (p *parser) parseDirectives() {
	if p.IsLiteral = p.IsLiteral || p.skip("***="); p.IsLiteral {
		return
	}
	p.skip("***:")
	if len(p.rest) < 3 || !strings.HasPrefix(p.rest, "(?") || !unicode.IsLetter(rune(p.rest[2])) {
		return
	}
	flags, rest, isClosed := strings.Cut(p.rest[2:], ")")
	for _, flag := range flags {
		if !isClosed || flag == 'g' || !p.set(flag) {
			p.fail("invalid embedded option")
		}
	}
	p.rest = rest
}

// skipIgnored skips comments, and white space in the expanded syntax.
func (p *parser) skipIgnored() {
	for {
		if p.IgnoresWhitespace {
			p.rest = strings.TrimLeftFunc(p.rest, p.Collation.GetClass("space").Contains)
		}
		switch {
		case p.skip("(?#"):
			_, p.rest, _ = strings.Cut(p.rest, ")")
		case p.IgnoresWhitespace && p.skip("#"):
			_, p.rest, _ = strings.Cut(p.rest, "\n")
		default:
			return
		}
	}
}

// skipToBranchEnd calls skipIgnored, and reports whether the current branch has no further item.
func (p *parser) skipToBranchEnd() bool {
	p.skipIgnored()
	return p.err != nil || p.rest == "" || p.rest[0] == '|' || p.rest[0] == ')'
}

func (p *parser) parseAlternation() *node {
	var branches []*node
	depth := len(p.otherBranchGroups)
	p.otherBranchGroups = append(p.otherBranchGroups, [2]int{len(p.groups) + 1})
	defer func() { p.otherBranchGroups = p.otherBranchGroups[:depth] }()
	for branches == nil || p.skip("|") {
		p.otherBranchGroups[depth][1] = len(p.groups)
		var atoms []*node
		for !p.skipToBranchEnd() {
			atoms = append(atoms, p.parseItem())
		}
		branches = append(branches, newSequence(atoms))
	}
	if len(branches) == 1 {
		return branches[0]
	}
	return newParent(kindAlternation, preferLongest, branches...)
}

// parseItem parses a constraint, or an atom with its quantifier.
func (p *parser) parseItem() *node {
	if anchor := p.parseAnchor(); anchor != nil {
		return &node{kind: kindAnchor, anchor: anchor}
	}
	for _, marker := range []string{"(?=", "(?!", "(?<=", "(?<!"} {
		if p.skip(marker) {
			p.lookaroundDepth++
			content := p.parseParenthesized()
			p.lookaroundDepth--
			return &node{kind: kindLookaround, children: []*node{content}, isBehind: marker[2] == '<', isNegated: strings.HasSuffix(marker, "!")}
		}
	}
	reference := p.parseReference()
	atom := reference
	if atom == nil {
		atom = p.parseAtom()
	}
	minCount, maxCount, own, isQuantified := p.parseQuantifier()
	switch {
	case !isQuantified:
		return atom
	case reference != nil && maxCount != 0:
		reference.minCount, reference.maxCount, reference.preference, reference.contained = minCount, maxCount, own, own
		return reference
	case atom.hasReference && minCount > 1:
		return p.refuse("a back reference inside a group that must repeat")
	case minCount == 1 && maxCount == 1 && atom.hasGroups && atom.contained == 0 && p.skipToBranchEnd():
		return atom // PostgreSQL drops this quantifier with its preference.
	}
	return newRepetition(atom, minCount, maxCount, own)
}

func (p *parser) parseAnchor() *anchor {
	for _, candidate := range anchors {
		if (!candidate.matchesLines || p.AnchorsMatchLines) && p.skip(candidate.syntax) {
			return candidate
		}
	}
	return nil
}

func (p *parser) parseParenthesized() *node {
	content := p.parseAlternation()
	if !p.skip(")") {
		return p.fail(unbalancedGroup)
	}
	return content
}

// parseReference returns nil if no back reference follows. Several digits that name no group are an octal escape.
func (p *parser) parseReference() *node {
	number, isEscape := strings.CutPrefix(p.rest, `\`)
	rest := strings.TrimLeft(number, digits)
	group, err := strconv.Atoi(number[:len(number)-len(rest)])
	if !isEscape || err != nil || number[0] == '0' || group > 9 && group > len(p.groups) {
		return nil
	}
	p.rest = rest
	if p.lookaroundDepth > 0 || group > len(p.groups) || p.groups[group-1] == nil {
		return p.fail("invalid backreference number")
	}
	if slices.ContainsFunc(p.otherBranchGroups, func(numbers [2]int) bool { return numbers[0] <= group && group <= numbers[1] }) {
		return p.refuse("a back reference to another alternative")
	}
	return &node{kind: kindReference, children: []*node{p.groups[group-1]}, group: group, minCount: 1, maxCount: 1,
		hasGroups: true, hasReference: true}
}

func (p *parser) parseAtom() *node {
	switch {
	case p.skip("(?:"), p.lookaroundDepth > 0 && p.skip("("):
		return p.parseParenthesized()
	case p.skip("("):
		p.groups = append(p.groups, nil)
		number := len(p.groups)
		group := newParent(kindGroup, 0, p.parseParenthesized())
		group.group, group.hasGroups, p.groups[number-1] = number, true, group
		return group
	case p.skip("["):
		return p.parseBracket()
	case p.skip(`\`):
		character, class := p.parseCharacterEscape()
		if class != nil {
			return p.makeSetNode(class)
		}
		return p.makeCharacterNode(character)
	case p.skip("."):
		return p.makeNegatedNode(nil)
	case strings.ContainsAny(p.rest[:1], "*+?") || p.isAtBound():
		return p.fail(invalidOperand)
	}
	return p.makeCharacterNode(p.takeRune())
}

func (p *parser) isAtBound() bool {
	return len(p.rest) > 1 && p.rest[0] == '{' && strings.ContainsAny(p.rest[1:2], digits)
}

func (p *parser) parseQuantifier() (minCount, maxCount int, own preference, isQuantified bool) {
	isRange := true
	switch p.skipIgnored(); {
	case p.skip("*"):
		maxCount = unbounded
	case p.skip("+"):
		minCount, maxCount = 1, unbounded
	case p.skip("?"):
		maxCount = 1
	case p.isAtBound():
		minCount, maxCount, isRange = p.parseBound()
	default:
		return 0, 0, 0, false
	}
	if isLazy := p.skip("?"); isRange && isLazy {
		own = preferShortest
	} else if isRange {
		own = preferLongest
	}
	return minCount, maxCount, own, true
}

func (p *parser) parseBound() (minCount, maxCount int, isRange bool) {
	bound, rest, isClosed := strings.Cut(p.rest[1:], "}")
	p.rest = rest
	if !isClosed {
		p.fail("braces {} not balanced")
	}
	parseCount := func(text string) int {
		count, err := strconv.ParseUint(strings.TrimSpace(text), 10, 32)
		if err != nil || count > maxRepetitionCount || int(count) < minCount {
			p.fail("invalid repetition count(s)")
		}
		return int(count)
	}
	low, high, isRange := strings.Cut(bound, ",")
	switch minCount = parseCount(low); {
	case !isRange:
		return minCount, minCount, false
	case high == "":
		return minCount, unbounded, true
	}
	return minCount, parseCount(high), true
}
