package raftlog

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLogOnAnotherVolumeIsACopy(t *testing.T) {
	directory, disk := filepath.Join(t.TempDir(), "log"), t.TempDir()
	defer func(original string) { blockDeviceDirectory = original }(blockDeviceDirectory)
	blockDeviceDirectory = t.TempDir()
	var status unix.Stat_t
	require.NoError(t, unix.Stat(filepath.Dir(directory), &status))
	device := uint64(status.Dev) //nolint:unconvert // The type depends on the system.
	require.NoError(t, os.Mkdir(disk+"/vda1", 0o700))
	require.NoError(t, os.WriteFile(disk+"/vda1/partition", []byte("1\n"), 0o600))
	require.NoError(t, os.Symlink(disk+"/vda1", fmt.Sprintf("%s/%d:%d", blockDeviceDirectory, unix.Major(device), unix.Minor(device))))

	// An empty serial number stands for a system that tells none.
	for _, step := range []struct {
		serialNumber string
		isCopy       bool
	}{{"", false}, {"vol-1", false}, {"vol-1 \n", false}, {"vol-2", true}, {"vol-2", false}, {"\n", false}} {
		require.NoError(t, os.WriteFile(disk+"/serial", []byte(step.serialNumber), 0o600))
		require.Equal(t, step.isCopy, reopenLog(t, directory, true), "serial number %q", step.serialNumber)
	}
}
