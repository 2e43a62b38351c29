package report

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"math"
)

// The geometry of the plot, in pixels.
const (
	plotWidth   = 960
	leftMargin  = 70
	rightMargin = 130
	topMargin   = 50
	panelHeight = 200
	panelGap    = 60
	plotHeight  = topMargin + 2*(panelHeight+panelGap)
)

// seriesColors is the Okabe-Ito palette, which color-blind readers can tell apart.
var seriesColors = []string{"#0072b2", "#009e73", "#d55e00", "#999999", "#cc79a7", "#e69f00"}

// panel is a chart with a logarithmic axis from 10^minExponent to 10^maxExponent.
type panel struct {
	title                    string
	top                      float64
	minExponent, maxExponent float64
	getValue                 func(Sample) float64
}

func (p panel) getY(value float64) float64 {
	fraction := (math.Log10(value) - p.minExponent) / (p.maxExponent - p.minExponent)
	return p.top + panelHeight*(1-min(max(fraction, 0), 1))
}

// WriteSVG plots throughput and p99 latency by second, and marks phases and events.
func (r *Report) WriteSVG(output io.Writer) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintf(writer, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	fmt.Fprintln(writer, `<rect width="100%" height="100%" fill="white"/>`)
	writeText(writer, leftMargin, 18, "start", "black", r.Workload+" on "+r.Target)
	panels := []panel{
		{"successful operations/s", topMargin, 0, 6, func(sample Sample) float64 { return float64(sample.Count - sample.ErrorCount) }},
		{"p99 latency, ms", topMargin + panelHeight + panelGap, -1, 4, func(sample Sample) float64 { return sample.P99 }},
	}
	for _, chart := range panels {
		r.writeAxes(writer, chart)
		r.writeTimelines(writer, chart)
		r.writeEvents(writer, chart)
	}
	fmt.Fprintln(writer, "</svg>")
	return writer.Flush()
}

func (r *Report) getX(second float64) float64 {
	secondCount := 1
	for _, phase := range r.Phases {
		secondCount = max(secondCount, phase.EndSecond)
	}
	return leftMargin + second/float64(secondCount)*(plotWidth-leftMargin-rightMargin)
}

func (r *Report) writeAxes(writer io.Writer, chart panel) {
	writeText(writer, leftMargin, chart.top-8, "start", "black", chart.title)
	for exponent := chart.minExponent; exponent <= chart.maxExponent; exponent++ {
		value := math.Pow(10, exponent)
		y := chart.getY(value)
		fmt.Fprintf(writer, `<path d="M%d %.1fH%d" stroke="#e5e5e5"/>`+"\n", leftMargin, y, plotWidth-rightMargin)
		writeText(writer, leftMargin-6, y+4, "end", "#555555", fmt.Sprintf("%.*f", max(0, -int(exponent)), value))
	}
	for _, phase := range r.Phases {
		startX, endX := r.getX(float64(phase.StartSecond)), r.getX(float64(phase.EndSecond))
		fmt.Fprintf(writer, `<path d="M%.1f %.1fv%d" stroke="#bbbbbb"/>`+"\n", endX, chart.top, panelHeight)
		writeText(writer, endX, chart.top+panelHeight+14, "middle", "#555555", fmt.Sprintf("%d s", phase.EndSecond))
		writeText(writer, (startX+endX)/2, chart.top+panelHeight+28, "middle", "#555555", phase.Name)
	}
}

func (r *Report) writeTimelines(writer io.Writer, chart panel) {
	for index, timeline := range r.Timelines {
		color := seriesColors[index%len(seriesColors)]
		fmt.Fprintf(writer, `<path fill="none" stroke="%s" stroke-width="1.5" d="`, color)
		command := "M"
		for second, sample := range timeline.Seconds {
			if sample.Count == 0 {
				command = "M"
				continue
			}
			fmt.Fprintf(writer, "%s%.1f %.1f", command, r.getX(float64(second)+0.5), chart.getY(chart.getValue(sample)))
			command = "L"
		}
		fmt.Fprintln(writer, `"/>`)
		writeText(writer, plotWidth-rightMargin+10, chart.top+float64(14+16*index), "start", color, timeline.Name)
	}
}

func (r *Report) writeEvents(writer io.Writer, chart panel) {
	for _, event := range r.Events {
		x, labelY := r.getX(event.Second), chart.top+12
		if event.Kind == MoveEvent {
			labelY += 14
		}
		fmt.Fprintf(writer, `<path d="M%.1f %.1fv%d" stroke="black" stroke-dasharray="3 3"/>`+"\n", x, chart.top, panelHeight)
		writeText(writer, x+3, labelY, "start", "black", event.Kind)
	}
}

func writeText(writer io.Writer, x, y float64, anchor, color, text string) {
	fmt.Fprintf(writer, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}
