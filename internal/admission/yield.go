package admission

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/clock"
)

// yielder gives up the processor until Go has polled the network. runtime.Gosched is not enough: the runtime runs the
// yielding goroutine again before it polls, so requests that have arrived wait for up to 10 ms while all processors
// are busy. Parking on an eventfd puts the goroutine among them. See journal/cpu-scheduling.md.
type yielder struct {
	raw syscall.RawConn
	// signal wakes the reader, and ends the wait when it is called again.
	signal      func(descriptor uintptr) (isDone bool)
	isSignalled bool
}

func newYielder() (*yielder, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	created := new(yielder)
	created.signal = func(descriptor uintptr) bool {
		created.isSignalled = !created.isSignalled
		if created.isSignalled {
			SignalEventFile(descriptor)
		}
		return !created.isSignalled
	}
	created.raw, err = os.NewFile(uintptr(descriptor), "yielder").SyscallConn()
	return created, err
}

// SignalEventFile increments an eventfd. An edge-triggered poller reports each increment, so the counter needs no read. An
// ordinary system call would wake the runtime's monitor thread, which then polls every 20 µs.
func SignalEventFile(descriptor uintptr) {
	increment := uint64(1)
	// It fails only after 2^64 increments.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// maxIdleYielderCount bounds the file descriptors that stay open.
const maxIdleYielderCount = 64

var idleYielders = make(chan *yielder, maxIdleYielderCount)

// timerCheckInterval bounds how long yielding goroutines can delay a timer.
const timerCheckInterval = time.Millisecond

// nextTimerCheckTime is a time of clock.System.
var nextTimerCheckTime atomic.Int64

// Yield lets the goroutines whose network input has arrived run before the caller continues.
func Yield() {
	var current *yielder
	select {
	case current = <-idleYielders:
	default:
		var err error
		if current, err = newYielder(); err != nil {
			// The process is out of file descriptors.
			runtime.Gosched()
			return
		}
	}
	_ = current.raw.Read(current.signal)
	select {
	case idleYielders <- current:
	default: // The garbage collector closes the file.
	}
	// The thread that waits for the timers of idle processors also waits for the network. If the eventfd gives it this
	// goroutine, the runtime starts no successor. Gosched does, which matters if the caller overruns its next slice.
	if now := clock.System.Now(); int64(now) >= nextTimerCheckTime.Load() {
		nextTimerCheckTime.Store(int64(now + timerCheckInterval))
		runtime.Gosched()
	}
}

// Pacer makes work that has no meter yield after each time slice. The zero value is ready for use, and a nil Pacer
// does nothing. It is not safe for concurrent use.
type Pacer struct {
	// slot is set for a task of Scheduler.SubmitPaced.
	slot     *pacedSlot
	sliceEnd time.Duration
}

// Pace yields if the time slice has ended. The first call starts it.
func (p *Pacer) Pace() {
	if p == nil || clock.System.Now() < p.sliceEnd {
		return
	}
	if p.sliceEnd != 0 && p.slot != nil {
		p.slot.yield()
	} else if p.sliceEnd != 0 {
		Yield()
	}
	p.sliceEnd = clock.System.Now() + TimeSlice
}
