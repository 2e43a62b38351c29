package regex

import (
	"errors"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/admission"
)

const (
	// The limits keep one compilation, which cannot be interrupted, within a few milliseconds.
	maxPatternLength    = 8 << 10
	maxTranslatedLength = 256 << 10
	maxInstructionCount = 10_000
	cacheCapacity       = 32 << 20 // In bytes.
	// instructionsPerStep is how many pairs of an instruction and a character count as one step of the meter.
	instructionsPerStep = 16
	// maxUninterruptedSteps is the longest worst case of a match that runs without checking the meter.
	maxUninterruptedSteps = 4096
)

// Pattern is a compiled regular expression. It is safe for concurrent use.
type Pattern struct {
	fromStart *regexp.Regexp
	// fromInside first consumes the character before the start, so that ^ sees it.
	fromInside *regexp.Regexp
	tree       *syntax.Regexp // Set instead of the two above if the pattern needs backtracking.

	groupCount, instructionCount, memorySize int
}

type cacheKey struct {
	text    string
	options Options
}

var cache = otter.Must(&otter.Options[cacheKey, *Pattern]{
	MaximumWeight: cacheCapacity,
	Weigher: func(key cacheKey, pattern *Pattern) uint32 {
		return uint32(pattern.memorySize + len(key.text))
	},
})

var syntaxProblems = map[syntax.ErrorCode]string{
	syntax.ErrMissingParen: "parentheses () not balanced", syntax.ErrUnexpectedParen: "parentheses () not balanced",
	syntax.ErrMissingRepeatArgument: "quantifier operand invalid", syntax.ErrInvalidRepeatOp: "quantifier operand invalid",
	syntax.ErrInvalidRepeatSize: "invalid repetition count(s)", syntax.ErrInvalidCharRange: "invalid character range",
	syntax.ErrInvalidEscape: `invalid escape \ sequence`,
}

const tooComplex = "regular expression is too complex"

// Compile returns the pattern, from a cache if it can.
func Compile(meter *admission.Meter, text string, options Options) (*Pattern, error) {
	options.IsGlobal = false
	if pattern, isCached := cache.GetIfPresent(cacheKey{text, options}); isCached {
		return pattern, nil
	}
	if len(text) > maxPatternLength {
		return nil, newSyntaxError(tooComplex)
	}
	if err := meter.Step(maxUninterruptedSteps); err != nil {
		return nil, err
	}
	t := translator{Options: options, rest: text}
	if err := t.translate(); err != nil {
		return nil, err
	}
	pattern, err := t.compile()
	if syntaxError, isSyntaxError := errors.AsType[*syntax.Error](err); isSyntaxError {
		if problem, isKnown := syntaxProblems[syntaxError.Code]; isKnown {
			return nil, newSyntaxError(problem)
		}
		return nil, newSyntaxError(tooComplex)
	}
	if err == nil {
		cache.Set(cacheKey{strings.Clone(text), options}, pattern)
	}
	return pattern, err
}

func (t *translator) compile() (*Pattern, error) {
	text := t.output.String()
	tree, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	pattern := &Pattern{groupCount: numberGroups(tree, 0)}
	pattern.instructionCount, pattern.memorySize = measureProgram(tree)
	if pattern.instructionCount > maxInstructionCount {
		return nil, newSyntaxError(tooComplex)
	}
	if t.needsBacktracking {
		pattern.tree = tree
		return pattern, nil
	}
	if pattern.fromStart, err = regexp.Compile(text); err != nil {
		return nil, err
	}
	if pattern.fromInside, err = regexp.Compile("(?s:.)(?:" + text + ")"); err != nil {
		return nil, err
	}
	if !t.prefersShortest {
		pattern.fromStart.Longest()
		pattern.fromInside.Longest()
	}
	return pattern, nil
}

// measureProgram estimates the compiled programs, in which repetitions are unrolled.
func measureProgram(tree *syntax.Regexp) (instructionCount, memorySize int) {
	const instructionSize, runeSize = 200, 8
	instructionCount, memorySize = 1, instructionSize+runeSize*len(tree.Rune)
	if tree.Op == syntax.OpLiteral {
		instructionCount, memorySize = len(tree.Rune), instructionSize*len(tree.Rune)
	}
	for _, child := range tree.Sub {
		childCount, childSize := measureProgram(child)
		instructionCount, memorySize = instructionCount+childCount, memorySize+childSize
	}
	repetitionCount := max(1, tree.Min, tree.Max)
	return instructionCount * repetitionCount, memorySize * repetitionCount
}

// CountGroups returns the number of capturing groups.
func (p *Pattern) CountGroups() int { return p.groupCount }

// meteredReader ends the input when the meter fails.
type meteredReader struct {
	rest      string
	meter     *admission.Meter
	stepCount int // Per character.
	err       error
}

func (r *meteredReader) ReadRune() (rune, int, error) {
	if r.err == nil {
		r.err = r.meter.Step(r.stepCount)
	}
	if r.err != nil || r.rest == "" {
		return 0, 0, io.EOF
	}
	character, size := utf8.DecodeRuneInString(r.rest)
	r.rest = r.rest[size:]
	return character, size, nil
}

// Find returns the byte offsets of the first match from start on, and of its groups, or nil.
func (p *Pattern) Find(meter *admission.Meter, text string, start int) (offsets []int, err error) {
	if p.tree != nil {
		return p.findByBacktracking(meter, text, start)
	}
	expression, base := p.fromStart, 0
	if start > 0 {
		_, size := utf8.DecodeLastRuneInString(text[:start])
		expression, base = p.fromInside, start-size
	}
	if stepCount := (len(text) - base) * p.instructionCount / instructionsPerStep; stepCount <= maxUninterruptedSteps {
		offsets, err = expression.FindStringSubmatchIndex(text[base:]), meter.Step(stepCount)
	} else {
		reader := meteredReader{rest: text[base:], meter: meter, stepCount: 1 + p.instructionCount/instructionsPerStep}
		offsets = expression.FindReaderSubmatchIndex(&reader)
		err = reader.err
	}
	if offsets == nil || start == 0 {
		return offsets, err
	}
	for i, offset := range offsets {
		if offset >= 0 {
			offsets[i] += base
		}
	}
	_, size := utf8.DecodeRuneInString(text[offsets[0]:])
	offsets[0] += size
	return offsets, err
}
