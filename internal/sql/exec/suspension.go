package exec

import (
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A started query keeps its settings, catalog and snapshot while other statements run between its rows, so it does not matter when
// an operator evaluates an expression. See journal/started-queries.md.

const (
	// ReadAhead stops after maxReadAheadSize bytes of rows, or after the row at which it has cost maxReadAheadCost.
	maxReadAheadSize = 4 << 20
	maxReadAheadCost = admission.Cost(250 * time.Millisecond)
)

var errSettingsDiverged = sqlstate.Unsupportedf("changing a setting in a started query whose session has changed one since its start").
	WithHint("Change the session's settings before the query starts.")

// suspension is the state of a Cursor whose session can run other statements between two rows.
type suspension struct {
	roleGuard *RoleGuard
	// settings is nil if the query can change a setting itself, and so shares those of the session.
	settings *settings.Values
	// settingsVersion and undoneSettingsCount are those of the environment while settings apply.
	settingsVersion, undoneSettingsCount uint64
	// rows, from position on, precede pendingError, and that precedes the next row of the plan. rows may be nil.
	rows         *rowBuffer
	position     int
	pendingError error
	// snapshot is that of the last row of an incomplete ReadAhead, and otherwise zero.
	snapshot kv.Version
	// isLocked is set with snapshot if the remaining reads only continue one scan, which is locked whole.
	isLocked bool
}

// AllowSuspension precedes the first Next of a query between whose rows other statements can run. It returns the guard that Next applies.
func (c *Cursor) AllowSuspension() (*RoleGuard, error) {
	environment := c.environment
	s := &suspension{roleGuard: NewRoleGuard(environment, c.binding)}
	c.suspension = s
	if c.binding.CanChangeSettings {
		return s.roleGuard, nil
	}
	s.settings, s.settingsVersion, s.undoneSettingsCount = environment.Identity.GetSettings(), environment.SettingsVersion, environment.calls.undoneSettingsCount
	return s.roleGuard, c.reserve(s.settings.GetMemorySize())
}

// ReadAhead follows AllowSuspension. It computes the first rows now, so that they are read and locked as those of a plain query are.
// It does nothing for a query with effects, and leaves an error of a row to the Next that reaches it.
func (c *Cursor) ReadAhead() error {
	s, binding := c.suspension, c.binding
	if binding.Volatility == builtins.Volatile || binding.HasStatefulCalls || binding.ModifiesData || binding.LocksRows ||
		len(binding.Tables) == 0 && !binding.CallsUserFunctions {
		return nil
	}
	s.rows = &rowBuffer{memory: memoryCharge{execution: &c.execution}, width: len(c.row)}
	// Half of the query memory stays free for the statements that follow.
	maxSize := min(maxReadAheadSize, c.meter.GetMemoryLimit()/2-int(c.meter.GetMemoryAccount().GetUsed()))
	for endCost := c.meter.GetTotalCost() + maxReadAheadCost; ; {
		row, err := c.resumePlan()
		if canPostpone(err) {
			s.pendingError = err
			return nil
		} else if row == nil {
			return err
		} else if err := s.rows.appendRow(row); err != nil {
			return err
		} else if s.rows.memory.size >= maxSize || c.meter.GetTotalCost() >= endCost {
			s.snapshot = c.environment.Txn.GetSnapshot()
			s.isLocked = c.environment.Txn.HasLockedScan() && !binding.CallsUserFunctions && readsOneSpan(c.statement.Root)
			return nil
		}
	}
}

// readsOneSpan reports whether node only filters and projects the rows of one span of keys.
func readsOneSpan(node plan.Node) bool {
	structure := node.GetStructure()
	if slices.ContainsFunc(structure.Expressions, func(expr *plan.Expr) bool { return expr.ContainsKind(plan.ExprSubquery) }) {
		return false
	}
	switch node := node.(type) {
	case *plan.Scan:
		return !node.NeedsIndexJoin() && !node.HasArrayMatch()
	case *plan.Filter, *plan.Project:
		return readsOneSpan(structure.Inputs[0])
	}
	return false
}

// resume is Next for a query with a suspension.
func (c *Cursor) resume() ([]types.Datum, error) {
	s := c.suspension
	if err := s.roleGuard.CheckRole(); err != nil {
		return nil, err
	}
	if s.rows != nil {
		if s.position < s.rows.rowCount {
			s.position++
			return s.rows.getRow(s.position - 1), c.meter.Step(1)
		}
		s.rows.memory.clear()
		s.rows = nil
	}
	if s.pendingError != nil {
		return nil, s.pendingError
	} else if s.snapshot != 0 {
		c.environment.Txn.KeepSnapshot(s.snapshot, s.isLocked)
	}
	return c.resumePlan()
}

// resumePlan computes the next row of the plan under the query's settings.
func (c *Cursor) resumePlan() (row []types.Datum, err error) {
	s, environment := c.suspension, c.environment
	isReplaced := s.settings != nil && s.settings != environment.Identity.GetSettings()
	if isReplaced {
		restore, err := s.applySettings(environment)
		if err != nil {
			return nil, err
		}
		defer restore()
	}
	if err := s.roleGuard.watchRows(func() (err error) { row, err = c.computeRow(); return err }, 0); err != nil {
		return nil, err
	}
	// The binder misses some changes, such as that by a trigger of a cascade.
	if s.settings != nil && !environment.Identity.GetSettings().HasValuesOf(s.settings) {
		if isReplaced {
			return nil, errSettingsDiverged
		}
		s.settings = nil
	}
	return row, nil
}

// applySettings replaces the session's settings, except its role, until restore is called. The query's caches stay valid.
func (s *suspension) applySettings(environment *Environment) (restore func(), err error) {
	session := environment.Identity.GetSettings()
	if s.settings.RoleName != session.RoleName || s.settings.SessionUserName != session.SessionUserName {
		if s.settings, err = s.settings.WithRoles(session.SessionUserName, session.RoleName); err != nil {
			return nil, err
		}
	}
	calls := &environment.calls
	path, settingsVersion, undoneSettingsCount := environment.SearchPath, environment.SettingsVersion, calls.undoneSettingsCount
	environment.Identity.ReplaceSettings(s.settings)
	environment.SettingsVersion, calls.undoneSettingsCount = s.settingsVersion, s.undoneSettingsCount
	return func() {
		s.settingsVersion, s.undoneSettingsCount = environment.SettingsVersion, calls.undoneSettingsCount
		environment.Identity.ReplaceSettings(session)
		environment.SearchPath, environment.SettingsVersion, calls.undoneSettingsCount = path, settingsVersion, undoneSettingsCount
	}, nil
}
