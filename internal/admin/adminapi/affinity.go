package adminapi

import (
	"context"
	"net/http"
)

// AffinityMap tells a load balancer which query node each database should connect to.
type AffinityMap struct {
	QueryNodes []string `json:"query_nodes" nullable:"false" doc:"The advertised SQL addresses of the live query nodes."`
	Buckets    []int    `json:"buckets" nullable:"false" doc:"An index of query_nodes for each of the equal ranges of the databases' hashes."`
	FirstPort  int      `json:"first_port,omitempty" doc:"The affinity port of the first bucket; absent without --affinity-ports."`
	HashKey    []byte   `json:"hash_key" doc:"A database's hash is the first four bytes, big-endian, of the HMAC-SHA-256 of its name under this key. Keep it from tenants."`
}

// GetAffinityMap returns the map for the current layout and query nodes.
func (c *Client) GetAffinityMap(ctx context.Context) (AffinityMap, error) {
	return call[AffinityMap](ctx, c, http.MethodGet, "/v1/affinity-map", nil)
}
