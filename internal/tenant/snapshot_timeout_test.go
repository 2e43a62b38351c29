package tenant

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
)

// slowHistory takes uploadDuration for each upload, and checkDuration to check the objects of a snapshot.
type slowHistory struct {
	History
	uploadDuration, checkDuration time.Duration
}

func (h slowHistory) FlushVersion(ctx context.Context, _ string, _, _ kv.Version) error {
	return clock.SystemRuntime.Sleep(ctx, h.uploadDuration)
}

func (h slowHistory) FlushSnapshot(ctx context.Context, _ string, _, _ kv.Version) error {
	return clock.SystemRuntime.Sleep(ctx, h.checkDuration)
}

// snapshotCluster counts the snapshots of one database.
type snapshotCluster struct {
	kv.Cluster
	snapshotCount int
}

func (*snapshotCluster) GetDatabase(context.Context, string) (kv.DatabaseInfo, error) {
	return kv.DatabaseInfo{}, nil
}

func (c *snapshotCluster) CreateSnapshot(_ context.Context, _ string, snapshot kv.Snapshot) (kv.Snapshot, error) {
	c.snapshotCount++
	return snapshot, nil
}

func (c *snapshotCluster) DeleteSnapshot(context.Context, string, kv.Version) error {
	c.snapshotCount--
	return nil
}

func TestSnapshotTimeoutCoversItsUploadButNotTheCheckOfItsChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := new(snapshotCluster)
		service := &Service{cluster: cluster, options: Options{History: slowHistory{checkDuration: 10 * snapshotUploadTimeout}}}
		_, err := service.CreateSnapshot(t.Context(), "app", "")
		require.NoError(t, err)
		service.options.History = slowHistory{uploadDuration: snapshotUploadTimeout * 2 / 3}
		_, err = service.CreateSnapshot(t.Context(), "app", "")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 1, cluster.snapshotCount)
	})
}
