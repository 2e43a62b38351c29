package raftlog

import (
	"bytes"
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

// CompareMountID reports whether mountID is not empty, and was the last argument of SaveMountID. It returns fs.ErrNotExist if there was none.
func (l *Log) CompareMountID(mountID string) (isEqual bool, _ error) {
	saved, err := readFile(l.fs, l.fs.PathJoin(l.directory, mountFileName))
	hash := sha256.Sum256([]byte(mountID))
	return mountID != "" && bytes.Equal(saved, hash[:]), err
}

// SaveMountID returns once mountID is durable. Any goroutine may call it.
func (l *Log) SaveMountID(mountID string) error {
	hash := sha256.Sum256([]byte(mountID))
	if err := writeDurably(l.fs, l.fs.PathJoin(l.directory, mountFileName), hash[:], 0); err != nil {
		return err
	}
	return syncDirectory(l.fs, l.directory)
}
