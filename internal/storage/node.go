package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/internal/storage/raftlog"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// handoverTimeout bounds the leadership transfers of a graceful shutdown.
	handoverTimeout      = 5 * time.Second
	handoverPollInterval = 10 * time.Millisecond
)

// errDiskFailure marks the failures after which closing the store could block forever.
var errDiskFailure = errors.New("node is out of service")

// Run runs a storage node. Once ctx is done, it hands its leaderships over and returns nil. If the disk fails, it
// returns an error without closing the data directory, and the process should exit.
func Run(ctx context.Context, config Config) error {
	config, err := config.applyDefaults()
	if err != nil {
		return err
	}
	credentials, err := rpc.LoadCredentials(config.SecretFile, config.AcceptedSecretFiles...)
	if err != nil {
		return err
	}
	metrics, err := newMetrics(config.Registerer)
	if err != nil {
		return err
	}
	for {
		current := &node{config: config, logger: config.Logger, credentials: credentials, metrics: metrics, failures: make(chan error, 1)}
		err := current.run(ctx)
		if errors.Is(err, engine.ErrCorrupt) || errors.Is(err, raftlog.ErrCorrupt) {
			return fmt.Errorf("%w; put the damaged or missing files back, or move %s away so that the node joins under a new ID",
				err, filepath.Join(config.DataDirectory, storeDirectoryName))
		}
		if errors.Is(err, errFirstBackupStore) {
			config.Logger.Info("reopening the data directory to start the backup")
			continue
		}
		if errors.Is(err, engine.ErrTableReplaced) {
			config.Logger.Warn("reopening the data directory; peers then replace the quarantined replicas", "error", err)
			continue
		}
		if errors.Is(err, replica.ErrRecoveredOldDisk) {
			config.Logger.Warn("restarting to serve only the recovered ranges; empty the data directory once they have moved to other nodes", "error", err)
			continue
		} else if !errors.Is(err, replica.ErrStaleDisk) && !errors.Is(err, rpc.ErrNodeLost) {
			return err
		}
		path, renameError := setStoreAside(config.FS, config.DataDirectory)
		if renameError != nil {
			return errors.Join(err, renameError)
		}
		config.Logger.Warn("rejoining under a new node ID; delete the old copy when it is no longer needed", "error", err, "path", path)
	}
}

// node is the process's lifetime under one node ID.
type node struct {
	config      Config
	logger      *slog.Logger
	credentials *rpc.Credentials
	metrics     *metrics
	// failures receives the store's reason for going out of service.
	failures chan error
	// workContext is canceled when the node has handed over.
	workContext context.Context

	engine   *engine.Engine
	endpoint *rpc.Endpoint
	mux      *control.Mux
	bound    *net.TCPAddr
	address  string

	recordMutex    sync.Mutex
	record         nodeRecord
	isEngineClosed bool // Guarded by recordMutex.

	// probedReplicas is the result of probeReplicas in the current obsoleteCheckInterval, or nil.
	probedReplicas atomic.Pointer[replicaGenerations]
	// fencedSpans are disjoint and in key order. updateFence derives them from record.
	fencedSpans atomic.Pointer[[]keys.Span]
	// lastActiveTime is the last time of config.Clock before which the node has no unchecked pause.
	lastActiveTime atomic.Int64
	// drainTimes holds, by kv.NodeID, the time.Time of the drain of each node that was down.
	drainTimes sync.Map
	// lastRecoveryError is recovery.Status.LastError.
	lastRecoveryError atomic.Value

	// These are set by startServing.
	id               kv.NodeID
	settings         *nodeSettings
	gossip           *membership.Gossip
	router           *routing.Router
	client           *kvclient.Client
	allocator        *allocator
	server           *concurrency.Server
	store            *replica.Store
	controller       *placement.Controller
	routeServer      *routing.Server
	storeCoordinator *backup.StoreCoordinator
	// storeWitness, uploader and collector are nil without a backup store.
	storeWitness *witness
	uploader     *backup.Uploader
	collector    *backup.Collector
	queryNodes   queryNodeList
	diskVersions *diskVersionTable
	background   sync.WaitGroup
}

func (n *node) run(ctx context.Context) (err error) {
	// The node keeps working after ctx is done, until it has handed over.
	workContext, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	n.workContext, n.mux = workContext, control.NewMux(workContext)
	n.endpoint = n.newEndpoint()
	defer func() {
		stopWork()
		err = errors.Join(err, n.close(errors.Is(err, errDiskFailure)))
	}()
	if err := n.open(); err != nil {
		return err
	}
	if err := n.acquireIdentity(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := n.startServing(workContext); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		n.transferLeaderships()
		return nil
	case <-n.watchForFirstStore(workContext):
		n.transferLeaderships()
		return errFirstBackupStore
	case <-n.endpoint.GetSupportContext().Done():
		return context.Cause(n.endpoint.GetSupportContext())
	case err := <-n.failures:
		if errors.Is(err, replica.ErrStaleDisk) || errors.Is(err, engine.ErrTableReplaced) || errors.Is(err, replica.ErrRecoveredOldDisk) {
			return err
		}
		return fmt.Errorf("%w; check the free space and the health of the disk of %s: %w", errDiskFailure, n.config.DataDirectory, err)
	}
}

