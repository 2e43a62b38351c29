package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// This file is a survivor's part in a recovery.Plan: its survey, and its steps.

const sourceVerificationTimeout = control.CallTimeout / 4

// awaitResult returns what start passes to its callback, unless ctx ends first.
func awaitResult[T any](ctx context.Context, start func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	start(func(value T) { results <- value })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

func (n *node) handleSurvey(ctx context.Context, _ control.None) (recovery.NodeSurvey, error) {
	record, store := n.getRecord(), n.getBackupStore()
	state := clusterconfig.RecoveryKey.Get(record.Settings)
	survey := recovery.NodeSurvey{
		VersionClock: max(n.GetVersionClock(), n.estimateVersionClock(), record.LostVersion), AcceptsRanges: n.store.IsServing() && !record.IsDraining,
		HasBackupStore: store != nil, LostNodeIDs: state.LostNodeIDs, FinishedVersion: state.FinishedVersion, Plan: record.RecoveryPlan,
	}
	// handlePrepareRecovery reports a failure, if the plan needs this node.
	earlierRecoveries, _ := n.listEarlierRecoveries(ctx)
	for _, earlier := range earlierRecoveries {
		survey.VersionClock = max(survey.VersionClock, extrapolateVersion(earlier, time.Now()))
	}
	var copies []recovery.Copy
	listError, err := awaitResult(ctx, func(done func(error)) {
		n.store.VisitCopies(func(held recovery.Copy, states replica.CopyStates) {
			held.Version, held.IsSuspended = max(1, mvcc.DecodeMaxVersion(states.Committed)), held.IsSuspended || record.isLost()
			for _, state := range states.Uncommitted {
				held.UncommittedVersions = append(held.UncommittedVersions, mvcc.DecodeMaxVersion(state))
			}
			copies = append(copies, held)
		}, done)
	})
	if err != nil {
		return survey, err
	}
	for _, held := range copies {
		survey.VersionClock = slices.Max(append([]kv.Version{survey.VersionClock}, held.UncommittedVersions...))
		if !n.settings.IsActive(clusterconfig.RecoveryFenceVersion) {
			held.UncommittedVersions, held.IsSalvageable = nil, false
		}
		survey.Copies = append(survey.Copies, held)
	}
	return survey, listError
}

// listEarlierRecoveries includes those whose survivors are lost. It first follows a change of the store that this node has missed.
func (n *node) listEarlierRecoveries(ctx context.Context) ([]backup.RangeRecovery, error) {
	store := n.getBackupStore()
	if store == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout/2)
	defer cancel()
	if err := n.storeCoordinator.DiscoverSetting(ctx); err != nil {
		return nil, err
	}
	return store.ListRangeRecoveries(ctx)
}

func (n *node) handlePrepareRecovery(ctx context.Context, plan *recovery.Plan) (control.None, error) {
	earlierRecoveries, err := n.listEarlierRecoveries(ctx)
	switch {
	case errors.Is(err, backup.ErrSealedStore):
		err = fmt.Errorf("node %d: %w", n.id, err)
	case err != nil:
		err = n.makeStoreError("list the earlier recoveries", err)
	case slices.ContainsFunc(earlierRecoveries, func(earlier backup.RangeRecovery) bool { return earlier.Version >= plan.Version }):
		err = fmt.Errorf("the backup store has a recovery above version %d; repeat the command", plan.Version)
	case plan.Version > mvcc.MaxVersion/2:
		err = fmt.Errorf("the recovery would continue at version %d, above the limit of %d; check the storage nodes' wall clocks", plan.Version, mvcc.MaxVersion/2)
	default:
		if err = n.verifySources(ctx, plan.ListSteps(n.id)); err == nil {
			_, err = n.prepareSteps(ctx, plan.ListSteps(n.id))
		}
	}
	return control.None{}, err
}

// verifySources reads the rows of the copies that steps take for intact, for up to sourceVerificationTimeout. It fails if it finds
// corruption that the next survey will report.
func (n *node) verifySources(ctx context.Context, steps []recovery.Step) error {
	readContext, cancel := context.WithTimeout(ctx, sourceVerificationTimeout)
	defer cancel()
	for _, step := range steps {
		if step.Source.IsCheckpoint {
			readError, err := awaitResult(ctx, func(done func(error)) { n.store.VerifyCheckpoint(readContext, step.Span, done) })
			if err := errors.Join(err, readError); err != nil {
				return fmt.Errorf("node %d cannot read its checkpoint of range %d; repeat the command: %w", n.id, step.Source.RangeID, err)
			}
		} else if step.Source.IsReplica() && n.hasCorruptRow(readContext, step.Span) && (n.store.IsDamaged(step.Span) || !n.store.IsDamaged(keys.ClusterSpan)) {
			return fmt.Errorf("node %d has found a corrupt block in range %d; repeat the command", n.id, step.Source.RangeID)
		}
	}
	return nil
}

