package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/test/harness"
)

// tableCountingFS counts the tables that the engine creates.
type tableCountingFS struct {
	vfs.FS
	tableCount *atomic.Int64
}

func (fs tableCountingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, ".sst") {
		fs.tableCount.Add(1)
	}
	return fs.FS.Create(path, category)
}

func TestReopeningStoresNoFurtherRollback(t *testing.T) {
	store, err := backup.OpenStore(t.Context(), t.TempDir())
	require.NoError(t, err)
	config, err := Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", AcceptsOldDisk: true, Backup: backup.Config{Store: store}}.applyDefaults()
	require.NoError(t, err)
	for _, isFirstOpening := range []bool{true, false} {
		n := &node{config: config, logger: config.Logger, settings: &nodeSettings{}}
		n.engine, err = engine.Open(engine.Options{Directory: "/store", FS: vfs.NewMem(), Logger: config.Logger})
		require.NoError(t, err)
		n.prepareBackup(control.Identity{ClusterID: "first"})
		require.Equal(t, isFirstOpening, !n.getRecord().RollbackTime.IsZero())
		require.NoError(t, n.engine.Close())
	}
}

func TestUploadsDoNotFlushTheEngine(t *testing.T) {
	const databaseCount = 100
	c, storeDirectory := startCluster(t, 1, "", placement.Config{}), t.TempDir()
	store, err := backup.OpenStore(t.Context(), storeDirectory)
	require.NoError(t, err)
	var tableCount atomic.Int64
	c.stopAllNodes()
	c.configs[0].Backup, c.configs[0].FS = backup.Config{Store: store}, tableCountingFS{FS: vfs.Default, tableCount: &tableCount}
	c.startNode(0)
	for index := range databaseCount {
		name := fmt.Sprint("app", index)
		c.createDatabase(name)
		require.NoError(t, c.kv.DeleteDatabase(harness.NewContext(t), name))
	}
	harness.WaitUntil(t, "the store has every tombstone", func() bool {
		tombstones, _ := os.ReadDir(filepath.Join(storeDirectory, "deleted"))
		return len(tombstones) >= databaseCount
	})
	c.stopAllNodes()
	require.Less(t, tableCount.Load(), int64(databaseCount/2))
}
