package admin

import (
	"context"
	"net/http"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
)

func (s *server) registerUpgradeOperations() {
	register(s.api, route{method: http.MethodGet, path: "/v1/upgrade", id: "get-upgrade-status",
		summary: "Show the versions of the cluster and its nodes"}, s.getUpgradeStatus)
	register(s.api, route{method: http.MethodPost, path: "/v1/upgrade/finalize", id: "finalize-upgrade",
		summary: "Enable the new formats, after which there is no rollback"}, s.finalizeUpgrade)
}

func (s *server) getUpgradeStatus(ctx context.Context, _ *struct{}) (*body[adminapi.UpgradeStatus], error) {
	status, err := s.Control.GetUpgradeStatus(ctx)
	return convertUpgradeStatus(status), err
}

func (s *server) finalizeUpgrade(ctx context.Context, _ *struct{}) (*body[adminapi.UpgradeStatus], error) {
	status, err := s.Control.FinalizeUpgrade(ctx)
	return convertUpgradeStatus(status), err
}

func convertUpgradeStatus(status control.UpgradeStatus) *body[adminapi.UpgradeStatus] {
	return &body[adminapi.UpgradeStatus]{adminapi.UpgradeStatus{
		ActiveVersion: uint32(status.Active), RequiredVersion: uint32(status.Required), TargetVersion: uint32(status.Target),
		BlockingNodeIDs: convertAll(status.ListBlockingNodes(), func(nodeID kv.NodeID) uint64 { return uint64(nodeID) }),
		Nodes: convertAll(status.Nodes, func(node control.Node) adminapi.NodeVersion {
			return adminapi.NodeVersion{
				NodeID: uint64(node.NodeID), Role: node.Role, Address: node.Address, Live: node.IsLive, Release: node.Release,
				MaxVersion: uint32(node.MaxVersion),
			}
		}),
	}}
}
