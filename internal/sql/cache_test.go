package sql

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/catalog"
)

func TestTenantCannotFlushSharedCache(t *testing.T) {
	const cacheSize, entrySize = 1 << 20, 1 << 10
	cache := newSharedCache[int](cacheSize)
	var quiet, flooding cacheQuota
	for key := range uint64(10) {
		cache.put(&quiet, key, 1, entrySize)
	}
	for key := range uint64(100_000) {
		cache.put(&flooding, 10+key, 2, entrySize)
	}
	cache.entries.CleanUp()
	for key := range uint64(10) {
		_, found := cache.get(key)
		require.True(t, found, "key %d", key)
	}
	require.Less(t, cache.entries.EstimatedSize(), 10+cacheSize/cacheQuotaDivisor/entrySize)
}

func TestFilledCacheAdmitsOnlyRepeatedKeys(t *testing.T) {
	cache := newSharedCache[int](1 << 30)
	var quota cacheQuota
	for key := range uint64(2 * unfilteredEntryCount) {
		cache.put(&quota, key, 1, 1)
	}
	require.Equal(t, unfilteredEntryCount, cache.entries.EstimatedSize())
	cache.put(&quota, unfilteredEntryCount, 1, 1)
	_, found := cache.get(unfilteredEntryCount)
	require.True(t, found)
}

func TestIdleTenantKeepsCatalogFromItsSecondVisit(t *testing.T) {
	registry := newTenantRegistry(1<<20, 1)
	defer registry.close()
	visit := func(name string) *committedCatalog {
		state, err := registry.acquire(name, 1, nil)
		require.NoError(t, err)
		state.publishCatalog(&committedCatalog{1, catalog.Empty})
		registry.release(state)
		return registry.find(name).catalog.Load()
	}
	for index := range unfilteredEntryCount {
		require.NotNil(t, visit(strconv.Itoa(index)))
	}
	require.Nil(t, visit("rare"))
	require.NotNil(t, visit("rare"))
}

func TestUsageTableKeepsExpensiveStatement(t *testing.T) {
	var usage usageTable
	expensive := &statement{hash: 1, summary: "expensive"}
	for index := range uint64(10_000) {
		usage.record(&statement{hash: 2 + index, summary: "cheap"}, admission.RequestUnit)
		if index%100 == 0 {
			usage.record(expensive, 50*admission.RequestUnit)
		}
	}
	require.Len(t, usage.entries, maxTrackedStatementCount)
	require.Contains(t, usage.entries, usageEntry{
		text: "expensive", executionCount: 100, cost: 5000 * admission.RequestUnit, weight: 5000 * admission.RequestUnit,
	})
}
