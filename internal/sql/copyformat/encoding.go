package copyformat

import (
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/transform"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Encoding is a single-byte encoding. Unlike the transformers of charmap, it never substitutes a character.
type Encoding struct {
	transform.NopResetter
	name       string
	characters *charmap.Charmap
	// hasControlCodes is set if the bytes 0x80 to 0x9F stand for the code points of the same value, as in ISO 8859.
	hasControlCodes bool
}

var (
	latin1      = &Encoding{name: "LATIN1", characters: charmap.ISO8859_1, hasControlCodes: true}
	latin2      = &Encoding{name: "LATIN2", characters: charmap.ISO8859_2, hasControlCodes: true}
	latin9      = &Encoding{name: "LATIN9", characters: charmap.ISO8859_15, hasControlCodes: true}
	windows1250 = &Encoding{name: "WIN1250", characters: charmap.Windows1250}
	windows1251 = &Encoding{name: "WIN1251", characters: charmap.Windows1251}
	windows1252 = &Encoding{name: "WIN1252", characters: charmap.Windows1252}
)

var encodingsByName = map[string]*Encoding{
	"utf8": nil, "unicode": nil, "sqlascii": nil,
	"latin1": latin1, "iso88591": latin1, "latin2": latin2, "iso88592": latin2, "latin9": latin9, "iso885915": latin9,
	"win1250": windows1250, "windows1250": windows1250, "win1251": windows1251, "windows1251": windows1251,
	"win1252": windows1252, "windows1252": windows1252,
}

func (e *Encoding) isControlCode(code rune) bool {
	return e.hasControlCodes && code >= 0x80 && code <= 0x9F
}

// Transform implements transform.Transformer, and decodes source to UTF-8.
func (e *Encoding) Transform(destination, source []byte, _ bool) (writtenSize, readSize int, err error) {
	for index, code := range source {
		character := rune(code)
		if !e.isControlCode(character) {
			character = e.characters.DecodeByte(code)
		}
		if character == utf8.RuneError {
			return writtenSize, index, sqlstate.Errorf(sqlstate.UntranslatableCharacter,
				`character with byte sequence %#x in encoding "%s" has no equivalent in encoding "UTF8"`, code, e.name)
		} else if len(destination)-writtenSize < utf8.RuneLen(character) {
			return writtenSize, index, transform.ErrShortDst
		}
		writtenSize += utf8.EncodeRune(destination[writtenSize:], character)
	}
	return writtenSize, len(source), nil
}

// encodeText converts UTF-8 to the encoding.
func (e *Encoding) encodeText(text []byte) ([]byte, error) {
	encoded := make([]byte, 0, len(text))
	for _, character := range string(text) {
		code, isEncoded := byte(character), e.isControlCode(character)
		if !isEncoded {
			code, isEncoded = e.characters.EncodeRune(character)
		}
		if !isEncoded || character == utf8.RuneError {
			return nil, sqlstate.Errorf(sqlstate.UntranslatableCharacter,
				`character with byte sequence % #x in encoding "UTF8" has no equivalent in encoding "%s"`, string(character), e.name)
		}
		encoded = append(encoded, code)
	}
	return encoded, nil
}
