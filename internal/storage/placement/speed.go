package placement

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// A node that is much slower than its peers leads nothing that a faster follower can lead, and is the last choice for a quorum.
// It keeps its replicas, because its fault often ends soon. Each node judges itself, so its peers agree. See journal/slow-nodes.md.

// delayKind indexes nodeDelays. Each is a delay per unit of work, so that a primary is comparable with a follower.
type delayKind int

const (
	delayLogWrite delayKind = iota // Per write.
	delayTimer                     // Per tick. It also shows a cgroup's quota, and pauses.
	delayRunQueue                  // Per second that the node's threads have run.
	delaySteal                     // Per second that the machine's cores have run.
	delayKindCount
)

type nodeDelays [delayKindCount]time.Duration

var (
	delayNames = [delayKindCount]string{"log_write", "timer", "run_queue", "steal"}
	// A delay counts from its value in minSlowDelays, if it is also replica.SlowDelayFactor times that of the peers.
	minSlowDelays = nodeDelays{10 * time.Millisecond, 5 * time.Millisecond, 700 * time.Millisecond, 300 * time.Millisecond}
)

const (
	speedSampleInterval = time.Second
	// A node is slow once it has had slowSampleCount more slow samples than others.
	slowSampleCount = 4
	// It stays so for minSlowPeriod after the last one. That doubles, up to maxSlowPeriod, each time that it is slow again within
	// maxSlowPeriod, because its fault may show only while it leads.
	minSlowPeriod, maxSlowPeriod = 30 * time.Second, 16 * time.Minute
	// A sample with fewer than minLogWriteCount writes makes no node slow.
	minLogWriteCount = 3
	// A node that has run for less than minRunningTime is too idle to be slow, but its peers compare with it.
	minRunningTime = 20 * time.Millisecond
	// Steal time is divided by at least minBusyTime, because the wake-ups of an idle machine count as stolen.
	minBusyTime = 250 * time.Millisecond
	// A node that uses saturatedCoreShare of its cores is saturated. It waits for itself, as its successor would.
	saturatedCoreShare = 0.6
)

// speedReport is what a node's heartbeats say about its delays.
type speedReport struct {
	isSlow bool
	// delays is smoothed.
	delays nodeDelays
}

// speedSample holds totals, or their increase in one speedSampleInterval.
type speedSample struct {
	elapsed   time.Duration
	store     replica.DelayTotals
	processor ProcessorTimes
	// bulkWork is that of the large requests that the node has served, in request units.
	bulkWork float64
}

func (s speedSample) subtract(earlier speedSample) speedSample {
	s.elapsed, s.bulkWork = s.elapsed-earlier.elapsed, s.bulkWork-earlier.bulkWork
	s.store.LogWriteTime, s.store.LogWriteCount = s.store.LogWriteTime-earlier.store.LogWriteTime, s.store.LogWriteCount-earlier.store.LogWriteCount
	s.store.TickDelay, s.store.TickCount = s.store.TickDelay-earlier.store.TickDelay, s.store.TickCount-earlier.store.TickCount
	// The totals fall when a thread exits.
	s.processor.Running, s.processor.Waiting = max(0, s.processor.Running-earlier.processor.Running), max(0, s.processor.Waiting-earlier.processor.Waiting)
	s.processor.Busy, s.processor.Stolen = max(0, s.processor.Busy-earlier.processor.Busy), max(0, s.processor.Stolen-earlier.processor.Stolen)
	return s
}

func (s speedSample) computeDelays() (delays nodeDelays) {
	if s.store.LogWriteCount > 0 {
		delays[delayLogWrite] = s.store.LogWriteTime / time.Duration(s.store.LogWriteCount)
	}
	delays[delayTimer] = s.store.TickDelay / time.Duration(max(1, s.store.TickCount))
	delays[delayRunQueue] = time.Duration(float64(s.processor.Waiting) / max(s.processor.Running, time.Millisecond).Seconds())
	delays[delaySteal] = time.Duration(float64(s.processor.Stolen) / max(s.processor.Busy, minBusyTime).Seconds())
	return delays
}

func (s speedSample) getCoreShare() float64 {
	return s.processor.Running.Seconds() / s.elapsed.Seconds() / float64(max(1, s.processor.CoreCount))
}

// isEvidence reports whether a delay of this sample is the machine's, and not an effect of the node's own load.
func (s speedSample) isEvidence(config Config, kind delayKind) bool {
	isLoading := s.bulkWork >= float64(config.HotRUPerSecond)*s.elapsed.Seconds()
	switch kind {
	case delaySteal:
		return true
	case delayLogWrite:
		return !isLoading && s.store.LogWriteCount >= minLogWriteCount
	default:
		return !isLoading && s.getCoreShare() <= saturatedCoreShare && s.processor.Running >= minRunningTime
	}
}

// speedMonitor decides whether the local node is slow.
type speedMonitor struct {
	report speedReport
	// 0 <= score <= slowSampleCount.
	score                 int
	slowUntil, slowPeriod time.Duration
}

