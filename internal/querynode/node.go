// Package querynode assembles a stateless query node: SQL engine, client protocols and admin API.
package querynode

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin"
	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/peer"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlhttp"
	"github.com/baltra/baltradb/internal/steering"
	"github.com/baltra/baltradb/internal/tenant"
)

// Config configures a query node.
type Config struct {
	// SQLAddress serves the PostgreSQL protocol.
	SQLAddress string
	// AdvertiseAddress is where other query nodes reach SQLAddress, for their requests to each other. Empty means SQLAddress,
	// with the host name in place of a wildcard.
	AdvertiseAddress string
	// PublicSQLAddress appears in connection URIs; empty means SQLAddress.
	PublicSQLAddress string
	// AffinityPorts is admin.Config.AffinityPorts.
	AffinityPorts admin.PortRange
	// PublicIPs appear in DNS answers; empty means those of the host of AdvertiseAddress.
	PublicIPs []netip.Addr
	DNS       DNSConfig
	// HTTPAddress serves the Neon endpoints.
	HTTPAddress string
	// AdminAddress serves the admin API and metrics; empty means HTTPAddress.
	AdminAddress  string
	FailureDomain string
	// QueryMemoryLimit bounds the memory of all running queries, in bytes.
	QueryMemoryLimit int64
	// ReadCacheMode defaults to readcache.ModeAuto. ReadCacheSize is in bytes; zero caches nothing.
	ReadCacheMode readcache.Mode
	ReadCacheSize int64
	// DisableRowBatching is sql.Options.DisableRowBatching.
	DisableRowBatching bool

	// Backup has the store and the window of the command line. If the cluster has no store, the node refuses snapshots and past states.
	Backup backup.Config
	// Control.Network opens all of the node's sockets.
	Control  control.Config
	Security process.Security
	Tenants  tenant.Options
	Logger   *slog.Logger
}

func (c Config) checkAddresses() error {
	return cmp.Or(
		c.Security.CheckAddress("--sql-listen", c.SQLAddress),
		c.Security.CheckAddress("--http-listen", c.HTTPAddress),
		c.Security.CheckAddress("--admin-listen", cmp.Or(c.AdminAddress, c.HTTPAddress)),
	)
}

// Run waits until the cluster is initialized, serves until ctx ends, and then drains its connections.
func Run(ctx context.Context, config Config) error {
	if err := config.checkAddresses(); err != nil {
		return err
	}
	config.Control.Network = cmp.Or(config.Control.Network, network.System)
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, process.ReplaceWildcardHost(config.SQLAddress, hostName))
	config.Logger.Info("connecting to the cluster", "join", config.Control.JoinAddresses)
	controlClient, err := control.Connect(ctx, config.Control)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer controlClient.Close()
	credentials, err := rpc.LoadCredentials(config.Control.SecretFile, config.Control.AcceptedSecretFiles...)
	if err != nil {
		return err
	}
	clusterStore := backup.ConnectClusterStore(config.Backup, controlClient)
	if err := clusterStore.CheckFlags(); err != nil {
		config.Logger.Error("a flag differs from the cluster's backup setting", "error", err)
	}
	n := newNode(ctx, config, controlClient, clusterStore, credentials)
	defer n.peers.Close()
	defer n.engine.Close()
	return n.serve(ctx)
}

type node struct {
	clusterStore *backup.ClusterStore
	config       Config
	control      *control.Client
	cluster      kv.Cluster
	registry     *prometheus.Registry
	peers        *peer.Network
	engine       *sql.Engine
	sqlServer    *pgwire.Server
	neonHandler  *sqlhttp.Handler
	health       *healthState
	tenants      *tenant.Service
	loads        steering.LoadMeter
}

func newNode(ctx context.Context, config Config, controlClient *control.Client, clusterStore *backup.ClusterStore, credentials *rpc.Credentials) *node {
	identity, registry := controlClient.GetIdentity(), process.NewRegistry()
	registerEventLoopGauge(registry)
	registry.MustRegister(prometheus.CollectorFunc(controlClient.GetSettingsCache().CollectMetrics))
	health := &healthState{ctx: ctx}
	sender := newTimedSender(controlClient.GetSender(), registry, health)
	cache := newReadCache(ctx, config, controlClient.GetSender(), registry)
	client := kvclient.New(kvclient.Config{
		Sender: sender, HashKey: identity.HashKey, Runtime: eventloop.Runtime, OpenCache: cache.OpenDatabase, Settings: controlClient.GetSettingsCache(),
		FetchSettings: controlClient.FetchSettings, Rounds: eventloop.ProcessRounds,
	})
	history := config.Backup
	history.Store, history.Client, history.Logger = clusterStore.MakeDeferredStore(catalog.SelectUnusedSpans), client, config.Logger
	history.SaveReplicaVersions = controlClient.SaveReplicaVersions
	health.sendProbe = func(ctx context.Context) { _, _, _, _ = client.OpenDatabase(ctx, strings.ToLower(rand.Text()), 0) }
	n := &node{
		config:       config,
		clusterStore: clusterStore,
		control:      controlClient,
		cluster:      client,
		registry:     registry,
		health:       health,
	}
	config.Tenants.History, config.Tenants.CheckHistory = backup.NewReader(history), n.checkHistory
	config.Tenants.ClusterSettings, config.Tenants.DecodeRoleName = controlClient.GetSettingsCache(), catalog.DecodeRoleName
	config.Tenants.MakeInitialRecord = catalog.MakeInitialRecord
	n.tenants = tenant.NewService(client, config.Tenants)
	n.peers = peer.NewNetwork(peer.Config{
		MaxVersion:    config.Control.MaxVersion,
		ListAddresses: n.listPeers, Secret: []byte(identity.AdminToken), Credentials: credentials, Logger: config.Logger,
		Network: config.Control.Network,
	})
	n.engine = sql.NewEngine(sql.Options{
		Cluster:            n.cluster,
		ClusterSettings:    controlClient.GetSettingsCache(),
		Authenticator:      tenant.NewAuthenticator([]byte(identity.AdminToken), config.Tenants),
		Logger:             config.Logger,
		Registerer:         n.registry,
		Peers:              n.peers,
		Loads:              &n.loads,
		NodeAddress:        config.AdvertiseAddress,
		MemoryLimit:        config.QueryMemoryLimit,
		DisableRowBatching: config.DisableRowBatching,
		TrustedProxies:     config.Security.TrustedProxies,
		TLSConfig:          config.Security.TLSConfig,
	})
	n.sqlServer = pgwire.NewServer(pgwire.Options{
		Engine:         n.engine,
		TLSConfig:      config.Security.TLSConfig,
		Network:        config.Control.Network,
		AllowPlaintext: config.Security.AllowsPlaintext,
		Logger:         config.Logger,
	})
	n.neonHandler = sqlhttp.NewHandler(n.engine, n.sqlServer)
	return n
}

