package placement

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
)

// health orders nodes by how much a range should rely on them.
type health int

const (
	healthAvailable health = iota
	healthDown             // Not serving or degraded, but expected back.
	healthLeaving          // Draining, or degraded for Config.DegradedNodeTimeout.
	healthDead
)

const (
	// A link is broken from when its outage score reaches brokenScore until it is below repairedScore. An outage adds 1.
	brokenScore, repairedScore = 3, 1
	// These durations are in units of Config.DegradedNodeTimeout.
	outageHalfLife = 2
	// quarantinePeriod is how long a node stays degraded once it has to give up its replicas. A fault that only shows under
	// load would otherwise move them back and forth.
	quarantinePeriod = 20
	// tieBreakDelay is how long a link must be the only broken one of both its nodes before the newer node is degraded. The reports on
	// a flapping node begin and end at different times, and the first or last alone would degrade its healthy sender.
	tieBreakDelay = 0.05
)

// healthReport is what a node tells its peers about failures that leave a node live.
type healthReport struct {
	IsSlow bool
	// IsCutOffFromBackup is set if other nodes can use the backup store and this one cannot.
	IsCutOffFromBackup bool
	// BrokenLinks holds the nodes whose heartbeats keep stopping, are often late or lost, or have stopped although gossip reaches them.
	BrokenLinks []kv.NodeID
}

// peerObservation is the current state of a node that shares a range or a group with this one.
type peerObservation struct {
	isReachable, isLiveInGossip, isLossy bool
	report                               healthReport
	delays                               nodeDelays
}

// linkState describes the heartbeats from one node.
type linkState struct {
	wasReachable, isBroken bool
	outageScore            float64
	// silence is the part of the current outage during which gossip considered the node live.
	silence time.Duration
}

// degradation is a node's period of slowness or broken links.
type degradation struct{ since, until time.Duration }

// healthMonitor decides which nodes are degraded. Peers exchange their evidence, so they reach the same verdicts.
type healthMonitor struct {
	timeout    time.Duration
	localID    kv.NodeID
	observedAt time.Duration
	links      map[kv.NodeID]*linkState
	degraded   map[kv.NodeID]degradation
	// tiedSince holds the nodes that only the tie-break makes suspects, with the first of their consecutive observations.
	tiedSince map[kv.NodeID]time.Duration
	// report is the local node's.
	report healthReport
	// isCutOffFromBackup is the input of the next report. It is the only field that is safe for concurrent use.
	isCutOffFromBackup atomic.Bool
}

func newHealthMonitor(config Config, localID kv.NodeID, now time.Duration) *healthMonitor {
	return &healthMonitor{
		timeout: config.DegradedNodeTimeout, localID: localID, observedAt: now,
		links: map[kv.NodeID]*linkState{}, degraded: map[kv.NodeID]degradation{},
	}
}

// observe adds one observation of all peers, and returns the nodes that have become degraded.
func (m *healthMonitor) observe(now time.Duration, isSlow bool, peers map[kv.NodeID]peerObservation) (newlyDegraded []kv.NodeID) {
	m.report = healthReport{IsSlow: isSlow, IsCutOffFromBackup: m.isCutOffFromBackup.Load(), BrokenLinks: m.updateLinks(now-m.observedAt, peers)}
	m.observedAt = now
	reports := map[kv.NodeID]healthReport{m.localID: m.report}
	for nodeID, peer := range peers {
		if peer.isReachable {
			reports[nodeID] = peer.report
		}
	}
	suspects, localSuspectCount := m.findSuspects(now, reports), 0
	for nodeID := range suspects {
		_, isPeer := peers[nodeID]
		localSuspectCount += countIf(isPeer || nodeID == m.localID)
	}
	if 2*localSuspectCount > len(peers) { // The cause is common, such as overload, and moves would add to it.
		clear(suspects)
	}
	for nodeID := range suspects {
		current, isKnown := m.degraded[nodeID]
		if !isKnown {
			current.since, newlyDegraded = now, append(newlyDegraded, nodeID)
		}
		current.until = now
		if now-current.since >= m.timeout {
			current.until += quarantinePeriod * m.timeout
		}
		m.degraded[nodeID] = current
	}
	m.degradeCutOffNodes(now, reports)
	maps.DeleteFunc(m.degraded, func(_ kv.NodeID, current degradation) bool { return now > current.until })
	return newlyDegraded
}

// degradeCutOffNodes takes the leaderships from a minority that cannot upload. Its period restarts each time, so it keeps its replicas.
func (m *healthMonitor) degradeCutOffNodes(now time.Duration, reports map[kv.NodeID]healthReport) {
	cutOffCount := 0
	for _, report := range reports {
		cutOffCount += countIf(report.IsCutOffFromBackup)
	}
	for nodeID, report := range reports {
		if current, isKnown := m.degraded[nodeID]; report.IsCutOffFromBackup && 2*cutOffCount <= len(reports) && (!isKnown || current.until < now) {
			m.degraded[nodeID] = degradation{since: now, until: now}
		}
	}
}

