package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// A block that has lost its locks and missed a commit is ordered before that commit, so it must store nothing.
func TestBlockThatMissedACommitCannotWrite(t *testing.T) {
	const schema = `CREATE TABLE visit (total int); INSERT INTO visit VALUES (0);
		CREATE TABLE account (balance int); INSERT INTO account VALUES (100);
		CREATE TABLE target (id int PRIMARY KEY, value int); INSERT INTO target VALUES (1, 0); CREATE TABLE log (id serial);
		CREATE FUNCTION write_row() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO log DEFAULT VALUES; EXCEPTION WHEN OTHERS THEN NULL; END'`
	const getState = `SELECT concat_ws(' ', (SELECT string_agg(target::text, '') FROM target), (SELECT count(*) FROM log),
		(SELECT count(*) FROM pg_attribute WHERE attrelid IN (SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace)))`
	for _, write := range []string{
		"INSERT INTO log DEFAULT VALUES",
		"INSERT INTO target VALUES (2, 0)",
		"INSERT INTO target VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET value = 1",
		"UPDATE target SET value = 1 WHERE id = 1",
		"UPDATE target SET value = value + 1 WHERE id = 1",
		"DELETE FROM target",
		"TRUNCATE target",
		"ALTER TABLE target ADD note text",
		"CREATE TABLE copied AS TABLE account",
		"SAVEPOINT attempt; SELECT write_row()",
	} {
		t.Run(write, func(t *testing.T) {
			t.Parallel()
			forEachLayout(t, schema, func(t *testing.T, reader, writer *sqltest.Connection) {
				expectedState := writer.Run(getState)
				reader.Run("BEGIN")
				reader.Run("TABLE visit")
				writer.Run("UPDATE visit SET total = 1")
				writer.Run("UPDATE account SET balance = 0")
				require.Equal(t, "100", reader.Run("TABLE account"))
				require.Contains(t, []string{reader.TryRun(write), reader.TryRun("COMMIT")}, "40001")
				require.Equal(t, expectedState, writer.Run(getState))
			})
		})
	}
}
