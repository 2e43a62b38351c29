//go:build clients

package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/test/harness"
)

const expectedSessionOutput = "23503\n42P01\nAusten|Emma|1815\nBorges|Ficciones|1944\n"

func runProgram(t *testing.T, name string, arguments ...string) string {
	var standardError bytes.Buffer
	command := exec.CommandContext(harness.NewContext(t), name, arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s", output, &standardError)
	return string(output)
}

func TestPsqlSessionSurvivesCrash(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	database := cluster.CreateDatabase(t, "library", nil)
	output := runProgram(t, "psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--file", "testdata/session.psql", database.ConnectionURI)
	require.Equal(t, expectedSessionOutput, output)
	requireSessionSurvivesCrash(t, cluster, database)
}

func TestNodePostgresSessionSurvivesCrash(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/node")))
	runProgram(t, "npm", "install", "--prefix", directory, "--ignore-scripts", "--no-audit", "--no-fund")

	cluster := harness.StartCluster(t, harness.Options{})
	database := cluster.CreateDatabase(t, "library", nil)
	output := runProgram(t, "node", filepath.Join(directory, "session.mjs"), database.ConnectionURI, schemaFile)
	require.Equal(t, expectedSessionOutput, output)
	requireSessionSurvivesCrash(t, cluster, database)
}
