package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/panics"
)

const (
	// DefaultInterval leaves time within a lag of 10 s for the upload, and for a failover.
	DefaultInterval = 4 * time.Second
	// earlyRoundDivisor is how much more often than the interval leadership changes can start rounds.
	earlyRoundDivisor = 8
	// A round starts one export per maxJobInterval, or faster to start all within 1/roundSpreadDivisor of the interval. A burst
	// would delay the tenants' requests.
	maxJobInterval, roundSpreadDivisor = 2 * time.Millisecond, 3
	// maxConcurrentRequestCount bounds the requests to storage of a task that visits many databases.
	maxConcurrentRequestCount = 64
	// jobTimeout bounds a compaction.
	jobTimeout = 15 * time.Minute
)

// A small export waits only for a change of its database's header. A deletion waits for about 20 requests to the store in series, some
// of which concurrent ones share.
var workerCounts = [laneCount]int{changeLane: 64, bulkLane: 16, imageLane: 4, optionalImageLane: 1, deletionLane: 256}

// Node is the storage node whose databases an Uploader or a Collector serves.
type Node interface {
	// IsLeader reports whether the node leads the range of clusterKey.
	IsLeader(clusterKey []byte) bool
	// ListBackupWork calls visitDatabase for each database whose home is in span, and visitDeletion for each deletion there
	// whose tombstone may not be uploaded.
	ListBackupWork(span keys.Span, visitDatabase func(name string, state message.BackupState), visitDeletion func(name string, databaseID kv.Version)) error
	// ListMissingTombstones calls visit for each deletion in span whose tombstone is in no store with one of storeIDs.
	ListMissingTombstones(span keys.Span, storeIDs []uint64, visit func(name string, databaseID kv.Version)) error
	// ListLedSpans and ReadCheckpointPage are those of concurrency.Server.
	ListLedSpans() []keys.Span
	ReadCheckpointPage(span keys.Span, windowStart int64) (records []message.ManifestRecord, end []byte, err error)
}

// Uploader backs up the databases whose home range one node leads. All of its progress is replicated with them, so it can
// stop at any point. It implements concurrency.BackupListener.
type Uploader struct {
	config      *Config
	interval    time.Duration
	node        Node
	queue       *jobQueue
	maintenance *manifestMaintenance
	// storeIDs are those of the last successful round.
	storeIDs   atomic.Pointer[[]uint64]
	roundError atomic.Pointer[error]
	// lastRoundSetting is nil until the end of the first round.
	lastRoundSetting atomic.Pointer[roundSetting]
	// needsWriteProbe is set from a failure of the store until a round has written to it.
	needsWriteProbe atomic.Bool
	// answerTime is the end of the last successful round or else the start, and outageTime the last time without a working store.
	answerTime, outageTime atomic.Int64
	exported               [writerCount]exportQueue
	pauses                 pauseDetector
	// searchMutex is held while spans have left the queue, and their jobs are not in it yet.
	searchMutex sync.Mutex
	// handedOverCursors holds, by home key, the cursor of the last export that this node has left to a later leader.
	handedOverCursors sync.Map

	uploadedBytes, objectCount, failureCount, gapCount atomic.Int64
	failureLog                                         rate.Sometimes
}

// NewUploader returns an uploader that collects notifications until Run. A change waits for about interval.
func NewUploader(config Config, interval time.Duration) *Uploader {
	u := &Uploader{
		config: config.applyDefaults(), interval: interval, queue: newJobQueue(),
		exported:   [writerCount]exportQueue{newExportQueue(), newExportQueue()},
		failureLog: rate.Sometimes{Interval: time.Minute}, maintenance: newManifestMaintenance(),
	}
	// A commit can precede Run, and must not take the store for silent.
	u.answerTime.Store(u.config.getTime())
	return u
}

// GetWallTime dates a change.
func (u *Uploader) GetWallTime() time.Time { return u.config.GetWallTime() }

