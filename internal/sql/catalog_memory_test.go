package sql_test

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// createLargeSchema stores 100 kB for each of functionCount.
func createLargeSchema(connection *sqltest.Connection, functionCount int) {
	for index := range functionCount {
		connection.Run(fmt.Sprintf("CREATE FUNCTION f%d() RETURNS text LANGUAGE sql AS $$ SELECT '%s' $$", index, strings.Repeat("x", 100_000)))
	}
}

func TestCatalogSizeIsEstimatedForEachKindOfObject(t *testing.T) {
	makeList := func(count int, element string) string {
		elements := make([]string, count)
		for index := range elements {
			elements[index] = strings.ReplaceAll(element, "@", fmt.Sprint(index))
		}
		return strings.Join(elements, ", ")
	}
	for name, text := range map[string]string{
		"function body": "CREATE FUNCTION f#() RETURNS text LANGUAGE sql AS $$ SELECT '" + strings.Repeat("x", 10_000) + "' $$",
		"parameters":    "CREATE FUNCTION f#(" + makeList(100, "int") + ") RETURNS text LANGUAGE sql AS $$ SELECT '' $$",
		"wide table":    "CREATE TABLE t# (" + makeList(300, "a@ int") + ")",
		"usual table":   "CREATE TABLE t# (id serial PRIMARY KEY, name text NOT NULL UNIQUE, created_at timestamptz DEFAULT now(), " + makeList(10, "column_@ int") + ")",
		"enum":          "CREATE TYPE t# AS ENUM (" + makeList(300, "'@'") + ")",
	} {
		node := sqltest.StartNode(t)
		connection := sqltest.Connect(t, node.CreateDatabase("shop"))
		for index := range 50 {
			connection.Run(strings.ReplaceAll(text, "#", fmt.Sprint(index)))
		}
		database, _, _, err := node.Cluster.OpenDatabase(t.Context(), "shop", 0)
		require.NoError(t, err)
		stored, err := database.LoadCatalog(t.Context(), 0)
		require.NoError(t, err)
		getHeapSize := func() float64 {
			var statistics runtime.MemStats
			runtime.GC()
			runtime.GC() // The second collection empties the pools.
			runtime.ReadMemStats(&statistics)
			return float64(statistics.HeapAlloc)
		}
		var ratio float64
		// Earlier tests release memory in the background, so a measurement counts only if the heap returns to its size.
		for isStable := false; !isStable; {
			startSize, estimatedSize := getHeapSize(), 0
			var copies []*catalog.Catalog
			for estimatedSize < 100<<20 {
				records, err := catalog.ReadRecords(stored.Pairs)
				require.NoError(t, err)
				loaded, err := catalog.Load(records)
				require.NoError(t, err)
				copies, estimatedSize = append(copies, loaded), estimatedSize+loaded.GetMemorySize()
			}
			ratio = float64(estimatedSize) / (getHeapSize() - startSize)
			runtime.KeepAlive(copies)
			isStable = math.Abs(getHeapSize()-startSize) < 4<<20
		}
		require.True(t, ratio > 0.8 && ratio < 3, "%s: the estimate is %.2f times the heap's growth", name, ratio)
	}
}

func TestSessionsRetainBoundedVersionsOfLargeCatalog(t *testing.T) {
	for name, text := range map[string]string{
		"transactions":      "BEGIN READ ONLY; SELECT FROM item",
		"temporary objects": "CREATE TEMPORARY TABLE scratch (id int)",
	} {
		for _, isLocalChange := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isLocalChange), func(t *testing.T) {
				registry := prometheus.NewRegistry()
				node := startNode(t, sql.Options{MemoryLimit: 2 * smallNodeLimit, Registerer: registry})
				url := node.CreateDatabase("shop")
				ownerURL := url
				if !isLocalChange {
					ownerURL = sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{}).GetURL("shop")
				}
				owner := sqltest.Connect(t, ownerURL)
				owner.Run("CREATE TABLE item (id int)")
				createLargeSchema(owner, 10)
				var holders []*sqltest.Connection
				for index := range 20 {
					owner.Run(fmt.Sprintf("CREATE TABLE t%d (id int)", index))
					holders = append(holders, sqltest.Connect(t, url))
					holders[index].Run(text)
					for _, holder := range holders {
						_ = holder.Exec(t.Context(), "SELECT FROM item").Close() // A session with temporary objects also takes the latest version.
					}
				}
				// Each version takes 2 MB, and the database's limit is 16 MiB. Versions that were made on the node share their memory.
				for index, holder := range holders {
					err := holder.Exec(t.Context(), "SELECT FROM item").Close()
					require.Equal(t, isLocalChange || index >= 11, err == nil, "session %d: %v", index, err)
					_ = holder.Close(t.Context())
				}
				require.NoError(t, owner.Close(t.Context()))
				require.Eventually(t, func() bool { return getMetric(t, registry, "memory_bytes") == 0 }, time.Minute, time.Millisecond)
			})
		}
	}
}

