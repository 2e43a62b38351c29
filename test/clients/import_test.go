//go:build clients

package clients

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/pgimport"
	"github.com/baltra/baltradb/test/harness"
)

// startPostgres starts a server on a Unix socket, and returns a function that makes its URIs.
func startPostgres(t *testing.T) (makeURI func(user, database string) string) {
	directory, err := os.MkdirTemp("", "postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	prefix := []string{"env"}
	if os.Getuid() == 0 { // PostgreSQL refuses to run as root.
		runProgram(t, directory, "", "chown", "nobody", directory)
		prefix = []string{"setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"}
	}
	runAsServer := func(arguments ...string) {
		command := exec.Command(prefix[0], slices.Concat(prefix[1:], arguments)...)
		command.Dir, command.Env = directory, append(os.Environ(), "PGDATA=data", "TZ=UTC")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runAsServer("initdb", "--auth=trust", "--username=postgres", "--locale=C.UTF-8", "--no-sync")
	runAsServer("pg_ctl", "start", "--log=log", "--options=-c listen_addresses= -c fsync=off -c unix_socket_directories="+directory)
	t.Cleanup(func() { runAsServer("pg_ctl", "stop", "--mode=immediate") })
	return func(user, database string) string {
		return fmt.Sprintf("postgres://%s@/%s?host=%s", url.User(user), database, directory)
	}
}

func connectToURI(t *testing.T, uri string) *pgx.Conn {
	connection, err := pgx.Connect(t.Context(), uri)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(t.Context()) })
	return connection
}

type importResult struct {
	pgimport.Record
	Outcome, Error string
}

func (r importResult) describe() (text string) {
	for _, difference := range r.Differences {
		text += fmt.Sprintf("%s: %s\n", difference.Kind, difference.Message)
	}
	return text + r.Error
}

// An importFixture has a PostgreSQL server, a cluster and one state file.
type importFixture struct {
	makeURI   func(user, database string) string
	cluster   *harness.Cluster
	stateFile string
}

func startImportFixture(t *testing.T) importFixture {
	return importFixture{startPostgres(t), harness.StartCluster(t, harness.Options{}), filepath.Join(t.TempDir(), "state.jsonl")}
}

func (f importFixture) createSource(t *testing.T, name, options, script string) string {
	harness.Execute(t, connectToURI(t, f.makeURI("postgres", "postgres")), "CREATE DATABASE "+name+" "+options)
	uri := f.makeURI("postgres", name)
	runProgram(t, ".", uri, "psql", "--no-psqlrc", "--command="+script, uri)
	return uri
}

// runImport first waits for the exit of the sessions of psql, which the import would report.
func (f importFixture) runImport(t *testing.T, arguments ...string) []importResult {
	monitor := connectToURI(t, f.makeURI("postgres", "postgres"))
	harness.WaitUntil(t, "psql has exited", func() bool {
		return harness.QueryValue[int](t, monitor, "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'psql'") == 0
	})
	output, err := f.cluster.RunCommand(t, append([]string{"db", "import", "--json", "--state-file", f.stateFile}, arguments...)...)
	var document struct{ Databases []importResult }
	require.NoError(t, json.Unmarshal([]byte(output), &document), "%v", err)
	require.Equal(t, err != nil, slices.ContainsFunc(document.Databases, func(result importResult) bool { return result.Error != "" }), "%v", err)
	return document.Databases
}

func (f importFixture) requireAbsent(t *testing.T, name string) {
	_, err := f.cluster.Admin.GetDatabase(t.Context(), name)
	require.True(t, adminapi.HasStatus(err, http.StatusNotFound), "%v", err)
}

const numbersScript = "CREATE TABLE numbers (id serial PRIMARY KEY); INSERT INTO numbers SELECT FROM generate_series(1, 100)"

