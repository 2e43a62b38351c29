package replica

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// This file answers the queries of a peer that has a damaged table. See damage.go.

type sourceQuery struct {
	replicaReference
	from kv.NodeID
}

// sourceReader returns the background read that answers a query, and the function that sends the answer. Both are nil for a refusal.
type sourceReader func(r *replica, query sourceQuery) (read func(pebble.Reader) error, sendAnswer func())

// sourceQueue holds the queries of one kind. Only the first is being read.
type sourceQueue struct{ queries []sourceQuery }

type damagedPeer struct {
	// queryTick is the time of its last query.
	queryTick int
	// verified is the last query for which the replica was read, and was intact.
	verified verification
}

func (r *replica) getDamagedPeer(nodeID kv.NodeID) *damagedPeer {
	if r.damagedPeers == nil {
		r.damagedPeers = map[kv.NodeID]*damagedPeer{}
	}
	if r.damagedPeers[nodeID] == nil {
		r.damagedPeers[nodeID] = new(damagedPeer)
	}
	return r.damagedPeers[nodeID]
}

func (s *Store) queueSourceQuery(queue *sourceQueue, query sourceQuery, newReader sourceReader) {
	if r := s.directory.byID[query.RangeID]; r != nil {
		r.getDamagedPeer(query.from).queryTick = s.tickCount
	}
	if slices.ContainsFunc(queue.queries, func(other sourceQuery) bool { return other.from == query.from && other.RangeID == query.RangeID }) {
		return
	}
	if queue.queries = append(queue.queries, query); len(queue.queries) == 1 {
		s.startSourceRead(queue, newReader)
	}
}

func (s *Store) startSourceRead(queue *sourceQueue, newReader sourceReader) {
	for ; len(queue.queries) > 0; queue.queries = queue.queries[1:] {
		r := s.directory.byID[queue.queries[0].RangeID]
		if !s.isRepairSource(r) {
			continue
		}
		read, sendAnswer := newReader(r, queue.queries[0])
		if read == nil {
			continue
		}
		snapshot, patchCount := s.openEngineSnapshot(), s.GetPatchCount()
		s.readInBackground(func() error { return read(snapshot) }, func(isIntact bool) {
			s.closeEngineSnapshot(snapshot)
			if isIntact && patchCount == s.GetPatchCount() && s.isRepairSource(r) {
				sendAnswer()
			}
			queue.queries = queue.queries[1:]
			s.startSourceRead(queue, newReader)
		})
		return
	}
}

func (s *Store) isRepairSource(r *replica) bool {
	return r != nil && !r.isDestroyed && r.isInitialized() && r.pendingTombstone == 0 && !s.isSuspended(r)
}

// verification identifies the damage of a peer, and the bounds of the replica that was read for it.
type verification struct{ inspectionID, boundsVersion uint64 }

// newIntactReader confirms a replica only after reading all of it from the disk, because the scrubber may not have found its
// damage yet. It compares the end of the log, because a follower defers its application.
func (s *Store) newIntactReader(r *replica, query sourceQuery) (read func(pebble.Reader) error, sendAnswer func()) {
	span, current := r.descriptor.Span, verification{query.InspectionID, r.boundsVersion}
	isUsable := func() bool { return !r.isQuarantined && !s.IsDamaged(span) }
	if r.log.GetLastIndex() < query.AppliedIndex || r.boundsVersion < query.BoundsVersion || !isUsable() {
		return nil, nil
	}
	peer := r.getDamagedPeer(query.from)
	isIntact := peer.verified == current
	read = func(pebble.Reader) (err error) {
		if !isIntact {
			isIntact, err = s.config.Engine.VerifySpan(s.lifetime, span)
		}
		return err
	}
	return read, func() {
		if isIntact && isUsable() {
			peer.verified = current
			s.sendReplicaReference(query.from, intactAnswerRecord, query.replicaReference)
		}
	}
}

// scanSpaces visits the stored keys within bounds whose cluster keys are in span, until visit returns false.
func scanSpaces(reader pebble.Reader, bounds, span keys.Span, visit func(key, value []byte) bool) error {
	storedSpans, err := listStoredSpans(reader, bounds, span)
	for hasMore := true; hasMore && err == nil && len(storedSpans) > 0; storedSpans = storedSpans[1:] {
		err = scanSpan(reader, storedSpans[0].Intersect(bounds), func(key, value []byte) bool {
			hasMore = visit(key, value)
			return hasMore
		})
	}
	return err
}
