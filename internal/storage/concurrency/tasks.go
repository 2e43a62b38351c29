package concurrency

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// taskRetryDelay follows a task that could not finish.
	taskRetryDelay = 5 * time.Second
	// maxRunningTaskCount paces a node's background tasks.
	maxRunningTaskCount = 4
	// maxWaitingTaskCount bounds the queued tasks of a node. The others wait in storage.
	maxWaitingTaskCount = 1024
	// failureDetectionVersions, 10 s of versions, outlasts the lag of Config.IsNodeLive.
	failureDetectionVersions kv.Version = 10_000_000
)

// searchKind is a reason to look for a range's tasks. Searches of one kind are coalesced.
type searchKind int

const (
	searchAtStart searchKind = iota
	searchForRetries
	searchForExpiredDrops
	searchKindCount
)

// taskQueue holds the tasks that a node has found in the ranges that it leads.
type taskQueue struct {
	mutex   sync.Mutex
	waiting []queuedTask
	// claimedKeys holds the cluster keys of the waiting and running tasks.
	claimedKeys  map[string]bool
	runningCount int
}

type queuedTask struct {
	clusterKey []byte
	task       message.Task
}

func (a *attempt) writeTask(pending *proposal, task message.Task) {
	task.IsOperator = a.hasFlag(message.FlagOperator)
	a.writer.Set(keys.TaskSpace, a.tenant.prefix, makeTaskSuffix(task.MakeKey()), task.Encode())
	pending.tasks = append(pending.tasks, task)
}

// makeTaskSuffix places a task below every row of its database, so that it stays in the home range.
func makeTaskSuffix(taskKey []byte) []byte { return append([]byte{0}, taskKey...) }

func (a *attempt) loadTask(taskKey []byte) ([]byte, error) {
	storedKey := append(keys.TaskSpace.AppendKey(nil, a.tenant.prefix), makeTaskSuffix(taskKey)...)
	return mvcc.GetCopy(a.server.config.Engine, storedKey)
}

// updateTask advances or finishes a task, at most once.
func (a *attempt) updateTask(update *message.UpdateTask) error {
	err := a.withLock(func() error {
		// The stored task and the header must be current.
		for _, other := range a.view.proposals {
			if other.changesHeader || bytes.Equal(other.taskKey, update.Key) {
				return a.waitLocked(&other.waiters, message.WaitTimeout)
			}
		}
		a.header = a.view.header
		return nil
	})
	if err != nil {
		return err
	}
	stored, err := a.loadTask(update.Key)
	if err != nil || stored == nil || bytes.Equal(stored, update.Task) {
		return err
	}
	pending := &proposal{taskKey: update.Key}
	if a.header != nil && a.header.Incarnation == a.request.Incarnation {
		pending.usageDelta = update.SizeDelta
	}
	a.writer.Set(keys.TaskSpace, a.tenant.prefix, makeTaskSuffix(update.Key), update.Task)
	return a.propose(pending, 0, nil)
}

// addTask follows the application of a command that stores task.
func (s *Server) addTask(home *view, task message.Task) {
	if task.Kind == message.TaskResolve {
		s.scheduleSearch(home.leader, searchForRetries, coordinatorGracePeriod)
		return
	}
	home.tenant.mutex.Lock()
	backup, header := home.backup, home.header
	home.tenant.mutex.Unlock()
	isRetained := s.awaitsUpload(&task, backup) || s.awaitsHomeReplicas(home.leader, home.tenant.prefix, header, &task)
	if isRetained || !s.tasks.add(slices.Concat(home.tenant.prefix, makeTaskSuffix(task.MakeKey())), task) {
		s.scheduleSearch(home.leader, searchForRetries, taskRetryDelay)
	}
	s.startTasks()
}

// add queues a task unless it is queued or running. It reports false if the queue is full.
func (q *taskQueue) add(clusterKey []byte, task message.Task) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.claimedKeys[string(clusterKey)] {
		return true
	} else if len(q.waiting) >= maxWaitingTaskCount {
		return false
	}
	if q.claimedKeys == nil {
		q.claimedKeys = map[string]bool{}
	}
	q.claimedKeys[string(clusterKey)] = true
	q.waiting = append(q.waiting, queuedTask{clusterKey: bytes.Clone(clusterKey), task: task})
	return true
}

// awaitsUpload reports whether task reclaims an incarnation whose sequences the backup has yet to read. Those outside the
// home range are in no change log. A restore needs the store, so an outage retains only those that were replaced at its start.
func (s *Server) awaitsUpload(task *message.Task, backup message.BackupState) bool {
	return s.config.Backup != nil && task.IsWholeIncarnation() && backup.WasSplit && !backup.HasGap &&
		backup.PendingVersion != 0 && backup.PendingVersion < task.Version
}

