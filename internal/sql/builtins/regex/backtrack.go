package regex

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/baltra/baltradb/internal/admission"
)

// The translator writes what Go's syntax lacks as groups with these names.
const (
	groupAhead     = "ahead"
	groupBehind    = "behind"
	groupNegated   = "not"       // A prefix of the two above.
	groupReference = "reference" // Followed by one digit.
	groupUnused    = "unused"    // Parentheses inside lookaround do not capture.
)

// maxBacktrackDepth bounds the stack, at about 200 bytes for each level.
const maxBacktrackDepth = 50_000

// numberGroups renumbers the capturing groups, ignoring the named ones, and returns their count.
func numberGroups(tree *syntax.Regexp, count int) int {
	if tree.Op == syntax.OpCapture && tree.Name == "" {
		count++
		tree.Cap = count
	}
	for _, child := range tree.Sub {
		count = numberGroups(child, count)
	}
	return count
}

// backtracker matches a syntax tree depth first. It can take exponential time, so it steps the meter throughout.
type backtracker struct {
	meter   *admission.Meter
	text    string
	offsets []int
	depth   int
	err     error
}

// continuation matches the rest of the pattern from a byte offset.
type continuation func(position int) bool

func (p *Pattern) findByBacktracking(meter *admission.Meter, text string, start int) ([]int, error) {
	b := backtracker{meter: meter, text: text, offsets: slices.Repeat([]int{-1}, 2*(p.groupCount+1))}
	for position := start; position <= len(text) && b.err == nil; position++ {
		if b.isBoundary(position) && b.capture(0, p.tree, position, func(int) bool { return true }) {
			return b.offsets, b.err
		}
	}
	return nil, b.err
}

func (b *backtracker) isBoundary(position int) bool {
	return position == len(b.text) || utf8.RuneStart(b.text[position])
}

func (b *backtracker) match(tree *syntax.Regexp, position int, next continuation) bool {
	if b.depth++; b.depth > maxBacktrackDepth {
		b.err = newSyntaxError(tooComplex)
	} else if b.err == nil {
		b.err = b.meter.Step(1)
	}
	isMatch := b.err == nil && b.matchOperator(tree, position, next)
	b.depth--
	return isMatch
}

var emptyWidthOperators = map[syntax.Op]syntax.EmptyOp{
	syntax.OpEmptyMatch: 0, syntax.OpBeginLine: syntax.EmptyBeginLine, syntax.OpEndLine: syntax.EmptyEndLine,
	syntax.OpBeginText: syntax.EmptyBeginText, syntax.OpEndText: syntax.EmptyEndText,
	syntax.OpWordBoundary: syntax.EmptyWordBoundary, syntax.OpNoWordBoundary: syntax.EmptyNoWordBoundary,
}

func (b *backtracker) matchOperator(tree *syntax.Regexp, position int, next continuation) bool {
	character, size := utf8.DecodeRuneInString(b.text[position:])
	switch tree.Op {
	case syntax.OpLiteral:
		return b.matchText(string(tree.Rune), tree, position, next)
	case syntax.OpCharClass:
		index, isBound := slices.BinarySearch(tree.Rune, character)
		return size > 0 && (isBound || index%2 == 1) && next(position+size)
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return size > 0 && (character != '\n' || tree.Op == syntax.OpAnyChar) && next(position+size)
	case syntax.OpConcat:
		return b.matchSequence(tree.Sub, position, next)
	case syntax.OpAlternate:
		return slices.ContainsFunc(tree.Sub, func(branch *syntax.Regexp) bool { return b.match(branch, position, next) })
	case syntax.OpStar:
		return b.repeat(tree, 0, -1, position, next)
	case syntax.OpPlus:
		return b.repeat(tree, 1, -1, position, next)
	case syntax.OpQuest:
		return b.repeat(tree, 0, 1, position, next)
	case syntax.OpRepeat:
		return b.repeat(tree, tree.Min, tree.Max, position, next)
	case syntax.OpCapture:
		return b.matchGroup(tree, position, next)
	}
	previous, previousSize := utf8.DecodeLastRuneInString(b.text[:position])
	context := syntax.EmptyOpContext(classify(previous, previousSize), classify(character, size))
	required, isAssertion := emptyWidthOperators[tree.Op]
	return isAssertion && context&required == required && next(position)
}

// classify returns a character as EmptyOpContext takes it: -1 for the end of the text, and any letter in ASCII.
func classify(character rune, size int) rune {
	switch {
	case size == 0:
		return -1
	case unicode.IsLetter(character):
		return 'a'
	}
	return character
}

func (b *backtracker) matchText(expected string, tree *syntax.Regexp, position int, next continuation) bool {
	end := min(position+len(expected), len(b.text))
	actual := b.text[position:end]
	return (actual == expected || tree.Flags&syntax.FoldCase != 0 && strings.EqualFold(actual, expected)) && next(end)
}

func (b *backtracker) matchSequence(items []*syntax.Regexp, position int, next continuation) bool {
	if len(items) == 0 {
		return next(position)
	}
	return b.match(items[0], position, func(end int) bool { return b.matchSequence(items[1:], end, next) })
}

// repeat matches tree's operand from low to high times. A negative high is unbounded.
func (b *backtracker) repeat(tree *syntax.Regexp, low, high, position int, next continuation) bool {
	matchAgain := func() bool {
		return high != 0 && b.match(tree.Sub[0], position, func(end int) bool {
			return (end > position || low > 0) && b.repeat(tree, low-1, high-1, end, next)
		})
	}
	if tree.Flags&syntax.NonGreedy != 0 {
		return low <= 0 && next(position) || matchAgain()
	}
	return matchAgain() || low <= 0 && b.err == nil && next(position)
}

func (b *backtracker) capture(group int, content *syntax.Regexp, position int, next continuation) bool {
	return b.match(content, position, func(end int) bool {
		bounds := b.offsets[2*group:]
		previousStart, previousEnd := bounds[0], bounds[1]
		if bounds[0], bounds[1] = position, end; next(end) {
			return true
		}
		bounds[0], bounds[1] = previousStart, previousEnd
		return false
	})
}

func (b *backtracker) matchGroup(tree *syntax.Regexp, position int, next continuation) bool {
	content, holds := tree.Sub[0], false
	name, isNegated := strings.CutPrefix(tree.Name, groupNegated)
	switch name {
	case "":
		return b.capture(tree.Cap, content, position, next)
	case groupUnused:
		return b.match(content, position, next)
	case groupAhead:
		holds = b.match(content, position, func(int) bool { return true })
	case groupBehind:
		for start := position; start >= 0 && !holds && b.err == nil; start-- {
			holds = b.isBoundary(start) && b.match(content, start, func(end int) bool { return end == position })
		}
	default:
		bounds := b.offsets[2*int(name[len(groupReference)]-'0'):]
		return bounds[0] >= 0 && b.matchText(b.text[bounds[0]:bounds[1]], tree, position, next)
	}
	return holds != isNegated && next(position)
}
