package sql_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const cursorSchema = `CREATE TABLE item (id int PRIMARY KEY, price int, notes text); CREATE TABLE other (id int); INSERT INTO other VALUES (1);
	INSERT INTO item SELECT id, 1, repeat('x', 1000) FROM generate_series(1, 5000) id`

func TestBlockLocksTheRowsOfItsCursor(t *testing.T) {
	forEachLayout(t, cursorSchema, func(t *testing.T, reader, writer *sqltest.Connection) {
		reader.Run("BEGIN; DECLARE items CURSOR FOR SELECT price FROM item WHERE id <= 2")
		writer.Run("UPDATE item SET price = 2 WHERE id = 3")
		require.Equal(t, "1", reader.Run("FETCH 1 FROM items"))
		reader.Run("UPDATE other SET id = 2")
		writer.Run("SET lock_timeout = 20")
		require.Equal(t, "55P03", writer.TryRun("UPDATE item SET price = 2 WHERE id = 1"))
		reader.Run("COMMIT")
	})
}

func TestQueryBesideCursorSeesLatestCommits(t *testing.T) {
	forEachLayout(t, cursorSchema, func(t *testing.T, reader, writer *sqltest.Connection) {
		reader.Run("BEGIN; DECLARE items CURSOR FOR SELECT * FROM item; FETCH 1 FROM items")
		writer.Run("UPDATE other SET id = 2")
		require.Equal(t, "2", reader.Run("SELECT id FROM other"))
		reader.Run("UPDATE other SET id = id + 1; COMMIT")
	})
}

// A read at DECLARE could take an update lock, on which blocks with generated cursor names would exclude each other.
func TestDeclareReadsNoKey(t *testing.T) {
	node, cluster := startScriptedNode(t, sql.Options{})
	reader := sqltest.Connect(t, node.CreateDatabase("shop"))
	reader.Run("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
	reader.Run("SELECT id FROM item")
	reader.Run("BEGIN")
	var hasRead atomic.Bool
	cluster.addHook("Read", func(context.Context) error { hasRead.Store(true); return nil })
	reader.Run("DECLARE items CURSOR FOR SELECT id FROM item")
	require.False(t, hasRead.Load())
	require.Equal(t, "1", reader.Run("FETCH ALL FROM items"))
	require.True(t, hasRead.Load())
}

func TestCursorsBesideTransfersAreSerializable(t *testing.T) {
	const schema = "CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account SELECT generate_series(1, 4), 100"
	forEachLayout(t, schema, func(t *testing.T, reader, writer *sqltest.Connection) {
		var transfers sync.WaitGroup
		defer transfers.Wait()
		transfers.Go(func() {
			for range 200 {
				assert.Empty(t, writer.TryRun("UPDATE account SET balance = balance + CASE id WHEN 1 THEN 1 ELSE -1 END WHERE id IN (1, 4)"))
			}
		})
		for range 50 {
			reader.Run("BEGIN")
			reader.Run("DECLARE head CURSOR FOR SELECT sum(balance) FROM account WHERE id <= 2")
			reader.Run("DECLARE tail CURSOR FOR SELECT sum(balance) FROM account WHERE id > 2")
			tailSum, headSum := reader.Run("FETCH 1 FROM tail"), reader.Run("FETCH 1 FROM head")
			require.Equal(t, "400", reader.Run("SELECT "+headSum+" + "+tailSum))
			// This write changes no balance unless tailSum is outdated.
			require.Contains(t, []string{"", "40001", "40P01"}, reader.TryRun("UPDATE account SET balance = "+tailSum+" - 100 WHERE id = 4"))
			reader.Run("COMMIT")
		}
		transfers.Wait()
		require.Equal(t, "{300,100,100,-100}", reader.Run("SELECT array_agg(balance ORDER BY id) FROM account"))
	})
}
