package steering

import (
	"math"
	"net/netip"
)

const (
	// maxWidth bounds the copies of a database in the nodes' caches.
	maxWidth = 32
	// A connection that its node refuses tries zoneProbeCount nodes of that zone, and then any up to maxProbeCount. With more of the
	// former, the nodes of an overloaded zone pass their load around.
	zoneProbeCount, maxProbeCount = 1, 64
	// NoNode is the index of no node.
	NoNode = -1
)

// View is a router's knowledge at one moment. It is immutable.
//
// A choice is a function of the database and of a seed. A caller that can move a session keeps one random seed for it, and repeats the
// choice between transactions. A change of a weight or a width then moves only the share of the sessions that it must.
type View struct {
	topology *Topology
	// weights and addresses have an element for each node. At least one weight is 1.
	weights   []float64
	addresses [][]netip.Addr
	// widths holds the databases that need more than one node.
	widths map[Key]float64
}

// GetAddresses returns Report.Addresses of a node.
func (v *View) GetAddresses(nodeIndex int) []netip.Addr { return v.addresses[nodeIndex] }

// CountUsableNodes returns the number of nodes with a weight.
func (v *View) CountUsableNodes() (count int) {
	for _, weight := range v.weights {
		if weight > 0 {
			count++
		}
	}
	return count
}

// CountSpreadDatabases returns the number of databases whose reported load needs more than one node.
func (v *View) CountSpreadDatabases() int { return len(v.widths) }

// ChooseNodes returns the node for a connection, and another for the case that it fails. Only the second can be NoNode. The database
// is spread over at least minWidth nodes.
func (v *View) ChooseNodes(key Key, seed uint64, minWidth float64) (first, second int) {
	preferred, width := v.topology.findPreferredIndex(key), min(max(v.widths[key], minWidth), maxWidth)
	// Between the widths 1 and 2, a growing share of the sessions leaves the preferred node.
	if convertToFraction(mixHash(seed, 0)) < width-1 {
		laneCount := min(int(math.Ceil(width)), len(v.weights))
		lane := computeJumpHash(seed, laneCount)
		first = v.findAcceptingNode(v.findLaneNode(key, preferred, lane), seed, NoNode)
		return first, v.findAcceptingNode(v.findLaneNode(key, preferred, (lane+1)%laneCount), seed, first)
	}
	// All sessions of a light database get the same two nodes.
	first = v.findAcceptingNode(preferred, uint64(key), NoNode)
	zone := v.topology.zones[first]
	return first, v.findAcceptingNode(zone.first+(first-zone.first+1)%zone.count, uint64(key), first)
}

// ChooseAnyNodes is ChooseNodes for a connection whose database is unknown.
func (v *View) ChooseAnyNodes(seed uint64) (first, second int) {
	nodeCount := uint64(len(v.weights))
	first = v.findAcceptingNode(int(mixHash(seed, 0)%nodeCount), seed, NoNode)
	return first, v.findAcceptingNode(int(mixHash(seed, 1)%nodeCount), seed, first)
}

// findLaneNode returns a different node for each lane of a heavy database. The preferred node and the two beside it, which serve the
// other databases of its range, come last.
func (v *View) findLaneNode(key Key, preferred, lane int) int {
	nodeCount := len(v.weights)
	if distantCount := nodeCount - 3; lane < distantCount {
		return (preferred + 2 + (int(mixHash(uint64(key), 0)%uint64(distantCount))+lane)%distantCount) % nodeCount
	}
	return (preferred + [...]int{0, 1, nodeCount - 1}[nodeCount-1-lane]) % nodeCount
}

// findAcceptingNode returns candidate if its weight covers seed, and otherwise the first such node of a pseudorandom sequence. It never
// returns excluded.
func (v *View) findAcceptingNode(candidate int, seed uint64, excluded int) int {
	zone, allNodes := v.topology.zones[candidate], indexRange{count: len(v.weights)}
	for probe := range uint64(maxProbeCount) {
		if candidate != excluded && convertToFraction(mixHash(seed, uint64(maxProbeCount+2+candidate))) < v.weights[candidate] {
			return candidate
		}
		if probe == zoneProbeCount {
			zone = allNodes
		}
		candidate = zone.first + int(mixHash(seed, 2+probe)%uint64(zone.count))
	}
	best, bestWeight := NoNode, 0.0
	for offset := range v.weights {
		if index := (candidate + offset) % len(v.weights); index != excluded && v.weights[index] > bestWeight {
			best, bestWeight = index, v.weights[index]
		}
	}
	return best
}

// mixHash returns element index of the SplitMix64 sequence of seed. It is the same in every process.
func mixHash(seed, index uint64) uint64 {
	hash := seed + (index+1)*0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// convertToFraction returns a number from 0 up to, but not including, 1.
func convertToFraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// computeJumpHash returns a number below count, which differs from that for count-1 only if it is count-1 (Lamping and Veach).
func computeJumpHash(seed uint64, count int) (result int) {
	for next, step := 0.0, uint64(0); next < float64(count); step++ {
		result = int(next)
		next = math.Floor(float64(result+1) / (1 - convertToFraction(mixHash(^seed, step))))
	}
	return result
}
