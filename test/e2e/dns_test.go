package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
	"github.com/baltra/baltradb/test/harness"
)

const dnsZone = "db.example.test"

// namedCluster has query nodes that share one SQL port on their own loopback addresses. The first two are name servers.
type namedCluster struct {
	*harness.Cluster
	nodesByIP map[string]*devcluster.Node
	sqlPort   string
	resolvers [2]*net.Resolver
}

func startNamedCluster(t *testing.T, nodeCount int) *namedCluster {
	c := &namedCluster{
		Cluster:   harness.StartCluster(t, harness.Options{StorageNodeCount: 1, QueryNodeCount: nodeCount}),
		nodesByIP: map[string]*devcluster.Node{},
	}
	_, c.sqlPort, _ = net.SplitHostPort(c.QueryNodes[0].Address)
	port, err := strconv.Atoi(c.sqlPort)
	require.NoError(t, err)
	for index, node := range c.QueryNodes {
		ip := fmt.Sprintf("127.0.0.%d", index+1)
		node.Kill()
		node.Address = net.JoinHostPort(ip, c.sqlPort)
		node.Command[slices.Index(node.Command, "--sql-listen")+1] = node.Address
		c.nodesByIP[ip] = node
		if index < len(c.resolvers) {
			address := net.JoinHostPort(ip, strconv.Itoa(port+devcluster.PortsPerNode-1))
			node.Command = append(node.Command, "--dns-listen", address, "--dns-zone", dnsZone)
			c.resolvers[index] = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, protocol, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, protocol, address)
			}}
		}
		require.NoError(t, node.Start())
	}
	for _, resolver := range c.resolvers {
		harness.WaitUntil(t, "the name server answers with every node", func() bool { return len(collectIPs(t, resolver)) == nodeCount })
	}
	return c
}

// lookUp returns nothing after an error.
func lookUp(t *testing.T, resolver *net.Resolver, name string) (ips []string) {
	addresses, _ := resolver.LookupNetIP(harness.NewContext(t), "ip4", name+"."+dnsZone+".")
	for _, address := range addresses {
		ips = append(ips, address.Unmap().String())
	}
	return ips
}

// makeUnusedNames returns new names, because the frequent lookup of one name spreads it.
func makeUnusedNames(count int) (names []string) {
	for range count {
		names = append(names, strings.ToLower(rand.Text()))
	}
	return names
}

// collectIPs returns the addresses in the answers for many names, or nothing if a lookup fails.
func collectIPs(t *testing.T, resolver *net.Resolver) (ips []string) {
	for _, name := range makeUnusedNames(100) {
		answer := lookUp(t, resolver, name)
		if len(answer) == 0 {
			return nil
		}
		ips = append(ips, answer...)
	}
	slices.Sort(ips)
	return slices.Compact(ips)
}

func (c *namedCluster) connectByName(t *testing.T, database harness.Database) *pgx.Conn {
	config, err := pgx.ParseConfig(database.GetURI(0) + "?sslmode=disable")
	require.NoError(t, err)
	config.Host, config.LookupFunc = database.Name+"."+dnsZone+".", c.resolvers[0].LookupHost
	connection, err := pgx.ConnectConfig(harness.NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

func TestNamesFollowQueryNodes(t *testing.T) {
	c := startNamedCluster(t, 4)
	database := c.CreateDatabase(t, "shop", nil)
	harness.Execute(t, c.connectByName(t, database), "CREATE TABLE items AS SELECT 7 AS id")
	const changedIP = "127.0.0.4"
	changed := c.nodesByIP[changedIP]
	waitForAnswers := func(t *testing.T, expectsNode bool) {
		for _, resolver := range c.resolvers {
			harness.WaitUntil(t, "the answers follow the node", func() bool {
				ips := collectIPs(t, resolver)
				return len(ips) > 0 && slices.Contains(ips, changedIP) == expectsNode
			})
		}
		require.Equal(t, 7, harness.QueryValue[int](t, c.connectByName(t, database), "SELECT id FROM items"))
	}

	t.Run("name servers agree", func(t *testing.T) {
		harness.WaitUntil(t, "both give the same two nodes for ten names", func() bool {
			return !slices.ContainsFunc(makeUnusedNames(10), func(name string) bool {
				answer := lookUp(t, c.resolvers[0], name)
				return len(answer) != 2 || !slices.Equal(answer, lookUp(t, c.resolvers[1], name))
			})
		})
	})
	// These connections bypass the name servers, which learn of them only from another node's reports.
	isSpread := func(expectedCount int) bool {
		return strings.Contains(fetchMetrics(t, c.QueryNodes[1]), fmt.Sprintf("baltradb_steering_spread_databases %d\n", expectedCount))
	}
	t.Run("heavy databases spread", func(t *testing.T) {
		require.True(t, isSpread(0))
		pooled := c.CreateDatabase(t, "pooled", nil)
		for range 120 {
			pooled.Connect(t, 0)
		}
		harness.WaitUntil(t, "the pool is reported", func() bool { return isSpread(1) })
		busy := c.CreateDatabase(t, "busy", &adminapi.BudgetUpdate{RUPerSecond: new(int64(1_000_000))}).Connect(t, 0)
		harness.WaitUntil(t, "the work of a single session is reported", func() bool {
			harness.Execute(t, busy, "SELECT count(md5(n::text)) FROM generate_series(1, 500000) n")
			return isSpread(2)
		})
	})
	t.Run("pause", func(t *testing.T) {
		changed.Pause()
		waitForAnswers(t, false)
		changed.Resume()
		waitForAnswers(t, true)
	})
	t.Run("crash", func(t *testing.T) {
		changed.Kill()
		waitForAnswers(t, false)
		require.NoError(t, changed.Start())
		waitForAnswers(t, true)
	})
	t.Run("a name server stops cleanly", func(t *testing.T) {
		stopped := c.QueryNodes[1]
		stopped.Stop()
		require.NotContains(t, stopped.ReadLogTail(10), "level=ERROR")
		harness.WaitUntil(t, "the other one omits it", func() bool { return len(collectIPs(t, c.resolvers[0])) == 3 })
	})
}

func TestDNSFlagsAreChecked(t *testing.T) {
	for expected, flags := range map[string][]string{
		"--dns-listen and --dns-zone must be used together": {"--dns-listen", "127.0.0.1:0"},
		`domain name is "db..example"`:                      {"--dns-listen", "127.0.0.1:0", "--dns-zone", "db..example"},
		"needs --dns-listen":                                {"--dns-name-servers", "ns.example.test"},
		"--public-ip is 0.0.0.0":                            {"--public-ip", "0.0.0.0"},
	} {
		output, err := harness.RunCommand(t, append([]string{"query", "--join", "127.0.0.1:1"}, flags...)...)
		require.Error(t, err)
		require.Contains(t, output+err.Error(), expected)
	}
}
