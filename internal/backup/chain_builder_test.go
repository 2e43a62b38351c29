package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestFirstImageWithoutItsChangesServesNoTimeInTheGapOfARecovery(t *testing.T) {
	t.Parallel()
	firstImage := message.Extent{IsBase: true, To: 10, FirstVersion: 10, FirstTime: 100, LastTime: 100, Object: message.ObjectID{IsArchive: true}}
	changes := message.Extent{From: 10, To: 20, FirstVersion: 20, FirstTime: 200, LastTime: 200}
	gapImage := message.Extent{IsBase: true, To: 60, FirstVersion: 10, FirstTime: 100, LastTime: 600}
	buildChainAt := func(time int64, extents ...message.Extent) ([]message.Extent, error) {
		builder := chainBuilder{target: position{version: latestPosition.version, time: time}, recoveries: []RangeRecovery{{Version: 50, Time: 500}}}
		for _, extent := range extents {
			builder.addExtent(extent)
		}
		return builder.buildChain()
	}
	_, err := buildChainAt(300, firstImage, gapImage)
	require.ErrorIs(t, err, kv.ErrHistoryGap)
	for time, expected := range map[int64][]message.Extent{150: {firstImage}, 300: {firstImage, changes}, 700: {gapImage}} {
		chain, err := buildChainAt(time, firstImage, changes, gapImage)
		require.NoError(t, err)
		require.Equal(t, expected, chain)
	}
}
