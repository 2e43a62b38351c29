package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// privilegeTest is a call of a has_*_privilege function, whose args start at the object.
type privilegeTest struct {
	call
	roleOID catalog.OID
	// isByName is set if the object is given by its name, and not by its OID.
	isByName bool
}

func (r *registry) definePrivilegeFunctions() {
	r.definePrivilegeTest("has_table_privilege", makeObjectTest(types.RegClass, catalog.ACLTable))
	r.definePrivilegeTest("has_sequence_privilege", makeObjectTest(types.RegClass, catalog.ACLSequence))
	r.definePrivilegeTest("has_schema_privilege", makeObjectTest(types.RegNamespace, catalog.ACLSchema))
	r.definePrivilegeTest("has_function_privilege", makeObjectTest(types.RegProcedure, catalog.ACLFunction))
	r.definePrivilegeTest("has_type_privilege", makeObjectTest(types.RegType, catalog.ACLType))
	r.definePrivilegeTest("has_any_column_privilege", makeColumnTest(nil))
	r.definePrivilegeTest("has_column_privilege", makeColumnTest(types.Text), types.Text)
	r.definePrivilegeTest("has_column_privilege", makeColumnTest(types.Int2), types.Int2)
	r.definePrivilegeTest("has_database_privilege", testDatabasePrivilege)
	r.definePrivilegeTest("pg_has_role", testMembership)
	// No privilege on a parameter can be granted.
	r.definePrivilegeTest("has_parameter_privilege", func(t privilegeTest) (any, error) { return t.matchPrivileges('p', catalog.ACLItem{}) })
	r.define("row_security_active", types.Bool, func(c call) (any, error) { return isRowSecurityActive(c, c.getOID(0)), nil }, types.Oid)
	r.define("row_security_active", types.Bool, func(c call) (any, error) {
		oid, err := c.Names.ResolveObjectName(types.RegClass, c.getText(0))
		return isRowSecurityActive(c, oid), err
	}, types.Text)
	r.define("acldefault", types.ACLItem.GetArrayType(), getDefaultPrivileges, types.Char, types.Oid)
	r.defineSet("aclexplode", []types.Field{
		{Name: "grantor", Type: types.Oid}, {Name: "grantee", Type: types.Oid}, {Name: "privilege_type", Type: types.Text}, {Name: "is_grantable", Type: types.Bool},
	}, explodeACL, types.ACLItem.GetArrayType())
}

func isRowSecurityActive(c call, oid catalog.OID) bool {
	table := c.Catalog.GetTable(oid)
	return table != nil && c.Catalog.EnforcesPolicies(c.Access, table)
}

// definePrivilegeTest adds the overloads of ([role by name or OID,] object by name or OID, [column,] privileges).
func (r *registry) definePrivilegeTest(name string, run func(privilegeTest) (any, error), column ...*types.Type) {
	for _, role := range [][]*types.Type{nil, {types.Name}, {types.Oid}} {
		for _, object := range []*types.Type{choose(name == "pg_has_role", types.Name, types.Text), types.Oid} {
			r.define(name, types.Bool, func(c call) (any, error) {
				test := privilegeTest{call{c.Environment, c.args[len(role):]}, c.Access.RoleOID, object != types.Oid}
				if role != nil && role[0] == types.Oid {
					test.roleOID = c.getOID(0)
				} else if role != nil && c.getText(0) == "public" {
					test.roleOID = catalog.PublicRoleOID
				} else if role != nil {
					resolved, err := c.GetRoleNames().ResolveRole(c.getText(0))
					if err != nil {
						return nil, err
					}
					test.roleOID = resolved.OID
				}
				return run(test)
			}, slices.Concat(role, []*types.Type{object}, column, []*types.Type{types.Text})...)
		}
	}
}

// resolveObject returns nil for an unknown OID. An object without a record has a stand-in with its initial privileges.
func (t privilegeTest) resolveObject(aliasType *types.Type) (_ catalog.Object, err error) {
	oid := t.getOID(0)
	if t.isByName {
		oid, err = t.Names.ResolveObjectName(aliasType, choose(aliasType == types.RegNamespace, types.QuoteIdentifier(t.getText(0)), t.getText(0)))
	}
	if _, exists := t.Names.FormatObjectName(aliasType, oid); !exists || err != nil {
		return nil, err
	}
	object := t.Catalog.GetObject(oid)
	if aliasType == types.RegType {
		object = t.Catalog.GetTypeDefiner(oid)
	} else if table := t.Catalog.GetOwningTable(oid); object == nil && table != nil {
		object = &catalog.Table{Header: catalog.Header{OID: oid}}
		object.GetHeader().SetOwner(table.GetOwner())
	}
	return cmp.Or[catalog.Object](object, &catalog.Function{}), nil
}

