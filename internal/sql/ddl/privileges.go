package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// A database has one role, which owns every object. All privileges are recorded, but only those on schemas are checked, so
// the owner cannot lose any other.

// resolveRole accepts the names of the database's owner, and PUBLIC.
func (e *executor) resolveRole(role *pg.RoleSpec) (catalog.OID, error) {
	switch {
	case role.Roletype == pg.RoleSpecType_ROLESPEC_PUBLIC:
		return catalog.PublicRoleOID, nil
	case role.Roletype != pg.RoleSpecType_ROLESPEC_CSTRING || role.Rolename == e.Session.GetUserName():
		return catalog.UserRoleOID, nil
	case role.Rolename == "pg_database_owner":
		return catalog.DatabaseOwnerRoleOID, nil
	}
	return 0, sqlstate.Errorf(sqlstate.UndefinedObject, `role "%s" does not exist`, role.Rolename)
}

func (e *executor) checkRole(role *pg.RoleSpec) error {
	_, err := e.resolveRole(role)
	return err
}

// checkCurrentUser returns otherRoleError for an existing role other than the user.
func (e *executor) checkCurrentUser(role *pg.RoleSpec, otherRoleError error) error {
	switch oid, err := e.resolveRole(role); {
	case err != nil || oid == catalog.UserRoleOID:
		return err
	case oid == catalog.PublicRoleOID:
		return sqlstate.Errorf(sqlstate.UndefinedObject, `role "public" does not exist`)
	}
	return otherRoleError
}

func (e *executor) alterOwner(statement *pg.AlterOwnerStmt) error {
	if err := e.checkRole(statement.Newowner); err != nil {
		return err
	}
	_, err := e.resolveObject(statement.ObjectType, statement.Object)
	return err
}

func (e *executor) grant(statement *pg.GrantStmt) error {
	if statement.Grantor != nil {
		if err := e.checkCurrentUser(statement.Grantor, sqlstate.Errorf(sqlstate.FeatureNotSupported, "grantor must be current user")); err != nil {
			return err
		}
	}
	var oids []catalog.OID
	for _, name := range statement.Objects {
		resolved, err := e.resolveGrantTargets(statement, name)
		if err != nil {
			return err
		}
		oids = append(oids, resolved...)
	}
	return e.changePrivileges(statement, oids, 0)
}

