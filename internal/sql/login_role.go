package sql

import (
	"cmp"
	"time"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

// getUserName returns the name that the client has sent.
func (l *Login) getUserName() string { return cmp.Or(l.roleName, l.name) }

// authorizeRole returns the role of a client that has proven its password.
func (l *Login) authorizeRole(schemas *catalog.Catalog) (*catalog.Role, error) {
	if l.roleName == "" {
		return schemas.GetRole(catalog.UserRoleOID), nil
	}
	switch role := (catalog.RoleNames{Catalog: schemas, DatabaseName: l.databaseName}).FindRole(l.roleName); {
	case role == nil || role.ValidUntil != nil && *role.ValidUntil < types.TimestampFromTime(time.Now()):
		return nil, tenant.NewLoginError(l.roleName)
	case !role.CanLogin:
		return nil, sqlstate.Errorf(sqlstate.InvalidAuthorizationSpecification, `role "%s" is not permitted to log in`, l.roleName)
	case !schemas.HasPrivilege(role.OID, schemas.GetDatabase(), catalog.PrivilegeConnect):
		return nil, sqlstate.Errorf(sqlstate.InsufficientPrivilege, `permission denied for database "%s"`, l.databaseName).
			WithDetail("User does not have CONNECT privilege.")
	default:
		return role, nil
	}
}

// makeLoginSettings applies the defaults of ALTER DATABASE and ALTER ROLE, and then the client's startup parameters.
func (s *Session) makeLoginSettings(schemas *catalog.Catalog, role *catalog.Role) (_ *settings.Values, err error) {
	checkRole := func(values *settings.Values) (err error) {
		if values.RoleName != settings.NoRole {
			_, err = catalog.RoleNames{Catalog: schemas, DatabaseName: s.tenant.Name}.ResolveSettableRole(role.OID, values.RoleName)
		}
		return err
	}
	initial := settings.Defaults.WithValidAssignments(schemas.GetSessionDefaults(role))
	if checkRole(initial) != nil { // As in PostgreSQL, a default that has become invalid is skipped.
		initial, err = initial.With(settings.Role, settings.NoRole)
	}
	if err == nil {
		initial, err = initial.WithStartupParameters(s.options.Parameters)
	}
	if err == nil && s.options.isReadOnly {
		initial, err = initial.With("default_transaction_read_only", "on")
	}
	if err != nil {
		return nil, err
	}
	return initial, checkRole(initial)
}
