package rawio

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SyncWriter makes synced writes through io_uring. A sync on one of the Go runtime's threads would hold a processor,
// and make the monitor thread poll, for its whole duration. See journal/raft-log.md.
type SyncWriter struct {
	ring *uring
	// file holds the ring's descriptor in the runtime's network poller.
	file *os.File

	// mutex guards the write in progress.
	mutex  sync.Mutex
	pinner runtime.Pinner
	size   int
	done   func(error)
}

// NewSyncWriter fails if the kernel, or a container's policy, does not offer io_uring.
func NewSyncWriter() (*SyncWriter, error) {
	ring, err := openUring()
	if err != nil {
		return nil, err
	}
	w := &SyncWriter{ring: ring, file: os.NewFile(uintptr(ring.descriptor), "io_uring")}
	raw, err := w.file.SyscallConn()
	// Only a file that the poller has accepted supports deadlines.
	if err := errors.Join(err, w.file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	go w.deliverResults(raw)
	return w, nil
}

// Start begins a write of data, which is not empty, at offset of a file, as if that were opened with O_DSYNC. It does
// not block. Unless it fails, done is called once, from another goroutine. The next Start must not precede that call.
func (w *SyncWriter) Start(descriptor uintptr, data []byte, offset int64, done func(error)) error {
	w.mutex.Lock()
	w.pinner.Pin(&data[0])
	w.size, w.done = len(data), done
	w.mutex.Unlock()
	err := w.ring.submit(uringSubmission{
		operation: uringOperationWrite, descriptor: int32(descriptor), offset: uint64(offset),
		address: uint64(uintptr(unsafe.Pointer(&data[0]))), size: uint32(len(data)), writeFlags: unix.RWF_DSYNC,
	})
	if err != nil {
		w.endWrite()
	}
	return err
}

func (w *SyncWriter) endWrite() (size int, done func(error)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pinner.Unpin()
	done, w.done = w.done, nil
	return w.size, done
}

func (w *SyncWriter) deliverResults(raw syscall.RawConn) {
	var result int32
	takeResult := func(uintptr) (isComplete bool) {
		result, isComplete = w.ring.takeResult()
		return isComplete
	}
	for raw.Read(takeResult) == nil {
		switch size, done := w.endWrite(); {
		case result < 0:
			done(syscall.Errno(-result))
		case int(result) < size:
			done(io.ErrShortWrite)
		default:
			done(nil)
		}
	}
}

// Close releases the ring. No write may be in progress.
func (w *SyncWriter) Close() error {
	// Closing the file waits for a running takeResult, and prevents later ones.
	return errors.Join(w.file.Close(), w.ring.unmapQueues())
}
