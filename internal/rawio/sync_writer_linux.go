package rawio

// #include "sync_writer_linux.h"
import "C"

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"
)

// SyncWriter writes and syncs files on a thread outside the Go runtime. A sync on one of the runtime's threads would hold
// a processor, and make the monitor thread poll, for its whole duration. See journal/raft-log.md.
type SyncWriter struct {
	requests int
	results  *os.File

	// mutex guards the write in progress.
	mutex  sync.Mutex
	pinner runtime.Pinner
	done   func(error)
}

// NewSyncWriter starts the thread.
func NewSyncWriter() (*SyncWriter, error) {
	var requests, results [2]int
	if err := syscall.Pipe2(requests[:], syscall.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	// The pipe holds at most one result, so the thread's write never fails for lack of space.
	if err := syscall.Pipe2(results[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("pipe", err), syscall.Close(requests[0]), syscall.Close(requests[1]))
	}
	w := &SyncWriter{requests: requests[1], results: os.NewFile(uintptr(results[0]), "sync results")}
	if errorNumber := C.start_sync_thread(C.int(requests[0]), C.int(results[1])); errorNumber != 0 {
		err := os.NewSyscallError("pthread_create", syscall.Errno(errorNumber))
		return nil, errors.Join(err, w.Close(), w.results.Close(), syscall.Close(requests[0]), syscall.Close(results[1]))
	}
	raw, err := w.results.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, w.Close(), w.results.Close())
	}
	go w.deliverResults(raw)
	return w, nil
}

// Start begins to write data, which is not empty, at offset of a file and to sync that file. It does not block. Unless
// it fails, done is called once, from another goroutine. The next Start must not precede that call.
func (w *SyncWriter) Start(descriptor uintptr, data []byte, offset int64, done func(error)) error {
	w.mutex.Lock()
	w.pinner.Pin(&data[0])
	w.done = done
	w.mutex.Unlock()
	request := C.struct_sync_request{
		address: C.uintptr_t(uintptr(unsafe.Pointer(&data[0]))), size: C.int64_t(len(data)),
		offset: C.int64_t(offset), descriptor: C.int64_t(descriptor),
	}
	// The pipe is empty, so the write is atomic and does not wait.
	_, _, errorNumber := syscall.RawSyscall(syscall.SYS_WRITE, uintptr(w.requests), uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	if errorNumber != 0 {
		w.endWrite()
		return os.NewSyscallError("write", errorNumber)
	}
	return nil
}

func (w *SyncWriter) endWrite() (done func(error)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pinner.Unpin()
	done, w.done = w.done, nil
	return done
}

func (w *SyncWriter) deliverResults(raw syscall.RawConn) {
	defer w.results.Close()
	read, result := &operation{number: syscall.SYS_READ}, make([]byte, 4)
	read.run = read.callSystem
	for {
		read.prepare(result, true)
		if size, _ := read.finish("read", raw.Read(read.run)); size != len(result) {
			return
		}
		var err error
		if errorNumber := binary.NativeEndian.Uint32(result); errorNumber != 0 {
			err = syscall.Errno(errorNumber)
		}
		w.endWrite()(err)
	}
}

// Close ends the thread. No write may be in progress.
func (w *SyncWriter) Close() error { return syscall.Close(w.requests) }
