package concurrency

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxStreamSize bounds the events that one stream keeps. All streams together keep RequestMemorySize / streamMemoryDivisor.
	maxStreamSize, streamMemoryDivisor = 1 << 20, 4
	// streamIdleTimeout ends a stream that nobody reads.
	streamIdleTimeout = 20 * time.Second
)

// changeStream is the end of a change stream (see message.StreamEvent). The tenant's mutex guards it. It has ended unless it is
// view.stream, and that view is the only one through which its leadership writes the database.
type changeStream struct {
	id   uint64
	view *view
	// The stream ends with any other value of these fields of the header, so it has no version that home would refuse.
	incarnation, recoveryVersion kv.Version
	// events starts at startOffset, which may lie within an event. Its bytes are never overwritten.
	events      []byte
	startOffset uint64
	// expiringOffset is the end at the last maintenance. The next one drops what precedes it.
	expiringOffset uint64
	lastReadAt     time.Duration
}

// streamTable has a node's streams by ID. Its mutex is taken after a tenant's.
type streamTable struct {
	mutex   sync.RWMutex
	streams map[uint64]*changeStream
	// size is the capacity of all events.
	size atomic.Int64
}

func (t *streamTable) findStream(id uint64) *changeStream {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.streams[id]
}

func (s *changeStream) getEndOffset() uint64 { return s.startOffset + uint64(len(s.events)) }

func (s *changeStream) setEvents(events []byte) {
	if growth := cap(events) - cap(s.events); growth != 0 {
		s.view.leader.server.streams.size.Add(int64(growth))
	}
	s.events = events
}

func (s *changeStream) dropEventsBefore(offset uint64) {
	if offset > s.startOffset {
		s.setEvents(append([]byte(nil), s.events[offset-s.startOffset:]...))
		s.startOffset = offset
	}
}

func (v *view) startStreamLocked() {
	server := v.leader.server
	v.stream = &changeStream{id: server.config.Random() | 1, view: v, incarnation: v.header.Incarnation, recoveryVersion: v.header.RecoveryVersion}
	server.streams.mutex.Lock()
	defer server.streams.mutex.Unlock()
	if server.streams.streams == nil {
		server.streams.streams = map[uint64]*changeStream{}
	}
	server.streams.streams[v.stream.id] = v.stream
}

func (v *view) endStreamLocked() {
	if v.stream == nil {
		return
	}
	table := &v.leader.server.streams
	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(table.streams, v.stream.id)
	v.stream.setEvents(nil)
	v.stream = nil
}

// publishLocked adds an applied command to the stream, in the critical section that makes it visible.
func (v *view) publishLocked(applied *proposal) {
	stream := v.stream
	if stream == nil {
		return
	}
	isOwn := applied.getIncarnation() == stream.incarnation
	if v.header == nil || v.header.Incarnation != stream.incarnation || v.header.RecoveryVersion != stream.recoveryVersion || isOwn && applied.isReclaim {
		v.endStreamLocked()
		return
	}
	var storage [8]kv.Pair
	event, size := message.StreamEvent{Writes: storage[:0]}, 0
	for index := range applied.mutations {
		if mutation := &applied.mutations[index]; isOwn && mutation.IsWrite {
			event.Writes, size = append(event.Writes, kv.Pair{Key: mutation.Key, Value: mutation.Value}), size+len(mutation.Key)+len(mutation.Value)
		}
	}
	if size > 0 {
		stream.appendEvent(&event, size)
	}
}

// appendEvent ends the stream if it has no room for the size bytes of event.
func (s *changeStream) appendEvent(event *message.StreamEvent, size int) {
	server, maxSize := s.view.leader.server, invariants.VaryValue("maxStreamSize", maxStreamSize, 2<<10)
	if maxNodeSize := server.config.RequestMemorySize / streamMemoryDivisor; server.streams.size.Load() > maxNodeSize {
		server.streams.mutex.RLock()
		maxSize = min(maxSize, int(maxNodeSize)/len(server.streams.streams))
		server.streams.mutex.RUnlock()
	}
	if size > maxSize/2 {
		s.view.endStreamLocked()
		return
	} else if len(s.events)+size > maxSize {
		s.dropEventsBefore(s.getEndOffset() - uint64(maxSize/2))
	}
	s.setEvents(event.Append(s.events))
}

// readLocked returns the events after offset, if the engine then holds exactly the database's state at the applied version.
func (s *changeStream) readLocked(offset uint64, now time.Duration) message.StreamUpdate {
	v := s.view
	s.lastReadAt, v.tenant.lastUsedAt = now, now
	switch {
	case v.stream != s || v.leader.isStopped.Load() || offset < s.startOffset || offset > s.getEndOffset():
		return message.StreamUpdate{Outcome: message.StreamEnded}
	case v.headerBarrier != nil || v.GetIntents().GetCommitCount() > 0:
		// An intent may belong to a commit below the applied version, or to one that has been acknowledged.
		return message.StreamUpdate{Outcome: message.StreamUnavailable}
	}
	return message.StreamUpdate{
		Events: s.events[offset-s.startOffset:], Version: v.leader.getAppliedVersion(), SchemaVersion: v.header.SchemaVersion,
	}
}

func (a *attempt) readStream(body *message.ReadStream) error {
	if a.header == nil || a.request.Incarnation == 0 || !a.bounds.ContainsSpan(keys.RelativeSpan) {
		return message.StatusWrongRange
	}
	return a.withLock(func() error {
		if err := a.checkIncarnationLocked(); err != nil {
			return err
		} else if a.view.stream == nil && body.StreamID == 0 {
			a.view.startStreamLocked()
		}
		update := message.StreamUpdate{Outcome: message.StreamEnded}
		if stream := a.view.stream; body.StreamID == 0 {
			update = stream.readLocked(stream.getEndOffset(), a.now)
			update.Start = message.StreamPosition{StreamID: stream.id, Offset: stream.getEndOffset()}
		} else if stream != nil && stream.id == body.StreamID {
			update = stream.readLocked(body.Offset, a.now)
		}
		a.response.StreamUpdates = []message.StreamUpdate{update}
		return nil
	})
}

// maintainStreams ends the streams without readers, and drops the old events of the others.
func (s *Server) maintainStreams(now time.Duration) {
	s.streams.mutex.RLock()
	streams := slices.Collect(maps.Values(s.streams.streams))
	s.streams.mutex.RUnlock()
	for _, stream := range streams {
		stream.view.tenant.mutex.Lock()
		if stream.view.stream == stream {
			stream.dropEventsBefore(stream.expiringOffset)
			stream.expiringOffset = stream.getEndOffset()
			if now-stream.lastReadAt > streamIdleTimeout {
				stream.view.endStreamLocked()
			}
		}
		stream.view.tenant.mutex.Unlock()
	}
}
