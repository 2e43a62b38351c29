package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockDoesNotOutliveDDLThatHidesAUsedName(t *testing.T) {
	const schema = `CREATE SCHEMA first; CREATE SCHEMA unlisted; CREATE TABLE first.invoice (id int); CREATE INDEX invoice_id ON first.invoice (id);
		CREATE TABLE item (id int); CREATE INDEX item_id ON item (id); CREATE TABLE unlisted.draft (id int); CREATE INDEX item ON unlisted.draft (id);
		CREATE TYPE color AS ENUM ('red'); CREATE TYPE _size AS ENUM ('small')`
	for _, testCase := range []struct{ expression, change, expected string }{
		{"(TABLE item)", "CREATE INDEX item ON first.invoice (id)", "40001"},
		{"(TABLE item)", "ALTER INDEX first.invoice_id RENAME TO item", "40001"},
		{"(TABLE item)", "CREATE TABLE first.tag (id int CONSTRAINT item PRIMARY KEY)", "40001"},
		{"(TABLE item)", "ALTER TABLE unlisted.draft SET SCHEMA first", "40001"},
		{"(TABLE item)", "ALTER SCHEMA unlisted RENAME TO second", "40001"},
		{"'item_id'::regclass::oid", "CREATE INDEX item_id ON first.invoice (id)", "40001"},
		{"'item_id'::regclass::oid", "CREATE SEQUENCE first.item_id", "40001"},
		{"'{red}'::_color", "CREATE TYPE first._color AS ENUM ()", "40001"},
		{"'small'::_size", "CREATE TYPE first.size AS ENUM ()", "40001"},
		{"'1'::int4", "CREATE DOMAIN first.int4 AS text", "40001"},
		{"(TABLE item)", "CREATE INDEX item_id ON first.invoice (id)", ""},
		{"(TABLE item)", "ALTER TABLE unlisted.draft ADD note text", ""},
		{"(TABLE item)", "CREATE TABLE _item ()", ""},
	} {
		t.Run(testCase.change, func(t *testing.T) {
			t.Parallel()
			app, migrator := startMigration(t, schema)
			app.Run("SET search_path = first, second, public, pg_catalog")
			// The value of the clock prevents a replay.
			app.Run("BEGIN; SELECT clock_timestamp(), " + testCase.expression)
			migrator.Run(testCase.change + "; UPDATE live SET n = 8")
			require.Equal(t, testCase.expected, app.TryRun("DELETE FROM live WHERE n = 8; COMMIT"))
		})
	}
}
