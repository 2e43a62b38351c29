package tenant

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"regexp"
	"strconv"

	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/rolepassword"
	"github.com/baltra/baltradb/internal/sqlstate"
)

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

// MaxRolePasswordLength bounds the input of SASLprep, which cannot be interrupted and may expand it 11 times.
const MaxRolePasswordLength = 8 << 10

// MakeRoleVerifier returns the verifier for a PASSWORD clause, which holds a password or, as psql's \password sends, a SCRAM secret.
func MakeRoleVerifier(text string) ([]byte, error) {
	if len(text) > MaxRolePasswordLength {
		return nil, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "password has %d bytes, expected at most %d", len(text), MaxRolePasswordLength).MarkRestriction()
	}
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

// ReadRoleVerifier returns the committed verifier of the named role, or nil.
func ReadRoleVerifier(ctx context.Context, database kv.Database, roleName string) ([]byte, error) {
	const maxRoleNameLength = 63
	if roleName == "" || len(roleName) > maxRoleNameLength {
		return nil, nil
	}
	pairs, err := rolepassword.ReadCommitted(ctx, database, kv.Read{Start: MakeRolePasswordKey(roleName)})
	if err != nil || len(pairs) == 0 {
		return nil, err
	}
	return pairs[0].Value, nil
}
