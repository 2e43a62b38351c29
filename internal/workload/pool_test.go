package workload

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/internal/workload/nullserver"
)

func TestGrowingPoolConnectsOnDemandAndAfterErrors(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = nullserver.Serve(t.Context(), listener, nil, nil) }()
	target, err := nullserver.NewTarget(listener.Addr().String(), nil)
	require.NoError(t, err)
	tenant := &activeTenant{pool: newConnectionPool(pooledConnection{target: target, name: "null"}, 4, true)}
	defer closeTenants([]*activeTenant{tenant})
	tenant.pool.idleTimeout = time.Hour
	useConnection := func(workerIndex int, operation func() error) (used *client.Connection) {
		_ = tenant.pool.use(t.Context(), workerIndex, time.Minute, func(connection *client.Connection) error {
			used = connection
			return operation()
		})
		require.NotNil(t, used)
		return used
	}
	succeed := func() error { return nil }

	first := useConnection(0, succeed)
	require.Same(t, first, useConnection(3, succeed), "any worker reuses the idle connection")
	var second *client.Connection
	useConnection(0, func() error {
		second = useConnection(1, succeed)
		return errors.New("the statement has failed")
	})
	require.NotSame(t, first, second, "a concurrent operation opens a connection")
	require.True(t, first.IsClosed(), "an error closes its connection")
	require.Same(t, second, useConnection(2, succeed), "an open connection precedes a closed one")

	useConnection(0, func() error {
		useConnection(1, succeed)
		tenant.pool.idle[0].releaseTime = time.Now().Add(-2 * time.Hour)
		return nil
	})
	require.Len(t, tenant.pool.idle, 1, "a connection is closed after the idle timeout")
	require.Len(t, tenant.pool.closed, 3)
}
