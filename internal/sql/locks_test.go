package sql_test

import (
	"context"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// forEachLayout runs test with two connections to a database of one range, and to one with a range per index.
func forEachLayout(t *testing.T, schema string, test func(t *testing.T, first, second *sqltest.Connection)) {
	for _, isSplit := range []bool{false, true} {
		t.Run("split "+strconv.FormatBool(isSplit), func(t *testing.T) {
			t.Parallel()
			node := sqltest.StartNode(t)
			url := node.CreateDatabase("app")
			if isSplit {
				node.Cluster.SplitByIndex("app", 8)
			}
			first, second := sqltest.Connect(t, url), sqltest.Connect(t, url)
			first.Run(schema)
			test(t, first, second)
		})
	}
}

func TestBlockMakesOnlyConflictingStatementsWait(t *testing.T) {
	const schema = `CREATE TABLE team (id int PRIMARY KEY, name text); CREATE TABLE note (team_id int, body text);
		CREATE TABLE member (id int PRIMARY KEY, team_id int REFERENCES team, name text, seen int);
		INSERT INTO team VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO member VALUES (1, 1, 'ann', 0), (2, 2, 'bo', 0);
		CREATE VIEW team_view AS SELECT id FROM team; CREATE FUNCTION get_one() RETURNS int RETURN 1`
	forEachLayout(t, schema, func(t *testing.T, block, other *sqltest.Connection) {
		other.Run("SET lock_timeout = 50")
		for _, testCase := range []struct{ held, requested, expected string }{
			{"SELECT count(*) FROM member WHERE team_id = 1", "INSERT INTO member VALUES (3, 1)", "55P03"},
			{"SELECT count(*) FROM member WHERE team_id = 1", "INSERT INTO member VALUES (4, 2)", ""},
			{"SELECT count(*) FROM member WHERE team_id = 1", "UPDATE member SET team_id = 1 WHERE id = 2", "55P03"},
			{"SELECT count(*) FROM member WHERE team_id = 1", "UPDATE member SET seen = seen + 1", ""},
			{"SELECT name FROM member WHERE id = 1", "UPDATE member SET seen = 9 WHERE id = 1", ""},
			{"SELECT name FROM member WHERE id = 1", "UPDATE member SET name = 'al' WHERE id = 1", "55P03"},
			{"SELECT id FROM member ORDER BY id LIMIT 1", "INSERT INTO member VALUES (9)", ""},
			{"SELECT count(*) FROM note WHERE team_id = 1", "INSERT INTO note VALUES (2, 'x')", ""},
			{"INSERT INTO member VALUES (5, 3)", "UPDATE team SET name = 'd' WHERE id = 3", ""},
			{"INSERT INTO member VALUES (5, 3)", "DELETE FROM team WHERE id = 3", "55P03"},
			{"INSERT INTO member VALUES (5, 3)", "INSERT INTO member VALUES (5, 3)", "55P03"},
			{"UPDATE member SET seen = 1 WHERE id = 1", "BEGIN READ ONLY; SELECT sum(seen) FROM member", ""},
			{"UPDATE member SET seen = 1 WHERE id = 1", "SELECT sum(seen) FROM member", ""},
			{"UPDATE member SET seen = 1 WHERE id = 1", "SELECT 1 FROM member WHERE name = 'ann' FOR UPDATE NOWAIT", "55P03"},
			{"SELECT 1 FROM member WHERE id = 1", "ALTER TABLE member ADD age int", "55P03"},
			{"SELECT 1 FROM member WHERE id = 1", "ALTER TABLE team ADD age int", ""},
			{"SAVEPOINT s; SELECT 1 FROM team FOR UPDATE; ROLLBACK TO s", "SELECT 1 FROM team FOR UPDATE NOWAIT", ""},
			{"DO $$ BEGIN PERFORM FROM team FOR UPDATE; PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END $$", "SELECT 1 FROM team FOR UPDATE NOWAIT", ""},
			{"SELECT count(*) FROM pg_class", "CREATE TABLE other ()", "55P03"},
			{"INSERT INTO note VALUES (0, ''); SELECT count(*) FROM pg_class", "CREATE TABLE other ()", "55P03"},
			{"UPDATE team SET name = '' WHERE false", "ALTER TABLE team DROP name", "55P03"},
			{"SELECT get_one()", "CREATE OR REPLACE FUNCTION get_one() RETURNS int RETURN 2", "55P03"},
			{"SELECT get_one()", "CREATE FUNCTION get_two() RETURNS int RETURN 2", ""},
			{"DO $$ DECLARE row team; BEGIN END $$", "ALTER TABLE team DROP name", "55P03"},
			{"SELECT id FROM team WHERE id = 3 FOR KEY SHARE", "UPDATE team SET name = 'e' WHERE id = 3", ""},
			{"SELECT id FROM team FOR KEY SHARE", "BEGIN; UPDATE team SET name = name || 'f'", ""},
			{"SELECT name FROM team WHERE id = 3 FOR KEY SHARE", "UPDATE team SET name = 'g' WHERE id = 3", "55P03"},
			{"SELECT id FROM team WHERE id = 3 FOR KEY SHARE", "UPDATE team SET id = 4 WHERE id = 3", "55P03"},
			{"SELECT id FROM team WHERE id = 3 FOR KEY SHARE", "DELETE FROM team WHERE id = 3", "55P03"},
			{"SELECT id FROM team FOR SHARE SKIP LOCKED", "SELECT 1 / count(*) FROM (SELECT FROM team FOR SHARE SKIP LOCKED)", ""},
			{"LOCK TABLE team_view", "SELECT 1 FROM team", "55P03"},
			{"LOCK TABLE team", "BEGIN READ ONLY; LOCK TABLE team IN ACCESS SHARE MODE; SELECT 1 FROM team", ""},
			{"LOCK TABLE team", "SELECT 1 FROM team", "55P03"},
			{"LOCK TABLE team", "SELECT 1 FROM member", ""},
			{"LOCK TABLE team IN EXCLUSIVE MODE", "SELECT 1 FROM team", ""},
			{"LOCK TABLE team IN SHARE MODE", "BEGIN; LOCK TABLE team IN SHARE MODE NOWAIT", ""},
			{"LOCK TABLE team IN SHARE MODE", "INSERT INTO team VALUES (7)", "55P03"},
		} {
			// With a write, the block keeps its locks however long it idles.
			block.Run("BEGIN; INSERT INTO note VALUES (0, 'block')")
			block.Run(testCase.held)
			require.Equal(t, testCase.expected, other.TryRun(testCase.requested), "%s, then %s", testCase.held, testCase.requested)
			other.Run("ROLLBACK")
			block.Run("DELETE FROM member WHERE id = 5")
			block.Run("COMMIT")
		}
	})
}

// requireConflicts holds each statement in a block, and expects those that its entry of conflicts marks with X to wait.
func requireConflicts(t *testing.T, statements, conflicts []string) {
	const schema = "CREATE TABLE team (id int PRIMARY KEY, name text); CREATE TABLE note (body text); INSERT INTO team VALUES (1), (2), (3)"
	forEachLayout(t, schema, func(t *testing.T, block, other *sqltest.Connection) {
		for heldIndex, held := range statements {
			block.Run("BEGIN; INSERT INTO note VALUES (''); " + held)
			for index, mark := range conflicts[heldIndex] {
				prefix, expected := "BEGIN; ", ""
				if mark == 'X' {
					prefix, expected = "BEGIN; SET LOCAL lock_timeout = 1; ", "55P03"
				}
				require.Equal(t, expected, other.TryRun(prefix+statements[index]), "%s, then %s", held, statements[index])
				other.Run("ROLLBACK")
			}
			block.Run("COMMIT")
		}
	})
}

func TestTableLocksConflictAsInPostgreSQL(t *testing.T) {
	t.Parallel()
	var statements []string
	for _, mode := range []string{
		"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE",
	} {
		statements = append(statements, "LOCK TABLE team IN "+mode+" MODE")
	}
	statements = append(statements, "SELECT 1 FROM team WHERE id = 1", "SELECT 1 FROM team WHERE id = 2 FOR UPDATE", "UPDATE team SET name = 'a' WHERE id = 3")
	requireConflicts(t, statements, []string{
		".......X...", "......XX...", "....XXXX...", "...XXXXX...", "..XX.XXX..X", "..XXXXXX..X", ".XXXXXXX.XX", "XXXXXXXXXXX",
		".......X...", "......XX.X.", "....XXXX..X",
	})
}

func TestRowLocksConflictAsInPostgreSQL(t *testing.T) {
	t.Parallel()
	var statements []string
	for _, strength := range []string{"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"} {
		statements = append(statements, "SELECT id FROM team WHERE id = 1 FOR "+strength)
	}
	requireConflicts(t, statements, []string{"...X", "..XX", ".XXX", "XXXX"})
}

// runningClock omits the stalls of the process, during which no heartbeat could extend a lease. It must be read more often than maxClockStep.
type runningClock struct {
	clock.Clock
	mutex         sync.Mutex
	lastRead, now time.Duration
}

const maxClockStep = 100 * time.Millisecond

func (c *runningClock) Now() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.lastRead
	c.lastRead = c.Clock.Now()
	c.now += min(c.lastRead-previous, maxClockStep)
	return c.now
}

