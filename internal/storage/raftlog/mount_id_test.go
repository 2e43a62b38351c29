package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheLastMountIDIsSaved(t *testing.T) {
	log, err := Open(vfs.NewMem(), "/log", testSegmentBytes)
	require.NoError(t, err)
	unknownID, err := log.ReadMountID()
	require.NoError(t, err)
	require.NoError(t, log.SaveMountID(unknownID))
	require.False(t, log.IsSavedMountID(unknownID), "a filesystem in memory has no mount ID")

	require.NoError(t, log.SaveMountID("the first mount"))
	require.NoError(t, log.SaveMountID("another"))
	require.False(t, log.IsSavedMountID("the first mount"))
	require.True(t, log.IsSavedMountID("another"))
	require.NoError(t, log.Close())
}
