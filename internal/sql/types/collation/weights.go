package collation

import (
	"slices"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// The levels of the Unicode Collation Algorithm: base letters, then accents, then letter case.
const (
	primaryLevel = iota
	secondaryLevel
	tertiaryLevel
	levelCount
)

// weights holds what one character appends to each level of a key. A character's weights do not depend on its neighbors, so
// a test can pin all of them.
type weights [levelCount]string

func (w *weights) isIgnored() bool { return w[tertiaryLevel] == "" }

const (
	// pageLength makes ASCII the first page. Each of its weights is one byte or none.
	pageLength = utf8.RuneSelf
	// tableLength covers the planes that have explicit weights, apart from the ignored characters of plane 14.
	tableLength = 0x30000
)

type weightPage [pageLength]weights

// A weightTable is filled on demand. It takes no lock, because the watchdog can unwind its caller.
type weightTable [tableLength / pageLength]atomic.Pointer[weightPage]

var weightTables [OrderCount]weightTable

func (t *weightTable) getWeights(order Order, character rune) *weights {
	switch {
	case character < tableLength:
		return &t.getPage(order, character/pageLength)[character%pageLength]
	case order == LibcOrder || character>>12 == 0xe0:
		return &weights{}
	}
	// No anchor is needed, because these weights exceed all others.
	return &weights{string(appendDigits([]byte{0xfe}, int(character))), string(rune(commonWeight)), string(rune(commonWeight))}
}

func (t *weightTable) getPage(order Order, index rune) *weightPage {
	if page := t[index].Load(); page != nil {
		return page
	}
	page, source := new(weightPage), newWeightSource()
	for offset := range page {
		page[offset] = source.makeWeights(order, index*pageLength+rune(offset))
	}
	t[index].Store(page)
	return page
}

// A weightSource converts the keys of package collate, whose table is that of Unicode 6.2 with CLDR's order of symbols.
type weightSource struct {
	collator *collate.Collator
	buffer   collate.Buffer
	// anchors are the ascending primary weights of ASCII, each of which is encoded as one byte.
	anchors []int
	// firstCurrency is the lowest primary weight above all spaces, punctuation and other symbols.
	firstCurrency int
}

func newWeightSource() *weightSource {
	s := &weightSource{collator: collate.New(language.Und)}
	for character := range rune(utf8.RuneSelf) {
		s.anchors = append(s.anchors, s.readLevels(character)[primaryLevel]...)
	}
	slices.Sort(s.anchors)
	s.anchors, s.firstCurrency = slices.Compact(s.anchors), s.readLevels('¤')[primaryLevel][0]
	return s
}

// readLevels splits a key of package collate. Two zero bytes end its first two levels. A primary weight has two bytes, or three if its
// top bit is set; a secondary one has two, and a tertiary one has one.
func (s *weightSource) readLevels(character rune) (levels [levelCount][]int) {
	s.buffer.Reset()
	key := s.collator.KeyFromString(&s.buffer, string(character))
	for level := range tertiaryLevel {
		for ; key[0]|key[1] != 0; key = key[2:] {
			weight := int(key[0])<<8 | int(key[1])
			if level == primaryLevel && weight > 0x7fff {
				weight, key = weight&0x7fff<<8|int(key[2]), key[1:]
			}
			levels[level] = append(levels[level], weight)
		}
		key = key[2:]
	}
	for _, weight := range key {
		levels[tertiaryLevel] = append(levels[tertiaryLevel], int(weight))
	}
	return levels
}

// The library derives the primary weight of a character that its table lacks by adding one of these to the code point.
const unifiedIdeographOffset, rareIdeographOffset, otherOffset = 0x10000, 0x20000, 0x50000

func isUnlisted(character rune, primaries []int) bool {
	return len(primaries) == 1 && slices.Contains([]int{unifiedIdeographOffset, rareIdeographOffset, otherOffset}, primaries[0]-int(character))
}

// readCurrentLevels is readLevels with the changes to common characters since Unicode 6.2.
func (s *weightSource) readCurrentLevels(order Order, character rune) (levels [levelCount][]int) {
	switch {
	case character >= 0x400 && character < 0x500 && character != 'й' && character != 'Й':
		// The other Cyrillic letters with a diacritic have become variants of their base letters.
		for _, part := range norm.NFD.String(string(character)) {
			for level, partWeights := range s.readLevels(part) {
				levels[level] = append(levels[level], partWeights...)
			}
		}
		return levels
	case order == ICUOrder && character >= '‘' && character <= '‟':
		// The four single and the four double quotation marks have become variants of those of ASCII.
		levels = s.readLevels([]rune{'\'', '"'}[(character-'‘')/4])
		levels[secondaryLevel] = append(levels[secondaryLevel], 0x180+int(character-'‘'))
		return levels
	}
	return s.readLevels(character)
}

func (s *weightSource) makeWeights(order Order, character rune) weights {
	levels := s.readCurrentLevels(order, character)
	primaries, suffix := levels[primaryLevel], []byte(nil)
	isSymbol := func(primary int) bool { return primary < s.firstCurrency }
	switch {
	case character >= 0x4e00 && character <= 0x9fa5:
	case order == LibcOrder && (isUnlisted(character, primaries) || len(primaries) > 0 && isSymbol(slices.Max(primaries))):
		return weights{}
	case order == LibcOrder:
		levels[primaryLevel] = slices.DeleteFunc(primaries, isSymbol) // As in the expansion of ½.
	case isUnlisted(character, primaries) && (character >= 0x2190 && character < 0x2c00 || character >= 0x1f000 && character < 0x1fc00):
		// A newer symbol or emoji follows the nearest symbol before it.
		for previous := character - 1; len(levels[primaryLevel]) != 1 || !isSymbol(levels[primaryLevel][0]); previous-- {
			levels[primaryLevel] = s.readLevels(previous)[primaryLevel]
		}
		suffix = appendDigits([]byte{0xff}, int(character))
	case isUnlisted(character, primaries) && character > 0x9fff:
		// The library's choice of the offset depends on the Unicode version of the Go toolchain.
		levels[primaryLevel][0] = otherOffset + int(character)
	}
	return s.encodeLevels(levels, suffix)
}

func (s *weightSource) encodeLevels(levels [levelCount][]int, primarySuffix []byte) weights {
	var primaries, secondaries, tertiaries []byte
	for _, weight := range levels[primaryLevel] {
		if rank, isAnchor := slices.BinarySearch(s.anchors, weight); isAnchor {
			primaries = append(primaries, byte(commonWeight+2*rank+1))
		} else {
			primaries = appendDigits(append(primaries, byte(commonWeight+2*rank)), weight)
		}
	}
	for _, weight := range levels[secondaryLevel] {
		if weight == 0x20 {
			secondaries = append(secondaries, commonWeight)
		} else {
			secondaries = append(secondaries, byte(commonWeight+1+weight>>7), byte(0x80|weight))
		}
	}
	for _, weight := range levels[tertiaryLevel] {
		tertiaries = append(tertiaries, byte(max(weight, commonWeight)))
	}
	return weights{string(append(primaries, primarySuffix...)), string(secondaries), string(tertiaries)}
}

// appendDigits appends a number below 2^21 as three bytes that are not zero.
func appendDigits(encoded []byte, number int) []byte {
	return append(encoded, byte(0x80|number>>14), byte(0x80|number>>7), byte(0x80|number))
}
