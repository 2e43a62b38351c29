package raftlog

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// blockDeviceDirectory is Linux's index of block devices by number. Tests replace it.
var blockDeviceDirectory = "/sys/dev/block"

// volumeAttributes name a volume independently of its device number and its content: for virtio, SCSI, NVMe, device-mapper, RAID and
// loop devices.
var volumeAttributes = []string{"serial", "device/wwid", "device/serial", "dm/uuid", "md/uuid", "loop/backing_file"}

// readVolumeID returns a hash of the name of the volume that holds file, or zero if the system tells none. A snapshot that is restored
// to a new volume keeps every inode and time, but has another name.
func readVolumeID(file vfs.File) (uint32, error) {
	if file.Fd() == vfs.InvalidFd {
		return 0, nil
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return 0, err
	}
	device := uint64(status.Dev) //nolint:unconvert // The type depends on the system.
	directory := fmt.Sprintf("%s/%d:%d/", blockDeviceDirectory, unix.Major(device), unix.Minor(device))
	if _, err := os.Stat(directory + "partition"); err == nil {
		// The kernel resolves this after the symbolic link, which filepath.Join would not.
		directory += "../"
	}
	for _, attribute := range volumeAttributes {
		if name, err := os.ReadFile(directory + attribute); err == nil && len(bytes.TrimSpace(name)) > 0 {
			return crc32.Checksum(bytes.TrimSpace(name), checksumTable), nil
		}
	}
	return 0, nil
}