// ObserveLeadership makes the next round search span for work.
func (u *Uploader) ObserveLeadership(span keys.Span) { u.queue.addSpan(span, u.config.getTime()) }

// ObserveChange schedules an upload.
func (u *Uploader) ObserveChange(name string, pendingTime int64, isUrgent bool) {
	u.queue.addJob(jobKey{database: databaseKey{name: name}}, changeLane, cmp.Or(pendingTime, u.config.getTime()), isUrgent)
}

// ObserveDeletion schedules the upload of a tombstone.
func (u *Uploader) ObserveDeletion(name string, databaseID kv.Version, state message.BackupState) {
	u.addDeletionJob(name, databaseID)
	u.queue.setDeletedState(databaseKey{name: name, id: databaseID}, state)
}

func (u *Uploader) addDeletionJob(name string, databaseID kv.Version) {
	u.queue.addJob(jobKey{kind: jobDeletion, database: databaseKey{name: name, id: databaseID}}, deletionLane, u.config.getTime(), false)
}

// Statistics describes an Uploader. The counts are totals since its start.
type Statistics struct {
	// Lag is the age of the oldest change that is not uploaded, in PendingDatabaseCount databases.
	Lag                  time.Duration
	PendingDatabaseCount int

	UploadedBytes, ObjectCount, FailureCount int64
	// GapCount is the number of times that a database's changes were lost before their upload.
	GapCount int64
	// DamageCount is the number of defects that the background verification has found in the store.
	DamageCount int64
}

// GetStatistics is safe for concurrent use.
func (u *Uploader) GetStatistics() Statistics {
	// A new leadership inherits changes of any age. After a failure, the next round repeats the search and reports it.
	if u.storeIDs.Load() != nil {
		_ = u.searchSpans(false)
	}
	now := u.config.getTime()
	databaseCount, oldestTime := u.queue.measureBacklog(now)
	return Statistics{
		Lag: time.Duration(now-oldestTime) * time.Microsecond, PendingDatabaseCount: databaseCount,
		UploadedBytes: u.uploadedBytes.Load(), ObjectCount: u.objectCount.Load(), FailureCount: u.failureCount.Load(), GapCount: u.gapCount.Load(),
		DamageCount: u.maintenance.damageCount.Load(),
	}
}

// Run uploads until ctx ends. It has rounds without pending work too, to notice an emptied or unreachable store.
func (u *Uploader) Run(ctx context.Context, node Node) {
	u.node = node
	u.answerTime.Store(u.config.getTime())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer u.queue.close()
	for source, count := range workerCounts {
		for range count {
			workers.Go(func() { u.runJobs(ctx, lane(source)) })
		}
	}
	for writer := range writerCount {
		workers.Go(func() { u.writeBatches(ctx, writer) })
	}
	workers.Go(func() { u.maintainManifest(ctx) })
	workers.Go(func() { u.pauses.detectPauses(ctx) })
	// failingSince is the start of the first of the successive rounds that have failed.
	var failingSince time.Time
	for seen := (roundSetting{changed: u.config.Store.watchSetting()}); u.waitForRound(ctx, seen.changed); {
		// The channel precedes the identities, so no change is missed.
		seen.changed = u.config.Store.watchSetting()
		seen.storeIDs = u.config.Store.getSettingStoreIDs()
		startTime := time.Now()
		err := u.startRound(ctx)
		u.roundError.Store(&err)
		if err == nil {
			failingSince, seen.storeIDs = time.Time{}, *u.storeIDs.Load()
		} else {
			failingSince = cmp.Or(failingSince, startTime)
			u.reportFailure(ctx, err)
			u.pauseJobs()
		}
		u.lastRoundSetting.Store(new(seen))
		if u.config.ReportCutOff != nil {
			u.config.ReportCutOff(!failingSince.IsZero() && time.Since(failingSince) > u.interval/2 && u.isStoreAvailableElsewhere(ctx))
		}
		select {
		case <-time.After(u.interval / earlyRoundDivisor):
		case <-ctx.Done():
		}
	}
}

