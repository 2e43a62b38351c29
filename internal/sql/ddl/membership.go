package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var membershipOptions = map[string]catalog.MembershipOptions{"admin": catalog.OptionAdmin, "inherit": catalog.OptionInherit, "set": catalog.OptionSet}

// membershipChange is a GRANT or REVOKE of a role, without that role.
type membershipChange struct {
	isGrant, cascades bool
	members           []*catalog.Role
	// values is the subset of specified that the statement turns on.
	specified, values catalog.MembershipOptions
	// grantor is nil without GRANTED BY.
	grantor *catalog.Role
}

func (e *executor) grantRoles(statement *pg.GrantRoleStmt) (err error) {
	change := membershipChange{isGrant: statement.IsGrant, cascades: statement.Behavior == pg.DropBehavior_DROP_CASCADE}
	for _, node := range statement.Opt {
		name := node.GetDefElem().Defname
		if membershipOptions[name] == 0 {
			return sqlstate.Errorf(sqlstate.SyntaxError, `unrecognized role option "%s"`, name)
		}
		change.specified |= membershipOptions[name]
		if node.GetDefElem().Arg.GetBoolean().GetBoolval() {
			change.values |= membershipOptions[name]
		}
	}
	if statement.Grantor != nil {
		if change.grantor, err = e.resolveRole(statement.Grantor); err != nil {
			return err
		}
	}
	if change.members, err = resolveRoleList(statement.GranteeRoles, e.resolveRole); err != nil {
		return err
	}
	for _, node := range statement.GrantedRoles {
		if len(node.GetAccessPriv().Cols) > 0 {
			return sqlstate.Errorf(sqlstate.InvalidGrantOperation, "column names cannot be included in GRANT/REVOKE ROLE")
		}
		role, err := e.GetRoleNames().ResolveRole(node.GetAccessPriv().PrivName)
		if err == nil {
			err = e.changeMembers(role.OID, change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changeListedMembers is changeMembers for the members in an option, which may be nil.
func (e *executor) changeListedMembers(roleOID catalog.OID, option *pg.DefElem, change membershipChange) (err error) {
	if change.members, err = resolveRoleList(option.GetArg().GetList().GetItems(), e.resolveRole); err != nil || option == nil {
		return err
	}
	return e.changeMembers(roleOID, change)
}

func (e *executor) changeMembers(roleOID catalog.OID, change membershipChange) error {
	role, verb := e.Catalog.GetRole(roleOID), map[bool]string{true: "grant", false: "revoke"}[change.isGrant]
	name, grantorOID := e.GetRoleNames().GetName(roleOID), e.Catalog.FindAdministrator(e.Access.RoleOID, role, catalog.OptionInherit)
	if grantorOID == 0 {
		return newDenial(`%s role "%s"`, verb, name).WithDetail(`Only roles with the ADMIN option on role "%s" may %s this role.`, name, verb)
	}
	if change.grantor != nil {
		grantorOID = change.grantor.OID
		if !e.Catalog.IsMember(e.Access.RoleOID, grantorOID, catalog.OptionInherit) || change.isGrant && !role.HasMember(grantorOID, catalog.OptionAdmin) {
			return newDenial(`%s privileges as role "%s"`, verb, e.GetRoleNames().GetName(grantorOID))
		}
	}
	return cmp.Or(edit(e, role, func(role *catalog.Role) error {
		for _, member := range change.members {
			if err := cmp.Or(e.changeMember(role, member, grantorOID, change), e.Meter.Step(stepsPerEdit+len(role.Members))); err != nil {
				return err
			}
		}
		return removeDependentMemberships(role, change.cascades)
	}), e.checkRoleLimits())
}

func (e *executor) changeMember(role, member *catalog.Role, grantorOID catalog.OID, change membershipChange) error {
	names := []any{e.GetRoleNames().GetName(member.OID), role.Name, e.GetRoleNames().GetName(grantorOID)}
	index := slices.IndexFunc(role.Members, func(m catalog.Membership) bool { return m.MemberOID == member.OID && m.GrantorOID == grantorOID })
	switch {
	case index < 0 && !change.isGrant:
		e.addWarning(`role "%s" has not been granted membership in role "%s" by role "%s"`, names...)
	case index < 0 && member.OID < catalog.UserRoleOID:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `role "%s" cannot be a member of any role`, member.Name)
	case index < 0 && e.Catalog.IsMember(role.OID, member.OID, 0):
		return sqlstate.Errorf(sqlstate.InvalidGrantOperation, `role "%s" is a member of role "%s"`, role.Name, names[0])
	case index < 0:
		defaults := catalog.OptionSet | catalog.OptionInherit
		if member.NoInherit {
			defaults = catalog.OptionSet
		}
		role.Members = append(role.Members, catalog.Membership{MemberOID: member.OID, GrantorOID: grantorOID, Options: defaults&^change.specified | change.values})
	case !change.isGrant && change.specified == 0:
		role.Members = slices.Delete(role.Members, index, index+1)
	case change.isGrant && role.Members[index].Options&change.specified == change.values:
		e.addNotice(sqlstate.SuccessfulCompletion, `role "%s" has already been granted membership in role "%s" by role "%s"`, names...)
	default:
		role.Members[index].Options = role.Members[index].Options&^change.specified | change.values
	}
	return nil
}

// removeDependentMemberships removes the grants that no chain of ADMIN options connects to the creation of role.
func removeDependentMemberships(role *catalog.Role, cascades bool) error {
	isAdministrator := map[catalog.OID]bool{catalog.SystemRoleOID: true}
	for count := 0; count < len(isAdministrator); {
		count = len(isAdministrator)
		for _, membership := range role.Members {
			if isAdministrator[membership.GrantorOID] && membership.Options&catalog.OptionAdmin != 0 {
				isAdministrator[membership.MemberOID] = true
			}
		}
	}
	count := len(role.Members)
	role.Members = slices.DeleteFunc(role.Members, func(m catalog.Membership) bool { return !isAdministrator[m.GrantorOID] })
	if len(role.Members) < count && !cascades {
		return newDependentPrivilegesError()
	}
	return nil
}

func newDependentPrivilegesError() error {
	return sqlstate.Errorf(sqlstate.DependentObjectsStillExist, "dependent privileges exist").WithHint("Use CASCADE to revoke them too.")
}

// removeMemberships removes the matching grants of every role.
func (e *executor) removeMemberships(matches func(catalog.Membership) bool) error {
	for _, role := range e.Catalog.ListRoles() {
		if !slices.ContainsFunc(role.Members, matches) {
			continue
		}
		if err := edit(e, role, func(role *catalog.Role) error { role.Members = slices.DeleteFunc(role.Members, matches); return nil }); err != nil {
			return err
		}
	}
	return e.checkRoleLimits()
}
