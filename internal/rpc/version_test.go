package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clusterconfig"
)

const nextVersion = clusterconfig.LatestVersion + 1

func TestRequiredVersionEndsOnlyTheConnectionsOfOlderNodes(t *testing.T) {
	server, target := startEchoServer(t, Config{MaxVersion: nextVersion})
	older, newer := startEndpoint(t, Config{}), startEndpoint(t, Config{MaxVersion: nextVersion})
	for _, client := range []*Endpoint{older, newer} {
		_, err := client.GetPeer(target).Call(t.Context(), MethodKV, nil)
		require.NoError(t, err)
	}
	require.NoError(t, server.RequireVersion(nextVersion))
	require.Equal(t, 1, server.GetConnectionCount())
	_, err := newer.GetPeer(target).Call(t.Context(), MethodKV, nil)
	require.NoError(t, err)
	_, _, err = older.dial(t.Context(), target, 0)
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorIs(t, context.Cause(older.GetSupportContext()), clusterconfig.ErrBinaryTooOld)
}

func TestNewerNodeRefusesToDialAnOlderOne(t *testing.T) {
	_, target := startEchoServer(t, Config{})
	client := startEndpoint(t, Config{MaxVersion: nextVersion})
	require.NoError(t, client.RequireVersion(nextVersion))
	_, err := client.GetPeer(target).Call(t.Context(), MethodKV, nil)
	require.ErrorContains(t, err, "share no cluster version")
	require.NoError(t, client.GetSupportContext().Err())
}

func TestVersionOfAnotherClusterDoesNotEndANode(t *testing.T) {
	server, target := startEchoServer(t, Config{MaxVersion: nextVersion})
	require.NoError(t, server.RequireVersion(nextVersion))
	client := startEndpoint(t, Config{})
	client.SetIdentity("another", 1)
	_, err := client.GetPeer(target).Call(t.Context(), MethodKV, nil)
	require.ErrorIs(t, err, ErrRefused)
	require.NoError(t, client.GetSupportContext().Err())
}

func TestNodeBelowMinPeerVersionIsRefusedAndKeepsRunning(t *testing.T) {
	const olderVersion = clusterconfig.MinPeerVersion - 1
	for _, test := range []struct{ server, client clusterconfig.Version }{
		{clusterconfig.LatestVersion, olderVersion}, {olderVersion, clusterconfig.LatestVersion},
	} {
		server, target := startEchoServer(t, Config{MaxVersion: test.server})
		client := startEndpoint(t, Config{MaxVersion: test.client})
		_, _, err := client.dial(t.Context(), target, 0)
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, "a binary of version 4 cannot run beside")
		require.NoError(t, client.GetSupportContext().Err())
		require.NoError(t, server.GetSupportContext().Err())
	}
}
