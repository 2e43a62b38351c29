package sqltest

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// dropCreatedRoles takes effect after the last test, because PostgreSQL's roles belong to the whole server.
const dropCreatedRoles = `DO $$ BEGIN
	EXECUTE coalesce('DROP ROLE ' || string_agg(DISTINCT roleid::regrole::text, ', '), '') FROM pg_auth_members
	WHERE member = 'sqltest'::regrole AND NOT EXISTS (SELECT FROM pg_database WHERE datdba = member);
EXCEPTION WHEN undefined_object OR internal_error THEN END $$`

// CreatePostgresDatabase creates a database whose owner is not a superuser, and drops it after the test.
func CreatePostgresDatabase(t testing.TB, superuserURL string) *pgconn.Config {
	return CreateCollatedPostgresDatabase(t, superuserURL, collation.CodePoints)
}

// CreateCollatedPostgresDatabase is CreatePostgresDatabase with the given default collation.
func CreateCollatedPostgresDatabase(t testing.TB, superuserURL string, order collation.Order) *pgconn.Config {
	locale := "LOCALE '" + collation.Locales[order] + "'"
	if order == collation.ICUOrder {
		locale = "LOCALE_PROVIDER icu ICU_" + locale
	}
	require.NotEmpty(t, superuserURL, "an empty URL would connect to the default server")
	config, err := pgconn.ParseConfig(superuserURL)
	require.NoError(t, err)
	admin, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	name := "sqltest_" + strings.ToLower(rand.Text())
	t.Cleanup(func() {
		require.NoError(t, admin.Exec(context.Background(), "DROP DATABASE IF EXISTS "+name+" WITH (FORCE)").Close())
		require.NoError(t, admin.Exec(context.Background(), dropCreatedRoles).Close())
		require.NoError(t, admin.Close(context.Background()))
	})
	for _, statement := range []string{
		"DO $$ BEGIN CREATE ROLE sqltest CREATEROLE LOGIN PASSWORD 'sqltest'; EXCEPTION WHEN duplicate_object OR unique_violation THEN END $$",
		"CREATE DATABASE " + name + " OWNER sqltest TEMPLATE template0 ENCODING 'UTF8' " + locale,
		"ALTER DATABASE " + name + " SET timezone = 'UTC'",
		"ALTER DATABASE " + name + " SET default_transaction_isolation = 'serializable'",
	} {
		require.NoError(t, admin.Exec(t.Context(), statement).Close())
	}
	config = config.Copy()
	config.Database, config.User, config.Password = name, "sqltest", "sqltest"
	return config
}