// startStatementWithTimeout is startStatement with a cancellation once source has advanced by timeout.
func startStatementWithTimeout(t *testing.T, connection *sqltest.Connection, text string, source clock.Clock, timeout time.Duration) (finish func() string) {
	deadline, ticker := source.Now()+timeout, time.NewTicker(maxClockStep/4)
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		defer ticker.Stop()
		for source.Now() < deadline && t.Context().Err() == nil {
			<-ticker.C
		}
		if t.Context().Err() == nil {
			assert.NoError(t, connection.CancelRequest(context.Background()))
		}
	})
	return startStatement(t, connection, text)
}

func TestWaitThatPostgreSQLLacksEnds(t *testing.T) {
	const upsert = "INSERT INTO member VALUES (2, 0, 'ann') ON CONFLICT (name) DO UPDATE SET seen = member.seen + 1"
	storageClock := &runningClock{Clock: clock.System, lastRead: clock.System.Now(), now: clock.System.Now()}
	node := sqltest.StartNodeWithOptions(t, storagetest.NewClusterWithClock(t, storageClock), sql.Options{}, pgwire.Options{})
	testCases := []struct{ held, requested, expected string }{
		{"SELECT 1 FROM member WHERE id = 9 FOR UPDATE", "INSERT INTO member VALUES (9)", "55P03"},
		{"UPDATE member SET seen = 1 WHERE id = 1 AND seen = 5", "UPDATE member SET seen = 2 WHERE id = 1", ""},
		{"INSERT INTO member VALUES (3); UPDATE member SET seen = 1 WHERE id = 1 AND seen = 5", "UPDATE member SET seen = 5 WHERE id = 1", "55P03"},
		{"INSERT INTO member VALUES (1) ON CONFLICT DO NOTHING; SELECT 1", "DELETE FROM member WHERE id = 1", "55P03"},
		{"CREATE TABLE first ()", "CREATE TABLE second ()", "55P03"},
		{"UPDATE member SET seen = 1 WHERE id = 1", "UPDATE member SET seen = 2 WHERE id = 1", "57014"},
		{"SELECT 1 FROM member WHERE id = 1 FOR UPDATE", "UPDATE member SET seen = 2 WHERE id = 1", "57014"},
		{"SELECT 1 FROM member WHERE id = 1 FOR KEY SHARE", "DELETE FROM member", "57014"},
		{"SELECT 1 FROM member WHERE id = 1 FOR KEY SHARE", "UPDATE member SET name = 'bo' WHERE id = 1", "57014"},
		{"SELECT seen FROM member FOR KEY SHARE", "BEGIN; UPDATE member SET name = 'bo' WHERE id = 1", "57014"},
		{"SELECT seen FROM member FOR KEY SHARE", "BEGIN; UPDATE member SET name = 'bo'", "57014"},
		{"SELECT seen FROM member FOR KEY SHARE", "UPDATE member SET seen = 2 WHERE id = 1", "55P03"},
		{"SELECT seen FROM member FOR KEY SHARE", "BEGIN; UPDATE member SET seen = 2 WHERE id = 1", "55P03"},
		{"SELECT 1 FROM member FOR KEY SHARE", "BEGIN; UPDATE member SET seen = 2 WHERE id = 1", ""},
		{"LOCK TABLE member IN SHARE MODE", "INSERT INTO member VALUES (9)", "57014"},
		{upsert, upsert, "57014"},
		{"INSERT INTO member VALUES (3)", "CREATE INDEX ON member (seen)", "57014"},
		{"SELECT FROM pg_class; INSERT INTO member VALUES (3)", "DROP TABLE member", "57014"},
		{"INSERT INTO note SELECT count(*) FROM member", "ALTER TABLE member ADD age int", "57014"},
		{"INSERT INTO note SELECT count(*) FROM member", "TRUNCATE member", "57014"},
		{"INSERT INTO note SELECT count(*) FROM member", "CREATE INDEX ON member (seen)", "55P03"},
		{"SELECT FROM pg_class; INSERT INTO note VALUES (1)", "DROP TABLE member", "55P03"},
		{"ALTER TABLE member ADD age int", "ALTER TABLE member ADD rank serial", "57014"},
		{"INSERT INTO badge VALUES (1)", "BEGIN; DELETE FROM member WHERE id = 1", "57014"},
		{"INSERT INTO note SELECT id FROM one", "CREATE OR REPLACE VIEW one AS SELECT 2 AS id", "57014"},
		{"INSERT INTO note VALUES (nextval('ticket'))", "ALTER SEQUENCE ticket INCREMENT 2", "57014"},
		{"CREATE INDEX ON member (seen)", "DROP TABLE member", "57014"},
		{"ALTER TABLE note ADD age int", "ALTER TABLE member ADD age int", "55P03"},
		{"ALTER TABLE member ADD age int", "BEGIN; INSERT INTO note VALUES (1); SELECT FROM member", "57014"},
		{"UPDATE member SET seen = 1 WHERE id = 1", "BEGIN; UPDATE member SET seen = 2 WHERE seen = 0", "57014"},
		{"DELETE FROM member", "BEGIN; SELECT FROM member WHERE seen = 0 ORDER BY name FOR UPDATE", "57014"},
		{"INSERT INTO member VALUES (3, 1)", "BEGIN; UPDATE member SET seen = 2 WHERE seen = 1", "55P03"},
		{"UPDATE member SET seen = 1 WHERE id = 1", "BEGIN; INSERT INTO note SELECT sum(seen) FROM member", "55P03"},
		{"UPDATE member SET seen = 1 WHERE id = 1", "BEGIN; DELETE FROM member WHERE id IN (SELECT id FROM member WHERE seen = 0 LIMIT 9)", "57014"},
		{"UPDATE member SET seen = 1 WHERE id = 1", "BEGIN; INSERT INTO note SELECT id FROM member WHERE seen = 0", "55P03"},
		{"UPDATE member SET seen = 1 WHERE id = 1", "BEGIN; INSERT INTO member VALUES (2); UPDATE member SET seen = (SELECT sum(seen) FROM member) WHERE id = 2", "55P03"},
		{"INSERT INTO badge VALUES (1)", "BEGIN; UPDATE member SET id = 2 WHERE id = 1", "57014"},
		{"SELECT nextval('ticket'); INSERT INTO note VALUES (1)", "ALTER SEQUENCE ticket INCREMENT 2", "57014"},
		{"ALTER SEQUENCE ticket INCREMENT 3", "ALTER SEQUENCE ticket INCREMENT 2", "57014"},
		{"INSERT INTO member VALUES (3)", "COMMENT ON COLUMN member.id IS 'a'; ALTER TABLE member ALTER id SET STATISTICS 10", ""},
	}
	var finishers []func() string
	for index, testCase := range testCases {
		url := node.CreateDatabase("app" + strconv.Itoa(index))
		block, other := sqltest.Connect(t, url), sqltest.Connect(t, url)
		block.Run("CREATE TABLE member (id int PRIMARY KEY, seen int, name text UNIQUE); INSERT INTO member VALUES (1, 0, 'ann')")
		block.Run("CREATE TABLE note (id int); CREATE VIEW one AS SELECT 1 AS id; CREATE SEQUENCE ticket")
		if strings.Contains(testCase.held, "badge") {
			block.Run("CREATE TABLE badge (member_id int REFERENCES member)")
		}
		block.Run("BEGIN; " + testCase.held)
		finishers = append(finishers, startStatementWithTimeout(t, other, testCase.requested, storageClock, 8*time.Second))
	}
	for index, testCase := range testCases {
		assert.Equal(t, testCase.expected, finishers[index](), "%s behind %s", testCase.requested, testCase.held)
	}
}

