package concurrency

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestCheckpointReadsTheChainOfManySnapshotsOnce(t *testing.T) {
	const chainLength, chainCount = 100, 4
	engine, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	indexPrefix, versions := []byte("prefix"), []kv.Version{math.MaxInt64}
	var expected []message.Extent
	for index := range kv.Version(chainLength * chainCount) {
		extent := message.Extent{From: 2 * index, To: 2*index + 2, FirstVersion: 2*index + 2, FirstTime: 1, LastTime: 1, IsBase: index%chainLength == 0}
		key := keys.ExtentSpace.AppendKey(nil, extent.AppendKey(slices.Clone(indexPrefix)))
		require.NoError(t, engine.Set(key, extent.Append(nil), pebble.NoSync))
		// The second chain has no snapshot, but its image follows one.
		if index/chainLength != 1 {
			versions = append(versions, extent.To)
		}
		if index/chainLength != 1 || extent.IsBase {
			expected = append(expected, extent)
		}
	}
	iterator, err := engine.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	page := checkpointPage{iterator: iterator}
	extents, err := page.selectExtents(indexPrefix, versions)
	require.NoError(t, err)
	require.Equal(t, expected, extents)
	require.Less(t, page.keyCount, chainLength*chainCount)
}
