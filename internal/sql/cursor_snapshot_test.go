package sql_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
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

// cursorOpeners open the cursor "items" on a query within a block.
var cursorOpeners = map[string]func(t *testing.T, session *sqltest.Connection, query string){
	"DECLARE": func(_ *testing.T, session *sqltest.Connection, query string) {
		session.Run("DECLARE items CURSOR FOR " + query)
	},
	"OPEN": func(_ *testing.T, session *sqltest.Connection, query string) {
		session.Run("DO $do$ DECLARE items refcursor := 'items'; BEGIN OPEN items FOR " + query + "; END $do$")
	},
	"Bind": func(t *testing.T, session *sqltest.Connection, query string) {
		bindNamedPortal(t, session, "items", query)
	},
}

// The result with notes exceeds what a cursor reads at its start.
func TestCursorOmitsLaterCommits(t *testing.T) {
	for name, open := range cursorOpeners {
		for _, columns := range []string{"a.price", "a.price, a.notes, now()"} {
			for _, from := range []string{"item a", "item a JOIN item b ON b.id = a.id AND b.price = 1"} {
				t.Run(name+" "+columns+" from "+from, func(t *testing.T) {
					forEachLayout(t, cursorSchema, func(t *testing.T, reader, writer *sqltest.Connection) {
						reader.Run("BEGIN")
						open(t, reader, "SELECT "+columns+" FROM "+from+" ORDER BY a.id")
						if from != "item a" && columns != "a.price" {
							reader.Run("MOVE 4500 items")
						}
						writer.Run("INSERT INTO item VALUES (5001, 1); UPDATE item SET price = 2 WHERE id = 5000; DELETE FROM item WHERE id = 4999")
						results, err := reader.Exec(t.Context(), "FETCH ALL items").ReadAll()
						require.NoError(t, err)
						require.Zero(t, len(results[0].Rows)%500)
						require.Equal(t, "1", string(results[0].Rows[len(results[0].Rows)-2][0]))
						require.Equal(t, "1", string(results[0].Rows[len(results[0].Rows)-1][0]))
						reader.Run("COMMIT")
					})
				})
			}
		}
	}
}

func TestWritingBlockLocksTheUnfetchedRowsOfItsCursor(t *testing.T) {
	for name, open := range cursorOpeners {
		t.Run(name, func(t *testing.T) {
			forEachLayout(t, cursorSchema, func(t *testing.T, job, writer *sqltest.Connection) {
				job.Run("BEGIN; UPDATE other SET id = 2")
				open(t, job, "SELECT id FROM item WHERE id > 4990")
				writer.Run("SET lock_timeout = 20; UPDATE item SET price = 2 WHERE id = 1")
				require.Equal(t, "55P03", writer.TryRun("INSERT INTO item VALUES (5001)"))
				job.Run("COMMIT")
			})
		})
	}
}

func TestBlockWritesAfterALargeCursorOnlyIfItsRowsHold(t *testing.T) {
	forEachLayout(t, cursorSchema, func(t *testing.T, job, writer *sqltest.Connection) {
		for _, step := range []struct{ change, expectedCode string }{{"UPDATE other SET id = 3", ""}, {"UPDATE item SET price = 2 WHERE id = 5000", "40001"}} {
			job.Run("BEGIN; DECLARE items CURSOR FOR TABLE item")
			job.Run("MOVE 4500 items")
			writer.Run(step.change)
			job.Run("MOVE ALL items")
			require.Equal(t, step.expectedCode, job.TryRun("INSERT INTO other VALUES (4); COMMIT"), step.change)
			job.Run("ROLLBACK")
		}
	})
}

// Without its locks, the block's write after the last row would get 40001 on every attempt while others write the table.
func TestLargeCursorOverOneScanKeepsItsLocks(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	job := sqltest.Connect(t, sqltest.StartNodeWithOptions(t, cluster, sql.Options{}, pgwire.Options{}).CreateDatabase("shop"))
	job.Run(cursorSchema)
	database, _, _, err := cluster.OpenDatabase(t.Context(), "shop", 0)
	require.NoError(t, err)
	for name, open := range cursorOpeners {
		job.Run("BEGIN")
		open(t, job, "SELECT *, now() FROM item WHERE price = 1 ORDER BY id")
		job.Run("MOVE ALL items")
		locks, err := database.ListLocks(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, locks, name)
		job.Run("INSERT INTO other VALUES (4); COMMIT")
	}
}

