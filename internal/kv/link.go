package kv

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/fields"
)

// Links asks for the reads that the caller is likely to make next, in the same round trip. It is a hint: any of them
// may be omitted, and all are unless the database is one range and the transaction has no buffered write.
type Links struct {
	Requested []Link
	// Results receives the reads that were made. They count as read.
	Results []LinkedResult
}

// Link derives one read from each row of its source.
type Link struct {
	// Source is 0 for the reads of the call, and otherwise 1 plus the index of an earlier link.
	Source int
	// Parts make up the key of a point read, or the prefix of a scan.
	Parts                   []KeyPart
	IsScan, Reverse, Follow bool
	// Limit is that of a scan.
	Limit int
}

// KeyPart is some bytes and then, unless Format is fields.KeyNone, a field of the row.
type KeyPart struct {
	Bytes   []byte
	FieldID uint64
	Format  fields.KeyFormat
}

// LinkedResult is the outcome of one read of a link.
type LinkedResult struct {
	LinkIndex int
	Start     []byte
	Result
}

// MakeRead returns the link's read for a key that its parts gave.
func (l *Link) MakeRead(start []byte) Read {
	read := Read{Start: start, Follow: l.Follow}
	if l.IsScan {
		read.End, read.Limit, read.Reverse = keys.MakePrefixEnd(start), l.Limit, l.Reverse
	}
	return read
}
