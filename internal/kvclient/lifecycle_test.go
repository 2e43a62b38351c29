package kvclient_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// delayingSender fails the request of an operator or of SetSequence that would take effect, and keeps it for deliver.
type delayingSender struct {
	kv.Sender
	deliver func()
}

func (s *delayingSender) Send(ctx context.Context, clusterKey, encoded []byte) ([]byte, error) {
	var request message.Request
	if err := request.Decode(encoded); err != nil {
		return nil, err
	}
	fenced, isFenced := request.Body.(message.FencedBody)
	set, isSet := request.Body.(*message.SetSequence)
	if !request.GetType().IsCommit() && !isSet || isFenced && fenced.GetLifecycleFence().Token == message.UnknownLifecycleToken ||
		isSet && set.Token == message.UnknownLifecycleToken {
		return s.Sender.Send(ctx, clusterKey, encoded)
	}
	clusterKey, encoded = bytes.Clone(clusterKey), bytes.Clone(encoded)
	s.deliver = func() { _, _ = s.Sender.Send(ctx, clusterKey, encoded) }
	return (&message.Response{Status: message.StatusUnsupported}).Append(nil), nil
}

func TestDelayedLifecycleRequestHasNoEffectOnceItsOutcomeIsKnown(t *testing.T) {
	type state struct {
		header    kv.Header
		snapshots []kv.Snapshot
		err       error
	}
	for requestName, sendRequest := range map[string]func(*kvclient.Client, kv.Snapshot) error{
		"create": func(client *kvclient.Client, _ kv.Snapshot) error {
			_, err := client.CreateDatabaseFrom(ctx, "test", unlimitedHeader, nil)
			return err
		},
		"update": func(client *kvclient.Client, _ kv.Snapshot) error {
			_, err := client.UpdateDatabase(ctx, "test", kv.DatabaseUpdate{Verifier: []byte("delayed")})
			return err
		},
		"restore": func(client *kvclient.Client, snapshot kv.Snapshot) error {
			_, err := client.RestoreDatabase(ctx, "test", snapshot, nil)
			return err
		},
		"delete": func(client *kvclient.Client, _ kv.Snapshot) error { return client.DeleteDatabase(ctx, "test") },
		"create snapshot": func(client *kvclient.Client, _ kv.Snapshot) error {
			_, err := client.CreateSnapshot(ctx, "test", kv.Snapshot{})
			return err
		},
		"delete snapshot": func(client *kvclient.Client, snapshot kv.Snapshot) error {
			return client.DeleteSnapshot(ctx, "test", snapshot.Version)
		},
	} {
		for settlementName, settle := range map[string]func(*storagetest.Cluster){
			"read":       func(cluster *storagetest.Cluster) { _, _ = cluster.GetDatabase(ctx, "test") },
			"deletion":   func(cluster *storagetest.Cluster) { _ = cluster.DeleteDatabase(ctx, "test") },
			"new leader": (*storagetest.Cluster).Restart,
		} {
			t.Run(requestName+", then "+settlementName, func(t *testing.T) {
				t.Parallel()
				cluster, snapshot := storagetest.NewCluster(t), kv.Snapshot{}
				cluster.AddDatabase("test")
				snapshot, err := cluster.CreateSnapshot(ctx, "test", snapshot)
				require.NoError(t, err)
				if requestName == "create" {
					require.NoError(t, cluster.DeleteDatabase(ctx, "test"))
				}
				sender := &delayingSender{Sender: cluster}
				require.Error(t, sendRequest(cluster.NewClient(kvclient.Config{Sender: sender}), snapshot))
				readState := func() (current state) {
					current.header, current.snapshots, current.err = cluster.ListSnapshots(ctx, "test")
					return current
				}
				expected := state{err: kv.ErrDatabaseNotFound}
				if info, _, _, err := cluster.ExportDatabase(ctx, "test"); err == nil && settlementName != "deletion" {
					expected = state{header: info, snapshots: []kv.Snapshot{snapshot}}
				}
				settle(cluster)
				sender.deliver()
				require.Equal(t, expected, readState())
			})
		}
	}
}

func TestDelayedUpdateDoesNotReplaceALaterOne(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	cluster.AddDatabase("test")
	sender := &delayingSender{Sender: cluster}
	_, err := cluster.NewClient(kvclient.Config{Sender: sender}).UpdateDatabase(ctx, "test", kv.DatabaseUpdate{Verifier: []byte("delayed")})
	require.Error(t, err)
	expected, err := cluster.UpdateDatabase(ctx, "test", kv.DatabaseUpdate{Verifier: []byte("later")})
	require.NoError(t, err)
	sender.deliver()
	actual, err := cluster.GetDatabase(ctx, "test")
	require.NoError(t, err)
	require.Equal(t, expected, actual.Header)
}
