// Package placement decides where ranges begin and end, and which nodes hold and lead them.
//
// A layout divides the nodes into small groups, and assigns each group a share of the keys. Within it, each node plans for
// the ranges that it leads, from the membership view and the loads of a few other nodes, and the target of a move can
// refuse it. The planner is a deterministic function of that state; the Controller gathers the state and executes the
// actions. No guarantee depends on placement being right.
package placement

import (
	"cmp"
	"fmt"
	"time"
)

// Config holds placement's thresholds, which should be the same on every node. A zero field means its default.
type Config struct {
	// MaxRangeBytes and MaxRangeDatabases are the sizes above which a range splits between databases.
	MaxRangeBytes, MaxRangeDatabases int64
	// MaxIsolatedRangeBytes is the size above which a range splits inside a database. Its default is MaxRangeBytes if that is set,
	// and is otherwise limited by the disk.
	MaxIsolatedRangeBytes int64
	// ReplicaCount is the number of voters per range, if there are enough nodes.
	ReplicaCount int
	// RangesPerNode is the least number of ranges per live node. A negative value turns that splitting off.
	RangesPerNode int
	// Interval is the time between two measurements of load.
	Interval time.Duration
	// DeadNodeTimeout is how long a node is down before its replicas are rebuilt elsewhere.
	DeadNodeTimeout time.Duration
	// DegradedNodeTimeout is how long a node is slow, flapping or partly reachable before its replicas move elsewhere.
	DegradedNodeTimeout time.Duration
	// MaxNodeReplicas is the number of replicas from which this node accepts no more. It may differ between nodes.
	MaxNodeReplicas int
	// MergeDelay is how long two ranges are cool and keep their bounds and leaders before they merge.
	MergeDelay time.Duration
	// HotRUPerSecond is the storage work from which a database is isolated on any node. From a quarter of it a database is warm, and
	// is isolated if its node is short of capacity.
	HotRUPerSecond int64
	// PrimaryRUPerSecond is the storage work above which a node gives packed leaderships to the others of its group. A negative value
	// spreads them evenly at any load. That costs CPU time, but a failed node then interrupts fewer databases. See journal/cells.md.
	PrimaryRUPerSecond int64
	// SpareNodeCount is the least number of nodes in a complete group beyond ReplicaCount, which is how many nodes a group can replace
	// by itself. A negative value means none: a node then has the fewest peers, but each repair and each second hot database needs
	// another group. Use it only to compare group sizes; see journal/cells.md.
	SpareNodeCount int

	// diskBytes is the capacity of the node's disk, or zero if that is unknown.
	diskBytes int64
}

// DefaultConfig holds the defaults.
var DefaultConfig = Config{
	MaxRangeBytes: 256 << 20, MaxIsolatedRangeBytes: 128 << 30, MaxRangeDatabases: 8192, ReplicaCount: 3, RangesPerNode: 4,
	Interval: 500 * time.Millisecond, DeadNodeTimeout: 5 * time.Minute, MergeDelay: time.Minute, HotRUPerSecond: 4000,
	DegradedNodeTimeout: 30 * time.Second, MaxNodeReplicas: 8192, PrimaryRUPerSecond: 40_000, SpareNodeCount: 2,
}

const (
	// systemReplicaCount applies to the system range where there are that many failure domains.
	systemReplicaCount = 5
	// mergeFraction is the part of the split thresholds that a merged range may reach.
	mergeFraction = 0.9
)

// Validate returns an error that names a field with an impossible value.
func (c Config) Validate() error {
	for _, field := range []struct {
		name  string
		value int64
	}{
		{"max range bytes", c.MaxRangeBytes}, {"max range databases", c.MaxRangeDatabases},
		{"replica count", int64(c.ReplicaCount)}, {"placement interval", int64(c.Interval)},
		{"dead node timeout", int64(c.DeadNodeTimeout)}, {"merge delay", int64(c.MergeDelay)},
		{"hot RU per second", c.HotRUPerSecond}, {"degraded node timeout", int64(c.DegradedNodeTimeout)},
		{"max node replicas", int64(c.MaxNodeReplicas)}, {"max isolated range bytes", c.MaxIsolatedRangeBytes},
	} {
		if field.value < 0 {
			return fmt.Errorf("%s is %d, expected a positive value", field.name, field.value)
		}
	}
	return nil
}

func (c Config) applyDefaults() Config {
	return Config{
		MaxRangeBytes:     cmp.Or(c.MaxRangeBytes, DefaultConfig.MaxRangeBytes),
		MaxRangeDatabases: cmp.Or(c.MaxRangeDatabases, DefaultConfig.MaxRangeDatabases),
		ReplicaCount:      cmp.Or(c.ReplicaCount, DefaultConfig.ReplicaCount),
		RangesPerNode:     cmp.Or(c.RangesPerNode, DefaultConfig.RangesPerNode),
		Interval:          cmp.Or(c.Interval, DefaultConfig.Interval),
		DeadNodeTimeout:   cmp.Or(c.DeadNodeTimeout, DefaultConfig.DeadNodeTimeout),
		MergeDelay:        cmp.Or(c.MergeDelay, DefaultConfig.MergeDelay),
		HotRUPerSecond:    cmp.Or(c.HotRUPerSecond, DefaultConfig.HotRUPerSecond),

		DegradedNodeTimeout: cmp.Or(c.DegradedNodeTimeout, DefaultConfig.DegradedNodeTimeout),
		MaxNodeReplicas:     cmp.Or(c.MaxNodeReplicas, DefaultConfig.MaxNodeReplicas),
		PrimaryRUPerSecond:  cmp.Or(c.PrimaryRUPerSecond, DefaultConfig.PrimaryRUPerSecond),
		SpareNodeCount:      cmp.Or(c.SpareNodeCount, DefaultConfig.SpareNodeCount),

		MaxIsolatedRangeBytes: cmp.Or(c.MaxIsolatedRangeBytes, c.MaxRangeBytes,
			min(DefaultConfig.MaxIsolatedRangeBytes, max(DefaultConfig.MaxRangeBytes, c.getDiskShare(rangeDiskDivisor)))),
		diskBytes: c.diskBytes,
	}
}

func (c Config) getGroupSize() int { return c.ReplicaCount + max(0, c.SpareNodeCount) }
