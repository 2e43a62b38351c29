package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/baltra/baltradb/internal/rpc"
)

const (
	pollInterval    = 100 * time.Millisecond
	waitLogInterval = 10 * time.Second
	// discoveryDelay is how long the other join addresses may take to contradict the first that names a cluster.
	discoveryDelay = time.Second
)

var (
	errNotInitialized   = errors.New("cluster is not initialized; run `baltradb init`")
	errClustersDisagree = errors.New("the join addresses belong to different clusters; correct --join, or the data directory of the wrong node")
)

type addressState struct {
	address string
	state   NodeState
	err     error
}

// PollAddresses calls attempt with the join addresses of one initialized cluster, and their states, until it succeeds, and logs
// why it waits. It gives up if ctx is done, if every address refuses this node's configuration, or if no majority of the
// addresses decides between two clusters.
func PollAddresses(
	ctx context.Context, endpoint *rpc.Endpoint, config Config,
	attempt func(ctx context.Context, address string, state NodeState) (NodeState, error),
) (NodeState, error) {
	for loggedAt := time.Now(); ; {
		members, failures, err := discoverCluster(ctx, endpoint, config.JoinAddresses)
		if err != nil {
			return NodeState{}, err
		}
		for _, member := range members {
			attemptContext, cancel := context.WithTimeout(ctx, CallTimeout)
			state, err := attempt(attemptContext, member.address, member.state)
			cancel()
			if err == nil {
				return state, nil
			}
			failures = append(failures, err)
		}
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			cmp.Or(config.Logger, slog.Default()).Warn("waiting for an initialized cluster", "error", errors.Join(failures...))
		}
		select {
		case <-ctx.Done():
			return NodeState{}, errors.Join(append(failures, context.Cause(ctx))...)
		case <-time.After(pollInterval):
		}
	}
}

// discoverCluster asks all addresses at once. It returns those of the cluster that a majority of them names, or else of the only
// one that any names, and the failures of the others.
func discoverCluster(ctx context.Context, endpoint *rpc.Endpoint, addresses []string) (members []addressState, failures []error, _ error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	replies := make(chan addressState, len(addresses))
	for _, address := range addresses {
		go func() {
			state, err := GetStateProcedure.CallNode(ctx, endpoint, address, 0, None{})
			if err == nil && state.NodeID == 0 {
				err = errNotInitialized
			}
			replies <- addressState{address: address, state: state, err: err}
		}()
	}
	membersByCluster, refusedCount := map[string][]addressState{}, 0
	for range addresses {
		reply := <-replies
		if reply.err != nil {
			failures = append(failures, reply.err)
			if errors.Is(reply.err, rpc.ErrRefused) {
				refusedCount++
			}
			continue
		}
		if len(membersByCluster) == 0 {
			time.AfterFunc(discoveryDelay, cancel)
		}
		members = append(membersByCluster[reply.state.Identity.ClusterID], reply)
		membersByCluster[reply.state.Identity.ClusterID] = members
		if 2*len(members) > len(addresses) {
			return members, failures, nil
		}
	}
	if refusedCount > 0 && refusedCount == len(addresses) {
		return nil, nil, errors.Join(failures...)
	}
	if len(membersByCluster) <= 1 {
		return members, failures, nil
	}
	err := errClustersDisagree
	for clusterID, others := range membersByCluster {
		err = fmt.Errorf("%w; %s is in cluster %s", err, others[0].address, clusterID)
	}
	return nil, nil, err
}
