package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/rawio"
)

// A segment is named after its first sequence number, and holds frames followed by zeros. A frame is one group commit:
//
//	checksum of the rest (4 bytes) | length of the records (4) | label (8) | records
//
// The label is the sequence number plus the log's salt, a random multiple of 2^32. Tenants do not know the salt, so their
// data cannot imitate a frame. It is zero in segments of storage format 1.
const (
	segmentNameFormat = "%016x.log"
	frameHeaderLength = 16

	// paddingBytes is how far the writer extends a file with zeros. Syncing an overwrite needs no filesystem journal.
	paddingBytes           = 256 << 10
	maxRecycledBufferBytes = 4 << 20
)

// ErrCorrupt reports that synced bytes of the log are damaged or missing.
var ErrCorrupt = errors.New("the Raft log is corrupt")

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	padding       [paddingBytes]byte
)

// position is a segment number and an offset. Positions are ordered, and are valid until the log is closed.
type position uint64

func makePosition(segmentNumber, offset int) position {
	return position(segmentNumber)<<32 | position(offset)
}

func (p position) getSegmentNumber() int { return int(p >> 32) }
func (p position) getOffset() int        { return int(uint32(p)) }

type segment struct {
	number        int
	firstSequence uint64
	path          string
	// reader is opened on first use.
	reader vfs.File
}

func (s *segment) readAt(fs vfs.FS, buffer []byte, offset int) error {
	if s.reader == nil {
		reader, err := fs.Open(s.path)
		if err != nil {
			return err
		}
		s.reader = reader
	}
	_, err := s.reader.ReadAt(buffer, int64(offset))
	return err
}

func (s *segment) close() error { return closeFile(&s.reader) }

func closeFile(file *vfs.File) error {
	if *file == nil {
		return nil
	}
	err := (*file).Close()
	*file = nil
	return err
}

// Frame is the records of one group commit.
type Frame struct {
	writer          *segmentWriter
	path            string
	data            []byte
	sequence, salt  uint64
	end             position
	hasGroupRecords bool
}

// Write makes the frame durable. After an error the log must not be written again.
func (f *Frame) Write() error {
	f.fillHeader()
	return f.wrapError(f.writer.write(f.path, f.data))
}

// StartWrite is Write without blocking: it calls done later, from another goroutine. It returns false, and does
// nothing, if the frame needs Write because it starts a file or the system has no asynchronous writes.
func (f *Frame) StartWrite(done func(error)) bool {
	w := f.writer
	if w.syncWriter == nil || f.path != w.path {
		return false
	}
	f.fillHeader()
	offset, size := w.offset, w.size
	padded := append(f.data, w.advanceOffset(len(f.data))...)
	f.data = padded[:len(f.data)]
	err := w.syncWriter.Start(w.descriptor, padded, offset, func(err error) {
		if errors.Is(err, io.ErrShortWrite) || errors.Is(err, syscall.ECANCELED) {
			// The kernel could not start a worker, or wrote a part. No sync has failed, so the write can be repeated.
			w.offset, w.size = offset, size
			err = w.write(f.path, f.data)
		}
		done(f.wrapError(err))
	})
	if err != nil {
		w.offset, w.size = offset, size
	}
	return err == nil
}

func (f *Frame) fillHeader() {
	binary.LittleEndian.PutUint32(f.data[4:], uint32(len(f.data)-frameHeaderLength))
	binary.LittleEndian.PutUint64(f.data[8:], f.sequence+f.salt)
	binary.LittleEndian.PutUint32(f.data, crc32.Checksum(f.data[4:], checksumTable))
}

func (f *Frame) wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("write the Raft log %q: %w", f.path, err)
	}
	return nil
}

// getLabel returns the label of the header at the start of data, which has at least frameHeaderLength bytes.
func getLabel(data []byte) uint64 { return binary.LittleEndian.Uint64(data[8:]) }

// parseFrame returns the frame at the start of data, or nil unless it is intact.
func parseFrame(data []byte) []byte {
	if len(data) < frameHeaderLength {
		return nil
	}
	length := frameHeaderLength + int(binary.LittleEndian.Uint32(data[4:]))
	if length > len(data) || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:length], checksumTable) {
		return nil
	}
	return data[:length]
}

type segmentWriter struct {
	fs        vfs.FS
	directory string
	// paddingBytes is at most len(padding).
	paddingBytes int

	// syncWriter is nil if the platform or the filesystem has none.
	syncWriter *rawio.SyncWriter

	path string
	file vfs.File
	// descriptor is that of file, if there is a syncWriter.
	descriptor uintptr
	// offset <= size.
	offset, size int64
}

func (w *segmentWriter) write(path string, data []byte) error {
	if path != w.path {
		if err := w.createSegment(path); err != nil {
			return err
		}
	}
	if _, err := w.file.WriteAt(data, w.offset); err != nil {
		return err
	}
	if zeros := w.advanceOffset(len(data)); len(zeros) > 0 {
		if _, err := w.file.WriteAt(zeros, w.offset); err != nil {
			return err
		}
	}
	return w.file.SyncData()
}

// advanceOffset accounts for a frame of frameSize bytes, and returns the zeros that must follow it.
func (w *segmentWriter) advanceOffset(frameSize int) (zeros []byte) {
	w.offset += int64(frameSize)
	// Padding would double the bytes written for large frames, whose sync time is not the journal's anyway.
	if w.offset > w.size && frameSize < w.paddingBytes/4 {
		zeros = padding[:w.paddingBytes]
	}
	w.size = max(w.size, w.offset+int64(len(zeros)))
	return zeros
}

func (w *segmentWriter) createSegment(path string) error {
	if err := closeFile(&w.file); err != nil {
		return err
	}
	file, err := w.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.path, w.file, w.offset, w.size = path, file, 0, 0
	if w.syncWriter != nil {
		w.descriptor = file.Fd()
	}
	return syncDirectory(w.fs, w.directory)
}

func (w *segmentWriter) close() (err error) {
	if w.syncWriter != nil {
		err, w.syncWriter = w.syncWriter.Close(), nil
	}
	return errors.Join(err, closeFile(&w.file))
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
