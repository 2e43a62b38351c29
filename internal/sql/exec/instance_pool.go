package exec

import (
	"runtime"
	"sync"
)

const maxIdleInstanceCount = 64

// instancePool holds the idle instances of one compiled statement or expression, until none is reused between two garbage collections. A sync.Pool
// for each would take one global mutex at its first use after every collection, which stalls a node that has thousands of
// active plans. See journal/fleet-timeouts.md. The zero value is ready for concurrent use.
type instancePool[T any] struct {
	mutex sync.Mutex
	// newest is taken first, because it is the likeliest to be in the processor's cache.
	newest *T
	// isReused is set if an instance was taken since the last call of trimInstances.
	isReused, isTrimScheduled bool
	older                     []*T
}

// takeInstance returns nil if the pool is empty.
func (p *instancePool[T]) takeInstance() (instance *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	instance, p.newest = p.newest, nil
	if lastIndex := len(p.older) - 1; instance == nil && lastIndex >= 0 {
		instance, p.older[lastIndex], p.older = p.older[lastIndex], nil, p.older[:lastIndex]
	}
	p.isReused = p.isReused || instance != nil
	return instance
}

// addInstance may discard instance.
func (p *instancePool[T]) addInstance(instance *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.newest != nil && len(p.older) < maxIdleInstanceCount {
		p.older = append(p.older, p.newest)
	}
	p.newest = instance
	if !p.isTrimScheduled {
		p.scheduleTrimLocked()
	}
}

// scheduleTrimLocked calls trimInstances after the next garbage collection.
func (p *instancePool[T]) scheduleTrimLocked() {
	p.isReused, p.isTrimScheduled = false, true
	runtime.AddCleanup(new(*T), (*instancePool[T]).trimInstances, p)
}

func (p *instancePool[T]) trimInstances() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isReused {
		p.scheduleTrimLocked()
	} else {
		p.newest, p.older, p.isTrimScheduled = nil, nil, false
	}
}
