package sql_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/schema"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// smallNodeLimit gives each database 8 MiB.
const smallNodeLimit = 32 << 20

// requireMemoryRefusal calls run with increasing indexes until it returns a code, which must be 53200 within maxCount calls.
func requireMemoryRefusal(t *testing.T, maxCount int, run func(index int) string) {
	code := ""
	for index := 0; index < maxCount && code == ""; index++ {
		code = run(index)
	}
	require.Equal(t, "53200", code)
}

func TestWhatOneSessionRetainsIsCharged(t *testing.T) {
	view := "CREATE VIEW terms AS SELECT text '" + strings.Repeat("x", 500_000) + "' AS body"
	for name, testCase := range map[string]struct{ setup, repeated string }{
		"settings of savepoints": {"", "SAVEPOINT s; SELECT set_config('app.state', repeat('x', 200000) || #, true) IS NULL"},
		"catalogs of savepoints": {"", "SAVEPOINT s; CREATE OR REPLACE VIEW v AS SELECT '#" + strings.Repeat("x", 20_000) + "' AS body"},
		"plans of cursors":       {view, "DECLARE c# CURSOR FOR SELECT length(body) + # FROM terms"},
	} {
		t.Run(name, func(t *testing.T) {
			connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("shop"))
			connection.Run(testCase.setup)
			connection.Run("BEGIN")
			requireMemoryRefusal(t, 80, func(index int) string {
				return connection.TryRun(strings.ReplaceAll(testCase.repeated, "#", fmt.Sprint(index)))
			})
		})
	}
}

func TestReplayRecordsLeaveMemoryToQueries(t *testing.T) {
	url := startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("shop")
	// Each record stays below usualReplayMemorySize, and together they exceed the database's limit.
	for range 60 {
		connection := sqltest.Connect(t, url)
		connection.Run("BEGIN")
		for range 40 {
			require.NoError(t, connection.ExecParams(t.Context(), "SELECT length($1)", [][]byte{[]byte(strings.Repeat("x", 4000))}, nil, nil, nil).Read().Err)
		}
	}
	sqltest.Connect(t, url).Run("SELECT length(string_agg(repeat(n::text, 100), NULL)) FROM generate_series(1000, 2500) n")
}

func TestWhatOneStatementRetainsIsCharged(t *testing.T) {
	connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("shop"))
	connection.Run("CREATE VIEW terms AS SELECT text '" + strings.Repeat("x", 500_000) + "' AS body")
	connection.Run(`CREATE FUNCTION nest(depth int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		PERFORM set_config('app.state', repeat('x', 200000) || depth, true);
		IF depth > 0 THEN PERFORM nest(depth - 1); END IF;
		EXCEPTION WHEN division_by_zero THEN NULL; END $$`)
	for _, text := range []string{
		"SELECT 0" + strings.Repeat(" + (SELECT length(body) FROM terms)", 30),
		"DO $$ BEGIN " + strings.Repeat("PERFORM length(body) FROM terms; ", 30) + "END $$",
		"SELECT nest(60)",
	} {
		require.Equal(t, "53200", connection.TryRun(text), text[:15])
	}
}

func TestJSONBInputIsCharged(t *testing.T) {
	connection := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("shop"))
	const array, object = `('[' || repeat('1,', 900000) || '1]')`, `('{' || repeat('"":1,', 300000) || '"":1}')`
	connection.Run("SELECT json_typeof(" + array + "::json)")
	for _, value := range []string{array + "::jsonb", array + "::json::jsonb", "to_jsonb(" + array + "::json)", object + "::jsonb"} {
		require.Equal(t, "53200", connection.TryRun("SELECT jsonb_typeof("+value+")"), value)
	}
	for _, count := range []int{255, 256, 257, 512, 10_000} {
		require.Equal(t, "t", connection.Run(fmt.Sprintf(
			"SELECT json_agg(ARRAY[n])::jsonb = jsonb_agg(ARRAY[n]) AND json_build_array(1, json_agg(n), 2)::jsonb = jsonb_build_array(1, jsonb_agg(n), 2) "+
				"FROM generate_series(1, %d) n", count)))
	}
}

func TestBuffersOfWaitingSessionsAreCharged(t *testing.T) {
	longMessage, err := (&pgproto3.Query{String: strings.Repeat(" ", 60_000)}).Encode(nil)
	require.NoError(t, err)
	endlessQuery, err := (&pgproto3.Query{String: "SELECT generate_series(1, 1000000000)"}).Encode(nil)
	require.NoError(t, err)
	for name, input := range map[string][]byte{"incomplete message": longMessage[:50_000], "unread rows": endlessQuery} {
		t.Run(name, func(t *testing.T) {
			const connectionCount = 4
			registry := prometheus.NewRegistry()
			url := startNode(t, sql.Options{Registerer: registry}).CreateDatabase("shop")
			for range connectionCount {
				_, err := sqltest.Connect(t, url).Conn().Write(input)
				require.NoError(t, err)
			}
			require.Eventually(t, func() bool { return getMetric(t, registry, "memory_bytes") >= connectionCount*50_000 }, time.Minute, time.Millisecond)
		})
	}
}

