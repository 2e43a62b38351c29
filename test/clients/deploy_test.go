//go:build clients

package clients

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/internal/process/processtest"
	"github.com/baltra/baltradb/internal/workload/client"
	"github.com/baltra/baltradb/test/harness"
)

func TestAlertRules(t *testing.T) {
	runProgram(t, "../../deploy", "", "promtool", "test", "rules", "alerts_test.yml")
}

// balancedCluster is a cluster with TLS behind HAProxy.
type balancedCluster struct {
	*harness.Cluster
	admin        *adminapi.Client
	commonPort   int
	portMap      string
	httpBalancer client.HTTPEndpoint
}

// startBalancedCluster uses deploy/haproxy.cfg with other addresses and files.
func startBalancedCluster(t *testing.T) balancedCluster {
	directory, basePort := t.TempDir(), harness.ReservePorts(t)
	// HAProxy finds a certificate's key under this name.
	certificateFile, keyFile := filepath.Join(directory, "tls.pem"), filepath.Join(directory, "tls.pem.key")
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AddCert(processtest.WriteCertificate(t, certificateFile, keyFile))
	affinityPorts := fmt.Sprintf("%d-%d", basePort+10, basePort+73)
	c := balancedCluster{
		Cluster: harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: 6}), commonPort: basePort,
		httpBalancer: client.HTTPEndpoint{URL: fmt.Sprint("https://127.0.0.1:", basePort+1), Client: &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}},
	}
	var sqlServers, httpServers string
	for _, node := range c.QueryNodes {
		node.Stop()
		node.Command = append(node.Command, "--tls-cert-file", certificateFile, "--tls-key-file", keyFile, "--affinity-ports", affinityPorts, "--cpus", "1")
		require.NoError(t, node.Start())
		httpAddress := strings.TrimPrefix(node.HTTPURL, "http://")
		node.HTTPURL = "https://" + httpAddress
		sqlServers += fmt.Sprintf("    server %s %[1]s track http/%[1]s\n", node.Address)
		httpServers += fmt.Sprintf("    server %s %s\n", node.Address, httpAddress)
	}
	c.admin = adminapi.NewClient(c.GetManifest().AdminURLs, c.AdminToken, tlsConfig)
	harness.WaitUntil(t, "the query nodes serve TLS", func() bool { return len(c.countStatements(t)) == len(c.QueryNodes) })

	harness.WaitUntil(t, "the map has all query nodes", func() bool {
		affinityMap, _ := c.admin.GetAffinityMap(t.Context())
		return len(affinityMap.QueryNodes) == len(c.QueryNodes)
	})
	portMap, err := exec.CommandContext(t.Context(), c.QueryNodes[0].Command[0], "node", "map", "--admin-url", c.QueryNodes[0].HTTPURL,
		"--admin-token", c.AdminToken, "--tls-ca-file", certificateFile).Output()
	require.NoError(t, err)
	mapFile := filepath.Join(directory, "haproxy.map")
	require.NoError(t, os.WriteFile(mapFile, portMap, 0o600))
	c.portMap = string(portMap)

	content, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	for pattern, replacement := range map[string]string{`( +server .* track .*\n)+`: sqlServers, `( +server .*:5433\n)+`: httpServers, `maxconn \d+`: "maxconn 400"} {
		content = regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement))
	}
	configFile := filepath.Join(directory, "haproxy.cfg")
	require.NoError(t, os.WriteFile(configFile, content, 0o600))
	balancer := exec.CommandContext(t.Context(), "haproxy", "-f", configFile)
	balancer.Stderr, balancer.Env = t.Output(), []string{
		fmt.Sprint("SQL_ADDRESS=127.0.0.1:", basePort), fmt.Sprint("HTTP_ADDRESS=127.0.0.1:", basePort+1),
		"AFFINITY_ADDRESS=127.0.0.1:" + affinityPorts, "CERTIFICATE_FILE=" + certificateFile, "CA_FILE=" + certificateFile,
		"SCRIPT_FILE=../../deploy/haproxy.lua", "MAP_FILE=" + mapFile,
	}
	require.NoError(t, balancer.Start())
	t.Cleanup(func() { _ = balancer.Wait() })
	harness.WaitUntil(t, "HAProxy serves", func() bool {
		_, err := c.httpBalancer.Post(t.Context(), &pgconn.Config{}, nil)
		return client.GetSQLState(err) != ""
	})
	return c
}

// countStatements returns the number of executed statements of each query node that answers, as text.
func (c balancedCluster) countStatements(t *testing.T) map[string]string {
	counts := map[string]string{}
	for _, node := range c.QueryNodes {
		if response, err := c.httpBalancer.Client.Get(node.HTTPURL + "/metrics"); err == nil {
			metrics, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			counts[node.Name] = string(regexp.MustCompile(`baltradb_sql_statement_duration_seconds_count \S+`).Find(metrics))
		}
	}
	return counts
}

