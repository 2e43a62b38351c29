package adminapi

import (
	"context"
	"net/http"
	"time"
)

// BackupStatus describes the backup of the whole cluster.
type BackupStatus struct {
	ClusterID            string      `json:"cluster_id"`
	RestorableThrough    *time.Time  `json:"restorable_through" doc:"The store has every commit that was acknowledged, and every deletion that took effect, by this time. Null while a range is unreported, or the store lacks a whole database or an earlier leader's tombstone."`
	PendingDatabaseCount int         `json:"pending_databases" doc:"Databases with changes that the store lacks."`
	OldestDatabase       string      `json:"oldest_pending_database,omitempty" doc:"The database that determines restorable_through."`
	UnreportedRangeCount int         `json:"unreported_ranges" doc:"Ranges without a leader that answers and has reached the store."`
	Store                BackupStore `json:"store"`
	Problems             []string    `json:"problems,omitempty" doc:"Flags that differ from the setting, and failures of nodes to use the store."`
}

// GetBackupStatus returns the progress of the backup.
func (c *Client) GetBackupStatus(ctx context.Context) (BackupStatus, error) {
	return call[BackupStatus](ctx, c, http.MethodGet, "/v1/backup", nil)
}

// BackupStore is the cluster's backup setting.
type BackupStore struct {
	URL                  string   `json:"url" doc:"Empty if the cluster has no backup."`
	Epoch                uint64   `json:"epoch"`
	RestoreWindowSeconds int64    `json:"restore_window_seconds"`
	NextURL              string   `json:"next_url,omitempty" doc:"The store to which the backup is being copied."`
	UnsealedURLs         []string `json:"unsealed_urls,omitempty" doc:"Former stores that the cluster has not yet reached to seal them."`
}

// BackupStoreChange keeps the current value of an omitted field.
type BackupStoreChange struct {
	URL                  string `json:"url,omitempty" maxLength:"512"`
	RestoreWindowSeconds int64  `json:"restore_window_seconds,omitempty" minimum:"3600" maximum:"3153600000"`
	Method               string `json:"method,omitempty" enum:"copy,abandon,moved" doc:"How the new store gets the backup. Default: copy."`
}

// GetBackupStore returns the current setting.
func (c *Client) GetBackupStore(ctx context.Context) (BackupStore, error) {
	return call[BackupStore](ctx, c, http.MethodGet, "/v1/backup/store", nil)
}

// SetBackupStore returns before a copy has finished.
func (c *Client) SetBackupStore(ctx context.Context, change BackupStoreChange) (BackupStore, error) {
	return call[BackupStore](ctx, c, http.MethodPatch, "/v1/backup/store", change)
}
