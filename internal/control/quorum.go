package control

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
)

const quorumCheckInterval, quorumCallTimeout = 2 * time.Second, 2 * time.Second

// GetQuorumLossDuration returns the time for which the storage nodes that answer have seen no live majority of any range of the
// databases, or else zero. It requires AnnounceQueryNode.
func (c *Client) GetQuorumLossDuration() time.Duration {
	if !c.lacksQuorum.Load() {
		return 0
	}
	return clock.System.Now() - time.Duration(c.lastQuorumTime.Load())
}

func (c *Client) watchQuorum() {
	c.lastQuorumTime.Store(int64(clock.System.Now()))
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(quorumCheckInterval):
			c.checkQuorum()
		}
	}
}

// checkQuorum asks each contact address until one sees a majority, because a storage node may be cut off from its peers only.
func (c *Client) checkQuorum() {
	addresses, hasAnswer := c.router.ListContactAddresses(), false
	for index, address := range addresses {
		if slices.Contains(addresses[:index], address) {
			continue
		}
		ctx, cancel := context.WithTimeout(c.ctx, quorumCallTimeout)
		members, err := ListMembersProcedure.CallNode(ctx, c.endpoint, address, 0, None{})
		cancel()
		if err == nil && mayHaveQuorum(c.router.ListRoutes(keys.DatabasesSpan), members) {
			c.lastQuorumTime.Store(int64(clock.System.Now()))
			c.lacksQuorum.Store(false)
			return
		}
		hasAnswer = hasAnswer || err == nil
	}
	if hasAnswer {
		c.lacksQuorum.Store(true)
	}
}

// mayHaveQuorum reports false if routes, which are in key order, cover all databases, and none has a majority of live members.
func mayHaveQuorum(routes []routing.Route, members []Node) bool {
	isLive := map[kv.NodeID]bool{}
	for _, member := range members {
		isLive[member.NodeID] = member.IsLive
	}
	coveredEnd := keys.DatabasesSpan.Start
	for _, route := range routes {
		var counted Range
		for _, replica := range route.Descriptor.Replicas {
			if replica.IsLearner {
				continue
			}
			counted.voterCount++
			if isLive[replica.NodeID] {
				counted.LiveReplicaCount++
			}
		}
		if counted.hasLiveMajority() || bytes.Compare(route.Descriptor.Span.Start, coveredEnd) > 0 {
			return true
		}
		coveredEnd = route.Descriptor.Span.End
	}
	return bytes.Compare(coveredEnd, keys.DatabasesSpan.End) < 0
}
