package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kv/rolepassword"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/recovery"
)

const (
	maxConcurrentRestoreCount = 32
	// stateReadAttemptCount is how often a saved state must be unreadable in a store that answers before it is given up.
	stateReadAttemptCount = 3
)

var (
	errNoSavedState = errors.New("it has several ranges, which may end at different commits, and no backup was restored")
	errCorruptRows  = errors.New("a corrupt block of its only copy may have held some of its rows, and no backup was restored")
	errNoTombstones = errors.New("without a backup store, it may have been deleted, or have outdated passwords")
	errNoCopy       = errors.New("no intact copy of it survives, and no backup was restored")
)

// planRestorer gives each fenced database the newer of its surviving and its saved state. A database of several ranges or with a corrupt
// block always gets the saved one, since only that is known to be a prefix of its commits. Every method is idempotent while the fence lasts.
type planRestorer struct {
	plan     *recovery.Plan
	store    *backup.Store
	client   *kvclient.Client
	settings *clusterconfig.Cache
	hashKey  []byte
	// decodeRoleName is Config.DecodeRoleName.
	decodeRoleName rolepassword.NameDecoder
	// splitNames and corruptNames are sorted.
	splitNames, corruptNames []string

	mutex   sync.Mutex
	reports map[string]recovery.DatabaseReport
	defects []string
	// isDeleted is set for the names whose last database has a tombstone.
	isDeleted map[string]bool
}

// restoreDatabases first waits until each recovered range has a leader.
func (n *node) restoreDatabases(ctx context.Context, plan *recovery.Plan) (*recovery.Report, error) {
	hashKey := n.getRecord().Identity.HashKey
	r := &planRestorer{
		plan: plan, store: n.getBackupStore(), hashKey: hashKey, splitNames: plan.ListSplitDatabases(), reports: map[string]recovery.DatabaseReport{},
		isDeleted: map[string]bool{}, settings: n.settings.Cache, decodeRoleName: n.config.DecodeRoleName,
		client: kvclient.New(kvclient.Config{Sender: n.router, HashKey: hashKey, FilterDrops: n.config.FilterDrops, Flags: message.FlagRecovery}),
	}
	for _, step := range plan.Steps {
		if _, err := findLeaderProcedure.CallRange(ctx, n.router, step.Span.Start, control.None{}); err != nil {
			return nil, err
		}
	}
	if err := r.listCorruptNames(ctx); err != nil {
		return nil, err
	} else if r.store == nil || plan.SkipsRestore {
		r.reportKeysWithoutCopy(ctx)
		r.repairExtentIndexes(ctx)
	} else {
		for _, span := range plan.ListFencedSpans() {
			if err := r.restoreSpan(ctx, span); errors.Is(err, backup.ErrIncompleteBackup) {
				r.addDefect(err.Error())
			} else if err != nil {
				return nil, err
			}
		}
	}
	for _, name := range slices.Concat(r.corruptNames, r.splitNames) {
		if _, isReported := r.reports[name]; isReported {
			continue
		} else if err := r.suspendDatabase(ctx, name, r.findInconsistency(name)); err != nil {
			return nil, err
		}
		// The bounds inside a deleted database outlast it.
		if r.reports[name].Outcome == recovery.OutcomeLost && (r.isDeleted[name] || plan.GetSurvivingVersion(keys.MakeDatabasePrefix(hashKey, name)) != 0) {
			delete(r.reports, name)
		}
	}
	if r.store == nil {
		if err := r.suspendRecoveredDatabases(ctx); err != nil {
			return nil, err
		}
	}
	return &recovery.Report{
		Databases:     slices.SortedFunc(maps.Values(r.reports), func(a, b recovery.DatabaseReport) int { return cmp.Compare(a.Name, b.Name) }),
		BackupDefects: r.defects,
	}, nil
}

// findLeaderProcedure succeeds on a range's leader.
var findLeaderProcedure = control.Procedure[control.None, control.None]("FindLeader")

func (n *node) handleFindLeader(_ context.Context, key []byte, _ control.None) (control.None, error) {
	_, err := n.controller.FindLedRange(key)
	return control.None{}, err
}

