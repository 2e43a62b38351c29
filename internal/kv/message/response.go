package message

import (
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// Status is the outcome of a request. It is also an error, so that evaluation can return it.
type Status uint8

// The statuses. Only after StatusOK and StatusAmbiguous may a request have changed data.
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
	// StatusThrottled means that the bucket is empty for RetryDelay.
	StatusThrottled
	StatusStorageFull
	StatusSequenceExhausted
	// StatusInternal means that evaluation failed as Message says.
	StatusInternal
)

func (s Status) Error() string {
	return "storage request failed: " + [...]string{
		"ok", "wrong range", "retry", "ambiguous", "aborted", "undecided", "blocked", "stale", "conflict",
		"condition failed", "too old", "deadlock", "lock unavailable", "schema changed", "not found", "exists",
		"throttled", "storage full", "sequence exhausted", "internal",
	}[s]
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
	Results []kv.Result
	Linked  []kv.LinkedResult

	Details *Details
}

// Details holds the fields of infrequent replies.
type Details struct {
	CommitID CommitID
	// Span is the subject of a failure, or what remains of a chunked operation's first unfinished span.
	Span keys.Span
	// Count is the number of allocated sequence values, or of finished spans.
	Count         int
	Size          int64
	RetryDelay    time.Duration
	SequenceState kv.SequenceState
	Databases     []kv.DatabaseInfo
	Message       string
	// AwaitedTxnID is the end of the chain of lock holders that a request with StatusRetry has waited for, or zero.
	AwaitedTxnID uint64
}

// Append appends the encoding of r.
func (r *Response) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, r.Status)
	buffer = codec.AppendUint(buffer, r.Version)
	buffer = codec.AppendUint(buffer, r.Dependency)
	buffer = codec.AppendInt(buffer, int64(r.Cost))
	buffer = appendList(buffer, r.Results, appendResult)
	buffer = appendList(buffer, r.Linked, appendLinkedResult)
	if r.Details == nil {
		return buffer
	}
	buffer = AppendCommitID(buffer, r.Details.CommitID)
	buffer = appendSpan(buffer, r.Details.Span)
	buffer = codec.AppendUint(buffer, r.Details.Count)
	buffer = codec.AppendInt(buffer, r.Details.Size)
	buffer = codec.AppendInt(buffer, int64(r.Details.RetryDelay))
	buffer = codec.AppendUint(buffer, r.Details.AwaitedTxnID)
	buffer = AppendSequenceState(buffer, r.Details.SequenceState)
	buffer = appendList(buffer, r.Details.Databases, appendDatabase)
	return codec.AppendBytes(buffer, r.Details.Message)
}

// Decode sets r from data, which it then aliases.
func (r *Response) Decode(data []byte) error {
	decoder := codec.NewDecoder(data)
	*r = Response{
		Status:     Status(decoder.ReadUint()),
		Version:    kv.Version(decoder.ReadUint()),
		Dependency: decoder.ReadUint(),
		Cost:       admission.Cost(decoder.ReadInt()),
		Results:    makeList[kv.Result](&decoder),
	}
	for index := range r.Results {
		r.Results[index] = readResult(&decoder)
	}
	r.Linked = readLinkedResults(&decoder)
	if decoder.HasMore() {
		r.Details = &Details{
			CommitID:      ReadCommitID(&decoder),
			Span:          readSpan(&decoder),
			Count:         int(decoder.ReadUint()),
			Size:          decoder.ReadInt(),
			RetryDelay:    time.Duration(decoder.ReadInt()),
			AwaitedTxnID:  decoder.ReadUint(),
			SequenceState: ReadSequenceState(&decoder),
			Databases:     makeList[kv.DatabaseInfo](&decoder),
		}
		for index := range r.Details.Databases {
			r.Details.Databases[index] = readDatabase(&decoder)
		}
		r.Details.Message = string(decoder.ReadBytes())
	}
	if r.Status > StatusInternal {
		return codec.ErrMalformed
	}
	return decoder.Err()
}
