package concurrency

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// systemHeader is the implicit header of the cluster's own database.
var systemHeader = kv.Header{
	Incarnation: 1, SchemaVersion: 1,
	Budget: admission.Budget{RUPerSecond: 1e9, BurstRU: 1e9, MaxStorageSize: math.MaxInt64},
}

// view is the state of one database under one leadership. The tenant's mutex guards all but the atomic fields. What it
// records about proposed commands is never undone, because a failed proposal ends the leadership.
type view struct {
	tenant *tenant
	leader *leader
	isHome bool
	load   loadCounters
	// pages has its own mutex.
	pages *mvcc.PageSet

	// header is the applied header, or nil if the database does not exist or this is not its home. It is immutable.
	header *kv.Header
	// headerBarrier is set from when a change of the header takes its version until it is applied or aborted.
	headerBarrier *waitQueue
	// versionWaiters is set while a command of advanceIdleVersionLocked is in flight.
	versionWaiters *waitQueue
	// isDeleting is set from the proposal of a deletion until that of a creation.
	isDeleting bool
	// lifecycleToken is the current message.LifecycleFence.Token, or zero. tokenWaiters are the reads that let it be used.
	lifecycleToken uint64
	tokenWaiters   waitQueue
	// sequenceTokens has the current message.SetSequence.Token of each sequence that has one.
	sequenceTokens map[uint32]*sequenceToken
	// stagedLoad is nil until findLoad.
	stagedLoad *stagedLoad
	// stateToken answers message.BeginExport. Every proposal resets it to zero.
	stateToken uint64
	// stream is nil unless a query node follows the database's changes.
	stream *changeStream
	// usage includes the proposed commands.
	usage usageRecord
	// backup includes the proposed commands too. loggedAt is an upper bound on the versions of the change log.
	backup        message.BackupState
	loggedAt      kv.Version
	outcomeWindow mvcc.OutcomeWindow
	// gapVersion is an upper bound on the versions of message.MarkBackupGap and of unlogged changes. An earlier image closes no gap.
	gapVersion kv.Version
	backlog    backupBacklog
	// tail is nil unless a reader follows the change log.
	tail *logTail
	// advanceCount is the number of proposals of message.AdvanceBackup.
	advanceCount atomic.Int64
	// durableUsage is a usage that is known to be applied.
	durableUsage kv.Usage

	// writtenAt and deletedAt are upper bounds on the versions of the proposed writes and deletions.
	writtenAt, deletedAt versionBounds
	// recentDeletions has its own mutex.
	recentDeletions recentDeletions
	// resentAt is an upper bound on the versions of the outcomes that a resent commit has recorded. The database's
	// latch guards it.
	resentAt kv.Version
	// proposals are the commands that are proposed and not yet applied, in order.
	proposals    []*proposal
	proposedSize int
	// proposalsByCommit indexes those that have a commit ID.
	proposalsByCommit map[message.CommitID]*proposal
	// pendingKeys indexes the keys that the small proposals write, and largeProposals lists the others. Only one-phase
	// commits propose a second write of a key. These are the commit locks of one-phase commits.
	pendingKeys    map[string]*proposal
	largeProposals []*proposal
	// intents is replaced under the tenant's mutex.
	intents atomic.Pointer[mvcc.Intents]
	// resolutionWaiters are reads that wait for the removal of a chunk from intents.
	resolutionWaiters waitQueue
	// registrations are the undecided two-phase commits.
	registrations     []*registration
	registrationsByID map[message.CommitID]*registration
	// nextExpiry is a lower bound on their expiresAt.
	nextExpiry time.Duration
	// locksStoredAt is the version of the stored lock table, or zero once its deletion is applied. locksDeletedAt equals
	// it once that deletion is proposed.
	locksStoredAt, locksDeletedAt kv.Version
}

func loadView(owner *tenant, rangeLeader *leader, now time.Duration) (*view, error) {
	loaded := &view{tenant: owner, leader: rangeLeader, isHome: rangeLeader.span.Contains(owner.prefix)}
	loaded.pages = rangeLeader.server.scanCache.OpenSet(rangeLeader.nonce, owner.prefix)
	loaded.resentAt, loaded.loggedAt = rangeLeader.getAppliedVersion(), rangeLeader.getAppliedVersion()
	loaded.backlog.startVersion, loaded.backlog.advancedAt = loaded.loggedAt, now
	loaded.outcomeWindow = mvcc.MakeOutcomeWindow(loaded.loggedAt)
	loaded.gapVersion = kv.Version(rangeLeader.gapVersion.Load())
	loaded.writtenAt.raiseAll(rangeLeader.getAppliedVersion())
	loaded.deletedAt.raiseAll(rangeLeader.getAppliedVersion())
	loaded.recentDeletions.floor = rangeLeader.getAppliedVersion()
	engine := rangeLeader.server.config.Engine
	intents, err := mvcc.LoadIntents(engine, rangeLeader.span.Intersect(keys.MakePrefixSpan(owner.prefix)))
	loaded.setIntentsLocked(intents)
	if err != nil || !loaded.isHome {
		return loaded, err
	}
	loaded.header, err = loadHeader(engine, owner.prefix)
	switch {
	case err != nil:
		return nil, err
	case loaded.header != nil:
	case bytes.Equal(owner.prefix, keys.SystemPrefix):
		loaded.header = &systemHeader
	default:
		return loaded, nil
	}
	if loaded.usage, loaded.backup, err = loadUsage(engine, owner.prefix); err != nil {
		return nil, err
	}
	loaded.durableUsage = loaded.usage.Usage
	if inherited := loaded.usage.backlog; inherited.size > 0 && loaded.backup.PendingVersion != 0 && rangeLeader.server.config.Backup != nil {
		loaded.addToBacklogLocked(inherited, now)
	}
	loaded.restoreBucketLocked(now)
	return loaded, nil
}

