package transaction

import (
	"cmp"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/settings"
)

// resolvedRole is the result of the last lookup of the parameter role.
type resolvedRole struct {
	name        string
	sessionOID  catalog.OID
	catalogHash catalog.Hash
	oid         catalog.OID
}

// GetSessionRole implements exec.Identity.
func (s *SessionState) GetSessionRole() catalog.OID {
	name := s.current.settings.SessionUserName
	if name == "" {
		return s.GetLoginRole()
	}
	oid, _ := s.getRoleNames().ResolveSettableRole(s.GetLoginRole(), name)
	return oid
}

// GetLoginRole returns the role that has logged in.
func (s *SessionState) GetLoginRole() catalog.OID { return cmp.Or(s.loginRoleOID, catalog.UserRoleOID) }

func (s *SessionState) getRoleNames() catalog.RoleNames {
	return catalog.RoleNames{Catalog: s.environment.Catalog, DatabaseName: s.database.Name}
}

// SetSessionRole precedes the first statement of a login other than the owner's.
func (s *SessionState) SetSessionRole(roleOID catalog.OID) {
	s.loginRoleOID, s.applied, s.role = roleOID, appliedState{}, resolvedRole{}
	s.applyState()
}

// SwapDefiner implements exec.Identity.
func (s *SessionState) SwapDefiner(roleOID catalog.OID) (previous catalog.OID) {
	previous, s.current.definerOID = s.current.definerOID, roleOID
	s.applied.state.definerOID = roleOID
	if s.applyAccess() {
		s.applySearchPath()
	}
	return previous
}

// HasDefiner reports whether SwapDefiner overrides the session's role.
func (s *SessionState) HasDefiner() bool { return s.current.definerOID != 0 }

// ResolveSettableRole returns the role that SET ROLE name selects.
func (s *SessionState) ResolveSettableRole(name string) (catalog.OID, error) {
	return s.getRoleNames().ResolveSettableRole(s.GetSessionRole(), name)
}

// applyAccess derives environment.Access, and reports whether it has changed. SET ROLE trusts the session's catalog, so the role is
// authorized again in each later one: storage verifies the catalog of every statement that the role then runs.
func (s *SessionState) applyAccess() bool {
	environment, values, roleOID := s.environment, s.current.settings, s.GetSessionRole()
	if values.RoleName != settings.NoRole {
		if hash := environment.Catalog.GetHash(); s.role.name != values.RoleName || s.role.sessionOID != roleOID || s.role.catalogHash != hash {
			oid, _ := s.ResolveSettableRole(values.RoleName)
			s.role = resolvedRole{values.RoleName, roleOID, hash, oid}
		}
		roleOID = s.role.oid
	}
	previous := environment.Access
	environment.Access = catalog.Access{RoleOID: cmp.Or(s.current.definerOID, roleOID), RejectsPolicies: values.RejectsPolicies, IgnoresForce: previous.IgnoresForce}
	return environment.Access != previous
}
