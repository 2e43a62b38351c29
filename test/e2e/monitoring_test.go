package e2e

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

const tenantValue = "confidential_value"

func fetchMetrics(t *testing.T, nodes ...*devcluster.Node) string {
	var metrics strings.Builder
	for _, node := range nodes {
		status, _, content := sendRequestWithAuthorization(t, "", http.MethodGet, node.MetricsURL, "")
		require.Equal(t, http.StatusOK, status)
		metrics.Write(content)
	}
	return metrics.String()
}

func TestMonitoring(t *testing.T) {
	flags := []string{"--log-level=debug"}
	cluster := harness.StartCluster(t, harness.Options{StorageFlags: flags, QueryFlags: flags})
	database := cluster.CreateDatabase(t, "monitored", harness.LargeBudget)
	sendTenantValue(t, cluster, database)
	metrics := fetchMetrics(t, cluster.ListNodes()...)

	t.Run("alert rules name existing metrics", func(t *testing.T) {
		rules, err := os.ReadFile("../../deploy/alerts.yml")
		require.NoError(t, err)
		names := regexp.MustCompile(`baltradb_\w+`).FindAllString(string(rules), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, regexp.MustCompile(`(?m)^`+name+`\b`).MatchString(metrics), name)
		}
	})
	t.Run("metrics and logs hold no credential or tenant value", func(t *testing.T) {
		outputs := map[string]string{"metrics": metrics}
		for _, node := range cluster.ListNodes() {
			node.Stop()
			log, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			outputs[node.Name] = string(log)
		}
		for name, output := range outputs {
			for _, secret := range []string{tenantValue, database.Password, cluster.AdminToken} {
				require.NotContains(t, output, secret, name)
			}
		}
	})
}

// sendTenantValue uses tenantValue in a row, in failing statements, as a password and as a token.
func sendTenantValue(t *testing.T, cluster *harness.Cluster, database harness.Database) {
	ctx, connection := harness.NewContext(t), database.Connect(t, 0)
	expand := func(statement string) string { return strings.ReplaceAll(statement, "?", tenantValue) }
	harness.Execute(t, connection, expand("CREATE TABLE ? (body text PRIMARY KEY); INSERT INTO ? VALUES ('?')"))
	for _, statement := range []string{"INSERT INTO ? VALUES ('?')", "SELECT '?'::int", "?", "DO $$ BEGIN RAISE '?'; END $$"} {
		_, err := connection.Exec(ctx, expand(statement))
		require.Error(t, err, statement)
	}
	database.Password = tenantValue
	_, err := pgx.Connect(ctx, database.GetURI(0))
	require.Error(t, err)
	status, _, _ := sendRequestWithAuthorization(t, "Bearer "+tenantValue, http.MethodGet, cluster.QueryNodes[0].HTTPURL+"/v1/status", "")
	require.Equal(t, http.StatusUnauthorized, status)
}
