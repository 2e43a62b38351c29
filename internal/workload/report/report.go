// Package report records the outcomes of a workload's operations, and prints, plots and merges the results.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

const (
	formatVersion = 1
	// maxWrongAnswerExampleCount bounds Report.WrongAnswers.
	maxWrongAnswerExampleCount = 20
)

// Report is the result of one run, or of several simultaneous ones.
type Report struct {
	FormatVersion int    `json:"format_version"`
	Workload      string `json:"workload"`
	Target        string `json:"target"`
	// Parameters are the settings of the first generator.
	Parameters     any `json:"parameters"`
	GeneratorCount int `json:"generator_count"`
	// StartTime is the start of the first phase.
	StartTime        time.Time `json:"start_time,omitzero"`
	Setups           []Setup   `json:"setups,omitempty"`
	WrongAnswerCount int64     `json:"wrong_answer_count"`
	WrongAnswers     []string  `json:"wrong_answers,omitempty"`
	// ErrorExamples holds the first message of each cause.
	ErrorExamples map[string]string `json:"error_examples,omitempty"`
	Notes         []string          `json:"notes,omitempty"`
	Events        []Event           `json:"events,omitempty"`
	Phases        []Phase           `json:"phases"`
	Timelines     []Timeline        `json:"timelines"`
}

// Event is a change in the placement of a watched database.
type Event struct {
	Second   float64 `json:"second"`
	Kind     string  `json:"kind"`
	Database string  `json:"database"`
	Detail   string  `json:"detail"`
}

// The kinds of Event.
const (
	SplitEvent = "split"
	MoveEvent  = "move"
)

// Phase is the interval [StartSecond, EndSecond) of a run.
type Phase struct {
	Name        string `json:"name"`
	StartSecond int    `json:"start_second"`
	EndSecond   int    `json:"end_second"`
	// CPUSeconds is the CPU time of all servers; zero if unknown.
	CPUSeconds float64 `json:"cpu_seconds,omitempty"`
	// CPUPerOperation is CPUSeconds over the successful operations of all rows that are not details.
	CPUPerOperation float64 `json:"cpu_per_operation_us,omitempty"`
	// WriteCallCount and WriteCallsPerOperation are the same for the write system calls of baltradb nodes.
	WriteCallCount         float64 `json:"write_call_count,omitempty"`
	WriteCallsPerOperation float64 `json:"write_calls_per_operation,omitempty"`
	// MaxResidentSize is the highest sampled memory of any node, in bytes; zero if unknown.
	MaxResidentSize int64 `json:"max_resident_bytes,omitempty"`
	Rows            []Row `json:"rows"`
}

// Row is one series in one phase.
type Row struct {
	Name string `json:"name"`
	// IsDetail marks a row that is not a further set of operations: a part of another row, or a diagnostic.
	IsDetail bool `json:"is_detail,omitempty"`
	// ExtraOperationCount is what each success adds to the phase's operations beyond the one that a row counts, such as the later statements of a page.
	ExtraOperationCount int64 `json:"extra_operation_count,omitempty"`
	// Throughput is in successful operations per second.
	Throughput float64 `json:"throughput"`
	Sample
}

// Timeline is one series by second.
type Timeline struct {
	Name    string   `json:"name"`
	Seconds []Sample `json:"seconds"`
}

// Read reads a report in JSON format.
func Read(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := &Report{}
	if err := json.Unmarshal(content, report); err != nil {
		return nil, fmt.Errorf("decoding %s: %w", path, err)
	}
	if report.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", path, report.FormatVersion, formatVersion)
	}
	return report, nil
}

// Merge adds the report of another generator of the same run.
func (r *Report) Merge(other *Report) error {
	isSameInterval := func(left, right Phase) bool { return left.Name == right.Name && left.EndSecond == right.EndSecond }
	if r.Workload != other.Workload || r.Target != other.Target || !slices.EqualFunc(r.Phases, other.Phases, isSameInterval) {
		return errors.New("the reports differ in workload, target or phases")
	}
	r.GeneratorCount += other.GeneratorCount
	r.Setups = append(r.Setups, other.Setups...)
	r.WrongAnswerCount += other.WrongAnswerCount
	r.WrongAnswers = append(r.WrongAnswers, other.WrongAnswers...)
	r.WrongAnswers = r.WrongAnswers[:min(len(r.WrongAnswers), maxWrongAnswerExampleCount)]
	if r.ErrorExamples == nil {
		r.ErrorExamples = map[string]string{}
	}
	maps.Copy(r.ErrorExamples, other.ErrorExamples)
	r.Notes, r.Events = append(r.Notes, other.Notes...), append(r.Events, other.Events...)
	for index := range r.Phases {
		r.Phases[index].merge(other.Phases[index])
	}
	for _, timeline := range other.Timelines {
		r.mergeTimeline(timeline)
	}
	r.computeSummaries()
	return nil
}

func (p *Phase) merge(other Phase) {
	// Every generator that measures CPU time measures the same servers.
	p.CPUSeconds = max(p.CPUSeconds, other.CPUSeconds)
	p.WriteCallCount = max(p.WriteCallCount, other.WriteCallCount)
	p.MaxResidentSize = max(p.MaxResidentSize, other.MaxResidentSize)
	for _, row := range other.Rows {
		if existing := p.FindRow(row.Name); existing != nil {
			existing.merge(row.Sample)
		} else {
			p.Rows = append(p.Rows, row)
		}
	}
}

// FindRow returns the named row, or nil if the series had no operation in the phase.
func (p *Phase) FindRow(name string) *Row {
	if index := slices.IndexFunc(p.Rows, func(row Row) bool { return row.Name == name }); index >= 0 {
		return &p.Rows[index]
	}
	return nil
}

func (r *Report) mergeTimeline(other Timeline) {
	index := slices.IndexFunc(r.Timelines, func(timeline Timeline) bool { return timeline.Name == other.Name })
	if index < 0 {
		r.Timelines = append(r.Timelines, other)
		return
	}
	seconds := r.Timelines[index].Seconds
	for second := range min(len(seconds), len(other.Seconds)) {
		seconds[second].merge(other.Seconds[second])
	}
}

func (r *Report) computeSummaries() {
	for phaseIndex := range r.Phases {
		phase := &r.Phases[phaseIndex]
		var successCount int64
		for rowIndex := range phase.Rows {
			row := &phase.Rows[rowIndex]
			row.ComputePercentiles()
			row.Throughput = float64(row.Count-row.ErrorCount) / float64(max(1, phase.EndSecond-phase.StartSecond))
			successCount += row.ExtraOperationCount * (row.Count - row.ErrorCount)
			if !row.IsDetail {
				successCount += row.Count - row.ErrorCount
			}
		}
		if successCount > 0 {
			phase.CPUPerOperation = phase.CPUSeconds * 1e6 / float64(successCount)
			phase.WriteCallsPerOperation = phase.WriteCallCount / float64(successCount)
		}
	}
	for _, timeline := range r.Timelines {
		for second := range timeline.Seconds {
			timeline.Seconds[second].ComputePercentiles()
		}
	}
}
