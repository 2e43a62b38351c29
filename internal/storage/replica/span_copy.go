package replica

import (
	"encoding/json"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
)

const (
	maxSpanCopyBytes, maxTotalSpanCopyBytes = 1 << 20, 32 << 20
	// maxReplayedBytes bounds the entries that a replica has applied since the index of a spanCopy.
	maxReplayedBytes = 8 << 20
)

// spanCopy is a peer's copy of a range's keys within the damaged spans, at one log index. The peer's other keys may be corrupt.
type spanCopy struct {
	InspectionID uint64 `json:"inspection_id"`
	HistoryFloor uint64 `json:"history_floor"`
	EncodedState []byte `json:"state"`
	// Chunk is in the format of a snapshot's.
	Chunk []byte `json:"chunk"`

	state rangeState
}

func (s *Store) newSpanCopyReader(r *replica, query sourceQuery) (read func(pebble.Reader) error, sendAnswer func()) {
	// The state must be that of the engine snapshot.
	s.applyBulkTasks()
	s.commitBatch()
	if s.hasArbitraryKeys(r, query.StoredSpans) {
		return nil, nil
	}
	answer, span := spanCopy{InspectionID: query.InspectionID, EncodedState: r.appendState(nil)}, r.descriptor.Span
	read = func(reader pebble.Reader) (err error) {
		for _, bounds := range query.StoredSpans {
			err = errors.Join(err, scanSpaces(reader, bounds, span, func(key, value []byte) bool {
				if len(answer.Chunk) <= maxSpanCopyBytes {
					answer.Chunk = codec.AppendBytes(codec.AppendBytes(answer.Chunk, key), value)
				}
				return len(answer.Chunk) <= maxSpanCopyBytes
			}))
		}
		return err
	}
	return read, func() {
		if len(answer.Chunk) <= maxSpanCopyBytes {
			answer.HistoryFloor = s.config.Application.GetHistoryFloor()
			payload, _ := json.Marshal(answer)
			s.sendAlone(s.getPeer(query.from), batchMessage, BulkClass, spanCopyRecord, payload)
		}
	}
}

func (s *Store) handleSpanCopy(payload *codec.Decoder) {
	tracker, received := &s.damage, new(spanCopy)
	if json.Unmarshal(payload.ReadRest(), received) != nil || len(tracker.damages) == 0 || received.InspectionID != tracker.inspectionID {
		return
	}
	decoder := codec.NewDecoder(received.EncodedState)
	received.state = rangeState{readStructure(&decoder), readProgress(&decoder)}
	totalBytes := len(received.Chunk)
	for _, other := range tracker.spanCopies {
		totalBytes += len(other.Chunk)
	}
	if decoder.Err() != nil || totalBytes > maxTotalSpanCopyBytes {
		return
	}
	// A usable copy stays, because a lagging peer may always answer last.
	if r := s.directory.byID[received.state.descriptor.RangeID]; r != nil && r.isInitialized() && s.findSpanCopy(r) == nil {
		tracker.spanCopies[r.rangeID] = received
	}
}

// findSpanCopy returns a copy that r's log can bring up to date, or nil.
func (s *Store) findSpanCopy(r *replica) *spanCopy {
	found := s.damage.spanCopies[r.rangeID]
	if found == nil || found.state.appliedIndex > r.appliedIndex || !r.canReplayFrom(&found.state) ||
		r.log.SumEntryBytes(found.state.appliedIndex, r.appliedIndex) > maxReplayedBytes {
		return nil
	}
	return found
}

// addSpanCopy adds source and the later commands to the applier's batch. Commands read nothing, so repeating them changes no other key.
func (s *Store) addSpanCopy(r *replica, source *spanCopy) error {
	s.config.Application.RaiseHistoryFloor(source.HistoryFloor)
	batch, progress := s.applier.batch, source.state.rangeProgress
	_, err := visitChunk(source.Chunk, func(key, value []byte) error { return batch.Set(key, value, nil) })
	if err != nil || progress.appliedIndex == r.appliedIndex {
		return err
	}
	entries, err := r.log.Entries(progress.appliedIndex+1, r.appliedIndex+1, math.MaxUint64)
	for _, entry := range entries {
		if isCommand(entry) {
			err = errors.Join(err, s.addCommand(r, &progress, entry, batch))
		}
	}
	return err
}
