package sqlhttp

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/ingress"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/process"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/tenant"
)

type testClient struct {
	t                     *testing.T
	endpoint, databaseURL string
	driverHeaders         []string
	node                  *sqltest.Node
}

func startServer(t *testing.T, node *sqltest.Node) (_ *Handler, url string) {
	return startServerWithIngress(t, node, node.Engine.GetIngress())
}

func startServerWithIngress(t *testing.T, node *sqltest.Node, controller *ingress.Controller) (_ *Handler, url string) {
	handler := NewHandler(node.Engine, node.Server)
	server := process.Security{}.NewHTTPServer(handler, slog.Default())
	controller.ConfigureHTTPServer(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- process.RunHTTPServer(t.Context(), server, listener) }()
	t.Cleanup(func() {
		require.NoError(t, <-served)
		handler.Shutdown(context.Background())
	})
	return handler, "http://" + listener.Addr().String()
}

func startEndpoint(t *testing.T) testClient {
	node := sqltest.StartNode(t)
	_, endpoint := startServer(t, node)
	url := node.CreateDatabase("shop")
	sqltest.Connect(t, url).Run("CREATE TABLE t (id int PRIMARY KEY, name text)")
	return testClient{t, endpoint, url, []string{"Neon-Raw-Text-Output", "Neon-Array-Mode"}, node}
}