// loadHeader returns nil if no database has prefix.
func loadHeader(engine *pebble.DB, prefix []byte) (*kv.Header, error) {
	value, err := mvcc.GetCopy(engine, keys.HeaderSpace.AppendKey(nil, prefix))
	if value == nil {
		return nil, err
	}
	header, err := decodeHeader(value)
	return &header, err
}

func decodeHeader(value []byte) (kv.Header, error) {
	decoder := codec.NewDecoder(value)
	header := message.ReadHeader(&decoder)
	return header, decoder.Err()
}

// MayHaveDeletions implements mvcc.Changes.
func (v *view) MayHaveDeletions(span keys.Span, version kv.Version) bool {
	return v.deletedAt.get(span) > version
}

// NarrowToDeletions implements mvcc.Changes.
func (v *view) NarrowToDeletions(span keys.Span, version kv.Version) keys.Span {
	return v.recentDeletions.narrowSpan(span, version)
}

// AppendEpochsAfter implements mvcc.Changes.
func (v *view) AppendEpochsAfter(epochs []uint32, version kv.Version) ([]uint32, error) {
	v.leader.mutex.Lock()
	defer v.leader.mutex.Unlock()
	return v.leader.watermarks.AppendEpochsAfter(epochs, version)
}

// GetIntents implements mvcc.Changes.
func (v *view) GetIntents() mvcc.Intents { return *v.intents.Load() }

func (v *view) setIntentsLocked(intents mvcc.Intents) { v.intents.Store(&intents) }

// findPendingLocked returns the last proposal that writes key, or nil. A resolution can belong to an earlier incarnation, but
// then hides no proposal of a later one.
func (v *view) findPendingLocked(key []byte) *proposal {
	last := v.pendingKeys[string(key)]
	for _, candidate := range v.largeProposals {
		if (last == nil || candidate.version > last.version) && candidate.findWrite(keys.Span{Start: key}) != nil {
			last = candidate
		}
	}
	return last
}

// findCommitLocked returns the last proposed one-phase commit that writes a key of span, or nil.
func (v *view) findCommitLocked(span keys.Span) *proposal {
	if span.IsPoint() {
		if pending := v.findPendingLocked(span.Start); pending != nil && pending.isOnePhase {
			return pending
		}
		return nil
	}
	for _, candidate := range slices.Backward(v.proposals) {
		if candidate.isOnePhase && candidate.findWrite(span) != nil {
			return candidate
		}
	}
	return nil
}

// findCommitBeforeLocked returns the last proposed one-phase commit that writes a key of span and has at most lockSerial,
// or nil.
func (v *view) findCommitBeforeLocked(span keys.Span, lockSerial uint64) *proposal {
	if last := v.findCommitLocked(span); last == nil || last.lockSerial <= lockSerial {
		return last
	}
	for _, candidate := range slices.Backward(v.proposals) {
		if candidate.isOnePhase && candidate.lockSerial <= lockSerial && candidate.findWrite(span) != nil {
			return candidate
		}
	}
	return nil
}

// versionBounds holds a version per group of indexes, so that a busy table does not make the others look changed.
type versionBounds struct {
	byFirstByte [32]atomic.Uint64
	overall     atomic.Uint64
}

// raise records a write of key. Callers hold the tenant's mutex.
func (b *versionBounds) raise(key []byte, version kv.Version) {
	raiseBound(&b.byFirstByte[int(key[0])%len(b.byFirstByte)], version)
	raiseBound(&b.overall, version)
}

func (b *versionBounds) raiseAll(version kv.Version) {
	for index := range b.byFirstByte {
		raiseBound(&b.byFirstByte[index], version)
	}
	raiseBound(&b.overall, version)
}

func (b *versionBounds) copyTo(target *versionBounds) {
	for index := range b.byFirstByte {
		target.byFirstByte[index].Store(b.byFirstByte[index].Load())
	}
	target.overall.Store(b.overall.Load())
}

func raiseBound(bound *atomic.Uint64, version kv.Version) {
	if uint64(version) > bound.Load() {
		bound.Store(uint64(version))
	}
}

func (b *versionBounds) get(span keys.Span) kv.Version {
	firstByte := span.Start[0]
	if span.IsPoint() || span.End[0] == firstByte || (len(span.End) == 1 && span.End[0] == firstByte+1) {
		return kv.Version(b.byFirstByte[int(firstByte)%len(b.byFirstByte)].Load())
	}
	return kv.Version(b.overall.Load())
}
