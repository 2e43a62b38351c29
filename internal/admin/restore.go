package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/tenant"
)

// copyTimeout bounds a request that copies a whole database, or checks every object of its backup.
const copyTimeout = time.Hour

type createSnapshotInput struct {
	Name string `path:"name"`
	Body *adminapi.SnapshotRequest
}

type snapshotInput struct {
	Name string `path:"name"`
	ID   string `path:"id"`
}

type restoreInput struct {
	Name string `path:"name"`
	Body adminapi.RestorePoint
}

func (s *server) registerRestoreOperations() {
	const snapshotsPath = databasePath + "/snapshots"
	register(s.api, route{method: http.MethodPost, path: snapshotsPath, id: "create-snapshot",
		summary: "Record a database's current state", status: http.StatusCreated, timeout: copyTimeout}, s.createSnapshot)
	register(s.api, route{method: http.MethodGet, path: snapshotsPath, id: "list-snapshots",
		summary: "List a database's snapshots"}, s.listSnapshots)
	register(s.api, route{method: http.MethodDelete, path: snapshotsPath + "/{id}", id: "delete-snapshot",
		summary: "Delete a snapshot"}, s.deleteSnapshot)
	register(s.api, route{method: http.MethodPost, path: databasePath + "/restore", id: "restore-database",
		summary: "Restore a database to a snapshot or a timestamp", timeout: copyTimeout}, s.restoreDatabase)
}

func convertSnapshot(snapshot kv.Snapshot) adminapi.Snapshot {
	return adminapi.Snapshot{ID: snapshot.FormatID(), Label: snapshot.Label, CreatedAt: time.UnixMicro(snapshot.CreatedAt).UTC()}
}

func (s *server) createSnapshot(ctx context.Context, input *createSnapshotInput) (*body[adminapi.Snapshot], error) {
	var label string
	if input.Body != nil {
		label = input.Body.Label
	}
	snapshot, err := s.Tenants.CreateSnapshot(ctx, input.Name, label)
	return &body[adminapi.Snapshot]{convertSnapshot(snapshot)}, err
}

func (s *server) listSnapshots(ctx context.Context, input *nameInput) (*body[adminapi.SnapshotList], error) {
	_, snapshots, err := s.Tenants.ListSnapshots(ctx, input.Name)
	return &body[adminapi.SnapshotList]{adminapi.SnapshotList{Snapshots: convertAll(snapshots, convertSnapshot)}}, err
}

func (s *server) deleteSnapshot(ctx context.Context, input *snapshotInput) (*struct{}, error) {
	return nil, s.Tenants.DeleteSnapshot(ctx, input.Name, input.ID)
}

func (s *server) restoreDatabase(ctx context.Context, input *restoreInput) (*body[adminapi.RestoredDatabase], error) {
	replaced, err := s.Tenants.RestoreDatabase(ctx, input.Name, tenant.RestorePoint(input.Body))
	// A restore has taken effect even if the upload of replaced has failed.
	if replaced.Incarnation != 0 {
		// Pools then replace their idle connections. A busy session gets its error in reply to a statement.
		s.EndSessions(input.Name, replaced.Incarnation, kv.NewRestoredError(), time.Second)
	}
	if err != nil {
		return nil, err
	}
	return &body[adminapi.RestoredDatabase]{adminapi.RestoredDatabase{Name: input.Name, ReplacedSnapshot: convertSnapshot(replaced)}}, nil
}
