// Package querynode assembles a stateless query node: SQL engine, client protocols and admin API.
package querynode

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/admin"
	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sqlhttp"
	"github.com/baltra/baltradb/internal/tenant"
)

// Config configures a query node.
type Config struct {
	// SQLAddress serves the PostgreSQL protocol.
	SQLAddress string
	// SQLAdvertiseAddress appears in connection URIs; empty means SQLAddress.
	SQLAdvertiseAddress string
	// HTTPAddress serves the Neon endpoints.
	HTTPAddress string
	// AdminAddress serves the admin API and metrics; empty means HTTPAddress.
	AdminAddress  string
	FailureDomain string
	// QueryMemoryLimit bounds the memory of all running queries, in bytes.
	QueryMemoryLimit int64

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
	config.Logger.Info("connecting to the cluster", "join", config.Control.JoinAddresses)
	controlClient, err := control.Connect(ctx, config.Control)
	if err != nil {
		return err
	}
	defer controlClient.Close()

	identity, registry := controlClient.GetIdentity(), process.NewRegistry()
	cluster := kvclient.New(kvclient.Config{Sender: controlClient.GetSender(), HashKey: identity.HashKey})
	engine := sql.NewEngine(sql.Options{
		Cluster:       cluster,
		Authenticator: tenant.NewAuthenticator([]byte(identity.AdminToken), config.Tenants),
		Logger:        config.Logger,
		Registerer:    registry,
		MemoryLimit:   config.QueryMemoryLimit,
	})
	defer engine.Close()
	sqlServer := pgwire.NewServer(pgwire.Options{
		Engine: engine, TLSConfig: config.Security.TLSConfig, AllowPlaintext: config.Security.AllowsPlaintext, Logger: config.Logger,
	})

	muxes := map[string]*http.ServeMux{config.HTTPAddress: http.NewServeMux()}
	neonHandler := sqlhttp.NewHandler(engine, sqlServer)
	muxes[config.HTTPAddress].Handle("/sql", neonHandler)
	muxes[config.HTTPAddress].Handle("/v2", neonHandler)
	adminAddress := cmp.Or(config.AdminAddress, config.HTTPAddress)
	if adminAddress != config.HTTPAddress {
		muxes[adminAddress] = http.NewServeMux()
	}
	advertiseAddress := cmp.Or(config.SQLAdvertiseAddress, config.SQLAddress)
	admin.RegisterMonitoring(muxes[adminAddress], registry, func() string { return identity.AdminToken })
	admin.RegisterAPI(muxes[adminAddress], admin.Config{
		Tenants:        tenant.NewService(cluster, config.Tenants),
		Control:        controlClient,
		ListStatements: func(name string) []adminapi.Statement { return listStatements(engine, name) },
		SQLAddress:     advertiseAddress,
		RequiresTLS:    config.Security.TLSConfig != nil,
	})

	controlClient.AnnounceQueryNode(config.SQLAddress, config.FailureDomain)
	return serve(ctx, config, sqlServer, muxes)
}

func listStatements(engine *sql.Engine, name string) []adminapi.Statement {
	statements := []adminapi.Statement{}
	for _, usage := range engine.ListExpensiveStatements(name) {
		statements = append(statements, adminapi.Statement{Text: usage.Text, ExecutionCount: usage.ExecutionCount, RequestUnits: usage.RequestUnits})
	}
	return statements
}

// serve runs the SQL server, and one HTTP server per address in muxes, until ctx ends or one of them fails.
func serve(ctx context.Context, config Config, sqlServer *pgwire.Server, muxes map[string]*http.ServeMux) error {
	// The SQL port opens first, so that a successful health check covers it.
	listener, err := net.Listen("tcp", config.SQLAddress)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return sqlServer.Serve(listener) })
	for address, mux := range muxes {
		group.Go(func() error {
			return config.Security.ServeHTTP(ctx, address, admin.ReportUnknownRoutes(mux), config.Logger)
		})
	}
	config.Logger.Info("serving", "sql_address", config.SQLAddress, "http_address", config.HTTPAddress)

	<-ctx.Done()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), process.ShutdownTimeout)
	defer cancel()
	if err := sqlServer.Shutdown(shutdownContext); err != nil {
		config.Logger.Warn("closed SQL connections that were still busy", "error", err)
	}
	return group.Wait()
}
