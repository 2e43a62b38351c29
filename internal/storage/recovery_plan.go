package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
)

// A recovery.Plan takes effect when its coordinator stores it. The coordinator then repeats these idempotent phases, also after a
// restart, until all succeed or a later plan supersedes it:
//
//  1. Every survivor stores the plan, refuses the lost nodes, and fences the affected databases. The backup store records the lost nodes.
//  2. The nodes with steps apply them.
//  3. The coordinator restores databases from the backup, and stores its report.
//  4. The cluster's settings end the fence.

const recoveryRetryDelay = time.Second

// recoveryStatusKey holds the recovery.Status of the last plan whose third phase this node has completed.
var recoveryStatusKey = []byte("brecovery")

func (n *node) startRecovery(ctx context.Context) {
	control.SurveyProcedure.HandleNode(n.mux, n.handleSurvey)
	control.PrepareRecoveryProcedure.HandleNode(n.mux, n.handlePrepareRecovery)
	control.StoreRecoveryProcedure.HandleNode(n.mux, n.handleStoreRecovery)
	control.ApplyRecoveryProcedure.HandleNode(n.mux, n.handleApplyRecovery)
	control.GetRecoveryProcedure.HandleNode(n.mux, n.handleGetRecovery)
	findLeaderProcedure.HandleRange(n.mux, n.handleFindLeader)
	n.background.Go(func() { n.followRecoveryState(ctx) })
	n.background.Go(func() { n.watchForPauses(ctx) })
	n.background.Go(func() { n.watchLostRecord(ctx) })
}

func (n *node) handleStoreRecovery(_ context.Context, plan *recovery.Plan) (control.None, error) {
	var settings clusterconfig.Settings
	if err := n.updateRecord(func(record *nodeRecord) error {
		state := clusterconfig.RecoveryKey.Get(record.Settings)
		if plan.Version < state.Version {
			return fmt.Errorf("node %d knows a recovery plan above version %d", n.id, plan.Version)
		} else if plan.Version > state.FinishedVersion {
			state.Version, state.LostNodeIDs = plan.Version, plan.LostNodeIDs
			record.RecoveryPlan, record.Settings = plan, record.Settings.Merge(state.MakeSettings()).Merge(n.storeCoordinator.MakeDiscoveredChange())
			n.updateFence(record)
		}
		settings = record.Settings
		return nil
	}); err != nil {
		return control.None{}, err
	}
	n.settings.Merge(settings)
	return control.None{}, n.endpoint.ApplySettings(settings)
}

// followRecoveryState retires the lost nodes, ends the fence of a finished plan, and drives the plan that this node coordinates.
func (n *node) followRecoveryState(ctx context.Context) {
	var drivenVersion, recordedVersion kv.Version
	stopDriving := func() {}
	for {
		settings, changed := n.settings.WatchSettings()
		state, plan := clusterconfig.RecoveryKey.Get(settings), n.getRecord().RecoveryPlan
		for _, nodeID := range state.LostNodeIDs {
			n.controller.Retire(nodeID)
		}
		if state.Version != drivenVersion {
			stopDriving()
		}
		var retry <-chan time.Time
		switch {
		case plan != nil && plan.Version <= state.FinishedVersion:
			n.dropPlan(plan.Version)
			retry = time.After(recoveryRetryDelay)
		case state.Version > state.FinishedVersion && (plan == nil || plan.Version < state.Version):
			n.fetchPlan(ctx, state.Version)
			retry = time.After(recoveryRetryDelay)
		case plan == nil:
			// A plan may have ended before the cluster version allowed the record.
			if recordedVersion != state.Version && n.settings.IsActive(clusterconfig.RecoveryFenceVersion) {
				if n.recordLostNodes(ctx, state.Version, state.LostNodeIDs) == nil {
					recordedVersion = state.Version
				} else {
					retry = time.After(time.Minute)
				}
			}
		case plan.CoordinatorID == n.id && plan.Version == state.Version && plan.Version != drivenVersion:
			drivenVersion, stopDriving = plan.Version, n.startDriving(ctx, plan)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
	}
}

// fetchPlan asks the live members for the plan with version, which this node lacks because the survey has missed it.
func (n *node) fetchPlan(ctx context.Context, version kv.Version) {
	ctx, cancel := context.WithTimeout(ctx, settingsPushTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxSettingsPushCount)
	for _, member := range n.gossip.GetView().Members {
		if !member.IsLive || member.NodeID == n.id {
			continue
		}
		group.Go(func() error {
			state, err := control.GetStateProcedure.CallNode(ctx, n.endpoint, member.Address, member.NodeID, control.None{})
			if err == nil && ctx.Err() == nil && state.RecoveryPlan != nil && state.RecoveryPlan.Version >= version {
				cancel()
				_, err = n.handleStoreRecovery(ctx, state.RecoveryPlan)
			}
			return err
		})
	}
	_ = group.Wait() // The caller repeats it.
}

func (n *node) dropPlan(version kv.Version) {
	if err := n.updateRecord(func(record *nodeRecord) error {
		if record.RecoveryPlan.Version == version {
			record.RecoveryPlan = nil
		}
		return nil
	}); err != nil {
		n.logger.Error("cannot delete the finished recovery plan", "error", err)
	}
}

func (n *node) startDriving(ctx context.Context, plan *recovery.Plan) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	n.lastRecoveryError.Store("")
	n.logger.Warn("coordinating a recovery", "version", plan.Version, "lost_node_ids", plan.LostNodeIDs, "step_count", len(plan.Steps))
	n.background.Go(func() {
		for {
			err := n.drivePlan(ctx, plan)
			if err == nil || clock.SystemRuntime.Sleep(ctx, recoveryRetryDelay) != nil {
				return
			}
			n.lastRecoveryError.Store(err.Error())
			n.logger.Warn("repeating a phase of the recovery", "version", plan.Version, "error", err)
		}
	})
	return cancel
}

