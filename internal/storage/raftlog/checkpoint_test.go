package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// reopenLog writes a frame to the log in directory, and returns its IsCopy.
func reopenLog(t *testing.T, directory string, marksCurrent bool) (isCopy bool) {
	log, err := Open(vfs.Default, directory, testSegmentBytes)
	require.NoError(t, err)
	isCopy = log.IsCopy()
	if marksCurrent {
		log.MarkCurrent()
	}
	appendEntry(log, []byte("entry"))
	require.NoError(t, log.Sync())
	require.NoError(t, log.SaveCheckpoint(log.GetDurableSequence()))
	require.NoError(t, log.Close())
	return isCopy
}

func TestCopiedLogIsRecognized(t *testing.T) {
	for name, copyLog := range map[string]func(t *testing.T, directory string){
		"new files": func(t *testing.T, directory string) {
			require.NoError(t, os.Rename(directory, directory+".original"))
			require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".original")))
		},
		"all files overwritten in place": func(t *testing.T, directory string) {
			paths, err := filepath.Glob(directory + "/*")
			require.NoError(t, err)
			for _, path := range paths {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, data, 0o600))
			}
		},
		"an earlier checkpoint written into the current file": func(t *testing.T, directory string) {
			path := filepath.Join(directory, checkpointName)
			earlier, err := os.ReadFile(path)
			require.NoError(t, err)
			// An odd number of replacements gives another inode number even without birth times.
			require.False(t, reopenLog(t, directory, false))
			require.NoError(t, os.WriteFile(path, earlier, 0o600))
		},
		"missing checkpoint": func(t *testing.T, directory string) {
			require.NoError(t, os.Remove(filepath.Join(directory, checkpointName)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "log")
			require.False(t, reopenLog(t, directory+".created", false))
			require.NoError(t, os.Rename(directory+".created", directory))
			require.False(t, reopenLog(t, directory, false))
			// The kernel's clock for files advances every 10 ms at most.
			time.Sleep(20 * time.Millisecond)
			for _, name := range []string{checkpointName, sentinelName} {
				require.NoError(t, os.Chmod(filepath.Join(directory, name), 0o640))
			}
			require.False(t, reopenLog(t, directory, false), "a change of the mode or the owner makes no copy")
			copyLog(t, directory)
			require.True(t, reopenLog(t, directory, false))
			require.True(t, reopenLog(t, directory, true))
			require.False(t, reopenLog(t, directory, false))
		})
	}
}

func TestCheckpointOfFormat2IsChecked(t *testing.T) {
	directory := t.TempDir()
	data := binary.LittleEndian.AppendUint64(nil, 7)
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
	require.NoError(t, os.WriteFile(filepath.Join(directory, checkpointName), data, 0o600))
	_, err := Open(vfs.Default, directory, testSegmentBytes)
	require.ErrorContains(t, err, "frames 1 to 7 were durable")
}
