package ddl

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/tenant"
)

// The limits of one database, which bound the work of a privilege check.
const maxRoleCount, maxMembershipCount = 1000, 10_000

// resolveGrantee returns the OID of a role, or catalog.PublicRoleOID.
func (e *executor) resolveGrantee(role *pg.RoleSpec) (catalog.OID, error) {
	if role.Roletype == pg.RoleSpecType_ROLESPEC_PUBLIC {
		return catalog.PublicRoleOID, nil
	}
	resolved, err := e.resolveRole(role)
	if err != nil {
		return 0, err
	}
	return resolved.OID, nil
}

func (e *executor) resolveRole(role *pg.RoleSpec) (*catalog.Role, error) {
	names, name := e.GetRoleNames(), role.Rolename
	switch role.Roletype {
	case pg.RoleSpecType_ROLESPEC_PUBLIC:
		name = "public"
	case pg.RoleSpecType_ROLESPEC_SESSION_USER:
		name = names.GetName(e.Identity.GetSessionRole())
	case pg.RoleSpecType_ROLESPEC_CURRENT_USER, pg.RoleSpecType_ROLESPEC_CURRENT_ROLE:
		name = names.GetName(e.Access.RoleOID)
	}
	return names.ResolveRole(name)
}

// resolveRoleList applies resolve to a list of RoleSpec nodes.
func resolveRoleList[T any](nodes []*pg.Node, resolve func(*pg.RoleSpec) (T, error)) (resolved []T, err error) {
	resolved = make([]T, len(nodes))
	for index := 0; index < len(nodes) && err == nil; index++ {
		resolved[index], err = resolve(nodes[index].GetRoleSpec())
	}
	return resolved, err
}

func newDenial(format string, args ...any) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied to "+format, args...)
}

func (e *executor) getCurrentRole() *catalog.Role {
	return cmp.Or(e.Catalog.GetRole(e.Access.RoleOID), &catalog.Role{})
}

// checkAdministrator fails unless the current user may alter, rename or drop role, as verb says.
func (e *executor) checkAdministrator(verb string, role *catalog.Role) error {
	if !e.getCurrentRole().CanCreateRoles || e.Catalog.FindAdministrator(e.Access.RoleOID, role, 0) == 0 {
		return newDenial("%s role", verb).WithDetail(
			`Only roles with the CREATEROLE attribute and the ADMIN option on role "%s" may %s this role.`, e.GetRoleNames().GetName(role.OID), verb)
	}
	return nil
}

func (e *executor) checkNewRoleName(name string) error {
	switch {
	case strings.HasPrefix(name, "pg_"):
		return sqlstate.Errorf(sqlstate.ReservedName, `role name "%s" is reserved`, name).WithDetail(`Role names starting with "pg_" are reserved.`)
	case name == tenant.MakeOperatorName(e.Session.GetDatabaseName()):
		return sqlstate.Errorf(sqlstate.ReservedName, `role name "%s" is reserved`, name).WithDetail("It is the name of the operator login.")
	case e.GetRoleNames().FindRole(name) != nil:
		return sqlstate.Errorf(sqlstate.DuplicateObject, `role "%s" already exists`, name)
	}
	return nil
}

func (e *executor) checkRoleLimits() error {
	roles, membershipCount := e.Catalog.ListRoles(), 0
	for _, role := range roles {
		membershipCount += len(role.Members)
	}
	if len(roles) > maxRoleCount || membershipCount > maxMembershipCount {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a database can have at most %d roles and %d memberships", maxRoleCount, maxMembershipCount).MarkRestriction()
	}
	return e.Meter.Step(len(roles) + membershipCount)
}

func (e *executor) createRole(statement *pg.CreateRoleStmt) error {
	options, err := collectOptions(statement.Options)
	if err != nil {
		return err
	} else if !e.getCurrentRole().CanCreateRoles {
		return newDenial("create role").WithDetail("Only roles with the CREATEROLE attribute may create roles.")
	}
	role := &catalog.Role{Header: catalog.Header{Name: statement.Role}}
	role.CanLogin = statement.StmtType == pg.RoleStmtType_ROLESTMT_USER
	if err := cmp.Or(e.setRoleAttributes("create", role, statement.Options), e.checkNewRoleName(role.Name)); err != nil {
		return err
	}
	if err := e.restrictUpgradedDefiners(); err != nil {
		return err
	}
	role.OID = e.editor.AllocateOIDs(0, 1)
	role.Members = []catalog.Membership{{MemberOID: e.Access.RoleOID, GrantorOID: catalog.SystemRoleOID, Options: catalog.OptionAdmin}}
	selfGrant := catalog.Membership{MemberOID: e.Access.RoleOID, GrantorOID: e.Access.RoleOID}
	setting, _ := e.Session.GetSetting("createrole_self_grant")
	for name := range strings.SplitSeq(strings.ToLower(setting), ",") {
		selfGrant.Options |= membershipOptions[strings.TrimSpace(name)]
	}
	if selfGrant.Options != 0 {
		role.Members = append(role.Members, selfGrant)
	}
	// A restore can have left the password of an earlier role with this name.
	if err := cmp.Or(e.put(role), e.checkRoleLimits(), e.storeVerifier(role.Name, nil)); err != nil {
		return err
	}
	parents, err := resolveRoleList(options["addroleto"].GetArg().GetList().GetItems(), e.resolveRole)
	for index := 0; index < len(parents) && err == nil; index++ {
		err = e.changeMembers(parents[index].OID, membershipChange{isGrant: true, members: []*catalog.Role{role}})
	}
	return cmp.Or(err, e.changeListedMembers(role.OID, options["rolemembers"], membershipChange{isGrant: true}),
		e.changeListedMembers(role.OID, options["adminmembers"], membershipChange{isGrant: true, specified: catalog.OptionAdmin, values: catalog.OptionAdmin}),
		e.setPassword(role, options["password"]))
}

