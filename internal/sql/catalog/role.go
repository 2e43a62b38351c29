package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The OIDs of the roles that are the same in every database.
const (
	SystemRoleOID        OID = 10
	DatabaseOwnerRoleOID OID = 6171
	// RevokedRoleOID is no role, and so has no privilege. It replaces a role that the session may no longer use.
	RevokedRoleOID OID = 16381
	// UserRoleOID owns the database, and is named after it.
	UserRoleOID OID = 16383
)

// Role is a role of one database. Its password is stored outside the catalog, so that databases with the same roles share plans.
type Role struct {
	Header
	RoleAttributes
}

// RoleAttributes is stored as JSON.
type RoleAttributes struct {
	NoInherit           bool `json:"no_inherit,omitempty"`
	CanCreateRoles      bool `json:"create_role,omitempty"`
	CanLogin            bool `json:"login,omitempty"`
	BypassesRowSecurity bool `json:"bypass_rls,omitempty"`
	// ValidUntil is the timestamptz at which the password expires, or nil.
	ValidUntil *int64 `json:"valid_until,omitempty"`
	// Members holds the grants of this role, so the creation of a role changes no other record.
	Members []Membership `json:"members,omitempty"`
	// These are as in Database, which holds those of UserRoleOID.
	Settings           []string `json:"settings,omitempty"`
	InDatabaseSettings []string `json:"database_settings,omitempty"`
}

// MembershipOptions is a set of the options of GRANT ROLE. Its bits are stored.
type MembershipOptions uint8

// The membership options.
const (
	OptionAdmin MembershipOptions = 1 << iota
	OptionInherit
	OptionSet
)

// Membership is a row of pg_auth_members.
type Membership struct {
	MemberOID  OID               `json:"member"`
	GrantorOID OID               `json:"grantor"`
	Options    MembershipOptions `json:"options"`
}

func (r *Role) code(c *coder) {
	r.Header.code(c)
	encoded, _ := json.Marshal(r.RoleAttributes) // It has only strings, numbers and booleans.
	text := string(encoded)
	c.codeString(&text)
	if c.isDecoding && c.err == nil {
		c.err, c.decodedSize = json.Unmarshal([]byte(text), &r.RoleAttributes), c.decodedSize+len(text)
	}
}

// implicitRoles have no record. The last has no name in a catalog.
var implicitRoles = []*Role{
	{Header: Header{OID: SystemRoleOID, Name: "pg_system"}},
	{Header{OID: DatabaseOwnerRoleOID, Name: "pg_database_owner"}, RoleAttributes{}},
	{Header{OID: UserRoleOID}, RoleAttributes{CanCreateRoles: true, CanLogin: true}},
}

// GetRole returns the role with the given OID, or nil.
func (c *Catalog) GetRole(oid OID) *Role {
	if oid < FirstUserOID {
		return findFirst(implicitRoles, func(role *Role) bool { return role.OID == oid })
	}
	return getObject[*Role](c, oid)
}

// ListRoles returns the implicit roles, and then the stored ones in name order.
func (c *Catalog) ListRoles() []*Role {
	roles := slices.Clone(implicitRoles)
	for found := range c.names.getList(c).iterateFrom(nameEntry{namespace: roleNamespace}) {
		if found.namespace != roleNamespace {
			break
		}
		roles = append(roles, c.GetRole(found.objectOID))
	}
	return roles
}

// ListGrantedRoles returns memberOID, and then the roles that it reaches through memberships which all have options, nearest first.
func (c *Catalog) ListGrantedRoles(memberOID OID, options MembershipOptions) []OID {
	oids, isListed := []OID{memberOID}, map[OID]bool{}
	if memberOID == UserRoleOID {
		oids = append(oids, DatabaseOwnerRoleOID)
	}
	for index := 0; index < len(oids); index++ {
		for found := range c.mentions.getList(c).iterateFrom(mention{relationship: hasMember, oid: oids[index]}) {
			if found.relationship != hasMember || found.oid != oids[index] {
				break
			}
			if !isListed[found.objectOID] && c.GetRole(found.objectOID).HasMember(found.oid, options) {
				oids, isListed[found.objectOID] = append(oids, found.objectOID), true
			}
		}
	}
	return oids
}

