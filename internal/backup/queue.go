package backup

import (
	"bytes"
	"container/list"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

type jobKind uint8

const (
	jobChanges jobKind = iota
	// jobImage adds a base image of a large database, beside its jobChanges.
	jobImage
	jobDeletion
)

// imageDelayRoundCount lets a bulk change end before its jobImage starts, so that one image covers all of it.
const imageDelayRoundCount = 30

type jobKey struct {
	kind jobKind
	// database has an ID only for jobDeletion.
	database databaseKey
}

// lane selects a pool of workers, so that many deletions, large changes, or base images of large or of many idle databases,
// delay no upload of small changes.
type lane int

const (
	changeLane lane = iota
	// bulkLane runs what exceeds maxSmallExportSize.
	bulkLane
	imageLane
	// optionalImageLane runs jobImage.
	optionalImageLane
	deletionLane
	laneCount
)

// job is unfinished work for one database. It waits for the next round, is queued in a lane, or runs.
type job struct {
	jobKey
	lane lane
	// pendingTime is when the work arose, and nextPendingTime, unless it is zero, when more arose during the run.
	pendingTime, nextPendingTime int64
	// reportedTime is the last pendingTime of addJob, and examinedTime the last reportedTime of markExamined.
	reportedTime, examinedTime int64
	// failureTime is the end of the last run that has failed.
	failureTime         int64
	isRunning, isUrgent bool
	// isIrregular is set if the store may lack more of the database than its changes from pendingTime on. Such a job is a deletion,
	// has been urgent, or has been found by a search.
	isIrregular bool
	// dueTime is when the job's last round has scheduled its start.
	dueTime time.Time
	// hasMissedRound is set if a round has started during the run.
	hasMissedRound bool
	// skippedRoundCount is the number of rounds for which a jobImage has waited.
	skippedRoundCount int
	// deletedState is the argument of Uploader.ObserveDeletion. It is zero for a deletion that a search has found.
	deletedState message.BackupState
	// element is set while the job is queued.
	element *list.Element
}

// jobQueue has at most one job of each kind per database, and none for an idle one. It is safe for concurrent use.
type jobQueue struct {
	mutex    sync.Mutex
	jobs     map[jobKey]*job
	lanes    [laneCount]list.List
	hasWork  [laneCount]sync.Cond
	isClosed bool
	// isPaused is set until a round has reached the store, and again after a failure of the store.
	isPaused bool
	// isStoreFailing is set only in the latter case.
	isStoreFailing bool
	// unsearchedSpans holds, by start key, the leaderships that have started since unsearchedTime.
	unsearchedSpans map[string]keys.Span
	unsearchedTime  int64
	// earlyRoundRequests asks for a round before the end of the interval.
	earlyRoundRequests chan struct{}
	// flushRequests reports to each writer of shared objects that a running job has become urgent.
	flushRequests [writerCount]chan struct{}
}

func newJobQueue() *jobQueue {
	q := &jobQueue{
		jobs: map[jobKey]*job{}, isPaused: true, unsearchedSpans: map[string]keys.Span{},
		earlyRoundRequests: make(chan struct{}, 1),
	}
	for index := range q.flushRequests {
		q.flushRequests[index] = make(chan struct{}, 1)
	}
	for index := range q.hasWork {
		q.hasWork[index].L = &q.mutex
	}
	return q
}

func sendSignal(signals chan struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (q *jobQueue) addSpan(span keys.Span, now int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.unsearchedSpans) == 0 {
		q.unsearchedTime = now
	}
	if bytes.Compare(span.End, q.unsearchedSpans[string(span.Start)].End) > 0 {
		q.unsearchedSpans[string(span.Start)] = span
	}
	sendSignal(q.earlyRoundRequests)
}

func (q *jobQueue) takeSpans() (spans map[string]keys.Span) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	spans, q.unsearchedSpans = q.unsearchedSpans, map[string]keys.Span{}
	return spans
}

