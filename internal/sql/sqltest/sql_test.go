package sqltest

import (
	"flag"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

var postgresURL = flag.String("postgres", "", "run against the PostgreSQL 17 server with this superuser URL")

func TestSQL(t *testing.T) {
	// Timers keep the stopped nodes of earlier files in the heap. The watchdog would blame a statement for all that have started
	// between two collections, which at the default percentage exceed a tenant's memory limit.
	previousPercent := debug.SetGCPercent(10)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		if *postgresURL != "" {
			RunFile(t, path, CreatePostgresDatabase(t, *postgresURL))
			return
		}
		require.Equal(t, "false", flag.Lookup("rewrite").Value.String(), "expected output comes only from -postgres")
		for name, splitIndexCount := range map[string]uint32{"packed": 0, "cached": 0, "split": 64} {
			t.Run(name, func(t *testing.T) {
				cluster, options := storagetest.NewCluster(t), sql.Options{}
				if name == "cached" {
					options.Cluster, _ = cluster.NewCachingClient(readcache.Config{Mode: readcache.ModeAlways, Size: 64 << 20})
					// One variant has the formats of a cluster that has not been finalized.
					options.ClusterSettings = clusterconfig.NewCache(clusterconfig.MakeInitialSettings(clusterconfig.MinPeerVersion))
				}
				node := StartNodeWithOptions(t, cluster, options, pgwire.Options{})
				config, err := pgconn.ParseConfig(node.CreateDatabase("sqltest"))
				require.NoError(t, err)
				if splitIndexCount > 0 {
					node.Cluster.SplitByIndex("sqltest", splitIndexCount)
				}
				RunFile(t, path, config)
			})
		}
	})
}
