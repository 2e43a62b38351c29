package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/clock"
)

const recoveryPollInterval = 500 * time.Millisecond

type recoverRangesCommand struct {
	RangeIDs        []uint64 `arg:"" optional:"" name:"range-id" help:"Fail if one of these ranges has a majority."`
	AcceptDataLoss  bool     `required:"" xor:"mode" help:"Confirm that every storage node that does not run is lost for good, with the commits that only those nodes had."`
	DryRun          bool     `required:"" xor:"mode" help:"Print the plan, and change nothing."`
	SkipRestore     bool     `help:"Restore nothing from the backup. Databases without a surviving replica are lost, and those of several ranges are suspended."`
	BackupStoreLost bool     `help:"Confirm that the cluster's backup store is lost for good, and that the storage nodes run with --backup-url none. Every recovered database is suspended."`
	clientFlags
}

func (c *recoverRangesCommand) Run(ctx context.Context, client *adminapi.Client) error {
	status, err := client.StartRecovery(ctx, adminapi.RecoverRequest{
		AcceptDataLoss: c.AcceptDataLoss, RangeIDs: c.RangeIDs, SkipRestore: c.SkipRestore, BackupStoreLost: c.BackupStoreLost, DryRun: c.DryRun,
	})
	if err != nil {
		return err
	}
	if !c.JSON {
		fmt.Println("Lost nodes:", status.LostNodeIDs)
	}
	if c.DryRun {
		rows := [][]any{{"RANGE", "NODE", "SOURCE RANGE"}}
		for _, step := range status.Steps {
			rows = append(rows, []any{step.RangeID, step.NodeID, step.SourceRangeID})
		}
		return c.printResult(status, rows)
	}
	if status, err = waitForRecovery(ctx, client, status); err != nil {
		return err
	}
	return c.printReport(status)
}

// waitForRecovery prints each new obstacle, and outlasts restarts of nodes as the plan does.
func waitForRecovery(ctx context.Context, client *adminapi.Client, status adminapi.Recovery) (adminapi.Recovery, error) {
	for printedError := ""; !status.Finished; {
		if err := clock.SystemRuntime.Sleep(ctx, recoveryPollInterval); err != nil {
			return status, fmt.Errorf("the recovery continues; repeat the command to wait for it: %w", err)
		}
		if latest, err := client.GetRecovery(ctx); err != nil {
			status.LastError = err.Error()
		} else if latest.Version >= status.Version {
			status = latest
		}
		if status.LastError != "" && status.LastError != printedError {
			printedError = status.LastError
			fmt.Fprintf(os.Stderr, "retrying (repeat the command if another node is lost): %s\n", printedError)
		}
	}
	return status, nil
}

// printReport fails if a database was not restored, or may be missing.
func (c *recoverRangesCommand) printReport(status adminapi.Recovery) (err error) {
	if !c.JSON {
		fmt.Println("Recovered ranges:", len(status.Ranges))
	}
	rows := [][]any{{"RESTORED DATABASE", "RESTORE POINT", "COPY OF UNSAVED ROWS"}}
	for _, database := range status.Databases {
		if database.Reason == "" {
			rows = append(rows, []any{database.Name, database.RestorePoint.Format(time.RFC3339Nano), database.CopyName})
		} else {
			err = errors.Join(err, fmt.Errorf("database %q is %s: %s", database.Name, database.Outcome, database.Reason))
		}
	}
	for _, defect := range status.BackupDefects {
		err = errors.Join(err, errors.New(defect))
	}
	return errors.Join(c.printResult(status, rows), err)
}
