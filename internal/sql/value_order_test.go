package sql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const (
	appendEntry  = "INSERT INTO entry (balance) SELECT balance + %d FROM entry ORDER BY id DESC LIMIT 1"
	listBalances = "SELECT string_agg(balance::text, ' ' ORDER BY id) FROM entry"
)

// forEachEntryKey runs test with a ledger whose entries are ordered by a sequence, and with one ordered by the clock.
func forEachEntryKey(t *testing.T, test func(t *testing.T, app, other *sqltest.Connection)) {
	for _, keyType := range []string{"bigserial", "timestamptz DEFAULT clock_timestamp()"} {
		t.Run(keyType, func(t *testing.T) {
			t.Parallel()
			app, other := startShop(t)
			app.Run("CREATE TABLE entry (id " + keyType + " PRIMARY KEY, balance int); INSERT INTO entry (balance) VALUES (0); INSERT INTO product VALUES (2, 10, 0)")
			test(t, app, other)
		})
	}
}

// replayAfterCommit is forceReplay in which other also executes statements. It returns the SQLSTATE that app gets.
func replayAfterCommit(t *testing.T, app, other *sqltest.Connection, statements string) string {
	other.Run("BEGIN")
	other.Run("DECLARE unrepeatable CURSOR FOR SELECT 1")
	id := other.Run("SELECT id FROM product WHERE id > 1 LIMIT 1 FOR UPDATE SKIP LOCKED")
	finishOther := startStatement(t, other, "UPDATE product SET sold = sold + 10 WHERE id = 1; "+statements+"; COMMIT")
	code := app.TryRun("UPDATE product SET sold = sold + 100 WHERE id = " + id)
	require.Empty(t, finishOther())
	return code
}

func TestReplayRenewsValuesThatTheClientHasNotSeen(t *testing.T) {
	forEachEntryKey(t, func(t *testing.T, app, other *sqltest.Connection) {
		app.Run("INSERT INTO product VALUES (3, 10, 0)")
		app.Run("BEGIN")
		app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
		app.Run(fmt.Sprintf(appendEntry, 1))
		purchaseID := app.Run("INSERT INTO purchase (note) VALUES ('app') RETURNING id")
		require.Empty(t, replayAfterCommit(t, app, other, fmt.Sprintf(appendEntry, 10)))
		require.Empty(t, replayAfterCommit(t, app, other, "SAVEPOINT s; INSERT INTO entry DEFAULT VALUES; ROLLBACK TO s"))
		app.Run("COMMIT")
		require.Equal(t, "0 10 11", app.Run(listBalances))
		require.Equal(t, purchaseID, app.Run("SELECT id FROM purchase WHERE note = 'app'"))
	})
}

func TestReplayRenewsStatementTimestamps(t *testing.T) {
	app, other := startShop(t)
	app.Run("CREATE TABLE event (name text, created_at timestamptz DEFAULT statement_timestamp()); INSERT INTO product VALUES (2, 10, 0)")
	app.Run("BEGIN")
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1 RETURNING statement_timestamp()")
	app.Run("INSERT INTO event VALUES ('app'); INSERT INTO event VALUES ('app')")
	require.Empty(t, replayAfterCommit(t, app, other, "INSERT INTO event VALUES ('other')"))
	app.Run("COMMIT")
	require.Equal(t, "other app app", app.Run("SELECT string_agg(name, ' ' ORDER BY created_at) FROM event"))
	require.Equal(t, "2", app.Run("SELECT count(DISTINCT created_at) FROM event"))
}

func TestReplayFailsAfterAValueOfASetSequenceBecomesOutdated(t *testing.T) {
	const insert = "INSERT INTO purchase DEFAULT VALUES"
	for otherStatement, expected := range map[string]string{insert: "40P01", "SELECT 1": ""} {
		for _, isCalled := range []bool{false, true} {
			app, other := startShop(t)
			app.Run("INSERT INTO product VALUES (2, 10, 0)")
			app.Run("BEGIN")
			app.Run(fmt.Sprintf("UPDATE product SET sold = sold + 1 WHERE id = 1; %s; SELECT setval('purchase_id_seq', 100, %t); %[1]s", insert, isCalled))
			require.Equal(t, expected, replayAfterCommit(t, app, other, otherStatement), "%s, is_called %t", otherStatement, isCalled)
		}
	}
}

func TestReplayStoresNoOutdatedValueWithNewerData(t *testing.T) {
	for name, statements := range map[string]string{
		"another balance": fmt.Sprintf(appendEntry, 10),
		"equal balance":   fmt.Sprintf(appendEntry+"; "+appendEntry, 10, -10),
	} {
		t.Run(name, func(t *testing.T) {
			forEachEntryKey(t, func(t *testing.T, app, other *sqltest.Connection) {
				app.Run("BEGIN")
				app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
				app.Run(fmt.Sprintf(appendEntry+" RETURNING id", 1))
				require.Equal(t, "40P01", replayAfterCommit(t, app, other, statements))
			})
		})
	}
}