func TestCursorLeavesTheErrorOfARowToItsFetch(t *testing.T) {
	forEachLayout(t, cursorSchema, func(t *testing.T, session, _ *sqltest.Connection) {
		for name, open := range cursorOpeners {
			session.Run("BEGIN")
			open(t, session, "SELECT 6 / (3 - id) FROM item ORDER BY id")
			require.Equal(t, "3", session.Run("FETCH items"), name)
			require.Equal(t, "6", session.Run("FETCH items"), name)
			require.Equal(t, "22012", session.TryRun("FETCH items"), name)
			session.Run("ROLLBACK")
		}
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

// The DECLARE of a volatile query reads no row. Its read of an unused key can take an update lock, on which blocks with generated
// cursor names would exclude each other.
func TestDeclarationsOfTwoBlocksLockNoCommonKey(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	name := sqltest.StartNodeWithOptions(t, cluster, sql.Options{}, pgwire.Options{}).CreateDatabase("shop")
	reader := sqltest.Connect(t, name)
	reader.Run("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
	database, _, _, err := cluster.OpenDatabase(t.Context(), "shop", 0)
	require.NoError(t, err)
	lockingSessionIDs := map[string]uint64{}
	for index := range 2 {
		block := sqltest.Connect(t, name)
		block.Run("BEGIN")
		block.Run(fmt.Sprintf("DECLARE items_%d CURSOR FOR SELECT id, random() FROM item", index))
		locks, err := database.ListLocks(t.Context())
		require.NoError(t, err)
		hasExclusiveLock := false
		for _, lock := range locks {
			if lock.Mode != "Shared" {
				hasExclusiveLock = true
				if sessionID, isLocked := lockingSessionIDs[string(lock.Span.Start)]; isLocked {
					require.Equal(t, sessionID, lock.SessionID, "%s lock of key %x", lock.Mode, lock.Span.Start)
				}
				lockingSessionIDs[string(lock.Span.Start)] = lock.SessionID
			}
		}
		require.True(t, hasExclusiveLock, "block %d has the locks %v", index, locks)
		block.Run("COMMIT")
	}
}

func TestFirstFetchOutlivesDDL(t *testing.T) {
	for _, ddl := range []string{"ALTER TABLE other ADD COLUMN color text", "CREATE INDEX ON other (id)", "TRUNCATE other", "DROP TABLE other"} {
		t.Run(ddl, func(t *testing.T) {
			forEachLayout(t, "CREATE TABLE other (id int); INSERT INTO other VALUES (1)", func(t *testing.T, reader, migrator *sqltest.Connection) {
				reader.Run("BEGIN")
				reader.Run("DECLARE items CURSOR FOR SELECT id FROM other")
				migrator.Run(ddl)
				require.Equal(t, "1", reader.Run("FETCH ALL FROM items"))
				reader.Run("COMMIT")
			})
		})
	}
}

func TestLaterFetchOutlivesDDL(t *testing.T) {
	forEachLayout(t, cursorSchema, func(t *testing.T, reader, migrator *sqltest.Connection) {
		reader.Run("BEGIN; DECLARE items CURSOR FOR SELECT concat_ws('|', id, price, length(notes)) FROM item ORDER BY id; FETCH 1 FROM items")
		migrator.Run("ALTER TABLE item ALTER price TYPE text USING 'free'")
		reader.Run("MOVE 4998 FROM items")
		require.Equal(t, "5000|1|1000", reader.Run("FETCH ALL FROM items"))
		require.Equal(t, "40001", reader.TryRun("UPDATE other SET id = 2"))
	})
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

// bindPortal binds query to the portal "bound" within a block, and sends Sync.
func bindPortal(t *testing.T, connection *sqltest.Connection, query string) {
	bindNamedPortal(t, connection, "bound", query)
}

func bindNamedPortal(t *testing.T, connection *sqltest.Connection, name, query string) {
	frontend := connection.Frontend()
	frontend.Send(&pgproto3.Parse{Query: query})
	frontend.Send(&pgproto3.Bind{DestinationPortal: name})
	frontend.Send(&pgproto3.Sync{})
	require.NoError(t, frontend.Flush())
	for _, expected := range []pgproto3.BackendMessage{&pgproto3.ParseComplete{}, &pgproto3.BindComplete{}, &pgproto3.ReadyForQuery{TxStatus: 'T'}} {
		received, err := connection.ReceiveMessage(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, received)
	}
}

func TestSyncStartsABoundPortal(t *testing.T) {
	reader, migrator := startMigration(t, "")
	reader.Run("BEGIN")
	bindPortal(t, reader, "SELECT count(*) FROM live")
	migrator.Run("TRUNCATE live")
	require.Equal(t, "100", reader.Run("FETCH bound"))
}

func TestBoundPortalFixesTheSnapshotOfAReadOnlyBlock(t *testing.T) {
	reader, migrator := startMigration(t, "CREATE TABLE archive (id int)")
	reader.Run("BEGIN READ ONLY")
	bindPortal(t, reader, "SELECT count(*) FROM live")
	migrator.Run("INSERT INTO archive SELECT id FROM live; TRUNCATE live")
	require.Equal(t, "100", reader.Run("FETCH bound"))
	require.Equal(t, "0", reader.Run("SELECT count(*) FROM archive"))
}

func TestCursorOverSQLFunctionKeepsItsCatalog(t *testing.T) {
	const schema = `CREATE FUNCTION list_ids() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM live';
		CREATE FUNCTION list_nested_ids() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT * FROM list_ids()'`
	app, _ := startMigration(t, schema)
	for _, change := range []string{
		"TRUNCATE live", "ALTER TABLE live RENAME TO old; CREATE TABLE live (id int)",
		"ALTER TABLE live RENAME id TO old_id; ALTER TABLE live RENAME n TO id", "CREATE TABLE unrelated ()", "ALTER TABLE live ADD note text",
	} {
		for _, function := range []string{"list_ids", "list_nested_ids"} {
			app.Run("BEGIN; DECLARE total CURSOR FOR SELECT sum(id) FROM " + function + "() id; " + change)
			require.Equal(t, "5050", queryValueOrCode(t, app, "FETCH total"), "%s, %s", function, change)
			app.Run("ROLLBACK")
		}
	}
}
