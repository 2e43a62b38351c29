package transaction

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func TestCanRepeatValuesTakesConstantTime(t *testing.T) {
	const valueCount, timeout = 500_000, 20 * time.Second
	value := recordedValue{valueRequest: valueRequest{kind: sequenceValues}, allocatedCount: 1}
	storage := storageTxn{runner: &Runner{}}
	storage.runner.record.steps = []step{{stepEffects: stepEffects{values: slices.Repeat([]recordedValue{value}, valueCount)}}}
	storage.runner.record.replay = &replay{sequenceUses: collectSequenceUses(storage.runner.record.steps, &retryScope{firstStepIndex: 1})}
	startTime := time.Now()
	for range valueCount {
		canRepeat, err := storage.canRepeatValues(t.Context(), kv.Sequence{ID: keys.FirstTemporaryIndexID}, value)
		if err != nil || !canRepeat || time.Since(startTime) > timeout {
			require.FailNowf(t, "canRepeatValues failed or timed out", "result %t, error %v, after %v", canRepeat, err, time.Since(startTime))
		}
	}
}
