package kvclient

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// settingsFetchTimeout is about as long as the cached settings take to follow a change by themselves.
const settingsFetchTimeout = time.Second

// WaitForUpload implements kv.Database.
func (d *database) WaitForUpload(ctx context.Context, upload kv.PendingUpload) error {
	if upload.Version == 0 {
		return nil
	}
	err := d.call(ctx, d.prefix, &message.Request{Body: new(message.AwaitBackup(upload))}, new(message.Response), nil)
	cause := context.Cause(ctx)
	if err != nil && upload.IsRequired && errors.Is(cause, kv.ErrStatementTimeout) {
		// As in PostgreSQL, the timeout does not cover a commit's wait for its durability. Home bounds the wait.
		return d.WaitForUpload(context.WithoutCancel(ctx), upload)
	} else if err != nil && cause != nil && (upload.IsRequired || sqlstate.HasCode(cause, sqlstate.AdminShutdown)) {
		failure := sqlstate.Convert(newUnknownOutcomeError(cause))
		failure.Severity = sqlstate.Convert(cause).Severity
		return failure
	} else if _, isAnswer := errors.AsType[message.Status](err); upload.IsRequired && err != nil && !isAnswer {
		// If home is unreachable, a forced recovery may follow, and lose the commit.
		return newUnknownOutcomeError(err)
	}
	return nil
}

// RequireUpload implements kv.Txn.
func (t *txn) RequireUpload() { t.requiresUpload = true }

// allowsRequiredUpload fetches the settings, since the cached ones can lack a finalization that has returned.
func (t *txn) allowsRequiredUpload(ctx context.Context) bool {
	config := &t.database.client.config
	if !config.Settings.IsActive(clusterconfig.RequiredUploadVersion) && config.FetchSettings != nil {
		t.meter.Pause()
		defer t.meter.Resume()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settingsFetchTimeout)
		defer cancel()
		_, _ = config.FetchSettings(ctx) // An unavailable system range must fail no commit.
	}
	return config.Settings.IsActive(clusterconfig.RequiredUploadVersion)
}

// takePendingUpload follows a successful commit at version. That is zero without writes, so RequireUpload then covers the schema.
func (t *txn) takePendingUpload(ctx context.Context, version kv.Version) kv.PendingUpload {
	upload := kv.PendingUpload{Version: t.uploadVersion}
	t.uploadVersion = 0
	if t.requiresUpload && t.allowsRequiredUpload(ctx) {
		return kv.PendingUpload{Version: max(upload.Version, version, t.schemaVersion), IsRequired: true}
	}
	return upload
}

func (t *txn) waitForUpload(ctx context.Context, upload kv.PendingUpload) error {
	if upload.Version == 0 {
		return nil
	} else if deferred := t.locks.options.DeferredUpload; deferred != nil {
		*deferred = upload
		return nil
	}
	t.meter.Pause()
	defer t.meter.Resume()
	return t.database.WaitForUpload(ctx, upload)
}

// waitForHeaderUpload follows an operator's change of a database at version.
func (c *Client) waitForHeaderUpload(ctx context.Context, name string, incarnation, version kv.Version) error {
	return c.OpenChangeLog(name).openIncarnation(incarnation).WaitForUpload(ctx, kv.PendingUpload{Version: version})
}
