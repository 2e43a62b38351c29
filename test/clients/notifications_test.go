//go:build clients

package clients

import (
	"testing"

	"github.com/baltra/baltradb/test/harness"
)

// Each program listens on one query node and notifies on another, under the default budget.
func TestNotificationClients(t *testing.T) {
	createDatabase := func(t *testing.T) (firstURI, secondURI string) {
		uri := createPostgresDatabase(t)
		return uri, uri
	}
	if *postgresURI == "" {
		cluster := harness.StartCluster(t, harness.Options{QueryNodeCount: 2})
		createDatabase = func(t *testing.T) (firstURI, secondURI string) {
			database := cluster.CreateDatabase(t, makeDatabaseName(), nil)
			return database.GetURI(0), database.GetURI(1)
		}
	}
	installPackages(t, "node")
	for directory, command := range map[string][]string{"node": {"node", "notifications.js"}, "river": {"go", "test", "-count=1", "-timeout=2m", "."}} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			firstURI, secondURI := createDatabase(t)
			runProgram(t, directory, firstURI, "env", append([]string{"SECOND_DATABASE_URL=" + secondURI}, command...)...)
		})
	}
}
