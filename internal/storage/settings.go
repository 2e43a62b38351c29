package storage

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	settingsCheckInterval = time.Second
	// settingsPushTimeout bounds the delay of a change by the nodes that do not answer.
	settingsPushTimeout  = 2 * time.Second
	maxSettingsPushCount = 64
)

// settingsKey is in the system database.
var settingsKey = append(keys.AppendIndexID(nil, keys.FirstUserIndexID+3), 0)

// nodeSettings is the node's copy of the cluster's settings. It implements membership.SettingsHolder.
type nodeSettings struct {
	// Cache is never ahead of the node's durable record.
	*clusterconfig.Cache
	gossiped chan clusterconfig.Settings
	// hasFailedCommit means that the system range may hold a change that no node has received.
	hasFailedCommit atomic.Bool
}

func (s *nodeSettings) ObserveSettings(settings clusterconfig.Settings) {
	if !s.GetSettings().Covers(settings) {
		select {
		case s.gossiped <- settings:
		default:
		}
	}
}

// loadSettings fails if the data directory requires a newer binary.
func (n *node) loadSettings() error {
	stored := n.getRecord().Settings
	n.settings = &nodeSettings{Cache: clusterconfig.NewCache(stored), gossiped: make(chan clusterconfig.Settings, 1)}
	return n.endpoint.ApplySettings(stored)
}

func (n *node) startSettings(ctx context.Context) {
	control.MergeSettingsProcedure.HandleNode(n.mux, func(_ context.Context, settings clusterconfig.Settings) (control.None, error) {
		return control.None{}, n.mergeSettings(settings)
	})
	control.CommitSettingsProcedure.HandleRange(n.mux, n.handleCommitSettings)
	n.background.Go(func() { n.followSettings(ctx) })
}

func (n *node) mergeSettings(received clusterconfig.Settings) error {
	if n.settings.GetSettings().Covers(received) {
		return nil
	}
	if err := n.endpoint.ApplySettings(received); err != nil {
		return err
	}
	if err := n.updateRecord(func(record *nodeRecord) error {
		record.Settings = record.Settings.Merge(received)
		n.updateFence(record)
		return nil
	}); err != nil {
		return err
	}
	n.settings.Merge(received)
	return nil
}

// followSettings stores what gossip brings. A new leader of the system range also publishes what its predecessor has committed.
func (n *node) followSettings(ctx context.Context) {
	for publishedTerm := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case received := <-n.settings.gossiped:
			if err := n.mergeSettings(received); err != nil {
				n.logger.Warn("cannot adopt the cluster's settings", "error", err)
			}
		case <-clock.AfterAligned(settingsCheckInterval):
		}
		for _, status := range n.store.ListRanges(keys.MakePrefixSpan(keys.SystemPrefix)) {
			if status.LeaderNodeID == n.id && (n.settings.hasFailedCommit.Swap(false) || status.Term != publishedTerm) {
				publishedTerm = status.Term
				_, _ = n.handleCommitSettings(ctx, keys.SystemPrefix, nil) // A failure sets hasFailedCommit.
			}
		}
	}
}

// handleCommitSettings makes its caller retry after any failure.
func (n *node) handleCommitSettings(ctx context.Context, key []byte, change clusterconfig.Settings) (clusterconfig.Settings, error) {
	if _, err := n.controller.FindLedRange(key); err != nil {
		return nil, err
	}
	known := n.settings.GetSettings()
	committed, err := n.commitSettings(ctx, change)
	if err == nil && !known.Covers(committed) {
		err = n.publishSettings(ctx, committed)
	}
	if err != nil {
		n.settings.hasFailedCommit.Store(true)
		return nil, errors.Join(control.ErrNotLeader, err)
	}
	return committed, nil
}

// commitSettings also stores this node's copy, which is newer in a new cluster and after a recovery of the system range.
func (n *node) commitSettings(ctx context.Context, change clusterconfig.Settings) (clusterconfig.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, control.CallTimeout)
	defer cancel()
	txn := n.allocator.begin()
	defer txn.Rollback()
	var stored clusterconfig.Settings
	results, err := txn.Read(ctx, []kv.Read{{Start: settingsKey}}, kv.ReadOptions{})
	if err == nil && len(results[0].Pairs) > 0 {
		err = json.Unmarshal(results[0].Pairs[0].Value, &stored)
	}
	if err != nil {
		return nil, err
	}
	next := stored.Merge(n.settings.GetSettings())
	for name, entry := range change {
		if entry.Revision > next[name].Revision {
			next[name] = entry
		}
	}
	if stored.Covers(next) {
		return next, nil
	}
	encoded, err := json.Marshal(next)
	if err == nil {
		err = txn.Put(settingsKey, encoded)
	}
	if err == nil {
		_, err = txn.Commit(ctx)
	}
	return next, err
}

// publishSettings stores settings on this node, and offers them to the live ones. It does not need the system range.
func (n *node) publishSettings(ctx context.Context, settings clusterconfig.Settings) error {
	ctx, cancel := context.WithTimeout(ctx, settingsPushTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxSettingsPushCount)
	group.Go(func() error { return n.mergeSettings(settings) })
	for _, member := range n.gossip.GetView().Members {
		if member.IsLive && member.NodeID != n.id {
			group.Go(func() error {
				_, _ = control.MergeSettingsProcedure.CallNode(ctx, n.endpoint, member.Address, member.NodeID, settings) // Gossip repeats it.
				return nil
			})
		}
	}
	return group.Wait()
}
