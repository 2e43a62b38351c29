package mvcc

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
)

// Record.Undo is a list of steps, newest first. Each turns a value into the one that it replaced:
//
//	version difference | length of the common suffix | edits, with a length prefix
//
// An edit is the number of bytes to keep at the current offset, and the bytes that follow them, with a length prefix.

const (
	// maxInlineUndoSize bounds Record.Undo. An update that exceeds it moves the previous record to a history space.
	maxInlineUndoSize = 64
	// minKeptLength is the shortest run of equal bytes that ends an edit, which costs two bytes.
	minKeptLength = 3
)

// appendUndo appends the Undo of a record that replaces previous by value at version. It appends nothing if that would
// exceed maxInlineUndoSize.
func appendUndo(buffer, value []byte, version kv.Version, previous *Record) []byte {
	suffixLength := countCommonSuffix(value, previous.Value)
	remaining, replaced := value[:len(value)-suffixLength], previous.Value[:len(previous.Value)-suffixLength]
	edits := make([]byte, 0, 2*maxInlineUndoSize)
	for offset := 0; offset < len(replaced); {
		start := offset + countEqualBytes(remaining, replaced, offset, len(replaced))
		end := start
		for end < len(replaced) && countEqualBytes(remaining, replaced, end, minKeptLength) < minKeptLength {
			if end++; len(edits)+end-start > maxInlineUndoSize {
				return buffer
			}
		}
		edits = codec.AppendBytes(codec.AppendUint(edits, start-offset), replaced[start:end])
		offset = end
	}
	extended := codec.AppendUint(codec.AppendUint(buffer, version-previous.Version), suffixLength)
	extended = append(codec.AppendBytes(extended, edits), previous.Undo...)
	if len(extended)-len(buffer) > invariants.VaryValue("maxInlineUndoSize", maxInlineUndoSize, 0) {
		return buffer
	}
	return extended
}

func countCommonSuffix(left, right []byte) (length int) {
	for length < min(len(left), len(right)) && left[len(left)-1-length] == right[len(right)-1-length] {
		length++
	}
	return length
}

// countEqualBytes returns the length, up to limit, of the run of equal bytes that starts at offset in both arguments.
func countEqualBytes(left, right []byte, offset, limit int) int {
	end, stop := offset, min(len(left), len(right), offset+limit)
	for end < stop && left[end] == right[end] {
		end++
	}
	return end - offset
}

// rewindRecord returns the value of record at snapshot, in the arena, or nil if its Undo does not reach that far.
func (r *Reader) rewindRecord(record *Record, snapshot kv.Version) (value []byte, err error) {
	value, steps := record.Value, codec.NewDecoder(record.Undo)
	for version := record.Version; version > snapshot; {
		if !steps.HasMore() {
			return nil, steps.Err()
		}
		version -= kv.Version(steps.ReadUint())
		if value, err = r.applyUndoStep(value, steps.ReadUint(), codec.NewDecoder(steps.ReadBytes())); err != nil {
			return nil, err
		}
	}
	return value, steps.Err()
}

func (r *Reader) applyUndoStep(value []byte, suffixLength uint64, edits codec.Decoder) ([]byte, error) {
	start, length := len(r.arena), uint64(len(value))
	for edits.HasMore() {
		offset, keptLength := min(length, uint64(len(r.arena)-start)), edits.ReadUint()
		if keptLength > length-offset {
			return nil, codec.ErrMalformed
		}
		r.arena = append(append(r.arena, value[offset:offset+keptLength]...), edits.ReadBytes()...)
	}
	if suffixLength > length {
		return nil, codec.ErrMalformed
	}
	r.arena = append(r.arena, value[length-suffixLength:]...)
	return r.arena[start:len(r.arena):len(r.arena)], edits.Err()
}
