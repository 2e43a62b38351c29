package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestLargeCatalogIsReadOnlyAfterThePassword(t *testing.T) {
	node := sqltest.StartNode(t)
	owner := sqltest.Connect(t, node.CreateDatabase("shop"))
	for index := range 4 {
		_, _, stored, err := node.Cluster.OpenDatabase(t.Context(), "shop", 0)
		require.NoError(t, err)
		require.Equal(t, index > 1, stored.IsOmitted, "with %d functions", index)
		owner.Run(fmt.Sprintf("CREATE FUNCTION get_text_%d() RETURNS text LANGUAGE sql AS $$ SELECT '%s' $$", index, strings.Repeat("x", 40_000)))
	}
	other := sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{})
	require.Equal(t, owner.Run("SELECT 40000"), sqltest.Connect(t, other.GetURL("shop")).Run("SELECT length(get_text_3())"))
}

func TestDatabaseNamedAfterSystemSchemaCreatesTablesInPublic(t *testing.T) {
	node := sqltest.StartNode(t)
	for _, name := range []string{"pg_temp", "pg_catalog", "information_schema", "public"} {
		url := node.CreateDatabase(name)
		sqltest.Connect(t, url).Run("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
		require.Equal(t, "1", sqltest.Connect(t, url).Run("SELECT id FROM public.item"), name)
	}
}
