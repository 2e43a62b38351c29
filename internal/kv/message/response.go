package message

import (
	"fmt"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Status is the outcome of a request. It is also an error, so that evaluation can return it.
type Status uint8

// The statuses. A new one goes last, because the values are encoded. Only after StatusOK and StatusAmbiguous may a
// request have changed data.
const (
	StatusOK Status = iota
	// StatusWrongRange means that a key is outside the range.
	StatusWrongRange
	// StatusRetry means that a wait timed out. Waits are short so that the coordinator can cancel.
	StatusRetry
	// StatusAmbiguous means that the leadership ended while the request was being replicated.
	StatusAmbiguous
	// StatusAborted means that the commit ID can never commit.
	StatusAborted
	// StatusUndecided means that the commit will get a version above the snapshot, if any.
	StatusUndecided
	// StatusBlocked means that Span holds an intent of CommitID.
	StatusBlocked
	// StatusStale means that a locking read found a value above the snapshot, and holds its locks.
	StatusStale
	// StatusConflict means that a checked key has changed.
	StatusConflict
	// StatusConditionFailed means that the condition on Span.Start does not hold.
	StatusConditionFailed
	// StatusTooOld means that history after the snapshot is gone.
	StatusTooOld
	StatusDeadlock
	StatusLockUnavailable
	StatusSchemaChanged
	// StatusNotFound means that there is no such database, or no such incarnation.
	StatusNotFound
	StatusExists
	// StatusThrottled means that the request unit budget is exhausted for RetryDelay.
	StatusThrottled
	// StatusStorageFull has a RetryDelay if the cause is the write volume.
	StatusStorageFull
	StatusSequenceExhausted
	// StatusInternal means that evaluation failed as Message says.
	StatusInternal
	// StatusUnsupported means that the node's release does not know the request's type.
	StatusUnsupported
	// StatusLocksLost means that Locker.Token is no longer valid.
	StatusLocksLost
	// StatusIdleHolder ends a wait for the lock of a transaction whose client sends nothing.
	StatusIdleHolder
	// StatusTerminated means that the transaction has lost its locks for idling.
	StatusTerminated
	// StatusReadersExcluded means that a lock may exclude the read.
	StatusReadersExcluded
	// StatusBusy means that the node has no memory for the request, and has not evaluated it. It may be sent again.
	StatusBusy
	// StatusOverloaded sheds the first request of a transaction.
	StatusOverloaded
	// StatusTooLarge means that only the first Count mutations fit in one command with the values that they replace.
	// At admission.StageLongCommit it is admission.Verdict.IsTooLarge.
	StatusTooLarge
	// StatusFenced refuses a commit because of the forwarded commits that Skipped marks.
	StatusFenced
	// StatusReplaced means that a restore has replaced the incarnation.
	StatusReplaced
	StatusSuspended
	StatusDeleteProtected
	// StatusDiskFull refuses a write or a copy, because the disks of the range's replicas are nearly full.
	StatusDiskFull
	// StatusRowExceedsMemory refuses a huge row, whose command a node with less than the advised memory could not hold.
	StatusRowExceedsMemory
	// StatusReservationLost refuses a commit with SizeLimitReserved or SizeLimitRestored, whose space other transactions have taken.
	StatusReservationLost
)

var statusNames = [...]string{
	"ok", "wrong range", "retry", "ambiguous", "aborted", "undecided", "blocked", "stale", "conflict",
	"condition failed", "too old", "deadlock", "lock unavailable", "schema changed", "not found", "exists",
	"throttled", "storage full", "sequence exhausted", "internal", "unsupported request type",
	"locks lost", "idle holder", "terminated", "readers excluded",
	"busy", "overloaded", "too large", "fenced", "replaced", "suspended", "delete protected", "disk full",
	"row exceeds memory", "reservation lost",
}

func (s Status) Error() string {
	if int(s) >= len(statusNames) {
		return fmt.Sprintf("storage request failed: status %d of a later release", uint8(s))
	}
	return "storage request failed: " + statusNames[s]
}

// Response is any reply.
type Response struct {
	Status Status
	// Version is the snapshot of a read, or the version of a commit.
	Version kv.Version
	// Dependency is the Request.Dependency of a snapshot that is not durable yet.
	Dependency uint64
	// Cost is the storage work. Home has charged it to the bucket; other ranges have not.
	Cost admission.Cost
	// Results answers a non-empty prefix of the reads.
	Results    []kv.Result
	Prefetched []kv.PrefetchedResult
	// StorageBytes and MaxStorageSize are the size and the storage budget of the database. Only home sets them.
	StorageBytes, MaxStorageSize int64
	// IsOverWriteVolume accompanies them, and is set while home refuses writes other than deletions.
	IsOverWriteVolume bool
	// BudgetLevel accompanies them too.
	BudgetLevel admission.BudgetLevel
	// Token is the next Locker.Token, or zero if home has declined optional locks.
	Token uint64
	// ContendedIndexes accompanies Token. Blocks defer their patches of these to the commit.
	ContendedIndexes IndexSet
	// HasChanged answers Acquire, and a CheckConditions without locks, one of whose keys may differ at the snapshot.
	// HasWriteLocks is set if a Read has taken a write lock with each row lock.
	HasChanged, HasWriteLocks bool
	// VoterCount is the number of replicas that a replicated request has been written to, or of which a majority has confirmed a read.
	VoterCount int
	// IsOverBacklogLimit is set with StatusRetry if an AwaitBackup should precede the repetition. With any other status it is to be
	// ignored, since nodes below clusterconfig.BacklogLimitVersion set it for a commit whose upload they expect to be late.
	IsOverBacklogLimit bool
	// StreamUpdates answers ReadStream and CheckStreams.
	StreamUpdates []StreamUpdate

	Details *Details
}

// Details holds the fields of infrequent replies.
type Details struct {
	CommitID CommitID
	// Span is the subject of a failure, or a span that home has locked in place of rows, or what remains of a chunked operation's first unfinished span.
	Span keys.Span
	// Count is the number of allocated sequence values, or of finished spans.
	Count         int
	Size          int64
	RetryDelay    time.Duration
	SequenceState kv.SequenceState
	// SequenceVersion accompanies SequenceState, and is the version of the sequence's creation or last setval.
	SequenceVersion kv.Version
	// IsSequenceStored is set if an allocation has changed the stored record.
	IsSequenceStored bool
	Databases        []kv.DatabaseInfo
	Message          string
	// IsAwaitingAdmission is set if StatusRetry ends a wait for ModeAdmission.
	IsAwaitingAdmission bool
	// HasExplicitBlocker is set if StatusRetry ends a wait with a Request.LockTimeout, and PostgreSQL would wait too.
	HasExplicitBlocker bool
	// IsAwaitingTurn is set if StatusBusy only spaces the commands with huge rows.
	IsAwaitingTurn bool
	// Skipped answers Acquire.Candidates or Decision.ForwardedCommits.
	Skipped    []byte
	LockOwners []LockOwner
	// LockStatistics is set in a stored lock table.
	LockStatistics *LockStatistics
	Snapshots      []kv.Snapshot
	// DroppedSpans answers BeginExport.
	DroppedSpans []keys.Span
	// BackupState is a result of BackupState.Append.
	BackupState []byte
}

func (r *Response) codeFields(c *coder) {
	codeInteger(c, 1, &r.Status)
	codeInteger(c, 2, &r.Version)
	codeInteger(c, 3, &r.Dependency)
	codeInteger(c, 4, &r.Cost)
	codeRecords(c, 5, &r.Results, codeResult)
	codeRecords(c, 6, &r.Prefetched, codePrefetchedResult)
	codeInteger(c, 7, &r.StorageBytes)
	codeInteger(c, 8, &r.MaxStorageSize)
	codeInteger(c, 9, &r.Token)
	codeBool(c, 10, &r.HasChanged)
	codeBool(c, 11, &r.HasWriteLocks)
	codeInteger(c, 13, &r.ContendedIndexes)
	codeBool(c, 20, &r.IsOverWriteVolume)
	codeInteger(c, 21, &r.VoterCount)
	codeBool(c, 22, &r.IsOverBacklogLimit)
	codeRecords(c, 23, &r.StreamUpdates, codeStreamUpdate)
	codeInteger(c, 24, &r.BudgetLevel)
	// Tag 30 is reserved.
}

func (d *Details) codeFields(c *coder) {
	codeCommitID(c, 1, &d.CommitID)
	codeRecord(c, 2, &d.Span, codeSpan)
	codeInteger(c, 3, &d.Count)
	codeInteger(c, 4, &d.Size)
	codeInteger(c, 5, &d.RetryDelay)
	codeRecord(c, 6, &d.SequenceState, codeSequenceState)
	codeRecords(c, 7, &d.Databases, codeDatabase)
	codeString(c, 8, &d.Message)
	codeBool(c, 9, &d.IsAwaitingAdmission)
	codeBytes(c, 10, &d.Skipped)
	codeRecords(c, 11, &d.LockOwners, codeLockOwner)
	codeOptionalRecord(c, 12, &d.LockStatistics, codeLockStatistics)
	codeRecords(c, 13, &d.Snapshots, codeSnapshot)
	codeSpans(c, 14, &d.DroppedSpans)
	codeBool(c, 15, &d.IsSequenceStored)
	codeBool(c, 16, &d.IsAwaitingTurn)
	codeBytes(c, 20, &d.BackupState)
	codeBool(c, 24, &d.HasExplicitBlocker)
	codeInteger(c, 25, &d.SequenceVersion)
	// Release 063643c6 has another field under the tag 26.
}

// codeRecords codes a record of the frequent fields, and then one of the details if there are any.
func (r *Response) codeRecords(c *coder) {
	c.startRecord()
	r.codeFields(c)
	c.endRecord()
	if c.decoder.HasMore() {
		r.Details = new(Details)
	}
	if r.Details != nil {
		c.startRecord()
		r.Details.codeFields(c)
		c.endRecord()
	}
}

// Append appends the encoding of r.
func (r *Response) Append(buffer []byte) []byte {
	c := startEncoding(buffer)
	r.codeRecords(c)
	buffer, _ = c.finish()
	return buffer
}

// Decode sets r from data, which it then aliases.
func (r *Response) Decode(data []byte) error {
	*r = Response{}
	c := startDecoding(codec.NewDecoder(data))
	r.codeRecords(c)
	_, err := c.finish()
	return err
}
