package tenant_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

func TestDefaultBudgetAppliesToNewDatabases(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	service := tenant.NewService(cluster, tenant.Options{})
	before, _, err := service.CreateDatabase(t.Context(), "before", tenant.Settings{})
	require.NoError(t, err)
	require.Equal(t, admission.DefaultBudget, before.Budget)

	_, err = service.UpdateDefaultBudget(t.Context(), tenant.Settings{RUPerSecond: new(int64(0))})
	require.ErrorIs(t, err, tenant.ErrInvalidArgument)
	_, err = service.UpdateDefaultBudget(t.Context(), tenant.Settings{RUPerSecond: new(int64(5))})
	require.NoError(t, err)
	_, err = service.UpdateDefaultBudget(t.Context(), tenant.Settings{BurstRU: new(int64(6))})
	require.NoError(t, err)
	for name, creator := range map[string]*tenant.Service{"same-node": service, "other-node": tenant.NewService(cluster, tenant.Options{})} {
		after, _, err := creator.CreateDatabase(t.Context(), name, tenant.Settings{MaxStorageSize: new(int64(7))})
		require.NoError(t, err)
		require.Equal(t, admission.Budget{RUPerSecond: 5, BurstRU: 6, MaxStorageSize: 7}, after.Budget)
	}
}

// systemOutage is a cluster whose system database answers no read while isDown is set.
type systemOutage struct {
	kv.Cluster
	isDown atomic.Bool
}

type unavailableDatabase struct{ kv.Database }

type unavailableTxn struct{ kv.Txn }

func (c *systemOutage) OpenSystemDatabase() kv.Database {
	if c.isDown.Load() {
		return unavailableDatabase{c.Cluster.OpenSystemDatabase()}
	}
	return c.Cluster.OpenSystemDatabase()
}

func (d unavailableDatabase) Begin(options kv.TxnOptions) kv.Txn {
	return unavailableTxn{d.Database.Begin(options)}
}

func (unavailableTxn) Read(context.Context, []kv.Read, kv.ReadOptions) ([]kv.Result, error) {
	return nil, context.DeadlineExceeded
}

func TestCreationContinuesWithoutSystemRange(t *testing.T) {
	cluster := &systemOutage{Cluster: storagetest.NewCluster(t)}
	service := tenant.NewService(cluster, tenant.Options{})
	expected, err := service.UpdateDefaultBudget(t.Context(), tenant.Settings{RUPerSecond: new(int64(5))})
	require.NoError(t, err)
	cluster.isDown.Store(true)
	header, _, err := service.CreateDatabase(t.Context(), "shop", tenant.Settings{})
	require.NoError(t, err)
	require.Equal(t, expected, header.Budget)

	_, _, err = tenant.NewService(cluster, tenant.Options{}).CreateDatabase(t.Context(), "blog", tenant.Settings{})
	require.Error(t, err, "a node that has never read the default budget must not guess it")
}
