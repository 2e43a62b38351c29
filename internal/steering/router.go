package steering

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A width rises at once, and falls with this time constant. So a database does not return to its neighbors during a pause of its load.
	widthTimeConstant = 30 * time.Second
	// A pool can open faster than reports arrive. A router therefore gives a database one node for each connectionsPerNode that it has
	// itself routed lately.
	connectionsPerNode, connectionTimeConstant = 16, 2 * time.Second
)

// Router turns reports into Views. The zero value is ready, and it is safe for concurrent use.
type Router struct {
	mutex       sync.Mutex
	widths      decayingCounts[Key]
	connections decayingCounts[Key]
}

// CountConnection records a new connection, and returns the minWidth of View.ChooseNodes for it.
func (r *Router) CountConnection(key Key) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connections == nil {
		r.connections = decayingCounts[Key]{}
	}
	return r.connections.addAmount(key, 1) / connectionsPerNode
}

// BuildView takes the last report of each node of topology, which is nil if the node does not answer, and the time since the last call.
// It also returns the baseline for the nodes' Regulators. The view is nil if no node can take a connection.
func (r *Router) BuildView(topology *Topology, reports []*Report, interval time.Duration) (_ *View, baseline Health) {
	view := &View{topology: topology, weights: make([]float64, len(reports)), addresses: make([][]netip.Addr, len(reports))}
	view.widths = r.updateWidths(reports, interval)
	var healths []Health
	var weights []float64
	isEligible := func(report *Report) bool { return report != nil && !report.IsDraining && len(report.Addresses) > 0 }
	for _, report := range reports {
		if isEligible(report) {
			healths, weights = append(healths, report.Health), append(weights, report.Weight)
		}
	}
	if len(weights) == 0 {
		return nil, Health{}
	}
	// Weights are relative to the median of the positive ones, so the nodes of a cluster that has just started keep their own databases.
	weights = slices.DeleteFunc(weights, func(weight float64) bool { return weight == 0 })
	fullWeight := -findMedian(weights, func(weight float64) float64 { return -weight })
	for index, report := range reports {
		if !isEligible(report) {
			continue
		}
		// If no node is healthy, any of them gives the client the SQLSTATE of the failure.
		view.weights[index], view.addresses[index] = 1, report.Addresses
		if report.Weight < fullWeight {
			view.weights[index] = report.Weight / fullWeight
		}
	}
	return view, findMedianHealth(healths)
}

func (r *Router) updateWidths(reports []*Report, interval time.Duration) map[Key]float64 {
	sums := map[Key]float64{}
	for _, report := range reports {
		if report != nil {
			for _, load := range report.Databases {
				sums[load.Key] += float64(load.Width)
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.widths == nil {
		r.widths = decayingCounts[Key]{}
	}
	r.connections.decayCounts(interval, connectionTimeConstant, 1)
	r.widths.decayCounts(interval, widthTimeConstant, 1)
	for key, width := range sums {
		if width > max(1, r.widths[key]) {
			r.widths.addAmount(key, width-r.widths[key])
		}
	}
	return maps.Clone(r.widths)
}
