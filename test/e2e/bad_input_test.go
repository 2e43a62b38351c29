package e2e

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

// The harness fails a test in which a node exits.
func TestBadInputNeverStopsANode(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *harness.Cluster){
		"admin requests": testBadAdminRequests,
		"admin token":    testAdminToken,
		"messages":       testMalformedMessages,
		"random bytes":   testRandomBytes,
		"statements":     testBadStatements,
	})
}

// sendRequest sends an admin request to the first query node.
func sendRequest(t *testing.T, cluster *harness.Cluster, method, path, body string) (http.Header, []byte) {
	_, header, content := sendRequestWithAuthorization(t, "Bearer "+cluster.AdminToken, method, cluster.QueryNodes[0].HTTPURL+path, body)
	return header, content
}

func sendRequestWithAuthorization(t *testing.T, authorization, method, url, body string) (int, http.Header, []byte) {
	request, err := http.NewRequestWithContext(harness.NewContext(t), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", authorization)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, content
}

func testBadAdminRequests(t *testing.T, cluster *harness.Cluster) {
	for _, test := range []struct {
		request, body  string
		expectedStatus int
		expectedText   string
	}{
		{"POST /v1/databases", ``, 400, "body"},
		{"POST /v1/databases", `{"name": `, 400, "JSON"},
		{"POST /v1/databases", strings.Repeat("[", 100_000), 400, "depth"},
		{"POST /v1/databases", `{"name": "` + strings.Repeat("a", 1<<20) + `"}`, 413, "too large"},
		{"POST /v1/databases", `{}`, 422, "name"},
		{"POST /v1/databases", `{"name": "a", "budjet": {}}`, 422, "budjet"},
		{"POST /v1/databases", `{"name": "a", "budget": {"burst_ru": "many"}}`, 422, "burst_ru"},
		{"POST /v1/databases", `{"name": "Upper"}`, 400, "Upper"},
		{"POST /v1/databases", `{"name": "-a"}`, 400, "does not match"},
		{"POST /v1/databases", `{"name": "a\n"}`, 400, "does not match"},
		{"POST /v1/databases", `{"name": "` + strings.Repeat("a", 64) + `"}`, 400, "does not match"},
		{"POST /v1/databases", `{"name": "a", "password": ""}`, 400, "password"},
		{"POST /v1/databases", `{"name": "a", "budget": {"ru_per_second": -1}}`, 400, "ru_per_second is -1"},
		{"POST /v1/databases", `{"name": "a", "budget": {"burst_ru": -2.5e3}}`, 400, "burst_ru is -2500"},
		{"POST /v1/databases", `{"name": "a", "budget": {"burst_ru": 1e30}}`, 422, "burst_ru"},
		{"GET /v1/databases?limit=0", ``, 422, "limit"},
		{"GET /v1/databases?after=%00", ``, 400, "after"},
		{"GET /v1/ranges?after=zz", ``, 400, "after"},
		{"GET /v1/databases/a%00b", ``, 404, "does not exist"},
		{"PATCH /v1/databases/missing", `{}`, 404, "does not exist"},
		{"GET /v1/databases/missing/ranges", ``, 404, "does not exist"},
		{"POST /v1/databases/missing/isolate", ``, 404, "does not exist"},
		{"POST /v1/nodes/12345/drain", ``, 404, "node"},
		{"PUT /v1/databases", ``, 405, "no route"},
		{"GET /v1/unknown", ``, 404, "no route"},
		{"GET /unknown", ``, 404, "no route"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		header, content := sendRequest(t, cluster, method, path, test.body)
		var problem adminapi.Problem
		require.NoError(t, json.Unmarshal(content, &problem))
		require.Equal(t, "application/problem+json", header.Get("Content-Type"))
		require.Equal(t, test.expectedStatus, problem.Status, "%s %.80s: %v", test.request, test.body, &problem)
		require.ErrorContains(t, &problem, test.expectedText)
	}
}

func testAdminToken(t *testing.T, cluster *harness.Cluster) {
	getStatus := func(authorization, url string) int {
		status, _, _ := sendRequestWithAuthorization(t, authorization, http.MethodGet, url, "")
		return status
	}
	protectedURLs := []string{cluster.QueryNodes[0].HTTPURL + "/v1/status"}
	for _, node := range cluster.ListNodes() {
		require.Equal(t, http.StatusOK, getStatus("", node.HTTPURL+"/healthz"))
		require.Equal(t, http.StatusOK, getStatus("", node.MetricsURL))
		protectedURLs = append(protectedURLs, node.HTTPURL+"/debug/pprof/goroutine")
	}
	for _, url := range protectedURLs {
		for _, authorization := range []string{"", "Bearer", "Bearer wrong", "Basic " + cluster.AdminToken} {
			require.Equal(t, http.StatusUnauthorized, getStatus(authorization, url), "%s with %q", url, authorization)
		}
		require.Equal(t, http.StatusOK, getStatus("Bearer "+cluster.AdminToken, url))
	}
}

func testBadStatements(t *testing.T, cluster *harness.Cluster) {
	connection := cluster.CreateDatabase(t, "statements", harness.LargeBudget).Connect(t, 0)
	for statement, expected := range map[string]sqlstate.Code{
		"SELEC 1":       sqlstate.SyntaxError,
		"SELECT '\xff'": sqlstate.CharacterNotInRepertoire,
		"SELECT 1 / 0":  sqlstate.DivisionByZero,
		"SELECT 1" + strings.Repeat(" + 1", 100_000):                                  sqlstate.StatementTooComplex,
		"SELECT " + strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000): sqlstate.StatementTooComplex,
		"SELECT repeat('x', 2000000000)":                                              sqlstate.ProgramLimitExceeded,
	} {
		_, err := connection.Exec(harness.NewContext(t), statement)
		harness.RequireSQLState(t, err, expected)
		require.Equal(t, 1, harness.QueryValue[int](t, connection, "SELECT 1"))
	}
}

// exchangeBytes sends content, closes the sending side and returns everything that the server sends before it closes.
func exchangeBytes(t *testing.T, socket net.Conn, content []byte) string {
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(harness.Timeout)))
	// The server may close, or reset, the connection at any point.
	_, _ = socket.Write(content)
	_ = socket.(*net.TCPConn).CloseWrite()
	reply, err := io.ReadAll(socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return string(reply)
}

