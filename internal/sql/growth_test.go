package sql_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// Allocated bytes measure the copied arrays and the fetched rows independently of the machine's speed.
func TestAllocationsGrowLinearly(t *testing.T) {
	const constraint, insert = "EXCLUDE USING gist (span WITH &&)", "INSERT INTO t SELECT int4range(i, i + 1) FROM generate_series(1, %d) i"
	for name, format := range map[string]string{
		"exclusion insert":  "CREATE TABLE t (span int4range, " + constraint + "); " + insert + "; DROP TABLE t",
		"exclusion arbiter": "CREATE TABLE t (span int4range, " + constraint + "); " + insert + " ON CONFLICT DO NOTHING; DROP TABLE t",
		"array assignment": `DO $$ DECLARE a int[] := array_fill(1, ARRAY[5 * %d]);
			BEGIN FOR i IN 2..cardinality(a) LOOP a[i] := a[i - 1] + array_length(a, 1); END LOOP; END $$`,
	} {
		t.Run(name, func(t *testing.T) {
			connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("shop"))
			measureAllocatedBytes := func(size int) uint64 {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				connection.Run(fmt.Sprintf(format, size))
				runtime.ReadMemStats(&after)
				return after.TotalAlloc - before.TotalAlloc
			}
			const backgroundBytes = 32 << 20
			smallBytes, largeBytes := measureAllocatedBytes(200), measureAllocatedBytes(1600)
			t.Logf("allocated %d bytes at size 200 and %d at size 1600", smallBytes, largeBytes)
			require.Less(t, largeBytes, 12*smallBytes+backgroundBytes)
		})
	}
}

func TestTruncationRestartsSequencesOnFullDisk(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		for _, format := range []string{"TRUNCATE %s RESTART IDENTITY", "BEGIN; TRUNCATE %s RESTART IDENTITY; COMMIT"} {
			node := sqltest.StartNode(t)
			connection, names := sqltest.Connect(t, node.CreateDatabase("shop")), "t0"
			connection.Run("CREATE TABLE t0 (id serial PRIMARY KEY, body text); INSERT INTO t0 DEFAULT VALUES")
			for index := 1; index < 300; index++ {
				connection.Run(fmt.Sprintf("CREATE TABLE t%d (id serial PRIMARY KEY)", index))
				names += fmt.Sprintf(", t%d", index)
			}
			if isSplit {
				node.Cluster.SplitDatabase("shop", keys.AppendIndexID(nil, keys.FirstUserIndexID+100))
			}
			node.Cluster.Server.SetDiskLevels(map[kv.NodeID]concurrency.DiskLevel{storagetest.NodeID: concurrency.DiskFull})
			require.Empty(t, connection.TryRun(fmt.Sprintf(format, names)), "%s with isSplit %v", format, isSplit)
			require.Equal(t, "53100", connection.TryRun("TRUNCATE "+names+"; INSERT INTO t0 VALUES (1, repeat('x', 30000))"))
			node.Cluster.Server.SetDiskLevels(nil)
			require.Equal(t, "1", connection.Run("INSERT INTO t0 DEFAULT VALUES RETURNING id"))
		}
	}
}
