package sqltest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/peer"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

// Password is the password of every database that a Node creates.
const Password = "sqltest"

// Node is an in-process query node on a loopback port. It stops when the test ends.
type Node struct {
	Cluster *storagetest.Cluster
	Engine  *sql.Engine
	Server  *pgwire.Server
	Address string
	t       testing.TB
}

// StartNode starts a query node on a new cluster.
func StartNode(t testing.TB) *Node {
	return StartNodeWithOptions(t, storagetest.NewCluster(t), sql.Options{}, pgwire.Options{})
}

// StartNodeWithOptions starts a query node of cluster. It fills in the required options.
func StartNodeWithOptions(t testing.TB, cluster *storagetest.Cluster, engineOptions sql.Options, serverOptions pgwire.Options) *Node {
	if engineOptions.Cluster == nil {
		engineOptions.Cluster = cluster
	}
	engineOptions.Authenticator = tenant.NewAuthenticator([]byte("secret"), tenant.Options{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	engineOptions.NodeAddress = listener.Addr().String()
	engineOptions.Peers = joinPeers(t, cluster, engineOptions.NodeAddress)
	serverOptions.Engine = sql.NewEngine(engineOptions)
	node := &Node{
		Cluster: cluster, Engine: serverOptions.Engine, Server: pgwire.NewServer(serverOptions),
		Address: listener.Addr().String(), t: t,
	}
	served := make(chan error, 1)
	go func() { served <- node.Server.Serve(listener) }()
	t.Cleanup(func() {
		// The test's context is already canceled, so this interrupts every connection.
		_ = node.Server.Shutdown(t.Context())
		require.NoError(t, <-served)
		node.Engine.Close()
	})
	if engineOptions.MemoryLimit != 0 {
		// The watchdog measures a statement's heap growth from the last collection, which must include the in-process cluster.
		runtime.GC()
	}
	return node
}

// peerAddresses holds the addresses of the query nodes of each cluster.
var (
	peerMutex     sync.Mutex
	peerAddresses = map[*storagetest.Cluster][]string{}
)

// joinPeers lists a query node among those of cluster until the test ends.
func joinPeers(t testing.TB, cluster *storagetest.Cluster, address string) *peer.Network {
	peerMutex.Lock()
	defer peerMutex.Unlock()
	peerAddresses[cluster] = append(peerAddresses[cluster], address)
	network := peer.NewNetwork(peer.Config{Secret: []byte("secret"), ListAddresses: func(context.Context) ([]string, error) {
		peerMutex.Lock()
		defer peerMutex.Unlock()
		return slices.Clone(peerAddresses[cluster]), nil
	}})
	t.Cleanup(func() {
		network.Close()
		peerMutex.Lock()
		defer peerMutex.Unlock()
		delete(peerAddresses, cluster)
	})
	return network
}

// CreateDatabase creates a database that is never throttled, and returns its URL.
func (n *Node) CreateDatabase(name string) string {
	return n.CreateDatabaseWithBudget(name, storagetest.UnlimitedBudget)
}

// CreateDatabaseWithBudget creates a database and returns its URL.
func (n *Node) CreateDatabaseWithBudget(name string, budget admission.Budget) string {
	verifier, err := tenant.MakeVerifier(Password, tenant.DefaultIterationCount)
	require.NoError(n.t, err)
	_, err = n.Cluster.CreateDatabase(n.t.Context(), name, verifier, budget)
	require.NoError(n.t, err)
	return n.GetURL(name)
}

// CreateCollatedDatabase is CreateDatabase with the given default collation.
func (n *Node) CreateCollatedDatabase(name string, order collation.Order) string {
	budget := storagetest.UnlimitedBudget
	_, _, err := tenant.NewService(n.Cluster, tenant.Options{MakeInitialRecord: catalog.MakeInitialRecord}).CreateDatabase(n.t.Context(), name, tenant.Settings{
		Password: new(Password), RUPerSecond: &budget.RUPerSecond, BurstRU: &budget.BurstRU, MaxStorageSize: new(int64(1 << 60)), Collation: collation.Locales[order],
	})
	require.NoError(n.t, err)
	return n.GetURL(name)
}

// ListExpensiveStatements returns the statements of the database that has the name now.
func (n *Node) ListExpensiveStatements(name string) []sql.StatementUsage {
	info, err := n.Cluster.GetDatabase(n.t.Context(), name)
	require.NoError(n.t, err)
	return n.Engine.ListExpensiveStatements(name, info.Header.Incarnation)
}

// GetURL returns the URL of a database on this node.
func (n *Node) GetURL(name string) string {
	return fmt.Sprintf("postgres://%s:%s@%s/%[1]s?sslmode=disable", name, Password, n.Address)
}

// Connection is a client connection whose methods fail the test on an unexpected outcome.
type Connection struct {
	*pgconn.PgConn
	t testing.TB
}

// Connect returns a connection that is closed when the test ends.
func Connect(t testing.TB, url string) *Connection {
	connection, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return &Connection{connection, t}
}

// Run executes a simple query, and returns the first value of its last result, if there is one.
func (c *Connection) Run(text string) string {
	c.t.Helper()
	results, err := c.Exec(c.t.Context(), text).ReadAll()
	require.NoError(c.t, err, text)
	if len(results) == 0 || len(results[len(results)-1].Rows) == 0 {
		return ""
	}
	return string(results[len(results)-1].Rows[0][0])
}

// TryRun executes a simple query, and returns GetCode of its outcome.
func (c *Connection) TryRun(text string) string { return GetCode(c.Exec(c.t.Context(), text).Close()) }

// GetCode returns the SQLSTATE of a server's error, the text of any other error, and "" for nil.
func GetCode(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code
	} else if err != nil {
		return err.Error()
	}
	return ""
}
