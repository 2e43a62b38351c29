package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordRun returns a two-phase report with count operations of one latency in its second phase.
func recordRun(count int, latency time.Duration, failure Failure) *Report {
	recorder := NewRecorder("fleet", "baltradb", nil)
	recorder.AddPhase("warmup", time.Second)
	startTime := recorder.AddPhase("measured", 2*time.Second)
	series, detail := recorder.AddSeries("app mix"), recorder.AddDetail("insert")
	for range count {
		series.Record(startTime, latency, failure)
		detail.Record(startTime, latency, failure)
	}
	recorder.SetCPUSeconds(3, 0.098)
	return recorder.Finish()
}

func writeAndRead(t *testing.T, report *Report) (*Report, error) {
	content, err := json.Marshal(report)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return Read(path)
}

func TestMergeComputesPercentilesOfAllOperations(t *testing.T) {
	merged, err := writeAndRead(t, recordRun(980, time.Millisecond, Failure{}))
	require.NoError(t, err)
	slow, err := writeAndRead(t, recordRun(20, 5*time.Second, Failure{Cause: "timeout", Err: errors.New("example")}))
	require.NoError(t, err)
	require.NoError(t, merged.Merge(slow))

	phase := merged.Phases[1]
	row := phase.FindRow("app mix")
	require.EqualValues(t, 1000, row.Count)
	require.Equal(t, map[string]int64{"timeout": 20}, row.Errors)
	require.InEpsilon(t, 1, row.P50, 0.01)
	require.InEpsilon(t, 5000, row.P99, 0.01)
	require.InDelta(t, 490, row.Throughput, 0)
	require.InEpsilon(t, 100, phase.CPUPerOperation, 0.001, "details and failures are not operations")
	require.EqualValues(t, 1000, merged.Timelines[0].Seconds[1].Count)
	require.Equal(t, "example", merged.ErrorExamples["app mix, timeout"])
	require.Equal(t, 2, merged.GeneratorCount)
}

func TestMergeRejectsAnotherRun(t *testing.T) {
	other := recordRun(1, time.Millisecond, Failure{})
	other.Phases[1].EndSecond++
	require.ErrorContains(t, recordRun(1, time.Millisecond, Failure{}).Merge(other), "differ")

	other.FormatVersion++
	_, err := writeAndRead(t, other)
	require.ErrorContains(t, err, "format_version")
}

func TestWrongAnswersAreCountedOnceAndBounded(t *testing.T) {
	report := recordRun(100, time.Millisecond, Failure{Cause: WrongAnswerCause, Err: errors.New("returned 1, expected 2")})
	require.EqualValues(t, 100, report.WrongAnswerCount)
	require.Len(t, report.WrongAnswers, maxWrongAnswerExampleCount)

	var table bytes.Buffer
	require.NoError(t, report.WriteTable(&table))
	require.Contains(t, table.String(), "wrong answers: 100")
	require.Contains(t, table.String(), "app mix: returned 1, expected 2")
}

func TestPlotIsWellFormedAndMarksEvents(t *testing.T) {
	report := recordRun(10, time.Millisecond, Failure{})
	report.Target = "<script>"
	report.Events = []Event{{Second: 1.5, Kind: SplitEvent}}
	var plot bytes.Buffer
	require.NoError(t, report.WriteSVG(&plot))

	var document struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(plot.Bytes(), &document))
	require.Subset(t, document.Texts, []string{"fleet on <script>", "app mix", "measured", SplitEvent})
}