func TestReplayFailsAfterAReturnedValueBecomesOutdated(t *testing.T) {
	const setVersion = "UPDATE product SET price = nextval('purchase_id_seq') WHERE id = 1 RETURNING price"
	const upsert = "INSERT INTO tag (name) VALUES ('old'), ('%s') ON CONFLICT (name) DO UPDATE SET use_count = tag.use_count + 1 RETURNING id"
	const takeValue = "SELECT nextval('purchase_id_seq')"
	for _, testCase := range []struct{ statements, otherStatements, expected string }{
		{setVersion, setVersion, "40P01"},
		{setVersion, "SELECT 1", ""},
		{"INSERT INTO purchase DEFAULT VALUES RETURNING id", "INSERT INTO purchase DEFAULT VALUES", "40P01"},
		{"INSERT INTO purchase DEFAULT VALUES", "INSERT INTO purchase DEFAULT VALUES", ""},
		{takeValue + "; INSERT INTO purchase (id, note) SELECT lastval(), sold FROM product WHERE id = 1", takeValue, "40P01"},
		{takeValue + ", clock_timestamp(); UPDATE product SET sold = sold + 1 WHERE id = 1", takeValue, "40P01"},
		{"WITH sale AS (UPDATE product SET sold = sold + 1 WHERE id = 1) INSERT INTO purchase DEFAULT VALUES RETURNING id", takeValue, "40P01"},
		{fmt.Sprintf(upsert, "app"), fmt.Sprintf(upsert, "other"), "40P01"},
	} {
		app, other := startShop(t)
		app.Run(`CREATE TABLE tag (id serial PRIMARY KEY, name text UNIQUE, use_count int DEFAULT 1); INSERT INTO tag (name) VALUES ('old');
			INSERT INTO product VALUES (2, 10, 0)`)
		app.Run("BEGIN")
		app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
		app.Run(testCase.statements)
		require.Equal(t, testCase.expected, replayAfterCommit(t, app, other, testCase.otherStatements), testCase.statements)
	}
}

// beginDeferredPatches leaves app and other in blocks that have each deferred an increment of product 1.
func beginDeferredPatches(t *testing.T, app, other *sqltest.Connection) {
	const increment = "UPDATE product SET sold = sold + 1 WHERE id = 1"
	for attemptCount := 0; ; attemptCount++ {
		require.Less(t, attemptCount, 200)
		app.Run("BEGIN; " + increment)
		if other.TryRun("BEGIN; SET LOCAL lock_timeout = 1; "+increment) == "" {
			// A replay repeats SET LOCAL, so the block must not keep the probe's lock_timeout.
			other.Run("ROLLBACK")
			if other.TryRun("BEGIN; SET LOCAL lock_timeout = '10s'; "+increment+"; SET LOCAL lock_timeout = 0") == "" {
				return
			}
		}
		app.Run("ROLLBACK")
		other.Run("ROLLBACK")
	}
}

func TestDeferredPatchLocksItsRowBeforeLaterLocks(t *testing.T) {
	for _, testCase := range []struct{ statement, expected string }{
		{"SELECT balance FROM wallet", "55P03"},
		{"UPDATE wallet SET balance = balance + 1 WHERE id = 1 RETURNING balance", "55P03"},
		{"SELECT pg_advisory_xact_lock(1)", "55P03"},
		{"SELECT pg_advisory_lock(1)", "55P03"},
		{"LOCK TABLE wallet", "55P03"},
		{"INSERT INTO wallet VALUES (2, 0)", ""},
		{"INSERT INTO history VALUES (now())", ""},
		{"UPDATE product SET sold = sold + 1 WHERE id = 2", ""},
	} {
		app, other := startShop(t)
		app.Run(`CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet VALUES (1, 0);
			CREATE TABLE history (created_at timestamptz); INSERT INTO product VALUES (2, 10, 0)`)
		beginDeferredPatches(t, app, other)
		app.Run("SET LOCAL lock_timeout = 20")
		require.Equal(t, testCase.expected, app.TryRun(testCase.statement), testCase.statement)
	}
}

func TestDeferredPatchesCommitAfterABlindUpdateAndARead(t *testing.T) {
	const update, commit = "UPDATE wallet SET balance = balance + 1 WHERE id = 1; ", "INSERT INTO purchase (note) SELECT balance FROM wallet RETURNING id; COMMIT"
	app, other := startShop(t)
	app.Run("CREATE TABLE wallet (id int PRIMARY KEY, balance int); INSERT INTO wallet VALUES (1, 0)")
	beginDeferredPatches(t, app, other)
	app.Run(update)
	finishOther := startStatement(t, other, update+commit)
	app.Run(commit)
	require.Empty(t, finishOther())
	require.Equal(t, "1 2", app.Run("SELECT string_agg(note, ' ' ORDER BY id) FROM purchase"))
}

