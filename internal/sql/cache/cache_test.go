package cache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTenantCannotFlushSharedCache(t *testing.T) {
	const cacheSize, entrySize = 1 << 20, 1 << 10
	cache := NewShared[int](cacheSize)
	var quiet, flooding Quota
	for key := range uint64(10) {
		cache.Put(&quiet, key, 1, entrySize)
	}
	for key := range uint64(100_000) {
		cache.Put(&flooding, 10+key, 2, entrySize)
	}
	cache.entries.CleanUp()
	for key := range uint64(10) {
		_, found := cache.Get(key)
		require.True(t, found, "key %d", key)
	}
	require.Less(t, cache.entries.EstimatedSize(), 10+cacheSize/quotaDivisor/entrySize)
}

func TestFilledCacheAdmitsOnlyRepeatedKeys(t *testing.T) {
	cache := NewShared[int](1 << 30)
	var quota Quota
	for key := range uint64(2 * UnfilteredEntryCount) {
		cache.Put(&quota, key, 1, 1)
	}
	require.Equal(t, UnfilteredEntryCount, cache.entries.EstimatedSize())
	cache.Put(&quota, UnfilteredEntryCount, 1, 1)
	_, found := cache.Get(UnfilteredEntryCount)
	require.True(t, found)
}

func TestEmptyCacheAdmitsLargeValueOnlyWhenItRepeats(t *testing.T) {
	shared := NewShared[string](1 << 30)
	for _, expected := range []bool{false, true} {
		shared.Put(new(Quota), 1, "plan", maxUnfilteredSize)
		_, found := shared.Get(1)
		require.Equal(t, expected, found)
	}
}

func TestValuesOfOldDependenciesAreEvicted(t *testing.T) {
	const cacheSize, latestKey = 64 << 20, 1
	shared, quota := NewShared[int](cacheSize), new(Quota)
	listCachedKeys := func() (keys []uint64) {
		for key := range uint64(6) {
			if _, found := shared.Get(key); found {
				keys = append(keys, key)
			}
		}
		return keys
	}
	for key := uint64(latestKey); key < 6; key++ {
		shared.PutDependent(quota, key, 0, 1, Dependencies{Retained: [2]Dependency{{Key: key, Size: shared.getMaxEntrySize() / 2}}, ExemptKey: latestKey})
	}
	require.Equal(t, []uint64{latestKey, 3, 4, 5}, listCachedKeys())
	require.Equal(t, 2*shared.getMaxEntrySize(), quota.GetDependencySize())
	shared.EvictAll(quota)
	require.Empty(t, listCachedKeys())
}
