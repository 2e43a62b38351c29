package steering

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"
)

// The model is a fleet of query nodes, routers and sessions in a closed loop. Load is fluid, and its sizes are those of the real test.
const (
	tickInterval   = 250 * time.Millisecond
	ticksPerSecond = int(time.Second / tickInterval)
	zoneCount      = 5
	routerCount    = 3

	// A node has mixRatePerNode operations per second of the app mix, by Zipf's law within each 40 nodes.
	mixRatePerNode, databasesPerNode = 7500, 100
	// Each database has one session, and its traffic's share of extraSessionCount.
	extraSessionCount = 80_000
	// nodeCapacity is in operations per second on their preferred node. Elsewhere they cost remoteCost times as much.
	nodeCapacity, remoteCost, requestUnitsPerOperation = 23_000, 1.25, 2
	// A node that has just started takes twice as long for each operation, which decays with coldOperationCount.
	coldOperationCount = 50_000
	// serviceTime is the delay of an idle node. A host withholds a processor for stealTime at a time. Both are in milliseconds.
	serviceTime, stealTime = 0.4, 12.0
	// maxBacklog is the queue in seconds beyond which a node refuses work.
	maxBacklog = 0.5
	// A first query takes firstQueryLimit milliseconds and firstQueryVisitCount delays of its node.
	firstQueryLimit, firstQueryVisitCount, firstQueriesPerTick = 19, 5, 400

	viralCount, viralRate, maxPoolSize = 5, 20_000, 1000
	// A report reaches a router after 1 to maxReportAge ticks. A node that has stopped is noticed after failureTickCount.
	maxReportAge, failureTickCount = 3, 5
)

type modelNode struct {
	regulator Regulator
	meter     LoadMeter
	// reports has an element for each tick, which is nil while the node is down.
	reports    []*Report
	startTick  int
	isDown     bool
	isDraining bool
	stealShare float64
	// coldness and extraCost add to the cost of each operation, which is 1.
	coldness, extraCost float64
	// work is that of the current tick per second, in operations on their preferred node.
	work, operationRate float64
	backlog             float64
	utilization         float64
	// delay is the mean of one visit in milliseconds.
	delay float64
}

type modelSession struct {
	nodeIndex, routerIndex int
	seed                   uint64
	isMovable              bool
}

type modelDatabase struct {
	key      Key
	name     string
	rate     float64
	poolSize int
	isViral  bool
	sessions []modelSession
	// countedNodes holds the nodes whose LoadMeter has a session count.
	countedNodes []int
	// cachedAnswers holds, for each router's resolver, the tick and the node of the last lookup.
	cachedAnswers [routerCount]struct{ tick, nodeIndex int }
}

type modelRouter struct {
	Router
	view    *View
	reports []*Report
}

// policy is the shipped policy, or an alternative to it.
type policy struct {
	// regulate replaces the Regulator's weight.
	regulate func(previousWeight float64, health, baseline Health) float64
	// choose replaces View.ChooseNodes.
	choose                       func(m *model, router *modelRouter, key Key, seed uint64) int
	ignoresLoads, ignoresLookups bool
	cacheTickCount               int
	connectsToEitherNode         bool
}

type modelConfig struct {
	nodeCount int
	policy    policy
	// movableShare of the sessions go through a gateway, which repeats their choice every second.
	movableShare float64
	// sessionLifetime is the mean time until a pool replaces a connection. Zero means never.
	sessionLifetime time.Duration
	// mixFactor scales the app mix. Zero means 1.
	mixFactor float64
}

type model struct {
	modelConfig
	random    *rand.Rand
	tick      int
	topology  *Topology
	slots     []Slot
	nodes     []*modelNode
	routers   [routerCount]modelRouter
	baseline  Health
	databases []*modelDatabase
	virals    []*modelDatabase
	// nodeSessionCounts is scratch space, which is zero between uses.
	nodeSessionCounts []int
	statistics        modelStatistics
}

