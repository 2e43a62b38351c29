package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/workload/client"
)

// growingPools is a value of Options.Pools, and minGrowingPoolLimit the default size limit of node-postgres.
const growingPools, minGrowingPoolLimit = "growing", 10

// pooledConnection is one connection of an app's pool. It connects at its first use, and again after it was closed.
type pooledConnection struct {
	target                           client.Target
	name                             string
	usesPreparedStatements, usesHTTP bool
	// dialer, if not nil, connects in place of target.
	dialer     *client.Dialer
	connection *client.Connection
}

// use runs operation, which must end within timeout.
func (p *pooledConnection) use(ctx context.Context, timeout time.Duration, operation func(*client.Connection) error) error {
	deadline := time.Now().Add(timeout)
	if !p.isOpen() {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		connection, err := p.connect(ctx)
		if err != nil {
			return addDatabaseName(p.name, err)
		}
		p.connection, connection.UsesPreparedStatements = connection, p.usesPreparedStatements
		if p.usesHTTP {
			cluster := p.target.(*client.Cluster)
			connection.UseHTTP(cluster.HTTPEndpoints[rand.IntN(len(cluster.HTTPEndpoints))], cluster.MakeConfig(p.name), timeout)
		}
	}
	p.connection.SetDeadline(deadline)
	return addDatabaseName(p.name, operation(p.connection))
}

func (p *pooledConnection) isOpen() bool { return p.connection != nil && !p.connection.IsClosed() }

func (p *pooledConnection) connect(ctx context.Context) (*client.Connection, error) {
	if p.dialer != nil {
		return p.dialer.ConnectToEntryPoint(ctx)
	}
	return p.target.Connect(ctx, p.name)
}

func (p *pooledConnection) close() {
	if p.connection != nil {
		p.connection.Close()
	}
}

// connectionPool has one worker for each of connections. In a full pool, each worker keeps its connection. A growing pool behaves
// as pool.query of node-postgres: it reuses the most recent connection, opens one when none is idle, and closes one after any error.
type connectionPool struct {
	connections []*pooledConnection
	isGrowing   bool

	mutex sync.Mutex
	// idle is the stack of a growing pool, with the open connections on top.
	idle []*pooledConnection
}

func newConnectionPool(template pooledConnection, size int, isGrowing bool) *connectionPool {
	// One generator stands for many apps' machines, which would each have the processors for their own PBKDF2.
	if cluster, isCluster := template.target.(*client.Cluster); isCluster && isGrowing {
		template.dialer, _ = cluster.NewDialer(template.name) // It fails only for an invalid name, which a login then reports.
	}
	pool := &connectionPool{isGrowing: isGrowing}
	for range size {
		pool.connections = append(pool.connections, new(template))
	}
	pool.idle = slices.Clone(pool.connections)
	slices.Reverse(pool.idle)
	return pool
}

// listInitialConnections returns those that are opened before the run.
func (p *connectionPool) listInitialConnections() []*pooledConnection {
	if p.isGrowing {
		return p.connections[:1]
	}
	return p.connections
}

// use is pooledConnection.use for the worker at workerIndex.
func (p *connectionPool) use(ctx context.Context, workerIndex int, timeout time.Duration, operation func(*client.Connection) error) error {
	if !p.isGrowing {
		return p.connections[workerIndex].use(ctx, timeout, operation)
	}
	p.mutex.Lock()
	pooled := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()

	err := pooled.use(ctx, timeout, operation)
	if err != nil {
		pooled.close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pooled.isOpen() {
		p.idle = append(p.idle, pooled)
	} else {
		p.idle = slices.Insert(p.idle, 0, pooled)
	}
	return err
}
