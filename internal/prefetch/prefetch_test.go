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

func TestFootprintIsBoundedAndOmitsEmptyAndRepeatedObjects(t *testing.T) {
	var footprint Footprint
	objects := make([][1 << 10]byte, 2*maxFootprintLength)
	footprint.Add((*int)(nil), []int{}, &objects[0], objects[:1])
	require.Len(t, footprint.regions, 1)
	for index := range objects {
		footprint.Add(&objects[index])
	}
	require.Len(t, footprint.regions, maxFootprintLength)
}

func TestPrefetchingNeitherFaultsNorAllocates(t *testing.T) {
	unmapped := Footprint{regions: []region{makeRegion(0x1000, 1<<10)}}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		unmapped.Load()
		LoadObject((*int)(nil))
		LoadStack()
	}))
}
