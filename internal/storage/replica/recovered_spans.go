package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
)

// A replica that has missed splits holds keys of several later ranges, and some of those may have a survivor of their own. Its
// recovery deletes their keys, and makes a range of each span that remains.

// minRecoveredRangeID is above every ID that the system range issues. That range may be unavailable, so the IDs from here on are random.
const minRecoveredRangeID = 1 << 40

// listPendingSteps returns the parts within bounds of a node's steps that are not applied, in key order. Each is a valid range.
func (request *Recovery) listPendingSteps(nodeID kv.NodeID, bounds keys.Span) (pending []recovery.Step) {
	for _, step := range request.Plan.ListSteps(nodeID) {
		for _, remaining := range step.Span.Intersect(bounds).Subtract(request.progress.Spans) {
			for _, span := range splitAtPartialDatabases(remaining) {
				part := recovery.Step{Span: span, Source: step.Source}
				if bytes.Equal(span.Start, step.Span.Start) {
					part.RangeID = step.RangeID
				}
				pending = append(pending, part)
			}
		}
	}
	return pending
}

// splitAtPartialDatabases returns spans of which each holds whole databases, or part of exactly one.
func splitAtPartialDatabases(span keys.Span) (spans []keys.Span) {
	var boundaries [][]byte
	if keys.IsInsideDatabase(span.Start) {
		boundaries = append(boundaries, keys.MakePrefixEnd(keys.GetDatabasePrefix(span.Start)))
	}
	if keys.IsInsideDatabase(span.End) {
		boundaries = append(boundaries, keys.GetDatabasePrefix(span.End))
	}
	for _, key := range boundaries {
		if span.Contains(key) && !bytes.Equal(key, span.Start) {
			spans, span.Start = append(spans, keys.Span{Start: span.Start, End: key}), key
		}
	}
	return append(spans, span)
}

func (s *Store) makeRecoveredDescriptor(step recovery.Step, plan *recovery.Plan) *kv.RangeDescriptor {
	// After a merge that no surveyed descriptor shows, nodes hold mergedTombstone and refuse every replica with that range ID.
	r := s.directory.byID[step.RangeID]
	if step.RangeID == 0 || s.isRemoved(step.RangeID, plan.ReplicaID) || r != nil && r.pendingTombstone == mergedTombstone {
		step.RangeID = kv.RangeID(minRecoveredRangeID + s.random.Uint64N(minRecoveredRangeID))
	}
	return &kv.RangeDescriptor{
		RangeID: step.RangeID, Span: step.Span, Generation: plan.Generation,
		Replicas: []kv.ReplicaDescriptor{{NodeID: s.config.NodeID, ReplicaID: plan.ReplicaID}}, NextReplicaID: plan.ReplicaID + 1,
	}
}

func (s *Store) measureState(state *rangeState, request *Recovery) (err error) {
	if state.sizeBytes, err = request.MeasureSpan(state.descriptor.Span); err == nil {
		state.databaseCount, err = s.countDatabases(state.descriptor.Span)
	}
	return err
}

// divideState returns the state of a recovered range for each pending step whose source is r.
func (s *Store) divideState(r *replica, corruptSpans []keys.Span, request *Recovery) (states []rangeState, err error) {
	descriptor := r.descriptor
	start, applicationState := descriptor.Span.Start, r.applicationState
	splitData := func(key []byte) (err error) {
		if !bytes.Equal(key, start) && descriptor.Span.Contains(key) {
			applicationState, err = s.config.Application.SplitData(keys.Span{Start: start, End: key}, applicationState, s.applier.batch)
			s.commitBatch()
			start = key
		}
		return err
	}
	for _, step := range request.listPendingSteps(s.config.NodeID, descriptor.Span) {
		// A patch may have followed the survey.
		if !step.Source.IsReplica() || r.isQuarantined && slices.ContainsFunc(corruptSpans, step.Span.Overlaps) {
			continue
		}
		state, span := r.rangeState, step.Span
		state.descriptor, state.merge, state.frozenBy = s.makeRecoveredDescriptor(step, request.Plan), nil, mergeID{}
		hasNewID := state.descriptor.RangeID != r.rangeID
		if hasNewID {
			state = makeInitialState(state.descriptor)
		}
		err = splitData(span.Start)
		state.applicationState = applicationState
		if err := errors.Join(err, splitData(span.End)); err != nil {
			return nil, err
		}
		if hasNewID || !span.ContainsSpan(descriptor.Span) {
			if err := s.measureState(&state, request); err != nil {
				return nil, err
			}
		}
		states = append(states, state)
	}
	return states, nil
}
