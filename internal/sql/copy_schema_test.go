package sql_test

import (
	"context"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// copyBinaryValue runs a binary COPY of one row with one 8-byte field, and returns its SQLSTATE.
func copyBinaryValue(t *testing.T, connection *sqltest.Connection, target string, value uint64) string {
	data := binary.BigEndian.AppendUint64([]byte("PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x08"), value)
	_, err := connection.CopyFrom(t.Context(), strings.NewReader(string(data)+"\xff\xff"), "COPY "+target+" FROM STDIN (FORMAT binary)")
	return sqltest.GetCode(err)
}

func TestBinaryCopyRefusesOutdatedDescription(t *testing.T) {
	for _, name := range []string{"", "columns"} {
		for _, target := range []string{"reading", "reading (amount)"} {
			loader, migrator := startMigration(t, "CREATE TABLE reading (amount bigint)")
			migrator.Run("BEGIN; ALTER TABLE reading ALTER amount TYPE double precision")
			_, err := loader.Prepare(t.Context(), name, "SELECT amount FROM reading", nil)
			require.NoError(t, err)
			migrator.Run("COMMIT")
			for range 2 {
				require.Equal(t, "0A000", copyBinaryValue(t, loader, target, 42))
			}
			_, err = loader.Prepare(t.Context(), "", "SELECT amount FROM reading", nil)
			require.NoError(t, err)
			require.Empty(t, copyBinaryValue(t, loader, target, 0x4045000000000000))
			require.Equal(t, "42", migrator.Run("SELECT amount FROM reading"))
		}
	}
}

func TestBinaryCopyIgnoresUnrelatedDescription(t *testing.T) {
	loader, migrator := startMigration(t, "CREATE TABLE reading (amount bigint)")
	_, err := loader.Prepare(t.Context(), "columns", "SELECT * FROM reading", nil)
	require.NoError(t, err)
	migrator.Run("ALTER TABLE reading RENAME amount TO total")
	require.Empty(t, copyBinaryValue(t, loader, "reading", 42))
	migrator.Run("ALTER TABLE reading ALTER total TYPE double precision")
	loader.Run("DEALLOCATE columns")
	require.Empty(t, copyBinaryValue(t, loader, "reading", 0x4045000000000000))
	require.Equal(t, "84", migrator.Run("SELECT sum(total) FROM reading"))
}

func TestBinaryCopyComparesEncodingOfDescription(t *testing.T) {
	const swap = "CREATE TABLE rebuilt (amount float8); DROP TABLE reading; ALTER TABLE rebuilt RENAME TO reading"
	for _, test := range []struct {
		columnType, migration string
		hasCopied             bool
		expectedCode          string
	}{
		{"bigint", swap, false, "0A000"},
		{"float8", swap, false, ""},
		{"bigint", "ALTER TABLE reading ALTER amount TYPE float8", true, "0A000"},
		{"timestamp", "ALTER TABLE reading ALTER amount TYPE timestamptz", false, "0A000"},
		{"timestamp", "ALTER TABLE reading ALTER amount TYPE timestamptz", true, ""},
		{"char(8)", "ALTER TABLE reading ALTER amount TYPE text", false, ""},
		{"text", "ALTER TABLE reading ALTER amount TYPE json USING amount::json", false, ""},
	} {
		const value = 0x3132333435363738 // The text 12345678.
		loader, migrator := startMigration(t, "CREATE TABLE reading (amount "+test.columnType+")")
		_, err := loader.Prepare(t.Context(), "columns", "SELECT * FROM reading", nil)
		require.NoError(t, err)
		if test.hasCopied {
			require.Empty(t, copyBinaryValue(t, loader, "reading", value))
		}
		migrator.Run(test.migration)
		require.Equal(t, test.expectedCode, copyBinaryValue(t, loader, "reading", value), "%+v", test)
	}
}

func TestBinaryCopyIgnoresDescriptionOfTemporaryTable(t *testing.T) {
	loader, _ := startMigration(t, "CREATE TABLE reading (amount timestamp)")
	_, err := loader.Prepare(t.Context(), "stored", "SELECT * FROM reading", nil)
	require.NoError(t, err)
	for round := range 2 {
		for _, table := range []struct{ name, columnType string }{{"reading", "bigint"}, {"price", "float8"}} {
			loader.Run("BEGIN; CREATE TEMP TABLE " + table.name + " (amount " + table.columnType + ")")
			if round == 0 {
				_, err := loader.Prepare(t.Context(), table.name, "SELECT * FROM "+table.name, nil)
				require.NoError(t, err)
			}
			require.Empty(t, copyBinaryValue(t, loader, table.name, 42), table.name)
			loader.Run("DROP TABLE " + table.name + "; COMMIT")
		}
	}
}

func TestRetriedCopyRefusesOtherColumns(t *testing.T) {
	for migration, expectedCode := range map[string]string{
		"ALTER TABLE reading ALTER amount TYPE double precision": "40001",
		"ALTER TABLE reading DROP amount, ADD tax bigint":        "40001",
		"CREATE INDEX ON reading (amount)":                       "",
	} {
		node, cluster := startScriptedNode(t, sql.Options{})
		url := node.CreateDatabase("shop")
		loader, migrator := sqltest.Connect(t, url), sqltest.Connect(t, url)
		migrator.Run("CREATE TABLE reading (amount bigint)")
		// The deadlock replaces the storage transaction, which releases the COPY's lock as a leader's crash does.
		cluster.addResults("Commit", sqlstate.Errorf(sqlstate.DeadlockDetected, "injected deadlock"))
		cluster.addResults("LockSpans", nil)
		cluster.addHook("LockSpans", func(context.Context) error { migrator.Run(migration); return nil })
		require.Equal(t, expectedCode, copyBinaryValue(t, loader, "reading", 42), migration)
	}
}
