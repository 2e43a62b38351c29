package kv

import (
	"bytes"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
)

// GetRowKey returns the key whose value the pair holds.
func (p *Pair) GetRowKey() []byte {
	if p.RowKey != nil {
		return p.RowKey
	}
	return p.Key
}

// UsesRows reports whether the selection, which may be nil, applies to followed rows and not to their entries.
func (s *Selection) UsesRows() bool { return s != nil && s.RowSpan.Start != nil }

// GetRowCount returns the number of pairs or packed rows.
func (r *Result) GetRowCount() int { return len(r.Pairs) + r.PackedCount }

// GetMemorySize returns the bytes that r retains.
func (r *Result) GetMemorySize() int {
	const pairSize = 72
	size := len(r.Packed) + len(r.JoinedKeys) + len(r.Pairs)*pairSize
	for index := range r.Pairs {
		size += len(r.Pairs[index].Key) + len(r.Pairs[index].Value)
	}
	return size
}

// TakeRow removes the first pair or packed row, and returns its value.
func (r *Result) TakeRow() (value []byte) {
	if r.PackedCount == 0 {
		value, r.Pairs = r.Pairs[0].Value, r.Pairs[1:]
		return value
	}
	value, r.Packed = fields.SplitPacked(r.Packed)
	r.PackedCount--
	return value
}

// TakeKeyedRow is TakeRow for a projection that has the key.
func (r *Result) TakeKeyedRow() (key, value []byte) {
	if r.PackedCount == 0 {
		key = r.Pairs[0].Key
	} else {
		key, r.Packed = fields.SplitPacked(r.Packed)
	}
	return key, r.TakeRow()
}

// CompareKeys compares two keys in the order of the scan.
func (r *Read) CompareKeys(left, right []byte) int {
	if r.Reverse {
		return bytes.Compare(right, left)
	}
	return bytes.Compare(left, right)
}

// MakeResumeAfter returns the Result.Resume of a scan that stops after key.
func (r *Read) MakeResumeAfter(key []byte) []byte {
	if r.Reverse {
		return key
	}
	if resume := keys.MakePrefixEnd(key); bytes.Compare(resume, r.End) < 0 {
		return resume
	}
	return r.End
}

// GetCoveredSpan returns the keys that a result with the given Resume accounts for.
func (r *Read) GetCoveredSpan(resume []byte) keys.Span {
	switch {
	case resume == nil:
		return keys.Span{Start: r.Start, End: r.End}
	case r.Reverse:
		return keys.Span{Start: resume, End: r.End}
	}
	return keys.Span{Start: r.Start, End: resume}
}

// ApplyLimit truncates a sorted result to the scan's limit.
func (r *Read) ApplyLimit(result Result) Result {
	if r.Limit > 0 && len(result.Pairs) > r.Limit {
		return Result{Pairs: result.Pairs[:r.Limit], Resume: r.MakeResumeAfter(result.Pairs[r.Limit-1].Key)}
	}
	return result
}
