package kvclient_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// staleSender keeps the descriptor from before a split for the keys outside home until a request is sent to one of them,
// as the range cache of a storage node does.
type staleSender struct {
	*storagetest.Cluster
	home  *kv.RangeDescriptor
	stale atomic.Pointer[kv.RangeDescriptor]
}

func (s *staleSender) Locate(ctx context.Context, clusterKey []byte) (*kv.RangeDescriptor, error) {
	if stale := s.stale.Load(); stale != nil && !s.home.Span.Contains(clusterKey) {
		return stale, nil
	}
	return s.Cluster.Locate(ctx, clusterKey)
}

func (s *staleSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if !s.home.Span.Contains(clusterKey) && s.stale.Swap(nil) != nil {
		return nil, kv.ErrNotDelivered
	}
	return s.Cluster.Send(ctx, clusterKey, request)
}

func TestStaleRouteOutsideHomeIsRepaired(t *testing.T) {
	cluster, pairs := storagetest.NewCluster(t), makePairs(smallPairCount, 'a')
	header, err := cluster.CreateDatabaseFrom(ctx, "app", unlimitedHeader, makeState(pairs, nil))
	require.NoError(t, err)
	homeKey := cluster.OpenChangeLog("app").GetHomeKey()
	unsplit, err := cluster.Locate(ctx, homeKey)
	require.NoError(t, err)
	cluster.SplitDatabase("app", makeKey(smallPairCount/2))
	sender := &staleSender{Cluster: cluster}
	sender.home, err = cluster.Locate(ctx, homeKey)
	require.NoError(t, err)
	client := cluster.NewClient(kvclient.Config{Sender: sender})

	sender.stale.Store(unsplit)
	_, err = client.OpenChangeLog("app").ListChunks(ctx, header.Incarnation, header.Incarnation, header.Incarnation)
	require.NoError(t, err)
	sender.stale.Store(unsplit)
	require.Equal(t, pairs, exportPairs(t, client, "app"))
}
