package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

// settlingDuration exceeds the time that gossip needs to spread a start or a failure, and a node to record it.
const settlingDuration = 15 * time.Second

// This is an expected failure, see journal/bugs/outdated-version-confirms-rolled-back-volume.md. It shows in about half of the seeds,
// in which no live peer of the rebooted nodes has shared a range with the replaced one.
func TestOpenBugRebootedNodesAwaitAnUnseenSuccessor(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c, voters := s.startClusterWithSpareNodes()
		voters[0].CutPower(0)
		voters[1].CutPower(0)
		c.replaceDisk(voters[2])
		voters[2].CutPower(0)
		time.Sleep(settlingDuration)
		for _, voter := range voters {
			c.startNode(voter)
		}
		c.waitUntilReplicated()
	})
}

// Only the remaining voter has seen the successor, as when the rebooted node is the successor itself.
func TestRebootedNodeLearnsOfASuccessorFromAPeer(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c, voters := s.startClusterWithSpareNodes()
		voters[0].CutPower(0)
		c.replaceDisk(voters[2])
		voters[2].CutPower(0)
		time.Sleep(settlingDuration)
		c.startNode(voters[0])
		c.retryUntilSuccess("the election of every leader", func(ctx context.Context) error {
			status, err := c.client.Admin.GetStatus(ctx)
			if err == nil && status.UnavailableRangeCount > 0 {
				return errors.New("a range is unavailable")
			}
			return err
		})
	})
}

// startClusterWithSpareNodes also returns the voters of a range without which the system range keeps its majority.
func (s *simulation) startClusterWithSpareNodes() (c *cluster, voters []*node) {
	c = s.startCluster("source", 7, s.objectStore.formatURL("backup"))
	time.Sleep(settlingDuration)
	c.retryUntilSuccess("the choice of a range", func(ctx context.Context) error {
		ranges, err := adminapi.Collect(c.client.Admin.ListRanges(ctx))
		for _, listed := range ranges {
			remainingIDs := slices.DeleteFunc(slices.Clone(ranges[0].ReplicaNodeIDs), func(nodeID uint64) bool {
				return slices.Contains(listed.ReplicaNodeIDs, nodeID)
			})
			if 2*len(remainingIDs) > len(ranges[0].ReplicaNodeIDs) {
				for _, nodeID := range listed.ReplicaNodeIDs {
					voters = append(voters, c.findNode(nodeID))
				}
				return nil
			}
		}
		return errors.Join(err, errors.New("every range shares a majority with the system range"))
	})
	return c, voters
}

// replaceDisk returns once the successor of target has joined, and the running nodes have seen it.
func (c *cluster) replaceDisk(target *node) {
	target.KillProcess()
	target.nodeID.Store(0)
	target.ReplaceDisk(vfs.NewCrashableMem())
	c.startNode(target)
	c.retryUntilSuccess("the join of the successor", func(context.Context) error {
		if target.nodeID.Load() == 0 {
			return errors.New("it has no ID")
		}
		return nil
	})
	time.Sleep(settlingDuration)
}
