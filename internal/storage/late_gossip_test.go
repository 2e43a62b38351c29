package storage

import (
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/placement"
)

// An exchange of gossip that began before a node stopped can store the version clock afterwards.
func TestStoppedNodeRefusesToUpdateItsRecord(t *testing.T) {
	c := startCluster(t, 1, "", placement.Config{})
	c.stopAllNodes()
	config, err := c.configs[0].applyDefaults()
	require.NoError(t, err)
	credentials, err := rpc.LoadCredentials(config.SecretFile)
	require.NoError(t, err)
	metrics, err := newMetrics(prometheus.NewRegistry())
	require.NoError(t, err)
	stopped := &node{config: config, logger: config.Logger, credentials: credentials, metrics: metrics, failures: make(chan error, 1)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, stopped.run(ctx))
	require.Error(t, stopped.updateRecord(func(*nodeRecord) error { return nil }))
}
