package exec

import (
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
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
	return e.Catalog.CheckPrivilege(e.Access.RoleOID, object, privileges)
}

// SwitchToOwner makes the owner of object the current user, who cannot use SET ROLE, until the returned function is called.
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
	case !schemas.EnforcesPolicies(access.RoleOID, c.definition):
		return nil
	case access.RejectsPolicies:
		return catalog.NewRowSecurityOffError(c.definition)
	}
	return sqlstate.Errorf(sqlstate.FeatureNotSupported, "COPY FROM not supported with row-level security").WithHint("Use INSERT statements instead.")
}
