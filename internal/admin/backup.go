package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

func (s *server) registerBackupOperations() {
	register(s.api, route{method: http.MethodGet, path: "/v1/backup", id: "get-backup-status", summary: "Get the progress of the backup"}, s.getBackupStatus)
}

func (s *server) getBackupStatus(ctx context.Context, _ *struct{}) (*body[adminapi.BackupStatus], error) {
	progress, err := s.Control.MeasureBackup(ctx)
	status := adminapi.BackupStatus{
		PendingDatabaseCount: progress.PendingDatabaseCount, OldestDatabase: progress.OldestDatabase, UnreportedRangeCount: progress.UnreportedRangeCount,
	}
	if progress.RestorableTime > 0 {
		status.RestorableThrough = new(time.UnixMicro(progress.RestorableTime).UTC())
	}
	return &body[adminapi.BackupStatus]{status}, err
}
