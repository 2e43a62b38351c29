package storage

import (
	"bytes"
	"hash/crc32"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/baltradb/internal/keys"
)

// exportedHotDatabaseCount bounds the per-database series.
const exportedHotDatabaseCount = 10

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("baltradb_storage_"+name, help, labels, nil)
}

var (
	nodeIDMetric          = describeMetric("node_id", "The node's ID.")
	replicasMetric        = describeMetric("replicas", "Replicas on this node.")
	leadersMetric         = describeMetric("leaders", "Ranges that this node leads.")
	leaderlessMetric      = describeMetric("leaderless_replicas", "Replicas on this node that know no leader.")
	underReplicatedMetric = describeMetric("under_replicated_ranges", "Led ranges with too few voters that are live and caught up.")
	servedShareMetric     = describeMetric("served_database_share", "Expected share of all databases in the led ranges. The sum over all nodes is 1.")
	servedBoundsMetric    = describeMetric("served_bounds_checksum", "Checksum of the led ranges' bounds. The sum over all nodes is 0 if every range of databases has a leader.")
	degradedMetric        = describeMetric("degraded", "1 while this node is slow, flapping or partly reachable, or waits with a copied disk.")
	databasesMetric       = describeMetric("databases", "Databases in the led ranges.")
	logicalBytesMetric    = describeMetric("replica_bytes", "Logical size of the replicas on this node.")
	diskBytesMetric       = describeMetric("engine_disk_bytes", "Disk space of the storage engine, without the Raft log.")
	sublevelsMetric       = describeMetric("engine_l0_sublevels", "Sublevels of level 0, which grow when compactions fall behind.")
	compactionDebtMetric  = describeMetric("engine_compaction_debt_bytes", "Estimate of the bytes that compactions have yet to rewrite.")
	freeDiskMetric        = describeMetric("disk_free_bytes", "Available space of the data directory's filesystem.")
	headroomMetric        = describeMetric("disk_headroom_bytes", "Free space less the reserve, the compaction debt and the replicas that are being received.")
	totalDiskMetric       = describeMetric("disk_size_bytes", "Size of the data directory's filesystem.")
	quarantinedMetric     = describeMetric("quarantined_replicas", "Corrupt replicas on this node that wait for a snapshot.")
	corruptTablesMetric   = describeMetric("corrupt_tables", "Files of the storage engine with an unreadable block.")
	patchedTablesMetric   = describeMetric("patched_tables_total", "Corrupt files of the storage engine whose replicas were quarantined.")
	scrubbedMetric        = describeMetric("scrubbed_bytes_total", "Bytes of the storage engine whose checksums were verified in the background.")
	cacheLookupsMetric    = describeMetric("block_cache_lookups_total", "Block cache lookups.", "result")
	connectionsMetric     = describeMetric("node_connections", "Open connections from and to other nodes.")
	liveMembersMetric     = describeMetric("live_members", "Storage nodes that gossip considers live.")
	throttledMetric       = describeMetric("throttled_databases", "Databases that were refused in the last 10 s, once per resource.")
	hotDatabaseMetric     = describeMetric("hot_database_ru_per_second", "Storage work of the busiest databases.", "database")
)

// metrics is a prometheus.Collector that outlives a change of node ID.
type metrics struct {
	actions           *prometheus.CounterVec
	droppedMessages   prometheus.Counter
	logWriteDurations prometheus.Histogram
	snapshots         prometheus.Counter
	snapshotBytes     prometheus.Counter

	// mutex keeps the node open during a collection.
	mutex sync.Mutex
	node  *node
	// earlierPatchCount covers the stores that this process has closed.
	earlierPatchCount int64
}

func newMetrics(registerer prometheus.Registerer) (*metrics, error) {
	m := &metrics{
		actions: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "baltradb_storage_placement_actions_total", Help: "Completed splits, merges and moves.",
		}, []string{"action"}),
		droppedMessages: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "baltradb_storage_dropped_messages_total", Help: "Replication messages to nodes that were unreachable.",
		}),
		snapshots: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "baltradb_storage_snapshots_received_total", Help: "Raft snapshots that this node has installed.",
		}),
		snapshotBytes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "baltradb_storage_snapshots_received_bytes_total", Help: "Logical size of the Raft snapshots that this node has installed.",
		}),
		logWriteDurations: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "baltradb_storage_log_write_duration_seconds", Help: "Writes and syncs of the Raft log, which every commit waits for.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 2.5, 13),
		}),
	}
	if registerer == nil {
		return m, nil
	}
	return m, registerer.Register(m)
}

func (m *metrics) countAction(kind string) { m.actions.WithLabelValues(kind).Inc() }

func (m *metrics) recordLogWrite(duration time.Duration) {
	m.logWriteDurations.Observe(duration.Seconds())
}

func (m *metrics) recordSnapshot(sizeBytes int64) {
	m.snapshots.Inc()
	m.snapshotBytes.Add(float64(max(0, sizeBytes)))
}

func (m *metrics) setNode(serving *node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.node != nil {
		m.earlierPatchCount += m.node.store.GetPatchCount()
	}
	m.node = serving
}

