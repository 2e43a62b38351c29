package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
)

func TestShorterLastBackupWriteReplacesALongerOne(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for index, expected := range []backup.LastWrite{{}, {Key: "a longer key", StoreID: 1, Time: 2}, {Key: "short"}} {
		if index > 0 {
			require.NoError(t, saveLastBackupWrite(vfs.Default, directory, expected))
		}
		loaded, err := loadLastBackupWrite(vfs.Default, directory)
		require.NoError(t, err)
		require.Equal(t, expected, loaded)
	}
}