func TestDeferredPatchesOfTwoRowsCommitAfterARead(t *testing.T) {
	const statements = "UPDATE product SET sold = sold + 1 WHERE id = 2; SELECT count(*) FROM purchase; INSERT INTO purchase DEFAULT VALUES; COMMIT"
	app, other := startShop(t)
	app.Run("INSERT INTO product VALUES (2, 10, 0)")
	beginDeferredPatches(t, app, other)
	finishOther := startStatement(t, other, statements)
	app.Run(statements)
	require.Empty(t, finishOther())
	require.Equal(t, "4", app.Run("SELECT sum(sold) FROM product"))
}

func TestDeferredPatchLocksItsRowBeforeAnOrderedValue(t *testing.T) {
	forEachEntryKey(t, func(t *testing.T, app, other *sqltest.Connection) {
		beginDeferredPatches(t, app, other)
		// Each block stores its position in the order of the commits.
		const insertEntry = "INSERT INTO entry (balance) VALUES (-1)"
		const commit = "UPDATE entry SET balance = (SELECT sold FROM product WHERE id = 1) WHERE balance = -1; COMMIT"
		app.Run("SAVEPOINT s; SET LOCAL lock_timeout = 20")
		require.Equal(t, "55P03", app.TryRun(insertEntry), "the insert must wait for the other block's patch")
		app.Run("ROLLBACK TO s")
		other.Run(insertEntry + "; " + commit)
		app.Run(insertEntry + "; " + commit)
		require.Equal(t, "0 1 2", app.Run(listBalances))
	})
}

func TestRestartWithLocksRenewsOutdatedSequenceValues(t *testing.T) {
	app, other := startShop(t)
	other.Run("SELECT pg_advisory_lock(1)")
	for _, text := range []string{"SELECT FROM product FOR UPDATE", "INSERT INTO purchase (note) VALUES ('app')", "SELECT pg_advisory_xact_lock(1)"} {
		app.Frontend().Send(&pgproto3.Parse{Query: text})
		app.Frontend().Send(&pgproto3.Bind{})
		app.Frontend().Send(&pgproto3.Execute{})
	}
	app.Frontend().Send(&pgproto3.Flush{})
	require.NoError(t, app.Frontend().Flush())
	require.Eventually(t, func() bool { return other.Run("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" }, time.Minute, time.Millisecond)
	other.Run("INSERT INTO purchase (note) VALUES ('other')")
	other.Run("SELECT pg_advisory_unlock(1)")
	for completedCount := 0; completedCount < 3; {
		response, err := app.ReceiveMessage(t.Context())
		require.NoError(t, err)
		switch response := response.(type) {
		case *pgproto3.CommandComplete:
			completedCount++
		case *pgproto3.ErrorResponse:
			t.Fatal(response.Message)
		}
	}
	// The execution that commits has started after the other insert.
	require.Equal(t, "other app", app.Run("SELECT string_agg(note, ' ' ORDER BY id) FROM purchase"))
}

// A read lock closes this cycle, so PostgreSQL reports no error.
func TestReplayKeepsIDReturnedBeforeTheFirstLock(t *testing.T) {
	app, other := startShop(t)
	app.Run("INSERT INTO product VALUES (2, 10, 0)")
	app.Run("BEGIN")
	expected := app.Run("INSERT INTO purchase (note) VALUES ('app') RETURNING id")
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
	other.Run("BEGIN")
	other.Run("DECLARE unrepeatable CURSOR FOR SELECT 1")
	other.Run("INSERT INTO purchase (note) SELECT sold FROM product WHERE id = 2")
	finishOther := startStatement(t, other, "UPDATE product SET sold = sold + 10 WHERE id = 1; COMMIT")
	app.Run("UPDATE product SET sold = sold + 100 WHERE id = 2")
	require.Empty(t, finishOther())
	app.Run("COMMIT")
	require.Equal(t, expected, app.Run("SELECT id FROM purchase WHERE note = 'app'"))
}

func TestReplayKeepsReturnedIDAfterAScanOfAnUnchangedTable(t *testing.T) {
	app, other := startShop(t)
	app.Run("INSERT INTO product VALUES (2, 10, 0); INSERT INTO purchase (note) SELECT generate_series(1, 5000)")
	app.Run("BEGIN")
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")
	app.Run("INSERT INTO purchase (note) SELECT count(*) FROM purchase RETURNING id")
	require.Empty(t, replayAfterCommit(t, app, other, "SELECT 1"))
	require.Equal(t, "5000", app.Run("SELECT note FROM purchase WHERE id = 5001"))
}
