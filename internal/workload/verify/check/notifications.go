package check

import (
	"slices"

	"github.com/baltra/baltradb/internal/workload/verify/history"
)

const receivedNotifications = "received notifications"

// checkNotifications checks that each listener has received consecutive values of the counter, which include those of its interval. A
// notification of an increment that was rolled back repeats a value.
func checkNotifications(result *Result, operations []*history.Operation) {
	for _, operation := range operations {
		step := operation.FindStep(history.ReceiveNotifications)
		if step == nil {
			continue
		}
		values := slices.Concat(step.Rows...)
		result.Evidence[receivedNotifications] += len(values)
		for index := 1; index < len(values); index++ {
			if values[index] != values[index-1]+1 {
				result.addViolation("notification %d followed %d:%v", values[index], values[index-1], operation)
			}
		}
		if step.Key <= step.LastKey && (!slices.Contains(values, step.Key) || !slices.Contains(values, step.LastKey)) {
			result.addViolation("notifications between %d and %d are missing:%v", step.Key, step.LastKey, operation)
		}
	}
}
