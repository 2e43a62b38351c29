package control

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/rpc"
)

// partitionProbeTimeout delays each survey while a lost host is silent.
const partitionProbeTimeout = time.Second

// surveyNodes fails unless gossip has had the time to find the running storage nodes, and each of them answers. A plan declares
// every other one lost.
func (c *Client) surveyNodes(ctx context.Context) (*recovery.Survey, []Node, error) {
	members, reports, err := c.collectReports(ctx)
	if err != nil {
		return nil, nil, err
	}
	for nodeID, report := range reports {
		if report.IsDiscovering {
			return nil, nil, fmt.Errorf("%w: node %d has just started, so nodes with newer replicas may not have found it; repeat the command", ErrRecoveryRefused, nodeID)
		}
	}
	partitionError := checkNoPartitionedNode(ctx, c.endpoint, members, c.router.ListContactAddresses())
	survey := &recovery.Survey{Time: time.Now()}
	// Without a directory, the cached map still has descriptors. It is read first, so that it is not newer than a running replica.
	_ = c.router.Refresh(ctx, keys.ClusterSpan)
	for _, route := range c.router.ListRoutes(keys.ClusterSpan) {
		survey.Routes = append(survey.Routes, route.Descriptor)
	}
	for _, member := range members {
		survey.MemberIDs = append(survey.MemberIDs, member.NodeID)
	}
	survey.Nodes = callNodes(ctx, c, members, SurveyProcedure, None{})
	return survey, members, cmp.Or(context.Cause(ctx), checkRunningMembersAnswered(c.endpoint, members, survey.Nodes), partitionError)
}

// checkRunningMembersAnswered ignores a process that has exited, which gossip takes seconds to notice.
func checkRunningMembersAnswered[Reply any](endpoint *rpc.Endpoint, members []Node, replies map[kv.NodeID]Reply) error {
	for _, member := range members {
		if _, hasAnswered := replies[member.NodeID]; member.IsLive && !hasAnswered && !endpoint.IsPortClosed(member.Address) {
			return fmt.Errorf("%w: node %d at %s may have newer replicas, and does not answer although gossip lists it as live; "+
				"repair its link to the query node or stop it, and repeat the command", ErrRecoveryRefused, member.NodeID, member.Address)
		}
	}
	return nil
}

// checkNoPartitionedNode fails if a storage node answers that is not live in members, which come from one side of a network partition.
// It asks the other members and contactAddresses, since a node that has started during the partition knows no member beyond it.
func checkNoPartitionedNode(ctx context.Context, endpoint *rpc.Endpoint, members []Node, contactAddresses []string) error {
	isLive, needsProbe := map[kv.NodeID]bool{}, map[string]bool{}
	for _, address := range contactAddresses {
		needsProbe[address] = true
	}
	for _, member := range members {
		isLive[member.NodeID], needsProbe[member.Address] = member.IsLive, !member.IsLive
	}
	ctx, cancel := context.WithTimeout(ctx, partitionProbeTimeout)
	defer cancel()
	var probes errgroup.Group
	for address, isProbed := range needsProbe {
		if !isProbed {
			continue
		}
		probes.Go(func() error {
			// A lost node gives an error, and so an empty report.
			report, _ := GetReportProcedure.CallNode(ctx, endpoint, address, 0, None{})
			for _, node := range report.Nodes {
				if node.Role == RoleStorage && !isLive[node.NodeID] {
					return fmt.Errorf("%w: node %d at %s answers, but another storage node does not reach it; "+
						"repair the network between the storage nodes or stop those that are cut off, and repeat the command", ErrRecoveryRefused, node.NodeID, address)
				}
			}
			return nil
		})
	}
	return probes.Wait()
}
