package engine

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/blocking"
)

const (
	// maxDiskReadCount bounds the threads that wait for the disk.
	maxDiskReadCount = 256
	// maxCachedReadSize bounds a copy from the page cache, during which the garbage collector cannot stop the thread.
	maxCachedReadSize = 256 << 10
)

// notifyingFS is the operating system's filesystem. A read of a table that the page cache cannot serve first calls
// blocking.NotifyObservers.
type notifyingFS struct {
	vfs.FS
	readSemaphore chan struct{}
}

func newNotifyingFS() notifyingFS {
	return notifyingFS{FS: vfs.Default, readSemaphore: make(chan struct{}, maxDiskReadCount)}
}

// Open implements vfs.FS.
func (fs notifyingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !isTablePath(path) {
		return file, err
	}
	return &notifyingFile{File: file, readSemaphore: fs.readSemaphore}, nil
}

type notifyingFile struct {
	vfs.File
	readSemaphore chan struct{}
}

// ReadAt implements io.ReaderAt.
func (f *notifyingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 || len(buffer) <= maxCachedReadSize && tryReadCached(f.Fd(), buffer, offset) {
		return len(buffer), nil
	}
	blocking.NotifyObservers(len(buffer))
	f.readSemaphore <- struct{}{}
	defer func() { <-f.readSemaphore }()
	return f.File.ReadAt(buffer, offset)
}
