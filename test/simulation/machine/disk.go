package machine

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// delayingFS makes the syncs of the Raft log take virtual time, so that a power failure finds unsynced writes. Pebble syncs while it
// holds mutexes, and virtual time stops while a goroutine waits for a mutex, so other files have no delay.
type delayingFS struct {
	vfs.FS
	process *Process
}

// Create implements vfs.FS.
func (fs delayingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || fs.PathBase(fs.PathDir(path)) != replica.LogDirectoryName {
		return file, err
	}
	return delayingFile{file, fs.process}, nil
}

type delayingFile struct {
	vfs.File
	process *Process
}

// SyncData implements vfs.File.
func (f delayingFile) SyncData() error {
	machine := f.process.machine
	machine.network.mutex.Lock()
	delay := time.Duration(2 * machine.network.random.Float64() * float64(machine.syncDelay))
	machine.network.mutex.Unlock()
	// A stopping node waits for its log writer with a mutex.
	_ = clock.SystemRuntime.Sleep(f.process.Context, delay)
	f.process.waitUntilResumed()
	return f.File.SyncData()
}
