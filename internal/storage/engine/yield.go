package engine

import (
	"bufio"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
)

// maxWaitRatio bounds how much longer a writer waits than it runs. With fixed slices, a long run queue would leave flushes
// and compactions under 1% of a processor, and every write would stall behind them. See journal/overloaded-node.md.
const maxWaitRatio = 4

// yieldingFS makes the writers of tables give up the processor after each time slice. A flush or compaction never
// waits, so it would otherwise keep a processor for Go's 10 ms at a time. See journal/cpu-scheduling.md.
type yieldingFS struct{ vfs.FS }

// Create implements vfs.FS.
func (fs yieldingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	if strings.HasSuffix(path, ".sst") {
		file = &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferSize)}
	}
	return &yieldingFile{File: file}, nil
}

// yieldingFile is written block by block, and its producer waits for each write.
type yieldingFile struct {
	vfs.File
	// sliceEnd is zero before the first write.
	sliceEnd time.Duration
}

// Write implements io.Writer.
func (f *yieldingFile) Write(data []byte) (int, error) {
	if now := clock.System.Now(); now >= f.sliceEnd {
		if f.sliceEnd != 0 {
			admission.Yield()
		}
		resumeTime := clock.System.Now()
		f.sliceEnd = resumeTime + max(admission.TimeSlice, (resumeTime-now)/maxWaitRatio)
	}
	return f.File.Write(data)
}
