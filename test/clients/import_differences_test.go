//go:build clients

package clients

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/test/harness"
)

func TestImportDifferences(t *testing.T) {
	f := startImportFixture(t)
	const icuOptions = "TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE "
	const namesScript = "CREATE TABLE names (name text PRIMARY KEY); INSERT INTO names VALUES ('Bob'), ('alice'), ('Zed'), ('a c'), ('Émile')"

	t.Run("the copy and its clone sort as the source", func(t *testing.T) {
		result := f.runImport(t, "english", "--from", f.createSource(t, "english", icuOptions+"'en-US'", namesScript))[0]
		require.Equal(t, "imported en-US", result.Outcome+" "+result.Collation, result.describe())
		request := adminapi.CreateDatabaseRequest{Name: "clone", Source: &adminapi.Source{Database: "english"}, Collation: "C.UTF-8"}
		_, err := f.cluster.Admin.SendCreateRequest(t.Context(), request)
		require.True(t, adminapi.HasStatus(err, http.StatusBadRequest), "%v", err)
		request.Collation = ""
		clone, err := f.cluster.Admin.SendCreateRequest(t.Context(), request)
		require.NoError(t, err)
		for _, uri := range []string{result.ConnectionURI, clone.ConnectionURI} {
			require.Equal(t, "a c,alice,Bob,Émile", harness.QueryValue[string](t, connectToURI(t, uri), "SELECT string_agg(name, ',' ORDER BY name) FROM names WHERE name < 'f'"))
		}
	})

	t.Run("another order is refused unless it is allowed", func(t *testing.T) {
		source := f.createSource(t, "swedish", icuOptions+"'sv-SE'", namesScript+", ('Åsa')")
		result := f.runImport(t, "swedish", "--from", source)[0]
		require.Equal(t, "refused", result.Outcome, result.describe())
		require.Contains(t, result.describe(), "collation: locale sv-SE sorts")
		require.Contains(t, result.describe(), `collation: column public.names.name sorts differently at 1 of its 6 values: the source has "Zed" before "Åsa"`)
		f.requireAbsent(t, "swedish")
		require.Equal(t, "imported", f.runImport(t, "swedish", "--from", source, "--allow=collation")[0].Outcome)
	})

	t.Run("a dry run reports functions and computed values", func(t *testing.T) {
		source := f.createSource(t, "functions", "", numbersScript+`;
			CREATE FUNCTION search(text) RETURNS tsvector LANGUAGE plpgsql AS $$ BEGIN RETURN to_tsvector('french', $1); END $$;
			CREATE FUNCTION announce() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('changes', ''); END $$;
			CREATE FUNCTION measure() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN pg_size_bytes('1 kB'); END $$;
			CREATE FUNCTION locate() RETURNS text LANGUAGE sql AS $$ SELECT '(1,2)'::point::text $$;
			CREATE FUNCTION declare_box() RETURNS void LANGUAGE plpgsql AS $$ DECLARE area box; BEGIN END $$;
			CREATE FUNCTION rank_all() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN -- notify users of point(
				RETURN (SELECT row_number() OVER () + count(*) + length(to_tsvector('english', now()::varchar(9))) FROM numbers WHERE id IN (1)); END $$;
			CREATE FUNCTION count_all() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM numbers';
			CREATE MATERIALIZED VIEW stale AS TABLE numbers; DELETE FROM numbers WHERE id = 1; CREATE MATERIALIZED VIEW fresh AS TABLE numbers`)
		result := f.runImport(t, "functions", "--from", source, "--dry-run")[0]
		require.Equal(t, "refused", result.Outcome, result.describe())
		require.Len(t, result.Differences, 6, result.describe())
		for _, expected := range []string{"configuration french", "uses pg_notify", "calls pg_size_bytes", "uses type point", "FUNCTION public.declare_box", "computed-values: public.stale"} {
			require.Contains(t, result.describe(), expected)
		}
		require.Equal(t, "importable", f.runImport(t, "functions", "--from", source, "--dry-run", "--allow=all")[0].Outcome)
		f.requireAbsent(t, "functions")
	})

	t.Run("a dry run reports each rejected statement and table", func(t *testing.T) {
		result := f.runImport(t, "schema", "--dry-run", "--from", f.createSource(t, "schema", "", `CREATE TABLE places (location point); SELECT lo_create(0);
			CREATE TABLE parts (id int) PARTITION BY RANGE (id); CREATE PUBLICATION changes`))[0]
		for _, expected := range []string{"public.places", "public.parts", "large objects", "replication:"} {
			require.Contains(t, result.describe(), expected)
		}
		result = f.runImport(t, "keys", "--dry-run", "--from", f.createSource(t, "keys", "", `CREATE TABLE a (key text UNIQUE); CREATE TABLE b (key text UNIQUE);
			INSERT INTO a SELECT repeat('x', 9000) || n FROM generate_series(1, 300) n; INSERT INTO b TABLE a`))[0]
		require.Regexp(t, `(?s)copying public.a: .*54000.*copying public.b: .*54000`, result.Error)
		require.Contains(t, f.runImport(t, "clone", "--dry-run", "--from", f.makeURI("postgres", "english"))[0].Error, "database clone exists")
		databases, err := adminapi.Collect(f.cluster.Admin.ListDatabases(t.Context()))
		require.NoError(t, err)
		require.Len(t, databases, 3, "a temporary database remains")
	})
}
