package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// LoginDigest covers the fields of a Header that decide the outcome of a login. Zero stands for none.
type LoginDigest uint64

// ComputeLoginDigest returns zero for a suspended database. The hash need not resist collisions, because each verifier has a random salt.
func (h *Header) ComputeLoginDigest() LoginDigest {
	if h.IsSuspended {
		return 0
	}
	encoded := make([]byte, 0, 64)
	for _, value := range [...]uint64{uint64(h.Incarnation), uint64(h.SchemaVersion), xxhash.Sum64(h.Verifier), xxhash.Sum64(h.ReadOnlyVerifier)} {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return LoginDigest(xxhash.Sum64(encoded))
}
