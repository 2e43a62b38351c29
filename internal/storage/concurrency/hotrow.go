package concurrency

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Updates of one row are pipelined: the next one reads the value that is still being replicated, and takes its version
// as the snapshot. That is safe only under the same leadership, where a later command is applied only if all earlier
// ones are. Every request but the commit waits until that snapshot is durable.

// readPendingWriteLocked answers the first read of an implicit transaction from a proposal, and reports whether it did.
// The transaction holds the key's lock.
func (a *attempt) readPendingWriteLocked() bool {
	request := &a.request
	if !a.hasFlag(message.FlagSkipConfirm) || request.Snapshot != 0 || len(request.Reads) != 1 || request.Reads[0].Follow {
		return false
	}
	key := request.Reads[0].Start
	pending := a.view.findCommitLocked(keys.Span{Start: key})
	if pending == nil || a.view.headerBarrier != nil {
		return false
	}
	var result kv.Result
	if value := pending.findWrite(keys.Span{Start: key}).Value; value != nil {
		result.Pairs = []kv.Pair{{Key: key, Value: value}}
	}
	a.response.Results = append(a.response.Results, result)
	a.response.Version, a.response.Dependency = pending.version, a.view.leader.nonce
	return true
}

// checkSnapshotLocked admits a request at home only if this leadership has everything up to its snapshot.
func (a *attempt) checkSnapshotLocked() error {
	request := &a.request
	if request.Dependency != 0 {
		if request.Dependency != a.view.leader.nonce {
			return message.StatusConflict
		} else if request.Type == message.TypeCommit {
			return nil
		}
		for _, pending := range a.view.proposals {
			if pending.version == request.Snapshot {
				return a.waitLocked(&pending.waiters, message.WaitTimeout)
			}
		}
	}
	// A deposed leader's unconfirmed reply would pass for a value at the snapshot, and validation would accept it.
	if a.isHome && a.appliedVersion < request.Snapshot {
		return errNotLeader
	}
	return nil
}

// isSeen reports whether a commit that may follow a proposal has that proposal in its snapshot.
func (a *attempt) isSeen(pending *proposal) bool {
	return a.request.Dependency != 0 && pending.isOnePhase && pending.version <= a.request.Snapshot
}
