package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
)

func TestLargeValueWithoutHistoryPaysForItsLoggedCopy(t *testing.T) {
	const largeSize, smallSize = 1 << 20, 64 << 10
	for name, testCase := range map[string]struct {
		size              int
		previousValue     []byte
		expectedCopyCount float64
	}{
		"insert":       {size: largeSize, expectedCopyCount: 1.5},
		"inline undo":  {size: largeSize, previousValue: append([]byte{1}, make([]byte, largeSize-1)...), expectedCopyCount: 1.5},
		"replacement":  {size: largeSize, previousValue: bytes.Repeat([]byte{1}, largeSize), expectedCopyCount: 2},
		"small insert": {size: smallSize, expectedCopyCount: 1},
	} {
		var writer Writer
		writer.Commit([]byte("key"), make([]byte, testCase.size), 2, &Record{Version: 1, Value: testCase.previousValue})
		require.InDelta(t, testCase.expectedCopyCount, float64(writer.Cost)/float64(admission.WrittenByteCost)/float64(testCase.size), 0.02, name)
	}
}
