package pgcatalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var (
	unquotedRolePattern = regexp.MustCompile(`^\w+$`)
	aclItemPattern      = regexp.MustCompile(`^(?:(\w*)|"((?:[^"]|"")*)")=([^/]*)/(?:(\w+)|"((?:[^"]|"")*)")$`)
)

// parseACLItem is the inverse of formatACL for one item.
func parseACLItem(text string, names catalog.RoleNames) (item catalog.ACLItem, _ error) {
	parts := aclItemPattern.FindStringSubmatch(text)
	if parts == nil || !item.ParsePrivileges(parts[3]) {
		return item, sqlstate.Errorf(sqlstate.InvalidTextRepresentation, `invalid input syntax for type aclitem: "%s"`, text)
	}
	for oid, name := range map[*catalog.OID]string{&item.Grantee: parts[1] + parts[2], &item.Grantor: parts[4] + parts[5]} {
		if role, err := names.ResolveRole(strings.ReplaceAll(name, `""`, `"`)); err == nil {
			*oid = role.OID
		} else if name != "" {
			return item, err
		}
	}
	return item, nil
}

func explodeACL(c call) (rows [][]any, _ error) {
	const rowSize = 128
	for _, element := range c.args[0].GetArray().Elements {
		item, err := parseACLItem(element.GetText(), c.GetRoleNames())
		if err := cmp.Or(err, c.Meter.Step(functionStepCount), c.Meter.GetMemoryAccount().CheckAvailable(rowSize*len(rows))); err != nil {
			return nil, err
		}
		for privilege, name := range item.Privileges.IterateNames() {
			rows = append(rows, []any{item.Grantor, item.Grantee, name, item.GrantOptions&privilege != 0})
		}
	}
	return rows, nil
}

// formatACL returns a value of type aclitem[].
func formatACL(items catalog.ACL, names catalog.RoleNames) types.Datum {
	formatRole := func(oid catalog.OID) string {
		if names.Catalog.GetRole(oid) == nil {
			return includeIf(oid != catalog.PublicRoleOID, fmt.Sprint(oid))
		} else if name := names.GetName(oid); !unquotedRolePattern.MatchString(name) {
			return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
		}
		return names.GetName(oid)
	}
	return types.NewArray(toDatums(mapSlice(items, func(item catalog.ACLItem) string {
		return formatRole(item.Grantee) + "=" + item.FormatPrivileges() + "/" + formatRole(item.Grantor)
	})))
}

func (s *scan) setACL(target row, column string, header *catalog.Header, scope catalog.ACLScope) {
	if items, isStored := header.FindACL(scope); isStored {
		target.set(column, formatACL(items, s.GetRoleNames()))
	}
}

func getDefaultPrivileges(c call) (any, error) {
	code := c.getText(0)
	if code == "" || catalog.ACLKind(code[0]).GetPrivileges() == 0 {
		return nil, sqlstate.Errorf(sqlstate.InternalError, "unrecognized object type abbreviation: %s", code)
	}
	return formatACL(catalog.ACLKind(code[0]).MakeInitialACL(c.getOID(1)), c.GetRoleNames()), nil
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
					"defaclacl", formatACL(stored.Items, s.GetRoleNames()))
			}
		}
	}
}

// addPrivilegeRows adds a row for each privilege among listed that items, a list of object, gives to or from a role of the current user.
func (s *scan) addPrivilegeRows(object catalog.Object, items catalog.ACL, listed catalog.Privileges, complete func(row, catalog.Privileges)) {
	enabledOIDs := s.Catalog.ListGrantedRoles(s.Access.RoleOID, catalog.OptionInherit)
	if !strings.HasPrefix(s.relationName, "role_") {
		enabledOIDs = append(enabledOIDs, catalog.PublicRoleOID)
	}
	for _, item := range items {
		if !slices.Contains(enabledOIDs, item.Grantor) && !slices.Contains(enabledOIDs, item.Grantee) {
			continue
		}
		for privilege, name := range (item.Privileges & listed).IterateNames() {
			complete(s.add("grantor", s.getRoleName(item.Grantor), "grantee", choose(item.Grantee == catalog.PublicRoleOID, "PUBLIC", s.getRoleName(item.Grantee)),
				"privilege_type", name, "is_grantable", formatYesOrNo(s.Catalog.IsOwner(item.Grantee, object) || item.GrantOptions&privilege != 0)), privilege)
		}
	}
}

func (s *scan) listTablePrivileges() {
	for table := range s.iterateUserTables() {
		if s.acceptsStandardTable(table) {
			// The standard has no MAINTAIN.
			s.addPrivilegeRows(table, table.GetACL(catalog.ACLScope{Kind: catalog.ACLTable}), ^catalog.PrivilegeMaintain, func(added row, privilege catalog.Privileges) {
				s.setObjectName(added, tableColumns, table).set("with_hierarchy", formatYesOrNo(privilege == catalog.PrivilegeSelect))
			})
		}
	}
}

func (s *scan) listColumnPrivileges() {
	for table := range s.iterateUserTables() {
		for _, column := range choose(s.acceptsStandardTable(table), table.Columns, nil) {
			items := table.GetACL(catalog.ACLScope{Kind: catalog.ACLTable})
			for _, item := range table.GetACL(catalog.ACLScope{Kind: catalog.ACLColumn, ColumnID: column.ID}) {
				items = items.Grant(item)
			}
			s.addPrivilegeRows(table, items, catalog.ACLColumn.GetPrivileges(), func(added row, _ catalog.Privileges) {
				s.setObjectName(added, tableColumns, table).set("column_name", column.Name)
			})
		}
	}
}

func (s *scan) listRoutinePrivileges() {
	for function := range catalog.IterateObjects[*catalog.Function](s.Catalog) {
		s.addPrivilegeRows(function, function.GetACL(catalog.ACLScope{Kind: catalog.ACLFunction}), catalog.PrivilegeExecute, func(added row, _ catalog.Privileges) {
			s.setObjectName(s.setSpecificName(added, function), routineColumns, function)
		})
	}
}