func TestInsertIntoAnUnreadTableIsLockedByItsStatement(t *testing.T) {
	const schema = "CREATE TABLE account (id int PRIMARY KEY, total int); CREATE TABLE ledger (amount int); INSERT INTO account VALUES (1, 0), (2, 0)"
	forEachLayout(t, schema, func(t *testing.T, writer, reader *sqltest.Connection) {
		for index := range 101 {
			if index > 0 {
				writer.Run("COMMIT")
			}
			writer.Run("BEGIN")
			writer.Run("UPDATE account SET total = total + 1 WHERE id = 1")
			writer.Run("INSERT INTO ledger VALUES (1)")
		}
		reader.Run("SET lock_timeout = 50")
		for _, statement := range []string{
			"ALTER TABLE ledger ADD CHECK (amount > 1) NOT VALID", "BEGIN; LOCK TABLE ledger IN SHARE MODE NOWAIT",
			"BEGIN; UPDATE account SET total = 2 WHERE id = 2; SELECT count(*) FROM ledger",
		} {
			require.Equal(t, "55P03", reader.TryRun(statement), statement)
			reader.Run("ROLLBACK")
		}
		writer.Run("COMMIT")
		require.Equal(t, "101", reader.Run("SELECT count(*) FROM ledger"))
	})
}