// post sends the driver's headers, sets each of flagHeaders to true, and returns the response's body.
func (c testClient) post(expectedStatus int, body string, flagHeaders ...string) string {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.endpoint+"/sql", strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Neon-Connection-String", c.databaseURL)
	for _, name := range append(flagHeaders, c.driverHeaders...) {
		request.Header.Set(name, "true")
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%s", text)
	return string(text)
}

func TestSingleQuery(t *testing.T) {
	client := startEndpoint(t)
	require.JSONEq(t, `{"command": "SELECT", "rowCount": 2, "rowAsArray": true, "rows": [["[\"é\\\n"], [null]], "fields": [
		{"name": "a\"", "dataTypeID": 25, "tableID": 0, "columnID": 0, "dataTypeSize": -1, "dataTypeModifier": -1, "format": "text"}]}`,
		client.post(http.StatusOK, `{"query": "SELECT $1 AS \"a\"\"\" UNION ALL SELECT $2", "params": ["[\"é\\\n", null]}`))
	require.JSONEq(t, `{"command": "DROP", "rowCount": null, "rowAsArray": true, "rows": [], "fields": []}`,
		client.post(http.StatusOK, `{"query": "DROP TABLE t", "params": []}`))
}

func TestPlainRequestGetsObjectsWithJSONValues(t *testing.T) {
	client := startEndpoint(t)
	client.driverHeaders = nil
	require.Contains(t,
		client.post(http.StatusOK, `{"query": "SELECT 1 a, 1::int8 b, true c, 1.5::float8 d, 'NaN'::float8 e, '[1]'::json f, NULL g"}`),
		`"rows":[{"a":1,"b":"1","c":true,"d":1.5,"e":"NaN","f":[1],"g":null}]`)
}

func TestBatchIsAtomic(t *testing.T) {
	client := startEndpoint(t)
	const inserted = `{"command": "INSERT", "rowCount": 1, "rowAsArray": true, "rows": [], "fields": []}`
	makeBatch := func(first, second string) string {
		const insert = `{"query": "INSERT INTO t VALUES ($1)", "params": [`
		return `{"queries": [` + insert + first + `]}, ` + insert + second + `]}]}`
	}
	require.Contains(t, client.post(http.StatusBadRequest, makeBatch("1", "2"), "Neon-Batch-Read-Only"), `"25006"`)
	require.JSONEq(t, `{"results": [`+inserted+`, `+inserted+`]}`, client.post(http.StatusOK, makeBatch("1", `"2"`)))
	require.JSONEq(t, `{"message": "duplicate key value violates unique constraint \"t_pkey\"", "code": "23505", "severity": "ERROR",
		"detail": "Key (id)=(2) already exists.", "schema": "public", "table": "t", "constraint": "t_pkey", "routine": "_bt_check_unique"}`,
		client.post(http.StatusBadRequest, makeBatch("3", "2")))
	require.Equal(t, "2", sqltest.Connect(t, client.databaseURL).Run("SELECT count(*) FROM t"))
	require.JSONEq(t, `{"results": []}`, client.post(http.StatusOK, `{"queries": []}`))
}

func TestBatchIsTransactionBlock(t *testing.T) {
	client := startEndpoint(t)
	post := func(expectedStatus int, texts ...string) string {
		return client.post(expectedStatus, `{"queries": [{"query": "`+strings.Join(texts, `"}, {"query": "`)+`"}]}`)
	}
	require.Contains(t, post(http.StatusOK, "LOCK TABLE t", "INSERT INTO t VALUES (1)", "SAVEPOINT a", "INSERT INTO t VALUES (2)",
		"ROLLBACK TO a", "RELEASE a", "DECLARE c CURSOR FOR SELECT 'sum ' || sum(id) FROM t", "FETCH ALL FROM c"), "sum 1")
	require.Contains(t, post(http.StatusBadRequest, "DO $$BEGIN INSERT INTO t VALUES (3); COMMIT; END$$", "SELECT 1"), `"2D000"`)
	require.Contains(t, post(http.StatusBadRequest, "VACUUM"), `"25001"`)
	require.Contains(t, post(http.StatusBadRequest, "INSERT INTO t VALUES (4)", "COMMIT", "SELECT 1 / 0"), `"2D000"`)
	require.Contains(t, post(http.StatusBadRequest, "SELECT 1", "ROLLBACK", "INSERT INTO t VALUES (5)"), `"2D000"`)
	require.Contains(t, post(http.StatusBadRequest, "BEGIN", "INSERT INTO t VALUES (6)", "COMMIT AND CHAIN"), `"2D000"`)
	post(http.StatusOK, "BEGIN", "INSERT INTO t VALUES (0)", "COMMIT")
	require.Equal(t, "1", sqltest.Connect(t, client.databaseURL).Run("SELECT sum(id) FROM t"))
}

func TestBadRequestsKeepSQLState(t *testing.T) {
	client := startEndpoint(t)
	for body, expectedCode := range map[string]string{
		`{"query"`:                            "08P01",
		`{}`:                                  "08P01",
		`{"query": "SELECT 1; SELECT 2"}`:     "42601",
		`{"query": "SELECT 1\u0000; oops"}`:   "22021",
		"{\"query\": \"SELECT '\xe9'\"}":      "22021",
		`{"query": "BEGIN"}`:                  "0A000",
		`{"query": "COPY t TO STDOUT"}`:       "0A000",
		strings.Repeat(" ", maxRequestSize+1): "54000",
	} {
		require.Contains(t, client.post(http.StatusBadRequest, body), `"code":"`+expectedCode)
	}
	client.databaseURL = strings.Replace(client.databaseURL, sqltest.Password, "wrong", 1)
	require.Contains(t, client.post(http.StatusBadRequest, `{"query": "SELECT 1"}`), `"28P01"`)
}

func TestRequestSeesLifecycleChanges(t *testing.T) {
	client := startEndpoint(t)
	const selectOne = `{"query": "SELECT 1"}`
	client.post(http.StatusOK, selectOne)
	otherNode := sqltest.StartNodeWithOptions(t, client.node.Cluster, sql.Options{}, pgwire.Options{})
	sqltest.Connect(t, otherNode.GetURL("shop")).Run("ALTER DATABASE shop SET timezone = 'Asia/Tokyo'")
	require.Contains(t, client.post(http.StatusOK, `{"query": "INSERT INTO t VALUES (1, current_setting('timezone')) RETURNING name"}`), "Asia/Tokyo")
	sqltest.Connect(t, otherNode.GetURL("shop")).Run("ALTER DATABASE shop SET timezone = 'Europe/Paris'")
	const showTimeZone = `{"query": "SHOW timezone"}`
	require.Contains(t, client.post(http.StatusOK, showTimeZone), "Europe/Paris")

	require.NoError(t, client.node.Cluster.DeleteDatabase(t.Context(), "shop"))
	for _, body := range []string{showTimeZone, selectOne} {
		require.Contains(t, client.post(http.StatusBadRequest, body), `"28P01"`)
	}

	client.node.CreateDatabase("shop")
	client.post(http.StatusOK, `{"query": "CREATE TABLE t (id int)"}`)
	require.NoError(t, client.node.Cluster.DeleteDatabase(t.Context(), "shop"))
	client.node.CreateDatabase("shop")
	require.Contains(t, client.post(http.StatusBadRequest, `{"query": "SELECT * FROM t"}`), `"42P01"`)
}

func TestReplacedPasswordIsRejectedAtOnce(t *testing.T) {
	client := startEndpoint(t)
	const selectOne = `{"query": "SELECT 1"}`
	client.post(http.StatusOK, selectOne)
	verifier, err := tenant.MakeVerifier("replacement", 1)
	require.NoError(t, err)
	_, err = client.node.Cluster.UpdateDatabase(t.Context(), "shop", kv.DatabaseUpdate{Verifier: verifier})
	require.NoError(t, err)
	require.Contains(t, client.post(http.StatusBadRequest, selectOne), `"28P01"`)
	client.databaseURL = "postgres://shop:replacement@host/shop"
	client.post(http.StatusOK, selectOne)
}

func (c testClient) makeTunnelConfig() *pgconn.Config {
	config, err := pgconn.ParseConfig(c.databaseURL)
	require.NoError(c.t, err)
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		socket, _, err := websocket.Dial(ctx, c.endpoint+"/v2", nil) //nolint:bodyclose // Dial closes it.
		if err != nil {
			return nil, err
		}
		return websocket.NetConn(context.Background(), socket, websocket.MessageBinary), nil
	}
	return config
}

