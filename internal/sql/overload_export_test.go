package sql

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
)

// FillSlotQueue keeps the named database, and enough others to overload the node, waiting for slots until release is called.
func (e *Engine) FillSlotQueue(name string) (release func()) {
	const tenantsPerProcessor, tasksPerTenant = 200, 2
	var isReleased atomic.Bool
	var submit func(*admission.Share)
	submit = func(share *admission.Share) {
		e.scheduler.Submit(share, func() {
			if !isReleased.Load() {
				submit(share)
				time.Sleep(admission.TimeSlice)
			}
		})
	}
	for range tenantsPerProcessor * runtime.GOMAXPROCS(0) {
		submit(new(admission.Share))
	}
	for range tasksPerTenant * runtime.GOMAXPROCS(0) {
		submit(&e.tenants.find(name).share)
	}
	return func() { isReleased.Store(true) }
}
