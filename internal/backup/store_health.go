package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/control"
)

const (
	// probeName follows the cluster's prefix in the key of each probe.
	probeName = "probe"
	// witnessTimeout bounds the requests to the store that another node waits for.
	witnessTimeout = 2 * time.Second
	// maxAnswerDelay is how long a round's request may take before the store counts as silent for waiting commits.
	maxAnswerDelay = time.Second
	// stallTime is the same for any other request.
	stallTime = 5 * time.Second
	// recentStallDuration applies to control.StoreReport.HasRecentStall.
	recentStallDuration = 3 * stallTime
	// stallRecordInterval is the period at which a request that stays stalled is recorded again.
	stallRecordInterval = 100 * time.Millisecond
)

// stallRecord holds the last time at which a request to the store had made no progress for stallTime.
// progressTime is the last at which a request has sent bytes or got a response. Only a store behind a network link records it.
type stallRecord struct{ lastTime, progressTime atomic.Pointer[time.Time] }

func (r *stallRecord) recordProgress() { r.progressTime.Store(new(time.Now())) }

func (r *stallRecord) isProgressing() bool {
	last := r.progressTime.Load()
	return last != nil && time.Since(*last) <= stallTime
}

func (r *stallRecord) recordStall() { r.lastTime.Store(new(time.Now())) }

func (r *stallRecord) hasStalledWithin(duration time.Duration) bool {
	last := r.lastTime.Load()
	return last != nil && time.Since(*last) <= duration
}

// ExpediteUpload moves a database's upload to the front. No commit waits for a store that is silent or has stalled, for an
// upload that has failed, or for the backlog of these. A pause of this process is no failure of the store.
func (u *Uploader) ExpediteUpload(name string, pendingTime int64) bool {
	observedDuration := u.pauses.getObservedDuration()
	if u.getUntriedStoreIDs() != nil || observedDuration <= 0 {
		return true
	}
	pendingDuration := min(observedDuration, time.Duration(u.config.getTime()-pendingTime)*time.Microsecond)
	isSilent := u.isStoreSilent() || u.config.Store.hasStalledWithin(max(pendingDuration, 2*stallRecordInterval))
	return !isSilent && pendingTime > u.outageTime.Load() && u.queue.expediteJob(jobKey{database: databaseKey{name: name}}, pendingTime)
}

// isStoreSilent is false while a round's requests only queue behind uploads.
func (u *Uploader) isStoreSilent() bool {
	return u.config.getTime()-u.answerTime.Load() > (u.interval+maxAnswerDelay).Microseconds() && !u.config.Store.isProgressing()
}

// IsOtherStore is false until the store has answered. It uses the identities of the next job, since a true result starts an urgent one.
func (u *Uploader) IsOtherStore(storeID uint64) bool {
	if untried := u.getUntriedStoreIDs(); untried != nil {
		return !slices.Contains(untried, storeID)
	}
	ids := u.storeIDs.Load()
	return ids != nil && !slices.Contains(*ids, storeID)
}

// probeWrite uses a key of its own, because all nodes probe at once, and a store may limit the writes per key.
func (s *Store) probeWrite(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	key := fmt.Sprintf("%s%s.%08x", s.clusterPrefix, probeName, generateNonce())
	err := writeEmptyObject(ctx, s.bucket, key)
	if err == nil {
		_ = s.deleteKey(ctx, key) // An empty object that remains has no effect.
	}
	return err
}

// InspectStore answers another node.
func (u *Uploader) InspectStore(ctx context.Context, query control.StoreQuery) control.StoreReport {
	if query.ChecksOnlyStall {
		return control.StoreReport{HasRecentStall: u.config.Store.hasStalledWithin(recentStallDuration)}
	}
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	return control.StoreReport{IsReachable: u.config.Store.probeWrite(ctx) == nil}
}

// isStoreAvailableElsewhere reports whether at least half of the witnesses can write to their store.
func (u *Uploader) isStoreAvailableElsewhere(ctx context.Context) bool {
	reports, reachableCount := u.config.AskWitnesses(ctx, control.StoreQuery{}), 0
	for _, report := range reports {
		if report.IsReachable {
			reachableCount++
		}
	}
	return reachableCount > 0 && 2*reachableCount >= len(reports)
}

// GetRoundError returns the failure of the last round, or nil.
func (u *Uploader) GetRoundError() error { return *cmp.Or(u.roundError.Load(), new(error)) }
