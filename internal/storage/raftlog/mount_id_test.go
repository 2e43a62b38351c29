package raftlog

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheLastMountIDIsSaved(t *testing.T) {
	log, err := Open(vfs.NewMem(), "/log", testSegmentBytes)
	require.NoError(t, err)
	unknownID, err := log.ReadMountID()
	require.NoError(t, err)
	_, err = log.CompareMountID(unknownID)
	require.ErrorIs(t, err, fs.ErrNotExist)
	for _, step := range []struct {
		savedID, comparedID string
		isEqual             bool
	}{{unknownID, unknownID, false}, {"first", "first", true}, {"second", "first", false}, {"second", unknownID, false}} {
		require.NoError(t, log.SaveMountID(step.savedID))
		isEqual, err := log.CompareMountID(step.comparedID)
		require.NoError(t, err)
		require.Equal(t, step.isEqual, isEqual, "%+v", step)
	}
	require.NoError(t, log.Close())
}
