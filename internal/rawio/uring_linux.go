package rawio

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These constants and structures are those of <linux/io_uring.h>.
const (
	uringOperationWrite   = 23     // IORING_OP_WRITE
	uringFlagAsynchronous = 1 << 4 // IOSQE_ASYNC
	// uringRequiredFeatures is IORING_FEAT_SINGLE_MMAP and IORING_FEAT_NATIVE_WORKERS, which Linux 5.12 added.
	uringRequiredFeatures = 1<<0 | 1<<9
	uringEntriesOffset    = 0x10000000 // IORING_OFF_SQES
)

type uringParameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissions                      struct {
		_, tail uint32
		_       [4]uint32
		array   uint32
		_       [3]uint32
	}
	completions struct {
		head, tail uint32
		_          [3]uint32
		entries    uint32
		_          [4]uint32
	}
}

type uringSubmission struct {
	operation, flags uint8
	_                uint16
	descriptor       int32
	offset, address  uint64
	size, writeFlags uint32
	_                [4]uint64
}

type uringCompletion struct {
	_      uint64
	result int32
	_      uint32
}

// uring is an io_uring instance with at most one operation in flight. Its descriptor is readable once that completes.
type uring struct {
	descriptor      int
	parameters      uringParameters
	queues, entries []byte
}

func openUring() (*uring, error) {
	u := new(uring)
	descriptor, _, errorNumber := syscall.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&u.parameters)), 0)
	if errorNumber != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errorNumber)
	}
	u.descriptor = int(descriptor)
	if err := u.mapQueues(); err != nil {
		return nil, errors.Join(err, u.unmapQueues(), syscall.Close(u.descriptor))
	}
	return u, nil
}

func (u *uring) mapQueues() (err error) {
	parameters := &u.parameters
	if parameters.features&uringRequiredFeatures != uringRequiredFeatures {
		return errors.New("io_uring is older than Linux 5.12")
	}
	const protection = syscall.PROT_READ | syscall.PROT_WRITE
	size := max(parameters.submissions.array+4*parameters.submissionCount,
		parameters.completions.entries+uint32(unsafe.Sizeof(uringCompletion{}))*parameters.completionCount)
	if u.queues, err = syscall.Mmap(u.descriptor, 0, int(size), protection, syscall.MAP_SHARED); err != nil {
		return err
	}
	if u.entries, err = syscall.Mmap(u.descriptor, uringEntriesOffset, int(unsafe.Sizeof(uringSubmission{})), protection, syscall.MAP_SHARED); err != nil {
		return err
	}
	return syscall.SetNonblock(u.descriptor, true)
}

func (u *uring) unmapQueues() (err error) {
	for _, mapping := range [][]byte{u.queues, u.entries} {
		if mapping != nil {
			err = errors.Join(err, syscall.Munmap(mapping))
		}
	}
	return err
}

func (u *uring) getCounter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&u.queues[offset]))
}

// submit starts an operation on one of the process's kernel threads, so it does not block. An error starts nothing.
func (u *uring) submit(submission uringSubmission) error {
	// The queue has one slot, whose index in the submission array is the initial zero.
	submission.flags = uringFlagAsynchronous
	*(*uringSubmission)(unsafe.Pointer(&u.entries[0])) = submission
	tail := u.getCounter(u.parameters.submissions.tail)
	previousTail := tail.Add(1) - 1
	if _, _, errorNumber := syscall.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(u.descriptor), 1, 0, 0, 0, 0); errorNumber != 0 {
		tail.Store(previousTail)
		return os.NewSyscallError("io_uring_enter", errorNumber)
	}
	return nil
}

// takeResult returns the result of the operation if it has completed: a size, or a negated error number.
func (u *uring) takeResult() (result int32, isComplete bool) {
	offsets := &u.parameters.completions
	head := u.getCounter(offsets.head)
	if head.Load() == u.getCounter(offsets.tail).Load() {
		return 0, false
	}
	completions := unsafe.Slice((*uringCompletion)(unsafe.Pointer(&u.queues[offsets.entries])), u.parameters.completionCount)
	result = completions[head.Load()%u.parameters.completionCount].result
	head.Add(1)
	return result, true
}
