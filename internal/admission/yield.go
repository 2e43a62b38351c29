package admission

import (
	"os"
	"runtime"
	"syscall"

	"github.com/baltra/baltradb/internal/clock"
)

// yielder gives up the processor until Go has polled the network. runtime.Gosched is not enough: the runtime runs the
// yielding goroutine again before it polls, so requests that have arrived wait for up to 10 ms while all processors
// are busy. Parking on a pipe puts the goroutine among them. See journal/cpu-scheduling.md.
type yielder struct {
	raw syscall.RawConn
	// signal wakes the reader, and drains the pipe when it is called again.
	signal      func(descriptor uintptr) (isDone bool)
	isSignalled bool
	buffer      [1]byte
}

func newYielder() (*yielder, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	created := new(yielder)
	created.signal = func(descriptor uintptr) bool {
		if created.isSignalled = !created.isSignalled; created.isSignalled {
			_, err := writer.Write(created.buffer[:])
			created.isSignalled = err == nil
			return err != nil
		}
		_, _ = syscall.Read(int(descriptor), created.buffer[:])
		return true
	}
	created.raw, err = reader.SyscallConn()
	return created, err
}

// maxIdleYielderCount bounds the pipes that stay open.
const maxIdleYielderCount = 64

var idleYielders = make(chan *yielder, maxIdleYielderCount)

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
	default: // The garbage collector closes the pipe.
	}
}

// yield does nothing in a simulation, where nothing may block.
func (s *Scheduler) yield() {
	if s.clock == clock.System {
		Yield()
	}
}