func (e *executor) alterDefaultPrivileges(statement *pg.AlterDefaultPrivilegesStmt) error {
	options := map[string][]*pg.Node{}
	for _, node := range statement.Options {
		option := node.GetDefElem()
		if options[option.Defname] != nil {
			return sqlstate.Errorf(sqlstate.SyntaxError, "conflicting or redundant options")
		}
		options[option.Defname] = option.Arg.GetList().GetItems()
	}
	for _, role := range options["roles"] {
		if err := e.checkCurrentUser(role.GetRoleSpec(), sqlstate.Unsupportedf("changing the default privileges of another role")); err != nil {
			return err
		}
	}
	var oids []catalog.OID
	if options["schemas"] == nil {
		oids = []catalog.OID{catalog.DatabaseOID}
	} else if statement.Action.Objtype == pg.ObjectType_OBJECT_SCHEMA {
		return sqlstate.Errorf(sqlstate.InvalidGrantOperation, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS")
	}
	for _, name := range catalog.GetStrings(options["schemas"]) {
		oid, err := e.resolveUserSchema(name)
		if err != nil {
			return err
		}
		oids = append(oids, oid)
	}
	return e.changePrivileges(statement.Action, oids, catalog.UserRoleOID)
}

// changePrivileges applies statement to the objects with oids, or to their default privileges if creatorOID is set.
func (e *executor) changePrivileges(statement *pg.GrantStmt, oids []catalog.OID, creatorOID catalog.OID) (err error) {
	change := privilegeChange{statement: statement, grantees: make([]catalog.OID, len(statement.Grantees))}
	for index, grantee := range statement.Grantees {
		if change.grantees[index], err = e.resolveRole(grantee.GetRoleSpec()); err != nil {
			return err
		}
	}
	scope := catalog.ACLScope{Kind: aclKinds[statement.Objtype], CreatorOID: creatorOID}
	if err := change.parsePrivileges(scope); err != nil {
		return err
	}
	for _, oid := range oids {
		object := cmp.Or(e.Catalog.GetObject(oid), catalog.Object(e.Catalog.GetDatabase()))
		if err := e.Meter.Step(len(change.grantees) * (len(change.columns) + e.Catalog.GetRecordSize(oid))); err != nil {
			return err
		}
		if err := edit(e, object, func(object catalog.Object) error { return change.applyToObject(object, scope) }); err != nil {
			return err
		}
	}
	return nil
}

// privilegeChange is a GRANT or REVOKE without its objects.
type privilegeChange struct {
	statement  *pg.GrantStmt
	grantees   []catalog.OID
	privileges catalog.Privileges
	// columns is keyed by name.
	columns map[string]catalog.Privileges
}

func (c *privilegeChange) parsePrivileges(scope catalog.ACLScope) error {
	isRelation, allowed := scope == catalog.ACLScope{Kind: catalog.ACLTable}, scope.Kind.GetPrivileges()
	if isRelation {
		allowed |= catalog.ACLSequence.GetPrivileges()
	}
	if len(c.statement.Privileges) == 0 {
		c.privileges = allowed
	}
	c.columns = map[string]catalog.Privileges{}
	for _, node := range c.statement.Privileges {
		clause := node.GetAccessPriv()
		if len(clause.Cols) == 0 {
			privileges, err := parsePrivilegeName(clause.PrivName, allowed)
			if err != nil {
				return err
			}
			c.privileges |= privileges
		} else if !isRelation {
			return sqlstate.Errorf(sqlstate.InvalidGrantOperation, "column privileges are only valid for relations")
		}
		for _, name := range catalog.GetStrings(clause.Cols) {
			privileges, err := parsePrivilegeName(clause.PrivName, catalog.ACLColumn.GetPrivileges())
			if err != nil {
				return err
			}
			c.columns[name] |= privileges
		}
	}
	return nil
}

// parsePrivilegeName reads an empty name as ALL.
func parsePrivilegeName(name string, allowed catalog.Privileges) (catalog.Privileges, error) {
	if name == "" {
		return allowed, nil
	}
	bit := slices.IndexFunc(catalog.PrivilegeNames, func(known string) bool {
		return strings.ToLower(known) == name || known == "TEMPORARY" && name == "temp"
	})
	if bit < 0 {
		return 0, sqlstate.Errorf(sqlstate.SyntaxError, `unrecognized privilege type "%s"`, name)
	} else if allowed&(1<<bit) == 0 {
		return 0, sqlstate.Errorf(sqlstate.InvalidGrantOperation, "invalid privilege type %s for this kind of object", catalog.PrivilegeNames[bit])
	}
	return 1 << bit, nil
}

func (c *privilegeChange) applyToObject(object catalog.Object, scope catalog.ACLScope) error {
	table, isTable := object.(*catalog.Table)
	switch {
	case scope != catalog.ACLScope{Kind: catalog.ACLTable}:
	case !isTable && len(c.columns) > 0:
		return sqlstate.Unsupportedf("a privilege on a column of a sequence")
	case !isTable:
		scope.Kind = catalog.ACLSequence
	case len(c.statement.Privileges) > 0 && c.privileges&catalog.PrivilegeUsage != 0:
		return sqlstate.Errorf(sqlstate.InvalidGrantOperation, "invalid privilege type USAGE for table")
	default:
		if err := c.applyToColumns(table); err != nil || c.privileges == 0 {
			return err
		}
	}
	return c.applyToList(object.GetHeader(), scope, c.privileges)
}

func (c *privilegeChange) applyToColumns(table *catalog.Table) error {
	for name := range c.columns {
		if _, err := table.ResolveColumn(name); err != nil {
			return err
		}
	}
	for _, column := range table.Columns {
		scope, privileges := catalog.ACLScope{Kind: catalog.ACLColumn, ColumnID: column.ID}, c.columns[column.Name]
		// A revocation on a table covers its columns.
		if _, hasList := table.FindACL(scope); hasList && !c.statement.IsGrant {
			privileges |= c.privileges
		}
		if privileges == 0 {
			continue
		}
		if err := c.applyToList(&table.Header, scope, privileges); err != nil {
			return err
		}
	}
	return nil
}

func (c *privilegeChange) applyToList(header *catalog.Header, scope catalog.ACLScope, privileges catalog.Privileges) error {
	items := header.GetACL(scope)
	privileges &= scope.Kind.GetPrivileges()
	for _, grantee := range c.grantees {
		item := catalog.ACLItem{Grantee: grantee, Grantor: cmp.Or(scope.CreatorOID, header.GetOwner()), Privileges: privileges}
		isImplicit := grantee == catalog.UserRoleOID && scope.Kind != catalog.ACLSchema && scope.Kind != catalog.ACLColumn
		// An owner has every grant option. If one were recorded, a dump would revoke the privilege before granting it again.
		if c.statement.GrantOption && !isImplicit {
			item.GrantOptions = privileges
		}
		switch {
		case c.statement.IsGrant && c.statement.GrantOption && grantee == catalog.PublicRoleOID:
			return sqlstate.Errorf(sqlstate.InvalidGrantOperation, "grant options can only be granted to roles")
		case c.statement.IsGrant:
			items = items.Grant(item)
			continue
		case c.statement.GrantOption:
			item.Privileges = 0
		case isImplicit && len(header.MakeInitialACL(scope)) > 0:
			return sqlstate.Unsupportedf("revoking a privilege from the database's owner")
		}
		items = items.Revoke(item)
	}
	header.SetACL(scope, items)
	return nil
}
