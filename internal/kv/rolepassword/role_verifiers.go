package rolepassword

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// NameDecoder returns the name in a catalog record of a role, and the empty string for any other record.
type NameDecoder func(record kv.Pair) (string, error)

// RoleVerifiers holds verifiers by the catalog key of their role, which a renaming does not change. A verifier without a role, which a
// restore in place has kept for its name, is under its own key.
type RoleVerifiers map[string][]byte

// ReadByRole returns the verifiers of the roles of state, which it iterates once.
func ReadByRole(state kv.State, decodeName NameDecoder) (RoleVerifiers, error) {
	records, passwords, err := readSpans(state)
	if err != nil || len(passwords) == 0 {
		return nil, err
	}
	verifiers := RoleVerifiers{}
	for _, password := range passwords {
		verifiers[string(password.Key)] = password.Value
	}
	for _, record := range records {
		name, err := decodeName(record)
		if err != nil {
			return nil, err
		} else if index, exists := slices.BinarySearchFunc(passwords, kv.Pair{Key: makeKey(name)}, compareKeys); exists {
			delete(verifiers, string(passwords[index].Key))
			verifiers[string(record.Key)] = passwords[index].Value
		}
	}
	return verifiers, nil
}

// ReplaceInState returns state with v instead of its own verifiers, each under the name that its role has in state. It iterates state twice.
func (v RoleVerifiers) ReplaceInState(state kv.State, decodeName NameDecoder) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		if passwords, err := v.makePasswords(state, decodeName); err != nil {
			yield(nil, err)
		} else {
			ReplaceInState(state, passwords)(yield)
		}
	}
}

func (v RoleVerifiers) makePasswords(state kv.State, decodeName NameDecoder) (passwords []kv.Pair, _ error) {
	if len(v) == 0 {
		return nil, nil
	}
	records, _, err := readSpans(state)
	if err != nil {
		return nil, err
	}
	hasRole := map[string]bool{}
	for _, record := range records {
		name, err := decodeName(record)
		if err != nil {
			return nil, err
		}
		hasRole[string(makeKey(name))] = true
		if verifier, exists := v[string(record.Key)]; exists && name != "" {
			passwords = append(passwords, kv.Pair{Key: makeKey(name), Value: verifier})
		}
	}
	for key, verifier := range v {
		if span.Contains([]byte(key)) && !hasRole[key] {
			passwords = append(passwords, kv.Pair{Key: []byte(key), Value: verifier})
		}
	}
	slices.SortFunc(passwords, compareKeys)
	return passwords, nil
}

// readSpans returns the catalog records and the verifiers of state, and reads none of its rows beyond them.
func readSpans(state kv.State) (records, passwords []kv.Pair, err error) {
	passwords, err = ReadFromState(func(yield func([]kv.Pair, error) bool) {
		state(func(pairs []kv.Pair, err error) bool {
			for _, pair := range pairs {
				if keys.CatalogSpan.Contains(pair.Key) {
					records = append(records, kv.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
				}
			}
			return yield(pairs, err)
		})
	})
	return records, passwords, err
}

func makeKey(roleName string) []byte { return slices.Concat(span.Start, []byte(roleName)) }

func compareKeys(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) }
