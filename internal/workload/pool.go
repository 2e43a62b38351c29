package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/workload/client"
)

// growingPools is a value of Options.Pools.
const growingPools = "growing"

// The defaults of node-postgres.
const minGrowingPoolLimit, poolIdleTimeout = 10, 10 * time.Second

// pooledConnection is one connection of an app's pool. It connects at its first use, and again after it was closed.
type pooledConnection struct {
	target                           client.Target
	name                             string
	usesPreparedStatements, usesHTTP bool
	// dialer, if not nil, connects in place of target.
	dialer     *client.Dialer
	connection *client.Connection
	// releaseTime is when a growing pool last got the connection back.
	releaseTime time.Time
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
// It closes the connections that have exceeded poolIdleTimeout when it releases another.
type connectionPool struct {
	connections []*pooledConnection
	isGrowing   bool
	idleTimeout time.Duration

	mutex sync.Mutex
	// Each unused connection of a growing pool is in one of these stacks. The top of closed is the initial connection until its first use.
	idle, closed []*pooledConnection
}

func newConnectionPool(template pooledConnection, size int, isGrowing bool) *connectionPool {
	// One generator stands for many apps' machines, which would each have the processors for their own PBKDF2.
	if cluster, isCluster := template.target.(*client.Cluster); isCluster && isGrowing {
		template.dialer, _ = cluster.NewDialer(template.name) // It fails only for an invalid name, which a login then reports.
	}
	pool := &connectionPool{isGrowing: isGrowing, idleTimeout: poolIdleTimeout}
	for range size {
		pool.connections = append(pool.connections, new(template))
	}
	pool.closed = slices.Clone(pool.connections)
	slices.Reverse(pool.closed)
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
	pooled := p.acquireConnection()
	err := pooled.use(ctx, timeout, operation)
	if err != nil {
		pooled.close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !pooled.isOpen() {
		p.closed = append(p.closed, pooled)
		return err
	}
	pooled.releaseTime, p.idle = time.Now(), append(p.idle, pooled)
	for oldest := p.idle[0]; pooled.releaseTime.Sub(oldest.releaseTime) > p.idleTimeout; oldest = p.idle[0] {
		go oldest.connection.Close()
		oldest.connection, p.idle, p.closed = nil, p.idle[1:], append(p.closed, oldest)
	}
	return nil
}

func (p *connectionPool) acquireConnection() (pooled *pooledConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stack := &p.idle
	if len(p.idle) == 0 {
		stack = &p.closed
	}
	pooled, *stack = (*stack)[len(*stack)-1], (*stack)[:len(*stack)-1]
	return pooled
}
