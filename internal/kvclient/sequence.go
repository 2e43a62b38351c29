package kvclient

import (
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// CreateSequence implements kv.Txn.
func (t *txn) CreateSequence(id uint32, state kv.SequenceState) error {
	return t.Put(keys.AppendIndexID(nil, id), message.EncodeSequenceRecord(state, 0))
}

// findPrivateSequence returns the state of a sequence that this transaction created, or nil.
func (b *writeBuffer) findPrivateSequence(id uint32) (*kv.SequenceState, error) {
	write, err := b.findWrite(keys.AppendIndexID(nil, id), 0)
	if write == nil {
		return nil, err
	}
	decoder := codec.NewDecoder(write.value)
	state := message.ReadSequenceState(&decoder)
	return &state, decoder.Err()
}

// sendSequenceRequest distinguishes a lost record from a dropped one, although a range answers StatusSchemaChanged for both. If home
// still accepts t.schemaVersion after that answer, no DDL has removed the record, and no retry can succeed.
func (s *sequenceClient) sendSequenceRequest(ctx context.Context, clusterKey []byte, body message.Body, response *message.Response) error {
	t := s.txn
	err := t.call(ctx, clusterKey, &message.Request{Body: body}, response)
	if t.schemaVersion == 0 || !hasStatus(err, message.StatusSchemaChanged) {
		return err
	}
	if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Read{}}, new(message.Response)); err != nil {
		return err
	}
	return sqlstate.Errorf(sqlstate.DataCorrupted, "the state of a sequence is missing; a forced recovery of its range may have lost it").
		WithHint("Run ALTER SEQUENCE ... RESTART WITH a value beyond those in use, or drop the sequence.")
}

// callSequence sends body to a range, and waits while DDL holds the sequence id.
func (s *sequenceClient) callSequence(ctx context.Context, clusterKey []byte, id uint32, body message.Body, response *message.Response) error {
	t := s.txn
	for {
		if err := s.callIgnoringSchema(ctx, clusterKey, body, response); !hasStatus(err, message.StatusReadersExcluded) {
			return err
		}
		locker := t.makeEmptyLocker()
		locker.Locks, locker.IsOptional = []message.Lock{{Span: keys.Span{Start: keys.AppendIndexID(nil, id)}, Mode: message.ModeAccess}}, false
		if err := t.call(ctx, t.database.prefix, &message.Request{Body: &message.Acquire{}, Snapshot: t.snapshot, Locker: locker}, response); err != nil {
			return err
		}
	}
}

// checkSequence returns a new version of home if logsChange is set. After a change outside home, its success shows that
// any DDL which copies the state will see that change.
func (s *sequenceClient) checkSequence(ctx context.Context, id uint32, logsChange bool) (kv.Version, error) {
	var response message.Response
	if err := s.callSequence(ctx, s.txn.database.prefix, id, &message.CheckSequence{ID: id, LogsChange: logsChange}, &response); err != nil {
		return 0, err
	}
	return response.Version, nil
}

// routeToSequence calls action with the cluster key of the range that holds the sequence id.
func (s *sequenceClient) routeToSequence(ctx context.Context, id uint32, action func(clusterKey []byte) error) error {
	return s.txn.retryRouting(ctx, func() error {
		destination, err := s.txn.database.locate(ctx, keys.AppendIndexID(nil, id))
		if err != nil {
			return err
		}
		return action(destination.clusterKey)
	})
}

func (s *sequenceClient) allocateValues(ctx context.Context, clusterKey []byte, advance *message.AdvanceSequence, response *message.Response) error {
	id := advance.Sequence.ID
	unlockedIDs, isHome := s.listUnlockedIDs(id), s.txn.database.isHome(clusterKey)
	if len(unlockedIDs) > 0 && isHome && unlockedIDs[0] == id || isHome && advance.Serial != 0 {
		return s.callWithSequenceLocks(ctx, unlockedIDs, advance, response)
	} else if len(unlockedIDs) > 0 {
		if err := s.callWithSequenceLocks(ctx, unlockedIDs, &message.Acquire{}, response); err != nil {
			return err
		}
	}
	if err := s.reuseOrAllocateValues(ctx, clusterKey, advance, response); err != nil || isHome || slices.Contains(unlockedIDs, id) && !response.Details.IsSequenceStored {
		return err
	}
	// The backup reads the sequences outside home only for a logged change.
	_, err := s.checkSequence(ctx, id, response.Details.IsSequenceStored)
	if hasStatus(err, message.StatusSchemaChanged) {
		s.unusedAllocation = &sequenceAllocation{sequence: advance.Sequence, requestedCount: advance.Count, details: response.Details}
	}
	return err
}

// sequenceAllocation is a message.AdvanceSequence with its reply.
type sequenceAllocation struct {
	sequence       kv.Sequence
	requestedCount int
	details        *message.Details
}

// reuseOrAllocateValues answers advance with s.unusedAllocation if the sequence has neither been set nor issued another value since.
// Those values are then ordered like new ones. A merge since may have moved the sequence to home, where no check would log their change.
func (s *sequenceClient) reuseOrAllocateValues(ctx context.Context, clusterKey []byte, advance *message.AdvanceSequence, response *message.Response) error {
	id := advance.Sequence.ID
	if unused := s.unusedAllocation; unused != nil && unused.sequence == advance.Sequence && unused.requestedCount == advance.Count && !s.txn.database.isHome(clusterKey) {
		if err := s.callSequence(ctx, clusterKey, id, &message.GetSequence{ID: id}, response); err != nil {
			return err
		}
		s.unusedAllocation = nil
		lastValue := unused.details.SequenceState.LastValue + int64(unused.details.Count-1)*advance.Sequence.Increment
		if response.Details.SequenceState.LastValue == lastValue && response.Details.SequenceVersion == unused.details.SequenceVersion {
			response.Details = unused.details
			return nil
		}
	}
	return s.callSequence(ctx, clusterKey, id, advance, response)
}

