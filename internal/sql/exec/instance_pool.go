package exec

import (
	"runtime"
	"slices"
	"sync"
)

// instancePool holds the idle instances of one compiled statement or expression, each until it has been unused between two garbage collections. A
// sync.Pool for each would take one global mutex at its first use after every collection, which stalls a node that has thousands of
// active plans. See journal/fleet-timeouts.md. The zero value is ready for concurrent use.
type instancePool[T any] struct {
	mutex sync.Mutex
	// instances is a stack, because the newest is the likeliest to be in the processor's cache.
	instances []*T
	// unusedCount is the least length of instances since the last call of trimInstances.
	unusedCount     int
	isTrimScheduled bool
}

// takeInstance returns nil if the pool is empty.
func (p *instancePool[T]) takeInstance() (instance *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lastIndex := len(p.instances) - 1; lastIndex >= 0 {
		instance, p.unusedCount = p.instances[lastIndex], min(p.unusedCount, lastIndex)
		p.instances = slices.Delete(p.instances, lastIndex, lastIndex+1)
	}
	return instance
}

func (p *instancePool[T]) addInstance(instance *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.instances = append(p.instances, instance)
	if !p.isTrimScheduled {
		p.scheduleTrimLocked()
	}
}

// scheduleTrimLocked calls trimInstances after the next garbage collection, unless the pool is empty.
func (p *instancePool[T]) scheduleTrimLocked() {
	p.unusedCount, p.isTrimScheduled = len(p.instances), len(p.instances) > 0
	if p.isTrimScheduled {
		runtime.AddCleanup(new(*T), (*instancePool[T]).trimInstances, p)
	}
}

func (p *instancePool[T]) trimInstances() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.instances = slices.Clone(p.instances[p.unusedCount:])
	p.scheduleTrimLocked()
}
