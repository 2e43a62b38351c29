package report

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// WrongAnswerCause is the cause of a Failure whose answer was checked and found wrong.
const WrongAnswerCause = "wrong answer"

// Failure is why an operation failed. The zero value means success.
type Failure struct {
	// Cause is one of few values, such as a SQLSTATE.
	Cause string
	Err   error
}

// Recorder collects a Report. It is safe for concurrent use.
type Recorder struct {
	// phaseIndexes maps each second of the run to its phase.
	phaseIndexes []int

	mutex  sync.Mutex
	report Report
	series []*Series
}

// Series collects the outcomes of one class of operations. It is safe for concurrent use.
type Series struct {
	recorder *Recorder
	name     string
	// ExtraOperationCount is that of the series' rows. It is set before the run.
	ExtraOperationCount int64

	mutex  sync.Mutex
	phases []Sample
	// seconds is nil for a detail.
	seconds []Sample
}

// NewRecorder returns a recorder for a run with the given header.
func NewRecorder(workload, target string, parameters any) *Recorder {
	return &Recorder{report: Report{
		FormatVersion: formatVersion, Workload: workload, Target: target, Parameters: parameters,
		GeneratorCount: 1, ErrorExamples: map[string]string{},
	}}
}

// AddPhase appends a phase of whole seconds, and returns its start. All phases are added before the first series.
func (r *Recorder) AddPhase(name string, duration time.Duration) time.Duration {
	start, secondCount := r.GetDuration(), int(duration/time.Second)
	if secondCount > 0 {
		startSecond := len(r.phaseIndexes)
		r.phaseIndexes = append(r.phaseIndexes, slices.Repeat([]int{len(r.report.Phases)}, secondCount)...)
		r.report.Phases = append(r.report.Phases, Phase{Name: name, StartSecond: startSecond, EndSecond: len(r.phaseIndexes)})
	}
	return start
}

// GetDuration returns the length of all phases.
func (r *Recorder) GetDuration() time.Duration {
	return time.Duration(len(r.phaseIndexes)) * time.Second
}

func (r *Recorder) getSecond(dueTime time.Duration) int {
	return min(int(dueTime/time.Second), len(r.phaseIndexes)-1)
}

// GetPhaseIndex returns the phase of an operation that was due at dueTime.
func (r *Recorder) GetPhaseIndex(dueTime time.Duration) int {
	return r.phaseIndexes[r.getSecond(dueTime)]
}

// IsPhaseEnd reports whether a phase ends at second, which is positive.
func (r *Recorder) IsPhaseEnd(second int) bool {
	return second == len(r.phaseIndexes) || r.phaseIndexes[second] != r.phaseIndexes[second-1]
}

// SetWriteCallCount sets the servers' write system calls for the phase that ends at endSecond.
func (r *Recorder) SetWriteCallCount(endSecond int, count float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Phases[r.phaseIndexes[endSecond-1]].WriteCallCount = count
}

// SetCPUSeconds sets the servers' CPU time for the phase that ends at endSecond.
func (r *Recorder) SetCPUSeconds(endSecond int, cpuSeconds float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Phases[r.phaseIndexes[endSecond-1]].CPUSeconds = cpuSeconds
}

// ObserveResidentSize records the resident bytes of the largest node in second.
func (r *Recorder) ObserveResidentSize(second int, size int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	phase := &r.report.Phases[r.phaseIndexes[second]]
	phase.MaxResidentSize = max(phase.MaxResidentSize, size)
}

// AddSeries is AddDetail for a series that has a timeline.
func (r *Recorder) AddSeries(name string) *Series {
	series := r.AddDetail(name)
	series.seconds = make([]Sample, len(r.phaseIndexes))
	return series
}

// AddDetail adds a series whose rows are details, or returns the one of that name. It has no timeline.
func (r *Recorder) AddDetail(name string) *Series {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.IndexFunc(r.series, func(series *Series) bool { return series.name == name }); index >= 0 {
		return r.series[index]
	}
	series := &Series{recorder: r, name: name, phases: make([]Sample, len(r.report.Phases))}
	r.series = append(r.series, series)
	return series
}

// Record adds an operation that was due at dueTime, measured from the start of the run.
func (s *Series) Record(dueTime, latency time.Duration, failure Failure) {
	second := s.recorder.getSecond(dueTime)
	s.mutex.Lock()
	s.phases[s.recorder.phaseIndexes[second]].Add(latency, failure.Cause)
	if s.seconds != nil {
		s.seconds[second].Add(latency, failure.Cause)
	}
	s.mutex.Unlock()
	if failure.Cause != "" && s.seconds != nil {
		s.recorder.AddFailure(s.name, failure)
	}
}

// AddFailure counts a wrong answer and keeps examples. Series.Record calls it.
func (r *Recorder) AddFailure(source string, failure Failure) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure.Cause == WrongAnswerCause {
		r.report.WrongAnswerCount++
		if len(r.report.WrongAnswers) < maxWrongAnswerExampleCount {
			r.report.WrongAnswers = append(r.report.WrongAnswers, fmt.Sprintf("%s: %v", source, failure.Err))
		}
	} else if key := source + ", " + failure.Cause; r.report.ErrorExamples[key] == "" {
		r.report.ErrorExamples[key] = failure.Err.Error()
	}
}

// SetStartTime sets the start of the first phase.
func (r *Recorder) SetStartTime(startTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.StartTime = startTime
}

// SetSetup records this generator's setup.
func (r *Recorder) SetSetup(setup Setup) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Setups = []Setup{setup}
}

// AddNote adds a finding that is not a latency.
func (r *Recorder) AddNote(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Notes = append(r.report.Notes, fmt.Sprintf(format, arguments...))
}

// AddEvent marks a point of the timeline.
func (r *Recorder) AddEvent(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Events = append(r.report.Events, event)
}

// DescribeSecond returns a progress line with the operations that were due in second and have finished.
func (r *Recorder) DescribeSecond(second int) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	parts := []string{fmt.Sprintf("%4ds %-8s", second+1, r.report.Phases[r.phaseIndexes[second]].Name)}
	for _, series := range r.series {
		series.mutex.Lock()
		if series.seconds != nil && series.seconds[second].Count > 0 {
			sample := series.seconds[second]
			part := fmt.Sprintf("%s %d/s p99 %.1f ms", series.name, sample.Count, sample.Histogram.getPercentileMilliseconds(99))
			if sample.ErrorCount > 0 {
				part += fmt.Sprintf(" (%d failed)", sample.ErrorCount)
			}
			parts = append(parts, part)
		}
		series.mutex.Unlock()
	}
	return strings.Join(parts, " | ")
}

// Finish returns the report. No operation is recorded afterwards.
func (r *Recorder) Finish() *Report {
	for _, series := range r.series {
		hasOperations := false
		for index, sample := range series.phases {
			phase := &r.report.Phases[index]
			if sample.Count > 0 {
				phase.Rows = append(phase.Rows, Row{Name: series.name, IsDetail: series.seconds == nil, ExtraOperationCount: series.ExtraOperationCount, Sample: sample})
				hasOperations = true
			}
		}
		if hasOperations && series.seconds != nil {
			r.report.Timelines = append(r.report.Timelines, Timeline{Name: series.name, Seconds: series.seconds})
		}
	}
	r.report.computeSummaries()
	return &r.report
}