func (u *Uploader) waitForRound(ctx context.Context, settingChanged <-chan struct{}) bool {
	select {
	case <-time.After(u.interval - u.interval/earlyRoundDivisor):
	case <-u.queue.earlyRoundRequests:
	case <-settingChanged:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// pauseJobs follows a failure of the store.
func (u *Uploader) pauseJobs() {
	u.needsWriteProbe.Store(true)
	u.outageTime.Store(u.config.getTime())
	u.queue.pause()
}

// startRound first asks the store for its identity, so an unreachable one causes no export.
func (u *Uploader) startRound(ctx context.Context) error {
	storeIDs, err := u.config.loadStoreIDs(ctx)
	if err == nil && u.needsWriteProbe.Swap(false) {
		err = u.config.Store.probeWrite(ctx)
	}
	if err != nil {
		return err
	}
	if now := u.config.getTime(); now-u.answerTime.Load() > (u.interval + probeTimeout).Microseconds() {
		u.outageTime.Store(now)
	}
	u.answerTime.Store(u.config.getTime())
	previous := u.storeIDs.Swap(&storeIDs)
	isEmptied := previous != nil && !slices.Contains(storeIDs, (*previous)[0])
	if isEmptied {
		u.config.Logger.Warn("the backup store has a new identity; uploading every database again")
		// The emptying has failed the uploads in progress. That was no outage, so required uploads wait for the images.
		u.outageTime.Store(0)
		u.queue.clearFailureTimes()
	}
	u.maintenance.observeRound()
	err = u.searchSpans(isEmptied)
	u.queue.startRound(u.interval / roundSpreadDivisor)
	return err
}

// searchSpans adds the jobs of the leaderships that have started since the last search, or of all keys. It requires storeIDs.
func (u *Uploader) searchSpans(searchesAll bool) (err error) {
	u.searchMutex.Lock()
	defer u.searchMutex.Unlock()
	spans, storeIDs := u.queue.takeSpans(), *u.storeIDs.Load()
	if searchesAll {
		spans = map[string]keys.Span{"": keys.ClusterSpan}
	}
	visitDatabase := func(name string, state message.BackupState) {
		if state.PendingVersion != 0 && !state.HasGap {
			u.ObserveChange(name, state.PendingTime, false)
		} else if state.HasGap || !slices.Contains(storeIDs, state.StoreID) {
			u.queue.addJob(jobKey{database: databaseKey{name: name}}, imageLane, u.config.getTime(), false)
		} else if mayLackSequenceValues(state) {
			// The images that commits wait for keep their workers.
			u.queue.addJob(jobKey{database: databaseKey{name: name}}, optionalImageLane, u.config.getTime(), false)
		} else {
			return
		}
		u.queue.markIrregular(jobKey{database: databaseKey{name: name}})
	}
	for _, span := range spans {
		searchError := errors.Join(u.node.ListBackupWork(span, visitDatabase, u.addDeletionJob), u.node.ListMissingTombstones(span, storeIDs, u.addDeletionJob))
		if searchError != nil {
			u.ObserveLeadership(span)
			err = searchError
		}
	}
	return err
}

func (u *Uploader) reportFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		u.failureCount.Add(1)
		u.failureLog.Do(func() { u.config.Logger.Error("backup failed, and will be retried", "error", err) })
	}
}

func (u *Uploader) runJobs(ctx context.Context, source lane) {
	for run, isOpen := u.queue.takeJob(source); isOpen; run, isOpen = u.queue.takeJob(source) {
		if !run.isUrgent && sleepUntil(ctx, run.dueTime) != nil || !u.waitUntilIdentityIsTried(ctx) {
			return
		}
		var exported *export
		err := panics.Catch(func() (err error) {
			exported, err = u.runJob(ctx, run)
			return err
		})
		if exported == nil || err != nil {
			u.finishJob(ctx, run, false, err)
			continue
		}
		writer := smallWriter
		if source != changeLane && exported.measureSharedSize() > 0 {
			writer = bulkWriter
		}
		u.exported[writer].addExport(ctx, run, exported)
	}
}