func TestImport(t *testing.T) {
	f := startImportFixture(t)
	makeURI, cluster, stateFile, createSource, runImport, requireAbsent := f.makeURI, f.cluster, f.stateFile, f.createSource, f.runImport, f.requireAbsent

	t.Run("the copy has the schema and rows of the source", func(t *testing.T) {
		t.Setenv("PGTZ", "UTC")
		source := createSource(t, "plain", "", "")
		runScriptFile(t, source, "dump.sql")
		result := runImport(t, "plain", "--from", source)[0]
		require.Equal(t, "imported", result.Outcome, result.Error)
		requireOriginalDump(t, result.ConnectionURI)
	})

	t.Run("omitted roles are reported", func(t *testing.T) {
		source := createSource(t, "reports", "", numbersScript+`; CREATE ROLE analyst LOGIN IN ROLE pg_read_all_data; CREATE ROLE visitor LOGIN;
			CREATE ROLE grantee; GRANT SELECT ON numbers TO grantee; CREATE ROLE member_owner LOGIN IN ROLE grantee; CREATE ROLE unrelated_owner LOGIN`)
		createSource(t, "of_member", "OWNER member_owner", "")
		createSource(t, "unrelated", "OWNER unrelated_owner", "")
		result := runImport(t, "reports", "--from", source, "--dry-run")[0]
		require.Equal(t, "refused", result.Outcome, result.Error)
		require.Contains(t, result.Differences, pgimport.Difference{Kind: "roles", Message: "roles that no object names are not copied: analyst, member_owner, visitor"})
	})

	t.Run("the settings of a superuser do not apply to the owner", func(t *testing.T) {
		source := createSource(t, "paths", "", `CREATE ROLE paths_owner; ALTER DATABASE paths OWNER TO paths_owner; CREATE SCHEMA archive;
			CREATE TABLE item AS SELECT 1 AS id; CREATE TABLE archive.item AS SELECT 2 AS id; ALTER ROLE postgres IN DATABASE paths SET search_path = archive`)
		result := runImport(t, "paths", "--from", source, "--allow=all")[0]
		require.Equal(t, "imported", result.Outcome, result.Error)
		require.Equal(t, 1, harness.QueryValue[int](t, connectToURI(t, result.ConnectionURI), "SELECT id FROM item"))
		require.Contains(t, result.describe(), "settings: setting search_path = archive of role postgres is not copied: the new owner has the settings of role paths_owner")
	})

	t.Run("roles, policies and settings keep their effect", func(t *testing.T) {
		source := createSource(t, "shop", "", "")
		runScriptFile(t, source, "dump.sql")
		runScriptFile(t, source, "import.sql")
		result := runImport(t, "new-shop", "--from", source, "--allow=all")[0]
		require.Equal(t, "imported", result.Outcome, result.Error)
		require.Contains(t, result.describe(), "role reader has no password until ALTER ROLE sets one")
		owner := connectToURI(t, result.ConnectionURI)
		harness.Execute(t, owner, "ALTER ROLE reader PASSWORD 'password'")
		readerURI, err := url.Parse(result.ConnectionURI)
		require.NoError(t, err)
		readerURI.User = url.UserPassword("reader", "password")
		const query = `SELECT concat_ws(' ', count(*), max(weight), current_setting('search_path'), current_setting('TimeZone'),
			current_setting('statement_timeout'), has_table_privilege('auditor', 'notes', 'SELECT')) FROM notes`
		for user, target := range map[string]*pgx.Conn{"Source Owner": owner, "reader": connectToURI(t, readerURI.String())} {
			require.Equal(t, harness.QueryValue[string](t, connectToURI(t, makeURI(user, "shop")), query), harness.QueryValue[string](t, target, query))
		}
		require.Equal(t, 20001, harness.QueryValue[int](t, owner, "SELECT nextval('notes_id_seq')"))
		require.Equal(t, 5, harness.QueryValue[int](t, owner, "SELECT share FROM audit_share"))

		// A user whom a policy restricts must not produce a partial copy.
		require.Equal(t, "failed", runImport(t, "filtered", "--from", makeURI("Source Owner", "shop"))[0].Outcome)
		requireAbsent(t, "filtered")
	})

	t.Run("a manifest continues after failures, and resumes", func(t *testing.T) {
		existing := cluster.CreateDatabase(t, "existing", nil)
		harness.Execute(t, existing.Connect(t, 0), "CREATE TABLE kept AS SELECT 1 AS id")
		_, err := cluster.Admin.UpdateDatabase(t.Context(), "existing", adminapi.DatabaseSettings{Suspended: new(true)})
		require.NoError(t, err)
		source := createSource(t, "numbers", "", numbersScript)
		manifest := filepath.Join(t.TempDir(), "manifest")
		require.NoError(t, os.WriteFile(manifest, fmt.Appendf(nil, "existing %s\nunsupported %s\nblobs %s\nchanged %s\nnumbers %s\n", source,
			createSource(t, "unsupported", "", "CREATE TABLE parts (id int) PARTITION BY RANGE (id)"),
			createSource(t, "blobs", "", "SELECT lo_create(0)"),
			// The refresh of this view changes the rows after the copy, but only in the target.
			createSource(t, "changed", "", numbersScript+`;
				CREATE FUNCTION change() RETURNS int LANGUAGE sql AS $$ UPDATE public.numbers SET id = 0 WHERE id = 1 AND session_user <> 'postgres' RETURNING 1 $$;
				CREATE MATERIALIZED VIEW changer AS SELECT change()`), source), 0o600))
		for _, expectedOutcome := range []string{"imported", "already imported"} {
			results := runImport(t, "--manifest", manifest, "--allow=all")
			for index, expectedError := range []string{"has no record of it", "0A000", "large objects", "verifying public.numbers: the copy has 100 rows"} {
				require.Contains(t, results[index].Error, expectedError)
			}
			require.Equal(t, expectedOutcome, results[4].Outcome, results[4].Error)
			require.EqualValues(t, 100, results[4].RowCount)
		}
		for _, name := range []string{"unsupported", "blobs", "changed"} {
			requireAbsent(t, name)
		}
		database, err := cluster.Admin.GetDatabase(t.Context(), "existing")
		require.NoError(t, err)
		require.True(t, database.Suspended && database.Usage.StorageBytes > 0)
		require.Contains(t, runImport(t, "numbers", "--from", makeURI("postgres", "plain"))[0].Error, "was imported from")
	})

	t.Run("a killed import is inaccessible, and resumes", func(t *testing.T) {
		// The refresh of this view blocks the import after it has copied the rows.
		source := createSource(t, "killed", "", numbersScript+
			"; CREATE MATERIALIZED VIEW blocker AS SELECT pg_sleep(CASE session_user WHEN 'postgres' THEN 0 ELSE 1000 END)::text")
		command := exec.CommandContext(t.Context(), harness.GetExecutable(t), "db", "import", "killed", "--from", source,
			"--allow=all", "--password=password", "--state-file", stateFile, "--data-dir", cluster.DataDirectory)
		require.NoError(t, command.Start())
		harness.WaitUntil(t, "the target has rows", func() bool {
			database, err := cluster.Admin.GetDatabase(t.Context(), "killed")
			return err == nil && database.Usage.StorageBytes > 0
		})
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
		_, err := pgx.Connect(t.Context(), adminapi.MakeConnectionURI(cluster.QueryNodes[0].Address, "killed", "password"))
		require.ErrorContains(t, err, "suspended")

		runProgram(t, ".", source, "psql", "--no-psqlrc", "--command=DROP MATERIALIZED VIEW blocker; DELETE FROM numbers WHERE id > 60", source)
		result := runImport(t, "killed", "--from", source, "--allow=all,open-sessions")[0]
		require.Equal(t, "imported", result.Outcome, result.Error)
		require.Equal(t, 60, harness.QueryValue[int](t, connectToURI(t, result.ConnectionURI), "SELECT count(*) FROM numbers"))
	})
}
