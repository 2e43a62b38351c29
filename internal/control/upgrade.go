package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
)

// ErrUpgradeIncomplete means that some nodes may not support the version of a finalization, which therefore has had no effect.
var ErrUpgradeIncomplete = errors.New("the upgrade is incomplete")

// UpgradeStatus describes the versions of a cluster and its nodes.
type UpgradeStatus struct {
	clusterconfig.Versions
	// Target is the highest version that any node supports.
	Target clusterconfig.Version
	// Nodes holds the live nodes, and the storage nodes that are down and have replicas.
	Nodes []Node
}

// ListBlockingNodes returns the nodes that keep the cluster below the target version.
func (s UpgradeStatus) ListBlockingNodes() (nodeIDs []kv.NodeID) {
	for _, node := range s.Nodes {
		if s.Active < s.Target && node.MaxVersion < s.Target {
			nodeIDs = append(nodeIDs, node.NodeID)
		}
	}
	return nodeIDs
}

// GetUpgradeStatus asks the system range and every storage node.
func (c *Client) GetUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	settings, err := c.FetchSettings(ctx)
	if err != nil {
		return UpgradeStatus{}, err
	}
	nodes, err := c.ListNodes(ctx)
	status := UpgradeStatus{
		Versions: settings.GetVersions(), Target: c.endpoint.GetMaxVersion(),
		Nodes: slices.DeleteFunc(nodes, func(node Node) bool { return !node.IsLive && node.ReplicaCount == 0 }),
	}
	for _, node := range status.Nodes {
		status.Target = max(status.Target, node.MaxVersion)
	}
	return status, err
}

// FinalizeUpgrade activates the target version. It is idempotent, and completes an interrupted finalization.
func (c *Client) FinalizeUpgrade(ctx context.Context) (UpgradeStatus, error) {
	status, err := c.GetUpgradeStatus(ctx)
	if err != nil || status.Active == status.Target {
		return status, err
	}
	if nodeIDs := status.ListBlockingNodes(); len(nodeIDs) > 0 {
		return status, fmt.Errorf("%w: nodes %v are down or do not support version %d; upgrade them, or drain a storage node that will not return",
			ErrUpgradeIncomplete, nodeIDs, status.Target)
	}
	settings, err := UpdateSetting(ctx, c.router, clusterconfig.VersionsKey, func(versions *clusterconfig.Versions) error {
		versions.Required = max(versions.Required, status.Target)
		return nil
	})
	if err != nil {
		return status, err
	}
	if err := Retry(ctx, func() error { return c.storeOnAllNodes(ctx, settings) }); err != nil {
		return status, fmt.Errorf("version %d is required but not active yet; repeat the finalization: %w", status.Target, err)
	}
	if _, err := UpdateSetting(ctx, c.router, clusterconfig.VersionsKey, func(versions *clusterconfig.Versions) error {
		versions.Active = max(versions.Active, status.Target)
		return nil
	}); err != nil {
		return status, err
	}
	return c.GetUpgradeStatus(ctx)
}

// storeOnAllNodes fails unless every storage node of UpgradeStatus.Nodes has durably stored settings. A node that joins later
// receives them with its ID.
func (c *Client) storeOnAllNodes(ctx context.Context, settings clusterconfig.Settings) error {
	status, err := c.GetUpgradeStatus(ctx)
	nodes := slices.DeleteFunc(status.Nodes, func(node Node) bool { return node.Role != RoleStorage })
	replies := callNodes(ctx, c, nodes, MergeSettingsProcedure, settings)
	for _, node := range nodes {
		if _, hasStored := replies[node.NodeID]; !hasStored {
			return fmt.Errorf("node %d has not stored the settings", node.NodeID)
		}
	}
	return err
}
