package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// The store's engine keys are 'a', one of these kinds, and a range ID.
const (
	checkpointKind = 'c' // A Checkpoint in JSON, under its name instead of a range ID.
	recoveredKind  = 'r' // recoveryProgress in JSON, under range ID zero.
	structureKind  = 'd' // rangeStructure.
	epochKind      = 'e' // The recovery epoch, unless it is zero.
	ingestionKind  = 'i' // ingestionRecord in JSON.
	progressKind   = 'p' // rangeProgress.
	quarantineKind = 'q' // A JSON object, while the replica's keys are corrupt. Only a snapshot deletes it.
	tombstoneKind  = 't' // The least replica ID that this node may still create.
)

// mergedTombstone marks a range that no longer exists.
const mergedTombstone = kv.ReplicaID(math.MaxUint64)

// A new range's log continues after this entry. It is above zero so that an added replica needs a snapshot, and so
// receives the data that the range inherited.
const (
	initialIndex = 1
	initialTerm  = 1
)

// rangeState is the replicated state of a range beside its keys. It is the same on all replicas at one log index.
type rangeState struct {
	rangeStructure
	rangeProgress
}

// rangeStructure is the part of the state that commands do not change. What it points to is immutable.
type rangeStructure struct {
	// descriptor is nil on an uninitialized replica.
	descriptor *kv.RangeDescriptor
	// boundsVersion increases with every change of the descriptor's span.
	boundsVersion uint64
	// merge is set while the range is the left side of a merge.
	merge *mergeIntent
	// frozenBy is not zero while the range is the right side of a merge.
	frozenBy mergeID
}

type rangeProgress struct {
	appliedIndex, appliedTerm uint64
	sizeBytes, databaseCount  int64
	applicationState          []byte
}

func (s *rangeStructure) appendStructure(buffer []byte) []byte {
	buffer = codec.AppendUint(s.descriptor.Append(buffer), s.boundsVersion)
	buffer = codec.AppendBool(s.frozenBy.append(buffer), s.merge != nil)
	if s.merge != nil {
		buffer = codec.AppendBool(s.merge.right.Append(s.merge.id.append(buffer)), s.merge.isAborted)
	}
	return buffer
}

func readStructure(decoder *codec.Decoder) rangeStructure {
	structure := rangeStructure{
		descriptor: kv.ReadRangeDescriptor(decoder), boundsVersion: decoder.ReadUint(), frozenBy: readMergeID(decoder),
	}
	if decoder.ReadBool() {
		structure.merge = &mergeIntent{
			id: readMergeID(decoder), right: kv.ReadRangeDescriptor(decoder), isAborted: decoder.ReadBool(),
		}
	}
	return structure
}

func (p *rangeProgress) appendProgress(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, p.appliedIndex), p.appliedTerm)
	buffer = codec.AppendInt(codec.AppendInt(buffer, p.sizeBytes), p.databaseCount)
	return codec.AppendBytes(buffer, p.applicationState)
}

func readProgress(decoder *codec.Decoder) rangeProgress {
	return rangeProgress{
		appliedIndex: decoder.ReadUint(), appliedTerm: decoder.ReadUint(),
		sizeBytes: decoder.ReadInt(), databaseCount: decoder.ReadInt(),
		applicationState: bytes.Clone(decoder.ReadBytes()),
	}
}

func (s *rangeState) appendState(buffer []byte) []byte {
	return s.appendProgress(s.appendStructure(buffer))
}

func makeInitialState(descriptor *kv.RangeDescriptor) rangeState {
	return rangeState{
		rangeStructure{descriptor: descriptor},
		rangeProgress{appliedIndex: initialIndex, appliedTerm: initialTerm},
	}
}

func appendLocalKey(buffer []byte, kind byte, rangeID kv.RangeID) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, 'a', kind), uint64(rangeID))
}

// localWrite sets one of the store's engine keys, or deletes it if value is nil.
type localWrite struct {
	key, value []byte
}

func listStateWrites(state *rangeState) []localWrite {
	return []localWrite{
		{appendLocalKey(nil, structureKind, state.descriptor.RangeID), state.appendStructure(nil)},
		{appendLocalKey(nil, progressKind, state.descriptor.RangeID), state.appendProgress(nil)},
	}
}

// listTombstoneWrites replaces a replica's state with a tombstone.
func listTombstoneWrites(rangeID kv.RangeID, tombstone kv.ReplicaID) []localWrite {
	return []localWrite{
		{appendLocalKey(nil, structureKind, rangeID), nil},
		{appendLocalKey(nil, progressKind, rangeID), nil},
		{appendLocalKey(nil, epochKind, rangeID), nil},
		{appendLocalKey(nil, tombstoneKind, rangeID), codec.AppendUint(nil, tombstone)},
	}
}

func addWrites(batch *pebble.Batch, writes []localWrite) (err error) {
	for _, write := range writes {
		if write.value == nil {
			err = errors.Join(err, batch.Delete(write.key, nil))
		} else {
			err = errors.Join(err, batch.Set(write.key, write.value, nil))
		}
	}
	return err
}

// readTombstone reports whether this node once deleted the replica, or a later one of its range.
func (s *Store) readTombstone(rangeID kv.RangeID, replicaID kv.ReplicaID) (isRemoved bool, err error) {
	value, err := s.config.Engine.Get(appendLocalKey(nil, tombstoneKind, rangeID))
	decoder := codec.NewDecoder(value)
	return replicaID < kv.ReplicaID(decoder.ReadUint()), err
}

// isRemoved is readTombstone that halts the store after an error, and then returns true. No deletion may depend on it.
func (s *Store) isRemoved(rangeID kv.RangeID, replicaID kv.ReplicaID) bool {
	isRemoved, err := s.readTombstone(rangeID, replicaID)
	return !s.checkError(err) || isRemoved
}

// readStates returns the state of every initialized replica in the engine.
func (s *Store) readStates() (states []rangeState, err error) {
	scanError := s.scanLocalKeys(structureKind, func(key, value []byte) bool {
		structureDecoder := codec.NewDecoder(value)
		structure := readStructure(&structureDecoder)
		progress, getError := s.config.Engine.Get(appendLocalKey(nil, progressKind, structure.descriptor.RangeID))
		progressDecoder := codec.NewDecoder(progress)
		states = append(states, rangeState{structure, readProgress(&progressDecoder)})
		if err = errors.Join(getError, structureDecoder.Err(), progressDecoder.Err()); err != nil {
			err = fmt.Errorf("read the replica state at key %x: %w", key, err)
		}
		return err == nil
	})
	if err = errors.Join(err, scanError); err != nil {
		return nil, err
	}
	return states, nil
}
