package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestRetentionEndsAtTheLimitOfTheIndex(t *testing.T) {
	const entryCount = 2000
	for maxIndexBytes, isRetained := range map[int64]bool{1 << 20: true, 16 << 10: false} {
		log, err := Open(vfs.NewMem(), testDirectory, 1<<10)
		require.NoError(t, err)
		group := log.GetGroup(testGroupID)
		retention := Retention{GetIndex: func(*Group) uint64 { return 1 }, MaxBytes: math.MaxInt32, MaxIndexBytes: maxIndexBytes}
		for index := uint64(1); index <= entryCount; index++ {
			group.Append([]*raftpb.Entry{MakeEntry(index, 1, raftpb.EntryNormal, []byte("command"))})
			require.NoError(t, log.Sync())
			group.MarkApplied(index)
			if compaction := log.StartCompaction(retention); compaction != nil {
				require.NoError(t, compaction.TruncateGroups())
				require.NoError(t, log.Sync())
				require.NoError(t, compaction.RemoveSegments())
			}
		}
		require.Equal(t, isRetained, group.HasEntry(1, 1), "maxIndexBytes is %d", maxIndexBytes)
		require.NoError(t, log.Close())
	}
}
