package pgcatalog

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The tenant's role owns every object that a user creates, and may only read the built-in ones.

func (r *registry) definePrivilegeFunctions() {
	r.definePrivilegeTest("has_table_privilege", types.RegClass)
	r.definePrivilegeTest("has_sequence_privilege", types.RegClass)
	r.definePrivilegeTest("has_any_column_privilege", types.RegClass)
	r.definePrivilegeTest("has_column_privilege", types.RegClass, types.Text)
	r.definePrivilegeTest("has_column_privilege", types.RegClass, types.Int2)
	r.definePrivilegeTest("has_schema_privilege", types.RegNamespace)
	r.definePrivilegeTest("has_function_privilege", types.RegProcedure)
	r.definePrivilegeTest("has_type_privilege", types.RegType)
	r.define("has_database_privilege", types.Bool, testDatabasePrivilege, types.Text, types.Text)
	r.define("has_database_privilege", types.Bool, testDatabasePrivilege, types.Name, types.Text, types.Text)
	r.define("has_database_privilege", types.Bool, func(c call) (any, error) {
		return choose[any](c.getOID(0) == databaseOID, true, nil), nil
	}, types.Oid, types.Text)
	r.define("pg_has_role", types.Bool, func(c call) (any, error) {
		return c.getOID(0) == userRoleOID || c.getOID(0) == databaseOwnerRoleOID, nil
	}, types.Oid, types.Text)
	r.define("pg_has_role", types.Bool, func(c call) (any, error) {
		oid, err := c.Names.ResolveObjectName(types.RegRole, types.QuoteIdentifier(c.getText(0)))
		return oid != systemRoleOID, err
	}, types.Name, types.Text)
	// Policies do not apply to the owner.
	r.define("row_security_active", types.Bool, returnConstant(false), types.Oid)
	r.define("row_security_active", types.Bool, func(c call) (any, error) {
		_, err := c.Names.ResolveObjectName(types.RegClass, c.getText(0))
		return false, err
	}, types.Text)
	r.define("acldefault", types.ACLItem.GetArrayType(), getDefaultPrivileges, types.Char, types.Oid)
}

// definePrivilegeTest adds the overloads of ([role,] object by name or OID, [column,] privilege).
func (r *registry) definePrivilegeTest(name string, aliasType *types.Type, column ...*types.Type) {
	for _, role := range [][]*types.Type{nil, {types.Name}, {types.Oid}} {
		for _, object := range []*types.Type{types.Text, types.Oid} {
			r.define(name, types.Bool, func(c call) (_ any, err error) {
				if role != nil {
					if err := checkOwnRole(c, role[0]); err != nil {
						return nil, err
					}
				}
				oid := c.getOID(len(role))
				if text := c.getText; object == types.Text {
					oid, err = c.Names.ResolveObjectName(aliasType,
						choose(aliasType == types.RegNamespace, types.QuoteIdentifier(text(len(role))), text(len(role))))
				}
				if _, exists := c.Names.FormatObjectName(aliasType, oid); !exists {
					return nil, err
				}
				return hasPrivilege(c.Catalog, oid, c.getText(len(c.args)-1)), nil
			}, slices.Concat(role, []*types.Type{object}, column, []*types.Type{types.Text})...)
		}
	}
}

// checkOwnRole fails unless the first argument, of type roleType, is the tenant's role.
func checkOwnRole(c call, roleType *types.Type) (err error) {
	var oid catalog.OID
	if roleType == types.Oid {
		oid = c.getOID(0)
	} else if name := c.getText(0); name != "public" {
		oid, err = c.Names.ResolveObjectName(types.RegRole, types.QuoteIdentifier(name))
	}
	if err == nil && oid != userRoleOID {
		return sqlstate.Unsupportedf("testing the privileges of another role")
	}
	return err
}

// hasPrivilege reports whether the tenant's role holds any of a comma-separated list of privileges on an object.
func hasPrivilege(c *catalog.Catalog, oid catalog.OID, privileges string) bool {
	if schema := c.GetSchema(oid); schema != nil && len(schema.ACLs) > 0 {
		privileges = strings.ToUpper(privileges)
		return schema.HasPrivilege(choose(strings.Contains(privileges, "USAGE"), catalog.PrivilegeUsage, 0) |
			choose(strings.Contains(privileges, "CREATE"), catalog.PrivilegeCreate, 0))
	}
	if oid >= catalog.FirstUserOID || oid == catalog.PublicSchemaOID {
		return true
	}
	return slices.ContainsFunc(strings.Split(strings.ToUpper(privileges), ","), func(privilege string) bool {
		return slices.Contains([]string{"SELECT", "USAGE", "EXECUTE"}, strings.TrimSpace(privilege))
	})
}

func testDatabasePrivilege(c call) (any, error) {
	if len(c.args) == 3 {
		if err := checkOwnRole(c, types.Name); err != nil {
			return nil, err
		}
	}
	return true, checkDatabaseName(c, c.getText(len(c.args)-2))
}

// checkDatabaseName treats every other tenant's database as missing.
func checkDatabaseName(c call, name string) error {
	if name != c.Session.GetDatabaseName() {
		return sqlstate.Errorf(sqlstate.InvalidCatalogName, `database "%s" does not exist`, name)
	}
	return nil
}
