package sql_test

import (
	"encoding/binary"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func describeTypeOID(t *testing.T, connection *sqltest.Connection, typeName string) uint32 {
	description, err := connection.Prepare(t.Context(), "", "SELECT $1::"+typeName, nil)
	require.NoError(t, err)
	return description.ParamOIDs[0]
}

func TestDiscardedTypeOIDIsNotReused(t *testing.T) {
	for _, test := range []struct{ start, create, discard string }{
		{"BEGIN", "CREATE TYPE pair AS (a int, b int)", "ROLLBACK"},
		{"BEGIN; SAVEPOINT s", "CREATE TYPE pair AS (a int, b int)", "ROLLBACK TO s"},
		{"BEGIN; SAVEPOINT s", "CREATE TABLE pair (a int, b int)", "ROLLBACK TO s; COMMIT"},
		{"BEGIN", "CREATE TEMP TABLE pair (a int, b int)", "ROLLBACK"},
		{"SELECT 1", "CREATE TEMP TABLE pair (a int, b int)", "DROP TABLE pair"},
	} {
		app, _ := startMigration(t, "")
		app.Run(test.start)
		app.Run(test.create)
		discardedOID := describeTypeOID(t, app, "pair")
		app.Run(test.discard)
		app.Run(test.create)
		require.Greater(t, describeTypeOID(t, app, "pair"), discardedOID, test)
	}
}

func TestTypeOIDReusedByAnotherNodeEndsSession(t *testing.T) {
	for fields, expectedCode := range map[string]string{"a int, b int": "", "b int, a int": "0A000"} {
		app, migrator := startMigration(t, "")
		app.Run("BEGIN; CREATE TYPE pair AS (a int, b int)")
		discardedOID := describeTypeOID(t, app, "pair")
		app.Run("ROLLBACK")
		migrator.Run("CREATE TYPE pair AS (" + fields + ")")
		require.Equal(t, discardedOID, describeTypeOID(t, migrator, "pair"))
		_, err := app.Prepare(t.Context(), "", "SELECT $1::pair[]", nil)
		require.Equal(t, expectedCode, sqltest.GetCode(err))
		require.Equal(t, expectedCode != "", app.IsClosed())
	}
}

func TestBinaryRowNamesDomainOfField(t *testing.T) {
	app, _ := startMigration(t, "CREATE DOMAIN quantity AS int")
	for _, fieldType := range []string{"quantity", "quantity[]", "int"} {
		app.Run("DROP TABLE IF EXISTS item; CREATE TABLE item (stock " + fieldType + "); INSERT INTO item DEFAULT VALUES")
		result := app.ExecParams(t.Context(), "SELECT item FROM item", nil, nil, nil, []int16{1}).Read()
		require.NoError(t, result.Err)
		expected := app.Run("SELECT atttypid FROM pg_attribute WHERE attrelid = 'item'::regclass AND attname = 'stock'")
		require.Equal(t, expected, strconv.Itoa(int(binary.BigEndian.Uint32(result.Rows[0][0][4:]))))
	}
}
