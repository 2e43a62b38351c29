package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteTable prints the report for a terminal.
func (r *Report) WriteTable(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(writer, "%s on %s\n", r.Workload, r.Target)
	for _, phase := range r.Phases {
		phase.writeTable(writer)
		r.writeWorstSeconds(writer, phase)
	}
	fmt.Fprintln(writer)
	writeSetups(writer, r.Setups)
	for _, note := range r.Notes {
		fmt.Fprintln(writer, note)
	}
	for _, event := range r.Events {
		fmt.Fprintf(writer, "%.1f s: %s of %s: %s\n", event.Second, event.Kind, event.Database, event.Detail)
	}
	for _, key := range slices.Sorted(maps.Keys(r.ErrorExamples)) {
		fmt.Fprintf(writer, "first error of %s: %s\n", key, r.ErrorExamples[key])
	}
	fmt.Fprintf(writer, "wrong answers: %d\n", r.WrongAnswerCount)
	for _, wrongAnswer := range r.WrongAnswers {
		fmt.Fprintln(writer, " ", wrongAnswer)
	}
	return writer.Flush()
}

func (p *Phase) writeTable(writer io.Writer) {
	fmt.Fprintf(writer, "\n%s (%d-%d s)\tCOUNT\tOK/S\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS\tFAILED\n", p.Name, p.StartSecond, p.EndSecond)
	for _, row := range p.Rows {
		indent := "  "
		if row.IsDetail {
			indent = "    "
		}
		fmt.Fprintf(writer, "%s%s\t%d\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\t%s\n",
			indent, row.Name, row.Count, row.Throughput, row.P50, row.P99, row.P999, row.Max, row.describeErrors())
	}
	if p.CPUSeconds > 0 {
		fmt.Fprintf(writer, "  server CPU: %.2f cores, %.0f µs per operation\n", p.CPUSeconds/float64(p.EndSecond-p.StartSecond), p.CPUPerOperation)
	}
	if p.WriteCallCount > 0 {
		fmt.Fprintf(writer, "  server write calls: %.2f per operation\n", p.WriteCallsPerOperation)
	}
	if p.MaxResidentSize > 0 {
		fmt.Fprintf(writer, "  largest node: %d MiB resident\n", p.MaxResidentSize>>20)
	}
}

// writeWorstSeconds prints, for each timeline, the highest p99 of any second in phase.
func (r *Report) writeWorstSeconds(writer io.Writer, phase Phase) {
	var parts []string
	for _, timeline := range r.Timelines {
		worst := slices.MaxFunc(timeline.Seconds[phase.StartSecond:phase.EndSecond], func(left, right Sample) int { return cmp.Compare(left.P99, right.P99) })
		if worst.Count > 0 {
			parts = append(parts, fmt.Sprintf("%s %.1f ms", timeline.Name, worst.P99))
		}
	}
	if len(parts) > 0 {
		fmt.Fprintf(writer, "  p99 of the worst second: %s\n", strings.Join(parts, ", "))
	}
}

func (s *Sample) describeErrors() string {
	if s.ErrorCount == 0 {
		return "0"
	}
	var parts []string
	for _, cause := range slices.Sorted(maps.Keys(s.Errors)) {
		parts = append(parts, fmt.Sprintf("%d (%s)", s.Errors[cause], cause))
	}
	return strings.Join(parts, ", ")
}
