package replica

import (
	"fmt"
	"io"
	"log"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/raftlog"
)

const (
	maxAppendBytes   = 256 << 10
	maxApplyBytes    = 128 << 10
	maxInflightBytes = 8 << 20
	maxInflightCount = 256
	// maxSenderCount bounds replica.senders.
	maxSenderCount = 16
)

// replica is this node's member of one range. An uninitialized replica has no descriptor and no data. It can vote, and
// a split or a snapshot initializes it.
type replica struct {
	rangeID kv.RangeID
	id      kv.ReplicaID
	rangeState
	log *raftlog.Group
	// rawNode is nil during recovery, and is replaced when the replica is initialized or installs a snapshot.
	rawNode *raft.RawNode
	// senders locates the members that the descriptor does not list yet.
	senders map[kv.ReplicaID]kv.NodeID

	// term is raised before any vote of that term is sent. Any goroutine may read it.
	term atomic.Uint64
	// recoveryEpoch is that of the forced recovery that created the replica, or its left side. Any goroutine may read it.
	recoveryEpoch atomic.Uint64
	leaderID      kv.ReplicaID
	// status is guarded by the directory's mutex.
	status RangeStatus

	// pendingTombstone is set while the replica is obsolete, and retained for a forced recovery.
	pendingTombstone kv.ReplicaID

	// isQuarantined means that the replica's keys are arbitrary. See quarantine.go.
	isQuarantined bool
	// damagedPeers holds the nodes that have asked this replica for a repair.
	damagedPeers map[kv.NodeID]*damagedPeer

	isDirty, isDestroyed bool
	// isActive means that the replica ticks, and isListedActive that Store.active holds it.
	isActive, isListedActive bool
	// hasUnreportedProgress means that the applier lists this replica as written, and hasUnwrittenProgress that the
	// applier's batch holds entries of it.
	hasUnreportedProgress, hasUnwrittenProgress bool
	bulk                                        bulkState
	// hasDeferredEntries means that the applier's deferred tasks include one of this replica.
	hasDeferredEntries bool

	electionState
	leaderState
}

// leaderState is zero on a follower.
type leaderState struct {
	// leadership is nil until the leader has applied its own first entry, while the range is frozen, and after a commitStall.
	leadership  *leadership
	operation   *operation
	commitStall commitStall
	// abandonedEntryCount is the number of unapplied command entries of the leadership that a commitStall has ended.
	abandonedEntryCount int
	// isChangePending means that an entry other than a command is proposed and not yet applied.
	isChangePending bool
	// isTransferring holds back commands.
	isTransferring bool
	// sendsEmptyAppends lets the next Ready send appends without entries. Most only carry the commit index, which the
	// next append or tick carries as well.
	sendsEmptyAppends bool
	commitSample      commitSample
	followerStalls    map[kv.ReplicaID]followerStall
	repairRequests    map[kv.ReplicaID]repairRequest
	// mergeConfirmations holds the nodes that are ready for the range's merge.
	mergeConfirmations []kv.NodeID
}

func (r *replica) isInitialized() bool { return r.descriptor != nil }
func (r *replica) isLeader() bool      { return r.leaderID == r.id }
func (r *replica) isMerging() bool     { return r.merge != nil || r.frozenBy != mergeID{} }

// isSettledLeader reports whether r leads, and has applied every entry but its own commands. Its state is then the one
// that its next entry will be applied to.
func (r *replica) isSettledLeader() bool {
	return r.isLeader() && r.appliedTerm == r.term.Load() && r.abandonedEntryCount == 0 && !r.isChangePending && !r.isDestroyed
}

// findNode returns the node of a member, or zero.
func (r *replica) findNode(id kv.ReplicaID) kv.NodeID {
	if r.isInitialized() {
		for _, member := range r.descriptor.Replicas {
			if member.ReplicaID == id {
				return member.NodeID
			}
		}
	}
	return r.senders[id]
}

func (r *replica) recordSender(id kv.ReplicaID, nodeID kv.NodeID) {
	if r.findNode(id) != 0 {
		return
	}
	if r.senders == nil || len(r.senders) >= maxSenderCount {
		r.senders = make(map[kv.ReplicaID]kv.NodeID)
	}
	r.senders[id] = nodeID
}

