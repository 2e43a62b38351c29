// Package regex implements PostgreSQL's regular expressions. Go's engine finds the match if it can express the
// pattern. An automaton of this package finds the others, and assigns the groups.
package regex

import (
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/maypok86/otter/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

const (
	// The limits keep one compilation, which cannot be interrupted, within a few milliseconds.
	maxPatternLength  = 8 << 10
	maxGoSyntaxLength = 256 << 10
	maxRangeCount     = 200_000
	maxStateCount     = 20_000
	cacheCapacity     = 32 << 20 // In bytes.
	// statesPerStep is how many pairs of a state and a character count as one step of the meter.
	statesPerStep = 32
	// maxUninterruptedSteps is the longest worst case of a match that runs without checking the meter.
	maxUninterruptedSteps = 4096

	tooComplex = "regular expression is too complex"
)

// Pattern is a compiled regular expression. It is safe for concurrent use.
type Pattern struct {
	tree      *node
	automaton automaton
	// fromStart and fromInside find the leftmost longest match, and are nil if Go's engine cannot. fromInside first
	// consumes the character before the start, so that ^ sees it.
	fromStart, fromInside *regexp.Regexp

	collation              collation.Collation
	ignoresCase            bool
	groupCount, memorySize int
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

// Compile returns the pattern, from a cache if it can.
func Compile(meter *admission.Meter, text string, options Options) (*Pattern, error) {
	const stateSize, rangeSize = 250, 32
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
	p := parser{Options: options, rest: text}
	pattern := &Pattern{tree: p.parsePattern()}
	if p.err != nil {
		return nil, p.err
	}
	pattern.automaton.build(pattern.tree)
	if len(pattern.automaton.edges) > maxStateCount {
		return nil, newSyntaxError(tooComplex)
	}
	pattern.collation, pattern.ignoresCase, pattern.groupCount = p.Collation, p.IgnoresCase, len(p.groups)
	pattern.memorySize = stateSize*len(pattern.automaton.edges) + rangeSize*p.rangeCount
	pattern.compileForGo(p.rangeCount)
	cache.Set(cacheKey{strings.Clone(text), options}, pattern)
	return pattern, nil
}

// compileForGo leaves the pattern to the automaton if it exceeds the syntax or the limits of Go's engine.
func (p *Pattern) compileForGo(rangeCount int) {
	var text strings.Builder
	if !p.tree.writeGoSyntax(&text) {
		return
	}
	// Go's one-pass form of an anchored pattern can hold all ranges in every instruction. A leading group prevents that form.
	const onePassRangeSize, maxOnePassSize = 16, 1 << 20
	prefix := ""
	if onePassSize := onePassRangeSize * rangeCount * len(p.automaton.edges); onePassSize > maxOnePassSize {
		prefix = "()"
	} else if strings.Contains(text.String(), `\A`) {
		p.memorySize += onePassSize
	}
	fromStart, startError := regexp.Compile(prefix + text.String())
	fromInside, insideError := regexp.Compile("(?s:.)" + text.String())
	if startError == nil && insideError == nil {
		if p.tree.preference != preferShortest {
			fromStart.Longest()
			fromInside.Longest()
		}
		p.fromStart, p.fromInside = fromStart, fromInside
	}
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

// HasMatch reports whether text contains a match.
func (p *Pattern) HasMatch(meter *admission.Meter, text string) (bool, error) {
	if p.fromStart != nil {
		offsets, err := p.findWithGo(meter, text, 0)
		return offsets != nil, err
	}
	s := p.newSearch(meter, text)
	found := s.mayMatch(0) && (!p.tree.hasReference || s.findFrom(0))
	return found, s.err
}

// Find returns the byte offsets of the first match from start on, and of its groups, or nil.
func (p *Pattern) Find(meter *admission.Meter, text string, start int) ([]int, error) {
	if p.fromStart == nil {
		s := p.newSearch(meter, text)
		return s.finish(s.mayMatch(start) && s.findFrom(start))
	}
	offsets, err := p.findWithGo(meter, text, start)
	if offsets == nil || err != nil || p.groupCount == 0 && p.tree.preference != preferShortest {
		return offsets, err
	}
	s := p.newSearch(meter, text)
	return s.finish(s.findAt(span{offsets[0], offsets[1]}))
}

// findWithGo returns the bounds of the leftmost match, or nil. The end is only an upper bound for a pattern that
// prefers the shortest match.
func (p *Pattern) findWithGo(meter *admission.Meter, text string, start int) (offsets []int, err error) {
	expression, base, stateCount := p.fromStart, 0, len(p.automaton.edges)
	if start > 0 {
		_, size := utf8.DecodeLastRuneInString(text[:start])
		expression, base = p.fromInside, start-size
	}
	if stepCount := (len(text) - base) * stateCount / statesPerStep; stepCount <= maxUninterruptedSteps {
		offsets, err = expression.FindStringIndex(text[base:]), meter.Step(stepCount+stepCount/2)
	} else {
		reader := meteredReader{rest: text[base:], meter: meter, stepCount: 1 + stateCount/statesPerStep}
		offsets = expression.FindReaderIndex(&reader)
		err = reader.err
	}
	if offsets != nil && start > 0 {
		_, size := utf8.DecodeRuneInString(text[base+offsets[0]:])
		offsets[0], offsets[1] = base+offsets[0]+size, base+offsets[1]
	}
	return offsets, err
}

func (p *Pattern) newSearch(meter *admission.Meter, text string) *search {
	return &search{pattern: p, meter: meter, text: text, wordCharacters: p.collation.GetClass("word"), visits: make([]int, len(p.automaton.edges)),
		offsets: slices.Repeat([]int{-1}, 2*(p.groupCount+1)), err: meter.Step(len(p.automaton.edges) / statesPerStep)}
}

func (s *search) finish(found bool) ([]int, error) {
	if !found || s.err != nil {
		return nil, s.err
	}
	return s.offsets, nil
}

// mayMatch reports, in one pass, whether the automaton accepts a part of the text from start on.
func (s *search) mayMatch(start int) bool {
	return s.hasMatch(simulation{fragment: s.pattern.tree.fragment, position: start, limit: len(s.text), isUnanchored: true})
}

func (s *search) findFrom(start int) bool {
	for ; start <= len(s.text) && s.err == nil; start++ {
		if (start == len(s.text) || utf8.RuneStart(s.text[start])) && s.findAt(span{start, len(s.text)}) {
			return true
		}
	}
	return false
}

// findAt finds the preferred match that starts at text.start and lies within text.
func (s *search) findAt(text span) bool {
	tree := s.pattern.tree
	for candidates := text; ; {
		end := s.findEnd(tree, text.start, candidates, nil)
		if end < 0 {
			return false
		}
		s.clearGroups(tree)
		if s.assignGroups(tree, span{text.start, end}) {
			s.offsets[0], s.offsets[1] = text.start, end
			return true
		}
		candidates = candidates.exclude(tree, end)
	}
}
