package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

// drainHintPeriod is the number of progress lines between two hints about a drain that may be unable to finish.
const drainHintPeriod = 30

type statusCommand struct{ clientFlags }

func (c *statusCommand) Run(ctx context.Context, client *adminapi.Client) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return c.printResult(status, tabulateStatus(status))
}

func tabulateStatus(status adminapi.Status) [][]any {
	return [][]any{
		{"DATABASES", "RANGES", "UNDER-REPLICATED", "UNAVAILABLE", "UNAVAILABLE DATABASES", "CORRUPT REPLICAS"},
		{
			status.DatabaseCount, status.RangeCount, status.UnderReplicatedRangeCount, status.UnavailableRangeCount,
			fmt.Sprintf("%.3g%%", 100*status.UnavailableDatabaseShare), status.CorruptReplicaCount,
		},
	}
}

type nodeCommands struct {
	List  listNodesCommand   `cmd:"" help:"List all nodes."`
	Drain drainNodeCommand   `cmd:"" help:"Move all replicas off a storage node."`
	Map   affinityMapCommand `cmd:"" help:"Print the query node of each affinity port, as a map file for HAProxy."`
}

type listNodesCommand struct{ clientFlags }

func (c *listNodesCommand) Run(ctx context.Context, client *adminapi.Client) error {
	nodes, err := client.ListNodes(ctx)
	if err != nil {
		return err
	}
	return c.printResult(adminapi.NodeList{Nodes: nodes}, tabulateNodes(nodes...))
}

type drainNodeCommand struct {
	NodeID uint64 `arg:"" help:"ID of the storage node."`
	Wait   bool   `default:"true" negatable:"" help:"Wait until the node holds no replica."`
	clientFlags
}

func (c *drainNodeCommand) Run(ctx context.Context, client *adminapi.Client) error {
	if err := client.DrainNode(ctx, c.NodeID); err != nil {
		return err
	}
	for pollCount := 1; ; pollCount++ {
		nodes, err := client.ListNodes(ctx)
		if err != nil {
			return err
		}
		// A node is listed while it has a replica. After that, storage nodes that have restarted may not know it.
		node := adminapi.Node{NodeID: c.NodeID, Role: adminapi.StorageRole, Draining: true}
		if index := slices.IndexFunc(nodes, func(node adminapi.Node) bool { return node.NodeID == c.NodeID }); index >= 0 {
			node = nodes[index]
		}
		if node.ReplicaCount == 0 || !c.Wait {
			return c.printResult(node, tabulateNodes(node))
		}
		fmt.Fprintf(os.Stderr, "node %d still holds %d replicas\n", c.NodeID, node.ReplicaCount)
		if pollCount%drainHintPeriod == 0 {
			fmt.Fprintln(os.Stderr, "a replica moves only to a live node that is not draining and has no replica of that range; add one if there is none")
		}
		// The next request reports an interruption.
		time.Sleep(time.Second)
	}
}

func tabulateNodes(nodes ...adminapi.Node) [][]any {
	rows := [][]any{{"ID", "ROLE", "ADDRESS", "FAILURE DOMAIN", "LIVE", "DRAINING", "DEGRADED", "GROUP", "REPLICAS", "LEADERS"}}
	for _, node := range nodes {
		rows = append(rows, []any{
			node.NodeID, node.Role, node.Address, node.FailureDomain, node.Live, node.Draining, node.Degraded, node.ReplicaGroup,
			node.ReplicaCount, node.LeaderCount,
		})
	}
	return rows
}

type rangeCommands struct {
	List    listRangesCommand    `cmd:"" help:"List ranges in key order."`
	Check   checkRangesCommand   `cmd:"" help:"Compare the replicas of every range."`
	Recover recoverRangesCommand `cmd:"" help:"Declare the stopped storage nodes lost, and rebuild every range without a majority."`
}

type listRangesCommand struct {
	Database    string `placeholder:"NAME" help:"List only the ranges that hold this database."`
	Unavailable bool   `help:"List only the ranges that have no leader."`
	clientFlags
}

func (c *listRangesCommand) Run(ctx context.Context, client *adminapi.Client) (err error) {
	var ranges []adminapi.Range
	if c.Database != "" {
		ranges, err = client.ListDatabaseRanges(ctx, c.Database)
	} else {
		ranges, err = adminapi.Collect(client.ListRanges(ctx))
	}
	if err != nil {
		return err
	}
	return c.printRanges(slices.DeleteFunc(ranges, func(listed adminapi.Range) bool { return c.Unavailable && listed.LeaderNodeID != 0 && !listed.Fenced }))
}

func (f outputFlags) printRanges(ranges []adminapi.Range) error {
	rows := [][]any{{"ID", "LEADER", "REPLICAS", "SIZE", "DATABASES"}}
	for _, info := range ranges {
		rows = append(rows, []any{info.RangeID, info.LeaderNodeID, info.ReplicaNodeIDs, formatSize(info.SizeBytes), info.DatabaseCount})
	}
	return f.printResult(adminapi.RangePage{Ranges: ranges}, rows)
}

type checkRangesCommand struct{ clientFlags }

func (c *checkRangesCommand) Run(ctx context.Context, client *adminapi.Client) error {
	report, err := client.CheckConsistency(ctx)
	if err != nil {
		return err
	}
	if len(report.Inconsistencies) == 0 {
		return c.printResult(report, [][]any{{"The replicas of all ranges are identical."}})
	}
	rows := [][]any{{"RANGE", "DIFFERENCE"}}
	for _, inconsistency := range report.Inconsistencies {
		rows = append(rows, []any{inconsistency.RangeID, inconsistency.Detail})
	}
	if err := c.printResult(report, rows); err != nil {
		return err
	}
	return fmt.Errorf("found %d inconsistencies", len(report.Inconsistencies))
}
