package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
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
	steadyEnd := viralCount + n.getOwnCount(n.options.Steady)
	idleEnd := steadyEnd + n.getOwnCount(n.options.Idle)
	err := n.retry(ctx, func(ctx context.Context) (err error) {
		n.names, err = n.chooseNames(ctx, idleEnd+n.getOwnCount(n.options.Runaways))
		return err
	})
	if err != nil {
		return err
	}
	// The noisy databases are first and last in key order, so isolating one leaves all the others together.
	n.viralNames, n.steadyNames = n.names[:viralCount], n.names[viralCount:steadyEnd]
	n.idleNames, n.runawayNames = n.names[steadyEnd:idleEnd], n.names[idleEnd:]

	viralBudget := makeBudget(max(int64(n.options.ViralRate*viralRUPerOperation), 10_000))
	return n.forEach(ctx, "creating databases", len(n.names), func(ctx context.Context, index int) error {
		// The runaways, which take longest to load, come first.
		index = (index + idleEnd) % len(n.names)
		definition := makeIdleDefinition(n.names[index])
		switch dataset := app.NewDataset(definition.name); {
		case index < viralCount:
			definition.budget, definition.scripts, definition.scriptInterval = viralBudget, dataset.MakeScripts(n.options.ViralUsers), loadInterval
		case index >= idleEnd:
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

// chooseNames returns count names whose databases would all be in one range, in key order. A name's hash determines
// its range, so it asks the cluster about candidates. All generators choose the range of one common name.
func (n *noisy) chooseNames(ctx context.Context, count int) ([]string, error) {
	var locations []adminapi.Location
	for firstNumber := 0; len(locations) < count; firstNumber += adminapi.MaxLocateNameCount {
		if firstNumber > maxCandidateCount {
			return nil, fmt.Errorf("only %d of %d names fall in the range of %q; choose another --prefix", len(locations), firstNumber, n.options.Prefix)
		}
		candidates := []string{n.options.Prefix}
		for number := firstNumber; len(candidates) < adminapi.MaxLocateNameCount; number++ {
			candidates = append(candidates, fmt.Sprintf("%s_%d_%d", n.options.Prefix, n.GeneratorIndex, number))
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
	for chunk := range slices.Chunk(names, adminapi.MaxLocateNameCount) {
		chunkLocations, err := n.cluster.Admin.LocateDatabases(ctx, chunk)
		if err != nil {
			return nil, err
		}
		locations = append(locations, chunkLocations...)
	}
	return slices.DeleteFunc(locations, func(location adminapi.Location) bool { return location.RangeID != locations[0].RangeID }), nil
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
