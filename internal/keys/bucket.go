package keys

import "encoding/binary"

// FindHashBucket returns which of bucketCount equal parts of DatabasesSpan holds the named database.
func FindHashBucket(hashKey []byte, name string, bucketCount int) int {
	return int(uint64(binary.BigEndian.Uint32(MakeDatabasePrefix(hashKey, name)[1:])) * uint64(bucketCount) >> 32)
}
