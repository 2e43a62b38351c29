package kvclient

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// settingsFetchTimeout is about as long as the cached settings take to follow a change by themselves.
const settingsFetchTimeout = time.Second

// maxBacklogWait is the period at which a waiter for the backlog limit repeats its own request.
const maxBacklogWait = time.Minute

// WaitForUpload implements kv.Database.
func (d *database) WaitForUpload(ctx context.Context, version kv.Version) error {
	err := d.call(ctx, d.prefix, &message.Request{Body: &message.AwaitBackup{Version: version, IsRequired: true}}, new(message.Response), nil)
	_, isAnswer := errors.AsType[message.Status](err)
	switch cause := context.Cause(ctx); {
	case err == nil:
	case errors.Is(cause, kv.ErrStatementTimeout):
		// As in PostgreSQL, the timeout does not cover a commit's wait for its durability. Home bounds the wait.
		return d.WaitForUpload(context.WithoutCancel(ctx), version)
	case cause != nil:
		failure := sqlstate.Convert(newUnknownOutcomeError(cause))
		failure.Severity = sqlstate.Convert(cause).Severity
		return failure
	case !isAnswer:
		// If home is unreachable, a forced recovery may follow, and lose the commit.
		return newUnknownOutcomeError(err)
	}
	return nil
}

// backlogWait is the request that all of a database's waiters for the backlog limit share.
type backlogWait struct {
	mutex sync.Mutex
	// current is nil, or ends with that request.
	current context.Context
}

// waitForBacklogLimit follows message.Response.IsOverBacklogLimit. It ignores a failure, which the repeated request then reports.
func (d *database) waitForBacklogLimit(ctx context.Context) error {
	shared := &d.backlogWait
	shared.mutex.Lock()
	if shared.current == nil || shared.current.Err() != nil {
		var finish context.CancelFunc
		shared.current, finish = context.WithCancel(context.Background())
		d.client.runtime.Go(func() {
			defer finish()
			_ = d.call(context.Background(), d.prefix, &message.Request{Body: &message.AwaitBackup{Version: math.MaxInt64}}, new(message.Response), nil)
		})
	}
	waitContext, wake := context.WithCancel(ctx)
	defer wake()
	defer context.AfterFunc(shared.current, wake)()
	shared.mutex.Unlock()
	// A wait for a channel would block the other sessions of an event loop.
	_ = d.client.runtime.Sleep(waitContext, maxBacklogWait)
	return context.Cause(ctx)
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

// getRequiredUpload follows a successful commit at version, and returns zero or the argument of waitForUpload. version is zero without
// writes, so RequireUpload then covers the schema.
func (t *txn) getRequiredUpload(ctx context.Context, version kv.Version) kv.Version {
	if !t.requiresUpload || !t.allowsRequiredUpload(ctx) {
		return 0
	}
	return max(version, t.schemaVersion)
}

func (t *txn) waitForUpload(ctx context.Context, version kv.Version) error {
	if version == 0 {
		return nil
	}
	t.meter.Pause()
	defer t.meter.Resume()
	return t.database.WaitForUpload(ctx, version)
}
