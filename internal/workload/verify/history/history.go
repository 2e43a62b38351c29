// Package history is the record of what SQL clients sent and received during a verification run. It is the only input
// of the checkers.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// History is one run. One process records it, so all times come from one monotonic clock.
type History struct {
	Header
	Operations []*Operation
}

// Header describes a run.
type Header struct {
	Seed      uint64    `json:"seed"`
	StartTime time.Time `json:"start_time"`
	// Duration is the time during which clients began operations. The final reads follow it.
	Duration  time.Duration `json:"duration_ns"`
	NodeCount int           `json:"node_count"`
	Placement Placement     `json:"placement"`
	// HasNoFaults is the operator's statement that no node failed during the run.
	HasNoFaults bool `json:"has_no_faults,omitempty"`
}

// Placement counts the changes that polling the admin API showed. Each count is a lower bound.
type Placement struct {
	SplitCount        int `json:"split_count"`
	MergeCount        int `json:"merge_count"`
	LeaderChangeCount int `json:"leader_change_count"`
	ReplicaMoveCount  int `json:"replica_move_count"`
	// MaxRangesPerDatabase and MaxDatabasesPerRange cover the ranges of the databases under full load.
	MaxRangesPerDatabase int   `json:"max_ranges_per_database"`
	MaxDatabasesPerRange int64 `json:"max_databases_per_range"`
}

// Scenario names a set of tables and the operations on them.
type Scenario string

// The scenarios.
const (
	Lists       Scenario = "lists"
	Counter     Scenario = "counter"
	Bulk        Scenario = "bulk"
	Load        Scenario = "load"
	Aggregates  Scenario = "aggregates"
	Constraints Scenario = "constraints"
	Sequence    Scenario = "sequence"
	Lock        Scenario = "lock"
	Schema      Scenario = "schema"
	Throttle    Scenario = "throttle"
	Deletion    Scenario = "deletion"
	Dump        Scenario = "dump"
	Savepoints  Scenario = "savepoints"
	Queue       Scenario = "queue"
	Temporary   Scenario = "temporary"
	Pipeline    Scenario = "pipeline"
	HTTP        Scenario = "http"
	Password    Scenario = "password"
	Storage     Scenario = "storage"
	Restore     Scenario = "restore"
)

// Outcome is what a client knows about its operation's effect.
type Outcome string

// The outcomes. Failed includes a voluntary rollback.
const (
	Committed Outcome = "committed"
	Failed    Outcome = "failed"
	Unknown   Outcome = "unknown"
)

// Action is the meaning of a step to the checkers. A step without one only serves as evidence.
type Action string

// The actions of the Lists scenario. A read covers the lists from Key to LastKey; an absent list is empty.
const (
	// Append appends Value, which is unique, to the list Key.
	Append Action = "append"
	// ReadLists returns one row per list: its key, then its elements.
	ReadLists Action = "read lists"
	// ReadElements returns one row per element, in order: the list's key, the element's index, the element.
	ReadElements        Action = "read elements"
	Savepoint           Action = "savepoint"
	RollbackToSavepoint Action = "rollback to savepoint"
)

// The actions of the scenarios that keep one counter per database, which are those that have no actions of their own.
const (
	// Increment adds one, and may return the new value.
	Increment Action = "increment"
	// ReadCounter returns the counter, and values that each increment sets to the counter.
	ReadCounter Action = "read counter"
	// Compare returns values that are equal in every committed state.
	Compare Action = "compare"
	// Violate breaks a constraint.
	Violate Action = "violate"
)

// The actions of the Constraints scenario, on the one parent and the one child that may have Key.
const (
	InsertParent Action = "insert parent"
	InsertChild  Action = "insert child"
	// DeleteParent and DeleteChild return the deleted rows.
	DeleteParent Action = "delete parent"
	DeleteChild  Action = "delete child"
	// CountFamily returns the number of parents and of children.
	CountFamily Action = "count family"
)

// Allocate, in the Sequence scenario, returns new values of the sequence, one per row.
const Allocate Action = "allocate"

// The actions of the Deletion scenario. Key numbers the incarnations of a database name.
const (
	// CountTables returns the number of tables of a new database.
	CountTables Action = "count tables"
	// Access reads or writes the incarnation's content.
	Access         Action = "access"
	DeleteDatabase Action = "delete database"
)

// The actions of the Storage scenario.
const (
	// Grow adds rows, and may be refused.
	Grow Action = "grow"
	// MeasureSize returns the size of the rows in bytes. Value is the budget.
	MeasureSize Action = "measure size"
)