// hasCorruptRow also reads the metadata that a recovery and the backup need. It makes the store locate the corruption, and returns
// false once ctx is done.
func (n *node) hasCorruptRow(ctx context.Context, span keys.Span) bool {
	return slices.ContainsFunc([]keys.Space{keys.HeaderSpace, keys.ExtentSpace, keys.DataSpace}, func(space keys.Space) bool {
		return pebble.IsCorruptionError(mvcc.IterateSpace(n.engine.DB, space, span, func(_, _ []byte) (bool, error) { return ctx.Err() == nil, nil }))
	})
}

// prepareSteps has no effect. It returns the databases whose deletion the sources of steps have missed.
func (n *node) prepareSteps(ctx context.Context, steps []recovery.Step) (map[concurrency.DatabaseKey]bool, error) {
	if len(steps) > 0 && !n.store.IsServing() {
		return nil, fmt.Errorf("node %d has the most advanced replica, but its disk may be an old copy; start its peers, or follow the advice in its log", n.id)
	}
	statuses := map[concurrency.DatabaseKey]backup.DeletionStatus{}
	for _, step := range steps {
		found, err := n.findDeletedDatabases(ctx, step.Span)
		if errors.Is(err, backup.ErrUnknownStore) {
			return nil, fmt.Errorf("node %d: %w", n.id, err)
		} else if err != nil {
			return nil, n.makeStoreError("read the tombstones of deleted databases", err)
		}
		maps.Copy(statuses, found)
	}
	return selectOwnDeletions(statuses, n.getRecord().Identity.ClusterID)
}

// handleApplyRecovery is idempotent.
func (n *node) handleApplyRecovery(ctx context.Context, version kv.Version) (none control.None, _ error) {
	plan := n.getRecord().RecoveryPlan
	if plan == nil || plan.Version != version {
		return none, fmt.Errorf("the recovery plan of version %d is not the current one of node %d", version, n.id)
	}
	steps := plan.ListSteps(n.id)
	isDeleted, err := n.prepareSteps(ctx, steps)
	if err != nil {
		return none, err
	}
	for _, step := range steps {
		// A node that has restarted since the survey must locate the corrupt blocks again.
		if step.Source.IsCorrupt && !n.store.IsDamaged(keys.ClusterSpan) && n.hasCorruptRow(ctx, step.Span) {
			return none, fmt.Errorf("node %d is locating a corrupt block in range %d", n.id, step.Source.RangeID)
		} else if err := n.recordStep(ctx, plan, step); err != nil {
			return none, err
		}
	}
	makeCommand := func(span keys.Span, state []byte) (*replica.Command, error) {
		return n.server.MakeRecoveryCommand(concurrency.ForcedRecovery{
			Version: plan.Version, WallTime: plan.GetStepTime(span), IsDeleted: isDeleted, SystemSequenceIDs: []uint32{nodeSequence.ID, rangeSequence.ID},
		}, span, state)
	}
	recoveryError, err := awaitResult(ctx, func(done func(error)) {
		n.store.RecoverSpans(replica.Recovery{Plan: plan, MakeCommand: makeCommand, MeasureSpan: n.server.MeasureSpan}, done)
	})
	return none, errors.Join(err, recoveryError)
}

// recordStep keeps the backup from serving or collecting the commits that step loses.
func (n *node) recordStep(ctx context.Context, plan *recovery.Plan, step recovery.Step) error {
	store := n.getBackupStore()
	if store == nil {
		return nil
	}
	// A corrupt block can only hide a later time, which widens the recorded gap.
	completeUntil, err := n.server.FindLastUploadStart(step.Span)
	if err != nil && !pebble.IsCorruptionError(err) {
		return err
	}
	record := backup.RangeRecovery{Version: plan.Version, Time: plan.GetStepTime(step.Span).UnixMicro(), CompleteUntil: completeUntil}
	if err := store.RecordRangeRecovery(ctx, record); err != nil {
		return n.makeStoreError("record the recovery", err)
	}
	return nil
}

// extrapolateVersion returns the version clock that the node of an earlier recovery would have at wallTime, and at least its version.
func extrapolateVersion(earlier backup.RangeRecovery, wallTime time.Time) kv.Version {
	if time.UnixMicro(earlier.Time).Year() < minWallClockYear {
		return earlier.Version
	}
	return earlier.Version + kv.Version(max(0, wallTime.UnixMicro()-earlier.Time))
}

// getBackupStore returns the cluster's part of the backup store, or nil.
func (n *node) getBackupStore() *backup.Store {
	if n.config.Backup.Store == nil {
		return nil
	}
	return n.config.Backup.Store.SelectCluster(n.getRecord().Identity.ClusterID)
}

func (n *node) makeStoreError(action string, cause error) error {
	return fmt.Errorf("node %d cannot %s; repair its access to the backup store, or, if that store is lost, "+
		"restart all storage nodes with --backup-url none and pass --backup-store-lost, which suspends the recovered databases; then repeat the command: %w", n.id, action, cause)
}
