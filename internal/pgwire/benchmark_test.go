package pgwire_test

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// BenchmarkPointSelect sends pgbench's three forms of a primary-key SELECT. Its allocations include storage's, and
// none of the client's.
func BenchmarkPointSelect(b *testing.B) {
	const text = "SELECT balance FROM account WHERE id = $1"
	arguments, execute := [][]byte{[]byte("1234")}, messages{&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	for name, requests := range map[string]messages{
		"simple":   makeQuery("SELECT balance FROM account WHERE id = 1234"),
		"unnamed":  append(messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{Parameters: arguments}}, execute...),
		"prepared": append(messages{&pgproto3.Bind{PreparedStatement: "s", Parameters: arguments}}, execute...),
	} {
		b.Run(name, func(b *testing.B) {
			connection := sqltest.Connect(b, sqltest.StartNode(b).CreateDatabase("shop"))
			connection.Run("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1234, 5)")
			_, err := connection.Prepare(b.Context(), "s", text, nil)
			require.NoError(b, err)
			require.NoError(b, connection.SyncConn(b.Context()))
			socket, request, response := connection.Conn(), encodeMessages(requests), make([]byte, 1<<10)
			b.ReportAllocs()
			for b.Loop() {
				_, writeError := socket.Write(request)
				size, readError := socket.Read(response)
				if writeError != nil || readError != nil || !bytes.Contains(response[:size], []byte("SELECT 1\x00Z")) {
					b.Fatalf("response %q, errors %v and %v", response[:size], writeError, readError)
				}
			}
		})
	}
}
