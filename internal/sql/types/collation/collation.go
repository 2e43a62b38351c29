// Package collation defines the order, letter case and character classes of each collation.
package collation

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"github.com/baltra/baltradb/internal/ascii"
)

// Collation identifies a collation. Methods treat Unspecified as Default.
type Collation uint8

// The collations.
const (
	Unspecified Collation = iota
	Default               // The database's order, with the letters of the C library's C.UTF-8.
	Builtin               // PostgreSQL's own C.UTF-8.
	LibcUS
	LibcUSWithEncoding
	ICUUnicode
	ICURoot
	ICUEnglish
	ICUUS
	C
	POSIX
	UCSBasic
	// Indeterminate is the collation of a value whose inputs have different collations other than Default.
	Indeterminate
)

var names = [...]string{
	Default: "default", Builtin: "pg_c_utf8", C: "C", POSIX: "POSIX", UCSBasic: "ucs_basic", Indeterminate: "",
	LibcUS: "en_US", LibcUSWithEncoding: "en_US.utf8", ICUUnicode: "unicode", ICURoot: "und-x-icu", ICUEnglish: "en-x-icu", ICUUS: "en-US-x-icu",
}

// Lookup returns the collation with the given name, or Unspecified.
func Lookup(name string) Collation { return Collation(max(0, slices.Index(names[:], name))) }

// String returns the name of c.
func (c Collation) String() string { return names[c] }

// IsDefault reports whether c is the database's collation.
func (c Collation) IsDefault() bool { return c <= Default }

// GetOrder returns the order of c in a database whose default collation has defaultOrder.
func (c Collation) GetOrder(defaultOrder Order) Order {
	switch {
	case c.IsDefault():
		return defaultOrder
	case c == LibcUS || c == LibcUSWithEncoding:
		return LibcOrder
	case c >= ICUUnicode && c <= ICUUS:
		return ICUOrder
	}
	return CodePoints
}

// IsLinguistic reports whether c has another order than CodePoints in every database.
func (c Collation) IsLinguistic() bool { return c.GetOrder(CodePoints) != CodePoints }

// isASCII reports whether only ASCII characters have a case or belong to a class.
func (c Collation) isASCII() bool { return c >= C }

// ToLowerRune returns the lower-case form of character.
func (c Collation) ToLowerRune(character rune) rune {
	return c.convertRune(unicode.LowerCase, character)
}

// ToUpperRune returns the upper-case form of character.
func (c Collation) ToUpperRune(character rune) rune {
	return c.convertRune(unicode.UpperCase, character)
}

func (c Collation) convertRune(letterCase int, character rune) rune {
	if c.isASCII() && character > unicode.MaxASCII {
		return character
	}
	return unicode.To(letterCase, character)
}

// ToLower returns text in lower case.
func (c Collation) ToLower(text string) string {
	if c.isASCII() {
		return strings.Map(c.ToLowerRune, text)
	}
	return ascii.ToLower(text)
}

// ToLowerInContext is the function lower. Unlike ToLower, ICU can change the length of text, and has a final sigma.
func (c Collation) ToLowerInContext(text string) string {
	if c.GetOrder(CodePoints) == ICUOrder {
		return cases.Lower(language.Und).String(text)
	}
	return c.ToLower(text)
}

// ToUpperInContext is the function upper. Unlike ToUpper, ICU converts ß to SS.
func (c Collation) ToUpperInContext(text string) string {
	if c.GetOrder(CodePoints) == ICUOrder {
		return cases.Upper(language.Und).String(text)
	}
	return c.ToUpper(text)
}

// ToUpper returns text in upper case.
func (c Collation) ToUpper(text string) string {
	if c.isASCII() {
		return strings.Map(c.ToUpperRune, text)
	}
	return ascii.ToUpper(text)
}
