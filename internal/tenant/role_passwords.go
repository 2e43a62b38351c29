package tenant

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The verifiers of a database's roles are keys of that database, so they commit with the statement that sets them, and the backup
// has them. Like the owner's verifier, they are no part of a state that a restore or a clone copies.

var rolePasswordSpan = keys.MakeIndexSpan(keys.RolePasswordIndexID)

// MakeRolePasswordKey returns the key of the named role's verifier.
func MakeRolePasswordKey(roleName string) []byte {
	return append(keys.AppendIndexID(nil, keys.RolePasswordIndexID), roleName...)
}

// maxImportedIterationCount bounds the work of checking a cleartext password against a verifier that a client has computed.
const maxImportedIterationCount = 4 * DefaultIterationCount

var (
	scramSecretPattern = regexp.MustCompile(`^SCRAM-SHA-256\$(\d+):([^$]+)\$([^:]+):(.+)$`)
	md5SecretPattern   = regexp.MustCompile(`^md5[0-9a-f]{32}$`)
)

// MakeRoleVerifier returns the verifier for a PASSWORD clause, which holds a password or, as psql's \password sends, a SCRAM secret.
func MakeRoleVerifier(text string) ([]byte, error) {
	parts := scramSecretPattern.FindStringSubmatch(text)
	if md5SecretPattern.MatchString(text) {
		return nil, sqlstate.Unsupportedf("an MD5 password")
	} else if parts == nil {
		return MakeVerifier(text, DefaultIterationCount)
	}
	iterationCount, err := strconv.Atoi(parts[1])
	isSupported := err == nil && iterationCount > 0 && iterationCount <= maxImportedIterationCount
	decode := func(text string, expectedLength int) []byte {
		decoded, err := base64.StdEncoding.DecodeString(text)
		isSupported = isSupported && err == nil && len(decoded) == expectedLength
		return decoded
	}
	credentials := scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Iters: iterationCount, Salt: string(decode(parts[2], saltLength))},
		StoredKey:  decode(parts[3], sha256.Size), ServerKey: decode(parts[4], sha256.Size),
	}
	if !isSupported {
		return nil, sqlstate.Unsupportedf("a SCRAM secret without a salt of %d bytes and 1 to %d iterations", saltLength, maxImportedIterationCount)
	}
	return encodeVerifier(credentials), nil
}

// readRolePasswords is exempt from the budget and from suspension, so its outcome tells a client without a password nothing.
func readRolePasswords(ctx context.Context, database kv.Database, read kv.Read) (pairs []kv.Pair, _ error) {
	txn := database.OpenForOperator().Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), IsReadOnly: true, IsUrgent: true})
	defer txn.Rollback()
	txn.DescribeStatement(kv.Statement{IsReadOnly: true})
	for {
		results, err := txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return nil, err
		}
		for _, pair := range results[0].Pairs {
			pairs = append(pairs, kv.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
		}
		if read.End == nil || len(results[0].Pairs) == 0 {
			return pairs, txn.Check(ctx)
		}
		read.Start = append(bytes.Clone(pairs[len(pairs)-1].Key), 0)
	}
}

// ReadRoleVerifier returns the committed verifier of the named role, or nil.
func ReadRoleVerifier(ctx context.Context, database kv.Database, roleName string) ([]byte, error) {
	const maxRoleNameLength = 63
	if roleName == "" || len(roleName) > maxRoleNameLength {
		return nil, nil
	}
	pairs, err := readRolePasswords(ctx, database, kv.Read{Start: MakeRolePasswordKey(roleName)})
	if err != nil || len(pairs) == 0 {
		return nil, err
	}
	return pairs[0].Value, nil
}

// listRolePasswords returns the current verifiers of the named database. They stay current while it has schemaVersion.
func (s *Service) listRolePasswords(ctx context.Context, name string) (_ []kv.Pair, schemaVersion kv.Version, _ error) {
	database, header, _, err := s.cluster.OpenDatabase(ctx, name, 0)
	if err != nil {
		return nil, 0, err
	}
	passwords, err := readRolePasswords(ctx, database, kv.Read{Start: rolePasswordSpan.Start, End: rolePasswordSpan.End})
	return passwords, header.SchemaVersion, err
}

// replaceRolePasswords returns state with passwords instead of its own.
func replaceRolePasswords(state kv.State, passwords []kv.Pair) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		pending := passwords
		for pairs, err := range state {
			findKey := func(key []byte) int {
				index, _ := slices.BinarySearchFunc(pairs, key, func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
				return index
			}
			if start, end := findKey(rolePasswordSpan.Start), findKey(rolePasswordSpan.End); start < end || start < len(pairs) && pending != nil {
				pairs, pending = slices.Concat(pairs[:start], pending, pairs[end:]), nil
			}
			if (len(pairs) > 0 || err != nil) && !yield(pairs, err) || err != nil {
				return
			}
		}
		if pending != nil {
			yield(pending, nil)
		}
	}
}

// restoreWithRolePasswords restores state with the current passwords of the named database. It returns kv.ErrLoadAborted if one of them
// changes before the commit.
func (s *Service) restoreWithRolePasswords(ctx context.Context, name string, replaced kv.Snapshot, state kv.State) (kv.Snapshot, error) {
	copied, _, err := s.listRolePasswords(ctx, name)
	if err != nil {
		return kv.Snapshot{}, err
	}
	return s.cluster.RestoreDatabaseIf(ctx, name, replaced, replaceRolePasswords(state, slices.Clone(copied)), func() (kv.Version, error) {
		current, schemaVersion, err := s.listRolePasswords(ctx, name)
		if err != nil || !slices.EqualFunc(copied, current, func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
			return 0, cmp.Or(err, fmt.Errorf("%w: the password of a role changed during the restore", kv.ErrLoadAborted))
		} else if len(copied) == 0 {
			return 0, nil // No password can revert, so schema changes need not delay the restore.
		}
		return schemaVersion, nil
	})
}
