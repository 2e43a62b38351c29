package eventloop

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
)

// Socket is a syscall.RawConn whose readiness the loop polls. Only its task may read, and one goroutine at a time may write.
type Socket struct {
	task *Task
	// serial distinguishes the events of an earlier socket with the same descriptor.
	serial        int32
	input, output direction
	// isHungUp is set once a read can no longer block. No further event follows.
	isHungUp, isClosed atomic.Bool

	// mutex is held for reading while descriptor is in use.
	mutex      sync.RWMutex
	descriptor int
}

// direction is the state of a socket's reads or of its writes.
type direction struct {
	// ready is set when the operation may succeed or fail.
	ready Event
	// deadline and timerTime are times of clock.System, or zero.
	deadline atomic.Int64

	mutex     sync.Mutex
	timer     *time.Timer
	timerTime time.Duration
}

// NewSocket takes over a non-blocking descriptor. After an error, it has closed it.
func NewSocket(descriptor int, reader *Task) (*Socket, error) {
	if err := processLoop.start(); err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	s := &Socket{task: reader, descriptor: descriptor}
	if err := processLoop.poller.addSocket(s); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Socket) handleEvents(events uint32) {
	const failures = unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP) != 0 {
		s.isHungUp.Store(true)
	}
	if events&(unix.EPOLLIN|unix.EPOLLRDHUP|failures) != 0 {
		s.input.ready.Set()
	}
	if events&(unix.EPOLLOUT|failures) != 0 {
		s.output.ready.Set()
	}
}

// SyscallConn implements syscall.Conn.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s, nil }

// Control implements syscall.RawConn.
func (s *Socket) Control(action func(descriptor uintptr)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed.Load() {
		return net.ErrClosed
	}
	action(uintptr(s.descriptor))
	return nil
}

func (s *Socket) tryOperation(d *direction, operation func(descriptor uintptr) bool) (isDone bool, err error) {
	if d.isExpired() {
		return true, os.ErrDeadlineExceeded
	}
	err = s.Control(func(descriptor uintptr) { isDone = operation(descriptor) })
	return isDone || err != nil, err
}

// Read implements syscall.RawConn. If it waits, the task continues attached.
func (s *Socket) Read(operation func(descriptor uintptr) (isDone bool)) error {
	if w := s.task.worker; w != nil && w.getTaskTime(clock.System.Now()) > admission.TimeSlice {
		s.task.Detach()
	}
	for {
		s.input.ready.isSet.Store(false)
		if isDone, err := s.tryOperation(&s.input, operation); isDone {
			return err
		}
		s.WaitForInput()
	}
}

// WaitForInput spares a Read the system call that would find nothing. The last Read must have left no input.
func (s *Socket) WaitForInput() {
	if !s.mayHaveInput() {
		s.input.ready.waitAsTask(context.Background(), s.task)
	}
}

func (s *Socket) mayHaveInput() bool {
	return s.isHungUp.Load() || s.isClosed.Load() || s.input.isExpired() || s.input.ready.isSet.Load()
}

// Write implements syscall.RawConn.
func (s *Socket) Write(operation func(descriptor uintptr) (isDone bool)) error {
	for {
		if isDone, err := s.tryOperation(&s.output, operation); isDone {
			return err
		}
		s.output.ready.Wait(context.Background())
	}
}

// Close ends the current and all later operations.
func (s *Socket) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed.Swap(true)
	s.mutex.Unlock()
	if wasClosed {
		return net.ErrClosed
	}
	for _, d := range []*direction{&s.input, &s.output} {
		d.stopTimer()
		d.ready.Set()
	}
	processLoop.poller.removeSocket(s)
	return unix.Close(s.descriptor)
}

// SetReadDeadline is as in net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.input.setDeadline(deadline)
	return nil
}

// SetWriteDeadline is as in net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	s.output.setDeadline(deadline)
	return nil
}

func (d *direction) isExpired() bool {
	deadline := d.deadline.Load()
	return deadline != 0 && clock.System.Now() >= time.Duration(deadline)
}

// setDeadline leaves a timer that fires earlier as it is, because setting a timer can wake a thread.
func (d *direction) setDeadline(deadline time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if deadline.IsZero() {
		d.deadline.Store(0)
		return
	}
	d.deadline.Store(int64(max(1, time.Until(deadline)+clock.System.Now())))
	d.updateTimerLocked()
}

func (d *direction) updateTimerLocked() {
	deadline := time.Duration(d.deadline.Load())
	switch delay := deadline - clock.System.Now(); {
	case deadline == 0:
	case delay <= 0:
		d.ready.Set()
	case d.timer == nil:
		d.timer, d.timerTime = time.AfterFunc(delay, d.handleTimer), deadline
	case d.timerTime == 0 || deadline < d.timerTime:
		d.timerTime = deadline
		d.timer.Reset(delay)
	}
}

func (d *direction) handleTimer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timerTime = 0
	d.updateTimerLocked()
}

func (d *direction) stopTimer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
}
