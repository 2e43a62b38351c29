package devcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

const (
	pollInterval = 25 * time.Millisecond
	checkTimeout = 5 * time.Second
	// replicationTimeout bounds the wait for full replication, which a cluster with too few nodes never reaches.
	replicationTimeout = 20 * time.Second
)

// WaitUntilServing waits until every running node serves and is live, and every range is available. If all storage
// nodes run, it also waits a limited time until every range is fully replicated. It updates the nodes' IDs.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	replicationDeadline := time.Now().Add(replicationTimeout)
	isComplete := !slices.ContainsFunc(c.StorageNodes, func(node *Node) bool { return !node.IsRunning() })
	for {
		err := c.checkServing(ctx, isComplete && time.Now().Before(replicationDeadline))
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w (last state: %v)", context.Cause(ctx), err.Error())
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) checkServing(ctx context.Context, needsFullReplication bool) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	members, err := c.Admin.ListNodes(ctx)
	if err != nil {
		return err
	}
	for _, node := range c.ListNodes() {
		if !node.IsRunning() {
			continue
		}
		if err := checkHealth(ctx, node); err != nil {
			return err
		}
		index := slices.IndexFunc(members, func(member adminapi.Node) bool { return member.Live && member.Address == node.Address })
		if index < 0 {
			return fmt.Errorf("%s is not live", node.Name)
		}
		node.NodeID = members[index].NodeID
	}
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.UnavailableRangeCount > 0 || needsFullReplication && status.UnderReplicatedRangeCount > 0 {
		return fmt.Errorf("%d ranges are unavailable and %d under-replicated", status.UnavailableRangeCount, status.UnderReplicatedRangeCount)
	}
	return nil
}

func checkHealth(ctx context.Context, node *Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.HTTPURL+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the health check of %s returned %s", node.Name, response.Status)
	}
	return nil
}
