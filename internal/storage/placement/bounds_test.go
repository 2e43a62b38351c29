package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func TestBusyDatabaseStaysInOneRangeUntilItCools(t *testing.T) {
	p := &planner{config: DefaultConfig}
	prefix := keys.MakeDatabasePrefix(nil, "viral")
	led := &ledRange{descriptor: &kv.RangeDescriptor{Span: keys.MakePrefixSpan(prefix)}, size: rangeSize{Bytes: 2 * p.config.MaxRangeBytes, DatabaseCount: 1}}
	addSample := func(commitsPerSecond float64) {
		p.now += p.config.Interval
		led.recordLoad(p.config, p.now, commitsPerSecond, nil)
		led.recordCommitRate(p.config, p.now, commitsPerSecond)
	}
	for _, commitsPerSecond := range []float64{0, 0, busyCommitRate, 0, 0} {
		addSample(commitsPerSecond)
		require.Nil(t, p.planSizeSplit(led))
	}
	p.now += p.config.MergeDelay
	addSample(busyCommitRate - 1)
	require.EqualValues(t, 1, p.getSizeFactor(led))

	addSample(busyCommitRate)
	led.descriptor.Span.End = keys.AppendIncarnation(prefix, 1)
	require.EqualValues(t, 1, p.getSizeFactor(led), "the database is already split")
}
