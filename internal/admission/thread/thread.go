// Package thread measures and interrupts the goroutine that is locked to an operating system thread.
//
// Go cannot stop a goroutine from outside. Interrupt does so with a signal whose handler makes the goroutine call a nil
// function, which the runtime turns into an ordinary panic. The handler first unwinds the goroutine's stack, and acts
// only if all of these hold:
//
//  1. The instruction is one at which Go could preempt the goroutine, in a function that defers nothing. The runtime
//     then treats the frame as dead, as it does after a real fault.
//  2. The innermost function that is not Library code is Disposable code, so a half-finished write affects nothing
//     that outlives the panic.
//  3. Every frame up to a call of Run has a Class other than Protected, so no lock is held and no sync.Once is running.
//
// See journal/containment.md.
package thread

/*
#include "thread.h"
*/
import "C"

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Thread is the ID of one of this process's threads.
type Thread int

// GetCurrent returns the caller's thread. It stays the caller's only after runtime.LockOSThread.
func GetCurrent() Thread { return Thread(unix.Gettid()) }

// GetCPUTime returns the processor time that t has used. It costs a system call.
func (t Thread) GetCPUTime() time.Duration {
	// The ID of a thread's clock, as pthread_getcpuclockid computes it.
	const perThreadSchedulerClock = 6
	var now unix.Timespec
	// The call does not block, so Go's scheduler is not told. It fails only if t has exited.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(^t<<3|perThreadSchedulerClock), uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

// Class says whether a function's work may be abandoned.
type Class uint8

// The classes.
const (
	// Protected code is never interrupted, nor is anything that it calls.
	Protected Class = C.CLASS_PROTECTED
	// Unwindable code is not interrupted, but survives a panic of the Disposable code that it calls.
	Unwindable Class = C.CLASS_UNWINDABLE
	// Disposable code takes no lock, and writes only to memory that is dropped after a panic.
	Disposable Class = C.CLASS_DISPOSABLE
	// Library code takes no lock, and writes only to its caller's memory.
	Library Class = C.CLASS_LIBRARY

	boundary Class = C.CLASS_BOUNDARY
)

// Run calls action, within which Interrupt may cause a panic. The caller recovers it.
//
//go:noinline
func Run(action func() error) error { return action() }

// Interrupter interrupts threads. It is safe for concurrent use.
type Interrupter struct{ ranges []C.CodeRange }

// signalMutex guards the handler's one request.
var signalMutex sync.Mutex

// NewInterrupter reads the executable's function table. classify receives names such as "math/big.(*Int).Mul".
func NewInterrupter(classify func(functionName string) Class) (*Interrupter, error) {
	table, err := readFunctionTable()
	if err != nil {
		return nil, err
	}
	created := new(Interrupter)
	for _, next := range table.listRanges(classify) {
		created.ranges = append(created.ranges, C.CodeRange{
			start: C.uintptr_t(next.start), frame_size: C.int32_t(next.frameSize), code_class: C.uint8_t(next.class), is_safe: C.bool(next.isSafe),
		})
	}
	return created, nil
}

// Interrupt tries for up to timeout to make the goroutine that is locked to t panic, and reports whether it did. Until
// Interrupt returns, that goroutine must stay locked, and must not enter Run for other work.
func (i *Interrupter) Interrupt(t Thread, timeout time.Duration) bool {
	signalMutex.Lock()
	defer signalMutex.Unlock()
	return bool(C.interrupt_thread(C.int(t), unsafe.SliceData(i.ranges), C.size_t(len(i.ranges)), C.int64_t(timeout)))
}

// GetHookSetter returns the address of the C function void set_signal_hook(void (*hook)(uintptr_t pc)). C code cannot be
// unwound, so a long call sets a hook, which the handler of each signal of Interrupt to its thread calls last.
func GetHookSetter() unsafe.Pointer { return C.set_signal_hook }
