package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/backup"
)

// backup.Config.LastWrite changes with every upload. It has a file of its own, since a durable write to the engine flushes the
// memtable, and several flushes per second fill level 0 faster than compactions empty it.

const (
	lastBackupWriteFileName = "last-backup-write"
	// lastBackupWriteSize is one sector, which a disk replaces atomically.
	lastBackupWriteSize = 512
)

// saveLastBackupWrite replaces the file in directory. It is safe for concurrent use.
func saveLastBackupWrite(fileSystem vfs.FS, directory string, last backup.LastWrite) error {
	encoded, err := json.Marshal(last)
	if err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(filepath.Join(directory, lastBackupWriteFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(fmt.Appendf(nil, "%-*s", lastBackupWriteSize, encoded), 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// loadLastBackupWrite returns the zero value if no save has finished.
func loadLastBackupWrite(fileSystem vfs.FS, directory string) (last backup.LastWrite, err error) {
	file, err := fileSystem.Open(filepath.Join(directory, lastBackupWriteFileName))
	if err == nil {
		defer file.Close()
		err = json.NewDecoder(file).Decode(&last)
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) {
		return last, nil
	}
	return last, err
}
