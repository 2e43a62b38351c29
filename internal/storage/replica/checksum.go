package replica

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A checksum may take checksumTimeoutTicks, and one more tick per checksumBytesPerTick of the range.
const (
	checksumTimeoutTicks = int(30 * time.Second / tickInterval)
	checksumBytesPerTick = 2 << 20
)

type checksumRequest struct {
	results      []ReplicaChecksum
	done         func([]ReplicaChecksum, error)
	deadlineTick int
}

// ComputeChecksums makes every replica compute its checksum at one log index. It waits for those on live nodes.
func (s *Store) ComputeChecksums(rangeID kv.RangeID, done func([]ReplicaChecksum, error)) {
	var id uint64
	finish := func(err error) {
		if err == nil {
			return
		}
		if _, isPending := s.checksumRequests.Delete(id); isPending || id == 0 {
			done(nil, err)
		}
	}
	s.startOperation(rangeID, finish, proposeOnce(func(r *replica) error {
		id = s.random.Uint64() | 1
		request := &checksumRequest{done: done, deadlineTick: s.tickCount + checksumTimeoutTicks + int(r.sizeBytes/checksumBytesPerTick)}
		for _, member := range r.descriptor.Replicas {
			request.results = append(request.results, ReplicaChecksum{NodeID: member.NodeID})
		}
		s.checksumRequests.Set(id, request)
		return s.proposeChange(r, codec.AppendUint(codec.AppendUint([]byte{checksumEntry}, s.config.NodeID), id))
	}))
}

func (s *Store) applyChecksum(r *replica, decoder *codec.Decoder) error {
	requester, id := kv.NodeID(decoder.ReadUint()), decoder.ReadUint()
	if err := errors.Join(decoder.Err(), s.commitChange(r)); err != nil || !s.applier.isLive {
		return err
	}
	report := func(checksum []byte) {
		if requester == s.config.NodeID {
			s.recordChecksum(requester, id, checksum)
		} else {
			s.sendRecord(requester, checksumRecord, append(codec.AppendUint(nil, id), checksum...))
		}
	}
	if r.isQuarantined {
		report(nil)
		return nil
	}
	snapshot, state, patchCount := s.openEngineSnapshot(), r.rangeState, s.GetPatchCount()
	var checksum []byte
	s.readInBackground(func() (err error) {
		checksum, err = computeChecksum(snapshot, &state)
		return err
	}, func(isIntact bool) {
		s.closeEngineSnapshot(snapshot)
		if !isIntact || patchCount != s.GetPatchCount() {
			checksum = nil
		}
		report(checksum)
	})
	return nil
}

func computeChecksum(reader pebble.Reader, state *rangeState) ([]byte, error) {
	hash := sha256.New()
	buffer := state.appendState(nil)
	hash.Write(buffer)
	storedSpans, err := listStoredSpans(reader, keys.DurableSpaces, state.descriptor.Span)
	for _, stored := range storedSpans {
		err = errors.Join(err, scanSpan(reader, stored, func(key, value []byte) bool {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer[:0], key), value)
			hash.Write(buffer)
			return true
		}))
	}
	return hash.Sum(nil), err
}

// recordChecksum takes an empty checksum from a corrupt replica.
func (s *Store) recordChecksum(from kv.NodeID, id uint64, checksum []byte) {
	request, exists := s.checksumRequests.Get(id)
	if !exists {
		return
	}
	for index := range request.results {
		if request.results[index].NodeID == from {
			request.results[index].IsCorrupt = len(checksum) == 0
			if len(checksum) > 0 {
				request.results[index].Checksum = checksum
			}
		}
	}
	if !s.awaitsChecksum(request) {
		s.finishChecksums(id)
	}
}

func (s *Store) awaitsChecksum(request *checksumRequest) bool {
	for _, result := range request.results {
		if result.Checksum == nil && !result.IsCorrupt && s.isNodeLive(result.NodeID) {
			return s.tickCount <= request.deadlineTick
		}
	}
	return false
}

func (s *Store) tickChecksums() {
	ids, requests := s.checksumRequests.KeyValues()
	for index, request := range requests {
		if !s.awaitsChecksum(request) {
			s.finishChecksums(ids[index])
		}
	}
}

func (s *Store) finishChecksums(id uint64) {
	request, _ := s.checksumRequests.Delete(id)
	request.done(request.results, nil)
}
