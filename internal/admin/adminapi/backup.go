package adminapi

import (
	"context"
	"net/http"
	"time"
)

// BackupStatus describes the backup of the whole cluster.
type BackupStatus struct {
	RestorableThrough    *time.Time `json:"restorable_through" doc:"The store has every commit that was acknowledged by this time. Null while a range is unreported, or the store lacks a whole database or a tombstone."`
	PendingDatabaseCount int        `json:"pending_databases" doc:"Databases with changes that the store lacks."`
	OldestDatabase       string     `json:"oldest_pending_database,omitempty" doc:"The database that determines restorable_through."`
	UnreportedRangeCount int        `json:"unreported_ranges" doc:"Ranges without a leader that answers and has reached the store."`
}

// GetBackupStatus returns the progress of the backup.
func (c *Client) GetBackupStatus(ctx context.Context) (BackupStatus, error) {
	return call[BackupStatus](ctx, c, http.MethodGet, "/v1/backup", nil)
}
