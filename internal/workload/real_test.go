package workload

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/workload/app"
	"github.com/baltra/baltradb/internal/workload/report"
)

func TestActiveDatabasesHaveLogNormalSizes(t *testing.T) {
	options, sizes := RealOptions{MedianKB: 500}.makeFleetOptions(), make([]int, 36_000)
	for number := range sizes {
		sizes[number] = options.getUserCount(number) * app.BytesPerUser
	}
	slices.Sort(sizes)
	require.InEpsilon(t, 500e3, sizes[len(sizes)/2], 0.02)
	require.InEpsilon(t, 200e6, slices.Max(sizes), 0.2)
}

func TestRealSummaryJudgesEachTarget(t *testing.T) {
	recorder := report.NewRecorder(RealWorkload, "baltradb", nil)
	rampStartTime, noisyStartTime := recorder.AddPhase(rampPhase, time.Second), recorder.AddPhase(noisyPhase, time.Second)
	recorder.AddSeries(firstQuerySeries).Record(noisyStartTime, 20*time.Millisecond, report.Failure{})
	neighbors := recorder.AddSeries(neighborSeries)
	neighbors.Record(rampStartTime, 80*time.Millisecond, report.Failure{})
	neighbors.Record(noisyStartTime, 20*time.Millisecond, report.Failure{})
	recorder.AddSeries(viralSeries).Record(rampStartTime, time.Second, report.Failure{Cause: "timeout", Err: errors.New("no answer")})
	var output strings.Builder
	require.NoError(t, WriteRealSummary(&output, recorder.Finish()))
	for _, expected := range []string{`first query p99 +20.* met`, `in a noisy range +80.* MISSED`, `viral tenants failed +100%.* MISSED`, `CPU per operation.* not measured`} {
		require.Regexp(t, expected, output.String())
	}
}
