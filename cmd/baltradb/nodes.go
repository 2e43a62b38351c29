package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/querynode"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/storage"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/internal/storagenode"
	"github.com/baltra/baltradb/internal/tenant"
)

type storageCommand struct {
	DataDir       string `required:"" type:"path" placeholder:"DIR" help:"Directory of this node's data."`
	Listen        string `required:"" placeholder:"ADDR" help:"TCP and UDP address for other nodes."`
	Advertise     string `placeholder:"ADDR" help:"Address at which other nodes reach this one. Default: --listen, with the address that routes to --join in place of a wildcard."`
	MetricsListen string `placeholder:"ADDR" help:"HTTP address for /metrics, /healthz and profiling. Default: none."`
	AcceptOldDisk bool   `help:"For one start: serves from a copied data directory without waiting for its peers. A copy that is known to be old only offers its replicas to range recover. Commits that only those peers have are lost."`
	nodeFlags
	BackupBacklogLimit byteSize       `group:"Backup" placeholder:"SIZE" help:"Changes that the backup may lack before the heaviest writers of this node wait. Default: 256MiB."`
	Placement          placementFlags `embed:"" group:"Placement"`
}

func (c *storageCommand) Run(signalContext context.Context) error {
	logger, registry := c.makeLogger(), process.NewRegistry()
	security, err := c.loadSecurity(logger)
	if err != nil {
		return err
	}
	if err := c.Backup.checkIsExplicit(c.Listen); err != nil {
		return err
	}
	backupConfig, err := c.Backup.openBackup(signalContext)
	if err != nil {
		return err
	}
	// The caches are allocated outside the Go heap. A fifth is left for the program, compactions and the allocators' overhead.
	cacheSize := c.getMemorySize() / 3
	process.ConfigureRuntime(c.CPUs, c.MinimizeCPUs, process.MakeStorageHeapPolicy(c.getMemorySize()-cacheSize-c.getMemorySize()/5))

	group, ctx := errgroup.WithContext(signalContext)
	// identity is nil until the node serves.
	var identity atomic.Pointer[control.Identity]
	// checkHealth is set before identity.
	var checkHealth atomic.Pointer[func() error]
	listTokens := func() []string {
		if joined := identity.Load(); joined != nil {
			return security.ListAdminTokens(joined.AdminToken)
		}
		return nil
	}
	if c.MetricsListen != "" {
		if err := security.CheckAddress("--metrics-listen", c.MetricsListen); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", c.MetricsListen)
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		admin.RegisterMonitoring(mux, registry, listTokens, func() error { return (*checkHealth.Load())() })
		group.Go(func() error { return security.ServeHTTP(ctx, listener, mux, logger) })
	}
	err = storagenode.Run(ctx, storage.Config{
		DataDirectory:       c.DataDir,
		ListenAddress:       c.Listen,
		AdvertiseAddress:    c.Advertise,
		JoinAddresses:       c.Join,
		FailureDomain:       c.FailureDomain,
		SecretFile:          c.ClusterSecretFile,
		AcceptedSecretFiles: c.AcceptedSecretFile,
		AcceptsOldDisk:      c.AcceptOldDisk,
		CacheSize:           cacheSize,
		Backup:              backupConfig,
		BackupBacklogLimit:  int(c.BackupBacklogLimit),
		Placement:           c.Placement.makeConfig(),
		ReadProcessorTimes:  func() placement.ProcessorTimes { return placement.ReadProcessorTimes(process.GetProcessorLimit()) },
		Logger:              logger,
		Registerer:          registry,
		SetHealthCheck:      func(check func() error) { checkHealth.Store(&check) },
		OnServing:           func(_ kv.NodeID, joined control.Identity) { identity.Store(&joined) },
	})
	if ctx.Err() == nil {
		return err
	}
	return errors.Join(err, group.Wait())
}

