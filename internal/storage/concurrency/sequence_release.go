package concurrency

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// evictIdleTenant releases the reserved sequence values of an idle tenant, which would otherwise become gaps. It evicts
// one that has none to release.
func (s *Server) evictIdleTenant(candidate *tenant, now time.Duration) {
	var releases []sequenceRelease
	s.evictTenant(candidate, func() bool {
		if home := candidate.findHomeLocked(); now-candidate.lastUsedAt < maintenanceInterval || home != nil && home.backlog.isLarge() {
			return false
		}
		releases = candidate.takeSequenceReleasesLocked()
		return len(releases) == 0
	})
	for _, release := range releases {
		dataPrefix := keys.AppendIncarnation(slices.Clone(candidate.prefix), uint64(release.incarnation))
		request := message.Request{
			Body: &message.GetSequence{ID: release.sequenceID, ReleasesReservation: true}, Incarnation: release.incarnation, Stage: admission.StageCommit,
		}
		s.Handle(keys.AppendIndexID(dataPrefix, release.sequenceID), request.Append(nil), discardingResponder{})
	}
}

type sequenceRelease struct {
	sequenceID  uint32
	incarnation kv.Version
}

// takeSequenceReleasesLocked returns each reservation once. The tenant must have no operation, so that the latch is free.
func (t *tenant) takeSequenceReleasesLocked() (releases []sequenceRelease) {
	for _, id := range slices.Sorted(maps.Keys(t.sequences)) {
		if cache := t.sequences[id]; cache.remainingCount > 0 && cache.releasableIncarnation != 0 {
			releases = append(releases, sequenceRelease{id, cache.releasableIncarnation})
			cache.releasableIncarnation = 0
		}
	}
	return releases
}

// discardingResponder ends a request that has no sender.
type discardingResponder struct{}

func (discardingResponder) Reply([]byte, bool) {}

func (discardingResponder) DelegateConfirmation(kv.ConfirmingVoter) bool { return false }

func (discardingResponder) Redirect() {}