func makeMessage(kind byte, length uint32, body string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, length), body...)
}

func testMalformedMessages(t *testing.T, cluster *harness.Cluster) {
	database := cluster.CreateDatabase(t, "messages", harness.LargeBudget)
	for _, test := range []struct {
		message  []byte
		expected sqlstate.Code
	}{
		{makeMessage('?', 4, ""), sqlstate.ProtocolViolation},
		{makeMessage('Q', 0, ""), sqlstate.ProtocolViolation},
		{makeMessage('Q', 7, "abc"), sqlstate.ProtocolViolation},
		{makeMessage('B', 8, "\x00\x00\xff\xff"), sqlstate.ProtocolViolation},
		{makeMessage('Q', 1<<30, ""), sqlstate.ProgramLimitExceeded},
	} {
		connection := database.Connect(t, 0).PgConn()
		// After a slow write, pgx has a background read in progress, which would consume the reply.
		require.NoError(t, connection.SyncConn(harness.NewContext(t)))
		reply := exchangeBytes(t, connection.Conn(), test.message)
		require.Contains(t, reply, "C"+string(test.expected), "message %q", test.message)
	}
	require.Equal(t, 1, harness.QueryValue[int](t, database.Connect(t, 0), "SELECT 1"))
}

func testRandomBytes(t *testing.T, cluster *harness.Cluster) {
	source := rand.NewChaCha8([32]byte{})
	for _, node := range cluster.ListNodes() {
		for _, address := range []string{node.Address, strings.TrimPrefix(node.HTTPURL, "http://")} {
			for _, length := range []int{0, 1, 8, 100, 100_000} {
				content := make([]byte, length)
				_, err := source.Read(content)
				require.NoError(t, err)
				socket, err := net.Dial("tcp", address)
				require.NoError(t, err)
				exchangeBytes(t, socket, content)
			}
		}
	}
	require.Equal(t, 1, harness.QueryValue[int](t, cluster.CreateDatabase(t, "survivor", nil).Connect(t, 0), "SELECT 1"))
}
