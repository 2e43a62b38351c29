package simulation

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// repairDelay covers the start of a scrub pass, and a node's decision to join under a new ID.
const repairDelay = 20 * time.Second

// replaceDisk restarts a storage node with the result of makeDisk. Every range has three replicas before and afterwards, so a majority
// of the disks survives. A node that exits for the damage gets an empty disk, as its error message asks.
func (f *faultRun) replaceDisk(target *node, makeDisk func() *vfs.MemFS) {
	f.waitUntilReplicated()
	f.logger.Info("replacing a disk", "target", target.name)
	target.KillProcess()
	target.ReplaceDisk(makeDisk())
	f.startNode(target)
	select {
	case <-target.exited:
		target.KillProcess()
		target.ReplaceDisk(vfs.NewCrashableMem())
		f.startNode(target)
		time.Sleep(repairDelay)
	case <-time.After(repairDelay):
	}
	f.waitUntilReplicated()
}

func (f *faultRun) emptyDisk() {
	f.replaceDisk(chooseOne(f.random, f.storageNodes...), vfs.NewCrashableMem)
}

func (f *faultRun) revertDisk() {
	target := chooseOne(f.random, f.storageNodes...)
	snapshot := target.SnapshotDisk()
	time.Sleep(f.duration)
	f.replaceDisk(target, func() *vfs.MemFS { return snapshot })
}

// corruptTable inverts one byte of one of Pebble's tables.
func (f *faultRun) corruptTable() {
	target := chooseOne(f.random, f.storageNodes...)
	target.mayExit.Store(true)
	defer target.mayExit.Store(false)
	// The flush of a graceful stop moves the rows into tables.
	f.terminateNode(target)
	f.startNode(target)
	f.replaceDisk(target, func() *vfs.MemFS {
		disk, directory := target.SnapshotDisk(), filepath.Join(dataDirectory, "store", "engine")
		names, err := disk.List(directory)
		f.requireNoError(err, "list the tables")
		names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return filepath.Ext(name) != ".sst" })
		data, err := disk.UnsafeGetFileDataBuffer(filepath.Join(directory, chooseOne(f.random, names...)))
		f.requireNoError(err, "open a table")
		data[f.random.IntN(len(data))] ^= 0xff
		// An empty progress file starts a new scrub pass.
		_, err = disk.Create(filepath.Join(directory, "..", "scrub-progress"), vfs.WriteCategoryUnspecified)
		f.requireNoError(err, "reset the scrub progress")
		return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.random})
	})
}
