package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/recovery"
)

const (
	maxConcurrentRestoreCount = 32
	// stateReadAttemptCount is how often a saved state must be unreadable in a store that answers before it is given up.
	stateReadAttemptCount = 3
	// maxCopiedNameLength leaves room for the suffix of makeCopyName in a database name.
	maxCopiedNameLength = 40
)

var errNoSavedState = errors.New("it has several ranges, which may end at different commits, and no backup was restored")

// planRestorer gives each fenced database the newer of its surviving and its saved state. A database of several ranges always gets
// the saved one, since only that is known to be a prefix of its commits. Every method is idempotent while the fence lasts.
type planRestorer struct {
	plan       *recovery.Plan
	store      *backup.Store
	client     *kvclient.Client
	hashKey    []byte
	splitNames []string

	mutex   sync.Mutex
	reports map[string]recovery.DatabaseReport
	// isDeleted is set for the splitNames whose last database has a tombstone.
	isDeleted map[string]bool
}

// restoreDatabases first waits until each recovered range has a leader.
func (n *node) restoreDatabases(ctx context.Context, plan *recovery.Plan) (*recovery.Report, error) {
	hashKey := n.getRecord().Identity.HashKey
	r := &planRestorer{
		plan: plan, store: n.getBackupStore(), hashKey: hashKey, splitNames: plan.ListSplitDatabases(), reports: map[string]recovery.DatabaseReport{},
		isDeleted: map[string]bool{},
		client:    kvclient.New(kvclient.Config{Sender: n.router, HashKey: hashKey, FilterDrops: n.config.FilterDrops, Flags: message.FlagRecovery}),
	}
	for _, step := range plan.Steps {
		if _, err := findLeaderProcedure.CallRange(ctx, n.router, step.Span.Start, control.None{}); err != nil {
			return nil, err
		}
	}
	report := new(recovery.Report)
	if r.store != nil && !plan.SkipsRestore {
		for _, span := range plan.ListFencedSpans() {
			if err := r.restoreSpan(ctx, span); errors.Is(err, backup.ErrIncompleteBackup) {
				report.BackupDefects = append(report.BackupDefects, err.Error())
			} else if err != nil {
				return nil, err
			}
		}
	}
	for _, name := range r.splitNames {
		if _, isReported := r.reports[name]; isReported {
			continue
		} else if err := r.suspendDatabase(ctx, name, errNoSavedState); err != nil {
			return nil, err
		}
		// The bounds inside a deleted database outlast it.
		if r.reports[name].Outcome == recovery.OutcomeLost && (r.isDeleted[name] || plan.GetSurvivingVersion(keys.MakeDatabasePrefix(hashKey, name)) != 0) {
			delete(r.reports, name)
		}
	}
	report.Databases = slices.SortedFunc(maps.Values(r.reports), func(a, b recovery.DatabaseReport) int { return cmp.Compare(a.Name, b.Name) })
	return report, nil
}

// findLeaderProcedure succeeds on a range's leader.
var findLeaderProcedure = control.Procedure[control.None, control.None]("FindLeader")

func (n *node) handleFindLeader(_ context.Context, key []byte, _ control.None) (control.None, error) {
	_, err := n.controller.FindLedRange(key)
	return control.None{}, err
}

func (r *planRestorer) restoreSpan(ctx context.Context, span keys.Span) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRestoreCount)
	err := r.store.VisitSavedDatabases(groupContext, r.hashKey, span, func(saved *backup.SavedDatabase) error {
		if !saved.IsDeleted {
			group.Go(func() error { return r.reconcileDatabase(groupContext, saved) })
		} else if slices.Contains(r.splitNames, saved.Name) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.isDeleted[saved.Name] = true
		}
		return context.Cause(groupContext)
	})
	return cmp.Or(group.Wait(), err)
}

