// Package delta encodes a value as its difference from a similar one, the base:
//
//	length of the common suffix | edits, with a length prefix
//
// An edit is the number of bytes to copy from the base, and the bytes that follow them, with a length prefix. The copy starts at the
// output's offset plus a shift, which is zero at first. An edit without bytes is followed by the next shift.
package delta

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/baltra/baltradb/internal/codec"
)

const (
	// minCopiedLength is the shortest run of equal bytes that ends an edit, which costs two bytes.
	minCopiedLength = 3
	// A run of anchorLength bytes is searched within maxShiftChange of its expected offset.
	anchorLength, maxShiftChange = 16, 256
	// comparedBlockSize is the unit in which long runs are compared.
	comparedBlockSize = 64
	hashLength        = 8
)

// Append appends the delta from base to target. It appends nothing if that would exceed maxSize.
func Append(buffer, base, target []byte, maxSize int, allowsShifts bool) []byte {
	suffixLength := countCommonSuffix(base, target)
	base, target = base[:len(base)-suffixLength], target[:len(target)-suffixLength]
	edits, shift := make([]byte, 0, 128), 0
	countCopiedBytes := func(offset, limit int) int {
		return countCommonPrefix(base[min(offset+shift, len(base)):], target[offset:min(offset+limit, len(target))])
	}
	for offset := 0; offset < len(target); {
		start, previousShift := offset+countCopiedBytes(offset, len(target)), shift
		end := start
		for end < len(target) && countCopiedBytes(end, minCopiedLength) < minCopiedLength {
			end++
			if length := end - start; len(edits)+length > maxSize {
				return buffer
			} else if allowsShifts && length >= anchorLength && length&(length-1) == 0 {
				shift = findShift(base, target, end, shift)
			}
		}
		edits = codec.AppendBytes(codec.AppendUint(edits, start-offset), target[start:end])
		if shift != previousShift {
			edits = codec.AppendInt(codec.AppendBytes(codec.AppendUint(edits, 0), ""), int64(shift))
		}
		offset = end
	}
	extended := codec.AppendBytes(codec.AppendUint(buffer, suffixLength), edits)
	if len(extended)-len(buffer) > maxSize {
		return buffer
	}
	return extended
}

// findShift returns the shift at which base has the bytes of target at offset, or else shift.
func findShift(base, target []byte, offset, shift int) int {
	start, end := max(0, offset+shift-maxShiftChange), min(len(base), offset+shift+maxShiftChange+anchorLength)
	if start >= end || offset+anchorLength > len(target) {
		return shift
	} else if index := bytes.Index(base[start:end], target[offset:offset+anchorLength]); index >= 0 {
		return start + index - offset
	}
	return shift
}

func countCommonPrefix(left, right []byte) (length int) {
	limit := min(len(left), len(right))
	for length+comparedBlockSize <= limit && bytes.Equal(left[length:][:comparedBlockSize], right[length:][:comparedBlockSize]) {
		length += comparedBlockSize
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

func countCommonSuffix(left, right []byte) int {
	limit := min(len(left), len(right))
	left, right = left[len(left)-limit:], right[len(right)-limit:]
	end := limit
	for end >= comparedBlockSize && bytes.Equal(left[end-comparedBlockSize:end], right[end-comparedBlockSize:end]) {
		end -= comparedBlockSize
	}
	for end > 0 && left[end-1] == right[end-1] {
		end--
	}
	return limit - end
}

// AppendTarget reads one delta from decoder, and appends the value that it makes of base.
func AppendTarget(buffer, base []byte, decoder *codec.Decoder) ([]byte, error) {
	suffixLength, edits := decoder.ReadUint(), codec.NewDecoder(decoder.ReadBytes())
	start, shift, baseLength := len(buffer), int64(0), uint64(len(base))
	for edits.HasMore() {
		offset, copiedLength, added := min(baseLength, uint64(int64(len(buffer)-start)+shift)), edits.ReadUint(), edits.ReadBytes()
		if copiedLength > baseLength-offset {
			return buffer, codec.ErrMalformed
		} else if copiedLength == 0 && len(added) == 0 {
			shift = edits.ReadInt()
		}
		buffer = append(append(buffer, base[offset:offset+copiedLength]...), added...)
	}
	if suffixLength > baseLength || decoder.Err() != nil {
		return buffer, codec.ErrMalformed
	}
	return append(buffer, base[baseLength-suffixLength:]...), edits.Err()
}

// MakeChecked returns a delta that ends with a hash of target, or nil if the result of Append would exceed maxSize.
func MakeChecked(base, target []byte, maxSize int) []byte {
	encoded := Append(make([]byte, 0, 64), base, target, maxSize, true)
	if len(encoded) == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(encoded, xxhash.Sum64(target))
}

// ApplyChecked applies consecutive results of MakeChecked, and reports whether it has reached the target of the last. The value may be
// any of their bases and targets, because a delta that does not lead to its target is skipped.
func ApplyChecked(value []byte, deltas [][]byte) (_ []byte, isValid bool) {
	isValid = true
	for _, checked := range deltas {
		if len(checked) < hashLength {
			return value, false
		}
		decoder, hash := codec.NewDecoder(checked), binary.LittleEndian.Uint64(checked[len(checked)-hashLength:])
		if target, err := AppendTarget(make([]byte, 0, len(value)+len(checked)), value, &decoder); err == nil && xxhash.Sum64(target) == hash {
			value, isValid = target, true
		} else {
			isValid = xxhash.Sum64(value) == hash
		}
	}
	return value, isValid
}
