// Package idlesync has the locks that may be held across a sleep or a network wait. testing/synctest counts their waiters as idle,
// whereas a waiter for a sync.Mutex or a sync.Once stops the virtual time.
package idlesync

import "sync"

// Mutex is a mutual exclusion lock. The zero value is unlocked.
type Mutex struct {
	initialization sync.Once
	semaphore      chan struct{}
}

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	m.initialization.Do(func() { m.semaphore = make(chan struct{}, 1) })
	m.semaphore <- struct{}{}
}

// Unlock implements sync.Locker.
func (m *Mutex) Unlock() { <-m.semaphore }

// OnceValues corresponds to sync.OnceValues.
func OnceValues[Value any](compute func() (Value, error)) func() (Value, error) {
	var mutex Mutex
	computeOnce := sync.OnceValues(compute)
	return func() (Value, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return computeOnce()
	}
}

// OnceValue corresponds to sync.OnceValue.
func OnceValue[Value any](compute func() Value) func() Value {
	computeOnce := OnceValues(func() (Value, error) { return compute(), nil })
	return func() Value {
		value, _ := computeOnce()
		return value
	}
}