// Describe implements prometheus.Collector. The set of metrics changes when the node joins, so it describes none.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	m.actions.Collect(output)
	m.droppedMessages.Collect(output)
	m.logWriteDurations.Collect(output)
	m.snapshots.Collect(output)
	m.snapshotBytes.Collect(output)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	n := m.node
	if n == nil {
		return
	}
	n.collectBackupMetrics(output)
	n.settings.CollectMetrics(output)
	gauges := n.measureRanges()
	engineMetrics, view := n.engine.DB.Metrics(), n.gossip.GetView()
	gauges[throttledMetric] = int64(len(n.server.ListThrottles()))
	gauges[nodeIDMetric] = int64(n.id)
	gauges[diskBytesMetric] = int64(engineMetrics.DiskSpaceUsage())
	gauges[sublevelsMetric] = int64(engineMetrics.Levels[0].Sublevels)
	gauges[compactionDebtMetric] = int64(engineMetrics.Compact.EstimatedDebt)
	gauges[corruptTablesMetric] = int64(len(n.engine.ListSuspectTables()))
	if usage, err := n.engine.FS.GetDiskUsage(n.engine.Directory); err == nil {
		gauges[freeDiskMetric], gauges[totalDiskMetric] = int64(usage.AvailBytes), int64(usage.TotalBytes)
		gauges[headroomMetric] = n.store.GetHeadroomMeter().Measure().Bytes
	}
	output <- prometheus.MustNewConstMetric(scrubbedMetric, prometheus.CounterValue, float64(n.engine.GetScrubbedBytes()))
	output <- prometheus.MustNewConstMetric(patchedTablesMetric, prometheus.CounterValue, float64(m.earlierPatchCount+n.store.GetPatchCount()))
	gauges[connectionsMetric] = int64(n.endpoint.GetConnectionCount())
	gauges[liveMembersMetric] = int64(view.CountLive())
	if isDegraded, _ := n.controller.DescribeLocalNode(); isDegraded || n.store.IsWithheld() {
		gauges[degradedMetric] = 1
	}
	servedShare, servedBounds := n.measureServedRanges()
	gauges[servedBoundsMetric] = servedBounds
	output <- prometheus.MustNewConstMetric(servedShareMetric, prometheus.GaugeValue, servedShare)
	for description, value := range gauges {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
	}
	output <- prometheus.MustNewConstMetric(cacheLookupsMetric, prometheus.CounterValue, float64(engineMetrics.BlockCache.Hits), "hit")
	output <- prometheus.MustNewConstMetric(cacheLookupsMetric, prometheus.CounterValue, float64(engineMetrics.BlockCache.Misses), "miss")
	for _, database := range n.controller.ListHotDatabases(exportedHotDatabaseCount) {
		output <- prometheus.MustNewConstMetric(hotDatabaseMetric, prometheus.GaugeValue, database.RUPerSecond, database.Name)
	}
}

func (n *node) measureRanges() map[*prometheus.Desc]int64 {
	gauges := map[*prometheus.Desc]int64{
		replicasMetric: 0, logicalBytesMetric: 0, leaderlessMetric: 0, leadersMetric: 0, databasesMetric: 0, underReplicatedMetric: 0,
		degradedMetric: 0, quarantinedMetric: 0,
	}
	for _, status := range n.store.ListRanges(keys.ClusterSpan) {
		gauges[replicasMetric]++
		gauges[logicalBytesMetric] += status.SizeBytes
		if status.IsQuarantined {
			gauges[quarantinedMetric]++
		}
		if status.LeaderNodeID == 0 {
			gauges[leaderlessMetric]++
		}
		if status.LeaderNodeID != n.id {
			continue
		}
		gauges[leadersMetric]++
		gauges[databasesMetric] += status.DatabaseCount
		voterCount := 1
		for _, follower := range status.Followers {
			if member, _ := status.Descriptor.FindReplica(follower.NodeID); follower.IsCaughtUp && !member.IsLearner {
				voterCount++
			}
		}
		if voterCount < n.controller.GetTargetReplicaCount(status.Descriptor) {
			gauges[underReplicatedMetric]++
		}
	}
	return gauges
}

// measureServedRanges needs no knowledge of other ranges, so the cluster's sums also expose ranges whose nodes are all down. A range
// within one database has no share. The checksum covers it, because only the common bound of two led ranges cancels out.
func (n *node) measureServedRanges() (share float64, boundsChecksum int64) {
	hashBound := func(key []byte) int64 {
		if bytes.Equal(key, keys.DatabasesSpan.Start) || bytes.Equal(key, keys.DatabasesSpan.End) {
			return 0
		}
		return int64(crc32.ChecksumIEEE(key))
	}
	for _, status := range n.store.ListRanges(keys.DatabasesSpan) {
		if status.LeaderNodeID == n.id && !status.IsQuarantined && !n.overlapsFence(status.Descriptor.Span) {
			share += keys.GetHashShare(status.Descriptor.Span)
			boundsChecksum += hashBound(status.Descriptor.Span.End) - hashBound(status.Descriptor.Span.Start)
		}
	}
	return share, boundsChecksum
}