// makeMuxes returns the routes of each HTTP address.
func (n *node) makeMuxes() map[string]*http.ServeMux {
	clientMux := http.NewServeMux()
	clientMux.Handle("/sql", n.neonHandler)
	clientMux.Handle("/v2", n.neonHandler)

	listTokens := func() []string { return n.config.Security.ListAdminTokens(n.control.GetIdentity().AdminToken) }
	adminAddress, adminMux := cmp.Or(n.config.AdminAddress, n.config.HTTPAddress), clientMux
	if adminAddress != n.config.HTTPAddress {
		adminMux = http.NewServeMux()
		admin.RegisterHealthCheck(clientMux, listTokens, n.health.checkHealth)
	}
	admin.RegisterMonitoring(adminMux, n.registry, listTokens, n.health.checkHealth)
	admin.RegisterAPI(adminMux, admin.Config{
		Tenants:        n.tenants,
		Control:        n.control,
		BackupStore:    n.clusterStore,
		ListTokens:     listTokens,
		ListStatements: n.listStatements,
		CheckIndexes:   n.checkIndexes,
		EndSessions:    n.engine.EndSessions,
		SQLAddress:     cmp.Or(n.config.PublicSQLAddress, n.config.SQLAddress),
		AffinityPorts:  n.config.AffinityPorts,
		RequiresTLS:    n.config.Security.TLSConfig != nil,
	})
	return map[string]*http.ServeMux{n.config.HTTPAddress: clientMux, adminAddress: adminMux}
}

func (n *node) listStatements(name string, incarnation kv.Version) []adminapi.Statement {
	statements := []adminapi.Statement{}
	for _, usage := range n.engine.ListExpensiveStatements(name, incarnation) {
		statements = append(statements, adminapi.Statement{Text: usage.Text, ExecutionCount: usage.ExecutionCount, RequestUnits: usage.RequestUnits})
	}
	return statements
}

func (n *node) listPeers(ctx context.Context) (addresses []string, err error) {
	members, err := n.control.ListNodes(ctx)
	for _, member := range members {
		if member.Role == adminapi.QueryRole && member.IsLive {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses, err
}

// serve runs the SQL and HTTP servers until ctx ends or one of them fails.
func (n *node) serve(ctx context.Context) error {
	config := n.config
	// All ports open before any is served, so that a successful health check covers them.
	listener, err := config.Control.Network.Listen(config.SQLAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	servers := map[net.Listener]*http.Server{}
	for address, mux := range n.makeMuxes() {
		httpListener, err := config.Control.Network.Listen(address)
		if err != nil {
			return err
		}
		defer httpListener.Close()
		server := config.Security.NewHTTPServer(admin.ReportUnknownRoutes(mux), config.Logger)
		if address == config.HTTPAddress {
			n.engine.GetIngress().ConfigureHTTPServer(server)
			httpListener = n.engine.GetIngress().PaceListener(httpListener)
		}
		servers[httpListener] = server
	}
	nameServer, err := n.openNameServer()
	if err != nil {
		return err
	}
	n.control.AnnounceQueryNode(config.AdvertiseAddress, config.FailureDomain)
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		n.health.leaveBalancer()
		stopServing()
	})()
	group, ctx := errgroup.WithContext(serveContext)
	group.Go(func() error { return n.followRequiredVersion(ctx) })
	go n.tenants.FollowDefaultBudget(ctx)
	n.serveHealthReports(ctx)
	if nameServer != nil {
		group.Go(func() error { return nameServer.serve(ctx) })
	}
	group.Go(func() error { return n.sqlServer.Serve(listener) })
	var runningServers sync.WaitGroup
	for httpListener, server := range servers {
		runningServers.Add(1)
		group.Go(func() error {
			defer runningServers.Done()
			return process.RunHTTPServer(ctx, server, httpListener)
		})
	}
	config.Logger.Info("serving", "sql_address", config.SQLAddress, "http_address", config.HTTPAddress)

	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), process.ShutdownTimeout)
	defer cancel()
	group.Go(func() error {
		if err := n.engine.DrainForwarded(shutdownContext); err != nil {
			config.Logger.Warn("abandoned statements of other query nodes that were still running", "error", err)
		}
		return nil
	})
	group.Go(func() error {
		n.neonHandler.StartDraining()
		runningServers.Wait()
		n.neonHandler.Shutdown(shutdownContext)
		return nil
	})
	if err := n.sqlServer.Shutdown(shutdownContext); err != nil {
		config.Logger.Warn("closed SQL connections that were still busy", "error", err)
	}
	return group.Wait()
}
