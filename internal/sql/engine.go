// Package sql runs clients' sessions on a query node: logins, the protocol's messages and cancellation. It knows no wire
// format; a Client encodes the results. A Session passes each message to these packages, each of which imports only
// later ones:
//
//	command      executes queries and utility statements, and writes their results
//	hotrow       commits concurrent updates of one row together
//	transaction  blocks, savepoints, commits, retries and replays
//	portal       prepared statements, portals and cursors
//	compiler     syntax trees and plans
//	schema       the committed catalog
//	output       the unsent output
//
// An Engine holds what sessions share: the caches of parsed queries, catalogs and plans, the CPU scheduler, and the
// state of each tenant that is in use.
package sql

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/peer"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/steering"
	"github.com/baltra/baltradb/internal/tenant"
)

const (
	defaultMemoryLimit        = 2 << 30
	defaultMaxConnectionCount = 1000
	// tenantMemoryDivisor is the node's query memory divided by one tenant's.
	tenantMemoryDivisor = 4
	maxCacheSize        = 720 << 20
)

// Options configures an Engine. Cluster and Authenticator are required.
type Options struct {
	Cluster       kv.Cluster
	Authenticator *tenant.Authenticator
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
	// ClusterSettings defaults to those of a new cluster.
	ClusterSettings *clusterconfig.Cache
	// NodeAddress is where the other query nodes reach this one's SQL port. Cancel keys carry its hash.
	NodeAddress string
	// Peers, if set, reaches the other query nodes.
	Peers *peer.Network
	// Loads, if set, learns which databases are heavy.
	Loads *steering.LoadMeter
	// MemoryLimit is the query memory of all tenants together, in bytes. One tenant can use a quarter of it. The caches
	// take up to a third as much again.
	MemoryLimit int64
	// MaxConnectionCount is the number of sessions that one database can have on this node.
	MaxConnectionCount int
	// MaxNodeConnectionCount is the number of sessions of all databases. It defaults to what fits in half of MemoryLimit.
	MaxNodeConnectionCount int
	// TrustedProxies is ingress.Config.TrustedProxies.
	TrustedProxies []netip.Prefix
	// TLSConfig is ingress.Config.TLSConfig.
	TLSConfig *tls.Config
	// DisableRowBatching commits every autocommit update of a contended row by itself. It exists to measure what
	// batching gains; see journal/hot-row-batching.md.
	DisableRowBatching bool
}

// getCacheSize returns the bytes of all caches together. The compiler has half of them.
func (o *Options) getCacheSize() int { return int(min(o.MemoryLimit/3, maxCacheSize)) }

// Engine creates sessions. It is safe for concurrent use.
type Engine struct {
	options   Options
	scheduler *admission.Scheduler
	watchdog  *admission.Watchdog
	ingress   *ingress.Controller
	metrics   *metrics
	tenants   *tenantRegistry
	sessions  sessionRegistry

	forwarding          forwardingState
	sessionlessShare    admission.Share
	throttledLoginPacer *tenant.RefusalPacer
	compilerCaches      *compiler.Caches
	catalogLoads        singleflight.Group
}

// NewEngine returns an engine for the databases of options.Cluster.
func NewEngine(options Options) *Engine {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.ClusterSettings = cmp.Or(options.ClusterSettings, clusterconfig.NewCache(clusterconfig.MakeInitialSettings(clusterconfig.LatestVersion)))
	options.MemoryLimit = cmp.Or(options.MemoryLimit, defaultMemoryLimit)
	options.MaxConnectionCount = cmp.Or(options.MaxConnectionCount, defaultMaxConnectionCount)
	options.MaxNodeConnectionCount = cmp.Or(options.MaxNodeConnectionCount, getMaxNodeConnectionCount(options.MemoryLimit))
	scheduler, memory := admission.NewProcessScheduler(), admission.NewMemoryAccount(nil, options.MemoryLimit)
	metrics := newMetrics(options.Registerer, memory)
	// A process's first parse takes 5 ms, which would be charged to a tenant and can exceed a small burst.
	_, _ = parser.Parse("SELECT a FROM t WHERE b = $1")
	interrupter, err := getInterrupter()
	if err != nil {
		options.Logger.Error("statements cannot be interrupted", "error", err)
	}
	tenants := newTenantRegistry(options, memory, metrics)
	engine := &Engine{
		options: options, scheduler: scheduler, metrics: metrics, throttledLoginPacer: tenant.NewRefusalPacer(throttledLoginRate),
		watchdog: admission.NewWatchdog(admission.WatchdogConfig{
			Scheduler: scheduler, Memory: memory, Interrupter: interrupter, CountInterrupt: metrics.interruptCount.Inc, Logger: options.Logger,
			UsesEventLoop: eventloop.IsEnabled,
		}),
		ingress: ingress.NewController(ingress.Config{
			Processors: scheduler, MaxSessionlessCount: getMaxSessionlessCount(options.MaxNodeConnectionCount), Registerer: options.Registerer,
			TrustedProxies: options.TrustedProxies, TLSConfig: options.TLSConfig, GetSpareSessionCount: tenants.getSpareSessionCount,
		}),
		tenants:        tenants,
		compilerCaches: compiler.NewCaches(options.getCacheSize()/2, metrics.parseCount, metrics.planCount),
	}
	memory.SetReclaimer((&memoryReclaimer{engine: engine, node: memory}).startReclaiming)
	engine.tenants.newBatchMeter, engine.tenants.evictPlans = engine.newBatchMeter, engine.compilerCaches.EvictPlans
	engine.tenants.evictSession = engine.sessions.evictIdleSession
	if options.Peers != nil {
		options.Peers.Handle(rpc.MethodForward, engine.handleForwardedStatement)
		options.Peers.Handle(rpc.MethodSessions, engine.handleSessionRequest)
	}
	return engine
}

// GetPeers returns Options.Peers.
func (e *Engine) GetPeers() *peer.Network { return e.options.Peers }

// Close stops the engine's background work. Its sessions must have been closed.
func (e *Engine) Close() { e.tenants.close() }
