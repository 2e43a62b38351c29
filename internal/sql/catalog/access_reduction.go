package catalog

import (
	"reflect"
	"slices"
)

// MayReduceAccess reports whether the state of the object with oid in changed may take a login, a privilege or a row from a role.
func (c *Catalog) MayReduceAccess(changed *Catalog, oid OID) bool {
	before, after := c.GetObject(oid), changed.GetObject(oid)
	if oid == DatabaseOID {
		before, after = c.GetDatabase(), changed.GetDatabase()
	}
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
	isIn := func(policy *Policy, table *Table) bool {
		return slices.ContainsFunc(table.Policies, func(other *Policy) bool { return reflect.DeepEqual(policy, other) })
	}
	return !t.RowSecurity || !t.ForcesRowSecurity && after.ForcesRowSecurity ||
		slices.ContainsFunc(t.Policies, func(policy *Policy) bool { return !isIn(policy, after) }) ||
		slices.ContainsFunc(after.Policies, func(policy *Policy) bool { return policy.Restrictive && !isIn(policy, t) })
}