// ReportBackupCutOff makes this node hand over its leaderships, whose backup it cannot upload, or ends that.
func (c *Controller) ReportBackupCutOff(isCutOff bool) { c.monitor.isCutOffFromBackup.Store(isCutOff) }

// updateLinks returns the nodes whose links are broken.
func (m *healthMonitor) updateLinks(elapsed time.Duration, peers map[kv.NodeID]peerObservation) (broken []kv.NodeID) {
	for nodeID := range peers {
		if m.links[nodeID] == nil {
			m.links[nodeID] = &linkState{}
		}
	}
	decay := math.Exp2(-elapsed.Seconds() / (outageHalfLife * m.timeout).Seconds())
	for nodeID, link := range m.links {
		peer, isPeer := peers[nodeID]
		link.outageScore *= decay
		switch {
		case !isPeer || peer.isReachable:
			link.silence = 0
		case link.wasReachable:
			link.outageScore++
		case peer.isLiveInGossip:
			// Gossip notices a crash well within this time. A long interval counts little, because this node may have paused.
			link.silence += min(elapsed, m.timeout/8)
			if link.silence >= m.timeout/2 {
				link.outageScore = max(link.outageScore, brokenScore)
			}
		}
		link.wasReachable = peer.isReachable
		link.isBroken = link.outageScore >= brokenScore || link.isBroken && link.outageScore >= repairedScore
		// The last heartbeats of a node that is down say nothing about its link.
		if link.isBroken || peer.isLossy && (peer.isReachable || peer.isLiveInGossip) {
			broken = append(broken, nodeID)
		} else if !isPeer && link.outageScore < repairedScore {
			delete(m.links, nodeID)
		}
	}
	slices.Sort(broken)
	return broken
}

// findSuspects returns the slow nodes, and of each broken link the node that has more broken links. Of a link that is
// the only broken one of both nodes, it returns the newer node after tieBreakDelay.
func (m *healthMonitor) findSuspects(now time.Duration, reports map[kv.NodeID]healthReport) map[kv.NodeID]bool {
	suspects, links, linkCounts := map[kv.NodeID]bool{}, map[[2]kv.NodeID]bool{}, map[kv.NodeID]int{}
	for nodeID, report := range reports {
		if report.IsSlow {
			suspects[nodeID] = true
		}
		for _, otherID := range report.BrokenLinks {
			if link := [2]kv.NodeID{min(nodeID, otherID), max(nodeID, otherID)}; !links[link] {
				links[link] = true
				linkCounts[nodeID]++
				linkCounts[otherID]++
			}
		}
	}
	tiedSince := map[kv.NodeID]time.Duration{}
	for link := range links {
		switch olderCount, newerCount := linkCounts[link[0]], linkCounts[link[1]]; {
		case olderCount > newerCount:
			suspects[link[0]] = true
		case newerCount > olderCount:
			suspects[link[1]] = true
		case newerCount == 1:
			since, wasTied := m.tiedSince[link[1]]
			if !wasTied {
				since = now
			}
			tiedSince[link[1]] = since
			if (now - since).Seconds() >= tieBreakDelay*m.timeout.Seconds() {
				suspects[link[1]] = true
			}
		}
	}
	m.tiedSince = tiedSince
	return suspects
}

// getMember treats a node that is missing from the view as down since this node started.
func (p *planner) getMember(nodeID kv.NodeID) membership.Member {
	if member, isKnown := p.topology.FindMember(nodeID); isKnown {
		return member
	}
	return membership.Member{NodeID: nodeID, DownSince: p.startedAt, IsDraining: p.retired[nodeID]}
}

// isDead reports whether a node that is down is not expected back.
func (p *planner) isDead(member membership.Member) bool {
	return member.IsReplaced || member.IsDraining || p.now-member.DownSince >= p.config.DeadNodeTimeout
}

// isReachable prefers a peer's heartbeats to gossip, which is late and which other nodes' broken links mislead.
func (p *planner) isReachable(member membership.Member) bool {
	if isReachable, isPeer := p.peerReachability[member.NodeID]; isPeer {
		return isReachable
	}
	return member.IsLive
}

// isOnlyDegraded reports whether a node would be available if it were not degraded.
func (p *planner) isOnlyDegraded(nodeID kv.NodeID) bool {
	member := p.getMember(nodeID)
	_, isDegraded := p.degraded[nodeID]
	return isDegraded && p.isReachable(member) && !member.IsDraining && !member.IsStopping
}

func (p *planner) getHealth(nodeID kv.NodeID) health {
	member := p.getMember(nodeID)
	isReachable := p.isReachable(member)
	switch degraded, isDegraded := p.degraded[nodeID]; {
	case !member.IsLive && !isReachable && p.isDead(member):
		return healthDead
	case member.IsDraining || isDegraded && p.now-degraded.since >= p.config.DegradedNodeTimeout:
		return healthLeaving
	case !isReachable || isDegraded || member.IsStopping:
		return healthDown
	default:
		return healthAvailable
	}
}
