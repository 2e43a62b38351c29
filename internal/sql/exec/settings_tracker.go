package exec

import (
	"maps"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
)

// settingsTracker tells whether a built-in run-time parameter, such as the role, or a custom one that a result has read, has changed.
// Unlike Environment.SettingsVersion, it ignores a change that has been undone, as that of a function's SET clause is.
type settingsTracker struct {
	execution *execution
	values    *settings.Values
	// reads covers all computations of the execution, because a later one can take a value from a cache.
	reads          SessionReads
	hasReadChanged func() bool
}

// newSettingsTracker returns nil unless the statement can change the rows of node by a run-time parameter. It also returns nil
// for a volatile node, whose effects must not be repeated.
func (e *execution) newSettingsTracker(node plan.Node) *settingsTracker {
	if !e.binding.CanChangeSettings || plan.GetPlanVolatility(node) != builtins.Stable {
		return nil
	}
	tracker := &settingsTracker{execution: e}
	e.addCloser(func() { *tracker = settingsTracker{execution: e} })
	return tracker
}

// refresh reports whether the parameters differ from those of the execution's previous call. It is false for a nil t.
func (t *settingsTracker) refresh() bool {
	if t == nil {
		return false
	}
	previous := t.values
	t.values = t.execution.environment.Identity.GetSettings()
	return previous != nil && previous != t.values && (t.hasReadChanged() || !previous.HasBuiltinValuesOf(t.values))
}

// recordReads calls compute, which must follow the first refresh, and records the parameters that it reads. t may be nil.
func (t *settingsTracker) recordReads(compute func() error) error {
	if t == nil {
		return compute()
	}
	if t.reads == nil {
		t.reads = SessionReads{}
	}
	environment := t.execution.environment
	enclosingReads := environment.SessionReads
	environment.SessionReads = t.reads
	defer func() {
		environment.SessionReads, t.hasReadChanged = enclosingReads, t.reads.Watch()
		if enclosingReads != nil {
			maps.Copy(enclosingReads, t.reads)
		}
	}()
	return compute()
}
