package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/backup"
)

func (s *server) registerBackupOperations() {
	register(s.api, route{method: http.MethodGet, path: "/v1/backup", id: "get-backup-status", summary: "Get the progress of the backup"}, s.getBackupStatus)
	register(s.api, route{method: http.MethodGet, path: "/v1/backup/store", id: "get-backup-store", summary: "Get the backup store and the restore window"}, s.getBackupStore)
	register(s.api, route{method: http.MethodPatch, path: "/v1/backup/store", id: "set-backup-store", summary: "Change the backup store or the restore window"}, s.setBackupStore)
}

func (s *server) getBackupStatus(ctx context.Context, _ *struct{}) (*body[adminapi.BackupStatus], error) {
	problems := errors.Join(s.BackupStore.CheckFlags(), s.Control.CheckBackupStore(ctx, nil))
	progress, err := s.Control.MeasureBackup(ctx)
	status := adminapi.BackupStatus{
		PendingDatabaseCount: progress.PendingDatabaseCount, OldestDatabase: progress.OldestDatabase, UnreportedRangeCount: progress.UnreportedRangeCount,
	}
	status.ClusterID, status.Store = s.Control.GetIdentity().ClusterID, convertBackupSetting(s.BackupStore.GetSetting())
	if problems != nil {
		status.Problems = strings.Split(problems.Error(), "\n")
	}
	if progress.RestorableTime > 0 {
		status.RestorableThrough = new(time.UnixMicro(progress.RestorableTime).UTC())
	}
	return &body[adminapi.BackupStatus]{status}, err
}

func convertBackupSetting(setting backup.Setting) adminapi.BackupStore {
	return adminapi.BackupStore{
		URL: setting.URL, Epoch: setting.Epoch, RestoreWindowSeconds: int64(setting.Window.Seconds()), NextURL: setting.NextURL, UnsealedURLs: setting.UnsealedURLs,
	}
}

func (s *server) getBackupStore(ctx context.Context, _ *struct{}) (*body[adminapi.BackupStore], error) {
	setting, err := s.BackupStore.FetchSetting(ctx)
	return &body[adminapi.BackupStore]{convertBackupSetting(setting)}, err
}

func (s *server) setBackupStore(ctx context.Context, input *body[adminapi.BackupStoreChange]) (*body[adminapi.BackupStore], error) {
	request := input.Body
	if request.URL != "" && !strings.HasPrefix(request.URL, "s3://") && !filepath.IsAbs(strings.TrimPrefix(request.URL, "file://")) {
		return nil, huma.Error400BadRequest("url is " + request.URL + ", expected an s3:// URL or an absolute path")
	}
	err := s.BackupStore.ChangeStore(ctx, backup.StoreChange{
		URL: request.URL, Window: time.Duration(request.RestoreWindowSeconds) * time.Second, Method: cmp.Or(backup.ChangeMethod(request.Method), backup.ChangeByCopy),
		CheckNodes: func(ctx context.Context, next backup.Setting) error {
			return s.Control.CheckBackupStore(ctx, backup.SettingKey.MakeChange(nil, next))
		},
	})
	if errors.Is(err, backup.ErrRefusedChange) {
		return nil, huma.Error409Conflict(err.Error())
	}
	return &body[adminapi.BackupStore]{convertBackupSetting(s.BackupStore.GetSetting())}, err
}