// AdvanceSequence implements kv.Txn.
func (t *txn) AdvanceSequence(ctx context.Context, sequence kv.Sequence, count int) (first int64, allocatedCount int, err error) {
	private, err := t.writes.findPrivateSequence(sequence.ID)
	if err != nil {
		return 0, 0, err
	}
	if private != nil {
		if first, allocatedCount, *private, err = sequence.Advance(*private, count); err != nil {
			return 0, 0, err
		}
		return first, allocatedCount, t.CreateSequence(sequence.ID, *private)
	}
	if l := &t.locks; l.isInteractive() && l.statement.IsVisible && l.token != 0 {
		t.sequences.hasShownValue = true
	}
	var response message.Response
	advance := &message.AdvanceSequence{Sequence: sequence, Count: count}
	if client := t.database.client; client.config.Settings.IsActive(clusterconfig.LateRequestVersion) {
		advance.RequestID = client.runtime.Random() &^ 1
	}
	if count == 1 && t.sequences.targetCount > 0 && t.locks.isInteractive() && t.locks.needsWriteLocks() {
		t.sequences.lastSerial++
		advance.Serial = t.sequences.lastSerial
	}
	if err := t.sequences.routeToSequence(ctx, sequence.ID, func(clusterKey []byte) error { return t.sequences.allocateValues(ctx, clusterKey, advance, &response) }); err != nil {
		return 0, 0, err
	}
	first, allocatedCount = response.Details.SequenceState.LastValue, response.Details.Count
	t.sequences.recordSequenceValue(sequence, response.Details.SequenceVersion)
	return first, allocatedCount, nil
}

// SetSequence implements kv.Txn.
func (t *txn) SetSequence(ctx context.Context, sequence kv.Sequence, state kv.SequenceState, onlyAdvances bool) error {
	id := sequence.ID
	private, err := t.writes.findPrivateSequence(id)
	if err != nil {
		return err
	} else if private != nil {
		return t.CreateSequence(id, state)
	}
	if set := t.sequences.unfinishedSet; set == nil || set.ID != id || set.State != state {
		t.sequences.unfinishedSet = &message.SetSequence{ID: id, State: state}
		if onlyAdvances {
			t.sequences.unfinishedSet.Increment = sequence.Increment
		}
		if t.database.client.config.Settings.IsActive(clusterconfig.LateRequestVersion) {
			t.sequences.unfinishedSet.Token = message.UnknownLifecycleToken
		}
	}
	set := t.sequences.unfinishedSet
	err = t.sequences.routeToSequence(ctx, id, func(clusterKey []byte) (err error) {
		if set.Version == 0 {
			if set.Version, err = t.sequences.checkSequence(ctx, id, true); err != nil {
				return err
			}
		}
		if err = t.sequences.callSequence(ctx, clusterKey, id, set, new(message.Response)); err == nil && !t.database.isHome(clusterKey) {
			_, err = t.sequences.checkSequence(ctx, id, true)
		}
		return err
	})
	if err == nil {
		t.sequences.unfinishedSet = nil
		t.sequences.adoptOwnVersion(ctx, id)
	}
	return err
}

// GetSequence implements kv.Txn.
func (t *txn) GetSequence(ctx context.Context, id uint32) (kv.SequenceState, error) {
	private, err := t.writes.findPrivateSequence(id)
	if err != nil {
		return kv.SequenceState{}, err
	} else if private != nil {
		return *private, nil
	}
	if unused := t.sequences.unusedAllocation; unused != nil && unused.sequence.ID == id {
		t.sequences.unusedAllocation = nil // The state shows its values as issued.
	}
	var state kv.SequenceState
	err = t.sequences.routeToSequence(ctx, id, func(clusterKey []byte) (err error) {
		state, _, err = t.sequences.readSequence(ctx, clusterKey, id)
		return err
	})
	return state, err
}

func (s *sequenceClient) readSequence(ctx context.Context, clusterKey []byte, id uint32) (kv.SequenceState, kv.Version, error) {
	var response message.Response
	if err := s.sendSequenceRequest(ctx, clusterKey, &message.GetSequence{ID: id}, &response); err != nil {
		return kv.SequenceState{}, 0, err
	}
	return response.Details.SequenceState, response.Details.SequenceVersion, nil
}

// callIgnoringSchema sends body, which does not use the snapshot, under the latest schema version if ignoreSchemaChange allows that.
func (s *sequenceClient) callIgnoringSchema(ctx context.Context, clusterKey []byte, body message.Body, response *message.Response) error {
	t := s.txn
	err := s.sendSequenceRequest(ctx, clusterKey, body, response)
	for hasStatus(err, message.StatusSchemaChanged) {
		if ignoreErr := t.unlocked.ignoreSchemaChange(ctx); ignoreErr != nil {
			if errors.Is(ignoreErr, kv.ErrSchemaChanged) {
				return err
			}
			return ignoreErr
		}
		ownVersion := t.schemaVersion
		t.schemaVersion = max(ownVersion, t.unlocked.ignoredVersion)
		err = s.sendSequenceRequest(ctx, clusterKey, body, response)
		t.schemaVersion = ownVersion
	}
	return err
}
