package pgwire_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

type messages = []pgproto3.FrontendMessage

// rawClient is an authenticated connection that exchanges single messages.
type rawClient struct {
	t        *testing.T
	socket   net.Conn
	frontend *pgproto3.Frontend
}

func connectRaw(t *testing.T, url string) *rawClient {
	connection := sqltest.Connect(t, url)
	// After a slow write, pgx has a background read in progress, which would consume the next response.
	require.NoError(t, connection.SyncConn(t.Context()))
	hijacked, err := connection.Hijack()
	require.NoError(t, err)
	t.Cleanup(func() { _ = hijacked.Conn.Close() })
	require.NoError(t, hijacked.Conn.SetDeadline(time.Now().Add(time.Minute)))
	return &rawClient{t: t, socket: hijacked.Conn, frontend: pgproto3.NewFrontend(hijacked.Conn, hijacked.Conn)}
}

// exchange sends requests and requires the responses that expected summarizes.
func (c *rawClient) exchange(requests messages, expected string) {
	c.t.Helper()
	for _, request := range requests {
		c.frontend.Send(request)
	}
	require.NoError(c.t, c.frontend.Flush())
	var summaries []string
	for range strings.Fields(expected) {
		response, err := c.frontend.Receive()
		require.NoError(c.t, err, "after %v", summaries)
		summaries = append(summaries, summarizeMessage(response))
		require.True(c.t, strings.HasPrefix(expected, strings.Join(summaries, " ")), "expected %s, received %v", expected, summaries)
	}
}

// summarizeMessage returns the kind of a message, with its main field.
func summarizeMessage(response pgproto3.BackendMessage) string {
	encoded, _ := response.Encode(nil)
	var field string
	switch response := response.(type) {
	case *pgproto3.DataRow:
		field = string(bytes.Join(response.Values, []byte(",")))
	case *pgproto3.CommandComplete:
		field = strings.ReplaceAll(string(response.CommandTag), " ", "_")
	case *pgproto3.ErrorResponse:
		field = response.Code
	case *pgproto3.ReadyForQuery:
		field = string(response.TxStatus)
	case *pgproto3.ParameterStatus:
		field = response.Name + "=" + response.Value
	default:
		return string(encoded[:1])
	}
	return fmt.Sprintf("%c:%s", encoded[0], field)
}

func encodeMessages(requests messages) (encoded []byte) {
	for _, request := range requests {
		encoded, _ = request.Encode(encoded)
	}
	return encoded
}

func makeQuery(text string) messages { return messages{&pgproto3.Query{String: text}} }

func TestRowLimitsSuspendPortal(t *testing.T) {
	client := connectRaw(t, sqltest.StartNode(t).CreateDatabase("shop"))
	client.exchange(messages{
		&pgproto3.Parse{Query: "SELECT generate_series(1, $1::int)"}, &pgproto3.Bind{DestinationPortal: "p", Parameters: [][]byte{[]byte("3")}},
		&pgproto3.Describe{ObjectType: 'P', Name: "p"}, &pgproto3.Flush{},
	}, "1 2 T")
	fetch := messages{&pgproto3.Execute{Portal: "p", MaxRows: 2}, &pgproto3.Flush{}}
	client.exchange(fetch, "D:1 D:2 s")
	client.exchange(fetch, "D:3 C:SELECT_1")
	client.exchange(fetch, "C:SELECT_0")
	client.exchange(messages{&pgproto3.Sync{}}, "Z:I")
	client.exchange(fetch, "E:34000")
	client.exchange(messages{&pgproto3.Parse{Query: "skipped"}, &pgproto3.Sync{}}, "Z:I")
}

func TestExtendedProtocolReportsMisuse(t *testing.T) {
	client := connectRaw(t, sqltest.StartNode(t).CreateDatabase("shop"))
	sync := &pgproto3.Sync{}
	client.exchange(messages{&pgproto3.Parse{}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, sync}, "1 2 n I Z:I")
	client.exchange(makeQuery("-- ping"), "I Z:I")
	client.exchange(messages{&pgproto3.Bind{}, sync}, "E:26000 Z:I")
	named := &pgproto3.Parse{Name: "s", Query: "SELECT $1::int, 2, 3"}
	client.exchange(messages{named, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, named, sync}, "1 t T E:42P05 Z:I")
	client.exchange(messages{&pgproto3.Bind{PreparedStatement: "s"}, sync}, "E:08P01 Z:I")
	bind := &pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{nil}, ResultFormatCodes: []int16{0, 1}}
	client.exchange(messages{bind, &pgproto3.Execute{}, sync}, "2 E:08P01 Z:I")
	bind = &pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{[]byte("\xff")}}
	client.exchange(messages{bind, &pgproto3.Execute{}, sync}, "2 E:22021 Z:I")
	client.exchange(messages{&pgproto3.Close{ObjectType: 'S', Name: "s"}, &pgproto3.Close{ObjectType: 'P', Name: "missing"}, named, sync}, "3 3 1 Z:I")
	client.exchange(makeQuery("BEGIN; SET application_name = x"), "C:BEGIN C:SET S:application_name=x Z:T")
	client.exchange(messages{&pgproto3.Parse{Query: "SELEC"}, sync}, "E:42601 S:application_name= Z:E")
	client.exchange(messages{&pgproto3.Parse{Query: "SELECT 1"}, sync}, "E:25P02 Z:E")
}

