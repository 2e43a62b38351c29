package steering

import (
	"cmp"
	"slices"
)

// bucketCount leaves each of 300 query nodes within 4% of an equal share.
const bucketCount = 1 << 13

// Node is a query node.
type Node struct {
	// Address is where other nodes reach it. Unlike its ID, that outlasts a restart.
	Address string
	Zone    string
}

// Slot is one of the equal parts of the databases' keys.
type Slot struct {
	Cell int
	// Zone is that of the cell's primary.
	Zone string
}

// Topology gives each database a preferred query node, whatever the nodes' health. It is immutable.
type Topology struct {
	// nodes is sorted by zone and address. The zone of a node is empty unless a primary has it too.
	nodes []Node
	// zones holds, for each node, the indexes of its zone's nodes.
	zones []indexRange
	// preferredIndexes holds the node of each bucket.
	preferredIndexes []int
}

type indexRange struct{ first, count int }

// NewTopology needs at least one node. The slots are in key order. Without any, all keys are in one cell.
func NewTopology(nodes []Node, slots []Slot) *Topology {
	if len(slots) == 0 {
		slots = []Slot{{}}
	}
	t := &Topology{nodes: slices.Clone(nodes)}
	hasPrimary := map[string]bool{}
	for _, slot := range slots {
		hasPrimary[slot.Zone] = true
	}
	for index, node := range t.nodes {
		if !hasPrimary[node.Zone] {
			t.nodes[index].Zone = ""
		}
	}
	slices.SortFunc(t.nodes, func(a, b Node) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Address, b.Address)) })
	for first := 0; first < len(t.nodes); first = len(t.zones) {
		count := 1
		for first+count < len(t.nodes) && t.nodes[first+count].Zone == t.nodes[first].Zone {
			count++
		}
		t.zones = append(t.zones, slices.Repeat([]indexRange{{first, count}}, count)...)
	}
	t.preferredIndexes = AssignBuckets(t.nodes, slots, bucketCount)
	return t
}

// ListNodes returns the nodes in the order of their indexes. The caller does not modify the result.
func (t *Topology) ListNodes() []Node { return t.nodes }

func (t *Topology) findPreferredIndex(key Key) int {
	return t.preferredIndexes[uint64(key)*bucketCount>>32]
}

// AssignBuckets divides the keys into bucketCount equal buckets, and returns the index of each one's node. The nodes get equal shares,
// from their own zone as far as it has buckets. A node's buckets are consecutive in the order of cells, so it uses few cells.
func AssignBuckets(nodes []Node, slots []Slot, bucketCount int) []int {
	getSlot := func(bucket int) Slot { return slots[bucket*len(slots)/bucketCount] }
	buckets, nodeIndexes, vacancies := make([]int, bucketCount), make([]int, bucketCount), make([]int, len(nodes))
	for bucket := range buckets {
		buckets[bucket] = bucket
		vacancies[bucket*len(nodes)/bucketCount]++
	}
	slices.SortStableFunc(buckets, func(a, b int) int { return cmp.Compare(getSlot(a).Cell, getSlot(b).Cell) })
	zoneBuckets := map[string][]int{}
	for _, bucket := range buckets {
		nodeIndexes[bucket] = -1
		zoneBuckets[getSlot(bucket).Zone] = append(zoneBuckets[getSlot(bucket).Zone], bucket)
	}
	// fillNode returns the buckets that the node has no room for.
	fillNode := func(nodeIndex int, available []int) []int {
		count := min(vacancies[nodeIndex], len(available))
		for _, bucket := range available[:count] {
			nodeIndexes[bucket] = nodeIndex
		}
		vacancies[nodeIndex] -= count
		return available[count:]
	}
	for nodeIndex, node := range nodes {
		zoneBuckets[node.Zone] = fillNode(nodeIndex, zoneBuckets[node.Zone])
	}
	buckets = slices.DeleteFunc(buckets, func(bucket int) bool { return nodeIndexes[bucket] >= 0 })
	for nodeIndex := range nodes {
		buckets = fillNode(nodeIndex, buckets)
	}
	return nodeIndexes
}
