package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// checkOwner fails unless the current user may alter object. Every resolver of an existing object calls it; see resolveUnowned.
func (e *executor) checkOwner(object catalog.Object) error {
	header := object.GetHeader()
	if e.skipsOwnerCheck || e.Catalog.IsOwner(e.Access.RoleOID, object) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "must be owner of %s %s", catalog.GetKindName(object), cmp.Or(header.Name, e.Session.GetDatabaseName()))
}

// resolveUnowned calls a resolver for an object that the current user need not own. The caller checks a privilege instead.
func resolveUnowned[T any](e *executor, resolve func() (T, error)) (T, error) {
	e.skipsOwnerCheck = true
	defer func() { e.skipsOwnerCheck = false }()
	return resolve()
}

// checkCanDrop accepts the owner of target, and the owner of its schema.
func (e *executor) checkCanDrop(target catalog.Dependency) error {
	object := getHolder(e.Catalog, target.OID)
	isPart := object.GetHeader().OID != target.OID && !e.Catalog.GetRelation(target.OID).Exists()
	if schema := e.Catalog.GetSchema(object.GetHeader().SchemaOID); schema != nil && !isPart && e.Catalog.IsOwner(e.Access.RoleOID, schema) {
		return nil
	}
	return e.checkOwner(object)
}

func (e *executor) checkDatabasePrivilege(privilege catalog.Privileges) error {
	if !e.Catalog.HasPrivilege(e.Access.RoleOID, e.Catalog.GetDatabase(), privilege) {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for database %s", e.Session.GetDatabaseName())
	}
	return nil
}

func (e *executor) checkCanSetRole(role *catalog.Role) error {
	if !e.Catalog.IsMember(e.Access.RoleOID, role.OID, catalog.OptionSet) {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, `must be able to SET ROLE "%s"`, e.GetRoleNames().GetName(role.OID))
	}
	return nil
}

// initializeOwnership gives a new object to the current user, or a column's sequence to the owner of its table.
func (e *executor) initializeOwnership(object catalog.Object) {
	current, ownerOID := e.editor.GetCatalog(), e.Access.RoleOID
	switch object := object.(type) {
	case *catalog.Role:
		return
	case *catalog.Sequence:
		if table := current.GetTable(object.OwnerTableOID); table != nil {
			ownerOID = table.GetOwner()
		}
	}
	current.InitializePrivileges(object, ownerOID)
}

// listDeclaredTypes returns the definers of the types of the columns, or of the signature, of object, which may be nil.
func listDeclaredTypes(object catalog.Object) (definerOIDs []catalog.OID) {
	switch object := object.(type) {
	case *catalog.Table:
		for position := range object.Columns {
			definerOIDs = append(definerOIDs, catalog.GetDefiningOID(object.Columns[position].Type))
		}
	case *catalog.Function:
		for _, parameter := range append([]catalog.Parameter{{Type: object.ReturnType}}, object.Parameters...) {
			definerOIDs = append(definerOIDs, catalog.GetDefiningOID(parameter.Type))
		}
	}
	return slices.DeleteFunc(definerOIDs, func(oid catalog.OID) bool { return oid == 0 })
}

