package pgcatalog

import (
	"cmp"
	"fmt"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// formatACL returns a value of type aclitem[].
func formatACL(items catalog.ACL, userName string) types.Datum {
	formatRole := func(oid catalog.OID) string {
		name, exists := findName(listRoleNames(userName), oid)
		return choose(exists, types.QuoteIdentifier(name), includeIf(oid != catalog.PublicRoleOID, fmt.Sprint(oid)))
	}
	return types.NewArray(toDatums(mapSlice(items, func(item catalog.ACLItem) string {
		return formatRole(item.Grantee) + "=" + item.FormatPrivileges() + "/" + formatRole(item.Grantor)
	})))
}

func (s *scan) setACL(target row, column string, header *catalog.Header, scope catalog.ACLScope) {
	if items, isStored := header.FindACL(scope); isStored {
		target.set(column, formatACL(items, s.Session.GetUserName()))
	}
}

func getDefaultPrivileges(c call) (any, error) {
	code := c.getText(0)
	if code == "" || catalog.ACLKind(code[0]).GetPrivileges() == 0 {
		return nil, sqlstate.Errorf(sqlstate.InternalError, "unrecognized object type abbreviation: %s", code)
	}
	return formatACL(catalog.ACLKind(code[0]).MakeInitialACL(c.getOID(1)), c.Session.GetUserName()), nil
}

func (s *scan) listDefaultACLs() {
	oid := catalog.FirstUserOID
	for object := range catalog.IterateObjects[catalog.Object](s.Catalog) {
		header := object.GetHeader()
		for _, stored := range header.ACLs {
			if stored.CreatorOID != 0 {
				oid++
				s.add("oid", oid, "defaclrole", stored.CreatorOID, "defaclnamespace", choose(header.OID == catalog.DatabaseOID, 0, header.OID),
					"defaclobjtype", byte(choose(stored.Kind == catalog.ACLSequence, 'S', stored.Kind)),
					"defaclacl", formatACL(stored.Items, s.Session.GetUserName()))
			}
		}
	}
}

func (s *scan) listTablePrivileges() {
	for table := range s.iterateUserTables() {
		if !s.acceptsStandardTable(table) {
			continue
		}
		for _, item := range table.GetACL(catalog.ACLScope{Kind: catalog.ACLTable}) {
			for bit, name := range catalog.PrivilegeNames {
				// The standard has no MAINTAIN.
				if privilege := item.Privileges & (1 << bit) &^ catalog.PrivilegeMaintain; privilege != 0 {
					s.setObjectName(s.add("grantor", s.getRoleName(item.Grantor), "grantee", cmp.Or(s.getRoleName(item.Grantee), "PUBLIC"),
						"privilege_type", name, "is_grantable", formatYesOrNo(item.Grantee == userRoleOID || item.GrantOptions&privilege != 0),
						"with_hierarchy", formatYesOrNo(privilege == catalog.PrivilegeSelect)), tableColumns, table)
				}
			}
		}
	}
}
