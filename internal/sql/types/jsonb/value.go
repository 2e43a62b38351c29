// Package jsonb implements JSON syntax and the binary representation of jsonb, in which a member or element is
// found without decoding its siblings and is returned without a copy.
package jsonb

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/baltra/baltradb/internal/sql/types/decimal"
)

// Value is an encoded JSON value. The empty Value stands for an absent one. This is a stored format:
//
//	scalar     kind byte, then the string's bytes, the number's text as numeric prints it, or 0 or 1
//	container  kind byte with the offset width in its high bits, entry count, each entry's end offset, entries
//
// An array's entries are its elements. An object's are key, value, key, value, ordered by CompareKeys.
type Value string

// Kind is a JSON type. The values are in jsonb's sort order.
type Kind uint8

// The kinds.
const (
	KindNull Kind = iota
	KindString
	KindNumber
	KindBool
	KindArray
	KindObject
)

const (
	kindMask   = 0x0f
	widthShift = 4
)

// The constant values.
const (
	Null  = Value(rune(KindNull))
	False = Value(rune(KindBool)) + "\x00"
	True  = Value(rune(KindBool)) + "\x01"
)

// String returns the name that jsonb_typeof gives k.
func (k Kind) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[k]
}

// Member is a key and value of an object.
type Member struct {
	Key   string
	Value Value
}

// NewString returns a JSON string.
func NewString(text string) Value { return Value(rune(KindString)) + Value(text) }

// NewNumber returns a JSON number, which must be finite.
func NewNumber(number decimal.Decimal) Value {
	return Value(number.AppendText(append(make([]byte, 0, 32), byte(KindNumber))))
}

// NewBool returns True or False.
func NewBool(value bool) Value {
	if value {
		return True
	}
	return False
}

// NewArray returns a JSON array.
func NewArray(elements []Value) Value {
	return newContainer(KindArray, len(elements), func(i int) string { return string(elements[i]) })
}

// NewArrayOfValues returns a JSON array of the members' values.
func NewArrayOfValues(members []Member) Value {
	return newContainer(KindArray, len(members), func(i int) string { return string(members[i].Value) })
}

// NewObject returns a JSON object, in which the last of duplicate keys wins. It reorders members.
func NewObject(members []Member) Value {
	slices.Reverse(members)
	slices.SortStableFunc(members, func(a, b Member) int { return CompareKeys(a.Key, b.Key) })
	members = slices.CompactFunc(members, func(a, b Member) bool { return a.Key == b.Key })
	return newContainer(KindObject, 2*len(members), func(i int) string {
		if i%2 == 0 {
			return members[i/2].Key
		}
		return string(members[i/2].Value)
	})
}

func newContainer(kind Kind, entryCount int, getEntry func(i int) string) Value {
	size := 0
	for i := range entryCount {
		size += len(getEntry(i))
	}
	width := 1
	for max(size, entryCount)>>(8*width) != 0 {
		width++
	}
	output := append(make([]byte, 0, 1+(entryCount+1)*width+size), byte(kind)|byte(width)<<widthShift)
	appendOffset := func(offset int) {
		for i := range width {
			output = append(output, byte(offset>>(8*i)))
		}
	}
	appendOffset(entryCount)
	end := 0
	for i := range entryCount {
		end += len(getEntry(i))
		appendOffset(end)
	}
	for i := range entryCount {
		output = append(output, getEntry(i)...)
	}
	return Value(unsafe.String(unsafe.SliceData(output), len(output)))
}

// CompareKeys orders an object's keys as PostgreSQL does: shorter first, then by bytes.
func CompareKeys(a, b string) int {
	if len(a) != len(b) {
		return cmp.Compare(len(a), len(b))
	}
	return strings.Compare(a, b)
}

// GetKind returns the JSON type of a present value.
func (v Value) GetKind() Kind { return Kind(v[0] & kindMask) }

// IsScalar reports whether v is neither an array nor an object.
func (v Value) IsScalar() bool { return v.GetKind() < KindArray }

// GetText returns the content of a string, or the text of a number.
func (v Value) GetText() string { return string(v[1:]) }

// GetNumber returns the value of a number.
func (v Value) GetNumber() decimal.Decimal {
	number, _ := decimal.Parse(v.GetText()) // The text was printed from a Decimal.
	return number
}

// readOffset returns the entry count for slot 0, and the end offset of entry slot - 1 otherwise.
func (v Value) readOffset(slot int) int {
	width, offset := int(v[0]>>widthShift), 0
	if width == 1 {
		return int(v[1+slot])
	}
	for i := range width {
		offset |= int(v[1+slot*width+i]) << (8 * i)
	}
	return offset
}

func (v Value) getEntry(index int) Value {
	entries, start := v[1+(v.readOffset(0)+1)*int(v[0]>>widthShift):], 0
	if index > 0 {
		start = v.readOffset(index)
	}
	return entries[start:v.readOffset(index+1)]
}

// Len returns the number of elements or members of a container, and 0 for a scalar.
func (v Value) Len() int {
	if v.GetKind() == KindObject {
		return v.readOffset(0) / 2
	}
	return v.readOffset(0)
}

// GetElement returns an array's element, counting from the end if index is negative. It is absent if v is not
// an array or index is out of range.
func (v Value) GetElement(index int) Value {
	if index < 0 {
		index += v.Len()
	}
	if v.GetKind() != KindArray || index < 0 || index >= v.Len() {
		return ""
	}
	return v.getEntry(index)
}

// GetMember returns the value of an object's key. It is absent if v is not an object or lacks the key.
func (v Value) GetMember(key string) Value {
	if v.GetKind() != KindObject {
		return ""
	}
	entryCount := v.readOffset(0)
	entries := v[1+(entryCount+1)*int(v[0]>>widthShift):]
	for low, high := 0, entryCount/2; low < high; {
		middle, start := (low+high)/2, 0
		if middle > 0 {
			start = v.readOffset(2 * middle)
		}
		end := v.readOffset(2*middle + 1)
		switch order := CompareKeys(key, string(entries[start:end])); {
		case order == 0:
			return entries[end:v.readOffset(2*middle+2)]
		case order < 0:
			high = middle
		default:
			low = middle + 1
		}
	}
	return ""
}

// GetMemberAt returns an object's member by its position.
func (v Value) GetMemberAt(index int) Member {
	return Member{string(v.getEntry(2 * index)), v.getEntry(2*index + 1)}
}

// IterateElements iterates over an array's elements or an object's values.
func (v Value) IterateElements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		step := 1 + int(v.GetKind()-KindArray)
		for i := range v.Len() {
			if !yield(v.getEntry((i+1)*step - 1)) {
				return
			}
		}
	}
}

// IterateMembers iterates over an object's members.
func (v Value) IterateMembers() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for i := range v.Len() {
			if !yield(v.GetMemberAt(i)) {
				return
			}
		}
	}
}

// CheckDepth returns an error if v is nested more than MaxDepth levels. A function that puts values into a
// container calls it on the result, so that recursion over any Value is bounded.
func (v Value) CheckDepth() error {
	if v.exceedsDepth(MaxDepth) {
		return newDepthError()
	}
	return nil
}

func (v Value) exceedsDepth(limit int) bool {
	if v.IsScalar() || len(v) <= limit {
		return false
	}
	for element := range v.IterateElements() {
		if limit <= 0 || element.exceedsDepth(limit-1) {
			return true
		}
	}
	return limit <= 0
}
