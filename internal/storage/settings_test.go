package storage

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/test/harness"
)

const testSettingKey clusterconfig.Key[map[string]bool] = "test"

func (c *testCluster) addToSetting(element string) error {
	_, err := control.UpdateSetting(harness.NewContext(c.t), c.client.GetSender(), testSettingKey, func(elements *map[string]bool) error {
		if *elements == nil {
			*elements = map[string]bool{}
		}
		(*elements)[element] = true
		return nil
	})
	return err
}

func (c *testCluster) getNodeSettings(index int) clusterconfig.Settings {
	config := c.control
	config.JoinAddresses = config.JoinAddresses[index : index+1]
	client, err := control.Connect(harness.NewContext(c.t), config)
	require.NoError(c.t, err)
	defer client.Close()
	return client.GetSettingsCache().GetSettings()
}

func TestSettingsReachEveryNodeAndSurviveRestarts(t *testing.T) {
	const writerCount = 8
	c := startCluster(t, 3, "", placement.Config{RangesPerNode: -1})
	c.client.AnnounceQueryNode("127.0.0.1:5432", "query")
	c.stops[2]()
	var writers errgroup.Group
	for index := range writerCount {
		writers.Go(func() error { return c.addToSetting(fmt.Sprint(index)) })
	}
	require.NoError(t, writers.Wait())
	c.startNode(2)
	harness.WaitUntil(t, "the returned node and the query node have every change", func() bool {
		return len(testSettingKey.Get(c.getNodeSettings(2))) == writerCount &&
			len(testSettingKey.Get(c.client.GetSettingsCache().GetSettings())) == writerCount
	})
	c.stopAllNodes()
	c.startNode(2)
	require.Len(t, testSettingKey.Get(c.getNodeSettings(2)), writerCount)
}

func TestUpgradeIsReversibleUntilItsFinalization(t *testing.T) {
	const previous, next = clusterconfig.LatestVersion, clusterconfig.LatestVersion + 1
	c := startCluster(t, 3, "", placement.Config{RangesPerNode: -1})
	previousClient := c.client
	c.control.MaxVersion = next
	c.connect()
	restartAt := func(index int, version clusterconfig.Version) {
		c.stops[index]()
		c.configs[index].MaxVersion = version
		c.startNode(index)
	}
	requireBlockingNodeCount := func(expected, liveCount int) {
		harness.WaitUntil(t, fmt.Sprint(expected, " nodes block the finalization"), func() bool {
			status, err := c.client.GetUpgradeStatus(harness.NewContext(t))
			count := 0
			for _, node := range status.Nodes {
				if node.IsLive {
					count++
				}
			}
			return err == nil && status.Target == next && count == liveCount && len(status.ListBlockingNodes()) == expected
		})
		if expected > 0 {
			_, err := c.client.FinalizeUpgrade(harness.NewContext(t))
			require.ErrorIs(t, err, control.ErrUpgradeIncomplete)
		}
	}
	restartAt(0, next)
	requireBlockingNodeCount(2, 3)
	restartAt(1, next)
	requireBlockingNodeCount(1, 3)
	restartAt(0, previous)
	requireBlockingNodeCount(2, 3)
	restartAt(0, next)
	requireBlockingNodeCount(1, 3)
	c.stops[2]()
	requireBlockingNodeCount(1, 2)
	restartAt(2, next)
	requireBlockingNodeCount(0, 3)
	require.NoError(t, previousClient.GetSupportContext().Err())

	harness.WaitUntil(t, "every node knows that the others are live, and the upgrade is finalized", func() bool {
		status, err := c.client.FinalizeUpgrade(harness.NewContext(t))
		return err == nil && status.Versions == clusterconfig.Versions{Required: next, Active: next}
	})
	harness.WaitUntil(t, "a client that no node has listed is refused", func() bool {
		_, err := previousClient.ListNodes(harness.NewContext(t))
		require.Error(t, err)
		return context.Cause(previousClient.GetSupportContext()) != nil
	})
	c.stopAllNodes()
	for _, config := range c.configs {
		config.MaxVersion, config.Registerer = previous, nil
		require.ErrorIs(t, Run(harness.NewContext(t), config), clusterconfig.ErrBinaryTooOld)
	}
}
