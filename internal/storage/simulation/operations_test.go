package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// rangeOperation starts an operation on the leader of a range.
type rangeOperation func(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error))

// findLeader returns the node that leads the range of key in the highest term, or nil.
func (c *cluster) findLeader(key []byte) (leader *node, status replica.RangeStatus) {
	for _, n := range c.listRunningNodes() {
		statuses := n.store.ListRanges(keys.Span{Start: key, End: keys.MakeSuccessor(key)})
		if len(statuses) == 0 || statuses[0].LeaderNodeID != n.id {
			continue
		}
		found := statuses[0]
		if leader == nil || found.Descriptor.Generation > status.Descriptor.Generation ||
			found.Descriptor.Generation == status.Descriptor.Generation && found.Term > status.Term {
			leader, status = n, found
		}
	}
	return leader, status
}

func (c *cluster) waitForLeader(key []byte) (leader *node, status replica.RangeStatus) {
	c.t.Helper()
	c.waitUntil(settleTimeout, "the range has a leader", func() bool {
		leader, status = c.findLeader(key)
		return leader != nil
	})
	return leader, status
}

// completeOperation repeats an operation on the range of key until it succeeds.
func (c *cluster) completeOperation(key []byte, operation rangeOperation) {
	c.t.Helper()
	for deadline := c.now + settleTimeout; ; c.runFor(50 * time.Millisecond) {
		err := c.tryOperation(key, operation)
		if err == nil {
			return
		}
		require.Less(c.t, c.now, deadline, "the operation fails with: %v\n%s", err, c.describeRanges())
	}
}

func (c *cluster) tryOperation(key []byte, operation rangeOperation) (result error) {
	c.t.Helper()
	leader, status := c.waitForLeader(key)
	isDone := false
	operation(leader.store, status.Descriptor, func(err error) { result, isDone = err, true })
	c.waitUntil(settleTimeout, "the operation ends", func() bool { return isDone })
	return result
}

func (c *cluster) splitAt(key []byte) rangeOperation {
	return func(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error)) {
		c.lastRangeID++
		store.Split(descriptor.RangeID, key, c.lastRangeID, replica.SplitSizes{}, done)
	}
}

// mergeRight first moves the right neighbor's leadership to the left leader, if it has a voter there.
func (c *cluster) mergeRight(store *replica.Store, left *kv.RangeDescriptor, done func(error)) {
	rightLeader, right := c.findLeader(left.Span.End)
	status, _ := store.GetRange(left.RangeID)
	switch {
	case rightLeader == nil:
		done(replica.ErrNotLeader)
	case rightLeader.store != store:
		rightLeader.store.TransferLeadership(right.Descriptor.RangeID, status.LeaderNodeID, func(error) {})
		done(replica.ErrNotLeader)
	default:
		store.Merge(left.RangeID, right.Descriptor.RangeID, done)
	}
}

// bindNode returns the operation that calls a Store method, such as AddLearner, with a node.
func bindNode(method func(*replica.Store, kv.RangeID, kv.NodeID, func(error)), nodeID kv.NodeID) rangeOperation {
	return func(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error)) {
		method(store, descriptor.RangeID, nodeID, done)
	}
}

// moveReplica moves a follower of the range of key.
func (c *cluster) moveReplica(key []byte, from, to kv.NodeID) {
	c.t.Helper()
	c.completeOperation(key, bindNode((*replica.Store).AddLearner, to))
	c.completeOperation(key, bindNode((*replica.Store).PromoteLearner, to))
	c.completeOperation(key, bindNode((*replica.Store).RemoveReplica, from))
}

func swapVoter(source, target kv.NodeID) rangeOperation {
	return func(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error)) {
		store.SwapVoter(descriptor.RangeID, source, target, done)
	}
}

// listLedRanges returns the ranges from their leaders, or nil if some key has no leader.
func (c *cluster) listLedRanges() (statuses []replica.RangeStatus) {
	for key := keys.ClusterSpan.Start; !bytes.Equal(key, keys.ClusterSpan.End); {
		leader, status := c.findLeader(key)
		if leader == nil || !bytes.Equal(status.Descriptor.Span.Start, key) {
			return nil
		}
		statuses, key = append(statuses, status), status.Descriptor.Span.End
	}
	return statuses
}

// hasConverged reports whether every running node holds exactly the replicas that it should, each up to date.
func (c *cluster) hasConverged() bool {
	ranges := c.listLedRanges()
	for _, n := range c.listRunningNodes() {
		expected := slices.DeleteFunc(slices.Clone(ranges), func(status replica.RangeStatus) bool {
			_, isMember := status.Descriptor.FindReplica(n.id)
			return !isMember
		})
		if !slices.EqualFunc(expected, n.store.ListRanges(keys.ClusterSpan), func(a, b replica.RangeStatus) bool {
			return a.Descriptor.RangeID == b.Descriptor.RangeID && a.AppliedIndex == b.AppliedIndex &&
				a.LeaderNodeID == b.LeaderNodeID && !b.IsMerging
		}) {
			return false
		}
	}
	return ranges != nil
}

// removeFaults ends every fault, and starts the nodes that are down.
func (c *cluster) removeFaults() {
	c.trace("remove all faults")
	c.lossRate, c.duplicationRate, c.delayRate, c.slowTaskRate, c.filter = 0, 0, 0, 0, nil
	c.leaderCrashRate = 0
	c.healPartitions()
	c.runFor(0)
	for _, n := range c.nodes {
		n.disk.beforeLogSync, n.maxLogWriteDelay, n.extraLogWriteDelay = nil, 0, 0
		n.process.resume()
		n.start()
	}
}

// checkConvergence waits until the replicas agree, and compares their checksums. Like a node's placement, it shows the
// stores the current descriptors, since a removed replica's former peers may all have moved too.
func (c *cluster) checkConvergence() {
	c.t.Helper()
	for deadline := c.now + settleTimeout; !c.hasConverged(); c.runFor(250 * time.Millisecond) {
		require.Less(c.t, c.now, deadline, "the replicas do not converge\n%s", c.describeRanges())
		for _, status := range c.listLedRanges() {
			for _, n := range c.listRunningNodes() {
				if _, isMember := status.Descriptor.FindReplica(n.id); !isMember {
					n.store.ObserveDescriptor(status.Descriptor)
				}
			}
		}
	}
	for _, status := range c.listLedRanges() {
		checksums := c.computeChecksums(status.Descriptor.Span.Start)
		for _, result := range checksums {
			require.NotNil(c.t, result.Checksum, "range %d on node %d", status.Descriptor.RangeID, result.NodeID)
			require.Equal(c.t, checksums[0].Checksum, result.Checksum, "range %d on node %d", status.Descriptor.RangeID, result.NodeID)
		}
	}
}

func (c *cluster) computeChecksums(key []byte) (checksums []replica.ReplicaChecksum) {
	c.t.Helper()
	c.completeOperation(key, func(store *replica.Store, descriptor *kv.RangeDescriptor, done func(error)) {
		store.ComputeChecksums(descriptor.RangeID, func(results []replica.ReplicaChecksum, err error) {
			checksums = results
			done(err)
		})
	})
	return checksums
}