// setRoleAttributes applies the options of CREATE ROLE or ALTER ROLE that are stored in the role's record.
func (e *executor) setRoleAttributes(verb string, role *catalog.Role, nodes []*pg.Node) error {
	for _, node := range nodes {
		option := node.GetDefElem()
		isOn, deniedAttribute := option.Arg.GetBoolean().GetBoolval(), ""
		switch option.Defname {
		case "inherit":
			role.NoInherit = !isOn
		case "createrole":
			role.CanCreateRoles = isOn
		case "canlogin":
			role.CanLogin = isOn
		case "bypassrls":
			role.BypassesRowSecurity = isOn
			if e.Access.RoleOID != catalog.UserRoleOID && !e.getCurrentRole().BypassesRowSecurity {
				deniedAttribute = "BYPASSRLS"
			}
		case "superuser", "createdb", "isreplication":
			// No role has these. The output of pg_dumpall turns them off.
			if isOn {
				deniedAttribute = strings.ToUpper(strings.TrimPrefix(option.Defname, "is"))
			}
		case "connectionlimit":
			if getOptionText(option.Arg) != "-1" {
				return sqlstate.Unsupportedf("CONNECTION LIMIT of a role")
			}
		case "validUntil":
			expiry, err := types.TimestampTZ.ParseText(&e.Settings, getOptionText(option.Arg))
			if err != nil {
				return err
			}
			role.ValidUntil = new(expiry.GetInt())
		}
		if deniedAttribute != "" && (isOn || verb == "alter") {
			return newDenial("%s role", verb).WithDetail("Only roles with the %[1]s attribute may %[2]s roles with the %[1]s attribute.", deniedAttribute, verb)
		}
	}
	return nil
}

func (e *executor) alterRole(statement *pg.AlterRoleStmt) error {
	options, err := collectOptions(statement.Options)
	if err != nil {
		return err
	}
	role, err := e.resolveRole(statement.Role)
	switch {
	case err != nil:
		return err
	case options["rolemembers"] != nil && len(options) == 1: // ALTER GROUP.
		return e.changeListedMembers(role.OID, options["rolemembers"], membershipChange{isGrant: statement.Action > 0})
	case role.OID == e.Access.RoleOID && options["password"] != nil && len(options) == 1:
		return e.setPassword(role, options["password"])
	}
	if err := e.checkAdministrator("alter", role); err != nil {
		return err
	}
	if err := edit(e, role, func(role *catalog.Role) error { return e.setRoleAttributes("alter", role, statement.Options) }); err != nil {
		return err
	}
	return cmp.Or(e.changeListedMembers(role.OID, options["rolemembers"], membershipChange{isGrant: true}), e.setPassword(role, options["password"]))
}

func (e *executor) isRoleInUse(role *catalog.Role) bool {
	return role.OID == e.Access.RoleOID || role.OID == e.Identity.GetSessionRole()
}

func (e *executor) renameRole(statement *pg.RenameStmt) error {
	role, err := e.GetRoleNames().ResolveRole(statement.Subname)
	if err != nil {
		return err
	} else if e.isRoleInUse(role) {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "session user cannot be renamed")
	}
	if err := cmp.Or(e.checkNewRoleName(statement.Newname), e.checkAdministrator("rename", role)); err != nil {
		return err
	}
	return edit(e, role, func(role *catalog.Role) error {
		role.Name = statement.Newname
		return e.moveVerifier(statement.Subname, role.Name)
	})
}

func (e *executor) dropRoles(statement *pg.DropRoleStmt) error {
	if !e.getCurrentRole().CanCreateRoles {
		return newDenial("drop role").WithDetail("Only roles with the CREATEROLE attribute and the ADMIN option on the target roles may drop roles.")
	}
	var roles []*catalog.Role
	for _, node := range statement.Roles {
		if node.GetRoleSpec().Roletype != pg.RoleSpecType_ROLESPEC_CSTRING {
			return sqlstate.Errorf(sqlstate.InvalidParameterValue, "cannot use special role specifier in DROP ROLE")
		}
		role, err := e.resolveRole(node.GetRoleSpec())
		if err == nil && e.isRoleInUse(role) {
			return sqlstate.Errorf(sqlstate.ObjectInUse, "current user cannot be dropped")
		} else if err == nil {
			roles, err = append(roles, role), cmp.Or(e.checkAdministrator("drop", role), e.Meter.Step(stepsPerEdit))
		}
		if err := e.skipMissing(statement.MissingOk, err); err != nil {
			return err
		}
	}
	for _, role := range roles {
		if err := cmp.Or(e.removeObject(role.OID), e.storeVerifier(role.Name, nil),
			e.removeMemberships(func(m catalog.Membership) bool { return m.MemberOID == role.OID })); err != nil {
			return err
		}
	}
	for _, role := range roles {
		if err := e.checkRoleUnused(role); err != nil {
			return err
		}
	}
	return nil
}
