package replica

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Application is the layer that evaluates requests on top of replication. Its methods do not block.
type Application interface {
	// StartLeadership is called once this node leads a range and has applied every entry that precedes the leadership.
	// The state is the range's Command.State.
	StartLeadership(leadership Leadership, state []byte)
	// StopLeadership is called before the range's data changes by anything but this leadership's commands, and before
	// a StartLeadership that overlaps it.
	StopLeadership(leadership Leadership)
	// ObserveState is called on every replica with the latest state after it applies commands or a snapshot.
	ObserveState(state []byte)
	// MergeStates returns the state of a merged range. It is deterministic.
	MergeStates(left, right []byte) []byte
	// SplitData adds to batch the writes that divide the values that straddle a split at leftSpan.End. It is
	// deterministic and idempotent, and reads the engine, which holds every earlier entry. The left side keeps state.
	// It reads only the left side's keys of the database that the split divides, and writes only keys of that database.
	SplitData(leftSpan keys.Span, state []byte, batch *pebble.Batch) (rightState []byte, err error)
	// GetHistoryFloor returns a value that a snapshot's sender reads after it has opened the engine snapshot.
	GetHistoryFloor() uint64
	// RaiseHistoryFloor is called with the sender's value before a snapshot is applied. The application persists it
	// with an unsynced engine write.
	RaiseHistoryFloor(floor uint64)
}

// Leadership is this node's leadership of one range, in one Raft term and with fixed bounds. A split or a merge ends
// it and starts another; a frozen range has none. It is safe for concurrent use. Its methods do not block, and never
// call their callback before they return; callbacks must not block.
type Leadership interface {
	// GetDescriptor returns the range's current descriptor, whose span is constant.
	GetDescriptor() *kv.RangeDescriptor
	// Confirm calls done(true) only if, at some time after this call, no other leadership of any key of the range had
	// started, on any node. So whatever was read from the engine before this call was current. It does not wake the
	// Raft group.
	Confirm(done func(isConfirmed bool))
	// GetConfirmingVoters returns voters whose Store.ConfirmLeader can each take the place of Confirm. Either may be zero. If
	// ConfirmLeader returns true, no other leadership had started when the earlier of the two calls began.
	GetConfirmingVoters() (preferred, alternate kv.ConfirmingVoter)
	// Propose replicates command and takes ownership of it. The commands of one leadership are applied in the order
	// of the calls, and if one is applied then so are all earlier ones. The callbacks run in that order too.
	Propose(command *Command, done func(Outcome))
	// Resign ends the leadership. Its replica starts another once the proposed commands are applied.
	Resign()
}

// Command is an evaluated write.
type Command struct {
	// Batch is the representation of a Pebble batch. Its stored keys lie in the leadership's span, in any space of
	// keys.ReplicatedSpaces. It is applied only if the range's bounds are still those of the leadership.
	Batch []byte
	// Summary, if it has a key, is one more write after those of Batch. It is for a stored key that consecutive commands
	// overwrite, because a log entry keeps only the last of those writes.
	Summary kv.Pair
	// State replaces the range's application state, which is a few dozen bytes. A new cluster's state is empty.
	State []byte
	// SizeDelta and DatabaseCountDelta adjust the range's statistics.
	SizeDelta, DatabaseCountDelta int64
}

// Outcome is the result of a proposal.
type Outcome uint8

// Any outcome but Applied ends the leadership.
const (
	// Applied means that the command is durable on a majority and visible in the local engine.
	Applied Outcome = iota
	// Rejected means that the command will never be applied.
	Rejected
	// Unknown means that the leadership ended first. The command is applied before any later leadership starts, or never.
	Unknown
)

// LockHolder is an Application whose leaderships hold locks in memory.
type LockHolder interface {
	// StoreLocks proposes the range's locks, if there are any, for the next leadership. They do not change until
	// unfreeze is called.
	StoreLocks(rangeID kv.RangeID) (unfreeze func(), isProposed bool)
}
