package simulation

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is a node's filesystem. It intercepts the syncs of the Raft log, which all run on the simulation's goroutine.
type disk struct {
	vfs.FS
	// beforeLogSync may fail the sync, or crash the node between a frame's write and its sync.
	beforeLogSync func(file *logFile) error
	beforeLink    func()
	// beforeCreate may fail the creation of a file, and usage replaces that of FS. Either may be nil.
	beforeCreate atomic.Pointer[func(name string) error]
	usage        atomic.Pointer[vfs.DiskUsage]
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage := d.usage.Load(); usage != nil {
		return *usage, nil
	}
	return d.FS.GetDiskUsage(path)
}

func (d *disk) Link(oldName, newName string) error {
	if d.beforeLink != nil {
		d.beforeLink()
	}
	return d.FS.Link(oldName, newName)
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if check := d.beforeCreate.Load(); check != nil {
		if err := (*check)(name); err != nil {
			return nil, err
		}
	}
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.Contains(name, "raftlog") {
		return file, err
	}
	return &logFile{File: file, disk: d}, nil
}

type logFile struct {
	vfs.File
	disk *disk
	// The frame that has been written since the last sync, if frameLength is not zero.
	frameOffset int64
	frameLength int
}

func (f *logFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.frameLength == 0 {
		f.frameOffset, f.frameLength = offset, len(data)
	}
	return f.File.WriteAt(data, offset)
}

func (f *logFile) SyncData() error {
	if f.disk.beforeLogSync != nil {
		if err := f.disk.beforeLogSync(f); err != nil {
			return err
		}
	}
	f.frameLength = 0
	return f.File.SyncData()
}

// tearFrame makes only the first keptLength bytes of the unsynced frame durable.
func (f *logFile) tearFrame(keptLength int) error {
	if _, err := f.File.WriteAt(make([]byte, f.frameLength-keptLength), f.frameOffset+int64(keptLength)); err != nil {
		return err
	}
	return f.File.SyncData()
}
