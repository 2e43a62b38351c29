package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStorageNodeOffLoopbackNeedsABackupURL(t *testing.T) {
	for _, address := range []string{":7400", "0.0.0.0:7400", "[::]:7400"} {
		require.ErrorContains(t, backupFlags{}.checkIsExplicit(address), "--backup-url none", address)
		require.NoError(t, backupFlags{BackupURL: "none"}.checkIsExplicit(address), address)
		require.NoError(t, backupFlags{BackupURL: "s3://bucket"}.checkIsExplicit(address), address)
	}
	require.NoError(t, backupFlags{}.checkIsExplicit("127.0.0.1:7400"))
}
