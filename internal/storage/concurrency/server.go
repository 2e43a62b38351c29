// Package concurrency evaluates transaction requests on the leaders of ranges: snapshots, statement locks, validation,
// one- and two-phase commit, sequences, the database lifecycle and token buckets.
//
// A request blocks a goroutine only to read the disk. An attempt either finishes or registers its operation with what it waits for, and the
// operation is then evaluated again from the start.
package concurrency

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/panics"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
	"github.com/baltra/baltradb/internal/workerpool"
)

// DefaultHistoryRetention is the least time for which a snapshot of a changing database stays readable.
const DefaultHistoryRetention = 10 * time.Minute

// TaskRunner finishes background tasks, which may span ranges.
type TaskRunner interface {
	// StartTask runs task without blocking the caller, and then calls done.
	StartTask(ctx context.Context, databasePrefix []byte, task message.Task, done func(error))
}

// Config configures a Server.
type Config struct {
	Engine    *pebble.DB
	Clock     clock.Clock
	Scheduler *admission.Scheduler
	Client    TaskRunner
	// Settings defaults to those of a new cluster.
	Settings *clusterconfig.Cache
	// Backup, if set, makes the node keep a change log.
	Backup BackupListener
	// MaxBacklogSize is the bytes of logged changes that the backup may lack before the heaviest writers wait. It defaults to
	// DefaultMaxBacklogSize.
	MaxBacklogSize int
	// IsCongested, if set, reports whether an engine that this node replicates to is close to a write stall.
	IsCongested func() bool
	// IsNodeLive, if set, gives the failure detector's opinion of a storage node.
	IsNodeLive func(kv.NodeID) bool
	// RecoveryCounter is advanced when the home range of a split database is recovered, because its other ranges can hold the rows of lost schema changes.
	RecoveryCounter CounterRecord
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Random defaults to rand.Uint64. It must be safe for concurrent use.
	Random func() uint64
	// RowCacheSize defaults to 256 MiB, which is allocated on demand.
	RowCacheSize int
	// ScanCacheSize bounds the copies of scanned records. It defaults to 256 MiB, which is allocated on demand.
	ScanCacheSize int
	// RequestMemorySize bounds the unanswered requests, by the size of their encodings. It defaults to 256 MiB.
	RequestMemorySize int64
	// HistoryRetention is also how long dropped spans stay readable. It defaults to DefaultHistoryRetention.
	HistoryRetention time.Duration
}

// Server is a storage node's replica.Application and kv.Handler.
type Server struct {
	config    Config
	history   *mvcc.History
	cache     *mvcc.Cache
	scanCache *mvcc.ScanCache
	ctx       context.Context
	cancel    context.CancelFunc
	// backgroundShare is the scheduler share of the node's own work.
	backgroundShare admission.Share
	// workers runs the goroutines of all tenantWorkers.
	workers *workerpool.Pool

	// closeMutex is held for reading during every use of the engine.
	closeMutex sync.RWMutex
	isClosed   bool

	leadersMutex sync.RWMutex
	// leaders is ordered by start key.
	leaders []*leader
	// freezes has the ranges with an unfinished handover.
	freezes map[kv.RangeID]*lockFreeze

	tenantsMutex sync.RWMutex
	// tenants holds the recently used databases by prefix.
	tenants map[string]*tenant

	backlog nodeBacklog
	// lockSize is the memory of all lock tables.
	lockSize atomic.Int64
	// diskLevels is nil while all are DiskAmple.
	diskLevels atomic.Pointer[map[kv.NodeID]DiskLevel]
	// maxHistorySize is nil before SetMaxHistorySize.
	maxHistorySize atomic.Pointer[int64]

	tasks         taskQueue
	throttles     throttleList
	tails         tailTable
	streams       streamTable
	requestMemory requestMemory
}

// NewServer returns a server that leads no range yet.
func NewServer(config Config) (*Server, error) {
	config.Settings = cmp.Or(config.Settings, clusterconfig.NewCache(clusterconfig.MakeInitialSettings(clusterconfig.LatestVersion)))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.HistoryRetention = cmp.Or(config.HistoryRetention, DefaultHistoryRetention)
	config.MaxBacklogSize = cmp.Or(config.MaxBacklogSize, DefaultMaxBacklogSize)
	config.RequestMemorySize = cmp.Or(config.RequestMemorySize, 256<<20)
	if config.Random == nil {
		config.Random = rand.Uint64
	}
	history, err := mvcc.OpenHistory(config.Engine, config.Clock)
	if err != nil {
		return nil, err
	}
	server := &Server{config: config, history: history, cache: mvcc.NewCache(cmp.Or(config.RowCacheSize, 256<<20)), tenants: map[string]*tenant{}}
	server.freezes, server.backlog.sizes = map[kv.RangeID]*lockFreeze{}, map[*view]int{}
	server.tails.views = map[*view]bool{}
	server.scanCache = mvcc.NewScanCache(cmp.Or(config.ScanCacheSize, 256<<20))
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.workers = workerpool.New(server.ctx.Done())
	config.Clock.AfterFunc(maintenanceInterval, server.maintain)
	return server, nil
}

// Close stops background work, and returns once the engine is no longer in use.
func (s *Server) Close() {
	s.cancel()
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	s.isClosed = true
	s.cache.Close()
}

// useEngine calls use unless the server is closed, and reports whether it did. Calls must not nest.
func (s *Server) useEngine(use func()) bool {
	// A use that waited for Close could hold the scheduler slot that another use needs to end.
	if !s.closeMutex.TryRLock() {
		return false
	}
	defer s.closeMutex.RUnlock()
	if !s.isClosed {
		use()
	}
	return !s.isClosed
}

