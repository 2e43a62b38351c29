package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/steering"
)

// listedContactCount covers the directories, which are the first contact addresses.
const listedContactCount = 3

// ListSlotCellsProcedure returns, for each slot of the node's layout in key order, a number that identifies its cell. The cells of a
// replica group have consecutive numbers.
var ListSlotCellsProcedure = Procedure[None, []int]("ListSlotCells")

// MapBuckets divides the databases' keys into bucketCount equal buckets. It returns the live query nodes, and for each bucket the index
// of the one that its databases should connect to.
func (c *Client) MapBuckets(ctx context.Context, bucketCount int) (queryNodes []Node, nodeIndexes []int, _ error) {
	slotCells, err := callAnyNode(ctx, c, ListSlotCellsProcedure, None{})
	if err != nil {
		return nil, nil, err
	}
	nodes, err := c.ListNodes(ctx)
	queryNodes = slices.DeleteFunc(nodes, func(node Node) bool { return node.Role != RoleQuery || !node.IsLive })
	if len(queryNodes) == 0 || len(slotCells) == 0 {
		return nil, nil, cmp.Or(err, errors.New("the cluster has no layout or lists no query node yet"))
	}
	// The ID of a query node changes with each start.
	slices.SortFunc(queryNodes, func(a, b Node) int { return cmp.Compare(a.Address, b.Address) })
	slots := make([]steering.Slot, len(slotCells))
	for index, cell := range slotCells {
		slots[index].Cell = cell
	}
	return queryNodes, steering.AssignBuckets(make([]steering.Node, len(queryNodes)), slots, bucketCount), nil
}

// ListSlots returns the layout's slots in key order, or none if the cluster has no layout yet.
func (c *Client) ListSlots(ctx context.Context) ([]steering.Slot, error) {
	slotCells, err := callAnyNode(ctx, c, ListSlotCellsProcedure, None{})
	if err != nil {
		return nil, err
	}
	members, err := callAnyNode(ctx, c, ListMembersProcedure, None{})
	if err != nil {
		return nil, err
	}
	zones := map[kv.NodeID]string{}
	for _, member := range members {
		zones[member.NodeID] = member.FailureDomain
	}
	return locateSlots(slotCells, func(slot int) string {
		start := keys.MakeHashBoundary(slot, len(slotCells))
		for _, route := range c.router.ListRoutes(keys.Span{Start: start, End: keys.MakeSuccessor(start)}) {
			return zones[route.LeaderNodeID]
		}
		return ""
	}), nil
}

// locateSlots gives each cell the zone that leads most of its slots, so that one moved leadership changes nothing.
func locateSlots(slotCells []int, findLeaderZone func(slot int) string) []steering.Slot {
	slotCounts, cellZones := map[steering.Slot]int{}, map[int]string{}
	for slot, cell := range slotCells {
		located := steering.Slot{Cell: cell, Zone: findLeaderZone(slot)}
		slotCounts[located]++
		if slotCounts[located] > slotCounts[steering.Slot{Cell: cell, Zone: cellZones[cell]}] {
			cellZones[cell] = located.Zone
		}
	}
	slots := make([]steering.Slot, len(slotCells))
	for slot, cell := range slotCells {
		slots[slot] = steering.Slot{Cell: cell, Zone: cellZones[cell]}
	}
	return slots
}

// ListLiveQueryNodes asks only the directories, which get the announcements. It fails if none answers.
func (c *Client) ListLiveQueryNodes(ctx context.Context) (nodes []Node, err error) {
	addresses := c.router.ListContactAddresses()
	reports, failures := make([]NodeReport, min(len(addresses), listedContactCount)), make([]error, listedContactCount)
	var group sync.WaitGroup
	for index := range reports {
		group.Go(func() {
			reports[index], failures[index] = GetReportProcedure.CallNode(ctx, c.endpoint, addresses[index], 0, None{})
		})
	}
	group.Wait()
	if !slices.Contains(failures[:len(reports)], nil) {
		return nil, errors.Join(failures...)
	}
	isListed := map[string]bool{}
	for _, report := range reports {
		for _, node := range report.Nodes {
			if node.Role == RoleQuery && node.IsLive && !isListed[node.Address] {
				nodes, isListed[node.Address] = append(nodes, node), true
			}
		}
	}
	return nodes, nil
}
