package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// windowBytes is the size of one direct read. Go aligns an allocation of this size to pages, as such a read requires.
const windowBytes = 256 << 10

// windowedFile reads a table in aligned windows.
type windowedFile struct {
	vfs.File
	// window holds the bytes from windowOffset on.
	window       []byte
	windowOffset int64
	afterRead    func(byteCount int) error
}

// ReadAt implements io.ReaderAt.
func (f *windowedFile) ReadAt(buffer []byte, offset int64) (length int, err error) {
	for length < len(buffer) {
		position := offset + int64(length)
		if position < f.windowOffset || position >= f.windowOffset+int64(len(f.window)) {
			f.windowOffset = position / windowBytes * windowBytes
			byteCount, err := f.File.ReadAt(f.window[:windowBytes], f.windowOffset)
			f.window = f.window[:byteCount]
			if position >= f.windowOffset+int64(byteCount) {
				return length, cmp.Or(err, io.ErrUnexpectedEOF)
			}
			if err := f.afterRead(byteCount); err != nil {
				return length, err
			}
		}
		length += copy(buffer[length:], f.window[position-f.windowOffset:])
	}
	return length, nil
}

func (e *Engine) getTablePath(table *pebble.SSTableInfo) string {
	return e.FS.PathJoin(e.Directory, engineDirectoryName, fmt.Sprintf("%s.sst", table.BackingSSTNum))
}

// readTable calls visit with a reader that bypasses the block cache and the page cache, so that it observes the disk and
// evicts nothing.
func (e *Engine) readTable(table *pebble.SSTableInfo, afterRead func(byteCount int) error, visit func(*sstable.Reader) error) error {
	return e.readTableFile(e.getTablePath(table), afterRead, visit)
}

func (e *Engine) readTableFile(path string, afterRead func(byteCount int) error, visit func(*sstable.Reader) error) error {
	file, err := e.FS.Open(path)
	if err != nil {
		return err
	}
	bypassPageCache(file)
	windowed := &windowedFile{File: file, window: make([]byte, 0, windowBytes), afterRead: afterRead}
	readable, err := sstable.NewSimpleReadable(verifiedFile{File: windowed, path: path})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, e.options.MakeReaderOptions())
	if err != nil {
		return cmp.Or(err, file.Close())
	}
	return cmp.Or(visit(reader), reader.Close())
}