func TestStatementAfterALockWaitSeesTheHoldersCommit(t *testing.T) {
	const schema = "CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE ledger (amount int); INSERT INTO account VALUES (1)"
	forEachLayout(t, schema, func(t *testing.T, first, second *sqltest.Connection) {
		first.Run("BEGIN; SELECT 1 FROM account FOR UPDATE; INSERT INTO ledger VALUES (5)")
		second.Run("BEGIN")
		finish := startStatement(t, second, "SELECT 1 FROM account WHERE id = 1 FOR UPDATE")
		first.Run("COMMIT")
		require.Empty(t, finish())
		require.Equal(t, "5", second.Run("SELECT sum(amount) FROM ledger"))
	})
}

// Each pair of calls passes a gate between its reads and its write, and only one of the two may then write.
func TestReadsBesideSkipLockedAndRollbacksStayValidated(t *testing.T) {
	const schema = `CREATE TABLE job (id int PRIMARY KEY); CREATE TABLE winner (id int PRIMARY KEY); CREATE SEQUENCE arrival;
		CREATE FUNCTION pass_gate() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			PERFORM nextval('arrival');
			WHILE (SELECT last_value FROM arrival) < 2 LOOP PERFORM pg_sleep(0.001); END LOOP; END $$;
		CREATE FUNCTION count_and_skip(me int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE total int := count(*) FROM winner; BEGIN
			PERFORM FROM job WHERE id % 2 = 0 FOR UPDATE SKIP LOCKED;
			PERFORM pass_gate();
			IF total = 0 THEN INSERT INTO winner VALUES (me); END IF; END $$;
		CREATE FUNCTION probe_and_roll_back(me int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			BEGIN INSERT INTO winner VALUES (3 - me); RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN NULL; END;
			PERFORM pass_gate();
			INSERT INTO winner VALUES (me);
			EXCEPTION WHEN unique_violation THEN NULL; END $$`
	forEachLayout(t, schema, func(t *testing.T, first, second *sqltest.Connection) {
		for _, function := range []string{"count_and_skip", "probe_and_roll_back"} {
			first.Run("DELETE FROM winner; SELECT setval('arrival', 1, false)")
			finish := startStatement(t, second, "SELECT "+function+"(2)")
			first.Run("SELECT " + function + "(1)")
			require.Empty(t, finish())
			require.Equal(t, "1", first.Run("SELECT count(*) FROM winner"), function)
		}
	})
}