func (n *node) newEndpoint() *rpc.Endpoint {
	return rpc.NewEndpoint(rpc.Config{Credentials: n.credentials, MaxVersion: n.config.MaxVersion, Logger: n.logger, Network: n.config.Network, MapAddress: n.config.MapAddress})
}

// open locks the data directory and binds the port.
func (n *node) open() (err error) {
	// The directory holds the admin token.
	directory := filepath.Join(n.config.DataDirectory, storeDirectoryName)
	if err := createDirectory(n.config.FS, directory); err != nil {
		return err
	}
	if err := replica.RemoveSnapshotsFromFullDisk(n.config.FS, directory); err != nil {
		return err
	}
	// A node creates its Raft log only after its engine holds its identity.
	_, err = n.config.FS.Stat(filepath.Join(directory, replica.LogDirectoryName))
	hasLog := err == nil
	memory := n.config.planMemory()
	if n.engine, err = engine.Open(engine.Options{
		Directory: directory, MustExist: hasLog, FS: n.config.FS, CacheBytes: memory.blockCacheSize, MemTableBytes: uint64(memory.memTableSize),
		YieldsProcessor: true, Logger: n.logger,
	}); err != nil {
		return err
	}
	if err := n.loadRecord(); err != nil {
		return err
	}
	if hasLog && n.record.NodeID == 0 {
		return fmt.Errorf("%w: %q has a Raft log, but no node ID", engine.ErrCorrupt, directory)
	}
	n.endpoint.SetIdentity(n.record.Identity.ClusterID, n.record.NodeID)
	n.endpoint.Handle(rpc.MethodNodeControl, n.mux.HandleNodeRequest)
	if n.bound, err = n.endpoint.Listen(n.config.ListenAddress); err != nil {
		return err
	}
	n.address, err = n.config.resolveAdvertiseAddress(n.bound)
	return err
}

func (n *node) startServing(ctx context.Context) (err error) {
	if err := n.loadSettings(); err != nil {
		return fmt.Errorf("cannot use %s: %w", n.config.DataDirectory, err)
	}
	if err := n.updateRecord(func(record *nodeRecord) error {
		record.StartCount++
		return nil
	}); err != nil {
		return err
	}
	record := n.getRecord()
	n.id, n.logger = record.NodeID, n.logger.With("node", record.NodeID)
	n.endpoint.SetIdentity(record.Identity.ClusterID, n.id)
	local := membership.Member{
		NodeID: n.id, Address: n.address, FailureDomain: n.config.FailureDomain, StartID: rand.Uint64(),
		StartCount: record.StartCount, StartTime: time.Now().UnixMilli(), IsDraining: record.IsDraining,
	}
	n.router = routing.NewRouter(n.endpoint, []string{n.address})
	if err := n.followBackupSetting(ctx, record.Identity.ClusterID); err != nil {
		return err
	}
	if err := n.openServer(record.Identity); err != nil {
		return err
	}
	if n.gossip, err = membership.Start(membership.Config{
		Local: local, ClusterID: record.Identity.ClusterID, Endpoint: n.endpoint, ListenAddress: n.bound,
		Credentials: n.credentials, JoinAddresses: n.config.JoinAddresses, Logger: n.logger, VersionClock: n, Settings: n.settings,
	}); err != nil {
		return err
	}
	if err := n.openStore(); err != nil {
		return err
	}
	n.routeServer = routing.NewServer(n.router, local, n)
	n.controller = placement.NewController(n.config.Placement, placement.Node{
		ID: n.id, Store: n.store, Server: n.server, Endpoint: n.endpoint, Router: n.router, Gossip: n.gossip, Logger: n.logger,
		AllocateRangeID: n.allocator.allocateRangeID, CountAction: n.metrics.countAction, SystemDatabase: n.allocator.system, Engine: n.engine,
		Settings: n.settings.Cache, ReadProcessorTimes: n.config.ReadProcessorTimes,
	}, n.mux)
	for _, nodeID := range record.RetiredNodeIDs {
		n.controller.Retire(nodeID)
	}

	n.endpoint.Handle(rpc.MethodRaft, func(request rpc.Request) { n.store.Receive(request.GetSourceNodeID(), request.Payload) })
	n.endpoint.HandleExit(n.store.ReportExit)
	n.updateFence(&record)
	n.lastActiveTime.Store(int64(n.config.Clock.Now()))
	n.store.Start()
	n.routeServer.Handle(rpc.MethodKV, stallGuard{n})
	n.routeServer.Handle(rpc.MethodRangeControl, n.mux)
	n.diskVersions, n.storeWitness = newDiskVersionTable(), n.newStoreWitness(ctx)
	n.registerProcedures()
	n.startSettings(ctx)
	n.background.Go(func() { n.runWitnessExchanges(ctx) })
	n.background.Go(func() { n.routeServer.PublishRoutes(ctx) })
	n.background.Go(func() { n.controller.Run(ctx) })
	n.background.Go(func() { n.engine.ScrubTables(ctx) })
	n.background.Go(func() { n.removeObsoleteReplicas(ctx) })
	n.background.Go(func() { n.drainReturnedNodes(ctx) })
	n.startBackup(ctx)
	n.startRecovery(ctx)
	n.metrics.setNode(n)

	n.logger.Info("storage node is serving", "address", n.address, "failure_domain", n.config.FailureDomain)
	if n.config.SetHealthCheck != nil {
		n.config.SetHealthCheck(n.checkHealth)
	}
	if n.config.OnServing != nil {
		n.config.OnServing(n.id, record.Identity)
	}
	return nil
}

