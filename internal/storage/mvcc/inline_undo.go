package mvcc

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/delta"
)

// Record.Undo is a list of steps, newest first. Each is a version difference, and the delta from a value to the one that it replaced.

const (
	// smallUndoSize and maxUndoSize are the bounds of getMaxUndoSize.
	smallUndoSize, maxUndoSize = 64, 1 << 10
	// minWideValueSize is the size from which an update may be logged as a delta.
	minWideValueSize = 512
	// rewoundBytesPerCost prices the copy of the value that each step makes.
	rewoundBytesPerCost = 16
)

// getMaxUndoSize bounds Record.Undo. An update that exceeds it moves the previous record to a history space. It falls again for
// values above 64 KiB, which bounds the bytes that a read of an old version copies.
func getMaxUndoSize(valueSize int) int {
	return max(smallUndoSize, min(valueSize/8, maxUndoSize, maxUndoSize<<16/valueSize)) * invariants.VaryValue("undoSizeFactor", 1, 0)
}

// appendUndo appends the Undo of a record that replaces previous by value at version. It appends nothing if that would
// exceed getMaxUndoSize.
func appendUndo(buffer, value []byte, version kv.Version, previous *Record, allowsShifts bool) []byte {
	header := codec.AppendUint(buffer, version-previous.Version)
	step := delta.Append(header, value, previous.Value, getMaxUndoSize(len(value))-len(previous.Undo)-(len(header)-len(buffer)), allowsShifts)
	if len(step) == len(header) {
		return buffer
	}
	return append(step, previous.Undo...)
}

// MakeLoggedDelta returns what the change log may hold in place of value, or nil. With a delta, Writer.Commit moves nothing to
// history. So a key's consecutive deltas are no more than the steps of one Undo.
func MakeLoggedDelta(value []byte, previous *Record) []byte {
	if len(value) < invariants.VaryValue("minWideValueSize", minWideValueSize, 1) || !previous.Exists() ||
		len(appendUndo(make([]byte, 0, 2*maxUndoSize), value, previous.Version+MaxVersion, previous, true)) == 0 {
		return nil
	}
	return delta.MakeChecked(previous.Value, value, max(smallUndoSize, min(len(value)/4, 16<<10)))
}

// rewindRecord returns the value of record at snapshot, in the arena, or nil if its Undo does not reach that far.
func (r *Reader) rewindRecord(record *Record, snapshot kv.Version) (value []byte, err error) {
	value, steps, start := record.Value, codec.NewDecoder(record.Undo), len(r.arena)
	for version := record.Version; version > snapshot; {
		if !steps.HasMore() {
			return nil, steps.Err()
		}
		version -= kv.Version(steps.ReadUint())
		end := len(r.arena)
		if r.arena, err = delta.AppendTarget(r.arena, value, &steps); err != nil {
			return nil, err
		}
		r.arena = append(r.arena[:start], r.arena[end:]...)
		value = r.arena[start:len(r.arena):len(r.arena)]
		r.Cost += admission.Cost(len(value) / rewoundBytesPerCost)
	}
	return value, steps.Err()
}