type queryCommand struct {
	SQLListen     string          `name:"sql-listen" default:"127.0.0.1:5432" placeholder:"ADDR" help:"Address for the PostgreSQL protocol. Default: ${default}."`
	Advertise     string          `placeholder:"ADDR" help:"Address at which other query nodes reach --sql-listen. Default: that address, with the host name in place of a wildcard."`
	PublicSQLAddr string          `name:"public-sql-addr" placeholder:"ADDR" help:"Address in connection URIs, such as a load balancer's. {database} stands for the database's name. Default: --sql-listen."`
	AffinityPorts admin.PortRange `placeholder:"FIRST-LAST" help:"Give each database one of these ports in its connection URI, so that a load balancer can send it to a few nodes."`
	HTTPListen    string          `name:"http-listen" default:"127.0.0.1:5433" placeholder:"ADDR" help:"Address for the Neon endpoints, the admin API and metrics. Default: ${default}."`
	AdminListen   string          `placeholder:"ADDR" help:"Separate address for the admin API and metrics."`
	nodeFlags
	dnsFlags
	GeneratedPasswordIterations uint16         `placeholder:"N" help:"PBKDF2 iterations for generated passwords. Some drivers reject fewer than the default, 4096."`
	EventLoop                   eventloop.Mode `default:"auto" enum:"auto,always,never" help:"When to run statements in batches, which saves CPU time and adds 2 to 6 ms: auto (under load), always or never."`
	ReadCache                   readcache.Mode `default:"auto" enum:"auto,always,never" help:"Which small databases to copy into memory: auto (those whose reads repay it), always (every one that is read, for tests) or never."`
	DisableRowBatching          bool           `hidden:"" help:"Commit each update of a contended row by itself, to measure what batching gains."`
}

func (c *queryCommand) Run(ctx context.Context) error {
	if err := c.checkDNSFlags(); err != nil {
		return err
	}
	logger := c.makeLogger()
	security, err := c.loadSecurity(logger)
	if err != nil {
		return err
	}
	backupConfig, err := c.Backup.openBackup(ctx)
	if err != nil {
		return err
	}
	// The rest is for the program's code, the parser's C heap, and allocations that the watchdog has yet to end.
	process.ConfigureRuntime(c.CPUs, c.MinimizeCPUs, process.MakeQueryHeapPolicy(c.getMemorySize()/4*3))
	process.ReserveDescriptors()
	eventloop.SetMode(c.EventLoop)
	return querynode.Run(ctx, querynode.Config{
		SQLAddress:         c.SQLListen,
		AdvertiseAddress:   c.Advertise,
		PublicSQLAddress:   c.PublicSQLAddr,
		AffinityPorts:      c.AffinityPorts,
		PublicIPs:          c.PublicIP,
		DNS:                querynode.DNSConfig{Address: c.DNSListen, Zone: c.DNSZone, NameServers: c.DNSNameServers},
		DisableRowBatching: c.DisableRowBatching,
		HTTPAddress:        c.HTTPListen,
		AdminAddress:       c.AdminListen,
		FailureDomain:      c.FailureDomain,
		// The rest is for caches, connections and garbage.
		QueryMemoryLimit: c.getMemorySize() / 2,
		ReadCacheSize:    c.getMemorySize() / 12,
		ReadCacheMode:    c.ReadCache,
		Backup:           backupConfig,
		Control:          c.makeControlConfig(logger),
		Security:         security,
		Tenants:          tenant.Options{GeneratedPasswordIterationCount: int(c.GeneratedPasswordIterations)},
		Logger:           logger,
	})
}

type initCommand struct {
	joinFlags
	outputFlags
	Timeout time.Duration `default:"1m" help:"How long to wait for the storage nodes."`
	Show    bool          `help:"Initialize nothing, and print the ID and admin token of the existing cluster."`
}

func (c *initCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("the nodes at %v did not answer within %v", c.Join, c.Timeout))
	defer cancel()
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	getIdentity := control.InitializeCluster
	if c.Show {
		getIdentity = control.FetchIdentity
	}
	identity, err := getIdentity(ctx, c.makeControlConfig(logger))
	if err != nil {
		return err
	}
	return c.printResult(
		map[string]string{"cluster_id": identity.ClusterID, "admin_token": identity.AdminToken},
		[][]any{{"cluster ID", identity.ClusterID}, {"admin token", identity.AdminToken}},
	)
}
