package headroom

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const gibibyte = 1 << 30

type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (fs fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return fs.usage, nil }

func measureDisk(freeBytes, debtBytes, reservedBytes int64) Figure {
	meter := &Meter{FS: fixedUsageFS{usage: vfs.DiskUsage{TotalBytes: 100 * gibibyte, AvailBytes: uint64(freeBytes)}}}
	meter.SetDebt(debtBytes)
	meter.SetReserved(reservedBytes)
	return meter.Measure()
}

func TestThresholds(t *testing.T) {
	type verdict struct{ fitsMove, fitsRepair, fitsSnapshot, awaitsCompactions, isLow, isFull bool }
	const replicaBytes = gibibyte / 4
	for name, testCase := range map[string]struct {
		freeBytes, debtBytes, reservedBytes int64
		expected                            verdict
	}{
		"ample":                        {5 * gibibyte, 0, 0, verdict{fitsMove: true, fitsRepair: true, fitsSnapshot: true}},
		"no margin for a move":         {4 * gibibyte, 0, 0, verdict{fitsRepair: true, fitsSnapshot: true}},
		"low":                          {2.5 * gibibyte, 0, 0, verdict{fitsRepair: true, fitsSnapshot: true, isLow: true}},
		"full":                         {1.5 * gibibyte, 0, 0, verdict{fitsSnapshot: true, isLow: true, isFull: true}},
		"last third of the reserve":    {0.5 * gibibyte, 0, 0, verdict{isLow: true, isFull: true}},
		"debt refuses no write":        {5 * gibibyte, 4.5 * gibibyte, 0, verdict{awaitsCompactions: true}},
		"reservations count as used":   {5 * gibibyte, 0, 4.5 * gibibyte, verdict{fitsSnapshot: true, isLow: true, isFull: true}},
		"deletions wait for no debt":   {2.5 * gibibyte, gibibyte, 0, verdict{fitsSnapshot: true, isLow: true}},
		"debt and reservations add up": {5 * gibibyte, 1.5 * gibibyte, gibibyte, verdict{fitsRepair: true, fitsSnapshot: true, awaitsCompactions: true}},
	} {
		figure := measureDisk(testCase.freeBytes, testCase.debtBytes, testCase.reservedBytes)
		require.Equal(t, testCase.freeBytes-testCase.debtBytes-testCase.reservedBytes-maxReserveBytes, figure.Bytes, name)
		require.Equal(t, testCase.expected, verdict{
			figure.FitsReplica(replicaBytes, false), figure.FitsReplica(replicaBytes, true), figure.GetSnapshotBytes(replicaBytes) > 0,
			figure.AwaitsCompactions(), figure.IsLow(), figure.IsFull(),
		}, name)
	}
}

func TestFilesystemWithoutUsageIsUnlimited(t *testing.T) {
	figure := (&Meter{FS: vfs.NewMem()}).Measure().WithReserved(gibibyte)
	require.True(t, figure.FitsReplica(1<<40, false))
	require.Positive(t, figure.GetSnapshotBytes(1<<40))
	require.False(t, figure.IsLow())
}
