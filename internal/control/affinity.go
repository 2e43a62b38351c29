package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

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
	return queryNodes, assignBuckets(slotCells, bucketCount, len(queryNodes)), nil
}

// assignBuckets orders the buckets by the cell of their first key, and cuts them into nodeCount equal parts. So there are fewer pairs of
// a cell and a query node than cells and query nodes together.
func assignBuckets(slotCells []int, bucketCount, nodeCount int) []int {
	buckets, nodeIndexes := make([]int, bucketCount), make([]int, bucketCount)
	for bucket := range buckets {
		buckets[bucket] = bucket
	}
	getCell := func(bucket int) int { return slotCells[bucket*len(slotCells)/bucketCount] }
	slices.SortStableFunc(buckets, func(a, b int) int { return cmp.Compare(getCell(a), getCell(b)) })
	for position, bucket := range buckets {
		nodeIndexes[bucket] = position * nodeCount / bucketCount
	}
	return nodeIndexes
}
