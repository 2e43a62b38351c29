package sql_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// connectWithNotices returns a function that executes a query, and returns its notices followed by its SQLSTATE.
func connectWithNotices(t *testing.T, url string) func(query string) []string {
	config, err := pgconn.ParseConfig(url)
	require.NoError(t, err)
	var messages []string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { messages = append(messages, notice.Message) }
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return func(query string) []string {
		messages = nil
		code := sqltest.GetCode(connection.Exec(t.Context(), query).Close())
		return append(messages, code)
	}
}

func TestTimeoutKeepsVerifiedNotices(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	holder, runQuery := sqltest.Connect(t, url), connectWithNotices(t, url)
	holder.Run("CREATE TABLE batch (id int); CREATE TABLE locked (); INSERT INTO batch VALUES (1)")
	holder.Run("BEGIN; LOCK TABLE locked")
	runQuery("SET lock_timeout = 50")
	require.Equal(t, []string{"before", "after", "55P03"},
		runQuery("DO $$ BEGIN UPDATE batch SET id = 2; RAISE NOTICE 'before'; COMMIT; RAISE NOTICE 'after'; LOCK TABLE locked; END $$"))
	require.Equal(t, []string{"2", "55P03"}, runQuery("DO $$ BEGIN RAISE NOTICE '%', (TABLE batch); LOCK TABLE locked; END $$"))
	require.Equal(t, []string{"updated", "55P03"},
		runQuery("DO $$ BEGIN PERFORM FROM batch; UPDATE batch SET id = 3; RAISE NOTICE 'updated'; LOCK TABLE locked; END $$"))
	runQuery("SET statement_timeout = '1s'")
	require.Equal(t, []string{"started", "57014"}, runQuery("DO $$ BEGIN RAISE NOTICE 'started'; PERFORM pg_sleep(60); END $$"))
}

func TestTimeoutSendsNoNoticeOfAReplacedProcedure(t *testing.T) {
	const definition = "CREATE OR REPLACE PROCEDURE report() LANGUAGE plpgsql AS $$ BEGIN "
	appURL, migratorURL := startTwoNodes(t)
	runQuery := connectWithNotices(t, appURL)
	require.Equal(t, []string{""}, runQuery(definition+"RAISE NOTICE 'outdated'; PERFORM pg_sleep(60); END $$"))
	runQuery("SET statement_timeout = 200")
	sqltest.Connect(t, migratorURL).Run(definition + "PERFORM pg_sleep(60); END $$")
	require.Equal(t, []string{"57014"}, runQuery("CALL report()"))
}

func TestTimeoutSendsNoNoticeThatAReplayWouldOmit(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	holder, runQuery := sqltest.Connect(t, url), connectWithNotices(t, url)
	holder.Run("CREATE TABLE account (balance int); CREATE TABLE locked (); INSERT INTO account VALUES (1)")
	holder.Run("BEGIN; LOCK TABLE locked")
	runQuery("SET lock_timeout = 50; BEGIN; SAVEPOINT s")
	require.Equal(t, []string{"55P03"}, runQuery("DO $$ BEGIN RAISE NOTICE '%', (TABLE account); LOCK TABLE locked; END $$"))
}
