package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

func TestRolesThroughTransportsClonesAndRestores(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	source := cluster.CreateDatabase(t, "source", harness.LargeBudget)
	harness.Execute(t, source.Connect(t, 0), `CREATE USER ann PASSWORD 'first'; CREATE TABLE notes AS SELECT unnest('{ann,ben}'::text[]) AS author;
		GRANT SELECT ON notes TO ann; ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes TO ann USING (author = current_user)`)
	asRole := func(database harness.Database, password string) harness.Database {
		database.RoleName, database.Password = "ann", password
		return database
	}
	requireOwnRows := func(database harness.Database) {
		const query = "SELECT array_agg(author)::text FROM notes"
		socket, err := connectThroughWebSocket(t, cluster, database)
		require.NoError(t, err)
		for _, connection := range []*pgx.Conn{database.Connect(t, 1), socket} {
			require.Equal(t, "{ann}", harness.QueryValue[string](t, connection, query))
			require.Contains(t, sendHTTPQuery(t, cluster, database, query), `"{ann}"`)
		}
	}
	requireRefusal := func(database harness.Database) {
		_, err := pgx.Connect(harness.NewContext(t), database.GetURI(1))
		harness.RequireSQLState(t, err, sqlstate.InvalidPassword)
		require.Contains(t, sendHTTPQuery(t, cluster, database, "TABLE notes"), sqlstate.InvalidPassword)
	}
	requireOwnRows(asRole(source, "first"))

	clone := cloneDatabase(t, cluster, source, "clone")
	requireRefusal(asRole(clone, "first"))
	harness.Execute(t, clone.Connect(t, 0), "ALTER ROLE ann PASSWORD 'cloned'")
	requireOwnRows(asRole(clone, "cloned"))
	requireRefusal(asRole(source, "cloned"))

	snapshot := decodeDatabaseCommand[adminapi.Snapshot](t, cluster, "snapshot", "create", source.Name)
	harness.Execute(t, source.Connect(t, 0), "ALTER ROLE ann PASSWORD 'second'")
	requireRefusal(asRole(source, "first"))
	harness.Execute(t, source.Connect(t, 0), "DROP TABLE notes; ALTER ROLE ann NOLOGIN")
	runDatabaseCommand(t, cluster, "restore", source.Name, "--snapshot", snapshot.ID)
	requireRefusal(asRole(source, "first"))
	requireOwnRows(asRole(source, "second"))
}
