package pgimport

import (
	"fmt"
	"slices"
	"strings"
)

type role struct {
	Name, ValidUntil string
	// IsOwnerAlias marks the source's owner, its superusers, and the role with the target's name. The target's owner replaces them.
	IsOwnerAlias                                      bool
	CanLogin, Inherits, BypassesPolicies, OwnsObjects bool
	OwnsDatabase                                      bool
	// HasSchema is set if "$user" in search_path names a schema.
	HasSchema bool
}

type membership struct {
	Role, Member              string
	IsAdmin, Inherits, CanSet bool
}

func (s *source) listOwnerAliases() (names []string) {
	for _, role := range s.Roles {
		if role.IsOwnerAlias {
			names = append(names, role.Name)
		}
	}
	return names
}

// findOwnerLogin returns the one owner alias whose settings the target's owner gets: the role with targetName, or else the database's owner.
func (s *source) findOwnerLogin(targetName string) (name string) {
	for _, role := range s.Roles {
		if role.Name == targetName {
			return role.Name
		} else if role.OwnsDatabase {
			name = role.Name
		}
	}
	return name
}

// makeRoleStatements returns the statements that create the source's roles and memberships, and reports what they cannot reproduce.
func (s *source) makeRoleStatements(targetName string, differences *differenceList) (statements []string) {
	ownerAliases := s.listOwnerAliases()
	// The owner inherits only from roles that own objects, and from those that the source grants it, because policies apply by inheritance.
	inheritedRoles := map[string]bool{}
	var grants []string
	for _, m := range s.Memberships {
		isRoleOwner, isMemberOwner := slices.Contains(ownerAliases, m.Role), slices.Contains(ownerAliases, m.Member)
		switch {
		case isMemberOwner:
			inheritedRoles[m.Role] = inheritedRoles[m.Role] || m.Inherits
		case isRoleOwner || strings.HasPrefix(m.Role, "pg_"):
			differences.add(KindRoles, "role %s loses its membership in %s", m.Member, m.Role)
		default:
			grants = append(grants, fmt.Sprintf("GRANT %s TO %s WITH ADMIN %t, INHERIT %t, SET %t",
				quoteIdentifier(m.Role), quoteIdentifier(m.Member), m.IsAdmin, m.Inherits, m.CanSet))
		}
	}
	for _, role := range s.Roles {
		if role.IsOwnerAlias {
			if role.Name == targetName && !role.OwnsObjects && len(s.Tables) > 0 {
				differences.add(KindRoles, "role %s owns no object in the source, and becomes the owner of the database", role.Name)
			} else if role.Name != targetName && role.HasSchema {
				differences.add(KindRoles, `role %s is renamed, so "$user" in search_path no longer finds its schema`, role.Name)
			}
			continue
		}
		name := quoteIdentifier(role.Name)
		statement := "CREATE ROLE " + name
		if role.CanLogin {
			statement += " LOGIN"
			differences.add(KindRoles, "role %s has no password until ALTER ROLE sets one", role.Name)
		}
		if !role.Inherits {
			statement += " NOINHERIT"
		}
		if role.BypassesPolicies {
			statement += " BYPASSRLS"
		}
		if role.ValidUntil != "" {
			statement += " VALID UNTIL " + quoteLiteral(role.ValidUntil)
		}
		statements = append(statements, statement,
			fmt.Sprintf("GRANT %s TO SESSION_USER WITH INHERIT %t, SET true", name, role.OwnsObjects || inheritedRoles[role.Name]))
	}
	return append(statements, grants...)
}
