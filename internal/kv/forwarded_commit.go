package kv

import "fmt"

// A query node can delegate a statement to another, which commits it among others. If no reply arrives, the first node
// fences the forwarded commit. Storage orders the commit and the fence, so the statement takes effect exactly once.

// ForwardedCommitID identifies one attempt to delegate: a version that precedes its commit, and a random number.
type ForwardedCommitID [2]uint64

// MaxForwardedCommitReplySize bounds ForwardedCommit.Reply.
const MaxForwardedCommitReplySize = 512

// ForwardedCommit is a delegated statement whose writes a transaction holds.
type ForwardedCommit struct {
	ID ForwardedCommitID
	// Reply is stored with the outcome, for Database.FenceForwardedCommit. It may be empty.
	Reply []byte
}

// FencedError is the failure of a commit with forwarded commits that have been fenced, or that are too old to tell.
type FencedError struct {
	// Indexes refers to the argument of Txn.SetForwardedCommits.
	Indexes []int
}

func (e *FencedError) Error() string {
	return fmt.Sprintf("%d delegated statements were fenced", len(e.Indexes))
}