// listServingNodes repeats query, and returns the names of the nodes that executed it.
func (c balancedCluster) listServingNodes(t *testing.T, query func() error) (names []string) {
	initialCounts := c.countStatements(t)
	for range 40 {
		require.NoError(t, query())
	}
	for name, count := range c.countStatements(t) {
		if count != initialCounts[name] {
			names = append(names, name)
		}
	}
	require.NotEmpty(t, names)
	return names
}

func (c balancedCluster) findMappedNode(t *testing.T, port uint16) *devcluster.Node {
	index := slices.IndexFunc(c.QueryNodes, func(node *devcluster.Node) bool {
		return regexp.MustCompile(fmt.Sprintf(`(?m)^%d +%s$`, port, node.Address)).MatchString(c.portMap)
	})
	require.GreaterOrEqual(t, index, 0, "port %d is not in the map", port)
	return c.QueryNodes[index]
}

func TestLoadBalancerSteersDatabasesToTheirMappedNodes(t *testing.T) {
	const maxNodeCount = 3
	cluster := startBalancedCluster(t)
	var config *pgconn.Config
	queryOverTCP := func() error {
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		if err != nil {
			return err
		}
		defer connection.Close(t.Context())
		return connection.Exec(t.Context(), "SELECT 1").Close()
	}
	queryOverHTTP := func() error {
		_, err := cluster.httpBalancer.Post(t.Context(), config, client.Statement{Text: "SELECT 1"})
		return err
	}
	var steeredPorts []uint16
	for index := range 6 {
		created, err := cluster.admin.CreateDatabase(t.Context(), fmt.Sprint("app", index), adminapi.DatabaseSettings{Budget: harness.LargeBudget})
		require.NoError(t, err)
		runProgram(t, ".", "", "psql", "-c", "SELECT 1", created.ConnectionURI+"&channel_binding=require&sslnegotiation=direct")
		config, err = pgconn.ParseConfig(created.ConnectionURI)
		require.NoError(t, err)
		steeredPorts = append(steeredPorts, config.Port)
		// HAProxy steers once a node has passed its checks.
		harness.WaitUntil(t, "only the mapped node serves the database", func() bool {
			expected := []string{cluster.findMappedNode(t, config.Port).Name}
			return slices.Equal(cluster.listServingNodes(t, queryOverTCP), expected) && slices.Equal(cluster.listServingNodes(t, queryOverHTTP), expected)
		})
	}

	affinityPort := config.Port
	config.Port = uint16(cluster.commonPort)
	require.Greater(t, len(cluster.listServingNodes(t, queryOverTCP)), maxNodeCount)

	config.Port = affinityPort
	busyConnection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	busyContext, stopLoad := context.WithCancel(t.Context())
	go func() {
		for busyContext.Err() == nil {
			_ = busyConnection.Exec(busyContext, "SELECT sum(length(md5(n::text))) FROM generate_series(1, 1000000) n").Close()
		}
	}()
	harness.WaitUntil(t, "a database that saturates its node spreads", func() bool {
		return min(len(cluster.listServingNodes(t, queryOverTCP)), len(cluster.listServingNodes(t, queryOverHTTP))) > maxNodeCount
	})
	stopLoad()

	// The busy node's traffic is already spread, so its failure would pass without a failover.
	portIndex := slices.IndexFunc(steeredPorts, func(port uint16) bool {
		return cluster.findMappedNode(t, port) != cluster.findMappedNode(t, affinityPort)
	})
	config.Port = steeredPorts[max(0, portIndex)]
	cluster.findMappedNode(t, config.Port).Kill()
	harness.WaitUntil(t, "other nodes serve the database", func() bool { return queryOverTCP() == nil && queryOverHTTP() == nil })
}

func TestLoadBalancerReturnsErrorsIfNoNodeIsHealthy(t *testing.T) {
	cluster := startBalancedCluster(t)
	created, err := cluster.admin.CreateDatabase(t.Context(), "app", adminapi.DatabaseSettings{Budget: harness.LargeBudget})
	require.NoError(t, err)
	config, err := pgconn.ParseConfig(created.ConnectionURI)
	require.NoError(t, err)
	cluster.StorageNodes[0].Kill()
	for _, node := range cluster.QueryNodes {
		harness.WaitUntil(t, "the health check fails", func() bool {
			response, err := cluster.httpBalancer.Client.Get(node.HTTPURL + "/healthz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable
		})
	}
	time.Sleep(3 * time.Second) // HAProxy fails two checks, one second apart.
	harness.WaitUntil(t, "a query node answers over HTTP", func() bool {
		_, err := cluster.httpBalancer.Post(t.Context(), &pgconn.Config{}, nil)
		return client.GetSQLState(err) != ""
	})
	harness.WaitUntil(t, "a login gets 57P03", func() bool {
		_, err := pgconn.ConnectConfig(t.Context(), config)
		return client.GetSQLState(err) == "57P03"
	})
}
