package kvclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestNotificationLogSpansEpochsAndReportsExpiry(t *testing.T) {
	ctx, cluster := t.Context(), storagetest.NewCluster(t)
	database := cluster.AddDatabase("test")
	payloads := []string{"first", "second", "third"}
	var positions []kv.NotificationPosition
	var version kv.Version
	for _, payload := range payloads {
		position, err := database.FetchNotificationPosition(ctx)
		require.NoError(t, err)
		positions = append(positions, position)
		cluster.Server.ObserveVersionClock(mvcc.GetEpochEnd(cluster.Server.GetVersionClock()) + 1)
		txn := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
		require.NoError(t, txn.Notify(kv.Notification{Channel: "news", Payload: payload}))
		version, err = txn.Commit(ctx)
		require.NoError(t, err)
	}
	cluster.Restart()
	requirePayload := func(index int) {
		notifications, end, err := database.ReadNotifications(ctx, positions[index])
		require.NoError(t, err)
		require.Equal(t, []kv.Notification{{Channel: "news", Payload: payloads[index], Serial: end.Serial}}, notifications)
	}
	for index := range payloads {
		requirePayload(index)
	}
	cluster.Server.RaiseHistoryFloor(uint64(version) / uint64(mvcc.EpochDuration.Microseconds()))
	_, _, err := database.ReadNotifications(ctx, positions[1])
	require.ErrorIs(t, err, kv.ErrNotificationsLost)
	requirePayload(2)
}
