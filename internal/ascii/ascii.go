// Package ascii changes the case of text without a branch per byte, which package strings mispredicts on mixed text.
package ascii

import (
	"strings"
	"unicode/utf8"
	"unsafe"
)

var lowerTable, upperTable = makeTable('A', 'a'), makeTable('a', 'A')

func makeTable(from, to byte) (table *[256]byte) {
	table = new([256]byte)
	for index := range table {
		table[index] = byte(index)
	}
	for offset := range byte(26) {
		table[from+offset] = to + offset
	}
	return table
}

func appendMapped[Text string | []byte](output []byte, text Text, table *[256]byte) (_ []byte, isASCII bool) {
	output = append(output, text...)
	var allBits byte
	mapped := output[len(output)-len(text):]
	for index, next := range mapped {
		mapped[index], allBits = table[next], allBits|next
	}
	return output, allBits < utf8.RuneSelf
}

// AppendLower appends text with its ASCII letters in lower case, and reports whether all of it is ASCII.
func AppendLower(output, text []byte) (_ []byte, isASCII bool) {
	return appendMapped(output, text, lowerTable)
}

func mapText(text string, table *[256]byte, mapUnicode func(string) string) string {
	mapped, isASCII := appendMapped(nil, text, table)
	if !isASCII {
		return mapUnicode(text)
	}
	return unsafe.String(unsafe.SliceData(mapped), len(mapped))
}

// ToLower is strings.ToLower.
func ToLower(text string) string { return mapText(text, lowerTable, strings.ToLower) }

// ToUpper is strings.ToUpper.
func ToUpper(text string) string { return mapText(text, upperTable, strings.ToUpper) }