func TestRolledBackTableLockLeavesOnlyTheLocksOfItsReads(t *testing.T) {
	forEachLayout(t, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (5, 0)", func(t *testing.T, block, other *sqltest.Connection) {
		for _, statement := range []string{"LOCK TABLE t", "ALTER TABLE t ADD added int"} {
			block.Run("BEGIN; INSERT INTO t VALUES (3, 0); SAVEPOINT s")
			block.Run(statement)
			block.Run("SELECT n FROM t WHERE id = 1; SELECT n FROM t WHERE id > 4")
			block.Run("ROLLBACK TO s")
			other.Run("SET lock_timeout = 20; UPDATE t SET n = n + 1 WHERE id = 2")
			for _, conflicting := range []string{"UPDATE t SET n = n + 1 WHERE id = 1", "INSERT INTO t VALUES (6, 0)", "ALTER TABLE t ADD other int"} {
				require.Equal(t, "55P03", other.TryRun(conflicting), "%s after %s", conflicting, statement)
			}
			block.Run("ROLLBACK")
		}
	})
}

func TestReplacingAnUnusedTableFailsNoCommit(t *testing.T) {
	forEachLayout(t, "CREATE TABLE t (n float8); CREATE TABLE unused (id int)", func(_ *testing.T, block, migrator *sqltest.Connection) {
		for _, removal := range []string{"DROP TABLE unused", "ALTER TABLE unused RENAME TO previous"} {
			block.Run("BEGIN; INSERT INTO t VALUES (random()) RETURNING n")
			migrator.Run(removal + "; CREATE TABLE unused (id int)")
			block.Run("COMMIT")
		}
	})
}

