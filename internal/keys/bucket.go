package keys

import "encoding/binary"

// HashDatabaseName returns the position of the named database in DatabasesSpan.
func HashDatabaseName(hashKey []byte, name string) uint32 {
	return binary.BigEndian.Uint32(MakeDatabasePrefix(hashKey, name)[1:])
}

// FindHashBucket returns which of bucketCount equal parts of DatabasesSpan holds the named database.
func FindHashBucket(hashKey []byte, name string, bucketCount int) int {
	return int(uint64(HashDatabaseName(hashKey, name)) * uint64(bucketCount) >> 32)
}
