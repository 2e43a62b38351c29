package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// A replica that has missed splits holds keys of several later ranges, and some of those may have a survivor of their own. Its
// recovery deletes their keys, and makes a range of each span that remains.

// minRecoveredRangeID is above every ID that the system range issues. That range may be unavailable, so the IDs from here on are random.
const minRecoveredRangeID = 1 << 40

// listRecoveredSpans returns, in key order, the parts of own.Span for which no newer replica exists.
func (recovery *Recovery) listRecoveredSpans(own *kv.RangeDescriptor) (recovered []keys.Span) {
	var superseded []keys.Span
	for _, other := range recovery.OtherDescriptors {
		if other.Generation > own.Generation || other.RangeID == recovery.Descriptor.RangeID {
			superseded = append(superseded, other.Span)
		}
	}
	for _, span := range own.Span.Subtract(superseded) {
		// A range holds whole databases, or part of exactly one.
		var boundaries [][]byte
		if keys.IsInsideDatabase(span.Start) {
			boundaries = append(boundaries, keys.MakePrefixEnd(keys.GetDatabasePrefix(span.Start)))
		}
		if keys.IsInsideDatabase(span.End) {
			boundaries = append(boundaries, keys.GetDatabasePrefix(span.End))
		}
		for _, key := range boundaries {
			if span.Contains(key) && !bytes.Equal(key, span.Start) {
				recovered, span.Start = append(recovered, keys.Span{Start: span.Start, End: key}), key
			}
		}
		recovered = append(recovered, span)
	}
	return recovered
}

// hasMissedMerge reports whether r's range is known to have been merged away. Other nodes then hold mergedTombstone for r.rangeID,
// and refuse every replica with that range ID.
func (recovery *Recovery) hasMissedMerge(r *replica) bool {
	return r.pendingTombstone == mergedTombstone ||
		slices.ContainsFunc(recovery.RoutedDescriptors, func(routed *kv.RangeDescriptor) bool { return isMergedAway(r, routed) })
}

// divideState returns the state of each recovered range, whose descriptor is a copy of descriptor but for its ID and span.
func (s *Store) divideState(r *replica, descriptor kv.RangeDescriptor, spans []keys.Span, recovery *Recovery) (states []rangeState, err error) {
	start, applicationState := descriptor.Span.Start, r.applicationState
	splitData := func(key []byte) (err error) {
		if !bytes.Equal(key, start) && descriptor.Span.Contains(key) {
			applicationState, err = s.config.Application.SplitData(keys.Span{Start: start, End: key}, applicationState, s.applier.batch)
			s.commitBatch()
			start = key
		}
		return err
	}
	for _, span := range spans {
		state := r.rangeState
		state.descriptor, state.merge, state.frozenBy = new(descriptor), nil, mergeID{}
		state.descriptor.Span = span
		needsNewID := !bytes.Equal(span.Start, descriptor.Span.Start) || recovery.hasMissedMerge(r)
		if needsNewID {
			state = makeInitialState(state.descriptor)
			state.descriptor.RangeID = kv.RangeID(minRecoveredRangeID + s.random.Uint64N(minRecoveredRangeID))
		}
		err = splitData(span.Start)
		state.applicationState = applicationState
		if err := errors.Join(err, splitData(span.End)); err != nil {
			return nil, err
		}
		if needsNewID || !span.ContainsSpan(descriptor.Span) {
			if state.sizeBytes, err = recovery.MeasureSpan(span); err != nil {
				return nil, err
			} else if state.databaseCount, err = s.countDatabases(span); err != nil {
				return nil, err
			}
		}
		states = append(states, state)
	}
	return states, nil
}
