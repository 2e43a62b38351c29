package sql

import (
	"context"
	"hash/maphash"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/advisory"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// host is a session as the functions and routines of its running statement see it. It implements builtins.Session
// ddl.Host and plpgsql.Host, whose methods are not part of Session's API.
type host Session

func (h *host) getSession() *Session { return (*Session)(h) }

func (h *host) GetDatabaseName() string { return h.tenant.name }

func (h *host) GetUserName() string { return h.tenant.name }

func (h *host) GetBackendPID() int32 { return int32(h.getSession().GetCancelKey().ProcessID) }

func (h *host) GetClientAddress() string { return h.options.ClientAddress }

func (h *host) GetSetting(name string) (string, bool) { return h.getSession().getSetting(name) }

func (h *host) ListSettingNames() []string { return settings.ListNames() }

func (h *host) SetSetting(name, value string, isLocal bool) (string, error) {
	if err := h.getSession().checkNotBorrowing(); err != nil {
		return "", err
	}
	err := h.getSession().assignSetting(name, value, isLocal)
	value, _ = h.GetSetting(name)
	return value, err
}

func (h *host) Sleep(duration time.Duration) error { return h.getSession().sleep(duration) }

func (h *host) GetStorageSize() (int64, error) {
	var usage kv.Usage
	err := h.getSession().Wait(func(ctx context.Context) (err error) { usage, err = h.tenant.database.GetUsage(ctx); return err })
	return usage.StorageBytes, err
}

func (h *host) LoadPlan(key string, size int, build func() (any, error)) (any, error) {
	return h.getSession().loadPlan(planKey{text: key, signature: routineSignature}, maphash.String(hashSeed, key),
		func() (any, int, error) {
			value, err := build()
			return value, size, err
		})
}

func (h *host) GetPlanOptions() plan.Options { return h.getSession().getPlanOptions() }

func (h *host) ExecuteUtility(node *pg.Node) error {
	if err := h.getSession().checkNotBorrowing(); err != nil {
		return err
	}
	_, err := h.getSession().executeUtility(node)
	return err
}

func (h *host) RecordTables(compiled *exec.Statement) {
	h.getSession().recordTables(compiled.Tables...)
}

func (h *host) Savepoint() any { return h.getSession().makeSavepoint("") }

func (h *host) RollbackTo(target any) {
	s, restored := h.getSession(), target.(savepoint)
	s.restoreSavepoint(restored)
	s.discardPortals(restored.serial)
}

func (h *host) AcquireAdvisoryLock(lock builtins.AdvisoryLock, wait bool) (isGranted bool, err error) {
	s := h.getSession()
	if err := s.checkRepeatable(); err != nil {
		return false, err
	}
	if s.locks == nil {
		s.locks = advisory.NewHolder(s.tenant.database, advisory.DefaultLeaseDuration)
	}
	err = s.Wait(func(ctx context.Context) error {
		// lock_timeout covers the wait for another holder, and not the commit of a free lock's record.
		if isGranted, err = s.locks.Acquire(ctx, lock, false); isGranted || err != nil || !wait {
			return err
		}
		ctx, cancel := s.limitLockWait(ctx)
		defer cancel()
		isGranted, err = s.locks.Acquire(ctx, lock, true)
		return err
	})
	return isGranted, err
}

func (h *host) ReleaseAdvisoryLock(lock builtins.AdvisoryLock) (bool, error) {
	if err := h.getSession().checkRepeatable(); err != nil {
		return false, err
	}
	if h.locks != nil && h.locks.Release(lock) {
		return true, nil
	}
	mode := "ExclusiveLock"
	if lock.IsShared {
		mode = "ShareLock"
	}
	h.getSession().addWarning(sqlstate.Warning, "you don't own a lock of type "+mode)
	return false, nil
}

func (h *host) ReleaseAllAdvisoryLocks() error {
	err := h.getSession().checkRepeatable()
	if err == nil && h.locks != nil {
		h.locks.ReleaseSessionLocks()
	}
	return err
}

// releaseUnusedLocks gives up the advisory locks whose release can no longer be undone by a retry.
func (s *Session) releaseUnusedLocks() {
	if s.locks != nil {
		s.meter.Pause()
		s.locks.DeleteUnused()
		s.meter.Resume()
	}
}
