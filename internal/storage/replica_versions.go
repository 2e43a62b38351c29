package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

var saveInStoreProcedure = control.Procedure[control.None, control.None]("SaveDiskVersionInStore")

// handleSaveReplicaVersions serves control.SaveReplicaVersionsProcedure. It succeeds once a majority has saved versions that contain
// the leader's log. That meets every other majority, so no set of older disks can serve the range.
func (n *node) handleSaveReplicaVersions(ctx context.Context, key []byte, _ control.None) (control.None, error) {
	status, err := n.controller.FindLedRange(key)
	if err != nil {
		return control.None{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, control.WitnessSaveTimeout)
	defer cancel()
	descriptor := status.Descriptor
	progress, err := n.loadLogProgress(ctx, descriptor.RangeID)
	if err != nil {
		return control.None{}, err
	}
	return control.None{}, runOnMajority(ctx, descriptor, func(ctx context.Context, nodeID kv.NodeID) error {
		return n.saveVoterVersion(ctx, descriptor.RangeID, nodeID, progress.LastIndex)
	})
}

// runOnMajority calls run for all voters concurrently. Once a majority has succeeded, it cancels the other calls and returns nil.
func runOnMajority(ctx context.Context, descriptor *kv.RangeDescriptor, run func(context.Context, kv.NodeID) error) (err error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		nodeID kv.NodeID
		err    error
	}
	results, voterCount := make(chan result, len(descriptor.Replicas)), 0
	for _, voter := range descriptor.Replicas {
		if !voter.IsLearner {
			voterCount++
			running.Go(func() { results <- result{voter.NodeID, run(ctx, voter.NodeID)} })
		}
	}
	hasSucceeded := map[kv.NodeID]bool{}
	for range voterCount {
		next := <-results
		hasSucceeded[next.nodeID] = next.err == nil
		if next.err != nil {
			err = errors.Join(err, fmt.Errorf("node %d: %w", next.nodeID, next.err))
		} else if replica.HasQuorum(descriptor, func(nodeID kv.NodeID) bool { return hasSucceeded[nodeID] }) {
			return nil
		}
	}
	return err
}

// saveVoterVersion makes a node save its disk version in the backup store, once it has synced the log of a led range up to minIndex.
func (n *node) saveVoterVersion(ctx context.Context, rangeID kv.RangeID, nodeID kv.NodeID, minIndex uint64) error {
	for {
		progress, err := n.loadLogProgress(ctx, rangeID)
		if err != nil {
			return err
		} else if progress.DurableIndexes[nodeID] >= minIndex {
			break
		} else if err := clock.SystemRuntime.Sleep(ctx, startPollInterval); err != nil {
			return fmt.Errorf("its log lacks index %d of range %d: %w", minIndex, rangeID, err)
		}
	}
	return control.Retry(ctx, func() error {
		member, isKnown := n.gossip.GetView().FindMember(nodeID)
		if !isKnown {
			return errors.New("its address is unknown")
		}
		_, err := saveInStoreProcedure.CallNode(ctx, n.endpoint, member.Address, nodeID, control.None{})
		return err
	})
}

func (n *node) loadLogProgress(ctx context.Context, rangeID kv.RangeID) (replica.LogProgress, error) {
	progress, err := awaitResult(ctx, func(done func(replica.LogProgress)) { n.store.GetLogProgress(rangeID, done) })
	if err == nil && progress.DurableIndexes == nil {
		err = control.ErrNotLeader
	}
	return progress, err
}

// handleSaveInStore returns once the backup store has a disk version from after the call's arrival. Concurrent calls share one exchange.
func (n *node) handleSaveInStore(ctx context.Context, _ control.None) (control.None, error) {
	asked, arrivalTime := n.storeWitness, time.Now()
	if asked == nil {
		return control.None{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, control.WitnessSaveTimeout)
	defer cancel()
	select {
	case asked.saveSlot <- struct{}{}:
		defer func() { <-asked.saveSlot }()
	case <-ctx.Done():
		return control.None{}, context.Cause(ctx)
	}
	for asked.isExchanging.Swap(true) {
		if err := clock.SystemRuntime.Sleep(ctx, startPollInterval); err != nil {
			return control.None{}, err
		}
	}
	defer asked.isExchanging.Store(false)
	if asked.refreshTime.After(arrivalTime) {
		return control.None{}, nil
	}
	refreshTime := time.Now()
	version, err := awaitResult(ctx, n.store.RefreshDiskVersion)
	if err != nil || version == nil {
		return control.None{}, cmp.Or(err, errOldDisk)
	}
	if err = n.exchangeDiskVersion(ctx, asked, version); err == nil {
		asked.refreshTime = refreshTime
	}
	return control.None{}, err
}