// computePeerDelays returns the upper median of each delay, so that a node is slow only beside a majority of faster peers.
func computePeerDelays(peers []nodeDelays) (median nodeDelays) {
	for kind := range median {
		values := make([]time.Duration, len(peers))
		for index := range peers {
			values[index] = peers[index][kind]
		}
		slices.Sort(values)
		if len(values) > 0 {
			median[kind] = values[len(values)/2]
		}
	}
	return median
}

// addSample returns the delays for which the node has become slow, if it has.
func (m *speedMonitor) addSample(config Config, now time.Duration, sample speedSample, peers []nodeDelays) (causes []delayKind) {
	delays, peerDelays := sample.computeDelays(), computePeerDelays(peers)
	for kind := range delayKindCount {
		if kind != delayLogWrite || sample.store.LogWriteCount > 0 {
			m.report.delays[kind] += (delays[kind] - m.report.delays[kind]) / 2
		}
		if len(peers) > 0 && sample.isEvidence(config, kind) && delays[kind] >= max(minSlowDelays[kind], replica.SlowDelayFactor*peerDelays[kind]) {
			causes = append(causes, kind)
		}
	}
	m.score = min(max(0, m.score+2*min(1, len(causes))-1), slowSampleCount)
	if m.score < slowSampleCount {
		return nil
	}
	wasSlow := now < m.slowUntil
	if isRepeated := now < m.slowUntil+maxSlowPeriod && m.slowPeriod > 0; !isRepeated {
		m.slowPeriod = minSlowPeriod
	} else if !wasSlow {
		m.slowPeriod = min(2*m.slowPeriod, maxSlowPeriod)
	}
	m.slowUntil = now + m.slowPeriod
	if wasSlow {
		return nil
	}
	return causes
}

// observeSpeedLocked takes a sample if one is due, and applies the verdicts on this node and its peers.
func (c *Controller) observeSpeedLocked() {
	p := &c.planner
	// Half an interval absorbs the jitter of the ticks.
	if p.now-c.speedTotals.elapsed+c.config.Interval/2 >= speedSampleInterval {
		c.sampleSpeedLocked()
	}
	c.speed.report.isSlow = p.now < c.speed.slowUntil || c.node.Store.IsSlow()
	p.slowNodes[c.node.ID] = c.speed.report.isSlow
	c.node.Store.SetFollowerOrder(p.listPreferredFollowers())
}

func (c *Controller) sampleSpeedLocked() {
	var peers []nodeDelays
	for _, peer := range c.peers {
		if peer.isReachable && peer.delays != (nodeDelays{}) {
			peers = append(peers, peer.delays)
		}
	}
	totals := speedSample{elapsed: c.planner.now, store: c.node.Store.GetDelayTotals(), bulkWork: c.bulkWork}
	if c.node.ReadProcessorTimes != nil {
		totals.processor = c.node.ReadProcessorTimes()
	}
	sample, peerDelays := totals.subtract(c.speedTotals), computePeerDelays(peers)
	isFirst := c.speedTotals == speedSample{}
	c.speedTotals = totals
	if isFirst {
		return
	}
	c.planner.capacity.coreShare += smoothingFactor * (sample.getCoreShare() - c.planner.capacity.coreShare)
	c.node.Store.SetPeerDelays(peerDelays[delayLogWrite], peerDelays[delayTimer])
	for _, kind := range c.speed.addSample(c.config, c.planner.now, sample, peers) {
		c.node.Logger.Warn("this node is slower than its peers, and gives up its leaderships", "delay_kind", delayNames[kind],
			"delay", sample.computeDelays()[kind], "peer_delay", peerDelays[kind], "min_duration", c.speed.slowPeriod)
	}
}

// planSlowHandover moves a leadership from a slow node to a faster follower. With a slow log, the store itself does.
func (p *planner) planSlowHandover(led *ledRange) *action {
	if !p.slowNodes[p.localID] || p.hasSlowLog || !p.canBalance(led) {
		return nil
	}
	planned := p.planHandover(led)
	if planned == nil || p.slowNodes[planned.target] {
		return nil
	}
	// An isolated database does not return to the neighbors of a busy node, which would then have to leave.
	hotRUPerSecond := float64(p.config.HotRUPerSecond)
	if p.getCell(led) == nil && led.ruPerSecond >= hotRUPerSecond && p.getLoad(planned.target).RUPerSecond >= hotRUPerSecond {
		return nil
	}
	return planned
}

// moveSlowNodesLast returns order, and then the other nodes of the local group, without the slow ones. Those then have no rank.
func (p *planner) moveSlowNodesLast(order []kv.NodeID) []kv.NodeID {
	isSlow := func(nodeID kv.NodeID) bool { return p.slowNodes[nodeID] }
	if !slices.ContainsFunc(p.getLocalGroup(), isSlow) {
		return order
	}
	return slices.DeleteFunc(slices.Concat(order, subtractNodes(p.getLocalGroup(), order)), isSlow)
}
