package sql_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql"
)

func TestImplicitTransactionLocksBeforeWhatNoRetryUndoes(t *testing.T) {
	const read = "SELECT price FROM product; "
	for _, prefix := range []string{"DECLARE c CURSOR FOR " + read + "FETCH c; ", read + "DEALLOCATE ALL; ", read + "PREPARE p AS SELECT 1; ", read + "CLOSE ALL; "} {
		app, other := startShop(t)
		other.Run("SELECT pg_advisory_lock(1)")
		finish := startStatement(t, app, prefix+"INSERT INTO purchase (note) VALUES ('a'); SELECT pg_advisory_xact_lock(1)")
		waitForValue(t, other, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'advisory'")
		code := other.TryRun("SET lock_timeout = 20; UPDATE product SET price = 11")
		other.Run("SELECT pg_advisory_unlock(1)")
		require.Equal(t, "55P03", code, prefix)
		require.Empty(t, finish(), prefix)
	}
}

func TestBlockIsReplayedBeforeItsFirstCopy(t *testing.T) {
	app, other := startShop(t)
	for _, isFrom := range []bool{false, true} {
		other.Run("CREATE SCHEMA obsolete")
		app.Run("BEGIN")
		app.Run("SELECT 1")
		other.Run("DROP SCHEMA obsolete")
		var err error
		if isFrom {
			_, err = app.CopyFrom(t.Context(), strings.NewReader("a\n"), "COPY purchase (note) FROM STDIN")
		} else {
			_, err = app.CopyTo(t.Context(), new(strings.Builder), "COPY product TO STDOUT")
		}
		require.NoError(t, err)
		app.Run("COMMIT")
	}
	require.Equal(t, "a", other.Run("SELECT note FROM purchase"))
}

func TestLargeCopyLocksOnlyItsReads(t *testing.T) {
	loader, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	other.Run(`CREATE SEQUENCE progress; CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF NEW.note LIKE 'priced%' THEN NEW.note := (SELECT price FROM product); PERFORM setval('progress', NEW.id); ELSE NEW.note := NULL; END IF;
			RETURN NEW;
		END $$;
		CREATE TRIGGER set_price BEFORE INSERT ON purchase FOR EACH ROW EXECUTE FUNCTION set_price(); SET lock_timeout = 20`)
	input, inputWriter := io.Pipe()
	defer inputWriter.Close()
	copyResult := make(chan error, 1)
	go func() {
		_, err := loader.CopyFrom(t.Context(), input, "COPY purchase (id, note) FROM STDIN")
		input.CloseWithError(err)
		copyResult <- err
	}()
	lastID := 1
	// writeRows returns once the trigger has seen its first row.
	writeRows := func(rowCount, noteSize int) {
		firstID, note := lastID+1, strings.Repeat("x", noteSize)
		for prefix := "priced"; lastID < firstID+rowCount-1; prefix = "" {
			lastID++
			_, err := fmt.Fprintf(inputWriter, "%d\t%s%s\n", lastID, prefix, note)
			require.NoError(t, err)
		}
		waitForValue(t, other, "t", "SELECT last_value >= %d FROM progress", firstID)
	}
	writeRows(3000, 10)
	// The input is still kept, so this conflict restarts the statement once that no longer fits.
	other.Run("UPDATE product SET price = 11")
	writeRows(4000, 1000)
	writeRows(3000, 10)
	require.Equal(t, "55P03", other.TryRun("UPDATE product SET price = 12"))
	other.Run("INSERT INTO purchase (id) VALUES (1)")
	require.NoError(t, inputWriter.Close())
	require.NoError(t, <-copyResult)
	require.Equal(t, "(10001,33)", other.Run("SELECT (count(*), sum(note::int)) FROM purchase"))
}

func TestConflictBeforeTheFirstSentNoticeIsRetried(t *testing.T) {
	app, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	other.Run("SELECT pg_advisory_lock(1)")
	finish := startStatement(t, app, `DO $$ DECLARE old_price int := (SELECT price FROM product); BEGIN
		PERFORM pg_advisory_xact_lock(1);
		FOR i IN 1..1500 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
		INSERT INTO purchase (note) VALUES (old_price);
	END $$`)
	waitForValue(t, other, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	other.Run("UPDATE product SET price = 11")
	other.Run("SELECT pg_advisory_unlock(1)")
	require.Empty(t, finish())
	require.Equal(t, "11", other.Run("SELECT note FROM purchase"))
}

func TestReaderWithSentNoticesTakesNoLocks(t *testing.T) {
	app, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	other.Run(`CREATE FUNCTION report() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE old_price int := (SELECT price FROM product); BEGIN
		FOR i IN 1..1500 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
		RETURN old_price;
	END $$`)
	other.Run("BEGIN")
	other.Run("UPDATE product SET price = 11")
	app.Run("SET lock_timeout = 20")
	require.Equal(t, "10", app.Run("SELECT report()"))
}

// volatileReportSchema has a function that reads, raises more notices than the server holds back, runs its argument, and reads again.
const volatileReportSchema = `
	CREATE FUNCTION report(command text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE old_price int := (SELECT price FROM product); BEGIN
		FOR i IN 1..1500 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
		EXECUTE command;
		RETURN old_price + (SELECT price FROM product WHERE sold >= 0);
	END $$`

func TestVolatileReaderWithSentNoticesPassesAnIdleWriter(t *testing.T) {
	app, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	other.Run(volatileReportSchema)
	other.Run("BEGIN")
	other.Run("UPDATE product SET price = 11")
	app.Run("SET lock_timeout = 20")
	require.Equal(t, "20", app.Run("SELECT report('SELECT 1')"))
	require.Equal(t, "55P03", app.TryRun("SELECT report('INSERT INTO purchase DEFAULT VALUES')"))
}

func TestLaterReadOfAReaderWithSentNoticesPassesAnIdleWriter(t *testing.T) {
	app, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	other.Run(volatileReportSchema + "; INSERT INTO purchase (id) VALUES (1)")
	other.Run("BEGIN")
	other.Run("UPDATE purchase SET note = 'changed'")
	app.Run("SET lock_timeout = 20")
	require.Equal(t, "20", app.Run("SELECT report('SELECT note FROM purchase')"))
	require.Equal(t, "55P03", app.TryRun("SELECT report('SELECT note FROM purchase FOR UPDATE')"))
}

func TestVolatileReaderWithSentNoticesOutlivesDDL(t *testing.T) {
	// This wait neither reads a row nor acquires an advisory lock, so it leaves the snapshot alone.
	const wait = "DO $$ BEGIN WHILE pg_database_size(current_database()) < 500000 LOOP PERFORM pg_sleep(0.005); END LOOP; END $$"
	for write, expected := range map[string]string{"": "", "INSERT INTO purchase DEFAULT VALUES": "40001"} {
		app, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
		other.Run(volatileReportSchema)
		app.Run("SET statement_timeout = '60s'")
		finish := startStatement(t, app, "SELECT report('"+wait+"'); "+write)
		waitForValue(t, other, "t", "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'product'::regclass")
		other.Run("CREATE INDEX ON product (price)")
		other.Run("INSERT INTO purchase (note) SELECT repeat('x', 1000) FROM generate_series(1, 600)")
		require.Equal(t, expected, finish(), write)
	}
}

func TestReaderWithSentNoticesLocksIfAnotherStatementFollows(t *testing.T) {
	app, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	other.Run(`CREATE FUNCTION report() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE old_price int := (SELECT price FROM product); BEGIN
		FOR i IN 1..1500 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
		RETURN old_price;
	END $$; SELECT pg_advisory_lock(1)`)
	finish := startStatement(t, app, "SELECT report(); SELECT pg_advisory_xact_lock(1); INSERT INTO purchase DEFAULT VALUES")
	waitForValue(t, other, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	code := other.TryRun("SET lock_timeout = 20; UPDATE product SET price = 11")
	other.Run("SELECT pg_advisory_unlock(1)")
	require.Equal(t, "55P03", code)
	require.Empty(t, finish())
}

func TestStableFunctionWithSentNoticesLocksIfItCanCallAWriter(t *testing.T) {
	app, other := openShop(t, startNode(t, sql.Options{MemoryLimit: 32 << 20}))
	other.Run(`CREATE FUNCTION add_purchase() RETURNS int LANGUAGE sql AS 'INSERT INTO purchase DEFAULT VALUES RETURNING id';
	CREATE FUNCTION report() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE old_price int := (SELECT price FROM product); BEGIN
		FOR i IN 1..1500 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP;
		PERFORM pg_advisory_xact_lock(1);
		RETURN old_price + add_purchase();
	END $$; SELECT pg_advisory_lock(1)`)
	finish := startStatement(t, app, "SELECT report()")
	waitForValue(t, other, "1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	code := other.TryRun("SET lock_timeout = 20; UPDATE product SET price = 11")
	other.Run("SELECT pg_advisory_unlock(1)")
	require.Empty(t, finish())
	require.Equal(t, "55P03", code)
}
