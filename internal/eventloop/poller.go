package eventloop

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/baltra/baltradb/internal/admission"
)

const maxEventCount = 256

// poller finds the sockets that are ready. Its waits park the goroutine in Go's own poller, which sees the sockets only
// during waitForInput. Otherwise each packet would wake an idle thread.
type poller struct {
	// socketEpoll holds the sockets and interruptEvent. outerEpoll holds socketEpoll, as a one-shot entry.
	socketEpoll, outerEpoll, interruptEvent, timer int
	inputWaiter, timerWaiter                       *fileWaiter
	// These belong to the worker that polls.
	events   [maxEventCount]unix.EpollEvent
	duration unix.ItimerSpec

	mutex sync.Mutex
	// sockets is indexed by file descriptor.
	sockets    []*Socket
	lastSerial int32
}

func newPoller() (*poller, error) {
	p := new(poller)
	var errs [6]error
	p.socketEpoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.outerEpoll, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interruptEvent, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.timer, errs[3] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	p.inputWaiter, errs[4] = newFileWaiter(p.outerEpoll, p.armOuterEpoll)
	p.timerWaiter, errs[5] = newFileWaiter(p.timer, p.armTimer)
	return p, errors.Join(append(errs[:],
		unix.EpollCtl(p.outerEpoll, unix.EPOLL_CTL_ADD, p.socketEpoll, &unix.EpollEvent{Events: unix.EPOLLONESHOT}),
		unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_ADD, p.interruptEvent, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1}),
	)...)
}

func (p *poller) addSocket(s *Socket) error {
	p.mutex.Lock()
	p.lastSerial++
	s.serial = p.lastSerial
	p.sockets = append(p.sockets, make([]*Socket, max(0, s.descriptor+1-len(p.sockets)))...)
	p.sockets[s.descriptor] = s
	p.mutex.Unlock()
	return unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{
		Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor), Pad: s.serial,
	})
}

// removeSocket precedes the closing of the socket's descriptor.
func (p *poller) removeSocket(s *Socket) {
	// It fails only if addSocket has failed.
	_ = unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[s.descriptor] = nil
}

// takeEvents does not block, so Go's scheduler is not told of the system call.
func (p *poller) takeEvents(epoll int) []unix.EpollEvent {
	count, _, errorNumber := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	if errorNumber != 0 {
		return nil
	}
	return p.events[:count]
}

// poll wakes the waiters of the sockets that have become ready.
func (p *poller) poll() {
	events := p.takeEvents(p.socketEpoll)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		if event.Fd < 0 {
			continue
		}
		if s := p.sockets[event.Fd]; s != nil && s.serial == event.Pad {
			s.handleEvents(event.Events)
		}
	}
}

// waitForInput returns when poll has an event, or after interruptWait.
func (p *poller) waitForInput() {
	p.inputWaiter.wait()
	p.takeEvents(p.outerEpoll)
}

func (p *poller) armOuterEpoll() {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.outerEpoll), unix.EPOLL_CTL_MOD, uintptr(p.socketEpoll), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func (p *poller) interruptWait() { admission.SignalEventFile(uintptr(p.interruptEvent)) }

// sleep is time.Sleep without its rounding to milliseconds. duration must be positive.
func (p *poller) sleep(duration time.Duration) {
	p.duration.Value = unix.NsecToTimespec(int64(duration))
	p.timerWaiter.wait()
}

func (p *poller) armTimer() {
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&p.duration)), 0, 0, 0)
}

// fileWaiter parks a goroutine in Go's poller until a file descriptor is readable.
type fileWaiter struct {
	raw syscall.RawConn
	// toggle arms the descriptor, and ends the wait when it is called again.
	toggle  func(descriptor uintptr) (isDone bool)
	isArmed bool
}

func newFileWaiter(descriptor int, arm func()) (w *fileWaiter, err error) {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, err
	}
	w = new(fileWaiter)
	w.toggle = func(uintptr) bool {
		w.isArmed = !w.isArmed
		if w.isArmed {
			arm()
		}
		return !w.isArmed
	}
	w.raw, err = os.NewFile(uintptr(descriptor), "event loop").SyscallConn()
	return w, err
}

// wait cannot fail, because the file is never closed and has no deadline.
func (w *fileWaiter) wait() { _ = w.raw.Read(w.toggle) }
