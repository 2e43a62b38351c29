package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/report"
)

// A stream whose operations open a connection of their own has enough workers to keep its rate at oneShotLatency, within
// these bounds.
const (
	minOneShotWorkerCount, maxOneShotWorkerCount = 32, 1024
	oneShotLatency                               = 500 * time.Millisecond
)

var errNotOpened = errors.New("database could not be read before the run")

// activeTenant is a database under load, with its pool.
type activeTenant struct {
	name string
	pool *connectionPool
	// state is nil if the database could not be read. Its operations then fail.
	state *app.Tenant
}

func (g *generator) newActiveTenant(name string, tenantIndex, connectionCount int) *activeTenant {
	template := pooledConnection{target: g.Target, name: name, usesPreparedStatements: g.usesPreparedStatements(tenantIndex)}
	return &activeTenant{name: name, pool: newConnectionPool(template, connectionCount, g.Pools == growingPools)}
}

// openTenants reads the tenants' counters and opens the initial connections of their pools.
func (g *generator) openTenants(ctx context.Context, tenants []*activeTenant) error {
	var connections []*pooledConnection
	for _, tenant := range tenants {
		connections = append(connections, tenant.pool.listInitialConnections()...)
	}
	if err := g.forEach(ctx, "connecting to active databases", len(connections), func(ctx context.Context, index int) error {
		return connections[index].use(ctx, setupTimeout, func(*client.Connection) error { return nil })
	}); err != nil {
		return err
	}
	return g.forEach(ctx, "reading active databases", len(tenants), func(ctx context.Context, index int) error {
		tenant := tenants[index]
		return tenant.pool.connections[0].use(ctx, setupTimeout, func(connection *client.Connection) (err error) {
			tenant.state, err = app.OpenTenant(connection, tenant.name)
			return err
		})
	})
}

// verifyTenants compares the tenants' final content with the acknowledged writes.
func (g *generator) verifyTenants(ctx context.Context, tenants []*activeTenant) error {
	return g.forEach(ctx, "verifying active databases", len(tenants), func(ctx context.Context, index int) error {
		if tenants[index].state == nil {
			return nil
		}
		err := tenants[index].pool.connections[0].use(ctx, setupTimeout, tenants[index].state.Verify)
		if errors.Is(err, app.ErrWrongAnswer) {
			g.recorder.AddFailure("final check", classifyError(err))
			return nil
		}
		return err
	})
}

func closeTenants(tenants []*activeTenant) {
	for _, tenant := range tenants {
		for _, pooled := range tenant.pool.connections {
			pooled.close()
		}
	}
}

// addTenantQueue makes a tenant's pool run mix for share of a stream's arrivals. details is nil, or parallel to mix.
func (g *generator) addTenantQueue(arrivals *stream, share float64, tenant *activeTenant, mix app.Mix, details []*report.Series) {
	executors := make([]executor, len(tenant.pool.connections))
	for workerIndex := range executors {
		executors[workerIndex] = func(ctx context.Context, random *rand.Rand) (detail *report.Series, err error) {
			index := mix.PickIndex(random)
			if details != nil {
				detail = details[index]
			}
			if tenant.state == nil {
				return detail, addDatabaseName(tenant.name, errNotOpened)
			}
			return detail, tenant.pool.use(ctx, workerIndex, g.Timeout, func(connection *client.Connection) error {
				return mix[index].Run(tenant.state, connection, random)
			})
		}
	}
	g.addQueue(arrivals, share, executors)
}

// addOneShotStream schedules operations that keep no connection. Their context ends after the timeout.
func (g *generator) addOneShotStream(name string, rate float64, operation func(context.Context, *rand.Rand) error) *stream {
	execute := func(ctx context.Context, random *rand.Rand) (*report.Series, error) {
		ctx, cancel := context.WithTimeout(ctx, g.Timeout)
		defer cancel()
		return nil, operation(ctx, random)
	}
	workerCount := min(max(int(rate*oneShotLatency.Seconds()), minOneShotWorkerCount), maxOneShotWorkerCount)
	arrivals := g.addStream(g.recorder.AddSeries(name), rate)
	g.addQueue(arrivals, 1, slices.Repeat([]executor{execute}, workerCount))
	return arrivals
}