func newModel(config modelConfig) *model {
	m := &model{modelConfig: config, random: rand.New(rand.NewPCG(1, uint64(config.nodeCount))), nodeSessionCounts: make([]int, config.nodeCount)}
	var nodes []Node
	for index := range config.nodeCount {
		nodes = append(nodes, Node{Address: strconv.Itoa(index), Zone: "zone" + strconv.Itoa(index%zoneCount)})
		m.nodes = append(m.nodes, &modelNode{startTick: -1000})
	}
	cellCount := config.nodeCount * 4 / 5
	for slot := range 16 * cellCount {
		cell := slot / 4 % cellCount
		m.slots = append(m.slots, Slot{Cell: cell, Zone: "zone" + strconv.Itoa(cell%zoneCount)})
	}
	m.topology = NewTopology(nodes, m.slots)
	m.runTicks(2 * ticksPerSecond)
	const zipfNodeCount = 40
	const zipfDatabaseCount = zipfNodeCount * databasesPerNode
	for index := range config.nodeCount * databasesPerNode {
		share := 1 / float64(1+index*zipfNodeCount/config.nodeCount) / (math.Log(zipfDatabaseCount) + 0.58)
		database := m.addDatabase()
		database.rate = share * zipfNodeCount * mixRatePerNode * max(config.mixFactor, 1)
		database.poolSize = min(1+int(share*zipfNodeCount*extraSessionCount/float64(config.nodeCount)), maxPoolSize)
	}
	for range viralCount {
		viral := m.addDatabase()
		viral.isViral, m.virals = true, append(m.virals, viral)
	}
	return m
}

func (m *model) addDatabase() *modelDatabase {
	database := &modelDatabase{key: Key(m.random.Uint32())}
	database.name = strconv.Itoa(int(database.key))
	m.databases = append(m.databases, database)
	return database
}

func parseModelKey(name string) Key {
	key, _ := strconv.Atoi(name)
	return Key(key)
}

// runSeconds returns the statistics of that time.
func (m *model) runSeconds(seconds int) modelStatistics {
	m.statistics = modelStatistics{}
	m.runTicks(seconds * ticksPerSecond)
	return m.statistics
}

func (m *model) runTicks(tickCount int) {
	for range tickCount {
		m.tick++
		for _, database := range m.databases {
			m.updateSessions(database)
			m.addLoad(database)
		}
		for _, node := range m.nodes {
			m.serveLoad(node)
		}
		if len(m.databases) > 0 {
			m.recordTick()
		}
		m.deliverReports()
	}
}

// rampVirals raises the viral databases to their peak. Their pools grow with the rate, or open within two seconds.
func (m *model) rampVirals(seconds int, opensPoolsEarly bool) modelStatistics {
	m.statistics = modelStatistics{}
	for tick := 1; tick <= seconds*ticksPerSecond; tick++ {
		progress := float64(tick) / float64(seconds*ticksPerSecond)
		for _, viral := range m.virals {
			viral.rate, viral.poolSize = progress*viralRate, max(10, int(progress*maxPoolSize/5))
			if opensPoolsEarly {
				viral.poolSize = min(maxPoolSize*tick/(2*ticksPerSecond), maxPoolSize)
			}
		}
		m.runTicks(1)
	}
	return m.statistics
}

// chooseNode returns the second node of an answer if the first is down.
func (m *model) chooseNode(routerIndex int, key Key, seed uint64, isNew bool) int {
	router, minWidth := &m.routers[routerIndex], 0.0
	if m.policy.choose != nil {
		return m.policy.choose(m, router, key, seed)
	} else if isNew && !m.policy.ignoresLookups {
		minWidth = router.CountConnection(key)
	}
	first, second := router.view.ChooseNodes(key, seed, minWidth)
	if m.nodes[first].isDown || m.policy.connectsToEitherNode && m.random.IntN(2) == 0 {
		return second
	}
	return first
}

func (m *model) openSession(database *modelDatabase) modelSession {
	session := modelSession{routerIndex: m.random.IntN(routerCount), seed: m.random.Uint64(), isMovable: m.random.Float64() < m.movableShare}
	cached := &database.cachedAnswers[session.routerIndex]
	if cached.tick == 0 || m.tick >= cached.tick+m.policy.cacheTickCount {
		cached.tick, cached.nodeIndex = m.tick, m.chooseNode(session.routerIndex, database.key, session.seed, true)
	}
	session.nodeIndex = cached.nodeIndex
	return session
}

func (m *model) updateSessions(database *modelDatabase) {
	for index := range database.sessions {
		session := &database.sessions[index]
		isDue := (int(session.seed>>40)+m.tick)%ticksPerSecond == 0
		switch {
		case m.nodes[session.nodeIndex].isDown, isDue && m.sessionLifetime > 0 && m.random.Float64()*m.sessionLifetime.Seconds() < 1:
			*session = m.openSession(database)
		case isDue && session.isMovable:
			previousIndex := session.nodeIndex
			session.nodeIndex = m.chooseNode(session.routerIndex, database.key, session.seed, false)
			if session.nodeIndex != previousIndex {
				m.statistics.moveCount++
			}
		}
	}
	// A pool of the app mix opens within five seconds.
	for count := 0; len(database.sessions) < database.poolSize && (database.isViral || count <= database.poolSize/(5*ticksPerSecond)); count++ {
		database.sessions = append(database.sessions, m.openSession(database))
	}
}

