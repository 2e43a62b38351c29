package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/app"
)

const (
	// maxCandidateCount ends the search for names in a range that covers almost none of the key space.
	maxCandidateCount, maxCandidateBatchSize = 50_000_000, 500_000
	// viralStorageSize replaces the default limit, which 20,000 inserts per second reach within three minutes.
	viralStorageSize = 64 << 30
	// maxRunawayRowSize bounds the stored bytes of one row that a runaway is loaded with.
	maxRunawayRowSize = 128
)

func (n *noisy) createDatabases(ctx context.Context) error {
	viralCount := n.options.getOwnCount(n.options.Viral) * len(n.options.Modes) * len(n.kinds)
	if n.options.ViralDatabase != "" {
		n.viralNames, viralCount = slices.Repeat([]string{n.options.ViralDatabase}, viralCount), 0
	}
	steadyEnd := viralCount + n.options.getOwnCount(n.options.Steady)
	idleEnd := steadyEnd + n.options.getOwnCount(n.options.Idle)
	// The initial splits of a new cluster would separate the test's databases.
	if _, err := n.waitForPlacement(ctx, settleInterval, initialSplitTimeout); err != nil {
		return err
	}
	err := n.retry(ctx, func(ctx context.Context) (err error) {
		n.names, err = n.chooseNames(ctx, idleEnd+n.options.getOwnCount(n.options.Runaways)*len(n.kinds))
		return err
	})
	if err != nil {
		return err
	}
	// The noisy databases are first and last in key order, so isolating one leaves all the others together.
	n.viralNames, n.steadyNames = append(n.viralNames, n.names[:viralCount]...), n.names[viralCount:steadyEnd]
	n.idleNames, n.runawayNames = n.names[steadyEnd:idleEnd], n.names[idleEnd:]

	viralBudget := makeBudget(max(int64(n.options.getHighestRate()*viralRUPerOperation), 10_000))
	return n.forEach(ctx, "creating databases", len(n.names), func(ctx context.Context, index int) error {
		// The runaways, which take longest to load, come first.
		index = (index + idleEnd) % len(n.names)
		definition := makeIdleDefinition(n.names[index])
		switch dataset := app.NewDataset(definition.name); {
		case index < viralCount:
			definition.budget, definition.scripts = viralBudget, append(dataset.MakeScripts(n.options.ViralUsers), app.ViralSchema)
			if rate := n.options.ViralBudget; rate > 0 {
				definition.budget = &adminapi.BudgetUpdate{RUPerSecond: &rate, BurstRU: &rate}
			} else if n.options.DefaultViralBudget {
				definition.budget = &adminapi.BudgetUpdate{StorageBytes: new(int64(viralStorageSize))}
			}
		case index >= idleEnd:
			definition.scripts = n.runaway.Scripts
			definition.budget = &adminapi.BudgetUpdate{}
			if n.options.LargeRunawayBudget {
				*definition.budget = *viralBudget
			}
			if limit := n.kinds[n.getRunawayKindIndex(index-idleEnd)].StorageLimit; limit > 0 {
				definition.budget.StorageBytes = new(limit + int64(n.options.RunawayRows)*maxRunawayRowSize)
			}
		case index < steadyEnd:
			definition.scripts = dataset.MakeScripts(steadyUserCount)
		}
		return n.createDatabase(ctx, definition)
	})
}

// chooseNames returns count names whose databases would all be in one range, in key order. A name's hash determines
// its range, so it asks the cluster about candidates. All generators choose the range of one common name.
func (n *noisy) chooseNames(ctx context.Context, count int) ([]string, error) {
	var locations []adminapi.Location
	for firstNumber, batchSize := 0, adminapi.MaxLocateNameCount; len(locations) < count; batchSize = min(2*batchSize, maxCandidateBatchSize) {
		if firstNumber > maxCandidateCount {
			return nil, fmt.Errorf("only %d of %d names fall in the range of %q; choose another --prefix", len(locations), firstNumber, n.options.Prefix)
		}
		candidates := []string{n.options.Prefix}
		for ; len(candidates) < batchSize; firstNumber++ {
			candidates = append(candidates, fmt.Sprintf("%s_%d_%d", n.options.Prefix, n.options.GeneratorIndex, firstNumber))
		}
		neighbors, err := n.findNeighbors(ctx, candidates)
		if err != nil {
			return nil, err
		}
		locations = append(locations, neighbors[1:]...)
	}
	slices.SortStableFunc(locations[:count], func(left, right adminapi.Location) int { return strings.Compare(left.Key, right.Key) })
	names := make([]string, count)
	for index := range names {
		names[index] = locations[index].Name
	}
	return names, nil
}

// findNeighbors returns the locations of the names that are in the same range as the first. On PostgreSQL, all are.
func (n *noisy) findNeighbors(ctx context.Context, names []string) (locations []adminapi.Location, err error) {
	if n.cluster == nil {
		for _, name := range names {
			locations = append(locations, adminapi.Location{Name: name})
		}
		return locations, nil
	}
	return n.cluster.FindNeighbors(ctx, names)
}

// readPacking returns how many of the test's databases share the range of the first, and the cluster's range count.
func (n *noisy) readPacking(ctx context.Context) (neighborCount, rangeCount int, err error) {
	err = n.retry(ctx, func(ctx context.Context) error {
		status, statusError := n.cluster.Admin.GetStatus(ctx)
		neighbors, err := n.findNeighbors(ctx, n.names)
		neighborCount, rangeCount = len(neighbors), status.RangeCount
		return errors.Join(statusError, err)
	})
	return neighborCount, rangeCount, err
}

// recordPacking reports whether the databases still share a range, which the cluster may have split during the setup.
func (n *noisy) recordPacking(ctx context.Context) (rangeCount int, err error) {
	if n.cluster == nil {
		return 0, nil
	}
	neighborCount, rangeCount, err := n.readPacking(ctx)
	n.recorder.AddNote("at the start, %d of the test's %d databases shared one of %d ranges", neighborCount, len(n.names), rangeCount)
	if neighborCount < len(n.names) {
		n.recorder.AddNote("warning: the range split during the setup; use fewer --idle databases, or raise the cluster's split thresholds")
	}
	return rangeCount, err
}

// waitUntilRepacked reports when, after the traffic's endTime, the splits that it caused have been undone.
func (n *noisy) waitUntilRepacked(ctx context.Context, endTime time.Duration, initialRangeCount int) error {
	for {
		neighborCount, rangeCount, err := n.readPacking(ctx)
		elapsed := n.getElapsed() - endTime
		isRepacked := neighborCount == len(n.names) && rangeCount <= initialRangeCount
		if err != nil || isRepacked || elapsed >= n.options.RepackTimeout {
			n.recorder.AddNote("%.0f s after the traffic, %d of the test's %d databases shared one of %d ranges", elapsed.Seconds(), neighborCount, len(n.names), rangeCount)
			return err
		}
		n.sleepUntil(ctx, n.getElapsed()+time.Second)
	}
}