// Handle implements kv.Handler.
func (s *Server) Handle(clusterKey, request []byte, responder kv.Responder) {
	s.handleOperation(&operation{server: s, clusterKey: clusterKey, responder: responder}, request)
}

// HandleUploaderRequest is Handle for this node's uploader. Its reads of the change log and of the backup's index run on the caller's
// goroutine, outside the scheduler's slots. They are a small part of the work of the admitted writes, so they cannot crowd out the tenants.
func (s *Server) HandleUploaderRequest(clusterKey, request []byte, responder kv.Responder) {
	s.handleOperation(&operation{server: s, clusterKey: clusterKey, responder: responder, isFromUploader: true}, request)
}

func (s *Server) handleOperation(op *operation, request []byte) {
	clusterKey, responder := op.clusterKey, op.responder
	err := panics.Catch(func() error { return op.request.Decode(request) })
	prefix := keys.GetDatabasePrefix(clusterKey)
	list, isList := op.request.Body.(*message.List)
	switch {
	case err != nil:
		responder.Reply(encodeFailure(err), false)
	case op.request.GetType() == message.TypeCheckStreams:
		if err := panics.Run(func() { s.checkStreams(clusterKey, op.request.Body.(*message.CheckStreams), responder) }); err != nil {
			responder.Reply(encodeFailure(err), false)
		}
	case isList:
		s.config.Scheduler.Submit(&s.backgroundShare, func() {
			if err := panics.Run(func() { op.listDatabases(list) }); err != nil {
				responder.Reply(encodeFailure(err), false)
			}
		})
	case prefix == nil || s.findLeader(clusterKey) == nil:
		responder.Redirect()
	default:
		op.tenant, op.arrivedAt = s.acquireTenant(prefix), s.config.Clock.Now()
		if refusal := op.reserveMemory(len(request)); refusal != nil {
			op.sendResponse(refusal)
		} else {
			op.start()
		}
	}
}

// findLeader returns this node's leadership of clusterKey, or nil.
func (s *Server) findLeader(clusterKey []byte) *leader {
	s.leadersMutex.RLock()
	defer s.leadersMutex.RUnlock()
	index, isFound := slices.BinarySearchFunc(s.leaders, clusterKey, compareLeaderStart)
	if !isFound {
		index--
	}
	if index < 0 || !s.leaders[index].span.Contains(clusterKey) {
		return nil
	}
	return s.leaders[index]
}

// IsLeader reports whether this node leads the range of clusterKey.
func (s *Server) IsLeader(clusterKey []byte) bool { return s.findLeader(clusterKey) != nil }

func compareLeaderStart(candidate *leader, clusterKey []byte) int {
	return bytes.Compare(candidate.span.Start, clusterKey)
}

func (s *Server) listLeaders() []*leader {
	s.leadersMutex.RLock()
	defer s.leadersMutex.RUnlock()
	return slices.Clone(s.leaders)
}

// findLeaderByID returns this node's leadership of a range, or nil.
func (s *Server) findLeaderByID(rangeID kv.RangeID) *leader {
	for _, candidate := range s.listLeaders() {
		if candidate.rangeID == rangeID {
			return candidate
		}
	}
	return nil
}

// StartLeadership implements replica.Application.
func (s *Server) StartLeadership(leadership replica.Leadership, state []byte) {
	s.ObserveState(state)
	started := newLeader(s, leadership, mvcc.DecodeWatermarks(state))
	s.leadersMutex.Lock()
	started.freeze = cmp.Or(s.freezes[started.rangeID], new(lockFreeze))
	index, _ := slices.BinarySearchFunc(s.leaders, started.span.Start, compareLeaderStart)
	s.leaders = slices.Insert(s.leaders, index, started)
	s.leadersMutex.Unlock()
	s.scheduleSearch(started, searchAtStart, 0)
	if s.config.Backup != nil {
		s.config.Backup.ObserveLeadership(started.span)
	}
}

// StopLeadership implements replica.Application.
func (s *Server) StopLeadership(leadership replica.Leadership) {
	s.leadersMutex.Lock()
	defer s.leadersMutex.Unlock()
	index, isFound := slices.BinarySearchFunc(s.leaders, leadership.GetDescriptor().Span.Start, compareLeaderStart)
	if isFound && s.leaders[index].leadership == leadership {
		s.leaders[index].isStopped.Store(true)
		s.backlog.removeLeader(s.leaders[index])
		s.leaders = slices.Delete(s.leaders, index, index+1)
	}
}

// ObserveState implements replica.Application.
func (s *Server) ObserveState(state []byte) { s.history.Observe(mvcc.DecodeMaxVersion(state)) }

// GetVersionClock returns the version that a write would get now.
func (s *Server) GetVersionClock() kv.Version { return s.history.Now() }

// ObserveVersionClock advances the version clock to another node's. A node that lagged would write into epochs that the
// others are about to drop.
func (s *Server) ObserveVersionClock(version kv.Version) { s.history.Observe(version) }

func (s *Server) getExpiredVersion() kv.Version {
	return s.history.GetExpiredVersion(s.config.HistoryRetention)
}

// MergeStates implements replica.Application.
func (*Server) MergeStates(left, right []byte) []byte {
	merged := mvcc.DecodeWatermarks(left)
	merged.Merge(mvcc.DecodeWatermarks(right))
	return merged.Encode()
}

// GetHistoryFloor implements replica.Application.
func (s *Server) GetHistoryFloor() uint64 { return uint64(s.history.GetFloor()) }

// RaiseHistoryFloor implements replica.Application.
func (s *Server) RaiseHistoryFloor(floor uint64) {
	if err := s.history.RaiseFloor(uint32(floor)); err != nil {
		s.config.Logger.Error("cannot store the history floor", "floor", floor, "error", err)
	}
}