func (m *model) addLoad(database *modelDatabase) {
	for _, nodeIndex := range database.countedNodes {
		m.nodes[nodeIndex].meter.SetSessionCount(database.name, 0)
	}
	database.countedNodes = database.countedNodes[:0]
	for _, session := range database.sessions {
		m.nodeSessionCounts[session.nodeIndex]++
	}
	for _, session := range database.sessions {
		sessionCount, node := m.nodeSessionCounts[session.nodeIndex], m.nodes[session.nodeIndex]
		if sessionCount == 0 {
			continue
		}
		m.nodeSessionCounts[session.nodeIndex] = 0
		rate := database.rate * float64(sessionCount) / float64(len(database.sessions))
		cost := remoteCost
		if m.isLocal(database.key, session.nodeIndex) {
			cost = 1
		}
		node.work, node.operationRate = node.work+rate*cost, node.operationRate+rate
		m.recordLoad(database, session.nodeIndex, rate)
		if requestUnits := rate * requestUnitsPerOperation * tickInterval.Seconds(); requestUnits >= WorkQuantum {
			node.meter.AddWork(database.name, requestUnits)
		}
		if sessionCount >= MinCountedSessionCount {
			node.meter.SetSessionCount(database.name, sessionCount)
			database.countedNodes = append(database.countedNodes, session.nodeIndex)
		}
	}
}

// isLocal reports whether a node is the database's preferred one or the next, which has about the same cells.
func (m *model) isLocal(key Key, nodeIndex int) bool {
	preferred := m.topology.findPreferredIndex(key)
	zone := m.topology.zones[preferred]
	return nodeIndex == preferred || nodeIndex == zone.first+(preferred-zone.first+1)%zone.count
}

// serveLoad advances a node's queue by one tick, and appends its report.
func (m *model) serveLoad(node *modelNode) {
	demand := node.work * (1 + node.coldness + node.extraCost) / (nodeCapacity * (1 - node.stealShare))
	node.coldness *= math.Exp(-node.operationRate * tickInterval.Seconds() / coldOperationCount)
	node.work, node.operationRate = 0, 0
	node.backlog = min(max(node.backlog+(demand-1)*tickInterval.Seconds(), 0), maxBacklog)
	node.utilization = min(demand, 1)
	node.delay = (serviceTime+node.stealShare*stealTime)/(1-min(demand, 0.97)) + 1000*node.backlog
	if node.isDown {
		node.reports = append(node.reports, nil)
		return
	}
	addNoise := func(value, deviation float64) float64 { return value * math.Exp(deviation*m.random.NormFloat64()) }
	measuredDelay := addNoise(node.delay, 0.4)
	if m.random.IntN(30*ticksPerSecond) == 0 {
		measuredDelay += 20 // A garbage collection
	}
	sample := Health{
		Utilization: min(addNoise(node.utilization, 0.08), 1), StealShare: addNoise(node.stealShare+0.02, 0.4),
		QueueDelay: time.Duration(measuredDelay * float64(time.Millisecond)),
	}
	report := &Report{Addresses: []netip.Addr{netip.IPv6Loopback()}, IsDraining: node.isDraining}
	report.Weight, report.Health = node.regulator.AddSample(sample, m.baseline, tickInterval, time.Duration(m.tick-node.startTick)*tickInterval)
	if m.policy.regulate != nil && m.tick > 1 {
		previousWeight := 1.0
		if previous := node.reports[len(node.reports)-1]; previous != nil {
			previousWeight = previous.Weight
		}
		report.Weight = m.policy.regulate(previousWeight, report.Health, m.baseline)
	}
	if !m.policy.ignoresLoads {
		report.Databases = node.meter.ListHeaviest(tickInterval, parseModelKey)
	}
	node.reports = append(node.reports, report)
}

