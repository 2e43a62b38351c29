package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
)

const (
	// probeName follows the cluster's prefix in the key of each probe.
	probeName = "probe"
	// witnessTimeout bounds the requests to the store that another node waits for.
	witnessTimeout = 2 * time.Second
	// maxAnswerDelay is how long a round's request may take before the store counts as silent for waiting commits.
	maxAnswerDelay = time.Second
	// stallTime is the same for any other request. An upload starts within a round, so it ends about when commits start to wait.
	stallTime = 5 * time.Second
	// suspectedStallTime replaces stallTime for recentStallDuration after a stall on this node or on a witness. That spans the
	// time between the stalls of a repeated upload. A request that progresses still holds commits then.
	suspectedStallTime, recentStallDuration = 1500 * time.Millisecond, 3 * stallTime
	// stallCheckInterval is the period at which a node with a delayed request asks the witnesses.
	stallCheckInterval = 500 * time.Millisecond
	// stallRecordInterval is the period at which a request that stays stalled is recorded again.
	stallRecordInterval = 100 * time.Millisecond
	// initialUploadRate is assumed of a link that no object has measured, in bytes per second.
	initialUploadRate = 64 << 10
	// An object from minMeasuredSize on shows the rate of the link. Latency dominates one from minBoundingSize on, which shows a lower
	// bound. A smaller one may fit in the burst of a rate limiter.
	minMeasuredSize, minBoundingSize = 1 << 20, 8 << 10
	// maxTrustedUploadRate allows for a slowdown of the link that no upload has shown yet, in bytes per second.
	maxTrustedUploadRate = 2 << 20
	// rateExpiryTime is the age at which a measurement no longer counts for GetTrustedUploadRate. A probe may then repeat it.
	rateExpiryTime = rateProbeInterval
)

// rateMeasurement is a lower bound of the link's rate at endTime.
type rateMeasurement struct {
	bytesPerSecond int64
	endTime        time.Time
}

func (m *rateMeasurement) isExpired() bool { return time.Since(m.endTime) > rateExpiryTime }

// stallRecord holds the last time at which a request to the store had made no progress for stallTime, and delayTime for suspectedStallTime.
// progressTime is the last at which a request has sent bytes or got a response. Only a store behind a network link records it.
type stallRecord struct{ lastTime, delayTime, progressTime atomic.Pointer[time.Time] }

func (r *stallRecord) recordProgress() { r.progressTime.Store(new(time.Now())) }

func (r *stallRecord) isProgressing() bool {
	last := r.progressTime.Load()
	return last != nil && time.Since(*last) <= stallTime
}

func (r *stallRecord) recordStall() { r.lastTime.Store(new(time.Now())) }

// recordDelay is called every stallRecordInterval for a request that has made no progress for delay, from suspectedStallTime on.
func (r *stallRecord) recordDelay(delay time.Duration) {
	r.delayTime.Store(new(time.Now()))
	if delay >= stallTime {
		r.recordStall()
	}
}

func (r *stallRecord) hasDelayedRequest() bool {
	return isWithin(r.delayTime.Load(), 2*stallRecordInterval)
}

func (r *stallRecord) hasStalledWithin(duration time.Duration) bool {
	return isWithin(r.lastTime.Load(), duration)
}

func isWithin(last *time.Time, duration time.Duration) bool {
	return last != nil && time.Since(*last) <= duration
}

// hasSuspectedStall reports a delayed request after a recent stall. It asks the witnesses for a later call if none is known.
func (u *Uploader) hasSuspectedStall() bool {
	if !u.config.Store.hasDelayedRequest() {
		return false
	} else if u.config.Store.hasStalledWithin(recentStallDuration) || isWithin(u.witnessStallTime.Load(), stallTime) {
		return true
	}
	sendSignal(u.stallCheckRequests)
	return false
}

func (u *Uploader) checkWitnessStalls(ctx context.Context) {
	for clock.SystemRuntime.Sleep(ctx, stallCheckInterval) == nil {
		select {
		case <-u.stallCheckRequests:
		case <-ctx.Done():
			return
		}
		reports := u.config.AskWitnesses(ctx, control.StoreQuery{ChecksOnlyStall: true})
		if slices.ContainsFunc(reports, func(report control.StoreReport) bool { return report.HasRecentStall }) {
			u.witnessStallTime.Store(new(time.Now()))
		}
	}
}

// ExpediteUpload moves a database's upload to the front. No commit waits for a store that is silent or has stalled, for an
// upload that has failed, or for the backlog of these. A pause of this process is no failure of the store.
func (u *Uploader) ExpediteUpload(name string, pendingTime int64) bool {
	observedDuration := u.pauses.getObservedDuration()
	if u.getUntriedStoreIDs() != nil || observedDuration <= 0 {
		return true
	}
	pendingDuration := min(observedDuration, time.Duration(u.config.getTime()-pendingTime)*time.Microsecond)
	isSilent := u.isStoreSilent() || u.config.Store.hasStalledWithin(max(pendingDuration, 2*stallRecordInterval)) || u.hasSuspectedStall()
	return !isSilent && pendingTime > u.outageTime.Load() && u.queue.expediteJob(jobKey{database: databaseKey{name: name}}, pendingTime)
}

// isStoreSilent is false while a round's requests only queue behind uploads.
func (u *Uploader) isStoreSilent() bool {
	return u.config.getTime()-u.answerTime.Load() > (u.interval+maxAnswerDelay).Microseconds() && !u.config.Store.isProgressing()
}

// GetUploadRate returns the measured rate of the link in bytes per second.
func (u *Uploader) GetUploadRate() int64 { return cmp.Or(u.uploadRate.Load(), initialUploadRate) }

// GetTrustedUploadRate returns the part of GetUploadRate that a recent upload has confirmed, up to maxTrustedUploadRate.
func (u *Uploader) GetTrustedUploadRate() int64 {
	rate := int64(initialUploadRate)
	if last := u.trustedMeasurement.Load(); last != nil && last.isExpired() {
		u.RequestRateProbe()
	} else if last != nil {
		rate = last.bytesPerSecond
	}
	return min(rate, u.GetUploadRate())
}

// IsOtherStore is false until the store has answered. It uses the identities of the next job, since a true result starts an urgent one.
func (u *Uploader) IsOtherStore(storeID uint64) bool {
	if untried := u.getUntriedStoreIDs(); untried != nil {
		return !slices.Contains(untried, storeID)
	}
	ids := u.storeIDs.Load()
	return ids != nil && !slices.Contains(*ids, storeID)
}

func (u *Uploader) measureUploadRate(object *objectWriter) {
	rate := int64(float64(object.size) / max(object.duration, time.Millisecond).Seconds())
	if object.size >= minMeasuredSize || object.size >= minBoundingSize && rate > u.uploadRate.Load() {
		u.uploadRate.Store(rate)
	}
	rate = max(1, min(rate, maxTrustedUploadRate))
	last := u.trustedMeasurement.Load()
	if object.size >= minMeasuredSize || object.size >= minBoundingSize && (last == nil || last.isExpired() || rate >= last.bytesPerSecond) {
		u.trustedMeasurement.Store(&rateMeasurement{bytesPerSecond: rate, endTime: time.Now()})
	}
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
