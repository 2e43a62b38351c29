package report

import (
	"fmt"
	"io"
	"slices"
	"time"
)

// Setup is one generator's creation and loading of databases.
type Setup struct {
	GeneratorIndex int       `json:"generator_index"`
	StartTime      time.Time `json:"start_time"`
	EndTime        time.Time `json:"end_time"`
	// DatabaseCount includes the ResumedCount databases that already had rows.
	DatabaseCount int64 `json:"database_count"`
	ResumedCount  int64 `json:"resumed_count"`
	// RetryCount is the number of attempts that failed and were repeated.
	RetryCount int64 `json:"retry_count"`
}

// writeSetups prints the total rate and the distribution of the generators' end times.
func writeSetups(writer io.Writer, setups []Setup) {
	if len(setups) == 0 {
		return
	}
	setups = slices.SortedFunc(slices.Values(setups), func(left, right Setup) int { return left.EndTime.Compare(right.EndTime) })
	startTime := slices.MinFunc(setups, func(left, right Setup) int { return left.StartTime.Compare(right.StartTime) }).StartTime
	getSeconds := func(percent int) float64 {
		return setups[(len(setups)*percent+99)/100-1].EndTime.Sub(startTime).Seconds()
	}
	var total Setup
	for _, setup := range setups {
		total.DatabaseCount += setup.DatabaseCount
		total.ResumedCount += setup.ResumedCount
		total.RetryCount += setup.RetryCount
	}
	fmt.Fprintf(writer, "setup: %d databases in %.1f s (%.0f/s), of which %d were resumed; %d attempts were repeated\n",
		total.DatabaseCount, getSeconds(100), float64(total.DatabaseCount)/getSeconds(100), total.ResumedCount, total.RetryCount)
	if len(setups) > 1 {
		fmt.Fprintf(writer, "setup: half of the generators had finished after %.1f s, 90%% after %.1f s, and the last after %.1f s\n",
			getSeconds(50), getSeconds(90), getSeconds(100))
	}
}