func (r *planRestorer) listCorruptNames(ctx context.Context) error {
	for _, step := range r.plan.ListAllSteps() {
		if !step.Source.IsCorrupt {
			continue
		}
		names, err := r.client.ListDatabaseNames(ctx, step.Span.Intersect(keys.DatabasesSpan))
		if err != nil {
			return err
		}
		// An earlier attempt may have created a copy in the span.
		r.corruptNames = append(r.corruptNames, slices.DeleteFunc(names, r.isCopyName)...)
	}
	slices.Sort(r.corruptNames)
	return nil
}

// suspendRecoveredDatabases leaves it to the operator to tell which databases were deleted, since only the lost replicas recorded that.
func (r *planRestorer) suspendRecoveredDatabases(ctx context.Context) error {
	var names []string
	for _, step := range r.plan.ListAllSteps() {
		stepNames, err := r.client.ListDatabaseNames(ctx, step.Span.Intersect(keys.DatabasesSpan))
		if err != nil {
			return err
		}
		names = append(names, slices.DeleteFunc(stepNames, func(name string) bool { return r.findInconsistency(name) != nil })...)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRestoreCount)
	for _, name := range names {
		group.Go(func() error { return r.suspendDatabase(groupContext, name, errNoTombstones) })
	}
	return group.Wait()
}

// findInconsistency returns the reason for which a database's surviving rows may be no prefix of its commits, or nil.
func (r *planRestorer) findInconsistency(name string) error {
	if _, isCorrupt := slices.BinarySearch(r.corruptNames, name); isCorrupt {
		return errCorruptRows
	} else if _, isSplit := slices.BinarySearch(r.splitNames, name); isSplit {
		return errNoSavedState
	}
	return nil
}

// reportKeysWithoutCopy serves a plan that restores nothing. Only a step's bounds and the backup name the databases that it gives up.
func (r *planRestorer) reportKeysWithoutCopy(ctx context.Context) {
	// The plan may skip the restore because the store does not answer.
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout)
	defer cancel()
	for _, step := range r.plan.ListAllSteps() {
		span := step.Span.Intersect(keys.DatabasesSpan)
		if step.Source.RangeID != 0 || span.IsEmpty() || keys.IsInsideDatabase(span.Start) && keys.GetEnclosingDatabase(span) != nil {
			continue
		}
		reportLoss := func(name string) {
			if !r.isDeleted[name] {
				r.addReport(recovery.DatabaseReport{Name: name, Outcome: recovery.OutcomeLost, Reason: errNoCopy.Error()})
			}
		}
		if r.store != nil {
			_ = r.store.VisitSavedDatabases(ctx, r.hashKey, span, func(saved *backup.SavedDatabase) error {
				r.isDeleted[saved.Name] = saved.IsDeleted
				if span.Contains(keys.MakeDatabasePrefix(r.hashKey, saved.Name)) {
					reportLoss(saved.Name)
				}
				return nil
			})
		}
		if prefix := keys.GetEnclosingDatabase(span); prefix != nil {
			reportLoss(keys.GetDatabaseName(prefix))
		} else {
			r.addDefect(fmt.Sprintf("every database with a key from %x to %x is lost: %v", span.Start, span.End, errNoCopy))
		}
	}
}

// repairExtentIndexes serves a plan that restores nothing. It ignores errors, since the reason may be a store that does not answer.
func (r *planRestorer) repairExtentIndexes(ctx context.Context) {
	if r.store == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentRestoreCount)
	for _, span := range r.plan.ListFencedSpans() {
		_ = r.store.VisitSavedDatabases(ctx, r.hashKey, span, func(saved *backup.SavedDatabase) error {
			group.Go(func() error { return saved.RepairExtentIndex(ctx, r.client) })
			return context.Cause(ctx)
		})
	}
	_ = group.Wait()
}

func (r *planRestorer) restoreSpan(ctx context.Context, span keys.Span) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRestoreCount)
	err := r.store.VisitSavedDatabases(groupContext, r.hashKey, span, func(saved *backup.SavedDatabase) error {
		if !saved.IsDeleted {
			group.Go(func() error { return r.reconcileDatabase(groupContext, saved) })
		} else if r.findInconsistency(saved.Name) != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.isDeleted[saved.Name] = true
		}
		return context.Cause(groupContext)
	})
	return cmp.Or(group.Wait(), err)
}

