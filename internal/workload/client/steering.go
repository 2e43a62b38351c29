package client

import (
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/keys"
)

const maxMapAttemptCount, mapRetryDelay = 60, 250 * time.Millisecond

// Steering chooses the query node of a connection. The zero value takes all in turn.
type Steering struct {
	Steer            bool   `group:"Cluster" xor:"steering" help:"Connect each database to the query node that the cluster's affinity map assigns to it."`
	Balancer         string `group:"Cluster" xor:"steering" placeholder:"HOST" help:"Connect each database to its affinity port on this load balancer."`
	NodesPerDatabase int    `group:"Cluster" xor:"steering" placeholder:"N" help:"Connect each database through only N query nodes, as a load balancer without a map does. Default: all."`
}

// SetSteering must precede the first connection.
func (c *Cluster) SetSteering(ctx context.Context, steering Steering) (err error) {
	c.steering = steering
	if steering.Steer || steering.Balancer != "" {
		// A cluster that has just started lacks its layout, or some of its query nodes.
		for range maxMapAttemptCount {
			c.affinityMap, err = c.Admin.GetAffinityMap(ctx)
			if len(c.affinityMap.QueryNodes) >= len(c.configs) || err != nil && !adminapi.HasStatus(err, http.StatusServiceUnavailable) {
				break
			}
			time.Sleep(mapRetryDelay)
		}
	}
	if err == nil && steering.Balancer != "" && c.affinityMap.FirstPort == 0 {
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

func (c *Cluster) connectToBalancer(ctx context.Context, name string) (*Connection, error) {
	config := *c.configs[0]
	config.Host, config.Port = c.steering.Balancer, uint16(c.affinityMap.FirstPort+c.findBucket(name))
	return c.connectWithTemplate(ctx, config, name)
}
