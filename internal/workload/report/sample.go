package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxLatency             = 2 * time.Minute
	histogramDigitCount    = 2
	microsecondsPerMilli   = 1000.0
	maxLatencyMicroseconds = int64(maxLatency / time.Microsecond)
)

// Histogram holds latencies in microseconds. Its JSON form is HdrHistogram's compressed base64 encoding.
type Histogram struct{ values *hdrhistogram.Histogram }

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	if h.values == nil {
		return nil, nil
	}
	return h.values.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.values, err = hdrhistogram.Decode(text)
	}
	return err
}

func (h *Histogram) getOrCreateValues() *hdrhistogram.Histogram {
	if h.values == nil {
		h.values = hdrhistogram.New(1, maxLatencyMicroseconds, histogramDigitCount)
	}
	return h.values
}

func (h Histogram) getPercentileMilliseconds(percentile float64) float64 {
	if h.values == nil {
		return 0
	}
	return float64(h.values.ValueAtPercentile(percentile)) / microsecondsPerMilli
}

// Sample holds the outcomes of the operations of one series that were due in one interval.
type Sample struct {
	// Count includes the failed operations.
	Count      int64 `json:"count"`
	ErrorCount int64 `json:"error_count"`
	// Errors counts failures by SQLSTATE or another cause.
	Errors map[string]int64 `json:"errors,omitempty"`
	// The percentiles are derived from Histogram.
	P50       float64   `json:"p50_ms"`
	P99       float64   `json:"p99_ms"`
	P999      float64   `json:"p999_ms"`
	Max       float64   `json:"max_ms"`
	Histogram Histogram `json:"histogram"`
}

// Add records one operation; cause is empty if it succeeded.
func (s *Sample) Add(latency time.Duration, cause string) {
	s.Count++
	// The value is within the histogram's range, so recording cannot fail.
	_ = s.Histogram.getOrCreateValues().RecordValue(min(max(latency, 0), maxLatency).Microseconds())
	if cause != "" {
		s.addErrors(cause, 1)
	}
}

func (s *Sample) addErrors(cause string, count int64) {
	if s.Errors == nil {
		s.Errors = map[string]int64{}
	}
	s.Errors[cause] += count
	s.ErrorCount += count
}

func (s *Sample) merge(other Sample) {
	s.Count += other.Count
	for cause, count := range other.Errors {
		s.addErrors(cause, count)
	}
	if other.Histogram.values != nil {
		s.Histogram.getOrCreateValues().Merge(other.Histogram.values)
	}
}

// ComputePercentiles sets the percentiles from Histogram.
func (s *Sample) ComputePercentiles() {
	s.P50 = s.Histogram.getPercentileMilliseconds(50)
	s.P99 = s.Histogram.getPercentileMilliseconds(99)
	s.P999 = s.Histogram.getPercentileMilliseconds(99.9)
	s.Max = s.Histogram.getPercentileMilliseconds(100)
}

// GetMeanMilliseconds returns the mean latency.
func (s *Sample) GetMeanMilliseconds() float64 {
	return s.Histogram.getOrCreateValues().Mean() / microsecondsPerMilli
}
