package storagetest

import (
	"context"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/readcache"
)

// NewCachingClient returns the client of another query node, and its read cache.
func (c *Cluster) NewCachingClient(config readcache.Config) (*kvclient.Client, *readcache.Cache) {
	config.Runtime, config.Router = clock.SystemRuntime, c
	cache := readcache.New(c.t.Context(), config)
	return c.NewClient(kvclient.Config{OpenCache: cache.OpenDatabase}), cache
}

// FindQuorum implements readcache.Router.
func (c *Cluster) FindQuorum(clusterKey []byte) routing.Quorum {
	descriptor, _ := c.Locate(context.Background(), clusterKey)
	return routing.Quorum{LeaderNodeID: NodeID, RangeID: descriptor.RangeID}
}

// SendToQuorum implements readcache.Router.
func (c *Cluster) SendToQuorum(ctx context.Context, _ routing.Quorum, clusterKey, _, request []byte) ([]byte, error) {
	return c.Send(ctx, clusterKey, request)
}
