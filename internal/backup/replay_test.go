package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kvclient/recordstore"
)

// Each call of readWrites reads a block of every temporary file.
func TestReplayReadsSmallWritesInOneBatch(t *testing.T) {
	const keyCount = 5000
	r, span := replay{writes: recordstore.Store{Meter: admission.NewUnlimitedMeter(), MaxMemorySize: maxReplayMemorySize}}, keys.RelativeSpan
	defer r.writes.Clear()
	for number := range keyCount {
		require.NoError(t, r.writes.Add([]byte(makeKey(8, number)), make([]byte, 100), recordstore.Tag{}))
	}
	written, err := r.readWrites(&span)
	require.NoError(t, err)
	require.Equal(t, keyCount, len(written))
}
