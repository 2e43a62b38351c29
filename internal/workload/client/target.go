// Package client gives workloads a client's view of a system under test, which is a baltradb cluster or a PostgreSQL
// server: its databases, connections to them, and its CPU time.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// ErrDatabaseExists is returned by Target.CreateDatabase.
var ErrDatabaseExists = errors.New("database already exists")

// Target is a system under test. It is safe for concurrent use.
type Target interface {
	// GetName returns the product's name.
	GetName() string
	// CreateDatabase creates an empty database. A nil budget means the default; PostgreSQL ignores it.
	CreateDatabase(ctx context.Context, name string, budget *adminapi.BudgetUpdate) error
	// DeleteDatabase deletes a database if it exists.
	DeleteDatabase(ctx context.Context, name string) error
	// Connect connects and authenticates to a database that CreateDatabase created.
	Connect(ctx context.Context, name string) (*Connection, error)
	// ProbeNetwork opens and closes a connection to a SQL port, and sends nothing on it.
	ProbeNetwork(ctx context.Context) error
}

func probeNetwork(ctx context.Context, config *pgconn.Config) error {
	protocol, address := pgconn.NetworkAddress(config.Host, config.Port)
	connection, err := config.DialFunc(ctx, protocol, address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// Cluster is a baltradb cluster as a Target.
type Cluster struct {
	Admin *adminapi.Client
	// Network opens the SQL and HTTP connections. NewCluster sets it to network.System.
	Network network.Network
	// HTTPEndpoints is empty until SetHTTPURLs.
	HTTPEndpoints []HTTPEndpoint
	// configs has one template per query node.
	configs         []*pgconn.Config
	connectionCount atomic.Uint64
	steering        Steering
	affinityMap     adminapi.AffinityMap
}

// NewCluster returns the cluster whose query nodes listen on sqlAddresses. A nil tlsConfig means plaintext.
func NewCluster(admin *adminapi.Client, sqlAddresses []string, tlsConfig *tls.Config) (*Cluster, error) {
	if len(sqlAddresses) == 0 {
		return nil, errors.New("no SQL address is given")
	}
	template, err := pgconn.ParseConfig("host=127.0.0.1 sslmode=disable")
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Admin: admin, Network: network.System}
	for _, address := range sqlAddresses {
		host, portText, splitError := net.SplitHostPort(address)
		port, parseError := strconv.ParseUint(portText, 10, 16)
		if splitError != nil || parseError != nil {
			return nil, fmt.Errorf("SQL address %q is not HOST:PORT", address)
		}
		config := template.Copy()
		config.Host, config.Port = host, uint16(port)
		if tlsConfig != nil {
			config.TLSConfig = tlsConfig.Clone()
			config.TLSConfig.ServerName = host
		}
		cluster.configs = append(cluster.configs, config)
	}
	return cluster, nil
}

// SetHTTPURLs sets the base URLs of the query nodes' HTTP ports.
func (c *Cluster) SetHTTPURLs(urls []string, tlsConfig *tls.Config) {
	const maxIdleConnectionCount = 64
	httpClient := &http.Client{Transport: &http.Transport{
		DialContext: c.Network.MakeDialFunc(new(net.Dialer)), TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnectionCount,
	}}
	for _, url := range urls {
		c.HTTPEndpoints = append(c.HTTPEndpoints, HTTPEndpoint{URL: url, Client: httpClient})
	}
}

// GetName implements Target.
func (c *Cluster) GetName() string { return "baltradb" }

// CreateDatabase implements Target.
func (c *Cluster) CreateDatabase(ctx context.Context, name string, budget *adminapi.BudgetUpdate) error {
	err := c.CloneDatabase(ctx, name, budget, nil)
	if adminapi.HasStatus(err, http.StatusConflict) {
		return ErrDatabaseExists
	}
	return err
}

// CloneDatabase is adminapi.Client.CloneDatabase with the password that Connect uses.
func (c *Cluster) CloneDatabase(ctx context.Context, name string, budget *adminapi.BudgetUpdate, source *adminapi.Source) error {
	_, err := c.Admin.CloneDatabase(ctx, name, adminapi.DatabaseSettings{Password: new(c.Admin.DerivePassword(name)), Budget: budget}, source)
	return err
}

// DeleteDatabase implements Target.
func (c *Cluster) DeleteDatabase(ctx context.Context, name string) error {
	if err := c.Admin.DeleteDatabase(ctx, name); !adminapi.HasStatus(err, http.StatusNotFound) {
		return err
	}
	return nil
}

// Connect implements Target.
func (c *Cluster) Connect(ctx context.Context, name string) (*Connection, error) {
	return c.connectToEntryPoint(ctx, name, func(config pgconn.Config) (*Connection, error) { return c.connectWithTemplate(ctx, config, name) })
}

// ConnectToNode connects through the query node at nodeIndex of the SQL addresses.
func (c *Cluster) ConnectToNode(ctx context.Context, nodeIndex int, name string) (*Connection, error) {
	return c.connectWithTemplate(ctx, *c.configs[nodeIndex], name)
}

func (c *Cluster) connectWithTemplate(ctx context.Context, config pgconn.Config, name string) (*Connection, error) {
	config.Database, config.User, config.Password = name, name, c.Admin.DerivePassword(name)
	return connect(ctx, c.Network, config)
}

// ProbeNetwork implements Target.
func (c *Cluster) ProbeNetwork(ctx context.Context) error {
	return probeNetwork(ctx, c.configs[rand.IntN(len(c.configs))])
}

// PostgreSQL is a PostgreSQL server as a Target. One role owns all databases.
type PostgreSQL struct{ config *pgconn.Config }

// NewPostgreSQL returns the server at uri, whose role must be allowed to create databases.
func NewPostgreSQL(uri string) (*PostgreSQL, error) {
	config, err := pgconn.ParseConfig(uri)
	return &PostgreSQL{config: config}, err
}

// GetName implements Target.
func (p *PostgreSQL) GetName() string { return "PostgreSQL" }

// CreateDatabase implements Target.
func (p *PostgreSQL) CreateDatabase(ctx context.Context, name string, _ *adminapi.BudgetUpdate) error {
	err := RunScript(ctx, p, p.config.Database, "CREATE DATABASE "+pgx.Identifier{name}.Sanitize())
	if GetSQLState(err) == sqlstate.DuplicateDatabase {
		return ErrDatabaseExists
	}
	return err
}

// DeleteDatabase implements Target.
func (p *PostgreSQL) DeleteDatabase(ctx context.Context, name string) error {
	return RunScript(ctx, p, p.config.Database, "DROP DATABASE IF EXISTS "+pgx.Identifier{name}.Sanitize()+" WITH (FORCE)")
}

// Connect implements Target.
func (p *PostgreSQL) Connect(ctx context.Context, name string) (*Connection, error) {
	config := *p.config
	config.Database = name
	return connect(ctx, network.System, config)
}

// ProbeNetwork implements Target.
func (p *PostgreSQL) ProbeNetwork(ctx context.Context) error { return probeNetwork(ctx, p.config) }

// RunScript runs statements in one implicit transaction, on a connection of their own.
func RunScript(ctx context.Context, target Target, name, script string) error {
	connection, err := target.Connect(ctx, name)
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.Execute(script)
}
