package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRegionCoversEveryLineOfAnObject(t *testing.T) {
	require.Equal(t, region(0x1000+1), makeRegion(0x1000, lineSize))
	require.Equal(t, region(0x1000+2), makeRegion(0x1038, 16))
	require.Equal(t, region(0x1000+lineSize-1), makeRegion(0x1000, 1<<20))
}

func TestPrefetchingNeitherFaultsNorAllocates(t *testing.T) {
	unmapped := MakeFootprint((*[1 << 20]byte)(nil), "no pointer")
	require.Len(t, unmapped.regions, 1)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		unmapped.LoadObjects()
		LoadObject((*int)(nil))
		LoadStack()
	}))
}
