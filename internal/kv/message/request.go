// Package message defines what a transaction coordinator and a range's leader exchange.
//
// A Request is the fields that every request has, and a Body of its own type. To add a request, add its Type, its Body
// with an entry in bodyConstructors, and its handler in package concurrency. coder.go describes the encoding.
package message

import (
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// Type identifies a Body in the encoding. A new type takes the next number, and no number is ever reused.
type Type uint8

// The request types.
const (
	TypeRead            Type = 0
	TypeCheckConditions Type = 1
	TypeRefresh         Type = 2
	TypeAcquire         Type = 3
	TypeHeartbeat       Type = 4
	TypeUnlock          Type = 5
	TypeListLocks       Type = 6
	TypeCommit          Type = 8
	TypeRegister        Type = 9
	TypePrepare         Type = 10
	TypeTakeVersion     Type = 11
	TypeValidate        Type = 12
	TypeDecide          Type = 13
	TypeAbort           Type = 14
	TypeGetOutcome      Type = 15
	TypeResolve         Type = 16
	TypeMeasure         Type = 17
	TypeReclaim         Type = 18
	TypeUpdateTask      Type = 19
	TypeAdvanceSequence Type = 20
	TypeSetSequence     Type = 21
	TypeGetSequence     Type = 22
	TypeOpen            Type = 23
	TypeList            Type = 24
	TypeCreate          Type = 25
	TypeUpdate          Type = 26
	TypeDelete          Type = 27
	TypeGetUsage        Type = 28
	TypeCheckGrowth     Type = 29
	TypeCheckSequence   Type = 30
	TypeFence           Type = 35
	TypeRestore         Type = 40
	TypeBeginLoad       Type = 41
	TypeLoadChunk       Type = 42
	TypeRenewLoad       Type = 43
	TypeAbortLoad       Type = 44
	TypeBeginExport     Type = 45
	TypeCreateSnapshot  Type = 46
	TypeListSnapshots   Type = 47
	TypeDeleteSnapshot  Type = 48

	TypeReadChanges      Type = 50
	TypeReadLoggedChunks Type = 51
	TypeReadSequences    Type = 52
	TypeListTasks        Type = 53
	TypeLogEmptyChange   Type = 54
	TypeAdvanceBackup    Type = 55
	TypeListExtents      Type = 56
	TypeUpdateExtents    Type = 57
	TypeListDeletions    Type = 58
	TypeMarkBackupGap    Type = 59
	TypeAwaitBackup      Type = 60

	TypeCheckStreams Type = 70
	TypeReadStream   Type = 71
)

var bodyConstructors = [...]func() Body{
	TypeRead:            newBody[Read],
	TypeCheckConditions: newBody[CheckConditions],
	TypeRefresh:         newBody[Refresh],
	TypeAcquire:         newBody[Acquire],
	TypeHeartbeat:       newBody[Heartbeat],
	TypeUnlock:          newBody[Unlock],
	TypeListLocks:       newBody[ListLocks],
	TypeCommit:          newBody[Commit],
	TypeFence:           newBody[Fence],
	TypeRegister:        newBody[Register],
	TypePrepare:         newBody[Prepare],
	TypeTakeVersion:     newBody[TakeVersion],
	TypeValidate:        newBody[Validate],
	TypeDecide:          newBody[Decide],
	TypeAbort:           newBody[Abort],
	TypeGetOutcome:      newBody[GetOutcome],
	TypeResolve:         newBody[Resolve],
	TypeMeasure:         newBody[Measure],
	TypeReclaim:         newBody[Reclaim],
	TypeUpdateTask:      newBody[UpdateTask],
	TypeAdvanceSequence: newBody[AdvanceSequence],
	TypeSetSequence:     newBody[SetSequence],
	TypeGetSequence:     newBody[GetSequence],
	TypeCheckSequence:   newBody[CheckSequence],
	TypeOpen:            newBody[Open],
	TypeList:            newBody[List],
	TypeCreate:          newBody[Create],
	TypeUpdate:          newBody[Update],
	TypeDelete:          newBody[Delete],
	TypeGetUsage:        newBody[GetUsage],
	TypeCheckGrowth:     newBody[CheckGrowth],
	TypeRestore:         newBody[Restore],
	TypeBeginLoad:       newBody[BeginLoad],
	TypeLoadChunk:       newBody[LoadChunk],
	TypeRenewLoad:       newBody[RenewLoad],
	TypeAbortLoad:       newBody[AbortLoad],
	TypeBeginExport:     newBody[BeginExport],
	TypeCreateSnapshot:  newBody[CreateSnapshot],
	TypeListSnapshots:   newBody[ListSnapshots],
	TypeDeleteSnapshot:  newBody[DeleteSnapshot],

	TypeReadChanges:      newBody[ReadChanges],
	TypeReadLoggedChunks: newBody[ReadLoggedChunks],
	TypeReadSequences:    newBody[ReadSequences],
	TypeListTasks:        newBody[ListTasks],
	TypeLogEmptyChange:   newBody[LogEmptyChange],
	TypeAdvanceBackup:    newBody[AdvanceBackup],
	TypeListExtents:      newBody[ListExtents],
	TypeUpdateExtents:    newBody[UpdateExtents],
	TypeListDeletions:    newBody[ListDeletions],
	TypeMarkBackupGap:    newBody[MarkBackupGap],
	TypeAwaitBackup:      newBody[AwaitBackup],

	TypeReadStream:   newBody[ReadStream],
	TypeCheckStreams: newBody[CheckStreams],
}

// TypeCount is above every Type that this release knows.
const TypeCount = len(bodyConstructors)

func newBody[T any, P interface {
	*T
	Body
}]() Body {
	return P(new(T))
}

// NewBody returns an empty body of a type, or nil if this release does not know the type.
func NewBody(t Type) Body {
	if int(t) >= TypeCount || bodyConstructors[t] == nil {
		return nil
	}
	return bodyConstructors[t]()
}

// IsCommit reports whether a request takes effect exactly once per commit ID.
func (t Type) IsCommit() bool {
	switch t {
	case TypeCommit, TypeDecide, TypeCreate, TypeUpdate, TypeDelete, TypeRestore, TypeBeginLoad, TypeCreateSnapshot, TypeDeleteSnapshot:
		return true
	default:
		return false
	}
}

// Body is the operation of a Request and its arguments. All keys are relative. In a list of spans, a nil End denotes
// the single key Start.
type Body interface {
	GetType() Type
	codeFields(c *coder)
}

// noFields is embedded in a Body that has no arguments.
type noFields struct{}

func (noFields) codeFields(*coder) {}

// WaitTimeout bounds one wait in storage, which then replies StatusRetry.
const WaitTimeout = time.Second

// Flags modify the delivery of any request. They fit in one byte.
type Flags uint8

// The request flags.
const (
	// FlagResend marks a commit that may have been delivered before. Any failure is then recorded durably.
	FlagResend Flags = 1 << iota
	// FlagSkipConfirm allows a reply from a deposed leader, or from a write that is not durable yet, because the
	// commit will validate it.
	FlagSkipConfirm
	// FlagLarge marks a request that is known to be long, and so starts in a scheduler slot.
	FlagLarge
	// FlagOperator marks work that the request unit budget does not apply to.
	FlagOperator
	// FlagKeepsSchema lets a request that takes no lock read its snapshot under the schema of that time.
	FlagKeepsSchema
	// FlagRecovery passes the fence of an unfinished forced recovery.
	FlagRecovery
	// FlagRepeatable marks an AdvanceSequence with a Serial.
	FlagRepeatable
)

// Request is any request. It is addressed to the home range if its cluster key is the database prefix.
type Request struct {
	Body  Body
	Flags Flags
	// Incarnation and SchemaVersion are compared with the header at home, unless they are zero.
	Incarnation, SchemaVersion kv.Version
	// Snapshot is the version that the transaction reads at, or zero. For a commit it is also a lower bound on the
	// version of every earlier delivery.
	Snapshot kv.Version
	// Dependency is not zero if Snapshot may not be durable yet. It is the lock token under which it was read.
	Dependency uint64
	// TxnID owns locks.
	TxnID uint64
	// Locker is set in a request to home that takes locks or relies on them.
	Locker *Locker
	// LockTimeout, if not zero, shortens the waits for locks.
	LockTimeout time.Duration
	// Cost is work done elsewhere, which home charges to the bucket.
	Cost admission.Cost
	// ExpensiveCost is the argument of admission.Limiter.MarkExpensive.
	ExpensiveCost admission.Cost
	// CommitID is the commit attempt that the request belongs to or asks about, or zero.
	CommitID CommitID
	// IgnoredIntents are commits known not to be visible at Snapshot.
	IgnoredIntents []CommitID
	// Stage and StatementCost are the arguments of admission.Limiter.Admit.
	Stage         admission.Stage
	StatementCost admission.Cost
	// RefusedCount is the number of statements that the query node has refused by itself, for the database's usage.
	RefusedCount int64
}

func (r *Request) codeFields(c *coder) {
	codeInteger(c, 1, &r.Incarnation)
	codeInteger(c, 2, &r.SchemaVersion)
	codeInteger(c, 3, &r.Snapshot)
	codeInteger(c, 4, &r.Dependency)
	codeInteger(c, 5, &r.TxnID)
	codeInteger(c, 6, &r.LockTimeout)
	codeInteger(c, 7, &r.Cost)
	codeCommitID(c, 8, &r.CommitID)
	codeRecords(c, 9, &r.IgnoredIntents, codeCommitIDHalves)
	codeInteger(c, 10, &r.Stage)
	codeInteger(c, 11, &r.StatementCost)
	codeInteger(c, 12, &r.RefusedCount)
	codeOptionalRecord(c, 13, &r.Locker, codeLocker)
	codeInteger(c, 14, &r.ExpensiveCost)
}

// GetType returns the type of the body.
func (r *Request) GetType() Type { return r.Body.GetType() }

// WritesOrLocks reports whether r, a request of a transaction, starts a change of the database or can make one wait.
func (r *Request) WritesOrLocks() bool {
	t := r.GetType()
	return r.Locker != nil || t == TypeCommit || t == TypeRegister || t == TypeAdvanceSequence || t == TypeSetSequence || t == TypeCheckSequence
}

// IsPlainRead reports whether r only reads its snapshot, and so may pass the intents of an undecided commit.
func (r *Request) IsPlainRead() bool {
	_, isRead := r.Body.(*Read)
	return isRead && r.Locker == nil
}

// codeRecords codes what follows the bytes of the type and the flags: a record of the common fields, and one of the body.
func (r *Request) codeRecords(c *coder) {
	c.startRecord()
	r.codeFields(c)
	c.endRecord()
	c.startRecord()
	r.Body.codeFields(c)
	c.endRecord()
}

// Append appends the encoding of r.
func (r *Request) Append(buffer []byte) []byte {
	c := startEncoding(append(buffer, byte(r.GetType()), byte(r.Flags)))
	r.codeRecords(c)
	buffer, _ = c.finish()
	return buffer
}

// Decode sets r, which is zero, from data, which it then aliases. It returns StatusUnsupported for an unknown type.
func (r *Request) Decode(data []byte) error {
	if len(data) < 2 {
		return codec.ErrMalformed
	}
	r.Body, r.Flags = NewBody(Type(data[0])), Flags(data[1])
	if r.Body == nil {
		return StatusUnsupported
	}
	c := startDecoding(codec.NewDecoder(data[2:]))
	r.codeRecords(c)
	_, err := c.finish()
	return err
}

// AcceptsConfirmingVoter reports whether a kv.ConfirmingVoter can confirm the reply to an encoded request. Such a request is safe to
// repeat, and its reply need only reflect what was committed when it was sent.
func AcceptsConfirmingVoter(request []byte) bool {
	requestType := Type(request[0])
	return (requestType == TypeRead || requestType == TypeCheckConditions || requestType == TypeAcquire || requestType == TypeOpen || Flags(request[1])&FlagRepeatable != 0) &&
		Flags(request[1])&FlagSkipConfirm == 0
}
