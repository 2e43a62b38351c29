package exchange

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/steering"
)

const (
	listingInterval, listingTimeout = time.Second, 3 * time.Second
	// The slots are fetched with every slotListingPeriod-th listing of the nodes.
	slotListingPeriod = 10
	// A node leaves the topology after maxAbsenceCount listings without it. So a restart changes no other node's databases.
	maxAbsenceCount = 60
)

// listing is what storage knows about the query nodes.
type listing struct {
	topology *steering.Topology
	// liveCount is the number of the topology's nodes that were announcing themselves.
	liveCount int
}

// directory follows the topology. While storage does not answer, it keeps the last one.
type directory struct {
	listLiveNodes func(context.Context) ([]steering.Node, error)
	listSlots     func(context.Context) ([]steering.Slot, error)
	logger        *slog.Logger
	// current is nil until a node is listed.
	current atomic.Pointer[listing]

	// Only followTopology uses these fields.
	nodes         map[string]steering.Node
	absenceCounts map[string]int
	slots         []steering.Slot
}

func (d *directory) followTopology(ctx context.Context) {
	d.nodes, d.absenceCounts = map[string]steering.Node{}, map[string]int{}
	for listingCount := 0; ; listingCount++ {
		if err := d.updateListing(ctx, listingCount%slotListingPeriod == 0 || len(d.slots) == 0); err != nil {
			d.logger.Debug("listing the query nodes failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(listingInterval):
		}
	}
}

func (d *directory) updateListing(ctx context.Context, fetchesSlots bool) error {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	liveNodes, err := d.listLiveNodes(ctx)
	// Directories that have just started list no node.
	if err != nil || len(liveNodes) == 0 {
		return err
	}
	previousNodes, previousSlots := maps.Clone(d.nodes), d.slots
	for _, node := range liveNodes {
		d.nodes[node.Address], d.absenceCounts[node.Address] = node, -1
	}
	for address := range d.nodes {
		d.absenceCounts[address]++
		if d.absenceCounts[address] >= maxAbsenceCount {
			delete(d.nodes, address)
			delete(d.absenceCounts, address)
		}
	}
	if fetchesSlots {
		var slots []steering.Slot
		if slots, err = d.listSlots(ctx); len(slots) > 0 {
			d.slots = slots
		}
	}
	next := &listing{liveCount: len(liveNodes)}
	if maps.Equal(d.nodes, previousNodes) && slices.Equal(d.slots, previousSlots) {
		next.topology = d.current.Load().topology
	} else {
		next.topology = steering.NewTopology(slices.Collect(maps.Values(d.nodes)), d.slots)
	}
	d.current.Store(next)
	return err
}
