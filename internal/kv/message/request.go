// Package message defines what a transaction coordinator and a range's leader exchange.
package message

import (
	"bytes"
	"sort"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Type selects an operation. A request is addressed to the home range if its cluster key is the database prefix.
type Type uint8

// The operations. Each names the fields that it uses, beyond those that identify the database and the transaction.
const (
	// TypeRead executes Reads and verifies the conditions of Mutations. At home it issues a snapshot if there is none.
	TypeRead Type = iota
	// TypeRefresh verifies that Checks are unchanged since Snapshot. At home it returns a newer snapshot.
	TypeRefresh
	// TypeLockSpan locks Spans[0] at home.
	TypeLockSpan
	// TypeHeartbeat extends the lease of the transaction's locks and of the registration CommitID.
	TypeHeartbeat
	// TypeUnlock releases the transaction's locks.
	TypeUnlock
	// TypeReportWait tells home that the transaction waits for AwaitedTxnID in another range.
	TypeReportWait
	// TypeEnterLane waits at home until the transaction has the lane Key to itself.
	TypeEnterLane
	// TypeCommit is the one-phase commit of Checks, Mutations and Drops.
	TypeCommit

	// TypeRegister starts a two-phase commit that will write Spans, and returns its ID.
	TypeRegister
	// TypePrepare stores Mutations as intents, unless their keys changed after Version.
	TypePrepare
	// TypeTakeVersion gives a registered commit its version.
	TypeTakeVersion
	// TypeValidate verifies Checks since Snapshot, and the conditions of Mutations at Version.
	TypeValidate
	// TypeDecide makes a registered commit durable, with Drops and SizeDelta.
	TypeDecide
	// TypeAbort ends a registration that has not been decided.
	TypeAbort
	// TypeGetOutcome returns the outcome of CommitID, or StatusUndecided if it cannot be visible at Snapshot.
	TypeGetOutcome
	// TypeResolve commits at Version, or removes if that is zero, one chunk of the intents of CommitID in Spans.
	TypeResolve

	// TypeMeasure returns the size of a first chunk of Spans[0].
	TypeMeasure
	// TypeReclaim deletes a first chunk of Spans[0], which was dropped at Version.
	TypeReclaim
	// TypeUpdateTask replaces the task Key by Task, or deletes it, and applies SizeDelta if it changed.
	TypeUpdateTask

	// TypeAdvanceSequence allocates up to Count values of Sequence.
	TypeAdvanceSequence
	// TypeSetSequence stores SequenceState.
	TypeSetSequence
	// TypeGetSequence returns the state of Sequence.
	TypeGetSequence

	// TypeOpen returns the header and the usage, and the catalog unless its version is Version or Count is zero.
	TypeOpen
	// TypeList returns up to Count databases, from the request's cluster key to the end of its range.
	TypeList
	// TypeCreate creates the database with the settings in Header.
	TypeCreate
	// TypeUpdate replaces the settings by those in Header. An empty verifier or a negative number is unchanged.
	TypeUpdate
	// TypeDelete deletes the database.
	TypeDelete

	// TypeCount is the number of types.
	TypeCount
)

// IsCommit reports whether a request takes effect exactly once per commit ID.
func (t Type) IsCommit() bool {
	return t == TypeCommit || t == TypeDecide || t == TypeCreate || t == TypeUpdate || t == TypeDelete
}

// WaitTimeout bounds one wait in storage, which then replies StatusRetry.
const WaitTimeout = time.Second

// Flags modify a request.
type Flags uint32

// The request flags.
const (
	// FlagResend marks a commit that may have been delivered before. Any failure is then recorded durably.
	FlagResend Flags = 1 << iota
	// FlagAdvance states that Checks is the whole read set, so that a locking read may advance the snapshot.
	FlagAdvance
	// FlagSkipConfirm allows a reply from a deposed leader, or from a write that is not durable yet, because the
	// commit will validate it.
	FlagSkipConfirm
	// FlagSchemaChange makes the commit version the schema version.
	FlagSchemaChange
	// FlagNoLease marks the commit of a transaction that holds no locks. Those that it gets by waiting end with it.
	FlagNoLease
	// FlagLarge marks a scan that is known to be long, and so starts in a scheduler slot.
	FlagLarge
	// FlagStaged makes a registration durable, so that the intents of a dead coordinator are removed unread.
	FlagStaged
	// FlagBlind marks a locking read that is kv.ReadOptions.IsBlind. It requires FlagAdvance.
	FlagBlind
	// FlagShared makes the locks of a read shared.
	FlagShared
	// FlagCanceled marks the TypeUnlock of a transaction that has stopped waiting for a request, which must take no lock.
	FlagCanceled
	// FlagReturnsValue asks for the value that a Patch gives. The reply to a resent commit may lack it.
	FlagReturnsValue
)

// LockSoft is a lock mode for plain reads that are likely to be followed by a write. Neither its holder nor its
// requester makes another transaction wait for long, or deadlock.
const LockSoft = kv.LockShareNoWait + 1

// CommitID identifies one attempt to commit: a recent version and a random number. The version keeps a database's new
// outcome records adjacent, which makes them cheap to insert.
type CommitID [2]uint64

// Condition is what must hold for a key when a transaction commits.
type Condition uint8

// The conditions.
const (
	ConditionNone Condition = iota
	ConditionAbsent
	ConditionExists
)

// Mutation is a write, a condition, or both.
type Mutation struct {
	Key []byte
	// Value is empty for a deletion.
	Value     []byte
	IsWrite   bool
	Condition Condition
}

// SearchMutations returns the index of the first of the sorted mutations whose key is at least key.
func SearchMutations(mutations []Mutation, key []byte) int {
	return sort.Search(len(mutations), func(index int) bool { return bytes.Compare(mutations[index].Key, key) >= 0 })
}

// Request is any request. All keys are relative. In Checks and Spans, a nil End denotes the single key Start.
type Request struct {
	Type  Type
	Flags Flags
	Lock  kv.LockMode
	// Incarnation and SchemaVersion are compared with the header at home, unless they are zero.
	Incarnation, SchemaVersion kv.Version
	// Snapshot is the version that the transaction reads at, or zero. For a commit it is also a lower bound on the
	// version of every earlier delivery.
	Snapshot kv.Version
	// Dependency is not zero if Snapshot may not be durable yet. It names the only leadership that can serve it.
	Dependency uint64
	// TxnID owns statement locks.
	TxnID uint64
	// LockTimeout, if not zero, shortens the waits for statement locks.
	LockTimeout time.Duration
	// Cost is work done elsewhere, which home charges to the bucket.
	Cost admission.Cost

	Reads []kv.Read
	// Program and IsPacked are those of the kv.Selection of all Reads, if Program is not empty.
	Program  []byte
	IsPacked bool
	Links    []kv.Link
	// IgnoredIntents are commits known not to be visible at Snapshot.
	IgnoredIntents []CommitID
	Checks         []keys.Span
	Mutations      []Mutation

	CommitID CommitID
	// Patch, if not empty, computes the value of the only mutation of a TypeCommit, as in fields.ApplyPatch.
	Patch        []byte
	Spans, Drops []keys.Span
	Version      kv.Version
	SizeDelta    int64
	Count        int
	AwaitedTxnID uint64

	Key, Task     []byte
	Sequence      kv.Sequence
	SequenceState kv.SequenceState
	Header        kv.Header
}

// IsPlainRead reports whether r only reads its snapshot, and so may pass the intents of an undecided commit.
func (r *Request) IsPlainRead() bool {
	return r.Type == TypeRead && r.Lock == kv.LockNone && len(r.Mutations) == 0
}

// Append appends the encoding of r. The frequent types end early.
func (r *Request) Append(buffer []byte) []byte {
	buffer = append(codec.AppendUint(append(buffer, byte(r.Type)), r.Flags), byte(r.Lock))
	buffer = codec.AppendUint(buffer, r.Incarnation)
	buffer = codec.AppendUint(buffer, r.SchemaVersion)
	buffer = codec.AppendUint(buffer, r.Snapshot)
	buffer = codec.AppendUint(buffer, r.Dependency)
	buffer = codec.AppendUint(buffer, r.TxnID)
	buffer = codec.AppendInt(buffer, int64(r.LockTimeout))
	buffer = codec.AppendInt(buffer, int64(r.Cost))
	buffer = appendList(buffer, r.Reads, appendRead)
	buffer = appendList(buffer, r.IgnoredIntents, AppendCommitID)
	buffer = appendList(buffer, r.Checks, appendSpan)
	buffer = AppendMutations(buffer, r.Mutations)
	if r.Type == TypeRead {
		return appendList(codec.AppendBool(codec.AppendBytes(buffer, r.Program), r.IsPacked), r.Links, appendLink)
	}
	buffer = AppendCommitID(buffer, r.CommitID)
	buffer = appendList(buffer, r.Drops, appendSpan)
	if r.Type == TypeCommit {
		return codec.AppendBytes(buffer, r.Patch)
	}
	buffer = appendList(buffer, r.Spans, appendSpan)
	buffer = codec.AppendUint(buffer, r.Version)
	buffer = codec.AppendInt(buffer, r.SizeDelta)
	buffer = codec.AppendUint(buffer, r.Count)
	buffer = codec.AppendUint(buffer, r.AwaitedTxnID)
	buffer = codec.AppendBytes(buffer, r.Key)
	buffer = codec.AppendBytes(buffer, r.Task)
	buffer = appendSequence(buffer, r.Sequence)
	buffer = AppendSequenceState(buffer, r.SequenceState)
	return AppendHeader(buffer, r.Header)
}

// Decode sets r, which is zero, from data, which it then aliases.
func (r *Request) Decode(data []byte) error {
	decoder := codec.NewDecoder(data)
	r.Type, r.Flags, r.Lock = Type(decoder.ReadUint()), Flags(decoder.ReadUint()), kv.LockMode(decoder.ReadUint())
	r.Incarnation = kv.Version(decoder.ReadUint())
	r.SchemaVersion = kv.Version(decoder.ReadUint())
	r.Snapshot = kv.Version(decoder.ReadUint())
	r.Dependency, r.TxnID = decoder.ReadUint(), decoder.ReadUint()
	r.LockTimeout = time.Duration(decoder.ReadInt())
	r.Cost = admission.Cost(decoder.ReadInt())
	r.Reads = makeList[kv.Read](&decoder)
	for index := range r.Reads {
		r.Reads[index] = readRead(&decoder)
	}
	r.IgnoredIntents = makeList[CommitID](&decoder)
	for index := range r.IgnoredIntents {
		r.IgnoredIntents[index] = ReadCommitID(&decoder)
	}
	r.Checks = readSpans(&decoder)
	r.Mutations = ReadMutations(&decoder)
	if r.Type == TypeRead {
		r.Program, r.IsPacked, r.Links = decoder.ReadBytes(), decoder.ReadBool(), readLinks(&decoder)
		return decoder.Err()
	}
	r.CommitID = ReadCommitID(&decoder)
	r.Drops = readSpans(&decoder)
	if r.Type == TypeCommit {
		r.Patch = decoder.ReadBytes()
		return decoder.Err()
	}
	r.Spans = readSpans(&decoder)
	r.Version = kv.Version(decoder.ReadUint())
	r.SizeDelta = decoder.ReadInt()
	r.Count, r.AwaitedTxnID = int(decoder.ReadUint()), decoder.ReadUint()
	r.Key, r.Task = decoder.ReadBytes(), decoder.ReadBytes()
	r.Sequence = readSequence(&decoder)
	r.SequenceState = ReadSequenceState(&decoder)
	r.Header = ReadHeader(&decoder)
	if r.Type >= TypeCount {
		return codec.ErrMalformed
	}
	return decoder.Err()
}
