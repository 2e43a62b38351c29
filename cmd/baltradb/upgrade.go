package main

import (
	"context"
	"fmt"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

type upgradeCommands struct {
	Status   upgradeStatusCommand   `cmd:"" help:"Show the versions of the cluster and its nodes."`
	Finalize finalizeUpgradeCommand `cmd:"" help:"Enable the new formats, after which the previous binary no longer starts."`
}

type upgradeStatusCommand struct{ clientFlags }

func (c *upgradeStatusCommand) Run(ctx context.Context, client *adminapi.Client) error {
	return c.printUpgradeStatus(client.GetUpgradeStatus(ctx))
}

type finalizeUpgradeCommand struct{ clientFlags }

func (c *finalizeUpgradeCommand) Run(ctx context.Context, client *adminapi.Client) error {
	return c.printUpgradeStatus(client.FinalizeUpgrade(ctx))
}

func (f outputFlags) printUpgradeStatus(status adminapi.UpgradeStatus, err error) error {
	if err != nil {
		return err
	}
	rows := [][]any{{"ID", "ROLE", "ADDRESS", "LIVE", "RELEASE", "MAX VERSION"}}
	for _, node := range status.Nodes {
		rows = append(rows, []any{node.NodeID, node.Role, node.Address, node.Live, node.Release, node.MaxVersion})
	}
	return f.printResult(status, append(rows, []any{fmt.Sprintf("The cluster runs at version %d. %s", status.ActiveVersion, describeUpgradeStep(status))}))
}

func describeUpgradeStep(status adminapi.UpgradeStatus) string {
	switch {
	case status.ActiveVersion == status.TargetVersion:
		return "No node supports a higher one."
	case len(status.BlockingNodeIDs) > 0 && status.RequiredVersion > status.ActiveVersion:
		return fmt.Sprintf("A finalization was interrupted, so there is no rollback. Repeat `baltradb upgrade finalize` once nodes %v run and support version %d.",
			status.BlockingNodeIDs, status.TargetVersion)
	case len(status.BlockingNodeIDs) > 0:
		return fmt.Sprintf("Nodes %v are down or do not support version %d.", status.BlockingNodeIDs, status.TargetVersion)
	case status.RequiredVersion > status.ActiveVersion:
		return "A finalization was interrupted, so there is no rollback. Repeat `baltradb upgrade finalize`."
	default:
		return fmt.Sprintf("Every node supports version %d. `baltradb upgrade finalize` activates it, after which there is no rollback.", status.TargetVersion)
	}
}
