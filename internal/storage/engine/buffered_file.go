package engine

import (
	"bufio"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferSize replaces Pebble's 4 KiB. Each system call wakes Go's monitor thread, which then polls every 20 µs.
const tableBufferSize = 128 << 10

// bufferedFile is a table file, which nothing reads before it is synced.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

// Write implements io.Writer.
func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

// Sync implements vfs.File.
func (f *bufferedFile) Sync() error { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }

// SyncData implements vfs.File.
func (f *bufferedFile) SyncData() error { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo implements vfs.File.
func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

// Close implements io.Closer.
func (f *bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
