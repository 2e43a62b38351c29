package adminapi

import (
	"context"
	"net/http"
)

// UpgradeStatus describes the versions of a cluster and its nodes.
type UpgradeStatus struct {
	ActiveVersion   uint32        `json:"active_version" doc:"The version of the formats that nodes write."`
	RequiredVersion uint32        `json:"required_version" doc:"A binary that does not support this version is refused."`
	TargetVersion   uint32        `json:"target_version" doc:"The highest version that any node supports, which a finalization activates."`
	BlockingNodeIDs []uint64      `json:"blocking_node_ids" nullable:"false" doc:"The nodes that prevent a finalization."`
	Nodes           []NodeVersion `json:"nodes" nullable:"false"`
}

// NodeVersion describes a node's binary. Release and MaxVersion are zero if the node is not live.
type NodeVersion struct {
	NodeID     uint64 `json:"node_id"`
	Role       string `json:"role" enum:"storage,query"`
	Address    string `json:"address"`
	Live       bool   `json:"live"`
	Release    string `json:"release"`
	MaxVersion uint32 `json:"max_version"`
}

// GetUpgradeStatus returns the versions of the cluster and its nodes.
func (c *Client) GetUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	return call[UpgradeStatus](ctx, c, http.MethodGet, "/v1/upgrade", nil)
}

// FinalizeUpgrade activates the target version.
func (c *Client) FinalizeUpgrade(ctx context.Context) (UpgradeStatus, error) {
	return call[UpgradeStatus](ctx, c, http.MethodPost, "/v1/upgrade/finalize", nil)
}
