package workload

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/baltra/baltradb/internal/workload/report"
)

// realResult reads the figures of a merged report. Those of an absent phase or row are NaN.
type realResult struct{ *report.Report }

func (r realResult) findPhase(name string) *report.Phase {
	for index := range r.Phases {
		if r.Phases[index].Name == name {
			return &r.Phases[index]
		}
	}
	return &report.Phase{}
}

func (r realResult) getFigure(phaseName, rowName string, get func(*report.Row) float64) float64 {
	if row := r.findPhase(phaseName).FindRow(rowName); row != nil {
		return get(row)
	}
	return math.NaN()
}

func (r realResult) getP99(phaseName, rowName string) float64 {
	return r.getFigure(phaseName, rowName, func(row *report.Row) float64 { return row.P99 })
}

// getNoisyP99 returns the worse p99 of the ramp, which has the splits, and the full load.
func (r realResult) getNoisyP99(rowName string) float64 {
	p99 := r.getP99(noisyPhase, rowName)
	if rampP99 := r.getP99(rampPhase, rowName); rampP99 > p99 {
		return rampP99
	}
	return p99
}

// getFailedPercent returns the share of failures in the rows of rowNames, over the phases of phaseNames.
func (r realResult) getFailedPercent(phaseNames []string, rowNames ...string) float64 {
	var errorCount, count int64
	for _, phaseName := range phaseNames {
		for _, rowName := range rowNames {
			if row := r.findPhase(phaseName).FindRow(rowName); row != nil {
				errorCount, count = errorCount+row.ErrorCount, count+row.Count
			}
		}
	}
	return 100 * float64(errorCount) / float64(count)
}

// realTarget is met if value is at most limit.
type realTarget struct {
	metric       string
	value, limit float64
	unit         string
}

func (r realResult) listTargets() []realTarget {
	firstQueryP99, latencyLimit := max(r.getNoisyP99(firstQuerySeries), r.getNoisyP99(neighborSeries)), float64(targetLatency.Milliseconds())
	noisyPhases, servedRows := []string{rampPhase, noisyPhase}, []string{appMixSeries, steadySeries, viralSeries, firstQuerySeries, neighborSeries}
	loadedPhases := append([]string{warmupPhase, mixPhase}, noisyPhases...)
	cpuPerOperation := r.findPhase(noisyPhase).CPUPerOperation
	if cpuPerOperation == 0 {
		cpuPerOperation = math.NaN()
	}
	parameters, _ := r.Parameters.(map[string]any)
	expectedCount, isMerged := parameters["generator_count"].(float64)
	if !isMerged {
		expectedCount = math.NaN()
	}
	return []realTarget{
		{"generators without a report", expectedCount - float64(r.GeneratorCount), 0, ""},
		{"first query p99", r.getNoisyP99(firstQuerySeries), latencyLimit, " ms"},
		{"  in a noisy range", r.getNoisyP99(neighborSeries), latencyLimit, " ms"},
		{"  the worse, over the null server's", firstQueryP99 / r.getNoisyP99(nullSeries), 1.25, "x"},
		{"  the worse, over the idle null server's", firstQueryP99 / r.getP99(idlePhase, nullSeries), 1.5, "x"},
		{"app mix failed", r.getFailedPercent(loadedPhases, appMixSeries), 0, "%"},
		{"  p99 over that without noisy tenants", r.getNoisyP99(appMixSeries) / r.getP99(mixPhase, appMixSeries), 1.25, "x"},
		{"steady neighbors failed", r.getFailedPercent(loadedPhases, steadySeries), 0, "%"},
		{"  p99 over that without noisy tenants", r.getNoisyP99(steadySeries) / r.getP99(mixPhase, steadySeries), 1.25, "x"},
		{"viral tenants failed", r.getFailedPercent(noisyPhases, viralSeries), 0.1, "%"},
		{"  p99", r.getNoisyP99(viralSeries), latencyLimit, " ms"},
		{"failover: slowest app-mix operation", r.getFigure(failoverPhase, appMixSeries, func(row *report.Row) float64 { return row.Max }), 1500, " ms"},
		{"  p99 after 5 s, over that before", r.getP99(recoveredPhase, appMixSeries) / r.getP99(noisyPhase, appMixSeries), 1.25, "x"},
		{"  failed", r.getFailedPercent([]string{failoverPhase, recoveredPhase}, servedRows...), 0, "%"},
		{"failed at twice the load", r.getFailedPercent([]string{headroomPhase}, servedRows...), 0.1, "%"},
		{"wrong answers", float64(r.WrongAnswerCount), 0, ""},
		{"node CPU per operation", cpuPerOperation, 190, " µs"},
	}
}

// WriteRealSummary prints the report's table, the steps of the first queries, and then each target of the real test with its result.
func WriteRealSummary(output io.Writer, merged *report.Report) error {
	withoutSteps := *merged
	withoutSteps.Phases = nil
	for _, phase := range merged.Phases {
		phase.Rows = slices.DeleteFunc(slices.Clone(phase.Rows), func(row report.Row) bool {
			return strings.Contains(row.Name, stepInfix) || strings.Contains(row.Name, slowestInfix)
		})
		withoutSteps.Phases = append(withoutSteps.Phases, phase)
	}
	if err := withoutSteps.WriteTable(output); err != nil {
		return err
	}
	writer, result := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), realResult{merged}
	fmt.Fprintf(writer, "\nMEAN MS AT THE FULL LOAD\t%s\n", strings.Join(firstQuerySteps[:], "\t"))
	for _, infix := range []string{stepInfix, slowestInfix} {
		for _, seriesName := range []string{firstQuerySeries, neighborSeries, nullSeries} {
			fmt.Fprint(writer, seriesName, strings.TrimSuffix(infix, ": "))
			for _, step := range firstQuerySteps {
				fmt.Fprintf(writer, "\t%.1f", result.getFigure(noisyPhase, seriesName+infix+step, (*report.Row).GetMeanMilliseconds))
			}
			fmt.Fprintln(writer)
		}
	}
	fmt.Fprintln(writer, "\nTARGET\tRESULT\tLIMIT")
	for _, target := range result.listTargets() {
		value, verdict := fmt.Sprintf("%.4g%s", target.value, target.unit), "met"
		if math.IsNaN(target.value) {
			value, verdict = "-", "not measured"
		} else if target.value > target.limit {
			verdict = "MISSED"
		}
		fmt.Fprintf(writer, "%s\t%s\t%g%s\t%s\n", target.metric, value, target.limit, target.unit, verdict)
	}
	return writer.Flush()
}