func (r *planRestorer) reconcileDatabase(ctx context.Context, saved *backup.SavedDatabase) error {
	survivingVersion := r.plan.GetSurvivingVersion(keys.MakeDatabasePrefix(r.hashKey, saved.Name))
	isBehind := survivingVersion < max(saved.Version, 1)
	if !isBehind && saved.Err == nil && !slices.Contains(r.splitNames, saved.Name) {
		return nil
	}
	live, err := r.client.GetDatabase(ctx, saved.Name)
	if err != nil && !errors.Is(err, kv.ErrDatabaseNotFound) {
		return err
	}
	isSameDatabase := err == nil && live.Header.GetCreationVersion() == saved.ID
	switch {
	case saved.Err != nil && (err != nil || slices.Contains(r.splitNames, saved.Name)):
		return r.suspendDatabase(ctx, saved.Name, saved.Err)
	case saved.Err != nil, !isBehind && !isSameDatabase:
		return nil
	}
	report := recovery.DatabaseReport{Name: saved.Name, Outcome: recovery.OutcomeRestored, RestorePoint: saved.Time}
	if !isBehind {
		// The home range has the latest passwords and budget.
		saved.Header = live.Header
		if report.CopyName, err = r.copyUnsavedRows(ctx, saved.Name); err != nil {
			return fmt.Errorf("copy the surviving rows of database %q: %w", saved.Name, err)
		}
	}
	if live.Header.Incarnation < r.plan.Version {
		readError, err := r.recreateDatabase(ctx, saved, live.Header.Incarnation)
		if errors.Is(err, kv.ErrDatabaseDeleted) {
			return nil
		} else if err != nil {
			return fmt.Errorf("restore database %q: %w", saved.Name, err)
		} else if readError != nil {
			return r.suspendDatabase(ctx, saved.Name, readError)
		}
	}
	r.addReport(report)
	return saved.RestoreExtentIndex(ctx, r.client)
}

// recreateDatabase replaces replacedIncarnation, which is zero for none. It has no effect and returns readError if the store
// answers, but cannot supply the state.
func (r *planRestorer) recreateDatabase(ctx context.Context, saved *backup.SavedDatabase, replacedIncarnation kv.Version) (readError, err error) {
	span := keys.MakePrefixSpan(keys.MakeDatabasePrefix(r.hashKey, saved.Name))
	for range stateReadAttemptCount {
		create := &message.Create{
			Header: saved.Header, Snapshots: saved.Snapshots, IgnoresDeletedName: true,
			BackupCursor: saved.Version, RecoveryTime: r.plan.GetStepTime(span).UnixMicro(),
		}
		create.Header.CreationVersion, readError = saved.ID, nil
		err = r.client.RecreateDatabase(ctx, saved.Name, replacedIncarnation, create, func(yield func([]kv.Pair, error) bool) {
			saved.ReadState(ctx)(func(pairs []kv.Pair, err error) bool {
				readError = err
				return yield(pairs, err)
			})
		})
		if readError == nil {
			return nil, err
		} else if _, err := r.store.ListRangeRecoveries(ctx); err != nil {
			return nil, err
		}
	}
	return readError, context.Cause(ctx)
}

// copyUnsavedRows keeps the surviving rows of a database in a suspended one, if they have commits that the backup lacks.
func (r *planRestorer) copyUnsavedRows(ctx context.Context, name string) (copyName string, _ error) {
	copyName = r.makeCopyName(name)
	if _, err := r.client.GetDatabase(ctx, copyName); !errors.Is(err, kv.ErrDatabaseNotFound) {
		return copyName, err
	}
	page, err := r.client.OpenChangeLog(name).ReadChanges(ctx, r.plan.Version)
	if err != nil || page.State.PendingVersion == 0 || page.State.PendingVersion >= r.plan.Version {
		return "", err
	}
	header, _, state, err := r.client.ExportDatabase(ctx, name)
	if err == nil {
		create := &message.Create{Header: kv.Header{Verifier: header.Verifier, Budget: header.Budget, IsSuspended: true}}
		_, err = r.client.ImportDatabase(ctx, copyName, create, state)
	}
	return copyName, err
}

func (r *planRestorer) makeCopyName(name string) string {
	suffix := strconv.FormatUint(uint64(r.plan.Version)+uint64(slices.Index(r.splitNames, name)), 36)
	return fmt.Sprintf("%.*s-unsaved-%s", maxCopiedNameLength, name, suffix)
}

// suspendDatabase reports a database without a header as lost.
func (r *planRestorer) suspendDatabase(ctx context.Context, name string, reason error) error {
	report := recovery.DatabaseReport{Name: name, Outcome: recovery.OutcomeSuspended, Reason: reason.Error()}
	if _, err := r.client.UpdateDatabase(ctx, name, kv.DatabaseUpdate{IsSuspended: new(true)}); errors.Is(err, kv.ErrDatabaseNotFound) {
		report.Outcome = recovery.OutcomeLost
	} else if err != nil {
		return err
	}
	r.addReport(report)
	return nil
}

func (r *planRestorer) addReport(report recovery.DatabaseReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reports[report.Name] = report
}
