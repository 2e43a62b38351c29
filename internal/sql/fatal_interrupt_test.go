package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// completionDiscarder is the sql.Client of statements without rows or notices.
type completionDiscarder struct{ sql.Client }

func (completionDiscarder) AppendCompletion(output []byte, _ *sql.Result, _ []byte) []byte {
	return output
}

// A full node can evict a session between the arrival of its BEGIN and the start of that statement.
func TestNoBlockStartsAfterFatalInterrupt(t *testing.T) {
	node := sqltest.StartNode(t)
	node.CreateDatabase("shop")
	login, err := node.Engine.StartLogin(t.Context(), "shop", "shop")
	require.NoError(t, err)
	session, err := login.OpenSession(sql.SessionOptions{Client: completionDiscarder{}})
	require.NoError(t, err)
	defer session.Close()
	session.Resume()
	require.NoError(t, session.ExecuteQuery("BEGIN"))
	require.NoError(t, session.ExecuteQuery("ROLLBACK"))
	cause := &sqlstate.Error{Severity: sql.SeverityFatal, Code: sqlstate.IdleSessionTimeout}
	session.Interrupt(cause)
	require.Equal(t, cause, session.ExecuteQuery("BEGIN"))
}
