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
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/test/harness"
)

// startPrometheus scrapes the nodes of cluster, and returns a function that counts the values of a query that are numbers.
func startPrometheus(t *testing.T, cluster balancedCluster) (countValues func(query string) int) {
	config := "global: {scrape_interval: 500ms}\nscrape_configs:\n- job_name: baltradb\n" +
		fmt.Sprintf("  tls_config: {ca_file: %q}\n  static_configs:\n", cluster.certificateFile)
	for _, node := range cluster.ListNodes() {
		scheme, address, _ := strings.Cut(node.HTTPURL, "://")
		config += fmt.Sprintf("  - {targets: [%q], labels: {__scheme__: %s}}\n", address, scheme)
	}
	directory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	configFile := filepath.Join(directory, "prometheus.yml")
	require.NoError(t, os.WriteFile(configFile, []byte(config), 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file="+configFile, "--storage.tsdb.path="+directory, "--web.listen-address="+address, "--log.level=warn")
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	harness.WaitUntil(t, "Prometheus is ready", func() bool {
		response, err := http.Get("http://" + address + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return func(query string) (valueCount int) {
		response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
		require.NoError(t, err)
		defer response.Body.Close()
		var document struct {
			Error string
			Data  struct{ Result []struct{ Value [2]any } }
		}
		require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
		require.Empty(t, document.Error, query)
		for _, series := range document.Data.Result {
			if series.Value[1] != "NaN" {
				valueCount++
			}
		}
		return valueCount
	}
}

func TestDashboardQueriesReturnValues(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("../../deploy/dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			// A default value would hide a misspelled metric.
			queries = append(queries, strings.NewReplacer("$__rate_interval", "1m", " or vector(0)", "").Replace(target.Expr))
		}
	}
	require.NotEmpty(t, queries)
	queries = append(queries, "baltradb_certificate_expiry_timestamp_seconds > time() < Inf")

	cluster := startBalancedCluster(t, harness.Options{QueryNodeCount: 1})
	countValues := startPrometheus(t, cluster)
	created, err := cluster.admin.CreateDatabase(t.Context(), "app", adminapi.DatabaseSettings{Budget: harness.LargeBudget})
	require.NoError(t, err)
	connection := connectToURI(t, created.ConnectionURI)
	harness.Execute(t, connection, "CREATE TABLE numbers (id int)")
	defer func() { require.Empty(t, queries, "queries without a value") }()
	harness.WaitUntil(t, "every query has returned a value", func() bool {
		harness.Execute(t, connection, "INSERT INTO numbers SELECT generate_series(1, 100)")
		_, err := connection.Exec(t.Context(), "SELECT 1 / 0")
		require.Error(t, err)
		queries = slices.DeleteFunc(queries, func(query string) bool { return countValues(query) > 0 })
		return len(queries) == 0
	})
}
