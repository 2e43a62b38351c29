package message

import (
	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// A change stream is the sequence of StreamEvent records that one leadership has applied to one incarnation of a database in one range.
// The leader keeps its end in memory, and knows nothing of its readers. See docs/read-cache.md.

// StreamPosition is a byte offset in one change stream. An ID is random and not zero.
type StreamPosition struct{ StreamID, Offset uint64 }

func codeStreamPosition(c *coder, position *StreamPosition) {
	codeInteger(c, 1, &position.StreamID)
	codeInteger(c, 2, &position.Offset)
}

// StreamEvent is one applied command.
type StreamEvent struct {
	// Writes are sorted. An empty value is a deletion.
	Writes []kv.Pair
}

// Append appends the encoding of e.
func (e *StreamEvent) Append(buffer []byte) []byte {
	c := startEncoding(buffer)
	e.codeRecord(c)
	buffer, _ = c.finish()
	return buffer
}

func (e *StreamEvent) codeRecord(c *coder) {
	c.startRecord()
	codePairs(c, 1, &e.Writes)
	c.endRecord()
}

// DecodeStreamEvents decodes a part of a change stream, which the result aliases.
func DecodeStreamEvents(encoded []byte) (events []StreamEvent, err error) {
	c := startDecoding(codec.NewDecoder(encoded))
	for c.decoder.HasMore() {
		events = append(events, StreamEvent{})
		events[len(events)-1].codeRecord(c)
	}
	_, err = c.finish()
	return events, err
}

// ReadStream returns one StreamUpdate with all events after a position. Without a StreamID, it starts the database's stream if
// necessary, and returns its end. A deposed leader may answer.
type ReadStream struct{ StreamPosition }

// GetType implements Body.
func (*ReadStream) GetType() Type { return TypeReadStream }

func (b *ReadStream) codeFields(c *coder) { codeStreamPosition(c, &b.StreamPosition) }

// CheckStreams is the freshness check of the waiting reads of several databases. It returns one StreamUpdate for each of Checks.
type CheckStreams struct {
	Checks []StreamCheck
	// Voters is a sequence of encoded kv.ConfirmingVoter, all of which the sender asks. The request covers their ranges, whatever its
	// cluster key. Without any, it covers the range of that key, whose leader confirms by itself.
	Voters []byte
}

// StreamCheck is one database's part of CheckStreams.
type StreamCheck struct {
	StreamPosition
	// Cost is as in Request. It is charged only with the outcome StreamCurrent.
	Cost admission.Cost
	// ReadCount is the number of waiting reads, which placement counts as load.
	ReadCount int
}

// GetType implements Body.
func (*CheckStreams) GetType() Type { return TypeCheckStreams }

func (b *CheckStreams) codeFields(c *coder) {
	codeRecords(c, 1, &b.Checks, func(c *coder, check *StreamCheck) {
		codeStreamPosition(c, &check.StreamPosition)
		codeInteger(c, 3, &check.Cost)
		codeInteger(c, 4, &check.ReadCount)
	})
	codeBytes(c, 2, &b.Voters)
}

// StreamOutcome says whether a StreamUpdate has the database's current state.
type StreamOutcome uint8

// The outcomes. Their values are encoded.
const (
	StreamCurrent StreamOutcome = iota
	// StreamUnavailable means that reads must go to the leader for now, which may delay or refuse them.
	StreamUnavailable
	// StreamBehind means that the events did not fit in the reply, and need a ReadStream.
	StreamBehind
	// StreamEnded means that the node does not have the events after the position, and never will.
	StreamEnded
)

// StreamUpdate answers a read of a change stream. Its other fields are set only with the outcome StreamCurrent.
type StreamUpdate struct {
	// Start is set only if the request had no position.
	Start   StreamPosition
	Outcome StreamOutcome
	// Events lead from the position to the database's state at Version, which is a snapshot.
	Events                 []byte
	Version, SchemaVersion kv.Version
}

func codeStreamUpdate(c *coder, update *StreamUpdate) {
	codeStreamPosition(c, &update.Start)
	codeInteger(c, 3, &update.Outcome)
	codeBytes(c, 4, &update.Events)
	codeInteger(c, 5, &update.Version)
	codeInteger(c, 6, &update.SchemaVersion)
	// Tag 12 is reserved.
}
