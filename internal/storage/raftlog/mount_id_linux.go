package raftlog

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// filesystemDirectory has a directory for each mounted ext4 or XFS filesystem, with a new inode number at each mount.
const filesystemDirectory = "/sys/fs"

// sysfsNamesByType lists the filesystems whose files cannot be rolled back while they are mounted, unlike those of ZFS, NFS or FUSE.
var sysfsNamesByType = map[uint32]string{
	unix.EXT4_SUPER_MAGIC: "ext4", unix.XFS_SUPER_MAGIC: "xfs", unix.BTRFS_SUPER_MAGIC: "", unix.OVERLAYFS_SUPER_MAGIC: "", unix.TMPFS_MAGIC: "",
}

// readMountID prefers the ID of the superblock, because each start of a container or a sandboxed service has new bind mounts.
func readMountID(descriptor int) string {
	var filesystem unix.Statfs_t
	var status unix.Statx_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Fstatfs(descriptor, &filesystem) != nil || unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID_UNIQUE, &status) != nil {
		return ""
	}
	sysfsName, isListed := sysfsNamesByType[uint32(filesystem.Type)]
	if !isListed {
		return ""
	}
	// The filesystem ID tells apart the subvolumes of Btrfs.
	prefix := fmt.Sprintf("boot %s, filesystem %x", bytes.TrimSpace(bootID), filesystem.Fsid.Val)
	if device, err := os.Readlink(fmt.Sprintf("%s/%d:%d", blockDeviceDirectory, status.Dev_major, status.Dev_minor)); err == nil && sysfsName != "" {
		var superblock unix.Stat_t
		if unix.Stat(filepath.Join(filesystemDirectory, sysfsName, filepath.Base(device)), &superblock) == nil {
			return fmt.Sprintf("%s, superblock %d", prefix, superblock.Ino)
		}
	}
	// Before Linux 6.8, statx returns only an ID that the next mount reuses.
	if status.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return ""
	}
	return fmt.Sprintf("%s, mount %d", prefix, status.Mnt_id)
}
