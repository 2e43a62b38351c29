package placement

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// model is a cluster of planners whose actions take effect at once. Each planner sees the other nodes' loads as they
// were at the start of the interval.
type model struct {
	t       *testing.T
	config  Config
	random  *rand.Rand
	now     time.Duration
	members []membership.Member
	// ranges is in key order.
	ranges []*modelRange
	// databases maps a prefix to the database's load.
	databases map[string]float64
	// bulkLoads holds the prefixes whose load consists of large requests.
	bulkLoads map[string]bool
	// delayedCount is the number of delayed reads on each node in each interval.
	delayedCount int
	// coreSharePerRU is the part of a node's cores that one request unit per second takes.
	coreSharePerRU float64
	disks          map[kv.NodeID]diskReport
	slowNodes      map[kv.NodeID]bool
	planners       map[kv.NodeID]*planner
	// loads follows the actions of the current interval.
	loads        map[kv.NodeID]nodeLoad
	lastRangeID  kv.RangeID
	actionCounts map[actionKind]int
	// balancedDatabaseCount counts the moves of isolated databases for the replica counts.
	balancedDatabaseCount int
	layout                *layout
	schedule              layoutSchedule
	joins                 joinHistory
	// degraded is every planner's verdict.
	degraded map[kv.NodeID]degradation
	retired  map[kv.NodeID]bool
	// hasSlowLogs is every planner's hasSlowLog.
	hasSlowLogs bool
	// addedReplicaCount counts the snapshots, and peakReplicaCount the most replicas that any node has had.
	addedReplicaCount, peakReplicaCount int
}

type modelRange struct {
	ledRange
	leaderID kv.NodeID
}

// newModel returns a newly initialized cluster with one node per element of domains.
func newModel(t *testing.T, config Config, domains ...string) *model {
	m := &model{
		t: t, config: config.applyDefaults(), random: rand.New(rand.NewPCG(1, 2)),
		databases: map[string]float64{}, loads: map[kv.NodeID]nodeLoad{}, actionCounts: map[actionKind]int{},
		layout: &layout{}, degraded: map[kv.NodeID]degradation{}, bulkLoads: map[string]bool{}, planners: map[kv.NodeID]*planner{},
	}
	for _, domain := range domains {
		m.addNode(domain)
	}
	for _, span := range []keys.Span{{Start: keys.SystemPrefix, End: keys.DatabasesSpan.Start}, keys.DatabasesSpan} {
		m.ranges = append(m.ranges, m.makeRange(span, []kv.ReplicaDescriptor{{NodeID: 1}}, 1))
	}
	return m
}

func (m *model) makeRange(span keys.Span, replicas []kv.ReplicaDescriptor, leaderID kv.NodeID) *modelRange {
	m.lastRangeID++
	descriptor := &kv.RangeDescriptor{RangeID: m.lastRangeID, Span: span, Replicas: slices.Clone(replicas)}
	return &modelRange{ledRange: ledRange{descriptor: descriptor, coolSince: m.now}, leaderID: leaderID}
}

func (m *model) addNode(domain string) kv.NodeID {
	nodeID := kv.NodeID(len(m.members) + 1)
	m.members = append(m.members, membership.Member{NodeID: nodeID, Address: fmt.Sprint(nodeID), FailureDomain: domain, IsLive: true})
	return nodeID
}

func (m *model) stopNode(nodeID kv.NodeID) {
	m.members[nodeID-1].IsLive, m.members[nodeID-1].DownSince = false, m.now
	for _, led := range m.ranges {
		if led.leaderID == nodeID {
			led.leaderID = removeNode(listVoters(led.descriptor), nodeID)[0]
		}
	}
}

func (m *model) setLoad(name string, ruPerSecond float64) []byte {
	prefix := keys.MakeDatabasePrefix(nil, name)
	m.databases[string(prefix)] = ruPerSecond
	return prefix
}

func (m *model) addIdleDatabases(count int) {
	for index := range count {
		m.setLoad(fmt.Sprint("idle", index), 0)
	}
}

