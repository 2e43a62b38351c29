package client

import (
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/keys"
)

const (
	maxMapAttemptCount, mapRetryDelay    = 60, 250 * time.Millisecond
	maxLookupAttemptCount, lookupTimeout = 10, 400 * time.Millisecond
)

// Steering chooses the query node of a connection. The zero value takes all in turn.
type Steering struct {
	Steer            bool     `group:"Cluster" xor:"steering" help:"Connect each database to the query node that the cluster's affinity map assigns to it."`
	Balancer         []string `group:"Cluster" xor:"steering" placeholder:"HOST" help:"Connect each database to its affinity port on a random one of these load balancers."`
	DNSAddr          []string `group:"Cluster" name:"dns-addr" xor:"steering" and:"dns" placeholder:"ADDR" help:"Look up NAME.ZONE at a random one of these name servers for each connection."`
	DNSZone          string   `group:"Cluster" name:"dns-zone" and:"dns" placeholder:"ZONE" help:"The query nodes' --dns-zone."`
	NodesPerDatabase int      `group:"Cluster" xor:"steering" placeholder:"N" help:"Connect each database through only N query nodes, as a load balancer without a map does. Default: all."`
}

// SetSteering must precede the first connection.
func (c *Cluster) SetSteering(ctx context.Context, steering Steering) (err error) {
	c.steering = steering
	if steering.Steer || len(steering.Balancer) > 0 {
		// A cluster that has just started lacks its layout, or some of its query nodes.
		for range maxMapAttemptCount {
			c.affinityMap, err = c.Admin.GetAffinityMap(ctx)
			if len(c.affinityMap.QueryNodes) >= len(c.configs) || err != nil && !adminapi.HasStatus(err, http.StatusServiceUnavailable) {
				break
			}
			time.Sleep(mapRetryDelay)
		}
	}
	if err == nil && len(steering.Balancer) > 0 && c.affinityMap.FirstPort == 0 {
		return errors.New("--balancer needs query nodes with --affinity-ports")
	}
	return err
}

func (c *Cluster) findBucket(name string) int {
	return keys.FindHashBucket(c.affinityMap.HashKey, name, len(c.affinityMap.Buckets))
}

// ChooseNode returns the index of the SQL address for a database's next connection. Query nodes are interchangeable, so the addresses
// need not be those of the affinity map, but all generators must list them in one order.
func (c *Cluster) ChooseNode(name string) int {
	switch {
	case c.steering.Steer:
		return c.affinityMap.Buckets[c.findBucket(name)] * len(c.configs) / len(c.affinityMap.QueryNodes)
	case c.steering.NodesPerDatabase > 0:
		return (int(crc32.ChecksumIEEE([]byte(name))>>1) + rand.IntN(c.steering.NodesPerDatabase)) % len(c.configs)
	default:
		return int(c.connectionCount.Add(1) % uint64(len(c.configs)))
	}
}

// connectToEntryPoint calls connect with the address of a database's next connection. Without a load balancer it acts as one, and
// skips the query nodes that refuse the TCP connection.
func (c *Cluster) connectToEntryPoint(ctx context.Context, name string, connect func(pgconn.Config) (*Connection, error)) (*Connection, error) {
	if hosts := c.steering.Balancer; len(hosts) > 0 {
		config := *c.configs[0]
		config.Host, config.Port = hosts[rand.IntN(len(hosts))], uint16(c.affinityMap.FirstPort+c.findBucket(name))
		return connect(config)
	}
	if len(c.steering.DNSAddr) > 0 {
		hostName := name + "." + c.steering.DNSZone
		hosts, err := lookUpHosts(ctx, c.steering.DNSAddr, hostName)
		if err != nil {
			return nil, err
		}
		return connectToFirstListener(len(hosts), func(index int) (*Connection, error) {
			config := *c.configs[0]
			config.Host = hosts[index].String()
			if config.TLSConfig != nil {
				// Drivers send the host name, by which a query node tells a database's first connection from a growing pool.
				config.TLSConfig = config.TLSConfig.Clone()
				config.TLSConfig.ServerName = hostName
			}
			return connect(config)
		})
	}
	firstIndex := c.ChooseNode(name)
	return connectToFirstListener(len(c.configs), func(index int) (*Connection, error) { return connect(*c.configs[(firstIndex+index)%len(c.configs)]) })
}

// connectToFirstListener calls connect with each index below addressCount until a TCP connection is accepted.
func connectToFirstListener(addressCount int, connect func(index int) (*Connection, error)) (*Connection, error) {
	for index := 0; ; index++ {
		connection, err := connect(index)
		networkError, ok := errors.AsType[*net.OpError](err)
		if !ok || networkError.Op != "dial" || index == addressCount-1 {
			return connection, err
		}
	}
}

// lookUpHosts acts as a caching resolver, which keeps no answer of a query node, and asks another server after lookupTimeout.
func lookUpHosts(ctx context.Context, serverAddresses []string, hostName string) ([]net.IP, error) {
	for index, attempt := rand.IntN(len(serverAddresses)), 1; ; index, attempt = (index+1)%len(serverAddresses), attempt+1 {
		resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, protocol, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, protocol, serverAddresses[index])
		}}
		attemptContext, cancel := context.WithTimeout(ctx, lookupTimeout)
		hosts, err := resolver.LookupIP(attemptContext, "ip4", strings.TrimSuffix(hostName, ".")+".")
		cancel()
		if err == nil || attempt == maxLookupAttemptCount {
			return hosts, err
		}
	}
}
