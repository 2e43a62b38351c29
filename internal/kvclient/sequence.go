package kvclient

import (
	"context"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// CreateSequence implements kv.Txn.
func (t *txn) CreateSequence(id uint32, state kv.SequenceState) error {
	return t.Put(keys.AppendIndexID(nil, id), message.AppendSequenceState(nil, state))
}

// findPrivateSequence returns the state of a sequence that this transaction created, or nil.
func (t *txn) findPrivateSequence(id uint32) (*kv.SequenceState, error) {
	write, err := t.writes.findWrite(keys.AppendIndexID(nil, id), 0)
	if write == nil {
		return nil, err
	}
	decoder := codec.NewDecoder(write.value)
	state := message.ReadSequenceState(&decoder)
	return &state, decoder.Err()
}

func (t *txn) callSequence(ctx context.Context, id uint32, body message.Body) (*message.Details, error) {
	var response message.Response
	err := t.retryRouting(ctx, func() error {
		destination, err := t.database.locate(ctx, keys.AppendIndexID(nil, id))
		if err != nil {
			return err
		}
		if set, isSet := body.(*message.SetSequence); isSet && !t.database.isHome(destination.clusterKey) {
			return t.setRemoteSequence(ctx, destination.clusterKey, set)
		}
		return t.call(ctx, destination.clusterKey, &message.Request{Body: body}, &response)
	})
	return response.Details, err
}

// setRemoteSequence sends set between two changes at home. The first orders it among the commits, and the second causes an upload.
func (t *txn) setRemoteSequence(ctx context.Context, clusterKey []byte, set *message.SetSequence) error {
	var response message.Response
	logChange := func() error {
		return t.call(ctx, t.database.prefix, &message.Request{Body: &message.LogEmptyChange{}}, &response)
	}
	if err := logChange(); err != nil {
		return err
	}
	set.Version = response.Version
	if err := t.call(ctx, clusterKey, &message.Request{Body: set}, &response); err != nil {
		return err
	}
	return logChange()
}

// AdvanceSequence implements kv.Txn.
func (t *txn) AdvanceSequence(ctx context.Context, sequence kv.Sequence, count int) (first int64, allocatedCount int, err error) {
	private, err := t.findPrivateSequence(sequence.ID)
	if err != nil {
		return 0, 0, err
	}
	if private != nil {
		if first, allocatedCount, *private, err = sequence.Advance(*private, count); err != nil {
			return 0, 0, err
		}
		return first, allocatedCount, t.CreateSequence(sequence.ID, *private)
	}
	details, err := t.callSequence(ctx, sequence.ID, &message.AdvanceSequence{Sequence: sequence, Count: count})
	if err != nil {
		return 0, 0, err
	}
	return details.SequenceState.LastValue, details.Count, nil
}

// SetSequence implements kv.Txn.
func (t *txn) SetSequence(ctx context.Context, id uint32, state kv.SequenceState) error {
	private, err := t.findPrivateSequence(id)
	if err != nil {
		return err
	} else if private != nil {
		return t.CreateSequence(id, state)
	}
	_, err = t.callSequence(ctx, id, &message.SetSequence{ID: id, State: state})
	return err
}

// GetSequence implements kv.Txn.
func (t *txn) GetSequence(ctx context.Context, id uint32) (kv.SequenceState, error) {
	private, err := t.findPrivateSequence(id)
	if err != nil {
		return kv.SequenceState{}, err
	} else if private != nil {
		return *private, nil
	}
	details, err := t.callSequence(ctx, id, &message.GetSequence{ID: id})
	if err != nil {
		return kv.SequenceState{}, err
	}
	return details.SequenceState, nil
}
