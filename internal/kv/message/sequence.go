package message

import (
	"github.com/baltra/baltradb/internal/kv"
)

// AdvanceSequence allocates up to Count values of Sequence.
type AdvanceSequence struct {
	Sequence kv.Sequence
	Count    int
	// Serial, unless it is zero, counts the transaction's requests that carry a Locker. A repeated one gets the same reserved value, and so leaves no gap.
	Serial uint64
	// RequestID, unless it is zero, is random and even. A repeated request gets the values that an earlier delivery has stored.
	RequestID uint64
}

// GetType implements Body.
func (*AdvanceSequence) GetType() Type { return TypeAdvanceSequence }

func (b *AdvanceSequence) codeFields(c *coder) {
	codeRecord(c, 1, &b.Sequence, codeSequence)
	codeInteger(c, 2, &b.Count)
	// Release 063643c6 sends an optional row template under the tag 3.
	codeInteger(c, 4, &b.Serial)
	codeInteger(c, 5, &b.RequestID)
}

// SetSequence stores the state of the sequence ID.
type SetSequence struct {
	ID    uint32
	State kv.SequenceState
	// Version is that of a preceding CheckSequence. The request has no effect once the sequence has been set at or above
	// it, so it can be sent again. The home range stores the state at a new version.
	Version kv.Version
	// Increment, unless it is zero, keeps a state that is beyond State in its direction.
	Increment int64
	// Token is as in LifecycleFence, but belongs to the sequence. Any other use of the sequence voids it.
	Token uint64
}

// GetType implements Body.
func (*SetSequence) GetType() Type { return TypeSetSequence }

func (b *SetSequence) codeFields(c *coder) {
	codeInteger(c, 1, &b.ID)
	codeRecord(c, 2, &b.State, codeSequenceState)
	codeInteger(c, 3, &b.Version)
	codeInteger(c, 4, &b.Increment)
	codeInteger(c, 5, &b.Token)
}

// CheckSequence is the part of a sequence's change that needs home. It fails with StatusReadersExcluded while DDL holds the
// sequence ID.
type CheckSequence struct {
	ID uint32
	// LogsChange adds a LogEmptyChange, which causes an upload and returns a new version.
	LogsChange bool
}

// GetType implements Body.
func (*CheckSequence) GetType() Type { return TypeCheckSequence }

func (b *CheckSequence) codeFields(c *coder) {
	codeInteger(c, 1, &b.ID)
	codeBool(c, 2, &b.LogsChange)
}

// GetSequence returns the state of the sequence ID.
type GetSequence struct {
	ID uint32
	// ReleasesReservation stores the last issued value in place of the last reserved one.
	ReleasesReservation bool
}

// GetType implements Body.
func (*GetSequence) GetType() Type { return TypeGetSequence }

func (b *GetSequence) codeFields(c *coder) {
	codeInteger(c, 1, &b.ID)
	codeBool(c, 2, &b.ReleasesReservation)
}
