package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
)

func TestSurvivorUsesNoFormerStore(t *testing.T) {
	t.Parallel()
	for _, method := range []ChangeMethod{ChangeByCopy, ChangeByAbandoning} {
		f, _ := newSettingFixture(t)
		outdated, next := f.source.Cache.GetSettings(), t.TempDir()
		require.NoError(t, f.setStore(next, method))
		f.runSteps(4)
		expected := f.coordinator.GetSetting()
		// A survivor that was down during an upgrade has no Setting.
		for _, settings := range []clusterconfig.Settings{outdated, nil} {
			startSurvivor := func(directory string) *ClusterStore {
				return NewClusterStore(Config{Store: f.openDirectory(directory)}, "first", SettingSource{Cache: clusterconfig.NewCache(settings)})
			}
			require.ErrorIs(t, startSurvivor(f.directory).DiscoverSetting(t.Context()), ErrSealedStore)

			survivor := startSurvivor(next)
			require.NoError(t, survivor.DiscoverSetting(t.Context()))
			discovered := SettingKey.Get(settings.Merge(survivor.MakeDiscoveredChange()))
			require.Equal(t, discovered, survivor.GetSetting())
			discovered.UnsealedURLs = expected.UnsealedURLs
			require.Equal(t, expected, discovered)
		}
	}
}

func TestSilentStoreOfTheFlagLeavesTimeForTheCurrentOne(t *testing.T) {
	t.Parallel()
	f, _ := newSettingFixture(t)
	next := t.TempDir()
	require.NoError(t, f.setStore(next, ChangeByAbandoning))
	f.runSteps(4)
	config := *f.coordinator.flags
	config.OpenStore = func(ctx context.Context, url string) (*Store, error) {
		if url == next {
			return f.coordinator.flags.OpenStore(ctx, url)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	survivor := NewClusterStore(config, "first", f.source)
	survivor.storesByURL.Clear()
	require.NoError(t, survivor.DiscoverSetting(ctx))
	require.NoError(t, ctx.Err())
}