// deliverReports gives each router its own mix of fresh and stale reports.
func (m *model) deliverReports() {
	for routerIndex := range m.routers {
		router := &m.routers[routerIndex]
		router.reports = router.reports[:0]
		for _, node := range m.nodes {
			report := node.reports[max(0, m.tick-1-m.random.IntN(maxReportAge))]
			for age := 0; report == nil && node.isDown && age < failureTickCount; age++ {
				report = node.reports[m.tick-1-age]
			}
			router.reports = append(router.reports, report)
		}
		router.view, m.baseline = router.BuildView(m.topology, router.reports, tickInterval)
	}
}

func (m *model) restartNode(nodeIndex int) {
	m.nodes[nodeIndex] = &modelNode{reports: m.nodes[nodeIndex].reports, startTick: m.tick, coldness: 1}
}

// findTypicalNode returns the node with the median utilization.
func (m *model) findTypicalNode() int {
	median := findMedian(m.nodes, func(node *modelNode) float64 { return node.utilization })
	return slices.IndexFunc(m.nodes, func(node *modelNode) bool { return node.utilization == median })
}

func (m *model) countSessions(nodeIndex int) (count int) {
	for _, database := range m.databases {
		for _, session := range database.sessions {
			if session.nodeIndex == nodeIndex {
				count++
			}
		}
	}
	return count
}

// histogram holds weighted latencies in milliseconds, in buckets of 2%.
type histogram [600]float64

func (h *histogram) addLatency(latency, weight float64) {
	h[min(max(int(math.Log(10*latency)/0.02), 0), len(h)-1)] += weight
}

func (h *histogram) findP99() float64 {
	remaining := 0.0
	for _, weight := range h {
		remaining += 0.01 * weight
	}
	for index, weight := range slices.Backward(h[:]) {
		if remaining -= weight; remaining < 0 {
			return math.Exp(0.02*float64(index)) / 10
		}
	}
	return 0
}

type modelStatistics struct {
	// The neighbors are idle databases in the ranges of the viral ones.
	firstQueries, neighborFirstQueries, mixQueries, viralQueries histogram
	// failedCount is the number of first queries whose nodes were down.
	failedCount int
	// Each rate is a sum over the ticks.
	totalRate, localRate, sameZoneRate float64
	viralRate, viralNeighborRate       float64
	// mixRates and viralRates hold the current tick's load by node.
	mixRates, viralRates []float64
	moveCount            int
	maxUtilization       float64
}

func (m *model) recordLoad(database *modelDatabase, nodeIndex int, rate float64) {
	s := &m.statistics
	if s.mixRates == nil {
		s.mixRates, s.viralRates = make([]float64, m.nodeCount), make([]float64, m.nodeCount)
	}
	isLocal := m.isLocal(database.key, nodeIndex)
	if database.isViral {
		s.viralRate, s.viralRates[nodeIndex] = s.viralRate+rate, s.viralRates[nodeIndex]+rate
		if isLocal {
			s.viralNeighborRate += rate
		}
		return
	}
	s.totalRate, s.mixRates[nodeIndex] = s.totalRate+rate, s.mixRates[nodeIndex]+rate
	if isLocal {
		s.localRate += rate
	}
	if m.topology.nodes[nodeIndex].Zone == m.slots[uint64(database.key)*uint64(len(m.slots))>>32].Zone {
		s.sameZoneRate += rate
	}
}

func (m *model) recordTick() {
	s := &m.statistics
	for nodeIndex, node := range m.nodes {
		s.maxUtilization = max(s.maxUtilization, node.utilization)
		for range 8 {
			latency := 4 + node.delay*m.random.ExpFloat64()
			s.mixQueries.addLatency(latency, s.mixRates[nodeIndex])
			s.viralQueries.addLatency(latency, s.viralRates[nodeIndex])
		}
	}
	clear(s.mixRates)
	clear(s.viralRates)
	// A range holds a sixth of a node's keys.
	rangeSize := uint32(1 << 32 / 6 / m.nodeCount)
	for index := range firstQueriesPerTick {
		m.recordFirstQuery(Key(m.random.Uint32()), &s.firstQueries)
		m.recordFirstQuery(Key(uint32(m.virals[index%viralCount].key)/rangeSize*rangeSize+m.random.Uint32N(rangeSize)), &s.neighborFirstQueries)
	}
}

func (m *model) recordFirstQuery(key Key, latencies *histogram) {
	node := m.nodes[m.chooseNode(m.random.IntN(routerCount), key, m.random.Uint64(), false)]
	if node.isDown {
		m.statistics.failedCount++
		return
	}
	latency := float64(firstQueryLimit)
	for range firstQueryVisitCount {
		latency += node.delay * m.random.ExpFloat64()
	}
	latencies.addLatency(latency, 1)
}
