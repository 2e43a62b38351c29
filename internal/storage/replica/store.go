package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/headroom"
	"github.com/baltra/baltradb/internal/storage/raftlog"
)

const (
	defaultLogSegmentBytes        = 32 << 20
	defaultSnapshotChunkBytes     = 256 << 10
	defaultSnapshotBytesPerSecond = 256 << 20
	defaultSnapshotTableBytes     = 64 << 20
)

// LogDirectoryName is the subdirectory of the engine's Directory that Open creates for the Raft log.
const LogDirectoryName = "raftlog"

// Store holds one node's replicas. It is safe for concurrent use. The range operations do not block, run on the
// range's leader, one at a time per range, and call done once, from the store's loop.
type Store struct {
	config Config
	// bootID identifies this start of the node.
	bootID uint64

	isStarted atomic.Bool
	// isHalted is set once, by a failure or by Close. The loop then only fails what is submitted to it.
	isHalted atomic.Bool
	// isServing is clear until the peers have checked the disk, and while it stalls.
	isServing atomic.Bool
	// freeDiskBytes is measured with each checkpoint.
	freeDiskBytes atomic.Int64
	headroom      headroom.Meter
	// readTickCount is the last result of Config.SampleReads.
	readTickCount atomic.Int64
	// hasWritten means that the engine has been written since isEngineCongested was computed.
	hasWritten, isEngineCongested, isPeerCongested atomic.Bool
	congestionMutex                                sync.Mutex

	// lifetime ends in Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// backgroundMutex is read-locked by every background task, and locked by Close.
	backgroundMutex sync.RWMutex

	inbox     inbox
	directory directory
	confirmer confirmer
	// runLoopTask is runLoop, and proposalTask is proposeSubmitted, each bound once.
	runLoopTask, proposalTask func()

	// loopMutex guards the remaining fields. Only Close contends with the loop for it.
	loopMutex sync.Mutex
	random    *rand.Rand
	events    events
	tickCount int
	isClosed  bool

	log         *raftlog.Log
	logWriter   logWriter
	bootRecords bootRecords
	peers       peerTable
	slowness    slownessMonitor
	damage      damageTracker

	intactQueries, spanCopyQueries sourceQueue
	// patchCount increases before each patch of a table.
	patchCount atomic.Int64
	// damagedSpans holds the cluster keys of damage.damages, for any goroutine.
	damagedSpans atomic.Pointer[[]keys.Span]

	// dirty holds the replicas that may have Raft output, and active those that tick.
	dirty, active []*replica
	// campaignBudget is the number of elections that may still start in this tick.
	campaignBudget int
	backlog        backlog
	catchUp        catchUpPacer
	applier        applier

	snapshots         snapshotState
	snapshotQueue     []snapshotTarget
	outgoingSnapshots []*outgoingSnapshot
	incomingSnapshots []*incomingSnapshot
	checksumRequests  btree.Map[uint64, *checksumRequest]
	// engineSnapshots holds the open engine snapshots, which Close must release.
	engineSnapshots map[*pebble.Snapshot]struct{}
}