// getProgress returns the leader's view of a member.
func (r *replica) getProgress(id kv.ReplicaID) (result tracker.Progress) {
	r.rawNode.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if memberID == uint64(id) {
			result = progress
		}
	})
	return result
}

func listVoters(descriptor *kv.RangeDescriptor) []kv.ReplicaDescriptor {
	return slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member kv.ReplicaDescriptor) bool {
		return member.IsLearner
	})
}

// makeNextDescriptor returns a copy of descriptor with the next generation.
func makeNextDescriptor(descriptor *kv.RangeDescriptor) *kv.RangeDescriptor {
	next := *descriptor
	next.Generation++
	next.Replicas = slices.Clone(descriptor.Replicas)
	return &next
}

// getOrCreateReplica returns the addressee of a message, or nil if that replica has been removed, is being replaced or is suspended.
func (s *Store) getOrCreateReplica(rangeID kv.RangeID, id kv.ReplicaID) *replica {
	r := s.directory.byID[rangeID]
	if s.isSuspended(r) || s.hasLostWrites() && r.id != id {
		return nil
	}
	if r != nil && r.id == id {
		return r
	}
	if id == 0 || r != nil && r.id > id || s.isInstalling(rangeID) || s.isRemoved(rangeID, id) {
		return nil
	}
	// Only a descriptor shows whether r has missed splits, and removeUnlessNeeded then decides.
	if r != nil && r.isInitialized() && s.isNeededForRecovery(r, r.descriptor.Span.Start, hasRecoveryBetween(r.id, id)) {
		if r.pendingTombstone == 0 {
			s.retainReplica(r, id)
			s.queryDescriptor(r)
		}
		return nil
	}
	// A range has one replica per node, so the older one has been removed from it.
	if r != nil && !s.checkError(s.destroyReplica(r, id)) {
		return nil
	}
	r = s.addReplica(rangeID, id)
	if !s.checkError(s.startRaft(r)) {
		return nil
	}
	return r
}

func (s *Store) addReplica(rangeID kv.RangeID, id kv.ReplicaID) *replica {
	r := &replica{rangeID: rangeID, id: id, log: s.log.GetGroup(raftlog.GroupID{RangeID: rangeID, ReplicaID: id})}
	r.term.Store(r.log.GetHardState().Term)
	s.directory.add(r)
	return r
}

// initializeReplica adopts a state that the engine holds. It keeps the term and vote of an uninitialized replica.
func (s *Store) initializeReplica(id kv.ReplicaID, state rangeState) (*replica, error) {
	r := s.directory.byID[state.descriptor.RangeID]
	if r == nil {
		r = s.addReplica(state.descriptor.RangeID, id)
	}
	epoch, err := s.readEpoch(r.rangeID)
	if err != nil {
		return nil, err
	}
	if r.isQuarantined, err = s.readQuarantine(r.rangeID); err != nil {
		return nil, err
	}
	r.rangeState = state
	r.recoveryEpoch.Store(epoch)
	if err := r.log.Align(state.appliedIndex, state.appliedTerm); err != nil {
		return nil, err
	}
	if s.applier.isLive {
		if err := s.startRaft(r); err != nil {
			return nil, err
		}
	}
	s.activateReplica(r)
	s.publishStatus(r)
	return r, nil
}

var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// startRaft starts a follower from the replica's log, as after a restart.
func (s *Store) startRaft(r *replica) error {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		ElectionTick:              electionTimeoutTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{Group: r.log, replica: r},
		Applied:                   r.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger,
	})
	if err != nil {
		return fmt.Errorf("start the Raft group of range %d: %w", r.rangeID, err)
	}
	r.rawNode, r.leaderID = rawNode, 0
	r.term.Store(r.log.GetHardState().Term)
	s.deferCampaign(r)
	return nil
}

// raftStorage implements raft.Storage.
type raftStorage struct {
	*raftlog.Group
	replica *replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.GetHardState()
	if !s.replica.isInitialized() {
		return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote}, &raftpb.ConfState{}, nil
	}
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, makeConfState(s.replica.descriptor), nil
}

// Snapshot returns a placeholder. The store sends the data itself, from a later index.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	metadata := &raftpb.SnapshotMetadata{Index: new(s.replica.appliedIndex), Term: new(s.replica.appliedTerm)}
	return &raftpb.Snapshot{Metadata: metadata}, nil
}
