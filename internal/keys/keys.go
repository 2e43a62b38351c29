// Package keys defines the key layout. There are three levels:
//
//	relative key  <index ID><index key>                     what SQL sees
//	cluster key   <database prefix><incarnation><relative>  what ranges partition
//	stored key    <space><cluster key>                      what the storage engine holds
//
// No relative key of a database is a prefix of another, so a suffix never changes the order of two keys.
package keys

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

const (
	systemTag   = 0x01
	databaseTag = 0x02
	hashLength  = 4

	// IncarnationLength is the length of an encoded incarnation.
	IncarnationLength = 8
)

var (
	// ClusterSpan holds every cluster key. The ranges partition it.
	ClusterSpan = Span{Start: []byte{systemTag}, End: []byte{databaseTag + 1}}
	// DatabasesSpan holds every tenant database. The system range is the rest of ClusterSpan.
	DatabasesSpan = Span{Start: []byte{databaseTag}, End: []byte{databaseTag + 1}}
	// SystemPrefix is the database prefix of the cluster's own records.
	SystemPrefix = []byte{systemTag}

	// RelativeSpan holds every relative key.
	RelativeSpan = Span{Start: []byte{0x00}, End: []byte{0xff}}
	// CatalogSpan holds a database's schema objects.
	CatalogSpan = MakeIndexSpan(CatalogIndexID)
)

// Index IDs below FirstUserIndexID are reserved, and their keys never leave the home range.
const (
	CatalogIndexID      = 0
	AdvisoryLockIndexID = 1
	// QueryLockIndexID has only locks, whose keys stand for queries.
	QueryLockIndexID = 2
	// RolePasswordIndexID has the password verifier of each role, under its name.
	RolePasswordIndexID = 3
	FirstUserIndexID    = 8
)

// MakeDatabasePrefix returns the prefix of the named database, which is also the cluster key of its header. The keyed
// hash spreads databases evenly, whatever names their creators choose.
func MakeDatabasePrefix(hashKey []byte, name string) []byte {
	hash := hmac.New(sha256.New, hashKey)
	hash.Write([]byte(name))
	prefix := hash.Sum([]byte{databaseTag})[:1+hashLength]
	return append(append(prefix, name...), 0)
}

// MakeHashBoundary returns the key that divides DatabasesSpan at the fraction numerator/denominator, which is below 1.
// It lies between two databases.
func MakeHashBoundary(numerator, denominator int) []byte {
	return binary.BigEndian.AppendUint32([]byte{databaseTag}, uint32(uint64(numerator)<<32/uint64(denominator)))
}

// GetHashShare returns the expected share of all databases whose headers are in span.
func GetHashShare(span Span) float64 {
	getPosition := func(key []byte) float64 {
		if !DatabasesSpan.Contains(key) {
			return float64(max(0, bytes.Compare(key, DatabasesSpan.Start)))
		}
		var hash [hashLength]byte
		copy(hash[:], key[1:])
		return float64(binary.BigEndian.Uint32(hash[:])) / (1 << 32)
	}
	return getPosition(span.End) - getPosition(span.Start)
}

// GetEnclosingDatabase returns the prefix of the database that holds all of span, or nil.
func GetEnclosingDatabase(span Span) []byte {
	if prefix := GetDatabasePrefix(span.Start); prefix != nil && MakePrefixSpan(prefix).ContainsSpan(span) {
		return prefix
	}
	return nil
}

// GetDatabasePrefix returns the database prefix that clusterKey starts with, or nil if it lies between databases.
func GetDatabasePrefix(clusterKey []byte) []byte {
	if bytes.HasPrefix(clusterKey, SystemPrefix) {
		return SystemPrefix
	}
	if len(clusterKey) <= 1+hashLength {
		return nil
	}
	nameLength := bytes.IndexByte(clusterKey[1+hashLength:], 0)
	if nameLength < 0 {
		return nil
	}
	length := 1 + hashLength + nameLength + 1
	return clusterKey[:length:length]
}

// IsInsideDatabase reports whether a range boundary at clusterKey divides a database.
func IsInsideDatabase(clusterKey []byte) bool {
	prefix := GetDatabasePrefix(clusterKey)
	return prefix != nil && len(clusterKey) > len(prefix)
}

// GetDatabaseName returns the name in a tenant database's prefix.
func GetDatabaseName(prefix []byte) string { return string(prefix[1+hashLength : len(prefix)-1]) }

// AppendIncarnation appends an incarnation so that the newest sorts first, beside the header.
func AppendIncarnation(prefix []byte, incarnation uint64) []byte {
	return binary.BigEndian.AppendUint64(prefix, ^incarnation)
}

// FirstTemporaryIndexID is the lowest index ID of a temporary table or sequence, whose keys never reach storage.
const FirstTemporaryIndexID = 1 << 31

// maxInlineIndexID is the largest index ID that is encoded in one byte.
const maxInlineIndexID = 0xef

// AppendIndexID appends an order-preserving, prefix-free encoding of indexID.
func AppendIndexID(buffer []byte, indexID uint32) []byte {
	if indexID <= maxInlineIndexID {
		return append(buffer, byte(indexID))
	}
	length := (bits.Len32(indexID) + 7) / 8
	buffer = append(buffer, maxInlineIndexID+byte(length))
	for shift := 8 * (length - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(indexID>>shift))
	}
	return buffer
}

// HaveSameIndex reports whether two relative keys start with the same index ID.
func HaveSameIndex(left, right []byte) bool {
	return len(right) > 0 && left[0] == right[0] && (left[0] <= maxInlineIndexID || bytes.HasPrefix(right, getIndexPrefix(left)))
}

// IsIndexID reports whether a relative key holds only an index ID, as a sequence's does.
func IsIndexID(key []byte) bool { return len(getIndexPrefix(key)) == len(key) }

// getIndexPrefix returns as much of an index ID as a relative key holds.
func getIndexPrefix(key []byte) []byte {
	return key[:min(1+max(0, int(key[0])-maxInlineIndexID), len(key))]
}

// MakeEnclosingIndexSpan returns the index that a key of RelativeSpan is in.
func MakeEnclosingIndexSpan(key []byte) Span { return MakePrefixSpan(getIndexPrefix(key)) }

// MakeIndexEnd returns the end of the index that a key of RelativeSpan is in.
func MakeIndexEnd(key []byte) []byte { return MakePrefixEnd(getIndexPrefix(key)) }

// MakeIndexSpan returns the relative keys of one index.
func MakeIndexSpan(indexID uint32) Span { return MakePrefixSpan(AppendIndexID(nil, indexID)) }
