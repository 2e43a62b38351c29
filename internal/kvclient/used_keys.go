package kvclient

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"sort"

	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// maxRunHashCount bounds the memory of usedKeys to that of a lockList.
	maxRunHashCount = maxLockListSize / crc32.Size
	// maxRunCount bounds the file to 512 MiB, which is more keys than a transaction can write.
	maxRunCount = 512
	// maxRunSearchCount bounds the work of one heartbeat. Home names the remaining keys again.
	maxRunSearchCount = 2 * maxRunCount
)

// usedKeys has the hashes of the keys that a block has written, or locked and found. Nothing that it refers to is overwritten,
// so a heartbeat can read a copy.
type usedKeys struct {
	// hashes are the latest ones. file has runCount sorted runs of maxRunHashCount earlier ones.
	hashes   []uint32
	file     *os.File
	runCount int
	// isIncomplete is set once a hash could not be stored.
	isIncomplete bool
}

func (k *usedKeys) add(key []byte, spillDirectory string) {
	hash := crc32.ChecksumIEEE(key)
	if k.isIncomplete || len(k.hashes) > 0 && k.hashes[len(k.hashes)-1] == hash {
		return
	}
	if len(k.hashes) == maxRunHashCount {
		// The hashes only decide how another transaction's wait ends, so a full disk must not fail this one.
		if k.isIncomplete = k.runCount == maxRunCount || k.writeRun(spillDirectory) != nil; k.isIncomplete {
			return
		}
	}
	k.hashes = append(k.hashes, hash)
}

func (k *usedKeys) writeRun(spillDirectory string) (err error) {
	if k.file == nil {
		if k.file, err = os.CreateTemp(spillDirectory, "baltradb-keys-*"); err != nil {
			return err
		} else if err := os.Remove(k.file.Name()); err != nil {
			return err
		}
	}
	run := slices.Clone(k.hashes)
	slices.Sort(run)
	if err := binary.Write(k.file, binary.BigEndian, run); err != nil {
		return err
	}
	k.hashes, k.runCount = nil, k.runCount+1
	return nil
}

func (k *usedKeys) close() {
	if k.file != nil {
		_ = k.file.Close() // The file has no name, and is not read again.
	}
}

// searchRuns reports whether file has hash.
func (k *usedKeys) searchRuns(hash uint32) (isFound bool, err error) {
	for runIndex := 0; runIndex < k.runCount && !isFound && err == nil; runIndex++ {
		_, isFound = sort.Find(maxRunHashCount, func(index int) int {
			var encoded [crc32.Size]byte
			if _, readError := k.file.ReadAt(encoded[:], int64(runIndex*maxRunHashCount+index)*crc32.Size); readError != nil {
				err = readError
			}
			return cmp.Compare(hash, binary.BigEndian.Uint32(encoded[:]))
		})
	}
	return isFound, err
}

// describeUsage returns message.Heartbeat.KeyUsages. It omits a key whose usage is unknown.
func (k *usedKeys) describeUsage(contested []message.Lock) (usages []message.KeyUsage) {
	if len(contested) == 0 {
		return nil
	} else if k.runCount > 0 {
		contested = contested[:min(len(contested), maxRunSearchCount/k.runCount)]
	}
	isUsed := map[uint32]bool{}
	for _, lock := range contested {
		isUsed[crc32.ChecksumIEEE(lock.Span.Start)] = false
	}
	for _, hash := range k.hashes {
		if _, isContested := isUsed[hash]; isContested {
			isUsed[hash] = true
		}
	}
	for _, lock := range contested {
		hash := crc32.ChecksumIEEE(lock.Span.Start)
		isSpilled, err := k.searchRuns(hash)
		if isFound := isUsed[hash] || isSpilled; err == nil && (isFound || !k.isIncomplete) {
			usages = append(usages, message.KeyUsage{Key: lock.Span.Start, IsUsed: isFound})
		}
	}
	return usages
}
