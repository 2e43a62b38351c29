package command

import (
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *Executor) getSessionUserName() string {
	return e.environment.GetRoleNames().GetName(e.Runner.Session.GetSessionRole())
}

// checkRoleAssignment authorizes SET ROLE.
func (e *Executor) checkRoleAssignment(name string) error {
	session := &e.Runner.Session
	if session.HasDefiner() {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `cannot set parameter "role" within security-definer function`)
	} else if name == settings.NoRole {
		return nil
	}
	e.Runner.Verifier.RecordRoleRead()
	_, err := session.ResolveSettableRole(name)
	if err != nil {
		e.Runner.BeginQuery()
		e.environment.CatalogObserver.ReadCatalog()
		_, err = session.ResolveSettableRole(name)
	}
	return err
}

// assignSessionUser accepts the user who has logged in and, from the database's owner, a role that it could set. As in
// PostgreSQL, it resets the role.
func (e *Executor) assignSessionUser(name string, isLocal bool) error {
	e.Runner.Verifier.RecordRoleRead()
	names, loginOID := e.environment.GetRoleNames(), e.Runner.Session.GetLoginRole()
	if name == names.GetName(loginOID) {
		return e.assignRoles("", settings.NoRole, isLocal)
	}
	e.Runner.BeginQuery()
	e.environment.CatalogObserver.ReadCatalog()
	if _, err := names.ResolveSettableRole(loginOID, name); sqlstate.HasCode(err, sqlstate.InvalidParameterValue) {
		return err
	} else if err != nil || loginOID != catalog.UserRoleOID {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `permission denied to set session authorization "%s"`, name)
	}
	return e.assignRoles(name, settings.NoRole, isLocal)
}

// assignRoles sets the fields of settings.Values.WithRoles. sessionUserName has been authorized.
func (e *Executor) assignRoles(sessionUserName, roleName string, isLocal bool) error {
	session := &e.Runner.Session
	if session.HasDefiner() {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `cannot set parameter "session_authorization" within security-definer function`)
	}
	current, err := session.GetSettings().WithRoles(sessionUserName, settings.NoRole)
	lasting := session.GetSessionSettings()
	if err == nil && !isLocal {
		lasting, err = lasting.WithRoles(sessionUserName, settings.NoRole)
	}
	if err == nil {
		err = e.Runner.SetSettings(current, lasting)
	}
	if err != nil {
		return err
	}
	return e.assignSetting(settings.Role, roleName, isLocal)
}
