package builtins

import (
	"crypto/hmac"
	"hash"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// registerUUIDExtension registers the functions of uuid-ossp.
func registerUUIDExtension(r *registry) {
	r.add("uuid_generate_v4() uuid volatile", randomUUID)
	r.add("uuid_generate_v1 uuid_generate_v1mc() uuid volatile", adaptNullary(func(ctx *Context) ([]byte, error) {
		const nodeOffset = 10
		value, err := uuid.NewUUID()
		// A random multicast address hides the host's.
		copy(value[nodeOffset:], drawBytes(len(value)-nodeOffset))
		value[nodeOffset] |= 0x03
		return ctx.chooseUUID(value[:]), err
	}))
	for version, algorithm := range []string{3: "md5", 5: "sha1"} {
		if algorithm != "" {
			r.add(
				"uuid_generate_v"+string(rune('0'+version))+"(namespace uuid, name text) uuid",
				adaptPureBinary(func(namespace, name []byte) []byte {
					return setUUIDVersion(computeDigest(hashAlgorithms[algorithm](), slices.Concat(namespace, name))[:16], byte(version))
				}),
			)
		}
	}
	for i, value := range []uuid.UUID{uuid.Nil, uuid.NameSpaceDNS, uuid.NameSpaceURL, uuid.NameSpaceOID, uuid.NameSpaceX500} {
		r.add("uuid_"+[]string{"nil", "ns_dns", "ns_url", "ns_oid", "ns_x500"}[i]+"() uuid", adaptConstant(types.NewBytes(value[:])))
	}
}

// registerCryptoExtension registers the hashing, password and random functions of pgcrypto.
func registerCryptoExtension(r *registry) {
	const maxRandomSize = 1024
	r.add("gen_random_uuid() uuid volatile", randomUUID)
	r.add("gen_random_bytes(int4) bytea volatile", adaptUnary(func(ctx *Context, size int) ([]byte, error) {
		if size < 1 || size > maxRandomSize {
			return nil, sqlstate.Errorf(externalRoutineInvocationException, "Length not in range")
		}
		return ctx.drawRepeatableBytes(size), nil
	}))
	r.add("gen_salt(text, int4 = 6) text volatile", adaptBinary(generateSalt))
	r.add("crypt(text, text) text", adaptBinary(hashPassword))
	for _, name := range []string{"text", "bytea"} {
		r.add("digest("+name+", text) bytea", adaptFallibleBinary(func(data []byte, algorithm string) ([]byte, error) {
			newHash, err := lookupHash(algorithm)
			if err != nil {
				return nil, err
			}
			return computeDigest(newHash(), data), nil
		}))
		r.add("hmac("+name+", "+name+", text) bytea", adaptTernary(func(_ *Context, data, key []byte, algorithm string) ([]byte, error) {
			newHash, err := lookupHash(algorithm)
			if err != nil {
				return nil, err
			}
			return computeDigest(hmac.New(newHash, key), data), nil
		}))
	}
}

const externalRoutineInvocationException sqlstate.Code = "39000"

func lookupHash(algorithm string) (func() hash.Hash, error) {
	if newHash, exists := hashAlgorithms[strings.ToLower(algorithm)]; exists {
		return newHash, nil
	}
	return nil, sqlstate.Errorf(sqlstate.InvalidParameterValue, `Cannot use "%s": No such hash algorithm`, algorithm)
}