func TestForeignKeyChangeWaitsForBlocksThatReadItsParent(t *testing.T) {
	const schema = "CREATE TABLE t (n int); CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent)"
	forEachLayout(t, schema, func(t *testing.T, block, migrator *sqltest.Connection) {
		block.Run("BEGIN; INSERT INTO t SELECT count(*) FROM parent RETURNING random()")
		migrator.Run("SET lock_timeout = 20")
		for _, statement := range []string{"CREATE TABLE added (id int REFERENCES parent)", "DROP TABLE child"} {
			require.Equal(t, "55P03", migrator.TryRun(statement), statement)
		}
		block.Run("COMMIT")
	})
}

func TestBlockThatOnlyReadsOutlivesAMigration(t *testing.T) {
	forEachLayout(t, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 5)", func(t *testing.T, block, migrator *sqltest.Connection) {
		block.Run("BEGIN")
		require.Equal(t, "(1,5)", block.Run("SELECT t::text FROM t"))
		migrator.Run("ALTER TABLE t ALTER n TYPE bigint USING n * 2")
		require.Equal(t, "5", block.Run("SELECT sum(n) FROM t"))
		block.Run("COMMIT")
	})
}

func TestDDLWaitsForAnAutocommitCopy(t *testing.T) {
	const schema = "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, feeling mood, position serial)"
	forEachLayout(t, schema, func(t *testing.T, loader, migrator *sqltest.Connection) {
		input, inputWriter := io.Pipe()
		defer inputWriter.Close()
		copyResult := make(chan error, 1)
		go func() {
			_, err := loader.CopyFrom(t.Context(), input, "COPY t (id, feeling) FROM STDIN")
			copyResult <- err
		}()
		for migrator.Run("SELECT count(*) FROM pg_locks WHERE mode = 'RowExclusiveLock'") == "0" {
			require.Empty(t, copyResult)
		}
		migrator.Run("SET lock_timeout = 20; INSERT INTO t VALUES (1); CREATE TABLE other ()")
		for _, statement := range []string{"CREATE INDEX ON t (feeling)", "ALTER TYPE mood ADD VALUE 'glad'"} {
			require.Equal(t, "55P03", migrator.TryRun(statement), statement)
		}
		_, err := io.WriteString(inputWriter, "2\tcalm\n")
		require.NoError(t, err)
		require.NoError(t, inputWriter.Close())
		require.NoError(t, <-copyResult)
	})
}