func (q *jobQueue) addJob(key jobKey, preferredLane lane, pendingTime int64, isUrgent bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added := q.jobs[key]
	if added == nil {
		added = &job{jobKey: key, lane: preferredLane, pendingTime: pendingTime}
		q.jobs[key] = added
	}
	added.reportedTime, added.pendingTime = pendingTime, min(added.pendingTime, pendingTime)
	added.isIrregular = added.isIrregular || isUrgent || key.kind == jobDeletion
	becomesUrgent := isUrgent && !added.isUrgent
	added.isUrgent = added.isUrgent || isUrgent
	switch {
	case added.isRunning:
		added.nextPendingTime = pendingTime
		if isUrgent {
			sendSignal(q.flushRequests[smallWriter])
			sendSignal(q.flushRequests[bulkWriter])
		}
	case becomesUrgent && !q.isPaused:
		q.enqueueLocked(added, changeLane)
	case isUrgent:
		sendSignal(q.earlyRoundRequests)
	}
}

func (q *jobQueue) markIrregular(key jobKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if found := q.jobs[key]; found != nil {
		found.isIrregular = true
	}
}

func (q *jobQueue) setDeletedState(database databaseKey, state message.BackupState) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if found := q.jobs[jobKey{kind: jobDeletion, database: database}]; found != nil {
		found.deletedState = state
	}
}

// getDeletedState returns the zero state, that of a database that the store lacks entirely, unless this node has proposed the deletion.
func (q *jobQueue) getDeletedState(database databaseKey) message.BackupState {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if found := q.jobs[jobKey{kind: jobDeletion, database: database}]; found != nil {
		return found.deletedState
	}
	return message.BackupState{}
}

// expediteJob reports whether a job exists or may be found by a search, and has not failed since pendingTime. It does not end a batch, as an urgent job does.
func (q *jobQueue) expediteJob(key jobKey, pendingTime int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	found := q.jobs[key]
	if q.isStoreFailing || found != nil && found.failureTime >= pendingTime {
		return false
	} else if found == nil {
		return len(q.unsearchedSpans) > 0
	} else if found.element != nil {
		q.lanes[found.lane].MoveToFront(found.element)
	}
	return true
}

// listUnexaminedJobs returns copies of the jobChanges whose reportedTime precedes endTime, and is new to markExamined.
func (q *jobQueue) listUnexaminedJobs(endTime int64) (listed []job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, pending := range q.jobs {
		if pending.kind == jobChanges && pending.reportedTime < endTime && pending.reportedTime != pending.examinedTime {
			listed = append(listed, *pending)
		}
	}
	return listed
}

func (q *jobQueue) markExamined(examined []job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, copied := range examined {
		if found := q.jobs[copied.jobKey]; found != nil {
			found.examinedTime = copied.reportedTime
		}
	}
}

func (q *jobQueue) clearFailureTimes() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, pending := range q.jobs {
		pending.failureTime = 0
	}
}

func (q *jobQueue) dequeueLocked(queued *job) {
	if queued.element != nil {
		q.lanes[queued.lane].Remove(queued.element)
		queued.element = nil
	}
}

func (q *jobQueue) enqueueLocked(added *job, target lane) {
	q.dequeueLocked(added)
	push := q.lanes[target].PushBack
	if added.isUrgent {
		push = q.lanes[target].PushFront
	}
	added.lane, added.element = target, push(added)
	q.hasWork[target].Signal()
}

// startRound queues every waiting job, and schedules those of changeLane within duration.
func (q *jobQueue) startRound(duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isPaused, q.isStoreFailing = false, false
	dueTime, jobInterval := time.Now(), min(maxJobInterval, duration/time.Duration(1+len(q.jobs)))
	for _, waiting := range q.jobs {
		waiting.hasMissedRound = waiting.isRunning
		if waiting.kind == jobImage && waiting.skippedRoundCount < imageDelayRoundCount {
			waiting.skippedRoundCount++
		} else if !waiting.isRunning && waiting.element == nil {
			if waiting.lane == changeLane {
				waiting.dueTime, dueTime = dueTime, dueTime.Add(jobInterval)
			}
			q.enqueueLocked(waiting, waiting.lane)
		}
	}
}

