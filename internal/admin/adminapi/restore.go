package adminapi

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// SnapshotRequest is the optional body of a snapshot's creation.
type SnapshotRequest struct {
	Label string `json:"label,omitempty" doc:"Up to 256 bytes."`
}

// Snapshot names a past state of a database.
type Snapshot struct {
	ID        string    `json:"id"`
	Label     string    `json:"label"`
	CreatedAt time.Time `json:"created_at"`
}

// SnapshotList holds a database's snapshots, oldest first.
type SnapshotList struct {
	Snapshots []Snapshot `json:"snapshots" nullable:"false"`
}

// RestorePoint selects a past state by one of its fields.
type RestorePoint struct {
	SnapshotID *string    `json:"snapshot_id,omitempty"`
	Timestamp  *time.Time `json:"timestamp,omitempty" doc:"RFC 3339, within the restore window."`
}

// Source is the content of a new database. Without a RestorePoint, it is the current state.
type Source struct {
	Database string `json:"database"`
	RestorePoint
}

// RestoredDatabase is the result of a restore.
type RestoredDatabase struct {
	Name             string   `json:"name"`
	ReplacedSnapshot Snapshot `json:"replaced_snapshot" doc:"The last state before the restore. Restoring it undoes the restore."`
}

// CloneDatabase creates a database as a copy of source, or an empty one if source is nil.
func (c *Client) CloneDatabase(ctx context.Context, name string, settings DatabaseSettings, source *Source) (CreatedDatabase, error) {
	return c.SendCreateRequest(ctx, CreateDatabaseRequest{Name: name, DatabaseSettings: settings, Source: source})
}

// SendCreateRequest creates the database that request describes.
func (c *Client) SendCreateRequest(ctx context.Context, request CreateDatabaseRequest) (CreatedDatabase, error) {
	return call[CreatedDatabase](ctx, c, http.MethodPost, "/v1/databases", request)
}

// CreateSnapshot records a database's current state.
func (c *Client) CreateSnapshot(ctx context.Context, name, label string) (Snapshot, error) {
	return call[Snapshot](ctx, c, http.MethodPost, makeDatabasePath(name)+"/snapshots", SnapshotRequest{label})
}

// ListSnapshots returns a database's snapshots.
func (c *Client) ListSnapshots(ctx context.Context, name string) (SnapshotList, error) {
	return call[SnapshotList](ctx, c, http.MethodGet, makeDatabasePath(name)+"/snapshots", nil)
}

// DeleteSnapshot deletes a snapshot.
func (c *Client) DeleteSnapshot(ctx context.Context, name, id string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, makeDatabasePath(name)+"/snapshots/"+url.PathEscape(id), nil)
	return err
}

// RestoreDatabase replaces a database's schema and rows by those at point.
func (c *Client) RestoreDatabase(ctx context.Context, name string, point RestorePoint) (RestoredDatabase, error) {
	return call[RestoredDatabase](ctx, c, http.MethodPost, makeDatabasePath(name)+"/restore", point)
}
