package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

// minOutageDuration is far above the time between two increments of a database under full load.
const minOutageDuration = 500 * time.Millisecond

// Outage is an interval in which some busy database acknowledged no increment of its counter through any query node.
type Outage struct {
	StartSecond float64 `json:"start_second"`
	// Seconds and Database are those of the database that was unavailable for longest.
	Seconds  float64 `json:"seconds"`
	Database string  `json:"database"`
}

// findOutages returns the outages in order. Of overlapping ones it keeps the longest.
func findOutages(recorded *history.History) (outages []Outage) {
	endsByDatabase, isBusy := map[string][]time.Duration{}, map[string]bool{}
	for _, operation := range recorded.Operations {
		if operation.Scenario == history.Lists {
			isBusy[operation.Database] = true
		}
		if operation.Scenario == history.Counter && operation.Outcome == history.Committed && operation.FindStep(history.Increment) != nil {
			endsByDatabase[operation.Database] = append(endsByDatabase[operation.Database], min(operation.End, recorded.Duration))
		}
	}
	var gaps []Outage
	for _, database := range slices.Sorted(maps.Keys(isBusy)) {
		ends := append(endsByDatabase[database], 0, recorded.Duration)
		slices.Sort(ends)
		for index, end := range ends[1:] {
			if start := ends[index]; end-start >= minOutageDuration {
				gaps = append(gaps, Outage{start.Seconds(), (end - start).Seconds(), database})
			}
		}
	}
	slices.SortStableFunc(gaps, func(a, b Outage) int { return cmp.Compare(a.StartSecond, b.StartSecond) })
	for _, gap := range gaps {
		if last := len(outages) - 1; last < 0 || gap.StartSecond >= outages[last].StartSecond+outages[last].Seconds {
			outages = append(outages, gap)
		} else if gap.Seconds > outages[last].Seconds {
			outages[last] = gap
		}
	}
	return outages
}
