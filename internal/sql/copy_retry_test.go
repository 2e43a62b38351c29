package sql_test

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestAutocommitCopyIsRetried(t *testing.T) {
	const rowCount = 30_000
	const schema = `CREATE TABLE rate (id int PRIMARY KEY, value int); INSERT INTO rate VALUES (1, 1); CREATE SEQUENCE progress;
		CREATE TABLE item (id int PRIMARY KEY, price int);
		CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF NEW.id % 10000 = 1 THEN NEW.price := (SELECT value FROM rate WHERE id = 1); PERFORM nextval('progress'); END IF;
			RETURN NEW;
		END $$;
		CREATE TRIGGER set_price BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION set_price()`
	var rows strings.Builder
	for id := range rowCount {
		fmt.Fprintln(&rows, id+1)
	}
	forEachLayout(t, schema, func(t *testing.T, loader, other *sqltest.Connection) {
		copyBeside := func(statement string) string {
			other.Run("DELETE FROM item; SELECT setval('progress', 1)")
			input, inputWriter := io.Pipe()
			defer inputWriter.Close()
			copyResult := make(chan error, 1)
			go func() {
				_, err := loader.CopyFrom(t.Context(), input, "COPY item (id) FROM STDIN")
				copyResult <- err
			}()
			_, err := io.WriteString(inputWriter, rows.String())
			require.NoError(t, err)
			waitForValue(t, other, "t", "SELECT last_value > 2 FROM progress")
			other.Run(statement)
			require.NoError(t, inputWriter.Close())
			return sqltest.GetCode(<-copyResult)
		}
		require.Empty(t, copyBeside("UPDATE rate SET value = 2"))
		require.Equal(t, "(30000,450015000,6)", other.Run("SELECT (count(*), sum(id), sum(price)) FROM item"))
		require.Equal(t, "23505", copyBeside("INSERT INTO item VALUES (5)"))
	})
}

func TestRetriedCopyAsksForItsInputOnce(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run(`CREATE TABLE item (id int); CREATE TABLE other (id int);
		CREATE FUNCTION scan() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM other; RETURN NEW; END $$;
		CREATE TRIGGER scan BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION scan()`)
	// One conflict precedes the request for the input, and one follows it.
	cluster.addResults("LockSpans", kv.ErrConflict)
	cluster.addResults("Read", kv.ErrConflict)
	for _, request := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "COPY item FROM STDIN"}, &pgproto3.Bind{}, &pgproto3.Execute{},
		&pgproto3.CopyData{Data: []byte("1\n2\n")}, &pgproto3.CopyDone{}, &pgproto3.Sync{},
	} {
		app.Frontend().Send(request)
	}
	requireResponses(t, app, &pgproto3.ParseComplete{}, &pgproto3.BindComplete{}, &pgproto3.CopyInResponse{}, &pgproto3.CommandComplete{}, &pgproto3.ReadyForQuery{})
	require.Equal(t, "2", app.Run("SELECT count(*) FROM item"))
}

func TestCopyKeepsOnlyTheInputThatFitsInMemory(t *testing.T) {
	registry := prometheus.NewRegistry()
	app := sqltest.Connect(t, startNode(t, sql.Options{MemoryLimit: 32 << 20, Registerer: registry}).CreateDatabase("shop"))
	app.Run("CREATE TABLE line (body text)")
	// The node shares this heap, so its watchdog would blame the statement for input that the test held in memory.
	line := strings.Repeat("x", 1023) + "\n"
	var lines []io.Reader
	for range 16 << 10 {
		lines = append(lines, strings.NewReader(line))
	}
	input := io.MultiReader(append(lines, strings.NewReader("last\n"))...)
	runtime.GC()
	tag, err := app.CopyFrom(t.Context(), input, "COPY line FROM STDIN WHERE body = 'last'")
	require.NoError(t, err)
	require.EqualValues(t, 1, tag.RowsAffected())
	require.Less(t, getMetric(t, registry, "memory_bytes"), float64(1<<20))
}

func TestRetriedPipelineEndsOnlyItsCopyToWithCopyDone(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	app := sqltest.Connect(t, node.CreateDatabase("shop"))
	app.Run("CREATE TABLE item (id int)")
	cluster.addResults("Read", kv.ErrConflict)
	app.Frontend().Send(&pgproto3.Query{String: "COPY item FROM STDIN; COPY (SELECT 1 UNION ALL SELECT id FROM item) TO STDOUT"})
	app.Frontend().Send(&pgproto3.CopyDone{})
	requireResponses(t, app, &pgproto3.CopyInResponse{}, &pgproto3.CommandComplete{}, &pgproto3.CopyOutResponse{}, &pgproto3.CopyData{}, &pgproto3.CopyDone{})
}

// requireResponses sends the queued requests, and compares the types of the responses.
func requireResponses(t *testing.T, connection *sqltest.Connection, expected ...any) {
	require.NoError(t, connection.Frontend().Flush())
	for _, expectedResponse := range expected {
		response, err := connection.ReceiveMessage(t.Context())
		require.NoError(t, err)
		require.IsType(t, expectedResponse, response)
	}
}
