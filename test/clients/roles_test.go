//go:build clients

package clients

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/test/harness"
)

func TestRowSecurityExample(t *testing.T) {
	directory, err := filepath.Abs("../../examples/row-security")
	require.NoError(t, err)
	cluster := harness.StartCluster(t, harness.Options{})
	app := cluster.CreateDatabase(t, "app_template", harness.LargeBudget)
	runScriptFile(t, app.GetURI(0), filepath.Join(directory, "template.sql"))
	_, err = cluster.RunCommand(t, "db", "create", "notes_app", "--source", app.Name, "--password", app.Password)
	require.NoError(t, err)
	app.Name = "notes_app"
	uri := app.GetURI(0)
	runScriptFile(t, uri, filepath.Join(directory, "schema.sql"))
	harness.Execute(t, app.Connect(t, 0), "ALTER ROLE authenticator PASSWORD 'secret'")
	app.RoleName, app.Password = "authenticator", "secret"
	require.Equal(t, `Ada reads: Ada's draft, Ada's post
Bo reads: Ada's post, Bo's draft, Bo's post
A visitor reads: Ada's post, Bo's post
The service reads: Ada's draft, Ada's post, Bo's draft, Bo's post
`, runProgram(t, directory, app.GetURI(0), "go", "run", "."))

	t.Run("data APIs", func(t *testing.T) {
		installPackages(t, "apps/data-api")
		runScript(t, "node", "apps/data-api/introspection.test.js", func(*testing.T) string { return uri })
	})

	t.Run("a dump keeps owners, grants and policies", func(t *testing.T) {
		runProgram(t, ".", uri, "psql", uri, "--command", `GRANT CREATE ON SCHEMA auth TO service_role; ALTER TABLE auth.users OWNER TO service_role;
			GRANT SELECT (id) ON auth.users TO authenticated WITH GRANT OPTION`)
		target := cluster.CreateDatabase(t, "notes_copy", harness.LargeBudget)
		harness.Execute(t, target.Connect(t, 0), "SET createrole_self_grant = 'set, inherit'; CREATE ROLE anon; CREATE ROLE authenticated; CREATE ROLE service_role")
		dump := func(uri string) string {
			return variableDumpLines.ReplaceAllString(runProgram(t, ".", uri, "pg_dump", "--inserts", uri), "")
		}
		expected := strings.ReplaceAll(dump(uri), app.Name, target.Name)
		require.Contains(t, expected, "ALTER TABLE auth.users OWNER TO service_role;")
		require.Contains(t, expected, "CREATE POLICY own_notes ON public.notes TO authenticated USING ((author_id = auth.uid()));")
		harness.Execute(t, target.Connect(t, 0), expected)
		require.Equal(t, expected, dump(target.GetURI(0)))
	})
}
