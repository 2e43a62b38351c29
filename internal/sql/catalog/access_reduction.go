package catalog

import (
	"reflect"
	"slices"
)

// MayReduceAccess reports whether the state of the object with oid in changed may take a login, a privilege or a row from a role.
func (c *Catalog) MayReduceAccess(changed *Catalog, oid OID) bool {
	if oid == DatabaseOID {
		old, current := c.GetDatabase(), changed.GetDatabase()
		// The database's record has the settings of its owner's role.
		return old.losesPrivilege(&current.Header) || !slices.Equal(old.RoleSettings, current.RoleSettings) ||
			!slices.Equal(old.RoleInDatabaseSettings, current.RoleInDatabaseSettings)
	}
	before, after := c.GetObject(oid), changed.GetObject(oid)
	if role, isRole := before.(*Role); isRole {
		return after == nil || role.mayLoseAccess(after.(*Role))
	} else if before == nil || after == nil {
		return false
	}
	table, isTable := before.(*Table)
	return before.GetHeader().losesPrivilege(after.GetHeader()) || isTable && table.mayHideRows(after.(*Table))
}

// mayLoseAccess ignores only added members, and the comment.
func (r *Role) mayLoseAccess(after *Role) bool {
	attributes := r.RoleAttributes
	attributes.Members = after.Members
	return r.Name != after.Name || !reflect.DeepEqual(attributes, after.RoleAttributes) || slices.ContainsFunc(r.Members, func(member Membership) bool {
		return !slices.Contains(after.Members, member)
	})
}

func (h *Header) losesPrivilege(after *Header) bool {
	return h.GetOwner() != after.GetOwner() || slices.ContainsFunc(slices.Concat(h.ACLs, after.ACLs), func(stored StoredACL) bool {
		return slices.ContainsFunc(h.GetACL(stored.ACLScope), func(item ACLItem) bool {
			kept := after.GetACL(stored.ACLScope).SumItems(item.Grantee)
			return item.Privileges&^kept.Privileges != 0 || item.GrantOptions&^kept.GrantOptions != 0
		})
	})
}

// mayHideRows includes the options of a view, which select the role and the barrier of its query.
func (t *Table) mayHideRows(after *Table) bool {
	if t.GetOption("security_invoker") != after.GetOption("security_invoker") || t.GetOption("security_barrier") != after.GetOption("security_barrier") {
		return true
	} else if !after.RowSecurity {
		return false
	}
	return !t.RowSecurity || !t.ForcesRowSecurity && after.ForcesRowSecurity ||
		mayHideRowsByPolicy(t.Policies, after.Policies, func(a, b *Policy) bool { return reflect.DeepEqual(a, b) })
}

// mayHideRowsByPolicy calls isEquivalent with a policy of before and one of after.
func mayHideRowsByPolicy(before, after []*Policy, isEquivalent func(old, current *Policy) bool) bool {
	return slices.ContainsFunc(before, func(old *Policy) bool {
		return !slices.ContainsFunc(after, func(current *Policy) bool { return isEquivalent(old, current) })
	}) || slices.ContainsFunc(after, func(current *Policy) bool {
		return current.Restrictive && !slices.ContainsFunc(before, func(old *Policy) bool { return isEquivalent(old, current) })
	})
}

// LosesReadPrivilege reports whether roleOID has a privilege that a query can need on object, and lacks it in changed. A
// dropped object loses none. A dropped column loses its own privileges, because a REVOKE may have preceded the drop.
func (c *Catalog) LosesReadPrivilege(changed *Catalog, roleOID OID, object Object) bool {
	after := changed.GetObject(object.GetHeader().OID)
	if after == nil {
		return false
	}
	isLost := func(privilege Privileges) bool {
		// Without a stored ACL, the owner also has the privileges that do not apply to the object.
		return GetACLKind(object).GetPrivileges()&privilege != 0 && c.HasPrivilege(roleOID, object, privilege) && !changed.HasPrivilege(roleOID, after, privilege)
	}
	table, isTable := object.(*Table)
	if !isTable || table.IsType() {
		return slices.ContainsFunc([]Privileges{PrivilegeSelect, PrivilegeUsage, PrivilegeExecute}, isLost)
	}
	return slices.ContainsFunc(table.Columns, func(column Column) bool {
		return c.HasColumnPrivilege(roleOID, table, PrivilegeSelect, column.ID) && !changed.HasColumnPrivilege(roleOID, after.(*Table), PrivilegeSelect, column.ID)
	})
}

// LosesMembership reports whether roleOID lacks a direct or indirect membership in changed, or its INHERIT or SET option.
func (c *Catalog) LosesMembership(changed *Catalog, roleOID OID) bool {
	return slices.ContainsFunc([]MembershipOptions{0, OptionInherit, OptionSet}, func(options MembershipOptions) bool {
		remaining := slices.Sorted(slices.Values(changed.ListGrantedRoles(roleOID, options)))
		return slices.ContainsFunc(c.ListGrantedRoles(roleOID, options), func(oid OID) bool {
			_, exists := slices.BinarySearch(remaining, oid)
			return !exists
		})
	})
}

// LosesMembershipIn reports whether a call of pg_has_role for memberOID and role, by name or OID, can be true in c and not in changed.
func (c *Catalog) LosesMembershipIn(changed *Catalog, memberOID OID, role *Role) bool {
	current := changed.GetRole(role.OID)
	isRemoved := current == nil || current.Name != role.Name
	return c.FindAdministrator(memberOID, role, 0) != 0 && (isRemoved || changed.FindAdministrator(memberOID, current, 0) == 0) ||
		slices.ContainsFunc([]MembershipOptions{0, OptionInherit, OptionSet}, func(options MembershipOptions) bool {
			return c.IsMember(memberOID, role.OID, options) && (isRemoved || !changed.IsMember(memberOID, role.OID, options))
		})
}

// MayLoseRows reports whether a query of roleOID may see fewer rows of table under the policies and view options of changed.
func (c *Catalog) MayLoseRows(changed *Catalog, roleOID OID, table *Table) bool {
	after, access := changed.GetTable(table.OID), Access{RoleOID: roleOID}
	if after == nil {
		return false
	} else if table.Primary == nil {
		return table.GetOwner() != after.GetOwner() || table.mayHideRows(after)
	}
	selectsSameRows := func(old, current *Policy) bool {
		return old.Restrictive == current.Restrictive && slices.Equal(old.Dependencies, current.Dependencies) &&
			c.isSameStoredText(changed, old.Using, current.Using, slices.Concat(old.Dependencies, []Dependency{{OID: table.OID}}))
	}
	return changed.EnforcesPolicies(access, after) && (!c.EnforcesPolicies(access, table) ||
		mayHideRowsByPolicy(c.ListPolicies(roleOID, table, "select"), changed.ListPolicies(roleOID, after, "select"), selectsSameRows))
}
