package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
)

// maxSnapshotWindow bounds the unacknowledged messages of a stream, and so its memory on both nodes.
const maxSnapshotWindow = 16

// snapshotStream is one attempt to send a snapshot, or its rest: an offer (number 0), then chunks of tables or of stored keys. A
// chunk with a large value takes several messages. The receiver acknowledges a message once it has written it.
type snapshotStream struct {
	// reader belongs to the background task while the snapshot isReading.
	reader snapshotReader
	isRead bool
	// messages are unacknowledged. The first has firstNumber, and sentCount of them have been sent since the last timeout.
	messages              []snapshotMessage
	firstNumber           uint64
	sentCount, windowSize int
	// The first message is sent again resendTicks after timerStartTick. That follows the time that a message takes on a slow link.
	timerStartTick, resendTicks int
}

type snapshotMessage struct {
	payload  []byte
	sentTick int
}

// acknowledgeMessages drops the messages below nextNumber. The window grows only while they do not queue on their way.
func (stream *snapshotStream) acknowledgeMessages(nextNumber uint64, tick int) {
	count := int(nextNumber - stream.firstNumber)
	if count <= 0 || count > len(stream.messages) {
		return
	}
	elapsedTicks := tick - stream.messages[count-1].sentTick
	if elapsedTicks <= 1 {
		stream.windowSize = min(stream.windowSize+1, maxSnapshotWindow)
	} else {
		stream.windowSize = max(stream.windowSize/2, 1)
	}
	stream.timerStartTick = tick
	stream.resendTicks = min(max(snapshotResendTicks, 2*elapsedTicks, stream.resendTicks/2), maxSnapshotResendTicks)
	stream.messages, stream.firstNumber, stream.sentCount = slices.Delete(stream.messages, 0, count), nextNumber, max(0, stream.sentCount-count)
}

// advanceStream sends what the window allows, and reads one message ahead of it.
func (s *Store) advanceStream(outgoing *outgoingSnapshot) {
	stream := outgoing.stream
	for ; stream.sentCount < min(len(stream.messages), stream.windowSize); stream.sentCount++ {
		kind, message := snapshotChunkRecord, &stream.messages[stream.sentCount]
		if stream.firstNumber == 0 {
			kind = snapshotOfferRecord
		}
		message.sentTick = s.tickCount
		if stream.sentCount == 0 {
			stream.timerStartTick = s.tickCount
		}
		s.sendAlone(s.getPeer(outgoing.nodeID), batchMessage, BulkClass, kind, message.payload)
	}
	if outgoing.isReading || stream.isRead || stream.firstNumber == 0 || len(stream.messages) > stream.windowSize {
		return
	}
	outgoing.isReading, stream.reader.tables.savedCount = true, outgoing.countSavedTables()
	var payload []byte
	var err error
	s.paceSnapshots(&s.snapshots.nextReadTime, func() {
		// An error ends only the transfer. The engine itself reports an unreadable or corrupt table.
		s.runInBackground(func() error {
			payload, err = stream.reader.makePayload(outgoing.source, s.config.SnapshotChunkBytes)
			return nil
		}, func() {
			outgoing.isReading, outgoing.lastAnswerTick = false, s.tickCount
			if err != nil && !pebble.IsCorruptionError(err) {
				s.config.Logger.Warn("cannot send a snapshot", "range_id", outgoing.leader.rangeID, "error", err)
				outgoing.hasFailedExport = true
			}
			// A patch also changes what an open engine snapshot reads.
			if err != nil || outgoing.patchCount != s.GetPatchCount() || outgoing.isAborted {
				s.finishOutgoingSnapshot(outgoing, false)
				return
			} else if outgoing.tables != nil {
				s.closeSource(outgoing)
			}
			stream.messages, stream.isRead = append(stream.messages, snapshotMessage{payload: payload}), stream.reader.isAtEnd()
			s.advanceStream(outgoing)
		})
	})
}

// paceSnapshots calls start, perhaps outside the loop, once one more message fits Config.SnapshotBytesPerSecond.
func (s *Store) paceSnapshots(nextTime *time.Duration, start func()) {
	now := s.config.Clock.Now()
	duration := time.Duration(s.config.SnapshotChunkBytes) * time.Second / time.Duration(s.config.SnapshotBytesPerSecond)
	// The credit of one window makes up for late timers and for syncs.
	if *nextTime = max(*nextTime, now-maxSnapshotWindow*duration) + duration; *nextTime > now {
		s.config.Clock.AfterFunc(*nextTime-now, start)
	} else {
		start()
	}
}

// snapshotReader produces the messages of one stream.
type snapshotReader struct {
	streamID, lastNumber uint64
	span                 keys.Span
	// resumeKey is the first stored key that the receiver lacks, or nil.
	resumeKey   []byte
	tables      tableReader
	isLastChunk bool
	// remaining holds the stored keys that are still to be read, and unsent the rest of chunk.
	remaining                 []keys.Span
	chunk, unsent, compressed []byte
}

func (r *snapshotReader) isAtEnd() bool { return r.isLastChunk && len(r.unsent) == 0 }

// makePayload returns the stream's ID, a number, whether the chunk continues, and a compressed part of it.
func (r *snapshotReader) makePayload(source pebble.Reader, chunkBytes int) ([]byte, error) {
	if len(r.unsent) == 0 {
		if err := r.readChunk(source, chunkBytes); err != nil {
			return nil, err
		}
		r.unsent = r.chunk
	}
	r.lastNumber++
	length := min(len(r.unsent), 2*chunkBytes)
	r.compressed = slices.Grow(r.compressed[:0], s2.MaxEncodedLen(length))
	r.compressed, r.unsent = s2.Encode(r.compressed[:cap(r.compressed)], r.unsent[:length]), r.unsent[length:]
	return append(codec.AppendBool(codec.AppendUint(codec.AppendUint(nil, r.streamID), r.lastNumber), len(r.unsent) > 0), r.compressed...), nil
}

// readChunk reads tables, or else keys with values. The last chunk of those ends with an empty key.
func (r *snapshotReader) readChunk(source pebble.Reader, chunkBytes int) (err error) {
	if r.tables.tableSource != nil {
		r.chunk, r.isLastChunk, err = r.tables.appendChunk(r.chunk[:0], source, r.span, chunkBytes)
		return err
	}
	if r.lastNumber == 0 {
		storedSpans, err := listStoredSpans(source, keys.ReplicatedSpaces, r.span)
		if err != nil {
			return err
		}
		for _, stored := range storedSpans {
			if bytes.Compare(stored.End, r.resumeKey) > 0 {
				r.remaining = append(r.remaining, stored.Intersect(keys.Span{Start: r.resumeKey, End: stored.End}))
			}
		}
	}
	r.chunk = r.chunk[:0]
	for ; len(r.remaining) > 0; r.remaining = r.remaining[1:] {
		isFull := false
		err := scanSpan(source, r.remaining[0], func(key, value []byte) bool {
			r.chunk = codec.AppendBytes(codec.AppendBytes(r.chunk, key), value)
			if isFull = len(r.chunk) >= chunkBytes; isFull {
				r.remaining[0].Start = keys.MakeSuccessor(key)
			}
			return !isFull
		})
		if err != nil || isFull {
			return err
		}
	}
	r.chunk, r.isLastChunk = codec.AppendBytes(r.chunk, ""), true
	return nil
}
