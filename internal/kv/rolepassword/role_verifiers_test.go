package rolepassword

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func TestVerifiersFollowTheirRolesAcrossRenamings(t *testing.T) {
	makeRole := func(id byte, name string) kv.Pair {
		return kv.Pair{Key: slices.Concat(keys.CatalogSpan.Start, []byte{id}), Value: []byte(name)}
	}
	makePassword := func(name, verifier string) kv.Pair { return kv.Pair{Key: makeKey(name), Value: []byte(verifier)} }
	makeState := func(pairs ...kv.Pair) kv.State { return func(yield func([]kv.Pair, error) bool) { yield(pairs, nil) } }
	decodeName := func(record kv.Pair) (string, error) { return string(record.Value), nil }

	// Roles 1 and 2 are renamed, and role 4 has the name of the dropped role 3.
	verifiers, err := ReadByRole(makeState(makeRole(1, "staff"), makeRole(2, "app"), makeRole(4, "batch"),
		makePassword("app", "second"), makePassword("batch", "fourth"), makePassword("staff", "first")), decodeName)
	require.NoError(t, err)
	saved := makeState(makeRole(1, "app"), makeRole(2, "guest"), makeRole(3, "batch"), makePassword("app", "replaced"), makePassword("batch", "third"))
	passwords, err := ReadFromState(verifiers.ReplaceInState(saved, decodeName))
	require.NoError(t, err)
	require.Equal(t, []kv.Pair{makePassword("app", "first"), makePassword("guest", "second")}, passwords)
}