// The actions of the Restore scenario, whose writers Append to one log. Key numbers the states of a database.
const (
	// MarkState defines a state as one that the database had during the operation.
	MarkState Action = "mark state"
	// RestoreSnapshot restores state 0, and defines the last state as the one that it replaced.
	RestoreSnapshot Action = "restore snapshot"
	// ReadState returns the log of a state's clone, and ReadRestored the final log of the database itself.
	ReadState    Action = "read state"
	ReadRestored Action = "read restored"
	// RequestDeletedState restores or clones a state after its database's deletion was acknowledged.
	RequestDeletedState Action = "request deleted state"
)

// UseReplacedPassword, in the Password scenario, sends a password after its replacement was acknowledged.
const UseReplacedPassword Action = "use replaced password"

// Commit, in any scenario, is the COMMIT statement of a transaction block.
const Commit Action = "commit"

// Null stands for NULL in Step.Rows. No scenario stores a negative number.
const Null = -1

// Step is a statement, or one of the actions of a statement that has several.
type Step struct {
	Action    Action   `json:"action,omitempty"`
	Key       int64    `json:"key,omitempty"`
	LastKey   int64    `json:"last_key,omitempty"`
	Value     int64    `json:"value,omitempty"`
	SQL       string   `json:"sql,omitempty"`
	Arguments []string `json:"arguments,omitempty"`
	// IsAnswered reports that the statement succeeded. Rows then holds the integers in each row of its result.
	IsAnswered bool      `json:"is_answered,omitempty"`
	Rows       [][]int64 `json:"rows,omitempty"`
}

// Error is the error that ended an operation. SQLState is empty unless the server sent it.
type Error struct {
	SQLState string `json:"sqlstate,omitempty"`
	Message  string `json:"message"`
	Hint     string `json:"hint,omitempty"`
	// HTTPStatus is set if the admin API has refused a request of the Restore scenario.
	HTTPStatus int `json:"http_status,omitempty"`
	// IsTimeout reports that an open connection gave no answer in time.
	IsTimeout bool `json:"is_timeout,omitempty"`
	// IsMalformed reports a result that holds something other than integers.
	IsMalformed bool `json:"is_malformed,omitempty"`
}

// transientCodes are documented for any statement.
var transientCodes = []string{"40001", "40P01", "40003", "53000", "53400", "55P03", "57P01", "57P03"}

// IsTransient reports whether a correct server can give the error for any statement, and succeed on a retry.
func (e *Error) IsTransient() bool {
	return e.SQLState == "" || slices.Contains(transientCodes, e.SQLState)
}

// Operation is one transaction. In the Lock scenario it is one critical section, and Outcome is that of its write.
type Operation struct {
	Scenario Scenario `json:"scenario"`
	Database string   `json:"database"`
	// Node is the index of the query node among the SQL addresses.
	Node int `json:"node"`
	// IsFinal marks a read of the final state, which began after every other operation had ended.
	IsFinal bool `json:"is_final,omitempty"`
	// Start precedes the first byte sent, and End follows the last byte received.
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
	Outcome Outcome       `json:"outcome"`
	Error   *Error        `json:"error,omitempty"`
	Steps   []Step        `json:"steps"`
}

// FindStep returns the first step with one of the actions, or nil.
func (o *Operation) FindStep(actions ...Action) *Step {
	for index := range o.Steps {
		for _, action := range actions {
			if o.Steps[index].Action == action {
				return &o.Steps[index]
			}
		}
	}
	return nil
}

// GetSQLState returns the code of the server's error, or the empty string.
func (o *Operation) GetSQLState() string {
	if o.Error == nil {
		return ""
	}
	return o.Error.SQLState
}

// HasConflict reports whether the operation failed because of a concurrent transaction.
func (o *Operation) HasConflict() bool {
	return slices.Contains([]string{"40001", "40P01", "55P03"}, o.GetSQLState())
}

// String describes the operation for a report of a violation.
func (o *Operation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n    %s on node %d, %.6f s to %.6f s, %s", o.Database, o.Node, o.Start.Seconds(), o.End.Seconds(), o.Outcome)
	if o.Error != nil {
		fmt.Fprintf(&text, ": %s", o.Error.Message)
	}
	for _, step := range o.Steps {
		if step.SQL == "" {
			continue
		}
		fmt.Fprintf(&text, "\n      %s", strings.Join(strings.Fields(step.SQL), " "))
		if len(step.Arguments) > 0 {
			fmt.Fprintf(&text, " %q", step.Arguments)
		}
		if len(step.Rows) > 0 {
			fmt.Fprintf(&text, " -> %.400s", fmt.Sprint(step.Rows))
		}
	}
	return text.String()
}
