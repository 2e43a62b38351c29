package main

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

type backupStatusCommand struct{ clientFlags }

func (c *backupStatusCommand) Run(ctx context.Context, client *adminapi.Client) error {
	status, err := client.GetBackupStatus(ctx)
	if err != nil {
		return err
	}
	return c.printResult(status, formatBackupStatus(status))
}

func formatBackupStatus(status adminapi.BackupStatus) [][]any {
	restorableThrough := "unknown"
	if status.RestorableThrough != nil {
		restorableThrough = status.RestorableThrough.Format(time.RFC3339Nano)
	}
	rows := [][]any{{"restorable_through", restorableThrough}, {"pending_databases", status.PendingDatabaseCount}, {"unreported_ranges", status.UnreportedRangeCount}}
	if status.OldestDatabase != "" {
		rows = append(rows, []any{"oldest_pending_database", status.OldestDatabase})
	}
	return rows
}
