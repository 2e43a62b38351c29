package storage

import (
	"encoding/json"
	"errors"
	"fmt"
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

// saveLastBackupWrite durably replaces the file in directory. It is safe for concurrent use.
func saveLastBackupWrite(directory string, last backup.LastWrite) error {
	encoded, err := json.Marshal(last)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, lastBackupWriteFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s", lastBackupWriteSize, encoded)
	return errors.Join(err, file.Sync(), file.Close(), syncDirectory(vfs.Default, directory))
}

// loadLastBackupWrite returns the zero value if no save has finished.
func loadLastBackupWrite(directory string) (last backup.LastWrite, err error) {
	encoded, err := os.ReadFile(filepath.Join(directory, lastBackupWriteFileName))
	if errors.Is(err, os.ErrNotExist) || err == nil && len(encoded) == 0 {
		return last, nil
	} else if err != nil {
		return last, err
	}
	err = json.Unmarshal(encoded, &last)
	return last, err
}
