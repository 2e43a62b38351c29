package exec

import (
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// GetRoleNames returns the names of the database's roles.
func (e *Environment) GetRoleNames() catalog.RoleNames {
	return catalog.RoleNames{Catalog: e.Catalog, DatabaseName: e.Session.GetDatabaseName()}
}

// CheckPrivilege fails unless the current user holds one of privileges on object.
func (e *Environment) CheckPrivilege(object catalog.Object, privileges catalog.Privileges) error {
	if e.CatalogObserver != nil {
		e.CatalogObserver.RecordAccess(plan.ObjectAccess{ObjectOID: object.GetHeader().OID})
	}
	return e.Catalog.CheckPrivilege(e.Access.RoleOID, object, privileges)
}

// checkExecute accepts a dropped function, which its call reports.
func (e *Environment) checkExecute(roleOID, functionOID catalog.OID) error {
	if function := e.Catalog.GetFunction(functionOID); function != nil {
		return e.Catalog.CheckPrivilege(roleOID, function, catalog.PrivilegeExecute)
	}
	return nil
}

// authorizeCall requires EXECUTE on a user-defined function. As in PostgreSQL, a query has the privileges of the role that
// has started it, whichever role fetches its rows.
func (e *execution) authorizeCall(call *builtins.Call) error {
	if e.statement == nil {
		return e.environment.checkExecute(e.environment.Access.RoleOID, call.Function.OID)
	}
	return e.environment.checkExecute(e.startRoleOID, call.Function.OID)
}

// callUserFunction is Routines.CallFunction after authorizeCall.
// The result is a copy, because a substring would retain a value whose charge has ended with the call.
func (e *execution) callUserFunction(call *builtins.Call, args []types.Datum) (result types.Datum, err error) {
	if err := e.authorizeCall(call); err != nil {
		return types.Null, err
	} else if e.needsStartIdentity(call) {
		result, err = e.callInlinedFunction(call, args)
		return result.Clone(), err
	}
	result, err = e.environment.Routines.CallFunction(e.environment, call, args)
	return result.Clone(), err
}

// SwitchToOwner makes the owner of object the current user, who cannot use SET ROLE, until the returned function is called.
// The session's settings stay, so the code of an index or a materialized view needs RunRestricted too.
func (e *Environment) SwitchToOwner(object catalog.Object) (restore func()) {
	previous := e.Identity.SwapDefiner(object.GetHeader().GetOwner())
	return func() { e.Identity.SwapDefiner(previous) }
}

// Identity is the session state that determines Environment.Access.
type Identity interface {
	// SwapDefiner overrides the session's role with roleOID, unless that is 0. It returns the previous override.
	SwapDefiner(roleOID catalog.OID) catalog.OID
	// GetSessionRole returns session_user.
	GetSessionRole() catalog.OID
	// GetSettings returns the run-time parameters in effect.
	GetSettings() *settings.Values
	// ReplaceSettings replaces the result of GetSettings, and leaves what the session keeps after the transaction unchanged.
	ReplaceSettings(values *settings.Values)
	// EnterRestrictedMode applies mode until restore is called, which also undoes every later change of the settings.
	EnterRestrictedMode(mode *RestrictedMode) (restore func())
	// IsRestricted reports whether a RestrictedMode applies.
	IsRestricted() bool
}

// GetViewer returns the recipient of the errors that report a violated constraint.
func (e *Environment) GetViewer() table.Viewer {
	return table.Viewer{Settings: &e.Settings, Catalog: e.Catalog, RoleOID: e.Access.RoleOID}
}

// checkPolicies stores row in the output registers, and applies the checks of one kind to it.
func (o *mutationOperator) checkPolicies(kind plan.PolicyCheckKind, row []types.Datum) error {
	for index, evaluate := range o.policyChecks {
		if check := &o.base.PolicyChecks[index]; check.Kind == kind {
			o.execution.storeRegisters(o.base.Outputs, row)
			if isAllowed, err := testCondition(evaluate); err != nil {
				return err
			} else if !isAllowed {
				return check.NewViolation(o.base.Target.Table.Name)
			}
		}
	}
	return nil
}

// checkAccess authorizes COPY FROM, which PostgreSQL refuses under row-level security too.
func (c *copyInput) checkAccess() error {
	schemas, access := c.environment.Catalog, c.environment.Access
	ids := make([]catalog.ColumnID, len(c.positions))
	for index, position := range c.positions {
		ids[index] = c.definition.Columns[position].ID
	}
	switch {
	case !schemas.HasColumnPrivilege(access.RoleOID, c.definition, catalog.PrivilegeInsert, ids...):
		return catalog.NewPermissionError(c.definition)
	case !schemas.EnforcesPolicies(access, c.definition):
		return nil
	case access.RejectsPolicies:
		return catalog.NewRowSecurityOffError(c.definition)
	}
	return sqlstate.Errorf(sqlstate.FeatureNotSupported, "COPY FROM not supported with row-level security").WithHint("Use INSERT statements instead.")
}
