package portal

import (
	"maps"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// PostgreSQL computes a row whenever a cursor passes it, under the role, the search_path and the settings of that time. So a
// stored row, and likewise the end of the rows, is stale while the session differs in anything that its execution has read.
// No move passes a stale position: ensureCurrentRows replaces or confirms the rows, or fails.

var errSessionChanged = sqlstate.Unsupportedf("continuing a precomputed cursor after a change of the role, a setting or a sequence value that its query reads").
	WithHint("Declare the cursor after the change, or close it before.")

// SessionWatch holds the session state under which an execution has computed its latest rows.
type SessionWatch struct {
	environment *exec.Environment
	statement   *exec.Statement
	// reads covers all computations, because a later one can take a value from a cache.
	reads exec.SessionReads
	// differsFromLatest is nil before the first computation.
	differsFromLatest func() bool
	// differsFromPrevious is nil unless the rows are also those of the state before the latest.
	differsFromPrevious func() bool
}

// NewSessionWatch returns a watch for a new execution of statement.
func NewSessionWatch(environment *exec.Environment, statement *exec.Statement) *SessionWatch {
	watch := &SessionWatch{environment: environment, statement: statement, reads: exec.SessionReads{}}
	if statement.Volatility != builtins.Immutable {
		// Casts and date functions read these settings without their names.
		watch.reads[&environment.Location] = func() any { return environment.Location.String() }
		watch.reads[&environment.IntervalStyle] = func() any { return environment.IntervalStyle }
	}
	if statement.CallsUserFunctions || statement.FormatsFloats() {
		watch.reads[&environment.FloatDigitReduction] = func() any { return environment.FloatDigitReduction }
	}
	return watch
}

// RecordReads calls compute, which computes rows of the statement. w may be nil.
func (w *SessionWatch) RecordReads(compute func() error) error {
	if w == nil {
		return compute()
	}
	environment := w.environment
	enclosingReads := environment.SessionReads
	environment.SessionReads, w.differsFromPrevious = w.reads, nil
	defer func() {
		environment.SessionReads = enclosingReads
		if enclosingReads != nil {
			maps.Copy(enclosingReads, w.reads)
		}
		if w.statement.Volatility == builtins.Immutable && !w.statement.ReadsFilteredRelation() {
			delete(w.reads, &environment.SearchPath)
		}
		if w.differsFromLatest == nil || w.differsFromLatest() {
			w.differsFromLatest = w.reads.Watch()
		}
	}()
	if w.differsFromLatest == nil && w.statement.ReadsFilteredRelation() {
		environment.RecordRoleRead()
	}
	return compute()
}

// LimitToRoutineInputs follows the computation of all rows at a routine's OPEN. It lets a loop over the cursor change what would
// otherwise end it: the settings, unless the statement isRepeatable, and the search_path, unless it calls user-defined functions
// and the schema is unchanged.
func (w *SessionWatch) LimitToRoutineInputs(isRepeatable bool) {
	environment := w.environment
	if getIdentity := w.reads[&environment.SearchPath]; getIdentity != nil {
		identity, hash := getIdentity(), environment.Catalog.GetHash()
		w.reads[&environment.Access] = func() any { return environment.Access }
		w.reads[&environment.SearchPath] = func() any {
			return w.statement.CallsUserFunctions && environment.Catalog.GetHash() == hash && getIdentity() != identity
		}
	}
	maps.DeleteFunc(w.reads, func(key any, _ func() any) bool { return !isRepeatable && key != &environment.Access })
	w.differsFromLatest = w.reads.Watch()
}

// hasChanged reports whether the latest rows are stale. It is false for a nil w.
func (w *SessionWatch) hasChanged() bool {
	return w != nil && w.differsFromLatest != nil && w.differsFromLatest() && (w.differsFromPrevious == nil || w.differsFromPrevious())
}

// WatchSession follows Materialize, whose rows watch has recorded.
func (p *Portal) WatchSession(watch *SessionWatch) { p.scroll.watch = watch }

// getStaleCount returns the number of first positions that are stale. The position after the last row is that of the end.
func (c *scrollState) getStaleCount() int64 {
	switch {
	case !c.watch.hasChanged():
		return c.staleCount
	case c.source == nil:
		return int64(len(c.rows)) + 1
	}
	return int64(len(c.rows))
}

// passesStalePosition reports whether a move to position does.
func (p *Portal) passesStalePosition(position int64) bool {
	scroll := &p.scroll
	rowCount, firstPosition := int64(len(scroll.rows)), max(min(scroll.position+1, position), 1)
	switch {
	case scroll.position == 0 && position <= 0, scroll.position > rowCount && position > scroll.position, firstPosition > scroll.getStaleCount():
		return false
	case firstPosition > rowCount, scroll.position == 1 && position <= 0:
		// The move passes no stored row, but PostgreSQL may find a new one.
		return p.Compiled == nil || p.Compiled.SelectsRowsBySession()
	}
	return true
}

// ensureCurrentRows precedes a move to position. An error leaves the portal failed.
func (p *Portal) ensureCurrentRows(position int64) error {
	scroll := &p.scroll
	if !p.passesStalePosition(position) {
		return nil
	}
	err := p.useSpareSource()
	if err == nil && scroll.getStaleCount() > 0 {
		err = errSessionChanged
	}
	p.HasFailed = err != nil
	return err
}
