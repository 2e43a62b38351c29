package replica

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestCompressedBatchIsRestoredAndKeepsAMinimumSize(t *testing.T) {
	const offset, size = 5, 128 << 10
	for randomByteCount, expectedSize := range map[int]int{0: size / maxCompressionRatio, size / 2: size / 2, size - 8: size} {
		entry := make([]byte, offset+size)
		rand.Read(entry[len(entry)-randomByteCount:])
		compressed := new(applier).compressBatch(bytes.Clone(entry), offset)
		require.InDelta(t, expectedSize, len(compressed)-offset, 64)
		plain, err := new(applier).decompressBatch(compressed[offset:])
		require.NoError(t, err)
		require.Equal(t, entry[offset:], plain)
	}
}

func TestHugeRowIsReplicatedOnce(t *testing.T) {
	const offset, rowSize = 5, 3<<20 + 17
	row, otherRow := make([]byte, rowSize), make([]byte, rowSize)
	rand.Read(row)
	rand.Read(otherRow)
	changedRow := slices.Concat([]byte("longer header"), row[:rowSize/2], otherRow[rowSize/2:])
	for name, testCase := range map[string]struct {
		values       [][]byte
		expectedSize int
	}{
		"insert":          {[][]byte{row, nil, append([]byte("header"), row...)}, rowSize},
		"update":          {[][]byte{row, row[3:], row, []byte("last")}, rowSize},
		"replacement":     {[][]byte{row, otherRow, row}, 2 * rowSize},
		"partial change":  {[][]byte{row, changedRow, row}, 2 * rowSize},
		"distinct values": {[][]byte{row, otherRow}, 2 * rowSize},
		"zeros":           {slices.Repeat([][]byte{make([]byte, rowSize)}, 12), 12 * rowSize / maxCompressionRatio},
	} {
		var batch pebble.Batch
		for _, value := range testCase.values {
			require.NoError(t, batch.Set([]byte("key"), value, nil))
		}
		require.Len(t, new(applier).compressBatch(batch.Repr(), 0), batch.Len(), "before DeduplicationVersion")
		scratch := &applier{canDeduplicate: func() bool { return true }}
		compressed := scratch.compressBatch(append(make([]byte, offset), batch.Repr()...), offset)
		require.LessOrEqual(t, len(compressed), testCase.expectedSize+rowSize/5, name)
		plain, err := scratch.decompressBatch(compressed[offset:])
		require.NoError(t, err, name)
		require.True(t, bytes.Equal(batch.Repr(), plain), name)
		require.Empty(t, scratch.compressionBuffer, name)
	}
}
