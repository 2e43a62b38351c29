package collation

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"
)

// An Order is one version of a total order of strings, in which only identical strings are equal. Catalogs store its number and
// indexes its keys, so neither may change: other weights or rules need another Order.
type Order uint8

// The orders.
const (
	CodePoints Order = iota
	// LibcOrder follows en_US.UTF-8 of the GNU C library, in which spaces, punctuation and symbols only break ties.
	LibcOrder
	// ICUOrder follows ICU's root locale, in which they precede digits and letters.
	ICUOrder
	// OrderCount exceeds every Order of this release.
	OrderCount
)

// Locales names the order of a database's default collation.
var Locales = [OrderCount]string{CodePoints: "C.UTF-8", LibcOrder: "en_US.UTF-8", ICUOrder: "en-US"}

// LookupLocale returns the order that has the given name in Locales. It also accepts the C library's spelling of the encoding.
func LookupLocale(name string) (_ Order, isFound bool) {
	index := slices.Index(Locales[:], strings.Replace(name, ".utf8", ".UTF-8", 1))
	return Order(max(index, 0)), index >= 0
}

// The bytes that the levels of a key share.
const (
	// separator ends a level, and precedes an ignored character in the last one.
	separator = 1
	// commonWeight is the lowest secondary and tertiary weight: that of a character without an accent, and in lower case.
	commonWeight = 2
)

// AppendKey appends bytes that order as text does, and that differ for different texts. None is zero, unless text has one.
func (o Order) AppendKey(key []byte, text string) []byte {
	if o == CodePoints {
		return append(key, text...)
	}
	table, reordered := &weightTables[o], moveLeadingVowels(text)
	asciiPage := table.getPage(o, 0)
	for level := range levelCount {
		for _, character := range reordered {
			if character >= pageLength {
				key = append(key, table.getWeights(o, character)[level]...)
			} else if weight := asciiPage[character][level]; weight != "" {
				key = append(key, weight[0])
			}
		}
		// Only a whole weight has this value, and the previous separator ends the loop.
		for level != primaryLevel && key[len(key)-1] == commonWeight {
			key = key[:len(key)-1]
		}
		key = append(key, separator)
	}
	if o == ICUOrder {
		return append(key, text...)
	}
	copiedSize := 0
	for offset, character := range text {
		if character < pageLength && asciiPage[character].isIgnored() || character >= pageLength && table.getWeights(o, character).isIgnored() {
			key, copiedSize = append(append(key, text[copiedSize:offset]...), separator), offset
		}
	}
	return append(key, text[copiedSize:]...)
}

// Compare orders two texts as their keys are ordered.
func (o Order) Compare(a, b string) int {
	if o == CodePoints || a == b {
		return strings.Compare(a, b)
	}
	if order := o.compareLeadingASCII(a, b); order != 0 {
		return order
	}
	const typicalKeySize = 256
	return slices.Compare(o.AppendKey(make([]byte, 0, typicalKeySize), a), o.AppendKey(make([]byte, 0, typicalKeySize), b))
}

// compareLeadingASCII returns 0 unless the primary weights differ before either text has another character.
func (o Order) compareLeadingASCII(a, b string) int {
	page := weightTables[o].getPage(o, 0)
	// popPrimary returns 0 at the end of the text, and -1 at a character outside ASCII.
	popPrimary := func(text *string) int {
		for ; *text != ""; *text = (*text)[1:] {
			if (*text)[0] >= utf8.RuneSelf {
				return -1
			} else if primary := page[(*text)[0]][primaryLevel]; primary != "" {
				*text = (*text)[1:]
				return int(primary[0])
			}
		}
		return 0
	}
	for {
		switch x, y := popPrimary(&a), popPrimary(&b); {
		case x < 0 || y < 0:
			return 0
		case x != y || x == 0:
			return cmp.Compare(x, y)
		}
	}
}

// moveLeadingVowels swaps each Thai or Lao vowel that is written before its consonant with that consonant.
func moveLeadingVowels(text string) string {
	const firstThaiByte = 0xe0
	if strings.IndexByte(text, firstThaiByte) < 0 {
		return text
	}
	characters := []rune(text)
	for i := 0; i+1 < len(characters); i++ {
		// The Lao block follows the Thai one, and has the same layout.
		block := characters[i] &^ 0x7f
		vowel, consonant := characters[i]-block, characters[i+1]-block
		if block>>8 == 0x0e && vowel >= 0x40 && vowel <= 0x44 && consonant >= 0x01 && consonant <= 0x2e {
			characters[i], characters[i+1] = characters[i+1], characters[i]
			i++
		}
	}
	return string(characters)
}