// HasMember reports whether r has been granted directly to memberOID, with options.
func (r *Role) HasMember(memberOID OID, options MembershipOptions) bool {
	return slices.ContainsFunc(r.Members, func(m Membership) bool { return m.MemberOID == memberOID && m.Options&options == options })
}

// IsMember reports whether roleOID is among ListGrantedRoles.
func (c *Catalog) IsMember(memberOID, roleOID OID, options MembershipOptions) bool {
	return memberOID == roleOID || slices.Contains(c.ListGrantedRoles(memberOID, options), roleOID)
}

// FindAdministrator returns the first of ListGrantedRoles that has the ADMIN option on role, or 0.
func (c *Catalog) FindAdministrator(memberOID OID, role *Role, options MembershipOptions) OID {
	for _, oid := range c.ListGrantedRoles(memberOID, options) {
		if role.HasMember(oid, OptionAdmin) {
			return oid
		}
	}
	return 0
}

// GetSessionDefaults returns the settings, as name=value in ascending precedence, with which a session of role starts.
func (c *Catalog) GetSessionDefaults(role *Role) []string {
	if role.OID == UserRoleOID {
		return c.GetDatabase().Settings
	}
	return slices.Concat(c.GetDatabase().DatabaseSettings, role.Settings, role.InDatabaseSettings)
}

// RoleNames converts between the names and the OIDs of one database's roles.
type RoleNames struct {
	Catalog      *Catalog
	DatabaseName string
}

// FindRole returns the named role, or nil. In a clone that is named like a stored role, the name denotes the owner.
func (n RoleNames) FindRole(name string) *Role {
	implicit := findFirst(implicitRoles, func(role *Role) bool { return cmp.Or(role.Name, n.DatabaseName) == name })
	return cmp.Or(implicit, findObject[*Role](n.Catalog, roleNamespace, 0, name))
}

// ResolveRole is FindRole with error 42704.
func (n RoleNames) ResolveRole(name string) (*Role, error) {
	if role := n.FindRole(name); role != nil {
		return role, nil
	}
	return nil, sqlstate.Errorf(sqlstate.UndefinedObject, `role "%s" does not exist`, name)
}

// ResolveSettableRole returns the role that SET ROLE name selects in a session of sessionRoleOID, or RevokedRoleOID with an error.
func (n RoleNames) ResolveSettableRole(sessionRoleOID OID, name string) (OID, error) {
	role := n.FindRole(name)
	if role == nil {
		return RevokedRoleOID, sqlstate.Errorf(sqlstate.InvalidParameterValue, `role "%s" does not exist`, name)
	} else if !n.Catalog.IsMember(sessionRoleOID, role.OID, OptionSet) {
		return RevokedRoleOID, sqlstate.Errorf(sqlstate.InsufficientPrivilege, `permission denied to set role "%s"`, name)
	}
	return role.OID, nil
}

// GetName returns the name of a role, as pg_get_userbyid does.
func (n RoleNames) GetName(oid OID) string {
	if role := n.Catalog.GetRole(oid); role != nil {
		return cmp.Or(role.Name, n.DatabaseName)
	}
	return fmt.Sprintf("unknown (OID=%d)", oid)
}

// StoredRoleNames reads the regrole literals of stored text of formats 1 to 3, which name the user of the database that a clone
// or a restore came from.
type StoredRoleNames struct{ types.ObjectNames }

// ResolveObjectName implements types.ObjectNames.
func (StoredRoleNames) ResolveObjectName(_ *types.Type, name string) (OID, error) {
	return RoleNames{Catalog: Empty, DatabaseName: name}.FindRole(name).OID, nil
}