func TestStaleStatementFailsInPlaceOfBindComplete(t *testing.T) {
	client := connectRaw(t, sqltest.StartNode(t).CreateDatabase("shop"))
	client.exchange(makeQuery("CREATE TABLE t (a int)"), "C:CREATE_TABLE Z:I")
	execute := messages{&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	client.exchange(append(messages{&pgproto3.Parse{Name: "s", Query: "SELECT * FROM t"}}, execute...), "1 2 C:SELECT_0 Z:I")
	client.exchange(makeQuery("ALTER TABLE t ADD b int"), "C:ALTER_TABLE Z:I")
	client.exchange(execute, "E:0A000 Z:I")
}

func TestFailedDescribeUndoesParse(t *testing.T) {
	node := sqltest.StartNode(t)
	client := connectRaw(t, node.CreateDatabase("shop"))
	migrator := sqltest.Connect(t, sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{}).GetURL("shop"))
	client.exchange(makeQuery("CREATE TABLE t ()"), "C:CREATE_TABLE Z:I")
	prepare := messages{&pgproto3.Parse{Name: "s", Query: "SELECT FROM t"}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}}
	migrator.Run("DROP TABLE t")
	client.exchange(prepare, "E:42P01 Z:I")
	migrator.Run("CREATE TABLE t ()")
	client.exchange(prepare, "1 t T Z:I")
}

func TestViolationInBatchBelongsToItsStatement(t *testing.T) {
	client := connectRaw(t, sqltest.StartNode(t).CreateDatabase("shop"))
	client.exchange(makeQuery("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2)"), "C:CREATE_TABLE C:INSERT_0_1 Z:I")
	inserts := messages{&pgproto3.Parse{Query: "INSERT INTO t VALUES ($1)"}}
	for _, id := range []string{"1", "2", "3"} {
		inserts = append(inserts, &pgproto3.Bind{Parameters: [][]byte{[]byte(id)}}, &pgproto3.Execute{})
	}
	sync := &pgproto3.Sync{}
	for _, suffix := range []messages{
		{sync}, {&pgproto3.Flush{}, sync}, {&pgproto3.Close{ObjectType: 'P'}, sync}, {&pgproto3.Parse{Query: "SELEC"}, sync},
		{&pgproto3.Parse{Name: "skipped", Query: "SELECT 1"}, &pgproto3.Describe{ObjectType: 'S', Name: "skipped"}, sync},
	} {
		client.exchange(slices.Concat(inserts, suffix), "1 2 C:INSERT_0_1 2 E:23505 Z:I")
	}
	for _, suffix := range []string{"SELECT 1", "BEGIN", "COMMIT", "ROLLBACK", "SELECT generate_series(1, 100000)", "PREPARE p AS SELECT 1"} {
		client.exchange(makeQuery("INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); "+suffix), "C:INSERT_0_1 E:23505 Z:I")
	}
}

