package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clock"
)

const copyPollInterval = 250 * time.Millisecond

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
	for _, problem := range status.Problems {
		rows = append(rows, []any{"problem", problem})
	}
	return append(formatBackupStore(status.Store), rows...)
}

func formatBackupStore(store adminapi.BackupStore) [][]any {
	rows := [][]any{{"url", store.URL}, {"restore_window", time.Duration(store.RestoreWindowSeconds) * time.Second}}
	if store.NextURL != "" {
		rows = append(rows, []any{"next_url", store.NextURL})
	}
	for _, url := range store.UnsealedURLs {
		rows = append(rows, []any{"unsealed_url", url})
	}
	return rows
}

type setStoreCommand struct {
	clientFlags
	URL           string        `arg:"" optional:"" env:"-" help:"The new store, in the form of --backup-url. The current one cancels a copy."`
	RestoreWindow time.Duration `env:"-" placeholder:"DURATION" help:"How far back a database can be restored to any time. Default: unchanged."`
	AbandonFormer bool          `env:"-" xor:"method" help:"Copy nothing, as when the former store is lost. Every database is uploaded again, and earlier snapshots and times cannot be restored."`
	Moved         bool          `env:"-" xor:"method" help:"URL is a new name or a copy of the current store. A possible copy gets every database again."`
}

func (c *setStoreCommand) Run(ctx context.Context, client *adminapi.Client) (err error) {
	change := adminapi.BackupStoreChange{URL: c.URL, RestoreWindowSeconds: int64(c.RestoreWindow.Seconds())}
	if c.URL != "" && !strings.Contains(c.URL, "://") {
		if change.URL, err = filepath.Abs(c.URL); err != nil {
			return err
		}
	}
	if c.AbandonFormer {
		change.Method = string(backup.ChangeByAbandoning)
	} else if c.Moved {
		change.Method = string(backup.ChangeByMove)
	}
	store, err := client.SetBackupStore(ctx, change)
	if err == nil && store.NextURL != "" {
		store, err = waitForCopy(ctx, client, store.NextURL)
	}
	if err != nil {
		return err
	}
	return c.printResult(store, formatBackupStore(store))
}

func waitForCopy(ctx context.Context, client *adminapi.Client, url string) (store adminapi.BackupStore, err error) {
	fmt.Fprintf(os.Stderr, "Copying the backup to %s. The copy continues without this command, and \"baltradb backup status\" shows its failures.\n", url)
	for clock.SystemRuntime.Sleep(ctx, copyPollInterval) == nil {
		if store, err = client.GetBackupStore(ctx); err != nil || store.URL == url {
			return store, err
		} else if store.NextURL != url {
			return store, fmt.Errorf("another command has canceled the copy, and the store is %s", store.URL)
		}
	}
	return store, context.Cause(ctx)
}
