package command

import (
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

// assignSessionUser accepts only the user who has logged in. As in PostgreSQL, it resets the role.
func (e *Executor) assignSessionUser(name string, isLocal bool) error {
	e.Runner.Verifier.RecordRoleRead()
	if name != e.getSessionUserName() {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `permission denied to set session authorization "%s"`, name)
	}
	return e.assignSetting(settings.Role, settings.NoRole, isLocal)
}
