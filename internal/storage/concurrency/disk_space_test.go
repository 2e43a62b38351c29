package concurrency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
)

func TestOneFullDiskStopsOnlyHeavyWriters(t *testing.T) {
	replicas := []kv.ReplicaDescriptor{{NodeID: 1}, {NodeID: 2}, {NodeID: 3}, {NodeID: 4, IsLearner: true}}
	for _, testCase := range []struct {
		levels          map[kv.NodeID]DiskLevel
		majority, level DiskLevel
	}{
		{map[kv.NodeID]DiskLevel{1: DiskFull, 2: DiskAmple, 3: DiskAmple}, DiskAmple, DiskLow},
		{map[kv.NodeID]DiskLevel{1: DiskFull, 2: DiskAmple, 3: DiskLow}, DiskLow, DiskLow},
		{map[kv.NodeID]DiskLevel{1: DiskAmple, 2: DiskFull}, DiskFull, DiskFull},
		{map[kv.NodeID]DiskLevel{1: DiskAmple, 4: DiskFull, 5: DiskFull}, DiskAmple, DiskAmple},
	} {
		majority, level := getRangeDiskLevels(replicas, testCase.levels)
		require.Equal(t, []DiskLevel{testCase.majority, testCase.level}, []DiskLevel{majority, level}, testCase.levels)
	}
}
