package command

import (
	"context"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// host is a session as the functions and routines of its running statement see it. It implements builtins.Session
// and plpgsql.Host, whose methods are not part of Executor's API.
type host Executor

func (h *host) GetDatabaseName() string { return h.database.Name }

func (h *host) GetUserName() string {
	h.environment.RecordRoleRead()
	return h.environment.GetRoleNames().GetName(h.environment.Access.RoleOID)
}

func (h *host) GetBackendPID() int32 { return h.connection.GetBackendPID() }

func (h *host) GetClientAddress() string { return h.connection.GetClientAddress() }

func (h *host) GetSetting(name string) (string, bool) {
	(*Executor)(h).recordSettingRead(name)
	return (*Executor)(h).getSetting(name)
}

// recordSettingRead adds a setting to Environment.SessionReads. Beyond the limits, any change of the settings counts.
func (e *Executor) recordSettingRead(name string) {
	const maxReadCount, maxNameSize = 16, 128
	switch reads := e.environment.SessionReads; {
	case reads == nil || reads[name] != nil:
	case len(reads) >= maxReadCount || len(name) > maxNameSize:
		reads[e] = func() any { return e.Runner.Session.GetSettings() }
	default:
		retainedName := strings.Clone(name)
		reads[retainedName] = func() any {
			value, isDefined := e.getSetting(retainedName)
			return [2]any{value, isDefined}
		}
	}
}

func (h *host) ListSettingNames() []string { return settings.ListNames() }

func (h *host) GetResetSetting(name string) string {
	text, _ := h.resetSettings.Get(name)
	return text
}

func (h *host) GetSessionSetting(name string) string {
	text, _ := h.Runner.Session.GetSessionSettings().Get(name)
	return text
}

func (h *host) SetSetting(name, value string, isLocal bool) (string, error) {
	err := (*Executor)(h).assignSetting(name, value, isLocal)
	value, _ = h.GetSetting(name)
	return value, err
}

func (h *host) Sleep(duration time.Duration) error { return (*Executor)(h).Sleep(duration) }

// Sleep waits without metering the time. It returns early, with an error, if the statement is canceled.
func (e *Executor) Sleep(duration time.Duration) error {
	return e.Runner.Wait(func(ctx context.Context) error {
		select {
		case <-time.After(duration):
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
}

func (h *host) GetStorageSize() (int64, error) {
	var usage kv.Usage
	err := h.Runner.Wait(func(ctx context.Context) (err error) { usage, err = h.database.Storage.GetUsage(ctx); return err })
	return usage.StorageBytes, err
}

func (h *host) LoadPlan(key string, size int, build func(entry any) (any, error)) (any, error) {
	h.Runner.RecordRoutineCall()
	h.environment.RecordPathRead()
	return h.Compiler.LoadRoutine(key, size, build)
}

func (h *host) GrowPlan(entry any, size int) { h.Compiler.GrowRoutine(entry, size) }

func (h *host) GetPlanOptions() plan.Options { return h.Compiler.GetPlanOptions() }

func (h *host) ExecuteUtility(node *pg.Node, arguments exec.Arguments) (tag string, err error) {
	if err := h.PaceTransaction(); err != nil {
		return "", err
	} else if err := h.Runner.RecordEffect(transaction.EffectSession); err != nil {
		return "", err
	}
	return (*Executor)(h).executeUtility(node, arguments)
}

// routineSavepoint is the start of a block with an EXCEPTION clause.
type routineSavepoint struct {
	checkpoint transaction.Checkpoint
	catalog    *catalog.Catalog
}

func (h *host) Savepoint() (savepoint any, memorySize int) {
	return &routineSavepoint{h.Runner.MakeCheckpoint(), h.environment.Catalog}, h.Runner.Session.GetSettingsSize()
}

func (h *host) ReleaseSavepoint(released any) {
	h.Runner.CommitSubtransaction(&released.(*routineSavepoint).checkpoint)
}

func (h *host) RollbackTo(target any, cause error) error {
	savepoint := target.(*routineSavepoint)
	err := h.Runner.RollBackTo(&savepoint.checkpoint, cause)
	if h.environment.IsChangingSchema {
		// The runner does not know the unfinished catalog of the statement that has called the routine.
		h.environment.Catalog = savepoint.catalog
	}
	return err
}

func (h *host) CheckAccessMode(command string, compiled *exec.Statement) error {
	return (*Executor)(h).checkAccessMode(command, compiled)
}

func (h *host) IsInBlock() bool { return h.Runner.IsInAnyBlock() }

func (h *host) EndTransaction(isCommit, isChained bool, loopCursorNames []string) error {
	if err := h.PaceTransaction(); err != nil {
		return err
	}
	// In a block the call fails, and the cursors of earlier statements must stay as they are.
	if !h.IsInBlock() {
		if err := (*Executor)(h).detachRoutineCursors(loopCursorNames); err != nil {
			return err
		}
	}
	return h.Runner.EndRoutineTransaction(isCommit, isChained)
}

func (h *host) LockTables(statement *exec.Statement) error {
	return h.Runner.LockRoutineTables(statement)
}

func (h *host) PaceTransaction() error { return h.environment.Meter.PaceRoutine() }

func (h *host) AcquireAdvisoryLock(lock builtins.AdvisoryLock, wait bool) (bool, error) {
	return h.Runner.AdvisoryLocks.Acquire(lock, wait, (*Executor)(h).makeDeadlockCheck())
}

func (h *host) ReleaseAdvisoryLock(lock builtins.AdvisoryLock) (bool, error) {
	isReleased, err := h.Runner.AdvisoryLocks.Release(lock)
	if !isReleased && err == nil {
		mode := "ExclusiveLock"
		if lock.IsShared {
			mode = "ShareLock"
		}
		(*Executor)(h).addWarning(sqlstate.Warning, "you don't own a lock of type "+mode)
	}
	return isReleased, err
}

func (h *host) ReleaseAllAdvisoryLocks() error { return h.Runner.AdvisoryLocks.ReleaseAll() }