func TestWebSocketReportsWhyItCloses(t *testing.T) {
	client := startEndpoint(t)
	startSession := func(text string) *pgconn.PgConn {
		connection, err := pgconn.ConnectConfig(t.Context(), client.makeTunnelConfig())
		require.NoError(t, err)
		require.NoError(t, connection.Exec(t.Context(), text).Close())
		return connection
	}
	for text, expectedCode := range map[string]string{
		"SET idle_session_timeout = 50":                       "57P05",
		"BEGIN; SET idle_in_transaction_session_timeout = 50": "25P03",
	} {
		require.Equal(t, expectedCode, sqltest.GetCode(startSession(text).WaitForNotification(t.Context())))
	}
	idle, stopped := startSession("SELECT 1"), make(chan error)
	go func() { stopped <- client.node.Server.Shutdown(t.Context()) }()
	require.Equal(t, "57P01", sqltest.GetCode(idle.WaitForNotification(t.Context())))
	require.NoError(t, <-stopped)
}

func TestShutdownDoesNotAwaitAWebSocketThatIsNotRead(t *testing.T) {
	client := startEndpoint(t)
	_, err := pgconn.ConnectConfig(t.Context(), client.makeTunnelConfig())
	require.NoError(t, err)
	// The library alone waits 5 s for the Close frame.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	require.NoError(t, client.node.Server.Shutdown(ctx))
}

func TestWebSocketCloseFrameCancelsStatement(t *testing.T) {
	client := startEndpoint(t)
	connection, err := pgconn.ConnectConfig(t.Context(), client.makeTunnelConfig())
	require.NoError(t, err)
	require.NoError(t, connection.Exec(t.Context(), "SELECT pg_advisory_lock(1)").Close())
	connection.Exec(t.Context(), "SELECT pg_sleep(1e6)")
	// Close succeeds only if the server answers its frame.
	require.NoError(t, connection.Conn().Close())
	sqltest.Connect(t, client.databaseURL).Run("SET lock_timeout = '1 min'; SELECT pg_advisory_lock(1)")
}

func TestIdleWebSocketAnswersPings(t *testing.T) {
	client := startEndpoint(t)
	config := client.makeTunnelConfig()
	var socket *websocket.Conn
	config.DialFunc = func(ctx context.Context, _, _ string) (_ net.Conn, err error) {
		if socket, _, err = websocket.Dial(ctx, client.endpoint+"/v2", nil); err != nil { //nolint:bodyclose // Dial closes it.
			return nil, err
		}
		return websocket.NetConn(context.Background(), socket, websocket.MessageBinary), nil
	}
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, connection.Exec(t.Context(), "SET idle_in_transaction_session_timeout = 500").Close())
	time.Sleep(700 * time.Millisecond)
	socket.CloseRead(t.Context())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, socket.Ping(ctx))
}

func TestWebSocketTunnel(t *testing.T) {
	config := startEndpoint(t).makeTunnelConfig()
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	large := []byte(strings.Repeat("x", 1<<20))
	result := connection.ExecParams(t.Context(), "SELECT $1", [][]byte{large}, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Len(t, result.Rows[0][0], len(large))
	require.NoError(t, connection.Close(t.Context()))

	config.Password = "wrong"
	_, err = pgconn.ConnectConfig(t.Context(), config)
	require.Equal(t, "28P01", sqltest.GetCode(err))
}