func (m *model) findRange(key []byte) *modelRange {
	return m.ranges[m.findRangeIndex(key)]
}

func (m *model) findRangeIndex(key []byte) int {
	return sort.Search(len(m.ranges), func(index int) bool { return bytes.Compare(m.ranges[index].descriptor.Span.End, key) > 0 })
}

func (m *model) listPrefixes(span keys.Span) [][]byte {
	var prefixes [][]byte
	for prefix := range m.databases {
		if span.Contains([]byte(prefix)) {
			prefixes = append(prefixes, []byte(prefix))
		}
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return prefixes
}

func (m *model) measure(led *modelRange, node nodeSample) {
	prefixes := m.listPrefixes(led.descriptor.Span)
	var hottest []databaseLoad
	total := 0.0
	for _, prefix := range prefixes {
		if load := m.databases[string(prefix)]; load > 0 {
			hottest = append(hottest, databaseLoad{prefix: prefix, ruPerSecond: load, bulkRUPerSecond: load * float64(countIf(m.bulkLoads[string(prefix)]))})
			total += load
		}
	}
	led.size.DatabaseCount = int64(len(prefixes))
	slices.SortStableFunc(hottest, func(a, b databaseLoad) int { return cmp.Compare(b.ruPerSecond, a.ruPerSecond) })
	led.recordLoad(m.config, m.now, node, total, hottest)
}

func (m *model) computeLoads() map[kv.NodeID]nodeLoad {
	loads := map[kv.NodeID]nodeLoad{}
	for _, member := range m.members {
		loads[member.NodeID] = nodeLoad{}
	}
	statuses := map[kv.NodeID][]replica.RangeStatus{}
	for _, led := range m.ranges {
		addLoad(loads, led, 1)
		for _, nodeID := range listVoters(led.descriptor) {
			statuses[nodeID] = append(statuses[nodeID], replica.RangeStatus{Descriptor: led.descriptor, SizeBytes: led.size.Bytes, DatabaseCount: led.size.DatabaseCount})
		}
	}
	fragments := map[kv.NodeID]map[kv.RangeID]bool{}
	for nodeID, load := range loads {
		held := measureHoldings(m.config, m.layout.SlotCount, statuses[nodeID])
		load.ReplicaCount = held.mergedCount
		loads[nodeID], fragments[nodeID] = load, held.fragments
	}
	for _, led := range m.ranges {
		led.isFragment = fragments[led.leaderID][led.descriptor.RangeID]
	}
	for _, group := range m.layout.Groups {
		highestCount, meanBytes := 0, int64(0)
		for _, nodeID := range group {
			meanBytes += loads[nodeID].SizeBytes / int64(len(group))
			highestCount = max(highestCount, loads[nodeID].ReplicaCount)
		}
		for _, nodeID := range group {
			load := loads[nodeID]
			load.GroupSizeBytes = meanBytes
			load.GroupReplicaCount, m.peakReplicaCount = highestCount, max(m.peakReplicaCount, highestCount)
			loads[nodeID] = load
		}
	}
	return loads
}

// addLoad adds a range to the loads of its nodes, or with a sign of -1 subtracts it.
func addLoad(loads map[kv.NodeID]nodeLoad, led *modelRange, sign int) {
	for _, replica := range led.descriptor.Replicas {
		load := loads[replica.NodeID]
		load.ReplicaCount, load.SizeBytes = load.ReplicaCount+sign, load.SizeBytes+int64(sign)*led.size.Bytes
		if replica.NodeID == led.leaderID {
			load.LeaderCount, load.RUPerSecond = load.LeaderCount+sign, load.RUPerSecond+float64(sign)*led.ruPerSecond
		}
		loads[replica.NodeID] = load
	}
}

// run advances the model, and returns the number of actions that took effect.
func (m *model) run(duration time.Duration) (actionCount int) {
	for end := m.now + duration; m.now < end; m.now += m.config.Interval {
		ledRanges := map[kv.NodeID][]*modelRange{}
		nodeRates := map[kv.NodeID]float64{}
		for prefix, ruPerSecond := range m.databases {
			nodeRates[m.findRange([]byte(prefix)).leaderID] += ruPerSecond
		}
		for _, led := range m.ranges {
			m.measure(led, nodeSample{seconds: m.config.Interval.Seconds(), ruPerSecond: nodeRates[led.leaderID], delayedCount: m.delayedCount})
			ledRanges[led.leaderID] = append(ledRanges[led.leaderID], led)
		}
		known := newTopology(markRetired(membership.NewView(slices.Clone(m.members)), m.retired))
		m.updateLayout(&planner{config: m.config, now: m.now, topology: known})
		staleLoads := m.computeLoads()
		m.loads = maps.Clone(staleLoads)
		for _, member := range m.members {
			if len(ledRanges[member.NodeID]) == 0 {
				delete(m.planners, member.NodeID)
				continue
			}
			p := &planner{
				config: m.config, localID: member.NodeID, random: m.random, now: m.now, topology: known, loads: staleLoads, degraded: m.degraded,
				hasSlowLog: m.hasSlowLogs, capacity: capacity{withinLimitAt: m.now}, disks: m.disks, slowNodes: m.slowNodes,
			}
			if previous := m.planners[p.localID]; previous != nil {
				p.budget, p.capacity = previous.budget, previous.capacity
			}
			p.capacity.coreShare = m.coreSharePerRU * nodeRates[p.localID]
			m.planners[p.localID] = p
			p.setLayout(m.layout)
			staleLoad := staleLoads[p.localID]
			p.loads[p.localID] = m.loads[p.localID]
			p.candidates = p.chooseCandidates()
			actionCount += m.runPlanner(p, ledRanges[p.localID])
			staleLoads[p.localID] = staleLoad
		}
	}
	return actionCount
}

func (m *model) updateLayout(p *planner) {
	m.joins.recordNodeCount(m.config, p.topology.nodeCount, m.now)
	if members := p.listLayoutMembers(m.layout); m.schedule.isDue(m.config, &m.joins, m.layout, members, m.now) {
		m.schedule.isApplied = true
		if next := computeNextLayout(m.config, m.layout, members); !next.hasSameAssignments(m.layout) {
			next.Version, m.layout = m.layout.Version+1, next
		}
	}
}

func (m *model) runPlanner(p *planner, ledRanges []*modelRange) (actionCount int) {
	var ranges []*ledRange
	byID := map[kv.RangeID]*modelRange{}
	for _, led := range ledRanges {
		if m.findRange(led.descriptor.Span.Start) == led {
			ranges, byID[led.descriptor.RangeID] = append(ranges, &led.ledRange), led
		}
	}
	for _, planned := range p.planActions(ranges) {
		led := byID[planned.descriptor.RangeID]
		led.running = nil
		if m.findRange(led.descriptor.Span.Start) == led && m.apply(p, led, planned) {
			actionCount++
			m.actionCounts[planned.kind]++
			m.balancedDatabaseCount += countIf(planned.reason == reasonReplicaCount && !led.isSystem() && p.locateRange(&led.ledRange).isWholeDatabase)
		}
	}
	return actionCount
}

func (m *model) apply(p *planner, led *modelRange, planned *action) bool {
	if planned.target != 0 {
		proposed, target := p.makeOffer(&led.ledRange, planned), planner{localID: planned.target, now: m.now, loads: m.loads}
		if known := m.planners[planned.target]; known != nil {
			target.capacity = known.capacity
		}
		if !m.config.isWorthwhile(proposed, m.loads[planned.target]) || target.exceedsMeasuredLimit(proposed) {
			led.markRefused(m.config, m.now, planned.reason, true)
			p.budget.addCharge(m.config, m.now, -planned.countTokens())
			return false
		}
		if planned.reason == reasonLastResort {
			require.True(m.t, p.isOnlyDegraded(planned.target), "target of %+v", planned)
		} else {
			require.Equal(m.t, healthAvailable, p.getHealth(planned.target), "target of %+v", planned)
		}
	}
	if planned.kind == actionTransfer || planned.kind == actionChangeReplicas {
		addLoad(m.loads, led, -1)
		defer addLoad(m.loads, led, 1)
	}
	switch planned.kind {
	case actionIsolate:
		for _, prefix := range planned.keys {
			m.split(keys.MakePrefixEnd(prefix))
			m.split(prefix)
			m.findRange(prefix).markIsolated(m.config, m.now)
		}
	case actionSplit:
		if prefixes := m.listPrefixes(led.descriptor.Span); planned.keys == nil {
			planned.keys = prefixes[len(prefixes)/2:]
		}
		m.split(planned.keys[0])
	case actionMerge:
		return m.merge(p, led)
	case actionTransfer:
		require.True(m.t, hasReplica(led.descriptor, planned.target))
		led.leaderID = planned.target
		led.markReceived(m.config, m.now, planned.reason)
	case actionChangeReplicas:
		if planned.target != 0 {
			require.False(m.t, hasReplica(led.descriptor, planned.target))
			m.addedReplicaCount++
			planned.source = cmp.Or(planned.source, p.chooseReplacedVoter(&led.ledRange, planned.target))
			led.descriptor.Replicas = append(led.descriptor.Replicas, kv.ReplicaDescriptor{NodeID: planned.target})
		}
		if planned.source == led.leaderID {
			led.leaderID = planned.target
			led.markReceived(m.config, m.now, planned.reason)
		}
		led.descriptor.Replicas = slices.DeleteFunc(led.descriptor.Replicas, func(replica kv.ReplicaDescriptor) bool {
			return replica.NodeID == planned.source
		})
	}
	return true
}

func (m *model) resize(led *modelRange, end []byte) {
	descriptor := *led.descriptor
	descriptor.Span.End = end
	led.setDescriptor(&descriptor, m.now)
}

func (m *model) split(key []byte) {
	if left := m.findRange(key); !bytes.Equal(left.descriptor.Span.Start, key) {
		right := m.makeRange(keys.Span{Start: key, End: left.descriptor.Span.End}, left.descriptor.Replicas, left.leaderID)
		m.ranges = slices.Insert(m.ranges, m.findRangeIndex(key)+1, right)
		m.resize(left, key)
		addLoad(m.loads, right, 1)
	}
}

func (m *model) merge(p *planner, left *modelRange) bool {
	right := m.findRange(left.descriptor.Span.End)
	proposal := mergeProposal{Left: left.descriptor, LeaderNodeID: left.leaderID, Size: left.size}
	if !p.canMergeInto(&right.ledRange, proposal) {
		left.mergeAt = m.now + time.Duration(m.random.Int64N(int64(m.config.MergeDelay/2)))
		return false
	}
	left.mergingUntil, right.mergingUntil, right.mergeTarget = m.now+mergeLifetime, m.now+mergeLifetime, &proposal
	if right.leaderID != left.leaderID || !isColocated(left.descriptor, right.descriptor) {
		return false
	}
	addLoad(m.loads, right, -1)
	m.resize(left, right.descriptor.Span.End)
	left.size.DatabaseCount += right.size.DatabaseCount
	m.ranges = slices.DeleteFunc(m.ranges, func(led *modelRange) bool { return led == right })
	return true
}

// runUntilStable runs until placement is quiet, and checks that it stays so.
func (m *model) runUntilStable() {
	m.t.Helper()
	for round := 0; m.run(30*time.Second) > 0; round++ {
		require.Less(m.t, round, 20, "placement does not converge: %v", m.actionCounts)
	}
}

// requireReplicas checks the number of replicas of every range of databases, and of their distinct domains.
func (m *model) requireReplicas(expectedCount, expectedDomainCount int) {
	m.t.Helper()
	for _, led := range m.ranges[1:] {
		domains := map[string]bool{}
		for _, replica := range led.descriptor.Replicas {
			domains[m.members[replica.NodeID-1].FailureDomain] = true
		}
		require.Len(m.t, led.descriptor.Replicas, expectedCount)
		require.Len(m.t, domains, expectedDomainCount)
	}
}