func (n *node) drivePlan(ctx context.Context, plan *recovery.Plan) error {
	members, _ := n.handleListMembers(ctx, control.None{})
	status, err := n.loadRecoveryStatus()
	if err != nil {
		return err
	}
	// Once the report is stored, a node may have ended its fence, and no restore may be repeated.
	if status.Plan == nil || status.Plan.Version != plan.Version {
		if err := control.CallEachNode(ctx, n.endpoint, members, plan.SurvivorIDs, control.StoreRecoveryProcedure, plan); err != nil {
			return err
		} else if err := n.publishSettings(ctx, n.settings.GetSettings()); err != nil {
			return err
		} else if err := n.recordLostNodes(ctx, plan.Version, plan.LostNodeIDs); err != nil {
			return err
		} else if err := n.checkBackupStores(ctx, members, plan); err != nil {
			return err
		} else if err := control.CallEachNode(ctx, n.endpoint, members, plan.ListActiveNodes(), control.ApplyRecoveryProcedure, plan.Version); err != nil {
			return err
		}
		report, err := n.restoreDatabases(ctx, plan)
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(recovery.Status{Plan: plan, Report: report})
		if err != nil {
			return err
		} else if err := n.engine.SetDurably(recoveryStatusKey, encoded); err != nil {
			return err
		}
	}
	return n.publishSettings(ctx, clusterconfig.RecoveryState{Version: plan.Version, FinishedVersion: plan.Version, LostNodeIDs: plan.LostNodeIDs}.MakeSettings())
}

// checkBackupStores repeats the check of control.Client.StartRecovery, since a node of plan may have restarted with other flags.
func (n *node) checkBackupStores(ctx context.Context, members []control.Node, plan *recovery.Plan) (err error) {
	survey := recovery.Survey{Nodes: map[kv.NodeID]recovery.NodeSurvey{}}
	for _, member := range members {
		if !slices.Contains(plan.ListActiveNodes(), member.NodeID) {
			continue
		} else if survey.Nodes[member.NodeID], err = control.SurveyProcedure.CallNode(ctx, n.endpoint, member.Address, member.NodeID, control.None{}); err != nil {
			return err
		}
	}
	return survey.CheckBackupStores(plan, false)
}

func (n *node) loadRecoveryStatus() (status recovery.Status, _ error) {
	encoded, err := n.engine.Get(recoveryStatusKey)
	if encoded != nil {
		err = errors.Join(err, json.Unmarshal(encoded, &status))
	}
	return status, err
}

func (n *node) handleGetRecovery(context.Context, control.None) (recovery.Status, error) {
	if plan := n.getRecord().RecoveryPlan; plan != nil && plan.CoordinatorID == n.id {
		lastError, _ := n.lastRecoveryError.Load().(string)
		return recovery.Status{Plan: plan, LastError: lastError}, nil
	}
	return n.loadRecoveryStatus()
}
