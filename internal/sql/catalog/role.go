package catalog

import "github.com/baltra/baltradb/internal/sql/types"

// The OIDs of the roles, which are the same in every database.
const (
	SystemRoleOID        OID = 10
	DatabaseOwnerRoleOID OID = 6171
	UserRoleOID          OID = 16383
)

// SystemRoles lists the roles other than the user, who is named after the database.
var SystemRoles = []NamedOID{{OID: SystemRoleOID, Name: "pg_system"}, {OID: DatabaseOwnerRoleOID, Name: "pg_database_owner"}}

// StoredRoleNames reads the regrole literals of stored text, which name the user of the database that a clone or a restore came from.
type StoredRoleNames struct{ types.ObjectNames }

// ResolveObjectName implements types.ObjectNames.
func (StoredRoleNames) ResolveObjectName(_ *types.Type, name string) (OID, error) {
	if oid := FindOID(SystemRoles, name); oid != 0 {
		return oid, nil
	}
	return UserRoleOID, nil
}
