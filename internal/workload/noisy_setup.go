package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/workload/app"
)

const (
	// maxCandidateCount ends the search for names in a range that covers almost none of the key space.
	maxCandidateCount = 50_000_000
	// loadInterval paces the loading of large databases below the rate at which a cluster isolates them.
	loadInterval = 500 * time.Millisecond
)

func (n *noisy) createDatabases(ctx context.Context) error {
	viralCount := n.getOwnCount(n.options.Viral) * len(n.options.Modes)
	runawayEnd := viralCount + n.getOwnCount(n.options.Runaways)
	steadyEnd := runawayEnd + n.getOwnCount(n.options.Steady)
	err := n.retry(ctx, func(ctx context.Context) (err error) {
		n.names, err = n.chooseNames(ctx, steadyEnd+n.getOwnCount(n.options.Idle))
		return err
	})
	if err != nil {
		return err
	}
	n.viralNames, n.runawayNames = n.names[:viralCount], n.names[viralCount:runawayEnd]
	n.steadyNames, n.idleNames = n.names[runawayEnd:steadyEnd], n.names[steadyEnd:]

	viralBudget := makeBudget(max(int64(n.options.ViralRate*viralRUPerOperation), 10_000))
	return n.forEach(ctx, "creating databases", len(n.names), func(ctx context.Context, index int) error {
		definition := makeIdleDefinition(n.names[index])
		switch dataset := app.NewDataset(definition.name); {
		case index < viralCount:
			definition.budget, definition.scripts, definition.scriptInterval = viralBudget, dataset.MakeScripts(n.options.ViralUsers), loadInterval
		case index < runawayEnd:
			definition.scripts, definition.scriptInterval = n.runaway.Scripts, loadInterval
			if n.options.LargeRunawayBudget {
				definition.budget = viralBudget
			}
		case index < steadyEnd:
			definition.scripts = dataset.MakeScripts(steadyUserCount)
		}
		return n.createDatabase(ctx, definition)
	})
}

// chooseNames returns count names whose databases would all be in one range. A name's hash determines its range, so
// it asks the cluster about candidates. All generators choose the range of one common name.
func (n *noisy) chooseNames(ctx context.Context, count int) ([]string, error) {
	var names []string
	for firstNumber := 0; len(names) < count; firstNumber += adminapi.MaxLocateNameCount {
		if firstNumber > maxCandidateCount {
			return nil, fmt.Errorf("only %d of %d names fall in the range of %q; choose another --prefix", len(names), firstNumber, n.options.Prefix)
		}
		candidates := []string{n.options.Prefix}
		for number := firstNumber; len(candidates) < adminapi.MaxLocateNameCount; number++ {
			candidates = append(candidates, fmt.Sprintf("%s_%d_%d", n.options.Prefix, n.GeneratorIndex, number))
		}
		neighbors, err := n.findNeighbors(ctx, candidates)
		if err != nil {
			return nil, err
		}
		names = append(names, neighbors[1:]...)
	}
	return names[:count], nil
}

// findNeighbors returns the names that are in the same range as the first.
func (n *noisy) findNeighbors(ctx context.Context, names []string) ([]string, error) {
	if n.cluster == nil {
		return names, nil
	}
	var rangeIDs []uint64
	for chunk := range slices.Chunk(names, adminapi.MaxLocateNameCount) {
		chunkRangeIDs, err := n.cluster.Admin.LocateDatabases(ctx, chunk)
		if err != nil {
			return nil, err
		}
		rangeIDs = append(rangeIDs, chunkRangeIDs...)
	}
	var neighbors []string
	for index, rangeID := range rangeIDs {
		if rangeID == rangeIDs[0] {
			neighbors = append(neighbors, names[index])
		}
	}
	return neighbors, nil
}

// notePacking reports whether the databases still share a range, which the cluster may have split during the setup.
func (n *noisy) notePacking(ctx context.Context) error {
	if n.cluster == nil {
		return nil
	}
	return n.retry(ctx, func(ctx context.Context) error {
		neighbors, err := n.findNeighbors(ctx, n.names)
		if err != nil {
			return err
		}
		n.recorder.AddNote("at the start, %d of the test's %d databases shared one range", len(neighbors), len(n.names))
		if len(neighbors) < len(n.names) {
			n.recorder.AddNote("warning: the range split during the setup; use fewer --idle databases, or raise the cluster's split thresholds")
		}
		return nil
	})
}
