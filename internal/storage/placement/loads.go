package placement

import (
	"context"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
)

// GetEncodedLoad returns the payload of this node's heartbeats. It does not block.
func (c *Controller) GetEncodedLoad() []byte {
	payload := *c.payload.Load()
	payload.disk = *c.disk.Load()
	return payload.encode(c.node.Settings.IsActive(clusterconfig.NodeReportVersion))
}

func (c *Controller) handleGetLoad(context.Context, control.None) ([]byte, error) {
	return c.GetEncodedLoad(), nil
}

// updatePeersLocked reads the peers' latest heartbeats, and the latest polls of other nodes.
func (c *Controller) updatePeersLocked() {
	p := &c.planner
	clear(p.loads)
	clear(p.disks)
	clear(p.slowNodes)
	p.disks[c.node.ID], p.slowNodes[c.node.ID] = *c.disk.Load(), c.speed.report.isSlow
	clear(p.peerReachability)
	clear(c.peers)
	observeNode := func(nodeID kv.NodeID, isReachable bool, encoded []byte) peerObservation {
		observation := peerObservation{isReachable: isReachable, isLiveInGossip: p.getMember(nodeID).IsLive}
		if payload, err := decodeHeartbeatPayload(encoded); err == nil {
			p.loads[nodeID], p.disks[nodeID], observation.report = payload.load, payload.disk, payload.health
			p.slowNodes[nodeID], observation.delays = payload.speed.isSlow, payload.speed.delays
		}
		return observation
	}
	for nodeID, encoded := range c.polledLoads {
		// Every link within the group is observed, so that the node with the most broken links is known.
		if observation := observeNode(nodeID, encoded != nil, encoded); slices.Contains(p.getLocalGroup(), nodeID) {
			c.peers[nodeID] = observation
		}
	}
	for _, peer := range c.node.Store.ListPeers() {
		observation := observeNode(peer.NodeID, peer.IsLive, peer.Load)
		observation.isLossy = peer.IsLossy
		p.peerReachability[peer.NodeID], c.peers[peer.NodeID] = peer.IsLive, observation
	}
}

func (c *Controller) updateLocalLoadLocked() {
	load := nodeLoad{ReplicaCount: c.holdings.mergedCount, LeaderCount: len(c.ranges), GroupReplicaCount: c.holdings.mergedCount, SizeBytes: c.holdings.sizeBytes}
	for _, led := range c.ranges {
		load.RUPerSecond += led.ruPerSecond
	}
	for key, reserved := range c.reservations {
		if key.isLeadership {
			load.LeaderCount++
			load.RUPerSecond += reserved.RUPerSecond
		}
	}
	c.planner.loads[c.node.ID] = load
	group := c.planner.getLocalGroup()
	for _, nodeID := range group {
		load.GroupSizeBytes += c.planner.getLoad(nodeID).SizeBytes / int64(len(group))
		load.GroupReplicaCount = max(load.GroupReplicaCount, c.planner.loads[nodeID].ReplicaCount)
	}
	c.planner.loads[c.node.ID] = load
	c.payload.Store(&heartbeatPayload{load: load, health: c.monitor.report, speed: c.speed.report})
}

func (c *Controller) measureLoadLocked() {
	now := c.planner.now
	// A tick that was delayed is followed by an early one, whose rates would be noise.
	if now-c.measuredAt < c.config.Interval/2 {
		return
	}
	seconds := (now - c.measuredAt).Seconds()
	c.measuredAt = now
	measured, node := map[kv.RangeID]concurrency.RangeLoad{}, nodeSample{seconds: seconds}
	for _, load := range c.node.Server.TakeLoad() {
		measured[load.RangeID], c.bulkWork = load, c.bulkWork+load.BulkCost.ToRequestUnits()
		node.ruPerSecond, node.delayedCount = node.ruPerSecond+load.Cost.ToRequestUnits()/seconds, node.delayedCount+load.DelayedCount
	}
	for rangeID, led := range c.ranges {
		var hottest []databaseLoad
		for _, database := range measured[rangeID].Hottest {
			hottest = append(hottest, databaseLoad{
				prefix: database.Prefix, ruPerSecond: database.Cost.ToRequestUnits() / seconds,
				bulkRUPerSecond: database.BulkCost.ToRequestUnits() / seconds, delayedCount: database.DelayedCount,
			})
		}
		led.recordLoad(c.config, now, node, measured[rangeID].Cost.ToRequestUnits()/seconds, hottest)
		led.recordCommitRate(c.config, now, float64(measured[rangeID].CommitCount)/seconds)
	}
	c.updateLocalLoadLocked()
}

// choosePolledNodesLocked returns the nodes whose loads to fetch now: those of the local group that are not peers, and
// new candidates if a range could move to them. While no action runs, that is ever less often, because each may cost a
// new connection.
func (c *Controller) choosePolledNodesLocked() []kv.NodeID {
	p := &c.planner
	hasUnpinnedRange := false
	for _, led := range c.ranges {
		if !led.isSystem() && p.isUnpinned(led) {
			hasUnpinnedRange = true
			if p.isWarm(led) {
				c.pollDelay = min(c.pollDelay, urgentPollDelay*c.config.Interval)
			}
		}
	}
	if p.now-c.polledAt < c.pollDelay || c.isPolling {
		return nil
	}
	c.polledAt, c.pollDelay = p.now, min(2*c.pollDelay+c.config.Interval/2, maxPollDelay*c.config.Interval)
	p.candidates = nil
	if hasUnpinnedRange {
		p.candidates = p.chooseCandidates()
	}
	nodeIDs := slices.DeleteFunc(slices.Concat(p.getLocalGroup(), p.candidates), func(nodeID kv.NodeID) bool {
		_, isPeer := p.peerReachability[nodeID]
		return isPeer || nodeID == c.node.ID
	})
	c.isPolling = len(nodeIDs) > 0
	if !c.isPolling {
		c.polledLoads = nil
	}
	return nodeIDs
}

func (c *Controller) pollLoads(ctx context.Context, nodeIDs []kv.NodeID) {
	replies := make([][]byte, len(nodeIDs))
	var group sync.WaitGroup
	for index, nodeID := range nodeIDs {
		// A failure leaves the reply nil.
		group.Go(func() { replies[index], _ = callNode(ctx, c, getLoadProcedure, nodeID, control.None{}) })
	}
	group.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPolling, c.polledLoads = false, map[kv.NodeID][]byte{}
	for index, nodeID := range nodeIDs {
		c.polledLoads[nodeID] = replies[index]
		if replies[index] == nil {
			c.pollDelay = min(c.pollDelay, urgentPollDelay*c.config.Interval)
		}
	}
}
