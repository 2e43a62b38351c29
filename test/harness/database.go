package harness

import (
	"cmp"
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// LargeBudget never throttles a test.
var LargeBudget = &adminapi.BudgetUpdate{RUPerSecond: new(int64(100_000_000)), BurstRU: new(int64(1_000_000_000))}

// Database is a database of a test cluster.
type Database struct {
	adminapi.CreatedDatabase
	// RoleName, if set, is the user of GetURI instead of the owner.
	RoleName string
	cluster  *Cluster
}

// CreateDatabase creates a database with a generated password. A nil budget means the default.
func (c *Cluster) CreateDatabase(t testing.TB, name string, budget *adminapi.BudgetUpdate) Database {
	t.Helper()
	created, err := c.Admin.CreateDatabase(NewContext(t), name, adminapi.DatabaseSettings{Budget: budget})
	require.NoError(t, err)
	return Database{CreatedDatabase: created, cluster: c}
}

// GetURI returns the database's connection URI on the query node at queryNodeIndex.
func (d Database) GetURI(queryNodeIndex int) string {
	uri := adminapi.MakeConnectionURI(d.cluster.QueryNodes[queryNodeIndex].Address, d.Name, d.Password)
	return strings.Replace(uri, "//"+d.Name+":", "//"+cmp.Or(d.RoleName, d.Name)+":", 1)
}

// Connect connects through the query node at queryNodeIndex. The connection closes with the test.
func (d Database) Connect(t testing.TB, queryNodeIndex int) *pgx.Conn {
	t.Helper()
	connection, err := pgx.Connect(NewContext(t), d.GetURI(queryNodeIndex))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

// Execute runs statements that must succeed.
func Execute(t testing.TB, connection *pgx.Conn, statement string, arguments ...any) {
	t.Helper()
	_, err := connection.Exec(NewContext(t), statement, arguments...)
	require.NoError(t, err, "%.200s", statement)
}

// QueryValue runs a query that must return one row, and returns its only column.
func QueryValue[Value any](t testing.TB, connection *pgx.Conn, statement string, arguments ...any) (value Value) {
	t.Helper()
	require.NoError(t, connection.QueryRow(NewContext(t), statement, arguments...).Scan(&value), "%.200s", statement)
	return value
}

// RequireSQLState requires that err is a server error with the expected code, and returns it.
func RequireSQLState(t testing.TB, err error, expected sqlstate.Code) pgconn.PgError {
	t.Helper()
	var serverError *pgconn.PgError
	require.ErrorAs(t, err, &serverError)
	require.EqualValues(t, expected, serverError.Code, serverError.Message)
	return *serverError
}
