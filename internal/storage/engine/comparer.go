package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
)

// VersionSuffixLength covers the inverted version and versionMarker.
const VersionSuffixLength = 8 + len(versionMarker)

// versionMarker tells a versioned key from a bound. A real format would end every key, bounds included, with the length
// of its suffix; this costs the same to split.
const versionMarker = "\x9e\x37\x79\xb9"

// AppendVersionSuffix appends a suffix that sorts the newest version first.
func AppendVersionSuffix(key []byte, version uint64) []byte {
	return append(binary.BigEndian.AppendUint64(key, ^version), versionMarker...)
}

// SplitKey returns the length of a stored key without its version.
func SplitKey(key []byte) int {
	if length := len(key) - VersionSuffixLength; length > 0 && key[0] == keys.DataSpace[0] && string(key[length+8:]) == versionMarker {
		return length
	}
	return len(key)
}

func compareKeys(left, right []byte) int {
	leftLength, rightLength := SplitKey(left), SplitKey(right)
	if order := bytes.Compare(left[:leftLength], right[:rightLength]); order != 0 {
		return order
	}
	return bytes.Compare(left[leftLength:], right[rightLength:])
}

// Comparer lets Bloom filters and Iterator.NextPrefix ignore versions.
var Comparer = func() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split, comparer.Compare = "baltradb.versioned", SplitKey, compareKeys
	comparer.Separator = func(output, left, _ []byte) []byte { return append(output, left...) }
	comparer.Successor = func(output, key []byte) []byte { return append(output, key...) }
	comparer.AbbreviatedKey = func(key []byte) uint64 { return pebble.DefaultComparer.AbbreviatedKey(key[:SplitKey(key)]) }
	return &comparer
}()