// runJob returns nil if no upload follows.
func (u *Uploader) runJob(ctx context.Context, run job) (*export, error) {
	exported := u.config.newExport(run.database.name, *u.storeIDs.Load(), run.lane != changeLane && run.lane != bulkLane)
	exported.isSmall = run.lane == changeLane
	if !u.node.IsLeader(exported.log.GetHomeKey()) && run.kind != jobImage {
		// The next leader finds the work.
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, u.config.getUploadTimeout())
	defer cancel()
	switch run.kind {
	case jobDeletion:
		return nil, u.config.finishDeletion(ctx, run.database, exported.storeIDs[0])
	case jobImage:
		return exported, exported.exportImage(ctx)
	default:
		if err := u.addMissingCheckpoint(exported); err != nil {
			return nil, err
		}
		return exported, u.exportUnlessDuplicated(ctx, exported)
	}
}

// UploadDatabase makes one upload for one database on the caller's goroutine, and does not need Run. A simulation can
// therefore schedule it.
func (u *Uploader) UploadDatabase(ctx context.Context, name string) error {
	storeIDs, err := u.config.Store.loadStoreIDs(ctx, u.config.getTime())
	if err != nil {
		return err
	}
	exported := exportedJob{export: u.config.newExport(name, storeIDs, true)}
	if err := exported.export.exportChanges(ctx); err != nil {
		return err
	} else if err := u.writeBatch(ctx, []exportedJob{exported}); err != nil {
		return err
	}
	return u.recordUpload(ctx, exported)
}

func (u *Uploader) finishJob(ctx context.Context, run job, hasMore bool, err error) {
	outcome := outcomeFailed
	switch {
	case err == nil && hasMore, errors.Is(err, errDuplicatedExport):
		outcome = outcomeHasMore
	// The chain is whole without a jobImage, and asks for another once it has grown again.
	case err == nil, errors.Is(err, message.StatusNotFound), run.kind == jobImage:
		outcome = outcomeDone
	case errors.Is(err, errLargeExport):
		outcome = outcomeNeedsBulkLane
	case errors.Is(err, errLargeImage), errors.Is(err, errFormerIdentity):
		outcome = outcomeNeedsImageLane
	case errors.Is(err, errSuperseded):
		outcome = outcomeSuperseded
	default:
		u.reportFailure(ctx, err)
	}
	u.queue.finishJob(run, outcome, u.config.getTime())
}

// recordUpload adds extents that are durable in the store to the index.
func (u *Uploader) recordUpload(ctx context.Context, exported exportedJob) error {
	e := exported.export
	for _, extent := range e.extents {
		e.advance.Extents = append(e.advance.Extents, extent.entry.Extent)
	}
	if exported.kind == jobImage {
		return e.indexImage(ctx)
	} else if len(e.extents) == 0 && e.page.State.PendingVersion == 0 {
		return nil
	}
	err := u.config.updateIndexBeforeExpiry(ctx, e, func(ctx context.Context) error { return e.log.AdvanceBackup(ctx, &e.advance) })
	if err == nil && e.journalPrefix != "" {
		// The collector deletes what remains.
		_ = u.config.Store.deleteJournalParts(ctx, e.journalPrefix, func(string) bool { return true })
	}
	if err == nil && e.needsImageJob {
		u.queue.addJob(jobKey{kind: jobImage, database: exported.database}, optionalImageLane, u.config.getTime(), false)
	}
	if err == nil && e.advance.ClosesGap && e.page.State.StoreID != 0 {
		u.gapCount.Add(1)
	}
	return err
}
