package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsecutiveConstantQueriesShareOneConfirmation(t *testing.T) {
	sender := &matchCountingSender{isMatch: func([]byte) bool { return true }}
	connection := connectThroughSender(t, sender)
	connection.Run("CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1'; CREATE TYPE color AS ENUM ('red')")
	countRequests := func(script string) int64 {
		sender.matchCount.Store(0)
		connection.Run(script)
		return sender.matchCount.Load()
	}
	const queryCount = 20
	connection.Run("BEGIN READ ONLY; SELECT 1")
	for range 2 { // Each message needs its own confirmation.
		require.EqualValues(t, 1, countRequests(strings.Repeat("SELECT 1, length('a');", queryCount)))
	}
	for _, query := range []string{"SELECT get_rate();", "SELECT 'red'::color;", "SELECT current_setting('role');", "SELECT (SELECT 1 FROM pg_class LIMIT 1);"} {
		require.GreaterOrEqual(t, countRequests(strings.Repeat(query, queryCount)), int64(queryCount), query)
		require.GreaterOrEqual(t, countRequests(strings.Repeat("SELECT 1;"+query, queryCount)), int64(2*queryCount), query)
	}
}
