//go:build clients

package clients

import (
	"testing"

	"github.com/baltra/baltradb/test/harness"
)

// TestNeonDriver has its own cluster, because the driver needs the HTTP port as well as the database's URI.
func TestNeonDriver(t *testing.T) {
	installPackages(t, "node")
	cluster := harness.StartCluster(t, harness.Options{})
	uri := cluster.CreateDatabase(t, makeDatabaseName(), harness.LargeBudget).GetURI(0)
	runProgram(t, "node", uri, "node", "neon.js", cluster.QueryNodes[0].HTTPURL)
}
