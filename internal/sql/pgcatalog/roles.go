package pgcatalog

import (
	"cmp"
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
)

func (s *scan) getRoleName(oid catalog.OID) string { return s.GetRoleNames().GetName(oid) }

// findOwner returns the owner of the object, index or type with the given OID.
func (s *scan) findOwner(oid catalog.OID) catalog.OID {
	if object := cmp.Or(s.Catalog.GetObject(oid), s.Catalog.GetTypeDefiner(oid)); object != nil {
		return object.GetHeader().GetOwner()
	} else if table := s.Catalog.GetOwningTable(oid); table != nil {
		return table.GetOwner()
	}
	return getOwner(oid)
}

// getOwner returns the owner of an object without a record.
func getOwner(oid catalog.OID) catalog.OID {
	return choose(oid < catalog.FirstUserOID, systemRoleOID, userRoleOID)
}

// isAccessible reports whether information_schema shows object to the current user.
func (s *scan) isAccessible(object catalog.Object) bool {
	roleOID := s.Access.RoleOID
	if table, isTable := object.(*catalog.Table); isTable && s.Catalog.HasColumnPrivilege(roleOID, table, ^catalog.Privileges(0)) {
		return true
	}
	return s.Catalog.HasPrivilege(roleOID, object, ^catalog.Privileges(0)) || s.Catalog.IsOwner(roleOID, object)
}

// getRoleSettings returns the settings of ALTER ROLE without and with IN DATABASE.
func (s *scan) getRoleSettings(role *catalog.Role) (global, inDatabase []string) {
	if database := s.Catalog.GetDatabase(); role.OID == userRoleOID {
		return database.RoleSettings, database.RoleInDatabaseSettings
	}
	return role.Settings, role.InDatabaseSettings
}

func getExpiry(role *catalog.Role) any {
	if role.ValidUntil == nil {
		return nil
	}
	return *role.ValidUntil
}

func (s *scan) listRoles() {
	for _, role := range s.Catalog.ListRoles() {
		assignments, _ := s.getRoleSettings(role)
		s.add("oid", role.OID, "rolname", s.getRoleName(role.OID), "rolsuper", false, "rolinherit", !role.NoInherit, "rolcreaterole", role.CanCreateRoles,
			"rolcreatedb", false, "rolcanlogin", role.CanLogin, "rolreplication", false, "rolconnlimit", -1,
			"rolpassword", "********", "rolbypassrls", role.BypassesRowSecurity, "rolvaliduntil", getExpiry(role), "rolconfig", assignments)
	}
}

func (s *scan) listUsers() {
	for _, role := range s.Catalog.ListRoles() {
		if assignments, _ := s.getRoleSettings(role); role.CanLogin {
			s.add("usename", s.getRoleName(role.OID), "usesysid", role.OID, "usecreatedb", false, "usesuper", false,
				"userepl", false, "usebypassrls", role.BypassesRowSecurity, "passwd", "********", "valuntil", getExpiry(role), "useconfig", assignments)
		}
	}
}

func (s *scan) listMemberships() {
	for _, role := range s.Catalog.ListRoles() {
		for _, m := range role.Members {
			s.add("oid", catalog.FirstUserOID+catalog.OID(len(s.rows)), "roleid", role.OID, "member", m.MemberOID, "grantor", m.GrantorOID,
				"admin_option", m.Options&catalog.OptionAdmin != 0, "inherit_option", m.Options&catalog.OptionInherit != 0,
				"set_option", m.Options&catalog.OptionSet != 0)
		}
	}
}

func (s *scan) listEnabledRoles() {
	for _, oid := range s.Catalog.ListGrantedRoles(s.Access.RoleOID, catalog.OptionInherit) {
		s.add("role_name", s.getRoleName(oid))
	}
}

func (s *scan) listPolicyRoleNames(policy *catalog.Policy) []string {
	if len(policy.RoleOIDs) == 0 {
		return []string{"public"}
	}
	return slices.Compact(slices.Sorted(slices.Values(mapSlice(policy.RoleOIDs, s.getRoleName))))
}
