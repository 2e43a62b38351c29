package ddl

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (e *executor) grant(statement *pg.GrantStmt) error {
	if statement.Grantor != nil {
		if grantor, err := e.resolveRole(statement.Grantor); err != nil {
			return err
		} else if grantor.OID != e.Access.RoleOID {
			return sqlstate.Errorf(sqlstate.FeatureNotSupported, "grantor must be current user")
		}
	}
	var oids []catalog.OID
	for _, name := range statement.Objects {
		resolved, err := resolveUnowned(e, func() ([]catalog.OID, error) { return e.resolveGrantTargets(statement, name) })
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
	creators, err := resolveRoleList(options["roles"], e.resolveRole)
	if err != nil {
		return err
	} else if len(creators) == 0 {
		creators = []*catalog.Role{e.getCurrentRole()}
	}
	var oids []catalog.OID
	if options["schemas"] == nil {
		oids = []catalog.OID{catalog.DatabaseOID}
	} else if statement.Action.Objtype == pg.ObjectType_OBJECT_SCHEMA {
		return sqlstate.Errorf(sqlstate.InvalidGrantOperation, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS")
	}
	for _, name := range catalog.GetStrings(options["schemas"]) {
		oid, err := resolveUnowned(e, func() (catalog.OID, error) { return e.resolveUserSchema(name) })
		if err != nil {
			return err
		}
		oids = append(oids, oid)
	}
	for _, creator := range creators {
		if !e.Catalog.IsMember(e.Access.RoleOID, creator.OID, catalog.OptionInherit) {
			return newDenial("change default privileges")
		} else if err := e.changePrivileges(statement.Action, oids, creator.OID); err != nil {
			return err
		}
	}
	return nil
}

// changePrivileges applies statement to the objects with oids, or to their default privileges if creatorOID is set.
func (e *executor) changePrivileges(statement *pg.GrantStmt, oids []catalog.OID, creatorOID catalog.OID) (err error) {
	change := privilegeChange{executor: e, statement: statement}
	if change.grantees, err = resolveRoleList(statement.Grantees, e.resolveGrantee); err != nil {
		return err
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

// restrictUpgradedDefiners precedes the creation of a role. If that is the first, no role can depend on the EXECUTE of PUBLIC yet,
// so it is withheld from each SECURITY DEFINER function whose revocation may be lost.
func (e *executor) restrictUpgradedDefiners() error {
	if slices.ContainsFunc(e.Catalog.ListRoles(), func(role *catalog.Role) bool { return role.OID >= catalog.FirstUserOID }) {
		return nil
	}
	scope := catalog.ACLScope{Kind: catalog.ACLFunction}
	for function := range catalog.IterateObjects[*catalog.Function](e.Catalog) {
		if !function.SecurityDefiner || !function.MayLackRevocation() {
			continue
		}
		if err := edit(e, function, func(function *catalog.Function) error {
			publicItem := catalog.ACLItem{Grantee: catalog.PublicRoleOID, Grantor: function.GetOwner(), Privileges: scope.Kind.GetPrivileges()}
			function.SetACL(scope, function.GetACL(scope).Revoke(publicItem))
			return nil
		}); err != nil {
			return err
		}
		e.addWarning(`roles need GRANT EXECUTE on the SECURITY DEFINER function "%s", because an earlier release may have discarded its REVOKE`, function.Name)
	}
	return nil
}

// privilegeChange is a GRANT or REVOKE without its objects.
type privilegeChange struct {
	*executor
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
	return c.applyToList(object, scope, c.privileges)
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
		if err := c.applyToList(table, scope, privileges); err != nil {
			return err
		}
	}
	return nil
}

// includeTableACL returns items, a list of header, together with the table's list if scope is a column's.
func includeTableACL(header *catalog.Header, scope catalog.ACLScope, items catalog.ACL) catalog.ACL {
	if scope.Kind == catalog.ACLColumn {
		return slices.Concat(header.GetACL(catalog.ACLScope{Kind: catalog.ACLTable}), items)
	}
	return items
}

// chooseGrantor returns the role of the current user that has the most grant options among privileges, and those options.
func (c *privilegeChange) chooseGrantor(object catalog.Object, scope catalog.ACLScope, privileges catalog.Privileges) (best catalog.ACLItem, _ error) {
	if scope.CreatorOID != 0 {
		return catalog.ACLItem{Grantor: scope.CreatorOID, Privileges: privileges}, nil
	}
	header, roleOIDs := object.GetHeader(), c.Catalog.ListGrantedRoles(c.Access.RoleOID, catalog.OptionInherit)
	items := includeTableACL(header, scope, header.GetACL(scope))
	for _, oid := range roleOIDs {
		options := privileges
		if oid != header.GetOwner() {
			options &= items.SumItems(oid).GrantOptions
		}
		if bits.OnesCount32(uint32(options)) > bits.OnesCount32(uint32(best.Privileges)) {
			best = catalog.ACLItem{Grantor: oid, Privileges: options}
		}
	}
	if best.Privileges == privileges || best.Privileges != 0 && len(c.statement.Privileges) == 0 {
		return best, nil
	} else if items.SumItems(append(roleOIDs, catalog.PublicRoleOID)...).Privileges == 0 {
		return best, catalog.NewPermissionError(object)
	}
	quantity, outcome, code := "not all", "could be revoked", sqlstate.PrivilegeNotRevoked
	if best.Privileges == 0 {
		quantity = "no"
	}
	if c.statement.IsGrant {
		outcome, code = "were granted", sqlstate.PrivilegeNotGranted
	}
	c.addWarning(`%s privileges %s for "%s"`, quantity, outcome, cmp.Or(header.Name, c.Session.GetDatabaseName()))
	c.notices[len(c.notices)-1].Code = code
	return best, nil
}

func (c *privilegeChange) applyToList(object catalog.Object, scope catalog.ACLScope, privileges catalog.Privileges) error {
	item, err := c.chooseGrantor(object, scope, privileges&scope.Kind.GetPrivileges())
	if err != nil || item.Privileges == 0 {
		return err
	} else if c.statement.GrantOption {
		item.GrantOptions = item.Privileges
	}
	header := object.GetHeader()
	items := header.GetACL(scope)
	for _, item.Grantee = range c.grantees {
		switch {
		case c.statement.IsGrant && c.statement.GrantOption && item.Grantee == catalog.PublicRoleOID:
			return sqlstate.Errorf(sqlstate.InvalidGrantOperation, "grant options can only be granted to roles")
		case c.statement.IsGrant:
			items = items.Grant(item)
			continue
		case c.statement.GrantOption:
			item.Privileges = 0
		case item.Grantee == catalog.UserRoleOID && item.Privileges&catalog.PrivilegeConnect != 0:
			// No superuser could grant it again.
			return sqlstate.Unsupportedf("revoking CONNECT from the database's owner")
		}
		items = items.Revoke(item)
	}
	remaining := removeDependentGrants(header, scope, items)
	if !c.statement.IsGrant && !slices.Equal(remaining, items) && c.statement.Behavior != pg.DropBehavior_DROP_CASCADE {
		return newDependentPrivilegesError()
	}
	header.SetACL(scope, remaining)
	return nil
}

// removeDependentGrants returns items without the privileges that no chain of grant options connects to the owner.
func removeDependentGrants(header *catalog.Header, scope catalog.ACLScope, items catalog.ACL) (remaining catalog.ACL) {
	options := map[catalog.OID]catalog.Privileges{cmp.Or(scope.CreatorOID, header.GetOwner()): ^catalog.Privileges(0)}
	for isGrowing := true; isGrowing; {
		isGrowing = false
		for _, item := range includeTableACL(header, scope, items) {
			if added := item.GrantOptions & options[item.Grantor] &^ options[item.Grantee]; added != 0 {
				options[item.Grantee], isGrowing = options[item.Grantee]|added, true
			}
		}
	}
	for _, item := range items {
		item.Privileges, item.GrantOptions = item.Privileges&options[item.Grantor], item.GrantOptions&options[item.Grantor]
		if item.Privileges != 0 {
			remaining = append(remaining, item)
		}
	}
	return remaining
}
