package replica

import (
	"bytes"
	"crypto/rand"
	"testing"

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