// checkTypeUsage requires USAGE on the types that object declares and its stored version does not.
func (e *executor) checkTypeUsage(object catalog.Object) error {
	previous := listDeclaredTypes(e.Catalog.GetObject(object.GetHeader().OID))
	for _, oid := range listDeclaredTypes(object) {
		if definer := e.Catalog.GetObject(oid); definer != nil && catalog.GetACLKind(definer) == catalog.ACLType && !slices.Contains(previous, oid) {
			if err := e.CheckPrivilege(definer, catalog.PrivilegeUsage); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *executor) alterOwner(statement *pg.AlterOwnerStmt) error {
	target, err := e.resolveObject(statement.ObjectType, statement.Object)
	if err != nil {
		return err
	}
	return e.changeOwner(target.OID, statement.Newowner)
}

// changeOwner executes OWNER TO for the object, index or statistics with the given OID.
func (e *executor) changeOwner(oid catalog.OID, newOwner *pg.RoleSpec) error {
	object := getHolder(e.Catalog, oid)
	role, err := e.resolveRole(newOwner)
	switch relation := e.Catalog.GetRelation(oid); {
	case err != nil || role.OID == object.GetHeader().GetOwner():
		return err
	case relation.Index != nil:
		e.addWarning(`cannot change owner of index "%s"`, relation.Index.Name)
		return nil
	case relation.Sequence != nil && relation.Sequence.OwnerTableOID != 0:
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, `cannot change owner of sequence "%s"`, relation.Sequence.Name)
	case object.GetHeader().OID != oid:
		return sqlstate.Unsupportedf("a statistics object with another owner than its table")
	}
	return e.transferObject(object, role)
}

// transferObject gives object, and the sequences of its columns, to role.
func (e *executor) transferObject(object catalog.Object, role *catalog.Role) error {
	err := e.checkCanSetRole(role)
	if schema := e.Catalog.GetSchema(object.GetHeader().SchemaOID); schema == nil {
		err = cmp.Or(err, e.checkDatabasePrivilege(catalog.PrivilegeCreate))
	} else if schema.OID != catalog.TemporarySchemaOID && e.Access.RoleOID != catalog.UserRoleOID {
		// A dump sets owners before it grants anything, and no superuser can load it.
		err = cmp.Or(err, e.Catalog.CheckPrivilege(role.OID, schema, catalog.PrivilegeCreate))
	}
	objects := []catalog.Object{object}
	if table, isTable := object.(*catalog.Table); isTable {
		for _, sequence := range e.Catalog.GetOwnedSequences(table) {
			objects = append(objects, sequence)
		}
	}
	for index := 0; index < len(objects) && err == nil; index++ {
		err = edit(e, objects[index], func(object catalog.Object) error { object.GetHeader().SetOwner(role.OID); return nil })
	}
	return err
}

// resolveOwners returns the roles of DROP OWNED or REASSIGN OWNED, as verb says, and their objects without the sequences of columns.
func (e *executor) resolveOwners(verb string, nodes []*pg.Node) (roleOIDs []catalog.OID, owned []catalog.Dependency, err error) {
	roles, err := resolveRoleList(nodes, e.resolveRole)
	if err != nil {
		return nil, nil, err
	}
	for _, role := range roles {
		roleOIDs = append(roleOIDs, role.OID)
		if !e.Catalog.IsMember(e.Access.RoleOID, role.OID, catalog.OptionInherit) {
			return nil, nil, newDenial("%s objects", verb).
				WithDetail(`Only roles with privileges of role "%s" may %s objects owned by it.`, e.GetRoleNames().GetName(role.OID), verb)
		}
	}
	for object := range catalog.IterateObjects[catalog.Object](e.Catalog) {
		header := object.GetHeader()
		sequence, isSequence := object.(*catalog.Sequence)
		if slices.Contains(roleOIDs, header.GetOwner()) && header.OID != catalog.DatabaseOID && e.Catalog.GetRole(header.OID) == nil &&
			(!isSequence || sequence.OwnerTableOID == 0) {
			owned = append(owned, catalog.Dependency{OID: header.OID})
		}
	}
	return roleOIDs, owned, nil
}

func (e *executor) reassignOwned(statement *pg.ReassignOwnedStmt) error {
	_, owned, err := e.resolveOwners("reassign", statement.Roles)
	if err != nil {
		return err
	}
	role, err := e.resolveRole(statement.Newrole)
	if err == nil && !e.Catalog.IsMember(e.Access.RoleOID, role.OID, catalog.OptionInherit) {
		return newDenial("reassign objects")
	}
	for index := 0; index < len(owned) && err == nil; index++ {
		err = e.transferObject(e.Catalog.GetObject(owned[index].OID), role)
	}
	return err
}

// dropOwned drops the objects of roles, their privileges, and the policies that apply only to them.
func (e *executor) dropOwned(statement *pg.DropOwnedStmt) error {
	roleOIDs, owned, err := e.resolveOwners("drop", statement.Roles)
	if err := cmp.Or(err, e.dropObjects(owned, statement.Behavior)); err != nil {
		return err
	}
	for object := range catalog.IterateObjects[catalog.Object](e.Catalog) {
		if err := edit(e, object, func(object catalog.Object) error {
			removeRoleReferences(object, roleOIDs)
			return e.revokeAllPrivileges(object, roleOIDs)
		}); err != nil {
			return err
		}
	}
	return e.removeMemberships(func(m catalog.Membership) bool { return slices.Contains(roleOIDs, m.GrantorOID) })
}

// revokeAllPrivileges is REVOKE ALL ... CASCADE by the current user, so what other grantors have granted stays.
func (e *executor) revokeAllPrivileges(object catalog.Object, roleOIDs []catalog.OID) error {
	header, scope := object.GetHeader(), catalog.ACLScope{Kind: catalog.GetACLKind(object)}
	for _, roleOID := range roleOIDs {
		if roleOID == header.GetOwner() || !slices.ContainsFunc(header.ACLs, func(stored catalog.StoredACL) bool {
			return stored.CreatorOID == 0 && containsRole(stored.Items, roleOID)
		}) {
			continue
		}
		change := privilegeChange{
			executor: e, statement: &pg.GrantStmt{Behavior: pg.DropBehavior_DROP_CASCADE},
			grantees: []catalog.OID{roleOID}, privileges: scope.Kind.GetPrivileges(),
		}
		if err := change.applyToObject(object, scope); err != nil {
			return err
		}
	}
	return nil
}

func containsRole(items catalog.ACL, roleOID catalog.OID) bool {
	return slices.ContainsFunc(items, func(item catalog.ACLItem) bool { return item.Grantee == roleOID || item.Grantor == roleOID })
}

// removeRoleReferences removes roleOIDs from default privileges and policies.
func removeRoleReferences(object catalog.Object, roleOIDs []catalog.OID) {
	header, isRemoved := object.GetHeader(), func(oid catalog.OID) bool { return slices.Contains(roleOIDs, oid) }
	for _, stored := range header.ACLs {
		if stored.CreatorOID == 0 {
			continue
		}
		items := slices.DeleteFunc(slices.Clone(stored.Items), func(item catalog.ACLItem) bool { return isRemoved(item.Grantee) })
		if isRemoved(stored.CreatorOID) {
			items = header.MakeInitialACL(stored.ACLScope)
		}
		header.SetACL(stored.ACLScope, removeDependentGrants(header, stored.ACLScope, items))
	}
	if table, isTable := object.(*catalog.Table); isTable {
		table.Policies = slices.DeleteFunc(table.Policies, func(policy *catalog.Policy) bool {
			isPublic := len(policy.RoleOIDs) == 0
			policy.RoleOIDs = slices.DeleteFunc(policy.RoleOIDs, isRemoved)
			return !isPublic && len(policy.RoleOIDs) == 0
		})
	}
}

// checkRoleUnused fails if an object still refers to a role that is being dropped.
func (e *executor) checkRoleUnused(role *catalog.Role) error {
	var lines []string
	for object := range catalog.IterateObjects[catalog.Object](e.Catalog) {
		if err := e.Meter.Step(stepsPerObject); err != nil {
			return err
		} else if len(lines) < maxReportedDependentCount {
			lines = append(lines, e.describeRoleReferences(object, role.OID)...)
		}
	}
	if lines != nil {
		return sqlstate.Errorf(sqlstate.DependentObjectsStillExist, `role "%s" cannot be dropped because some objects depend on it`, role.Name).
			WithDetail("%s", strings.Join(lines, "\n"))
	}
	return nil
}

func (e *executor) describeRoleReferences(object catalog.Object, roleOID catalog.OID) (lines []string) {
	header := object.GetHeader()
	add := func(prefix string, oid catalog.OID) {
		lines = append(lines, prefix+cmp.Or(e.describeObject(catalog.Dependency{OID: oid}), "database "+e.Session.GetDatabaseName()))
	}
	if header.GetOwner() == roleOID {
		add("owner of ", header.OID)
	} else if slices.ContainsFunc(header.ACLs, func(stored catalog.StoredACL) bool {
		return stored.CreatorOID == roleOID || containsRole(stored.Items, roleOID)
	}) {
		add("privileges for ", header.OID)
	}
	switch object := object.(type) {
	case *catalog.Role:
		if slices.ContainsFunc(object.Members, func(m catalog.Membership) bool { return m.GrantorOID == roleOID }) {
			lines = append(lines, "privileges for membership in role "+object.Name)
		}
	case *catalog.Table:
		for _, policy := range object.Policies {
			if slices.Contains(policy.RoleOIDs, roleOID) {
				add("target of ", policy.OID)
			}
		}
	}
	return lines
}
