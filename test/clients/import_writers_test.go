//go:build clients

package clients

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/test/harness"
)

// wrapDumpProgram returns the flag for a pg_dump that then runs a shell command, inside the import's snapshot.
func wrapDumpProgram(t *testing.T, command string) string {
	path := filepath.Join(t.TempDir(), "pg_dump")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\npg_dump \"$@\" && "+command+" >&2\n"), 0o700))
	return "--pg-dump=" + path
}

func TestImportWithWriters(t *testing.T) {
	f := startImportFixture(t)
	const insert = "INSERT INTO numbers DEFAULT VALUES"
	tryWrite := func(uri, statement string) error {
		connection, err := pgx.Connect(context.Background(), uri+"&application_name=psql")
		if err == nil {
			_, err = connection.Exec(context.Background(), statement)
			connection.Close(context.Background())
		}
		return err
	}

	t.Run("a freeze loses no acknowledged write", func(t *testing.T) {
		source := f.createSource(t, "busy", "", numbersScript)
		var acknowledgedCount atomic.Int64
		var writers sync.WaitGroup
		ctx, stopWriters := context.WithCancel(t.Context())
		defer writers.Wait()
		defer stopWriters()
		// One writer keeps its session, and the others connect for each write.
		for _, writeCount := range []int{1 << 30, 1, 1} {
			writers.Go(func() {
				for ctx.Err() == nil {
					connection, err := pgx.Connect(ctx, source)
					if err != nil {
						continue
					}
					for range writeCount {
						if _, err := connection.Exec(ctx, insert); err != nil {
							break
						}
						acknowledgedCount.Add(1)
					}
					connection.Close(context.Background())
				}
			})
		}
		harness.WaitUntil(t, "the writers run", func() bool { return acknowledgedCount.Load() > 20 })
		require.Contains(t, f.runImport(t, "busy", "--from", source, "--allow=all")[0].describe(), "open-sessions: the source has")
		result := f.runImport(t, "busy", "--from", source, "--freeze-source")[0]
		require.Equal(t, "imported", result.Outcome, result.describe())
		stopWriters()
		writers.Wait()
		const query = "SELECT count(*) FROM numbers"
		rowCount := harness.QueryValue[int64](t, connectToURI(t, result.ConnectionURI), query)
		require.Equal(t, harness.QueryValue[int64](t, connectToURI(t, source), query), rowCount)
		require.GreaterOrEqual(t, rowCount, 100+acknowledgedCount.Load())
		require.ErrorContains(t, tryWrite(source, insert), "25006")
		harness.Execute(t, connectToURI(t, result.ConnectionURI), insert)
	})

	t.Run("a change during the copy is refused", func(t *testing.T) {
		source := f.createSource(t, "changing", "", numbersScript)
		for _, statement := range []string{insert, "UPDATE numbers SET id = -1 WHERE id = 1", "CREATE VIEW added AS SELECT 1"} {
			result := f.runImport(t, "changing", "--from", source, wrapDumpProgram(t, "psql -X -c '"+statement+"' '"+source+"'"))[0]
			require.Equal(t, "refused", result.Outcome, statement)
			require.Contains(t, result.describe(), "changed-source:")
			f.requireAbsent(t, "changing")
		}
		// A session can override the freeze.
		result := f.runImport(t, "changing", "--from", source, "--freeze-source", wrapDumpProgram(t, "psql -X -c 'BEGIN READ WRITE; "+insert+"; COMMIT' '"+source+"'"))[0]
		require.Contains(t, result.describe(), "changed-source:")
		require.NoError(t, tryWrite(source, insert), "the refusal must end the freeze")

		result = f.runImport(t, "changing", "--from", source, wrapDumpProgram(t, "psql -X -c 'CREATE TABLE unrelated ()' '"+f.makeURI("postgres", "postgres")+"'"))[0]
		require.Equal(t, "imported", result.Outcome, result.describe())
		require.Equal(t, "already imported", f.runImport(t, "changing", "--from", source, "--recheck")[0].Outcome)
		require.NoError(t, tryWrite(source, insert))
		require.Contains(t, f.runImport(t, "changing", "--from", source, "--recheck")[0].Error, "the source has changed")
	})

	t.Run("the next run knows the freeze of a killed one", func(t *testing.T) {
		source := f.createSource(t, "frozen", "", numbersScript+"; CREATE TABLE places (location point)")
		require.Error(t, exec.CommandContext(t.Context(), harness.GetExecutable(t), "db", "import", "frozen", "--from", source, "--freeze-source",
			wrapDumpProgram(t, "kill -KILL $PPID"), "--state-file", f.stateFile, "--data-dir", f.cluster.DataDirectory).Run())
		require.ErrorContains(t, tryWrite(source, insert), "25006")
		require.Equal(t, "failed", f.runImport(t, "frozen", "--from", source, "--freeze-source")[0].Outcome)
		require.NoError(t, tryWrite(source, insert))
	})

	t.Run("a freeze that a role overrides is an error", func(t *testing.T) {
		source := f.createSource(t, "overridden", "", "ALTER ROLE postgres IN DATABASE overridden SET default_transaction_read_only = off")
		require.Contains(t, f.runImport(t, "overridden", "--from", source, "--freeze-source", "--dry-run")[0].Error, "would not stop role postgres")
	})
}