func TestLargeInsertOfABlockLocksItsKeys(t *testing.T) {
	forEachLayout(t, "CREATE TABLE t (id int PRIMARY KEY)", func(t *testing.T, block, other *sqltest.Connection) {
		block.Run("BEGIN; INSERT INTO t SELECT generate_series(1, 10000)")
		require.Equal(t, "55P03", other.TryRun("SET lock_timeout = 20; INSERT INTO t VALUES (9000)"))
		block.Run("COMMIT")
	})
}

func TestRoutinesThatCommitWaitForEachOther(t *testing.T) {
	const schema = `CREATE TABLE counter (id int PRIMARY KEY, total int); CREATE TABLE card (position int); INSERT INTO counter VALUES (1, 0);
		CREATE PROCEDURE append_cards() LANGUAGE plpgsql AS $$ BEGIN FOR index IN 1..100 LOOP
			COMMIT;
			INSERT INTO card SELECT coalesce(max(position), 0) + 1 FROM card;
			COMMIT;
			UPDATE counter SET total = total + 1 WHERE total >= 0;
		END LOOP; END $$`
	forEachLayout(t, schema, func(t *testing.T, first, second *sqltest.Connection) {
		result := make(chan string, 1)
		go func() { result <- second.TryRun("CALL append_cards()") }()
		require.Equal(t, [2]string{}, [2]string{first.TryRun("CALL append_cards()"), <-result})
		require.Equal(t, "200 200", first.Run("SELECT max(position) || ' ' || max(total) FROM card, counter"))
	})
}

func TestBlockWritesATableThatAMigrationWaitsFor(t *testing.T) {
	forEachLayout(t, "CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE note (body text); INSERT INTO t DEFAULT VALUES", func(t *testing.T, block, migrator *sqltest.Connection) {
		for _, migration := range []string{"ALTER TABLE t ADD total int", "ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()"} {
			block.Run("BEGIN; INSERT INTO note VALUES (''); SELECT * FROM t")
			migrator.Run("BEGIN")
			finish := startStatement(t, migrator, migration)
			block.Run("SET LOCAL statement_timeout = '20s'; INSERT INTO t DEFAULT VALUES")
			block.Run("COMMIT")
			require.Empty(t, finish())
			migrator.Run("COMMIT")
		}
	})
}

func TestBlockUnderAnAdvisoryLockCommitsAfterItsOnlyWriteIsRolledBack(t *testing.T) {
	forEachLayout(t, "CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item VALUES (1, 1)", func(t *testing.T, app, other *sqltest.Connection) {
		app.Run("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT a")
		require.Equal(t, "23505", app.TryRun("INSERT INTO item VALUES (1, 1)"))
		app.Run("ROLLBACK TO a")
		app.Run("SELECT price FROM item WHERE id = 1")
		other.Run("UPDATE item SET price = 2")
		app.Run("COMMIT")
	})
}
