package kv

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
)

// PrefetchHints asks for the reads that the caller is likely to make next, in the same round trip. It is a hint: any of them
// may be omitted, as are those in another range than their source, and all if the transaction has a buffered write.
type PrefetchHints struct {
	Requested []PrefetchHint
	// Results receives the reads that were made. They count as read.
	Results []PrefetchedResult
}

// PrefetchHint derives one read from each row of its source.
type PrefetchHint struct {
	// Source is 0 for the reads of the call, and otherwise 1 plus the index of an earlier hint.
	Source int
	// Parts make up the key of a point read, or the prefix of a scan.
	Parts                      []KeyPart
	IsScan, Reverse, IndexJoin bool
	// Limit is that of a scan.
	Limit int
}

// KeyPart is some bytes and then, unless Format is fields.KeyNone, a field of the row.
type KeyPart struct {
	Bytes   []byte
	FieldID uint64
	Format  fields.KeyFormat
}

// PrefetchedResult is the outcome of one read of a hint.
type PrefetchedResult struct {
	HintIndex int
	Start     []byte
	Result
}

// MakeRead returns the hint's read for a key that its parts gave.
func (l *PrefetchHint) MakeRead(start []byte) Read {
	read := Read{Start: start, IndexJoin: l.IndexJoin}
	if l.IsScan {
		read.End, read.Limit, read.Reverse = keys.MakePrefixEnd(start), l.Limit, l.Reverse
	}
	return read
}