func TestWhatIdleSessionsRetainIsCharged(t *testing.T) {
	for name, text := range map[string]string{
		"settings":          "SELECT set_config('app.state', repeat('x', 250000), false) IS NULL",
		"temporary objects": "CREATE TEMPORARY VIEW v AS SELECT '" + strings.Repeat("x", 50_000) + "' AS body",
	} {
		t.Run(name, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			url := startNode(t, sql.Options{MemoryLimit: smallNodeLimit, Registerer: registry}).CreateDatabase("shop")
			var connections []*sqltest.Connection
			requireMemoryRefusal(t, 60, func(index int) string {
				connections = append(connections, sqltest.Connect(t, url))
				return connections[index].TryRun(text)
			})
			for _, connection := range connections {
				require.NoError(t, connection.Close(t.Context()))
			}
			require.Eventually(t, func() bool { return getMetric(t, registry, "memory_bytes") == 0 }, time.Minute, time.Millisecond)
		})
	}
}

func TestLargestHolderYieldsMemoryToNeighbor(t *testing.T) {
	const nodeLimit = 128 << 20
	registry := prometheus.NewRegistry()
	node := startNode(t, sql.Options{MemoryLimit: nodeLimit, Registerer: registry})
	hold := func(name string, mebibyteCount int) *sqltest.Connection {
		connection := sqltest.Connect(t, node.CreateDatabase(name))
		connection.Run(fmt.Sprintf("DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 16384) || id FROM generate_series(1, %d) id", 64*mebibyteCount))
		return connection
	}
	largest := hold("largest", 31)
	others := []*sqltest.Connection{hold("first", 30), hold("second", 30), hold("third", 30), hold("neighbor", 14)}
	require.Eventually(t, func() bool { return getMetric(t, registry, "memory_bytes") <= nodeLimit }, time.Minute, time.Millisecond)
	require.Error(t, largest.Exec(t.Context(), "FETCH 1 FROM c").Close())
	for _, connection := range others {
		connection.Run("MOVE 1 FROM c")
	}
}

func TestCommitOfTheLargestHolderIsSpared(t *testing.T) {
	const holdMemory = "DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 16384) || id FROM generate_series(1, 64 * %d) id"
	node, cluster := startScriptedNode(t, sql.Options{MemoryLimit: 128 << 20})
	hold := func(name string, mebibyteCount int) *sqltest.Connection {
		connection := sqltest.Connect(t, node.CreateDatabase(name))
		connection.Run(fmt.Sprintf(holdMemory, mebibyteCount))
		return connection
	}
	largest := hold("largest", 31)
	for _, name := range []string{"first", "second", "third"} {
		hold(name, 30)
	}
	neighbor := sqltest.Connect(t, node.CreateDatabase("neighbor"))
	largest.Run("CREATE TABLE item (id int)")
	largest.Run("BEGIN; INSERT INTO item VALUES (1)")
	cluster.addHook("Commit", func(ctx context.Context) error {
		assert.Empty(t, neighbor.TryRun(fmt.Sprintf(holdMemory, 14)+"; CLOSE c"))
		return context.Cause(ctx)
	})
	require.Empty(t, largest.TryRun("COMMIT"))
}

func TestSessionThatReleasedItsCatalogSeesTheLatest(t *testing.T) {
	url := startNode(t, sql.Options{}).CreateDatabase("shop")
	owner, idle := sqltest.Connect(t, url), sqltest.Connect(t, url)
	owner.Run("CREATE VIEW terms AS SELECT '" + strings.Repeat("x", schema.MaxUntrackedSize) + "' AS body; CREATE SCHEMA shop; CREATE TYPE mood AS ENUM ('calm')")
	idle.Run("DECLARE c CURSOR WITH HOLD FOR SELECT 'calm'::mood")
	owner.Run("CREATE TABLE item AS SELECT 7 AS id")
	require.Equal(t, "calm", idle.Run("FETCH 1 FROM c"))
	require.Equal(t, "7", idle.Run("SELECT id FROM item"))
	require.Equal(t, "shop", idle.Run("SELECT current_schema()"))
}

func TestDefaultSettingsAreChargedAtLogin(t *testing.T) {
	for _, text := range []string{"SELECT", "SET app.state = ''"} {
		url := startNode(t, sql.Options{MemoryLimit: smallNodeLimit}).CreateDatabase("shop")
		sqltest.Connect(t, url).Run("ALTER DATABASE shop SET app.state = '" + strings.Repeat("x", 250_000) + "'")
		requireMemoryRefusal(t, 60, func(int) string {
			connection, err := pgconn.Connect(t.Context(), url)
			if err == nil {
				t.Cleanup(func() { _ = connection.Close(context.Background()) })
				err = connection.Exec(t.Context(), text).Close()
			}
			return sqltest.GetCode(err)
		})
	}
}
