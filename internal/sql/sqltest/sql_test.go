package sqltest

import (
	"context"
	"crypto/rand"
	"flag"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

var postgresURL = flag.String("postgres", "", "run against the PostgreSQL 17 server with this superuser URL")

func TestSQL(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		if *postgresURL != "" {
			RunFile(t, path, createPostgresDatabase(t))
			return
		}
		require.Equal(t, "false", flag.Lookup("rewrite").Value.String(), "expected output comes only from -postgres")
		for name, splitIndexCount := range map[string]uint32{"packed": 0, "split": 64} {
			t.Run(name, func(t *testing.T) {
				node := StartNode(t)
				config, err := pgconn.ParseConfig(node.CreateDatabase("sqltest"))
				require.NoError(t, err)
				if splitIndexCount > 0 {
					node.Cluster.SplitByIndex("sqltest", splitIndexCount)
				}
				RunFile(t, path, config)
			})
		}
	})
}

// createPostgresDatabase creates a database whose owner is not a superuser, and drops it after the test.
func createPostgresDatabase(t *testing.T) *pgconn.Config {
	config, err := pgconn.ParseConfig(*postgresURL)
	require.NoError(t, err)
	admin, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	name := "sqltest_" + strings.ToLower(rand.Text())
	t.Cleanup(func() {
		require.NoError(t, admin.Exec(context.Background(), "DROP DATABASE IF EXISTS "+name+" WITH (FORCE)").Close())
		require.NoError(t, admin.Close(context.Background()))
	})
	for _, statement := range []string{
		"DO $$ BEGIN CREATE ROLE sqltest LOGIN PASSWORD 'sqltest'; EXCEPTION WHEN duplicate_object OR unique_violation THEN END $$",
		"CREATE DATABASE " + name + " OWNER sqltest TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C.UTF-8'",
		"ALTER DATABASE " + name + " SET timezone = 'UTC'",
		"ALTER DATABASE " + name + " SET default_transaction_isolation = 'serializable'",
	} {
		require.NoError(t, admin.Exec(t.Context(), statement).Close())
	}
	config = config.Copy()
	config.Database, config.User, config.Password = name, "sqltest", "sqltest"
	return config
}
