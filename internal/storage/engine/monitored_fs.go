package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var errUnreadableTable = errors.New("a table is unreadable")

// monitoredFS is Pebble's filesystem. It observes the reads of tables, whose errors and delays Pebble shows only to the reader,
// and postpones the removal of tables and manifests until the caller has verified the engine.
type monitoredFS struct {
	vfs.FS
	failure *failureState
	reads   readMonitor

	removalMutex     sync.Mutex
	isRemovalEnabled bool
	obsoletePaths    []string
}

// readMonitor bounds the age of the oldest running read without a clock. New reads count in the current generation, and
// a sample starts the next generation once the previous one has drained.
type readMonitor struct {
	generation    atomic.Uint32
	runningCounts [2]atomic.Int64
	// stalledSampleCount is the number of consecutive samples that found a read of the previous generation.
	stalledSampleCount atomic.Int64
}

func (m *readMonitor) startRead() (runningCount *atomic.Int64) {
	runningCount = &m.runningCounts[m.generation.Load()%2]
	runningCount.Add(1)
	return runningCount
}

// SampleReads is called periodically. It returns a number of whole periods for which a read of a table has been running.
func (e *Engine) SampleReads() (periodCount int) {
	m := &e.monitor.reads
	if m.runningCounts[(m.generation.Load()+1)%2].Load() > 0 {
		return int(m.stalledSampleCount.Add(1))
	}
	m.stalledSampleCount.Store(0)
	m.generation.Add(1)
	return 0
}

// EnableFileRemoval removes the files that Pebble considers obsolete, now and from now on. Until then, an engine that turns
// out to have lost the end of its manifest keeps the tables that the lost records name.
func (e *Engine) EnableFileRemoval() (err error) {
	m := e.monitor
	m.removalMutex.Lock()
	defer m.removalMutex.Unlock()
	for _, path := range m.obsoletePaths {
		if removeError := m.FS.Remove(path); !errors.Is(removeError, fs.ErrNotExist) {
			err = errors.Join(err, removeError)
		}
	}
	m.isRemovalEnabled, m.obsoletePaths = true, nil
	return err
}

// Remove implements vfs.FS.
func (m *monitoredFS) Remove(path string) error {
	m.removalMutex.Lock()
	isPostponed := !m.isRemovalEnabled && (isTablePath(path) || strings.HasPrefix(m.PathBase(path), "MANIFEST-"))
	if isPostponed {
		m.obsoletePaths = append(m.obsoletePaths, path)
	}
	m.removalMutex.Unlock()
	if isPostponed {
		return nil
	}
	return m.FS.Remove(path)
}

// Open implements vfs.FS.
func (m *monitoredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !isTablePath(path) {
		return m.FS.Open(path, options...)
	}
	defer m.reads.startRead().Add(-1)
	file, err := m.FS.Open(path, options...)
	if err == nil {
		return &monitoredFile{File: file, monitor: m, path: path}, nil
	}
	if !isDescriptorShortage(err) {
		err = m.reportReadError(err)
	}
	return nil, err
}

// isDescriptorShortage reports whether err says nothing about the disk.
func isDescriptorShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (m *monitoredFS) reportReadError(err error) error {
	err = fmt.Errorf("%w: %w", errUnreadableTable, err)
	m.failure.report(err)
	return err
}

// IsDiskFailure reports whether the error of a read is an I/O error or corruption, so that another replica must answer.
func IsDiskFailure(err error) bool {
	return errors.Is(err, errUnreadableTable) || pebble.IsCorruptionError(err)
}

type monitoredFile struct {
	vfs.File
	monitor *monitoredFS
	path    string
}

// ReadAt implements io.ReaderAt.
func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.reads.startRead().Add(-1)
	length, err := f.File.ReadAt(buffer, offset)
	if length < len(buffer) && err != nil {
		err = f.monitor.reportReadError(fmt.Errorf("read %d bytes at offset %d of %q: %w", len(buffer), offset, f.path, err))
	}
	return length, err
}

// Prefetch implements vfs.File.
func (f *monitoredFile) Prefetch(offset, length int64) error {
	defer f.monitor.reads.startRead().Add(-1)
	return f.File.Prefetch(offset, length)
}

// Stat implements vfs.File.
func (f *monitoredFile) Stat() (vfs.FileInfo, error) {
	defer f.monitor.reads.startRead().Add(-1)
	return f.File.Stat()
}
