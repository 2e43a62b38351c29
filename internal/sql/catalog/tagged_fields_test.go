package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownFieldsSurviveAChange(t *testing.T) {
	expected := []taggedField{{tag: 40, value: "later"}}
	schema, err := Clone(Empty, &Schema{Header{OID: FirstUserOID, Name: "app", unknownFields: expected}})
	require.NoError(t, err)
	schema.SetACL(ACLScope{Kind: ACLSchema}, nil)
	schema, err = Clone(Empty, schema)
	require.NoError(t, err)
	require.Equal(t, expected, schema.unknownFields)
	require.False(t, Empty.HasPrivilege(UserRoleOID, schema, PrivilegeUsage))
}

func TestSchemaGrantsOfStorageFormat3AreRead(t *testing.T) {
	// PUBLIC has gained USAGE, and the user has lost CREATE.
	record := encodeObject(&Schema{Header{Name: "app"}}) + string(rune(0b10_01_00))
	decoded, err := Empty.decodeEntry(FirstUserOID, record)
	require.NoError(t, err)
	require.Equal(t, ACL{
		{Grantee: UserRoleOID, Grantor: UserRoleOID, Privileges: PrivilegeUsage}, {Grantee: PublicRoleOID, Grantor: UserRoleOID, Privileges: PrivilegeUsage},
	}, decoded.object.GetHeader().GetACL(ACLScope{Kind: ACLSchema}))
}