func TestLateSyncCommits(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	client, observer := connectRaw(t, url), sqltest.Connect(t, url)
	observer.Run("CREATE TABLE t (id int)")
	client.exchange(messages{&pgproto3.Parse{Query: "INSERT INTO t VALUES (1)"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Flush{}}, "1 2 C:INSERT_0_1")
	require.Equal(t, "0", observer.Run("SELECT count(*) FROM t"))
	observer.Run("CREATE TABLE other ()")
	client.exchange(messages{&pgproto3.Sync{}}, "Z:I")
	require.Equal(t, "1", observer.Run("SELECT count(*) FROM t"))
}

func TestCopyMessages(t *testing.T) {
	client := connectRaw(t, sqltest.StartNode(t).CreateDatabase("shop"))
	client.exchange(makeQuery("CREATE TABLE t (id int)"), "C:CREATE_TABLE Z:I")
	data := func(text string) *pgproto3.CopyData { return &pgproto3.CopyData{Data: []byte(text)} }
	client.exchange(messages{&pgproto3.Parse{Query: "COPY t FROM STDIN"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}}, "1 2 G")
	client.exchange(messages{data("1\n2"), data("3\n"), &pgproto3.CopyDone{}, &pgproto3.Sync{}}, "C:COPY_2 Z:I")
	client.exchange(makeQuery("COPY t FROM STDIN"), "G")
	client.exchange(messages{data("4\n"), &pgproto3.CopyFail{Message: "aborted"}}, "E:57014 Z:I")
	client.exchange(makeQuery("COPY t FROM STDIN"), "G")
	client.exchange(messages{data("4\n\\.\nignored\n"), &pgproto3.CopyFail{Message: "aborted"}}, "E:57014 Z:I")
	client.exchange(makeQuery("COPY t FROM STDIN"), "G")
	client.exchange(messages{data("x\n"), data("5\n"), &pgproto3.CopyDone{}}, "E:22P02 Z:I")
	client.exchange(makeQuery("COPY t TO STDOUT"), "H d d c C:COPY_2 Z:I")
}

func TestLargeValuesAndBinaryFormats(t *testing.T) {
	connection, err := pgx.Connect(t.Context(), sqltest.StartNode(t).CreateDatabase("shop"))
	require.NoError(t, err)
	defer connection.Close(t.Context())
	for _, size := range []int{0, 3000, 70_000, 5 << 20, 10} {
		var echoed []byte
		var number int64
		expected := bytes.Repeat([]byte{0xfe}, size)
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT $1::bytea, $2::int8 + 1", expected, size).Scan(&echoed, &number))
		require.True(t, bytes.Equal(expected, echoed))
		require.EqualValues(t, size+1, number)
	}
}

func TestMalformedMessagesGetErrors(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	for input, expected := range map[string]string{
		"Q\x7f\xff\xff\xff":                       "E:54000",
		"Q\xff\xff\xff\xff":                       "E:08P01",
		"Q\x00\x00\x00\x03":                       "E:08P01",
		"?\x00\x00\x00\x04":                       "E:08P01",
		"Q\x00\x00\x00\x05x":                      "E:08P01 Z:I",
		"Q\x00\x00\x00\x08a\x00b\x00":             "E:08P01 Z:I",
		"B\x00\x00\x00\x08\x00\x00\xff\xff":       "E:08P01",
		"D\x00\x00\x00\x06X\x00S\x00\x00\x00\x04": "E:08P01 Z:I",
	} {
		client := connectRaw(t, url)
		_, err := client.socket.Write([]byte(input))
		require.NoError(t, err)
		client.exchange(nil, expected)
	}
}

func TestClientThatNeverReadsBlocksOnlyItself(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	for range 4 {
		connectRaw(t, url).exchange(makeQuery("SELECT generate_series(1, 1000000000)"), "T")
	}
	require.Equal(t, "1000000", sqltest.Connect(t, url).Run("SELECT count(*) FROM generate_series(1, 1000000)"))
}

// FuzzMessages requires that an authenticated client's bytes never cause an internal error or a malformed response.
func FuzzMessages(f *testing.F) {
	for _, requests := range []messages{
		makeQuery("BEGIN; SAVEPOINT s; DECLARE c CURSOR FOR SELECT 1; FETCH c; ROLLBACK TO s; COMMIT"),
		{
			&pgproto3.Parse{Name: "s", Query: "SELECT $1, $2::text", ParameterOIDs: []uint32{23}}, &pgproto3.Describe{ObjectType: 'S', Name: "s"},
			&pgproto3.Bind{
				DestinationPortal: "p", PreparedStatement: "s", ParameterFormatCodes: []int16{1, 0},
				Parameters: [][]byte{{0, 0, 0, 1}, nil}, ResultFormatCodes: []int16{1},
			},
			&pgproto3.Describe{ObjectType: 'P', Name: "p"}, &pgproto3.Flush{}, &pgproto3.Execute{Portal: "p", MaxRows: 1},
			&pgproto3.Query{String: "FETCH p"}, &pgproto3.Execute{Portal: "p"}, &pgproto3.Close{ObjectType: 'P', Name: "p"}, &pgproto3.Sync{},
		},
		{&pgproto3.Query{String: "CREATE TABLE t (a int); COPY t FROM STDIN; DROP TABLE t"}, &pgproto3.CopyData{Data: []byte("1\n")}, &pgproto3.CopyDone{}},
	} {
		f.Add(encodeMessages(requests))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		client := connectRaw(t, sqltest.StartNode(t).CreateDatabase("shop")+"&statement_timeout=1000")
		go func() {
			_, _ = client.socket.Write(input)
			_ = client.socket.(*net.TCPConn).CloseWrite()
		}()
		output, _ := io.ReadAll(client.socket)
		require.NotContains(t, string(output), "CXX000\x00")
		for len(output) > 0 {
			size := 1 + int(binary.BigEndian.Uint32(output[1:]))
			_, err := pgproto3.NewFrontend(bytes.NewReader(output[:size]), io.Discard).Receive()
			require.NoError(t, err)
			output = output[size:]
		}
	})
}