func TestLargeCatalogsYieldMemoryToNeighbors(t *testing.T) {
	const nodeLimit, databaseCount = 128 << 20, 12
	otherNode, registry := sqltest.StartNode(t), prometheus.NewRegistry()
	for index := range databaseCount {
		createLargeSchema(sqltest.Connect(t, otherNode.CreateDatabase(fmt.Sprint("large", index))), 80)
	}
	// Storage shares this heap, so the watchdog would blame the logins for its growth.
	runtime.GC()
	node := sqltest.StartNodeWithOptions(t, otherNode.Cluster, sql.Options{MemoryLimit: nodeLimit, Registerer: registry}, pgwire.Options{})
	for index := 0; ; index++ {
		require.Less(t, index, databaseCount, "no login was refused")
		holder, err := pgconn.Connect(t.Context(), node.GetURL(fmt.Sprint("large", index)))
		if err != nil {
			require.Equal(t, "53000", sqltest.GetCode(err))
			break
		}
		defer holder.Close(t.Context())
	}
	// The refused login's reservation must not count as memory that the neighbors' statements then add.
	runtime.GC()
	var neighbors []*sqltest.Connection
	for index := range 6 {
		neighbors = append(neighbors, sqltest.Connect(t, node.CreateDatabase(fmt.Sprint("neighbor", index))))
		neighbors[index].Run("DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 16384) || id FROM generate_series(1, 448) id")
		require.Eventually(t, func() bool { return getMetric(t, registry, "memory_bytes") <= nodeLimit }, time.Minute, time.Millisecond)
	}
	for _, neighbor := range neighbors {
		neighbor.Run("MOVE 1 FROM c")
	}
}

func getLiveHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestPlansDoNotRetainReplacedCatalogs(t *testing.T) {
	const commentSize, changeCount = 900_000, 100
	for name, runChange := range map[string]func(owner, reader *sqltest.Connection, url string, index int){
		"cached plans": func(owner, reader *sqltest.Connection, _ string, index int) {
			owner.Run(fmt.Sprintf("COMMENT ON TABLE note IS '%d'", index))
			for range 3 {
				reader.Run("SELECT count(*) FROM item a JOIN item b USING (n) WHERE a.id > 0")
				reader.Run("SELECT count(*) FROM note")
			}
		},
		"idle sessions": func(owner, _ *sqltest.Connection, url string, index int) {
			owner.Run(fmt.Sprintf("COMMENT ON TABLE note IS '%d'", index))
			sqltest.Connect(t, url).Run("SELECT count(*) FROM item")
		},
		"rolled back changes": func(_, reader *sqltest.Connection, _ string, index int) {
			reader.Run(fmt.Sprintf("BEGIN; COMMENT ON TABLE item IS '%d%s'", index, strings.Repeat("x", commentSize)))
			for range 2 {
				reader.Run("SELECT count(*) FROM item")
				reader.Run("SELECT count(*) FROM note")
			}
			reader.Run("ROLLBACK")
		},
	} {
		node := sqltest.StartNode(t)
		owner := sqltest.Connect(t, node.CreateDatabase("shop"))
		owner.Run("CREATE TABLE note (); CREATE TABLE item (id int PRIMARY KEY, n int); CREATE INDEX ON item (n); INSERT INTO item SELECT n, n FROM generate_series(1, 500) n")
		owner.Run("COMMENT ON TABLE item IS '" + strings.Repeat("x", commentSize) + "'")
		url := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{MemoryLimit: 256 << 20}, pgwire.Options{}).GetURL("shop")
		reader, startSize := sqltest.Connect(t, url), getLiveHeapSize()
		for index := range changeCount {
			runChange(owner, reader, url, index)
		}
		// An evicted plan lives until later collections have emptied its pool of cursors.
		assert.Eventually(t, func() bool { return getLiveHeapSize()-startSize < commentSize*changeCount/4 }, 20*time.Second, 10*time.Millisecond, name)
	}
}
