package backup

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/control"
)

const (
	// witnessTimeout bounds the requests to the store that another node waits for.
	witnessTimeout = 2 * time.Second
	// maxAnswerDelay is how long a round's request may take before the store counts as silent for waiting commits.
	maxAnswerDelay = time.Second
	// stallTime is the same for any other request. An upload starts within a round, so it ends about when commits start to wait.
	stallTime = 5 * time.Second
	// stallRecordInterval is the period at which a request that stays stalled is recorded again.
	stallRecordInterval = 100 * time.Millisecond
	// maxUploadDuration leaves a change 4 s to wait for its round, and slack, within a lag of 10 s.
	maxUploadDuration = 4 * time.Second
	// An object from minMeasuredSize on shows the rate of the link. Latency dominates one from minBoundingSize on, which shows a lower
	// bound. A smaller one may fit in the burst of a rate limiter.
	minMeasuredSize, minBoundingSize = 1 << 20, 8 << 10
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
// upload that has failed, or for the backlog of these.
func (u *Uploader) ExpediteUpload(name string, pendingTime int64) bool {
	pendingDuration := time.Duration(u.config.getTime()-pendingTime) * time.Microsecond
	isSilent := u.isStoreSilent() || u.config.Store.hasStalledWithin(max(pendingDuration, 2*stallRecordInterval))
	return !isSilent && pendingTime > u.outageTime.Load() && u.queue.expediteJob(jobKey{database: databaseKey{name: name}}, pendingTime)
}

// isStoreSilent is false while a round's requests only queue behind uploads.
func (u *Uploader) isStoreSilent() bool {
	return u.config.getTime()-u.answerTime.Load() > (u.interval+maxAnswerDelay).Microseconds() && !u.config.Store.isProgressing()
}

// GetUploadCapacity returns what an upload carries in maxUploadDuration at the measured rate. A silent store limits nothing.
func (u *Uploader) GetUploadCapacity() int {
	if u.isStoreSilent() {
		return math.MaxInt
	}
	return int(u.uploadCapacity.Load())
}

func (u *Uploader) measureCapacity(object *objectWriter) {
	capacity := int64(float64(object.size) * maxUploadDuration.Seconds() / max(object.duration, time.Millisecond).Seconds())
	if object.size >= minMeasuredSize || object.size >= minBoundingSize && capacity > u.uploadCapacity.Load() {
		u.uploadCapacity.Store(capacity)
	}
}

func (s *Store) probeWrite(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	return writeEmptyObject(ctx, s.bucket, s.clusterPrefix+"probe")
}

// InspectStore answers another node. It adds no identity.
func (u *Uploader) InspectStore(ctx context.Context, query control.StoreQuery) control.StoreReport {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	ids, err := u.config.Store.listStoreIDs(ctx)
	if err == nil && query.RequiresWrite {
		err = u.config.Store.probeWrite(ctx)
	}
	var isReplaced bool
	if err == nil && query.ChecksDirectory {
		isReplaced, err = u.inspectDirectory(ctx)
	}
	if last := u.identity.lastIDs.Load(); err != nil && last != nil {
		ids = *last
	}
	return control.StoreReport{IsReachable: err == nil, StoreIDs: ids, IsDirectoryReplaced: isReplaced}
}

// isStoreAvailableElsewhere reports whether at least half of the witnesses can write to their store.
func (u *Uploader) isStoreAvailableElsewhere(ctx context.Context) bool {
	reports, reachableCount := u.config.AskWitnesses(ctx, control.StoreQuery{RequiresWrite: true}), 0
	for _, report := range reports {
		if report.IsReachable {
			reachableCount++
		}
	}
	return reachableCount > 0 && 2*reachableCount >= len(reports)
}
