//go:build clients

package clients

import (
	"testing"

	"github.com/baltra/baltradb/test/harness"
)

func TestVectorClientsOnDefaultBudget(t *testing.T) {
	t.Parallel()
	const directory = "apps/vector-search"
	installPackages(t, directory)
	createDatabase := createPostgresDatabase
	if *postgresURI == "" {
		cluster := harness.StartCluster(t, harness.Options{})
		createDatabase = func(t *testing.T) string { return cluster.CreateDatabase(t, makeDatabaseName(), nil).GetURI(0) }
	}
	runScript(t, "node", directory+"/search.test.js", createDatabase)
}