// awaitsHomeReplicas reports whether task reclaims rows outside home that a restore has replaced, and a replica of home may have
// missed that restore. A forced recovery from it returns to those rows. The history retention outlasts the default time until such
// a replica is replaced, and bounds the wait where no node can take it.
func (s *Server) awaitsHomeReplicas(home *leader, databasePrefix []byte, header *kv.Header, task *message.Task) bool {
	isReplaced := task.IsWholeIncarnation() && header != nil && cmp.Or(header.FirstIncarnation, header.Incarnation) <= task.Incarnation &&
		task.Incarnation < header.Incarnation
	if s.config.IsNodeLive == nil || !isReplaced || task.Version <= s.getExpiredVersion() ||
		home.span.ContainsSpan(keys.MakePrefixSpan(keys.AppendIncarnation(bytes.Clone(databasePrefix), uint64(task.Incarnation)))) {
		return false
	}
	isDown := func(member kv.ReplicaDescriptor) bool { return !s.config.IsNodeLive(member.NodeID) }
	return s.history.Now() < task.Version+failureDetectionVersions || slices.ContainsFunc(home.leadership.GetDescriptor().Replicas, isDown)
}

// getRemainingRetention returns how long the spans of task must stay readable before the next check. It is not positive if
// the task is due.
func (s *Server) getRemainingRetention(home *leader, databasePrefix []byte, task *message.Task) (time.Duration, error) {
	if task.Kind != message.TaskReclaim {
		return 0, nil
	}
	if !task.IsWholeIncarnation() {
		// The expired version repeats each jump of the version clock after one retention period.
		return min(s.config.HistoryRetention, time.Duration(int64(task.Version)-int64(s.getExpiredVersion()))*time.Microsecond), nil
	}
	_, backup, err := loadUsage(s.config.Engine, databasePrefix)
	if err != nil {
		return 0, err
	}
	header, err := loadHeader(s.config.Engine, databasePrefix)
	if err != nil || !s.awaitsUpload(task, backup) && !s.awaitsHomeReplicas(home, databasePrefix, header, task) {
		return 0, err
	}
	return taskRetryDelay, nil
}

// scheduleSearch makes the node look for a range's tasks after delay.
func (s *Server) scheduleSearch(rangeLeader *leader, kind searchKind, delay time.Duration) {
	isScheduled := &rangeLeader.isSearchScheduled[kind]
	if isScheduled.Swap(true) {
		return
	}
	s.config.Clock.AfterFunc(delay, func() {
		s.config.Scheduler.Submit(&s.backgroundShare, func() {
			isScheduled.Store(false)
			s.useEngine(func() {
				if err := s.findTasks(rangeLeader); err != nil {
					s.config.Logger.Error("cannot read background tasks", "range_id", rangeLeader.rangeID, "error", err)
				}
			})
			s.startTasks()
		})
	})
}

func (s *Server) findTasks(rangeLeader *leader) error {
	if rangeLeader.isStopped.Load() {
		return nil
	}
	var nextExpiry time.Duration
	err := mvcc.IterateSpace(s.config.Engine, keys.TaskSpace, rangeLeader.span, func(clusterKey, value []byte) (bool, error) {
		task, err := message.DecodeTask(bytes.Clone(value))
		if err != nil {
			return false, err
		}
		if remaining, err := s.getRemainingRetention(rangeLeader, keys.GetDatabasePrefix(clusterKey), &task); err != nil {
			return false, err
		} else if remaining > 0 {
			nextExpiry = min(cmp.Or(nextExpiry, remaining), remaining)
		} else if !s.tasks.add(clusterKey, task) {
			s.scheduleSearch(rangeLeader, searchForRetries, taskRetryDelay/20)
			return false, nil
		}
		return true, nil
	})
	if nextExpiry > 0 {
		// The lower bound batches the drops of a range that has many.
		s.scheduleSearch(rangeLeader, searchForExpiredDrops, max(nextExpiry, s.config.HistoryRetention/32))
	}
	return err
}

func (s *Server) startTasks() {
	queue := &s.tasks
	for {
		queue.mutex.Lock()
		if len(queue.waiting) == 0 || queue.runningCount == maxRunningTaskCount || s.ctx.Err() != nil {
			queue.mutex.Unlock()
			return
		}
		next := queue.waiting[0]
		queue.waiting = slices.Delete(queue.waiting, 0, 1)
		queue.runningCount++
		queue.mutex.Unlock()
		s.config.Client.StartTask(s.ctx, keys.GetDatabasePrefix(next.clusterKey), next.task, func(err error) {
			queue.mutex.Lock()
			queue.runningCount--
			delete(queue.claimedKeys, string(next.clusterKey))
			queue.mutex.Unlock()
			// A later leadership on this node may have skipped the task while it was claimed.
			if current := s.findLeader(next.clusterKey); current != nil && err != nil {
				s.scheduleSearch(current, searchForRetries, taskRetryDelay)
			} else if current != nil && next.task.PrecedesReclaim() {
				s.scheduleSearch(current, searchForExpiredDrops, s.config.HistoryRetention)
			}
			s.startTasks()
		})
	}
}
