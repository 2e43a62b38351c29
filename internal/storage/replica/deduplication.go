package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// A command holds a huge row up to three times: as the record, in the change log and in history. S2's encoder finds no match at that
// distance, but its block format can express one.
const (
	minDeduplicatedBytes = 256 << 10
	// The copies of a row differ in their headers, so a value's second block is searched in the first maxHeaderBytes of an earlier value.
	comparedBlockBytes, maxHeaderBytes = 1 << 10, 16 << 10
	// maxSourceCount bounds the earlier values that are searched.
	maxSourceCount = 4
	// These are the elements of an S2 block: a literal with a 4-byte length, and a copy of copyLength bytes with a 4-byte distance.
	literalTag, copyTag, copyLength = 63 << 2, (copyLength-1)<<2 | 3, 64
)

// repetition is a part of a batch that equals the one distance bytes before it. Its length is a multiple of comparedBlockBytes.
type repetition struct{ start, length, distance int }

// findRepetitions returns the parts of large values that repeat an earlier large value, in order.
func findRepetitions(batch []byte) (repetitions []repetition) {
	var sourceStarts []int
	for reader := batchrepr.Read(batch); len(reader) > 0; {
		_, _, value, isValid, _ := reader.Next()
		if !isValid {
			return nil
		} else if len(value) < minDeduplicatedBytes {
			continue
		}
		end := len(batch) - len(reader)
		longest := repetition{start: end - len(value) + comparedBlockBytes}
		for _, sourceStart := range sourceStarts[max(0, len(sourceStarts)-maxSourceCount):] {
			index := bytes.Index(batch[sourceStart:][:maxHeaderBytes], batch[longest.start:][:comparedBlockBytes])
			if index < 0 {
				continue
			} else if length := measureCommonPrefix(batch[sourceStart+index:], batch[longest.start:end]); length > longest.length {
				longest.length, longest.distance = length, longest.start-sourceStart-index
			}
		}
		if longest.length > 0 {
			repetitions = append(repetitions, longest)
		}
		if longest.length < len(value)/2 {
			sourceStarts = append(sourceStarts, end-len(value))
		}
	}
	return repetitions
}

// measureCommonPrefix counts whole blocks. source must be at least as long as value.
func measureCommonPrefix(source, value []byte) (length int) {
	for length+comparedBlockBytes <= len(value) && bytes.Equal(source[length:][:comparedBlockBytes], value[length:][:comparedBlockBytes]) {
		length += comparedBlockBytes
	}
	return length
}

// deduplicateBatch returns batch as an S2 block without its repetitions, or nil if it has none.
func deduplicateBatch(batch []byte) []byte {
	repetitions, size := findRepetitions(batch), len(batch)+comparedBlockBytes
	if len(repetitions) == 0 {
		return nil
	}
	for _, repeated := range repetitions {
		size -= repeated.length / 10 * 9
	}
	block, position := binary.AppendUvarint(make([]byte, 0, size), uint64(len(batch))), 0
	for _, repeated := range repetitions {
		block = appendLiteral(block, batch[position:repeated.start])
		for range repeated.length / copyLength {
			block = binary.LittleEndian.AppendUint32(append(block, copyTag), uint32(repeated.distance))
		}
		position = repeated.start + repeated.length
	}
	return appendLiteral(block, batch[position:])
}

func appendLiteral(block, literal []byte) []byte {
	if len(literal) == 0 {
		return block
	}
	return append(binary.LittleEndian.AppendUint32(append(block, literalTag), uint32(len(literal)-1)), literal...)
}
