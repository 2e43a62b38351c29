package kvclient

import (
	"hash/crc32"

	"github.com/baltra/baltradb/internal/kv/message"
)

// maxUsedKeyCount bounds usedKeys to the memory of a lockList.
const maxUsedKeyCount = maxLockListSize / 4

// usedKeys has the hashes of the keys that a block has written, or locked and found. It only grows, so a heartbeat can read a copy.
type usedKeys []uint32

func (k *usedKeys) add(key []byte) {
	if len(*k) < maxUsedKeyCount {
		*k = append(*k, crc32.ChecksumIEEE(key))
	}
}

// describeUsage returns message.Heartbeat.KeyUsages. It omits a key that may have been used after k was full.
func (k usedKeys) describeUsage(contested []message.Lock) (usages []message.KeyUsage) {
	if len(contested) == 0 {
		return nil
	}
	isUsed := map[uint32]bool{}
	for _, lock := range contested {
		isUsed[crc32.ChecksumIEEE(lock.Span.Start)] = false
	}
	for _, hash := range k {
		if _, isContested := isUsed[hash]; isContested {
			isUsed[hash] = true
		}
	}
	for _, lock := range contested {
		if isFound := isUsed[crc32.ChecksumIEEE(lock.Span.Start)]; isFound || len(k) < maxUsedKeyCount {
			usages = append(usages, message.KeyUsage{Key: lock.Span.Start, IsUsed: isFound})
		}
	}
	return usages
}
