package concurrency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

func TestUsageOfFormat2KeepsItsEncodingUntilABaseImage(t *testing.T) {
	expected := message.BackupState{StoreID: 1, Cursor: 2, ReplayCost: 3}
	current := new(usageRecord).encode(&expected)
	_, backup, err := decodeUsage(current)
	require.NoError(t, err)
	require.Equal(t, expected, backup)

	format2 := current[:len(current)-1]
	record, backup, err := decodeUsage(format2)
	require.NoError(t, err)
	require.GreaterOrEqual(t, backup.ReplayCost, int64(message.UntrustedReplayCost))
	require.Equal(t, format2, record.encode(&backup))
}

func TestUsageKeepsItsExcessInEveryBackupState(t *testing.T) {
	expected := usageRecord{backlog: backlogPart{lastVersion: 5, size: 6}}
	for _, expectedBackup := range []message.BackupState{{PendingVersion: 4}, {StoreID: 1}, {StoreID: 1, ReplayCost: message.UntrustedReplayCost}} {
		record, backup, err := decodeUsage(expected.encode(&expectedBackup))
		require.NoError(t, err)
		require.Equal(t, expected, record)
		require.Equal(t, expectedBackup, backup)
	}
}