func (r *planRestorer) reconcileDatabase(ctx context.Context, saved *backup.SavedDatabase) error {
	isBehind, isInconsistent := r.plan.LacksVersion(keys.MakeDatabasePrefix(r.hashKey, saved.Name), saved.Version), r.findInconsistency(saved.Name) != nil
	if !isBehind && saved.Err == nil && !isInconsistent {
		return saved.RepairExtentIndex(ctx, r.client)
	}
	live, err := r.client.GetDatabase(ctx, saved.Name)
	if err != nil && !errors.Is(err, kv.ErrDatabaseNotFound) {
		return err
	}
	isSameDatabase := err == nil && live.Header.GetCreationVersion() == saved.ID
	// A database without a saved version shows that the survivor has missed the deletion of its predecessor, even if that has no tombstone.
	hasMissedCreation := saved.Version == 0 && !isSameDatabase && r.plan.LacksVersion(keys.MakeDatabasePrefix(r.hashKey, saved.Name), saved.ID)
	switch {
	case saved.Err != nil && (err != nil || isInconsistent || isBehind || hasMissedCreation):
		return r.suspendDatabase(ctx, saved.Name, saved.Err)
	case saved.Err != nil, !isBehind && !isSameDatabase:
		return nil
	}
	hasUnsavedRestore := saved.Header.Incarnation != live.Header.Incarnation
	report := recovery.DatabaseReport{Name: saved.Name, Outcome: recovery.OutcomeRestored, RestorePoint: saved.Time}
	if report.CopyName, err = r.copyUnsavedRows(ctx, saved, live.Header, isBehind); err != nil {
		return fmt.Errorf("copy the surviving rows of database %q: %w", saved.Name, err)
	} else if !isBehind {
		// The home range has the latest passwords and budget.
		saved.Header = live.Header
	}
	if live.Header.Incarnation < r.plan.Version {
		adjustState := func(state kv.State) kv.State { return state }
		// Only a database with unsaved changes has a copy. A corrupt block may hide a snapshot or a password.
		if !isBehind && report.CopyName != "" && !errors.Is(r.findInconsistency(saved.Name), errCorruptRows) {
			if adjustState, err = r.applySurvivingRevocations(ctx, saved, hasUnsavedRestore); err != nil {
				return fmt.Errorf("read the surviving snapshots and passwords of database %q: %w", saved.Name, err)
			}
		}
		readError, err := r.recreateDatabase(ctx, saved, live.Header.Incarnation, adjustState)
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

// applySurvivingRevocations requires a home range that is as new as saved. It removes the snapshots that home has deleted from saved,
// and adjustState gives a state home's passwords of roles. It adds no snapshot, since the state of an unsaved one is lost.
func (r *planRestorer) applySurvivingRevocations(
	ctx context.Context, saved *backup.SavedDatabase, hasUnsavedRestore bool,
) (adjustState func(kv.State) kv.State, _ error) {
	_, snapshots, listError := r.client.ListSnapshots(ctx, saved.Name)
	_, _, survivingState, err := r.client.ExportDatabase(ctx, saved.Name)
	if err := errors.Join(listError, err); err != nil {
		return nil, err
	}
	isListed := map[kv.Version]bool{}
	for _, snapshot := range snapshots {
		isListed[snapshot.Version] = true
	}
	saved.Snapshots = slices.DeleteFunc(saved.Snapshots, func(snapshot kv.Snapshot) bool { return !isListed[snapshot.Version] })
	if hasUnsavedRestore {
		// That restore has reset the counter of OIDs, so only a name identifies a role, as in the restore itself.
		passwords, err := rolepassword.ReadFromState(survivingState)
		return func(state kv.State) kv.State { return rolepassword.ReplaceInState(state, slices.Clone(passwords)) }, err
	}
	verifiers, err := rolepassword.ReadByRole(survivingState, r.decodeRoleName)
	return func(state kv.State) kv.State { return verifiers.ReplaceInState(state, r.decodeRoleName) }, err
}

// recreateDatabase replaces replacedIncarnation, which is zero for none. It has the results of loadSavedState.
func (r *planRestorer) recreateDatabase(
	ctx context.Context, saved *backup.SavedDatabase, replacedIncarnation kv.Version, adjustState func(kv.State) kv.State,
) (readError, err error) {
	return r.loadSavedState(ctx, saved, func(state kv.State) error {
		create := r.makeCreate(saved.Name, saved.Header, saved.Snapshots, saved.Version)
		create.Header.CreationVersion = saved.ID
		return r.client.RecreateDatabase(ctx, saved.Name, replacedIncarnation, create, adjustState(state))
	})
}

// loadSavedState returns readError if the store answers, but cannot supply the state. load must then have had no effect.
func (r *planRestorer) loadSavedState(ctx context.Context, saved *backup.SavedDatabase, load func(kv.State) error) (readError, err error) {
	for range stateReadAttemptCount {
		readError = nil
		err = load(recordError(saved.ReadState(ctx), &readError))
		if readError == nil {
			return nil, err
		} else if _, err := r.store.ListRangeRecoveries(ctx); err != nil {
			return nil, err
		}
	}
	return readError, context.Cause(ctx)
}

func (r *planRestorer) makeCreate(name string, header kv.Header, snapshots []kv.Snapshot, backupCursor kv.Version) *message.Create {
	return &message.Create{
		Header: header, Snapshots: snapshots, IgnoresDeletedName: true, BackupCursor: backupCursor,
		RecoveryTime: r.plan.GetStepTime(keys.MakePrefixSpan(keys.MakeDatabasePrefix(r.hashKey, name))).UnixMicro(),
	}
}

// suspendDatabase reports a database without a header as lost. If only other ranges have lost commits, home does not know it. The gap
// then ends the open transactions, which an unsuspension would let continue, and starts a base image without those commits.
func (r *planRestorer) suspendDatabase(ctx context.Context, name string, reason error) error {
	report := recovery.DatabaseReport{Name: name, Outcome: recovery.OutcomeSuspended, Reason: reason.Error()}
	header, err := r.client.UpdateDatabase(ctx, name, kv.DatabaseUpdate{IsSuspended: new(true)})
	if err == nil {
		err = r.client.OpenChangeLog(name).MarkGap(ctx)
	}
	if err == nil {
		err = r.reloadSeparatedIncarnation(ctx, name, header.Incarnation)
	}
	if errors.Is(err, kv.ErrDatabaseNotFound) {
		report.Outcome = recovery.OutcomeLost
	} else if err != nil {
		return err
	}
	r.addReport(report)
	return nil
}

// reloadSeparatedIncarnation copies an incarnation that starts outside the home range to a new one, since only a recovery can read
// it there. A header names such an incarnation if its survivor has missed a restore.
func (r *planRestorer) reloadSeparatedIncarnation(ctx context.Context, name string, incarnation kv.Version) error {
	isSeparated := slices.ContainsFunc(r.listRecoveredHomes(name), func(home keys.Span) bool { return !home.Contains(r.makeDataPrefix(name, incarnation)) })
	if !isSeparated || !r.settings.IsActive(clusterconfig.RecoveryFenceVersion) {
		return nil
	}
	page, pageError := r.client.OpenChangeLog(name).ReadChanges(ctx, r.plan.Version)
	_, snapshots, listError := r.client.ListSnapshots(ctx, name)
	header, _, state, err := r.client.ExportDatabase(ctx, name)
	if err := errors.Join(pageError, listError, err); err != nil {
		return err
	}
	header.CreationVersion = header.GetCreationVersion()
	return r.client.RecreateDatabase(ctx, name, incarnation, r.makeCreate(name, header, snapshots, page.State.Cursor), state)
}

// listRecoveredHomes returns the spans of the steps that have a database's header.
func (r *planRestorer) listRecoveredHomes(name string) (spans []keys.Span) {
	prefix := keys.MakeDatabasePrefix(r.hashKey, name)
	for _, step := range r.plan.ListAllSteps() {
		if step.Span.Contains(prefix) {
			spans = append(spans, step.Span)
		}
	}
	return spans
}

func (r *planRestorer) makeDataPrefix(name string, incarnation kv.Version) []byte {
	return keys.AppendIncarnation(keys.MakeDatabasePrefix(r.hashKey, name), uint64(incarnation))
}

func (r *planRestorer) addDefect(defect string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.defects = append(r.defects, defect)
}

func (r *planRestorer) addReport(report recovery.DatabaseReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reports[report.Name] = report
}