// pause makes the queued jobs wait for a round.
func (q *jobQueue) pause() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isPaused, q.isStoreFailing = true, true
	for index := range q.lanes {
		for queue := &q.lanes[index]; queue.Len() > 0; {
			q.dequeueLocked(queue.Front().Value.(*job))
		}
	}
}

// takeJob waits for a job and returns a copy. It reports false once the queue is closed.
func (q *jobQueue) takeJob(source lane) (job, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.lanes[source].Len() == 0 && !q.isClosed {
		q.hasWork[source].Wait()
	}
	if q.isClosed {
		return job{}, false
	}
	taken := q.lanes[source].Front().Value.(*job)
	q.dequeueLocked(taken)
	copied := *taken
	taken.isRunning, taken.isUrgent, taken.hasMissedRound = true, false, false
	return copied, true
}

// jobOutcome says what follows the run of a job.
type jobOutcome int

const (
	outcomeDone jobOutcome = iota
	// outcomeHasMore continues at once.
	outcomeHasMore
	outcomeNeedsBulkLane
	outcomeNeedsImageLane
	// outcomeSuperseded and outcomeFailed repeat the job in the next round. Only a failure ends the waits for its upload.
	outcomeSuperseded
	outcomeFailed
)

func (q *jobQueue) finishJob(run job, outcome jobOutcome, now int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ended := q.jobs[run.jobKey]
	if outcome == outcomeDone && ended.nextPendingTime == 0 {
		delete(q.jobs, run.jobKey)
		if len(q.jobs) == 0 {
			// A map never shrinks.
			q.jobs = map[jobKey]*job{}
		}
		return
	}
	if outcome <= outcomeHasMore && ended.nextPendingTime != 0 {
		ended.pendingTime = ended.nextPendingTime
	}
	ended.isRunning, ended.nextPendingTime, ended.skippedRoundCount = false, 0, 0
	ended.isUrgent = outcome < outcomeSuperseded && (ended.isUrgent || run.isUrgent && outcome != outcomeDone)
	if outcome == outcomeFailed {
		ended.failureTime = now
	} else if outcome == outcomeNeedsBulkLane {
		ended.lane = bulkLane
	} else if outcome == outcomeNeedsImageLane {
		ended.lane = imageLane
	} else if ended.kind == jobChanges && outcome != outcomeSuperseded {
		ended.lane = changeLane
	}
	if !q.isPaused && outcome < outcomeSuperseded && (outcome != outcomeDone || ended.isUrgent || ended.hasMissedRound) {
		q.enqueueLocked(ended, ended.lane)
	}
}

// measureBacklog returns the number of databases whose backup is behind, and the time since which one is, or else now.
func (q *jobQueue) measureBacklog(now int64) (databaseCount int, oldestTime int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	oldestTime = now
	if len(q.unsearchedSpans) > 0 {
		oldestTime = min(now, q.unsearchedTime)
	}
	for _, pending := range q.jobs {
		if pending.kind != jobImage {
			databaseCount, oldestTime = databaseCount+1, min(oldestTime, pending.pendingTime)
		}
	}
	return databaseCount, oldestTime
}

func (q *jobQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	for index := range q.hasWork {
		q.hasWork[index].Broadcast()
	}
}

// summarizeProgress returns the database of each irregular job, and the oldest pendingTime of the other jobChanges, or else now.
func (q *jobQueue) summarizeProgress(now int64) (irregularNames []string, oldestTime int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	oldestTime = now
	for _, pending := range q.jobs {
		if pending.isIrregular {
			irregularNames = append(irregularNames, pending.database.name)
		} else if pending.kind == jobChanges {
			oldestTime = min(oldestTime, pending.pendingTime)
		}
	}
	return irregularNames, oldestTime
}