// Open recovers the store. It calls Application.ObserveState, but sends nothing before Start.
func Open(config Config) (*Store, error) {
	store := &Store{engineSnapshots: make(map[*pebble.Snapshot]struct{})}
	store.lifetime, store.endLifetime = context.WithCancel(context.Background())
	config.LogSegmentBytes = cmp.Or(config.LogSegmentBytes, defaultLogSegmentBytes)
	config.MaxBacklogBytes = cmp.Or(config.MaxBacklogBytes, defaultMaxBacklogBytes)
	config.SnapshotChunkBytes = cmp.Or(config.SnapshotChunkBytes, defaultSnapshotChunkBytes)
	config.SnapshotBytesPerSecond = cmp.Or(config.SnapshotBytesPerSecond, defaultSnapshotBytesPerSecond)
	config.SnapshotTableBytes = cmp.Or(config.SnapshotTableBytes, defaultSnapshotTableBytes)
	config.Settings = cmp.Or(config.Settings, clusterconfig.NewCache(nil))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Clock = cmp.Or(config.Clock, clock.System)
	if config.Execute == nil {
		config.Execute = newPoolExecutor(store.lifetime.Done())
	}
	store.config = config
	store.random = rand.New(rand.NewPCG(cmp.Or(config.Seed, rand.Uint64()), uint64(config.NodeID)))
	store.bootID = store.random.Uint64()
	store.runLoopTask, store.proposalTask = store.runLoop, store.proposeSubmitted
	store.applier.minBulkBytes = cmp.Or(config.MinBulkBytes, defaultMinBulkBytes)
	store.directory.byID = make(map[kv.RangeID]*replica)
	store.confirmer.initialize(store)

	fs := config.Engine.FS
	store.headroom.FS, store.headroom.Directory = fs, config.Engine.Directory
	log, err := raftlog.Open(fs, fs.PathJoin(config.Engine.Directory, LogDirectoryName), config.LogSegmentBytes)
	if err != nil {
		return nil, err
	}
	store.log = log
	if err := store.recoverState(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return store, nil
}

// Start starts replication.
func (s *Store) Start() {
	s.slowness.lastTickTime = s.config.Clock.Now()
	s.isStarted.Store(true)
	s.handleTimer()
}

// Close stops the store. It does not close the engine.
func (s *Store) Close() error {
	hasFailed := s.isHalted.Swap(true)
	s.isServing.Store(false)
	s.endLifetime()
	s.loopMutex.Lock()
	defer s.loopMutex.Unlock()
	s.backgroundMutex.Lock()
	defer s.backgroundMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	s.abandonWork()
	// The loop rejects the commands that were waiting for a log write.
	s.postTask(func() {})
	var err error
	if !hasFailed {
		err = s.log.ReplaceCheckpoint(s.log.GetDurableSequence())
	}
	for snapshot := range s.engineSnapshots {
		err = errors.Join(err, snapshot.Close())
	}
	for _, outgoing := range s.outgoingSnapshots {
		if outgoing.tables != nil {
			// The next start removes what remains.
			_ = outgoing.tables.RemoveFiles()
		}
	}
	for _, incoming := range s.incomingSnapshots {
		// The failure may be a full disk.
		incoming.data.discardOpenTable()
		if hasFailed || !incoming.isResumable {
			incoming.data.discard()
		}
	}
	return errors.Join(err, s.log.Close())
}

// IsCongested reports whether this node or a live peer is falling behind its writes. Bulk writers should
// then slow down, because a stalled engine stops every tenant.
func (s *Store) IsCongested() bool { return s.isLocallyCongested() || s.isPeerCongested.Load() }

func (s *Store) isLocallyCongested() bool {
	return s.isEngineCongested.Load() || s.backlog.isFull.Load()
}

// checkError takes the store out of service if err is not nil, and reports whether it is nil. Any goroutine may call it.
func (s *Store) checkError(err error) bool {
	if err == nil {
		return true
	}
	if s.isHalted.Swap(true) {
		return false
	}
	s.isServing.Store(false)
	s.config.Logger.Error("this storage node is out of service", "node_id", s.config.NodeID,
		"data_directory", s.config.Engine.Directory, "error", err)
	s.postTask(s.abandonWork)
	if s.config.OnFailure != nil {
		s.config.OnFailure(err)
	}
	return false
}

// abandonWork fails everything that waits on a halted store.
func (s *Store) abandonWork() {
	for _, r := range s.directory.byStartKey.Values() {
		s.stopLeading(r, ErrNotLeader)
	}
	for _, id := range s.checksumRequests.Keys() {
		s.finishChecksums(id)
	}
}

// runInBackground runs task outside the loop, then done inside it. An error takes the store out of service.
func (s *Store) runInBackground(task func() error, done func()) {
	s.config.Execute(BackgroundTask, func() {
		if s.runGuarded(task) {
			s.postUnlessHalted(done)
		}
	})
}

// runGuarded runs a background task unless the store has halted, and reports whether it succeeded.
func (s *Store) runGuarded(task func() error) bool {
	s.backgroundMutex.RLock()
	defer s.backgroundMutex.RUnlock()
	return !s.isHalted.Load() && s.checkError(task())
}

// openEngineSnapshot returns a view of everything that has been applied.
func (s *Store) openEngineSnapshot() *pebble.Snapshot {
	s.applyBulkTasks()
	s.commitBatch()
	snapshot := s.config.Engine.DB.NewSnapshot()
	s.engineSnapshots[snapshot] = struct{}{}
	return snapshot
}

func (s *Store) closeEngineSnapshot(snapshot *pebble.Snapshot) {
	delete(s.engineSnapshots, snapshot)
	s.checkError(snapshot.Close())
}