func (n *node) checkHealth() error {
	if !n.store.IsServing() {
		return errors.New("the node's disk is stalled, or its peers have not verified it yet; see its log")
	} else if n.overlapsFence(keys.MakePrefixSpan(keys.SystemPrefix)) {
		return rpc.ErrNodeLost
	}
	return nil
}

func (n *node) openServer(identity control.Identity) (err error) {
	n.client = kvclient.New(kvclient.Config{Sender: n.router, HashKey: identity.HashKey, FilterDrops: n.config.FilterDrops})
	n.allocator = &allocator{system: n.client.OpenSystemDatabase()}
	memory := n.config.planMemory()
	config := concurrency.Config{
		Engine: n.engine.DB, Clock: n.config.Clock, Scheduler: admission.NewProcessScheduler(), RecoveryCounter: n.config.RecoveryCounter,
		RowCacheSize: int(memory.rowCacheSize), ScanCacheSize: int(memory.scanCacheSize), RequestMemorySize: memory.requestMemorySize,
		Settings: n.settings.Cache, Client: n.client, Backup: n.prepareBackup(identity), Logger: n.logger, IsCongested: func() bool { return n.store.IsCongested() },
		MaxBacklogSize: n.config.BackupBacklogLimit,
		IsNodeLive: func(nodeID kv.NodeID) bool {
			member, _ := n.gossip.GetView().FindMember(nodeID)
			return member.IsLive
		},
	}
	if n.config.AdjustServerConfig != nil {
		n.config.AdjustServerConfig(&config)
	}
	n.server, err = concurrency.NewServer(config)
	return err
}

func (n *node) openStore() (err error) {
	config := replica.Config{
		NodeID: n.id, Engine: n.engine, Application: n.server, Transport: raftTransport{n}, Clock: n.config.Clock, Logger: n.logger,
		GetLoad:       func() []byte { return n.controller.GetEncodedLoad() },
		Settings:      n.settings.Cache,
		OnRangeChange: func(replica.RangeStatus) { n.routeServer.NotifyRouteChange() },
		OnLogWrite:    n.metrics.recordLogWrite,
		OnSnapshot:    n.metrics.recordSnapshot,
		SampleReads:   n.engine.SampleReads,
		OnReadStall:   func() { go n.endpoint.CloseAcceptedConnections() },
		LacksMajority: n.lacksMajority,
		OnFailure:     func(err error) { n.failures <- err },

		AwaitsWitnesses:     true,
		AcceptsOldDisk:      n.config.AcceptsOldDisk,
		MaxBacklogBytes:     int(n.config.planMemory().requestMemorySize),
		MaxLogIndexBytes:    n.config.planMemory().logIndexSize,
		TryRunAfterHandlers: n.endpoint.TryRunAfterHandlers,
	}
	if n.config.AdjustStoreConfig != nil {
		n.config.AdjustStoreConfig(&config)
	}
	n.store, err = replica.Open(config)
	return err
}

// transferLeaderships lets placement move the leaderships away, as it does for any node that is not available.
func (n *node) transferLeaderships() {
	n.background.Go(func() { n.gossip.UpdateLocal(func(local *membership.Member) { local.IsStopping = true }) })
	for deadline := time.Now().Add(handoverTimeout); n.controller.HasHandovers(); time.Sleep(handoverPollInterval) {
		if time.Now().After(deadline) {
			n.logger.Warn("stopping without having handed over every leadership", "timeout", handoverTimeout)
			return
		}
		n.controller.Wake()
	}
}

// close releases whatever was opened. The work's context is done.
func (n *node) close(hasDiskFailed bool) (err error) {
	n.metrics.setNode(nil)
	if !hasDiskFailed {
		// A handler can start a background goroutine.
		n.mux.Wait()
		n.background.Wait()
	}
	if n.gossip != nil {
		err = n.gossip.Close()
	}
	n.endpoint.Close()
	if hasDiskFailed {
		return err
	}
	if n.store != nil {
		err = errors.Join(err, n.store.Close())
	}
	if n.server != nil {
		n.server.Close()
	}
	if n.engine != nil {
		// An exchange of gossip can outlast gossip.Close.
		n.recordMutex.Lock()
		n.isEngineClosed = true
		n.recordMutex.Unlock()
		// The flush saves the next start from replaying the log.
		err = errors.Join(err, n.engine.Flush(), n.engine.Close())
	}
	return err
}
