package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

// InitializeCluster creates a cluster on the nodes at the join addresses, and returns once they have all joined and
// every range is replicated. It waits for all of them first: one that is down could belong to a cluster already.
func InitializeCluster(ctx context.Context, config Config) (Identity, error) {
	endpoint, err := openEndpoint(config)
	if err != nil {
		return Identity{}, err
	}
	defer endpoint.Close()
	if err := checkUninitialized(ctx, endpoint, config.JoinAddresses); err != nil {
		return Identity{}, err
	}
	identity := Identity{ClusterID: rand.Text(), HashKey: []byte(rand.Text()), AdminToken: rand.Text()}
	// Concurrent initializations choose the same node, which accepts one.
	if _, err := BootstrapProcedure.CallNode(ctx, endpoint, slices.Min(config.JoinAddresses), 0, identity); err != nil {
		return Identity{}, err
	}
	// A node that has not joined yet would refuse the handshakes of a client that names the cluster.
	if err := Retry(ctx, func() error { return checkJoined(ctx, endpoint, config.JoinAddresses) }); err != nil {
		return identity, fmt.Errorf("cluster is initialized, but not every node has joined: %w", err)
	}
	client := newClient(endpoint, identity, config.JoinAddresses)
	defer client.Close()
	if err := Retry(ctx, func() error { return client.checkReplicated(ctx) }); err != nil {
		return identity, fmt.Errorf("cluster is initialized, but not replicated yet: %w", err)
	}
	return identity, nil
}

func checkUninitialized(ctx context.Context, endpoint *rpc.Endpoint, addresses []string) error {
	var permanentError error
	err := Retry(ctx, func() error {
		var failures []error
		for _, address := range addresses {
			state, err := GetStateProcedure.CallNode(ctx, endpoint, address, 0, None{})
			if state.NodeID != 0 {
				permanentError = fmt.Errorf("%w: %s is its node %d", ErrAlreadyInitialized, address, state.NodeID)
				return nil
			}
			if errors.Is(err, rpc.ErrRefused) {
				permanentError = err
				return nil
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
	return errors.Join(permanentError, err)
}

// checkJoined fails unless every node knows all the others, so that they agree on the target replica count.
func checkJoined(ctx context.Context, endpoint *rpc.Endpoint, addresses []string) error {
	nodeIDs := map[kv.NodeID]bool{}
	leastMemberCount := len(addresses)
	for _, address := range addresses {
		members, err := ListMembersProcedure.CallNode(ctx, endpoint, address, 0, None{})
		if err != nil {
			return fmt.Errorf("%s: %w", address, err)
		}
		state, err := GetStateProcedure.CallNode(ctx, endpoint, address, 0, None{})
		if err != nil {
			return fmt.Errorf("%s: %w", address, err)
		}
		nodeIDs[state.NodeID], leastMemberCount = true, min(leastMemberCount, len(members))
	}
	if leastMemberCount < len(nodeIDs) {
		return fmt.Errorf("a node knows %d of %d members", leastMemberCount, len(nodeIDs))
	}
	return nil
}

func (c *Client) checkReplicated(ctx context.Context) error {
	status, err := c.GetStatus(ctx)
	if count := status.UnderReplicatedRangeCount + status.UnavailableRangeCount; count > 0 {
		return fmt.Errorf("%d ranges lack replicas or a leader", count)
	}
	return err
}
