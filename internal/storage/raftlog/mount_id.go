package raftlog

import (
	"crypto/sha256"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A volume can be rolled back in place only while its filesystem is not mounted. The mount file holds the hash of a mount ID under
// which the log was known to be complete, so a log that is still under that ID has lost no frame. Any other content is safe.
const mountFileName = "mount"

// ReadMountID returns a value that no earlier or later mount of the log's filesystem has, or an empty string if the system tells none.
func (l *Log) ReadMountID() (string, error) {
	return withFile(l.fs, l.fs.PathJoin(l.directory, sentinelName), func(file vfs.File) (string, error) {
		if file.Fd() == vfs.InvalidFd {
			return "", nil
		}
		return readMountID(int(file.Fd())), nil
	})
}

// IsSavedMountID reports whether mountID is not empty, and was the last argument of SaveMountID.
func (l *Log) IsSavedMountID(mountID string) bool {
	saved, err := readFile(l.fs, l.fs.PathJoin(l.directory, mountFileName))
	hash := sha256.Sum256([]byte(mountID))
	return err == nil && string(saved) == string(hash[:])
}

// SaveMountID does nothing for an empty mountID. Any goroutine may call it.
func (l *Log) SaveMountID(mountID string) error {
	if mountID == "" {
		return nil
	}
	hash := sha256.Sum256([]byte(mountID))
	return writeDurably(l.fs, l.fs.PathJoin(l.directory, mountFileName), hash[:], 0)
}
