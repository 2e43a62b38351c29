package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// maxConcurrentCallCount bounds the fan-out of one administrative request.
const maxConcurrentCallCount = 64

// ErrNodeNotFound means that no storage node has the ID.
var ErrNodeNotFound = errors.New("storage node does not exist")

// callNodes calls a procedure on the live ones of nodes, and returns the replies of those that answered.
func callNodes[Request, Reply any](
	ctx context.Context, c *Client, nodes []Node, procedure Procedure[Request, Reply], request Request,
) map[kv.NodeID]Reply {
	var mutex sync.Mutex
	replies := map[kv.NodeID]Reply{}
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for _, node := range nodes {
		if !node.IsLive {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, CallTimeout)
			defer cancel()
			if reply, err := procedure.CallNode(ctx, c.endpoint, node.Address, node.NodeID, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[node.NodeID] = reply
			}
			return nil
		})
	}
	_ = group.Wait() // No function of the group fails.
	return replies
}

func (c *Client) collectReports(ctx context.Context) ([]Node, map[kv.NodeID]NodeReport, error) {
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return nil, nil, err
	}
	reports := callNodes(ctx, c, members, GetReportProcedure, None{})
	return members, reports, context.Cause(ctx)
}

// ListNodes returns the storage and query nodes by ID. A storage node is live if it answers now.
func (c *Client) ListNodes(ctx context.Context) ([]Node, error) {
	members, reports, err := c.collectReports(ctx)
	if err != nil {
		return nil, err
	}
	nodes := map[kv.NodeID]Node{}
	for _, member := range members {
		member.IsLive = false
		nodes[member.NodeID] = member
	}
	// A restarted query node has a new ID, or none yet, and replaces the old one at its location.
	queryNodes := map[string]Node{}
	for _, report := range reports {
		for _, node := range report.Nodes {
			if node.Role != RoleQuery {
				nodes[node.NodeID] = node
			} else if other, exists := queryNodes[node.GetLocation()]; !exists || node.IsLive && !other.IsLive || node.IsLive == other.IsLive && node.NodeID > other.NodeID {
				queryNodes[node.GetLocation()] = node
			}
		}
	}
	c.countUnreachableReplicas(nodes)
	listed := slices.AppendSeq(slices.Collect(maps.Values(nodes)), maps.Values(queryNodes))
	slices.SortFunc(listed, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.NodeID, b.NodeID), cmp.Compare(a.GetLocation(), b.GetLocation()))
	})
	return listed, nil
}

// countUnreachableReplicas fills in, from the range map, the replica counts of the storage nodes that did not answer.
func (c *Client) countUnreachableReplicas(nodes map[kv.NodeID]Node) {
	for _, route := range c.router.ListRoutes(keys.ClusterSpan) {
		for _, replica := range route.Descriptor.Replicas {
			if node := nodes[replica.NodeID]; !node.IsLive {
				node.NodeID, node.Role = replica.NodeID, RoleStorage
				node.ReplicaCount++
				nodes[replica.NodeID] = node
			}
		}
	}
}

// DrainNode starts moving every replica off a storage node, for good. It is done when the node's ReplicaCount is zero.
// The replicas of a node that is down are rebuilt at once, without waiting for the dead node timeout.
func (c *Client) DrainNode(ctx context.Context, nodeID kv.NodeID) error {
	nodes, err := c.ListNodes(ctx)
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(node Node) bool { return node.Role != RoleStorage })
	index := slices.IndexFunc(nodes, func(node Node) bool { return node.NodeID == nodeID })
	if index < 0 {
		return fmt.Errorf("%w: %d", ErrNodeNotFound, nodeID)
	}
	if drained := nodes[index]; drained.IsLive {
		_, err := DrainProcedure.CallNode(ctx, c.endpoint, drained.Address, nodeID, nodeID)
		return err
	}
	if len(callNodes(ctx, c, nodes, DrainProcedure, nodeID)) == 0 {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("no storage node has recorded the drain of node %d", nodeID))
	}
	return context.Cause(ctx)
}

// ListHotDatabases returns up to limit of the busiest databases, the busiest first.
func (c *Client) ListHotDatabases(ctx context.Context, limit int) ([]HotDatabase, error) {
	_, reports, err := c.collectReports(ctx)
	if err != nil {
		return nil, err
	}
	loads := map[string]float64{}
	for _, report := range reports {
		for _, database := range report.HotDatabases {
			loads[database.Name] += database.RUPerSecond
		}
	}
	return RankDatabases(loads, limit), nil
}

// ListThrottles returns the databases that any storage node has refused lately, ordered by name.
func (c *Client) ListThrottles(ctx context.Context) (throttles []kv.Throttle, err error) {
	_, reports, err := c.collectReports(ctx)
	for _, report := range reports {
		throttles = append(throttles, report.Throttles...)
	}
	slices.SortFunc(throttles, func(a, b kv.Throttle) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.Resource, b.Resource))
	})
	return slices.Compact(throttles), err
}

// RankDatabases returns up to limit of the databases in loads, which is keyed by name, the busiest first.
func RankDatabases(loads map[string]float64, limit int) []HotDatabase {
	var databases []HotDatabase
	for name, load := range loads {
		databases = append(databases, HotDatabase{Name: name, RUPerSecond: load})
	}
	slices.SortFunc(databases, func(a, b HotDatabase) int { return cmp.Compare(b.RUPerSecond, a.RUPerSecond) })
	return databases[:min(limit, len(databases))]
}
