package keys

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// Stride is a distance between keys that share a prefix, which treats their next 8 bytes as a number. The zero value
// is infinite.
type Stride struct {
	prefix []byte
	width  uint64
}

// MakeStride returns factor times the width of a span that is not empty.
func MakeStride(span Span, factor float64) Stride {
	// carryLength keeps some equal bytes in the number, so that it can be added to many times.
	const carryLength = 3
	length := 0
	for length < len(span.Start) && span.Start[length] == span.End[length] {
		length++
	}
	length = max(length-carryLength, 0)
	width := factor * float64(ReadWord(span.End[length:])-ReadWord(span.Start[length:]))
	return Stride{prefix: bytes.Clone(span.Start[:length]), width: uint64(min(width, math.MaxInt64))}
}

// Cut returns the first stride of span, or all of it.
//
// The new end may continue a stored key. It then continues it with no zero byte, so that it sorts after that key's
// history, whose suffix starts with one.
func (s Stride) Cut(span Span) Span {
	suffix, hasPrefix := bytes.CutPrefix(span.Start, s.prefix)
	word := ReadWord(suffix) + s.width
	if !hasPrefix || s.width == 0 || word < s.width {
		return span
	}
	end := binary.BigEndian.AppendUint64(slices.Clip(s.prefix), word)
	// The bytes that end shares with the start do not continue a key.
	for index := len(end) - 1; index >= 0 && !bytes.HasPrefix(span.Start, end[:index+1]); index-- {
		end[index] = max(end[index], 1)
	}
	if bytes.Compare(end, span.End) < 0 {
		span.End = end
	}
	return span
}
