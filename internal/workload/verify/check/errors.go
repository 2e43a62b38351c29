package check

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/verify/history"
)

const (
	checkedErrors  = "errors"
	throttleErrors = "throttle errors"
	recoveries     = "commits after a throttle error"

	constraintViolationClass = "23"
	// idleHolderTimeout is how long a statement waits for an idle block before it gets 55P03.
	idleHolderTimeout = 5 * time.Second
)

var (
	// scenarioCodes are those that a scenario provokes.
	scenarioCodes = map[history.Scenario][]sqlstate.Code{
		history.Counter:     {sqlstate.NotNullViolation},
		history.Throttle:    {sqlstate.NotNullViolation},
		history.Pipeline:    {sqlstate.NotNullViolation},
		history.HTTP:        {sqlstate.NotNullViolation},
		history.Password:    {sqlstate.InvalidPassword},
		history.Load:        {sqlstate.UniqueViolation},
		history.Constraints: {sqlstate.UniqueViolation, sqlstate.ForeignKeyViolation},
		history.Deletion:    {sqlstate.DatabaseDropped, sqlstate.InvalidPassword},
	}
	retryHintExpression = regexp.MustCompile(`^retry after [0-9]+ ms$`)
)

func getSQLState(operation *history.Operation) sqlstate.Code {
	return sqlstate.Code(operation.GetSQLState())
}

func isThrottled(operation *history.Operation) bool {
	return getSQLState(operation) == sqlstate.ConfigurationLimitExceeded
}

// checkErrors checks that every statement got an answer or lost its connection, that every SQLSTATE is documented,
// and that only the database above its budget was throttled.
func checkErrors(report *Report, recorded *history.History) {
	result := report.GetResult(Errors)
	for _, operation := range recorded.Operations {
		report.OutcomeCounts[operation.Outcome]++
		if operation.Error == nil {
			continue
		}
		result.Evidence[checkedErrors]++
		if status := operation.Error.HTTPStatus; status != 0 {
			report.ErrorCounts[fmt.Sprint("HTTP ", status)]++
		} else {
			report.ErrorCounts[cmp.Or(operation.Error.SQLState, "connection")]++
		}
		switch code := getSQLState(operation); {
		case operation.Error.IsTimeout:
			result.addViolation("a statement got no answer:%v", operation)
		case operation.Error.IsMalformed:
			result.addViolation("a result was malformed:%v", operation)
		case isThrottled(operation) && operation.Scenario != history.Storage:
			checkThrottleError(report.GetResult(Throttling), operation)
		case !operation.Error.IsTransient() && !slices.Contains(scenarioCodes[operation.Scenario], code):
			result.addViolation("SQLSTATE "+string(code)+" is not documented for this operation:%v", operation)
		case strings.HasPrefix(string(code), constraintViolationClass) && operation.Scenario != history.Constraints &&
			operation.FindStep(history.Violate) == nil:
			result.addViolation("a valid row was rejected:%v", operation)
		case recorded.HasNoFaults && needsFault(operation):
			result.addViolation("the error "+cmp.Or(string(code), "of a lost connection")+" needs a fault, but no node failed:%v", operation)
		}
	}
}

// needsFault reports whether the documents allow the operation's error only when a node fails.
func needsFault(operation *history.Operation) bool {
	endsSessions := operation.Scenario == history.Deletion || operation.Scenario == history.Restore
	switch getSQLState(operation) {
	case "":
		return operation.Error.HTTPStatus == http.StatusServiceUnavailable || operation.Error.HTTPStatus == 0 && !endsSessions
	case sqlstate.AdminShutdown:
		return operation.Scenario != history.Restore
	case sqlstate.StatementCompletionUnknown, sqlstate.CannotConnectNow:
		return true
	case sqlstate.LockNotAvailable:
		return operation.End-operation.Start < idleHolderTimeout
	case sqlstate.SerializationFailure, sqlstate.DeadlockDetected:
		// The server executes an autocommit statement again.
		return !slices.ContainsFunc(operation.Steps, func(step history.Step) bool {
			return strings.HasPrefix(step.SQL, "BEGIN") || strings.HasPrefix(step.SQL, "COPY")
		})
	default:
		return false
	}
}

func checkThrottleError(result *Result, operation *history.Operation) {
	result.Evidence[throttleErrors]++
	if operation.Scenario != history.Throttle {
		result.addViolation("a database under its budget was throttled:%v", operation)
	} else if !retryHintExpression.MatchString(operation.Error.Hint) {
		result.addViolation("the hint %q does not match %s:%v", operation.Error.Hint, retryHintExpression, operation)
	}
}

// countRecoveries shows that throttling ends when the budget allows.
func countRecoveries(result *Result, operations []*history.Operation) {
	wasThrottled := false
	for _, operation := range operations {
		if isThrottled(operation) {
			wasThrottled = true
		} else if wasThrottled && operation.Outcome == history.Committed {
			wasThrottled = false
			result.Evidence[recoveries]++
		}
	}
}
