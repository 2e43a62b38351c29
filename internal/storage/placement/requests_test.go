package placement

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// pairTransport delivers a store's messages to the only other one.
type pairTransport struct {
	senderID kv.NodeID
	receiver *Node
}

func (p pairTransport) Send(_ kv.NodeID, _ replica.MessageClass, message []byte) {
	p.receiver.Store.Receive(p.senderID, bytes.Clone(message))
}

// startNodePair returns two nodes that share range 1, with only their stores and servers.
func startNodePair(t *testing.T) []Node {
	nodes, logger := make([]Node, 2), slog.New(slog.DiscardHandler)
	descriptor := &kv.RangeDescriptor{
		RangeID: 1, Span: keys.ClusterSpan, NextReplicaID: 3, Replicas: []kv.ReplicaDescriptor{{NodeID: 1, ReplicaID: 1}, {NodeID: 2, ReplicaID: 2}},
	}
	for index := range nodes {
		id := kv.NodeID(index + 1)
		storageEngine, err := engine.Open(engine.Options{Directory: t.TempDir(), FS: vfs.NewMem()})
		require.NoError(t, err)
		require.NoError(t, replica.Bootstrap(storageEngine, id, []*kv.RangeDescriptor{descriptor}))
		server, err := concurrency.NewServer(concurrency.Config{
			Engine: storageEngine.DB, Clock: clock.System, Scheduler: admission.NewScheduler(clock.System, 1), Logger: logger,
		})
		require.NoError(t, err)
		store, err := replica.Open(replica.Config{
			NodeID: id, Engine: storageEngine, Application: server, Transport: pairTransport{id, &nodes[1-index]}, Logger: logger,
			OnFailure: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		nodes[index] = Node{ID: id, Store: store, Server: server}
		t.Cleanup(func() {
			require.NoError(t, store.Close())
			server.Close()
			require.NoError(t, storageEngine.Close())
		})
	}
	for _, node := range nodes {
		node.Store.Start()
	}
	return nodes
}

func TestSplitIsRetriedIfTheLeadershipMovesDuringTheAllocation(t *testing.T) {
	nodes, key, hasAllocated := startNodePair(t), keys.MakeHashBoundary(1, 2), false
	for deadline := time.Now().Add(time.Minute); !hasAllocated; time.Sleep(stepRetryDelay) {
		require.True(t, time.Now().Before(deadline), "no node has started the split")
		for index, node := range nodes {
			controller := &Controller{node: node}
			controller.node.AllocateRangeID = func(context.Context) (kv.RangeID, error) {
				hasAllocated = true
				require.Eventually(t, func() bool {
					_ = controller.transferLeadership(t.Context(), 1, nodes[1-index].ID)
					_, err := controller.FindLedRange(key)
					return err != nil
				}, time.Minute, stepRetryDelay)
				return 0, context.DeadlineExceeded
			}
			_, err := controller.handleSplit(t.Context(), key, control.None{})
			require.ErrorIs(t, err, control.ErrNotLeader)
		}
	}
}
