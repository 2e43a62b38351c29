package sql_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestRetriedPipelinePlansAgainAfterSchemaChange(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	url := node.CreateDatabase("shop")
	app, migrator := sqltest.Connect(t, url), sqltest.Connect(t, url)
	app.Run("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int); INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)")
	// The DELETE first restarts its pipeline. The migration then commits between its planning and its start.
	cluster.addResults("FindMigration", kv.ErrConflict)
	cluster.addHook("FindMigration", func(context.Context) error {
		migrator.Run("ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent")
		return nil
	})
	for _, request := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Bind{}, &pgproto3.Execute{},
		&pgproto3.Parse{Name: "remove", Query: "DELETE FROM parent WHERE id = $1"},
		&pgproto3.Bind{PreparedStatement: "remove", Parameters: [][]byte{[]byte("1")}}, &pgproto3.Execute{}, &pgproto3.Sync{},
	} {
		app.Frontend().Send(request)
	}
	requireResponses(t, app, &pgproto3.ParseComplete{}, &pgproto3.BindComplete{}, &pgproto3.DataRow{}, &pgproto3.CommandComplete{},
		&pgproto3.ParseComplete{}, &pgproto3.BindComplete{})
	response, err := app.ReceiveMessage(t.Context())
	require.NoError(t, err)
	require.IsType(t, &pgproto3.ErrorResponse{}, response)
	require.Equal(t, "23503", response.(*pgproto3.ErrorResponse).Code)
}

func TestSchemaChangeWaitsForLongPipeline(t *testing.T) {
	const rowCount = 4000
	node, cluster := startScriptedNode(t, sql.Options{})
	url := node.CreateDatabase("shop")
	app, migrator := sqltest.Connect(t, url), sqltest.Connect(t, url)
	app.Run("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent); INSERT INTO parent VALUES (1)")
	migrator.Run("SET lock_timeout = 20")
	migrationCodes := make(chan string, 1)
	cluster.addHook("Commit", func(context.Context) error {
		migrationCodes <- migrator.TryRun("ALTER TABLE parent ADD nickname text")
		return nil
	})
	var batch pgconn.Batch
	for range rowCount {
		batch.ExecParams("INSERT INTO child VALUES (1)", nil, nil, nil, nil)
	}
	_, err := app.ExecBatch(t.Context(), &batch).ReadAll()
	require.NoError(t, err)
	require.Equal(t, "55P03", <-migrationCodes)
	require.Equal(t, "4000", app.Run("SELECT count(*) FROM child"))
}