// matchNames reports whether an item of the last argument, a comma-separated list, is true in values, which has every valid item.
func (t privilegeTest) matchNames(values map[string]bool) (isHeld bool, _ error) {
	for name := range strings.SplitSeq(t.getText(len(t.args)-1), ",") {
		value, isValid := values[strings.ToUpper(strings.TrimSpace(name))]
		if !isValid {
			return false, sqlstate.Errorf(sqlstate.InvalidParameterValue, `unrecognized privilege type: "%s"`, strings.TrimSpace(name))
		}
		isHeld = isHeld || value
	}
	return isHeld, nil
}

func (t privilegeTest) matchPrivileges(kind catalog.ACLKind, held catalog.ACLItem) (bool, error) {
	values := map[string]bool{}
	for privilege, name := range kind.GetPrivileges().IterateNames() {
		for _, spelling := range []string{name, choose(name == "TEMPORARY", "TEMP", name)} {
			values[spelling], values[spelling+" WITH GRANT OPTION"] = held.Privileges&privilege != 0, held.GrantOptions&privilege != 0
		}
	}
	return t.matchNames(values)
}

func makeObjectTest(aliasType *types.Type, kind catalog.ACLKind) func(privilegeTest) (any, error) {
	return func(t privilegeTest) (any, error) {
		object, err := t.resolveObject(aliasType)
		if object == nil {
			return nil, err
		}
		_, isSequence := object.(*catalog.Sequence)
		if kind == catalog.ACLSequence && !isSequence {
			return nil, sqlstate.Errorf(sqlstate.WrongObjectType, `"%s" is not a sequence`, object.GetHeader().Name)
		}
		return t.matchPrivileges(kind, t.Catalog.SumPrivileges(t.roleOID, object, catalog.ACLScope{Kind: choose(isSequence, catalog.ACLSequence, kind)}))
	}
}

// makeColumnTest tests the column that an argument of columnType selects, or any column if that is nil.
func makeColumnTest(columnType *types.Type) func(privilegeTest) (any, error) {
	return func(t privilegeTest) (any, error) {
		object, err := t.resolveObject(types.RegClass)
		table, isTable := object.(*catalog.Table)
		if !isTable {
			return nil, err
		}
		held, isFound := catalog.ACL{t.Catalog.SumPrivileges(t.roleOID, table, catalog.ACLScope{Kind: catalog.ACLTable})}, columnType == nil
		for _, column := range table.Columns {
			if columnType == nil || columnType == types.Text && column.Name == t.getText(1) || columnType == types.Int2 && int64(column.ID) == t.args[1].GetInt() {
				held, isFound = append(held, t.Catalog.SumPrivileges(t.roleOID, table, catalog.ACLScope{Kind: catalog.ACLColumn, ColumnID: column.ID})), true
			}
		}
		if !isFound && columnType == types.Text && len(table.Columns) > 0 {
			_, err := table.ResolveColumn(t.getText(1))
			return nil, err
		} else if !isFound && columnType == types.Int2 && t.args[1].GetInt() >= 0 && len(table.Columns) > 0 {
			return nil, nil
		}
		return t.matchPrivileges(catalog.ACLColumn, held.SumItems(0))
	}
}

func testDatabasePrivilege(t privilegeTest) (any, error) {
	if !t.isByName && t.getOID(0) != databaseOID {
		return nil, nil
	} else if t.isByName && t.getText(0) != t.Session.GetDatabaseName() {
		return nil, checkDatabaseName(t.call, t.getText(0))
	}
	return t.matchPrivileges(catalog.ACLDatabase, t.Catalog.SumPrivileges(t.roleOID, t.Catalog.GetDatabase(), catalog.ACLScope{Kind: catalog.ACLDatabase}))
}

func testMembership(t privilegeTest) (_ any, err error) {
	role := t.Catalog.GetRole(t.getOID(0))
	if t.isByName {
		role, err = t.GetRoleNames().ResolveRole(t.getText(0))
	}
	if role == nil {
		return false, err
	}
	if t.CatalogObserver != nil {
		t.CatalogObserver.RecordMembershipTest(t.roleOID, role.OID)
	}
	values, isAdministrator := map[string]bool{}, t.Catalog.FindAdministrator(t.roleOID, role, 0) != 0
	for name, options := range map[string]catalog.MembershipOptions{"MEMBER": 0, "USAGE": catalog.OptionInherit, "SET": catalog.OptionSet} {
		values[name] = t.Catalog.IsMember(t.roleOID, role.OID, options)
		values[name+" WITH ADMIN OPTION"], values[name+" WITH GRANT OPTION"] = isAdministrator, isAdministrator
	}
	return t.matchNames(values)
}

// checkDatabaseName treats every other tenant's database as missing.
func checkDatabaseName(c call, name string) error {
	if name != c.Session.GetDatabaseName() {
		return sqlstate.Errorf(sqlstate.InvalidCatalogName, `database "%s" does not exist`, name)
	}
	return nil
}
