package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func TestBusyDatabaseStaysInOneRangeUntilItCools(t *testing.T) {
	p := &planner{config: Config{MaxRangeBytes: 1 << 20}.applyDefaults()}
	prefix := keys.MakeDatabasePrefix(nil, "viral")
	led := &ledRange{descriptor: &kv.RangeDescriptor{Span: keys.MakePrefixSpan(prefix)}, size: rangeSize{Bytes: 2 * p.config.MaxRangeBytes, DatabaseCount: 1}}
	addSample := func(commitsPerSecond float64) {
		p.now += p.config.Interval
		led.recordLoad(p.config, p.now, nodeSample{}, commitsPerSecond, nil)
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

func TestOnlyAnExplicitLimitSplitsInsideALargeDatabase(t *testing.T) {
	database := keys.MakePrefixSpan(keys.MakeDatabasePrefix(nil, "large"))
	isSplit := func(config Config, span keys.Span, sizeBytes int64) bool {
		p := &planner{config: config.applyDefaults(), layout: &layout{}}
		size := rangeSize{Bytes: sizeBytes, DatabaseCount: 1}
		return p.planSizeSplit(&ledRange{descriptor: &kv.RangeDescriptor{Span: span}, size: size, sampleCount: busySampleCount}) != nil
	}
	require.True(t, isSplit(Config{}, keys.DatabasesSpan, 300<<20), "the database is not isolated yet")
	require.False(t, isSplit(Config{}, database, 100<<30))
	require.True(t, isSplit(Config{}, database, 200<<30))
	require.True(t, isSplit(Config{MaxRangeBytes: 256 << 20}, database, 300<<20))
	require.False(t, isSplit(Config{MaxRangeBytes: 1 << 20, MaxIsolatedRangeBytes: 1 << 30}, database, 300<<20))
}

func TestHomeRangeAbsorbsItsHotDatabase(t *testing.T) {
	p := &planner{config: DefaultConfig, now: DefaultConfig.MergeDelay}
	prefix := keys.MakeDatabasePrefix(nil, "large")
	makeKey := func(indexID uint32) []byte {
		return keys.AppendIndexID(keys.AppendIncarnation(slices.Clone(prefix), 1), indexID)
	}
	home, second := keys.Span{Start: prefix, End: makeKey(10)}, keys.Span{Start: makeKey(10), End: makeKey(11)}
	led := &ledRange{descriptor: &kv.RangeDescriptor{Span: second}}
	led.recordLoad(p.config, p.now, nodeSample{}, 1e6, []databaseLoad{{prefix: prefix, ruPerSecond: 1e6}})
	require.True(t, p.isMergeCandidate(led, home, rangeSize{Bytes: 100 << 30}))
	require.False(t, p.isMergeCandidate(led, home, rangeSize{Bytes: 120 << 30}))
	require.False(t, p.isMergeCandidate(led, second, rangeSize{Bytes: 300 << 20}), "the merged range would move again")
}

func TestDiskCapacityLimitsARange(t *testing.T) {
	p := &planner{config: Config{diskBytes: 80 << 30}.applyDefaults()}
	require.EqualValues(t, 10<<30, p.config.MaxIsolatedRangeBytes)
	database := keys.MakePrefixSpan(keys.MakeDatabasePrefix(nil, "large"))
	require.EqualValues(t, 2, p.getSizeFactor(&ledRange{descriptor: &kv.RangeDescriptor{Span: database}, size: rangeSize{DatabaseCount: 1}, busyUntil: 1}))
	require.EqualValues(t, 30<<30, Config{diskBytes: 80 << 30, MaxIsolatedRangeBytes: 30 << 30}.applyDefaults().MaxIsolatedRangeBytes)
}
