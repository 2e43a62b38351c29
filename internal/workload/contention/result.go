package contention

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/workload/report"
)

// maxViolationCount bounds the wrong answers that a Result keeps.
const maxViolationCount = 5

const rateInterval = 10 * time.Second

// Result is the outcome of one role of a pattern at one client count.
type Result struct {
	// Name is PATTERN, or PATTERN/ROLE.
	Name        string `json:"name"`
	ClientCount int    `json:"client_count"`
	// RangeCount is zero unless the database was padded.
	RangeCount int `json:"range_count,omitempty"`
	// Sample holds the latencies of all operations, and their errors by SQLSTATE.
	report.Sample
	CommitsPerSecond float64 `json:"commits_per_second"`
	// IntervalRates has the commits per second of each complete rateInterval.
	IntervalRates []float64 `json:"interval_rates,omitempty"`
	// RetriedCount is the number of operations that Options.Retry has repeated.
	RetriedCount          int `json:"retried_count"`
	StatementFailureCount int `json:"statement_failure_count"`
	CommitFailureCount    int `json:"commit_failure_count"`
	// Kinds is empty unless the role has several kinds of operation, of which a frequent one would hide the failures of the others.
	Kinds map[string]KindResult `json:"kinds,omitempty"`
	// AcknowledgedCount <= StoredCount <= AcknowledgedCount + AmbiguousCount, or there is a violation.
	AcknowledgedCount int `json:"acknowledged_count"`
	AmbiguousCount    int `json:"ambiguous_count"`
	StoredCount       int `json:"stored_count"`
	// ErrorExamples maps a SQLSTATE and a statement to the first such error.
	ErrorExamples map[string]string `json:"error_examples,omitempty"`
	Violations    []string          `json:"violations,omitempty"`
}

// KindResult counts the operations of one kind.
type KindResult struct {
	Count        int `json:"count"`
	FailureCount int `json:"failure_count"`
}

func (r *Result) countKind(kind string, hasFailed bool) {
	counts := r.Kinds[kind]
	counts.Count++
	if hasFailed {
		counts.FailureCount++
	}
	r.Kinds[kind] = counts
}

func (r *Result) formatKinds() string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		parts = append(parts, fmt.Sprintf("%s %d/%d", kind, r.Kinds[kind].FailureCount, r.Kinds[kind].Count))
	}
	return strings.Join(parts, ", ")
}

func (r *Result) addViolation(format string, arguments ...any) {
	if len(r.Violations) < maxViolationCount {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

// JoinViolations returns an error that lists the violations in results, or nil.
func JoinViolations(results []*Result) (err error) {
	for _, result := range results {
		for _, violation := range result.Violations {
			err = errors.Join(err, fmt.Errorf("%s, %d clients: %s", result.Name, result.ClientCount, violation))
		}
	}
	return err
}

// MakeTable returns a heading and one row per result.
func MakeTable(results []*Result) [][]any {
	rows := [][]any{{"PATTERN", "CLIENTS", "COMMITS/S", "SLOWEST 10 S", "P50 MS", "P99 MS", "RETRIED", "FAILED AT STATEMENT", "AT COMMIT", "ACKNOWLEDGED", "STORED", "CHECK", "FAILED BY KIND", "ERRORS"}}
	for _, r := range results {
		formatShare := func(count int) string { return fmt.Sprintf("%.2f%%", 100*float64(count)/float64(max(r.Count, 1))) }
		verdict, errorCounts := "ok", []string{}
		if len(r.Violations) > 0 {
			verdict = "violated"
		}
		for _, cause := range slices.Sorted(maps.Keys(r.Errors)) {
			errorCounts = append(errorCounts, fmt.Sprintf("%d (%s)", r.Errors[cause], cause))
		}
		slowestRate := "-"
		if len(r.IntervalRates) > 0 {
			slowestRate = fmt.Sprintf("%.0f", slices.Min(r.IntervalRates))
		}
		rows = append(rows, []any{
			r.Name, r.ClientCount, fmt.Sprintf("%.0f", r.CommitsPerSecond), slowestRate, fmt.Sprintf("%.1f", r.P50), fmt.Sprintf("%.1f", r.P99),
			formatShare(r.RetriedCount), formatShare(r.StatementFailureCount), formatShare(r.CommitFailureCount), r.AcknowledgedCount, r.StoredCount, verdict,
			r.formatKinds(), strings.Join(errorCounts, ", "),
		})
	}
	return rows
}
