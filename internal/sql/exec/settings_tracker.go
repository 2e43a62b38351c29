package exec

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
)

// settingsTracker tells whether the run-time parameters, which include the role, have changed. Unlike Environment.SettingsVersion,
// it ignores a change that has been undone, as that of a function's SET clause is.
type settingsTracker struct {
	execution *execution
	values    *settings.Values
}

// newSettingsTracker returns nil unless the statement can change the rows of node by a run-time parameter. It also returns nil
// for a volatile node, whose effects must not be repeated.
func (e *execution) newSettingsTracker(node plan.Node) *settingsTracker {
	if !e.binding.HasStatefulCalls || plan.GetPlanVolatility(node) != builtins.Stable {
		return nil
	}
	tracker := &settingsTracker{execution: e}
	e.addCloser(func() { tracker.values = nil })
	return tracker
}

// refresh reports whether the parameters differ from those of the execution's previous call. It is false for a nil t.
func (t *settingsTracker) refresh() bool {
	if t == nil {
		return false
	}
	previous := t.values
	t.values = t.execution.environment.Identity.GetSettings()
	return previous != nil && previous != t.values && previous.Encode() != t.values.Encode()
}
