package storage

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/test/harness"
)

// startPassiveNode joins a node that runs no background task, so the caller alone probes replicas.
func (c *testCluster) startPassiveNode() *node {
	config := c.configs[0]
	config.DataDirectory, config.ListenAddress = c.t.TempDir(), fmt.Sprintf("127.0.0.1:%d", harness.ReservePorts(c.t))
	config, err := config.applyDefaults()
	require.NoError(c.t, err)
	n := &node{config: config, logger: config.Logger, failures: make(chan error, 1)}
	n.metrics, err = newMetrics(prometheus.NewRegistry())
	require.NoError(c.t, err)
	canceledContext, cancel := context.WithCancel(context.Background())
	cancel()
	n.workContext, n.mux, n.endpoint = canceledContext, control.NewMux(canceledContext), rpc.NewEndpoint(rpc.Config{})
	c.t.Cleanup(func() { assert.NoError(c.t, n.close(false)) })
	require.NoError(c.t, n.open())
	require.NoError(c.t, n.acquireIdentity(harness.NewContext(c.t)))
	require.NoError(c.t, n.startServing(canceledContext))
	return n
}

func TestLostNodeThatGossipListsAsLiveIsNoMajority(t *testing.T) {
	c, ctx := startCluster(t, 1, "", placement.Config{ReplicaCount: 1, RangesPerNode: -1}), harness.NewContext(t)
	obsolete := c.listRanges()[1].Descriptor
	require.NoError(t, c.client.SplitRange(ctx, keys.MakeHashBoundary(1, 2)))
	n := c.startPassiveNode()
	lacksMajority := func() bool {
		n.observeDescriptors(ctx, []*kv.RangeDescriptor{obsolete})
		return n.lacksMajority(obsolete.Span, obsolete.Generation)
	}
	harness.WaitUntil(t, "both sides of the split have a majority", func() bool { return !lacksMajority() })

	// Every call to node 1 now fails, as after its crash.
	n.endpoint.Close()
	require.True(t, lacksMajority())
}
