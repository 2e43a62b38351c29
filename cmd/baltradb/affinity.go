package main

import (
	"context"
	"errors"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

type affinityMapCommand struct{ clientFlags }

func (c *affinityMapCommand) Run(ctx context.Context, client *adminapi.Client) error {
	affinityMap, err := client.GetAffinityMap(ctx)
	if err != nil {
		return err
	} else if affinityMap.FirstPort == 0 && !c.JSON {
		return errors.New("the query node has no --affinity-ports")
	}
	var rows [][]any
	for bucket, nodeIndex := range affinityMap.Buckets {
		rows = append(rows, []any{affinityMap.FirstPort + bucket, affinityMap.QueryNodes[nodeIndex]})
	}
	return c.printResult(affinityMap, rows)
}
