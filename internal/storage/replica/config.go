package replica

import (
	"errors"
	"log/slog"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// Config configures Open. NodeID, Engine, Application and Transport are required. No callback may block.
type Config struct {
	NodeID      kv.NodeID
	Engine      *engine.Engine
	Application Application
	Transport   Transport

	// GetLoad returns a small opaque payload for the heartbeats to peers, which see it in PeerStatus.Load.
	GetLoad func() []byte
	// OnRangeChange is called when a local replica's descriptor or known leader changes after Start.
	OnRangeChange func(status RangeStatus)
	// OnLogWrite, if set, is called with the duration of each write and sync of the log.
	OnLogWrite func(duration time.Duration)
	// OnSnapshot, if set, is called with the logical size of each installed snapshot.
	OnSnapshot func(sizeBytes int64)
	// SampleReads, if set, is called once per tick. It returns the number of ticks for which a read of the disk has been running.
	SampleReads func() (tickCount int)
	// OnReadStall, if set, is called when HasStalledRead becomes true.
	OnReadStall func()
	// LacksMajority, if set, reports whether a range in span has no live majority, or no known descriptor above obsoleteGeneration.
	// It must not block.
	LacksMajority func(span keys.Span, obsoleteGeneration uint64) bool
	// OnFailure is called once if the store takes itself out of service: its disk is full, stalled or irreparable, or it is
	// an old copy (ErrStaleDisk or ErrRecoveredOldDisk). The store then sends and answers nothing.
	OnFailure func(err error)

	// Settings defaults to those of clusterconfig.BaseVersion.
	Settings *clusterconfig.Cache

	// AwaitsWitnesses keeps a starting store out of replication until FinishWitnessCheck.
	AwaitsWitnesses bool
	// AcceptsOldDisk spares a copied log the wait for its peers. A disk that is known to be old then
	// takes part in no range but those that RecoverSpans rebuilds from it.
	AcceptsOldDisk bool
	// MountID, if set, replaces the result of raftlog.Log.ReadMountID, which a filesystem in memory lacks.
	MountID string

	// LogSegmentBytes is the size of one log file. It defaults to 32 MiB.
	LogSegmentBytes int
	// MinBulkBytes is the size from which a range's committed commands are written to the engine outside the loop. It
	// defaults to 8 KiB.
	MinBulkBytes int
	// MaxBacklogBytes is the size of the unapplied and unacknowledged large entries from which the store is congested. It
	// defaults to 256 MiB.
	MaxBacklogBytes int
	// MaxLogIndexBytes bounds the memory for the entries that the log keeps for lagging followers. Zero selects a default.
	MaxLogIndexBytes int64
	// SnapshotChunkBytes is the size of one snapshot message. It defaults to 256 KiB.
	SnapshotChunkBytes int
	// SnapshotBytesPerSecond paces a node's outgoing snapshots together, and its incoming ones. It defaults to 256 MiB.
	SnapshotBytesPerSecond int
	// SnapshotTableBytes is the uncompressed size of a snapshot's tables, after each of which it can resume. It defaults to 64 MiB.
	SnapshotTableBytes int

	Logger *slog.Logger
	// Clock defaults to clock.System.
	Clock clock.Clock
	// TickPhase makes the store tick this much before the multiples of the tick interval. Stores that share a Clock differ in it.
	TickPhase time.Duration
	// Execute runs task later, concurrently with the caller. It defaults to a pool of goroutines.
	Execute func(kind TaskKind, task func())
	// TryRunAfterHandlers, if set, offers a short task to a goroutine that is handling requests, which saves waking a thread.
	// If it returns true, task runs soon, on a goroutine that holds no lock.
	TryRunAfterHandlers func(task func()) bool
	// Seed seeds election timeouts and boot IDs. Zero selects a random seed.
	Seed uint64
}

// TaskKind tells an executor what a task does.
type TaskKind uint8

// The kinds of task.
const (
	LoopTask       TaskKind = iota // Runs the loop, or a callback.
	LogWriteTask                   // Writes and syncs the log, then may continue as the loop.
	BackgroundTask                 // Flushes the engine, or reads or writes bulk data.
)

// Transport carries messages to the Receive method of other nodes' stores.
type Transport interface {
	// Send does not block, does not call into the store, and does not retain message. It is safe for concurrent use.
	// Messages may be lost, duplicated or reordered, but replication is fast only if those of one class are not.
	Send(to kv.NodeID, class MessageClass, message []byte)
}

// MessageClass is a priority. A message should not wait behind those of a later class.
type MessageClass uint8

// The message classes.
const (
	// UrgentClass is heartbeats and leadership confirmations, which are small.
	UrgentClass MessageClass = iota
	// LogClass is Raft messages. A message holds about 512 KiB at most, plus one command.
	LogClass
	// BulkClass is snapshot chunks. The store paces them, and bounds those in flight.
	BulkClass
)

// The errors of Config.OnFailure and of range operations.
var (
	// ErrStaleDisk means that the data directory lacks writes that this node has acknowledged. The node must discard
	// the directory and join under a new ID.
	ErrStaleDisk = errors.New("the data directory is an old copy")
	// ErrRecoveredOldDisk means that the data directory lacks such writes, but ranges have been recovered from it since their loss.
	// The node must open it again, and then serves only those ranges.
	ErrRecoveredOldDisk = errors.New("ranges were recovered from an old copy of the data directory")
	// ErrNotLeader means that this node does not lead the range. An operation that had started may still take effect.
	ErrNotLeader = errors.New("this node does not lead the range")
	// ErrRangeBusy means that another operation on the range is in progress.
	ErrRangeBusy = errors.New("another operation on the range is in progress")
	// ErrReplicaBehind means that the target replica has not caught up with the leader.
	ErrReplicaBehind = errors.New("the replica has not caught up")
	// ErrMergeAborted means that a merge had no effect.
	ErrMergeAborted = errors.New("the merge was aborted, because a replica did not confirm it in time")
)

// RangeStatus describes one local replica. Its size and indexes may be one tick old. It is immutable.
type RangeStatus struct {
	Descriptor *kv.RangeDescriptor
	// LeaderNodeID is zero if no leader is known.
	LeaderNodeID kv.NodeID
	// Term orders the reports of a range's leader.
	Term                     uint64
	SizeBytes, DatabaseCount int64
	AppliedIndex             uint64
	// IsMerging is set on both sides of an unfinished merge.
	IsMerging bool
	// IsRetained means that the replica is obsolete, and kept for a forced recovery. The node takes no learner that overlaps it.
	IsRetained bool
	// IsQuarantined means that the replica's keys are corrupt until a snapshot replaces them. It still votes and appends.
	IsQuarantined bool
	// Followers is set only on the leader.
	Followers []FollowerStatus
}

// ListLaggingNodes returns the followers that are down or behind.
func (s RangeStatus) ListLaggingNodes() (nodeIDs []kv.NodeID) {
	for _, follower := range s.Followers {
		if !follower.IsCaughtUp {
			nodeIDs = append(nodeIDs, follower.NodeID)
		}
	}
	return nodeIDs
}

// FollowerStatus is the leader's view of another replica.
type FollowerStatus struct {
	NodeID     kv.NodeID
	MatchIndex uint64
	// IsCaughtUp means that the node is live and receives the log's tail, not a snapshot.
	IsCaughtUp bool
	// NeedsSnapshot means that the leader's log no longer has the follower's next entry.
	NeedsSnapshot bool
}

// PeerStatus describes a node that shares a range with this one.
type PeerStatus struct {
	NodeID kv.NodeID
	// IsLive means that the peer serves, and that messages pass in both directions. It changes later than elections start,
	// and stays false for a peer that keeps failing.
	IsLive bool
	// IsLossy means that many of the peer's recent heartbeats were delayed or lost on their way, or that it acknowledges no appends.
	IsLossy bool
	// DownFor is the time since the peer stopped being live.
	DownFor time.Duration
	// Load is the peer's latest Config.GetLoad result.
	Load []byte
}

// ReplicaChecksum is one replica's digest of its descriptor, statistics and keys in keys.DurableSpaces.
type ReplicaChecksum struct {
	NodeID kv.NodeID
	// Checksum is nil if the replica did not answer, or if IsCorrupt.
	Checksum  []byte
	IsCorrupt bool
}
