// Package blocking lets a goroutine give up what others are waiting for, such as a connection's input or a scheduler slot,
// just before it blocks inside a library that cannot be interrupted. See journal/disk-reads.md.
package blocking

import (
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/eventloop"
)

// Observer is told that its goroutine is about to block.
type Observer interface {
	// ObserveBlocking runs on that goroutine, which may hold any mutex, so it must not block. readSize is the number of bytes that
	// the goroutine reads from the disk, or zero if it starts a long computation.
	ObserveBlocking(readSize int)
}

type registration struct {
	goroutineID uintptr
	observer    Observer
}

type shard struct {
	mutex         sync.Mutex
	registrations []registration
	_             [32]byte // Fills the cache line.
}

const shardBitCount = 9

var shards [1 << shardBitCount]shard

func lockShard() (_ *shard, goroutineID uintptr) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	goroutineID = eventloop.GetGoroutineID()
	found := &shards[uint64(goroutineID)*fibonacciMultiplier>>(64-shardBitCount)]
	found.mutex.Lock()
	return found, goroutineID
}

// AddObserver registers observer for the calling goroutine. The caller defers RemoveObserver.
func AddObserver(observer Observer) {
	owner, goroutineID := lockShard()
	defer owner.mutex.Unlock()
	owner.registrations = append(owner.registrations, registration{goroutineID, observer})
}

// RemoveObserver undoes the calling goroutine's last AddObserver.
func RemoveObserver() {
	owner, goroutineID := lockShard()
	defer owner.mutex.Unlock()
	for index, candidate := range slices.Backward(owner.registrations) {
		if candidate.goroutineID == goroutineID {
			owner.registrations = slices.Delete(owner.registrations, index, index+1)
			return
		}
	}
}

// NotifyObservers calls the observers of the calling goroutine, outermost first.
func NotifyObservers(readSize int) {
	observers := make([]Observer, 0, 4)
	owner, goroutineID := lockShard()
	for _, candidate := range owner.registrations {
		if candidate.goroutineID == goroutineID {
			observers = append(observers, candidate.observer)
		}
	}
	owner.mutex.Unlock()
	for _, observer := range observers {
		observer.ObserveBlocking(readSize)
	}
}
