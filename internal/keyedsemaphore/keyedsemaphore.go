// Package keyedsemaphore limits the concurrent work for each key.
package keyedsemaphore

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Map has a semaphore for each key with a holder or a waiter. The zero value is empty.
type Map[K comparable] struct {
	mutex   sync.Mutex
	entries map[K]*entry
}

type entry struct {
	slots          *semaphore.Weighted
	referenceCount int
}

// Acquire waits, in the order of arrival, for one of the slotCount slots of key. All calls pass the same slotCount.
func (m *Map[K]) Acquire(ctx context.Context, key K, slotCount int64) (release func(), err error) {
	slots := m.addReferences(key, slotCount, 1)
	if err := slots.Acquire(ctx, 1); err != nil {
		m.addReferences(key, slotCount, -1)
		return nil, err
	}
	return func() {
		slots.Release(1)
		m.addReferences(key, slotCount, -1)
	}, nil
}

func (m *Map[K]) addReferences(key K, slotCount int64, count int) *semaphore.Weighted {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries == nil {
		m.entries = map[K]*entry{}
	}
	found := m.entries[key]
	if found == nil {
		found = &entry{slots: semaphore.NewWeighted(slotCount)}
		m.entries[key] = found
	}
	if found.referenceCount += count; found.referenceCount == 0 {
		delete(m.entries, key)
	}
	return found.slots
}
