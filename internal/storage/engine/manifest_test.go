package engine

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testEngineDirectory = "/data/engine"

// createClosedEngine returns the disk of an engine with several tables.
func createClosedEngine(t *testing.T) *vfs.MemFS {
	fs := vfs.NewMem()
	engine, err := Open(Options{Directory: "/data", FS: fs})
	require.NoError(t, err)
	for index := range 3 {
		require.NoError(t, engine.SetDurably(fmt.Append(nil, "d", index), []byte("value")))
	}
	require.NoError(t, engine.Close())
	return fs
}

func listEngineFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(testEngineDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	return names
}

func TestMissingManifestMarkerIsRefused(t *testing.T) {
	fs := createClosedEngine(t)
	for _, name := range listEngineFiles(t, fs) {
		if strings.HasPrefix(name, "marker.") {
			require.NoError(t, fs.Remove(fs.PathJoin(testEngineDirectory, name)))
		}
	}
	expected := listEngineFiles(t, fs)
	_, err := Open(Options{Directory: "/data", FS: fs})
	require.ErrorIs(t, err, ErrCorrupt)
	require.Equal(t, expected, listEngineFiles(t, fs))

	_, err = Open(Options{Directory: "/missing", FS: fs, MustExist: true})
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestDamageBeforeTheLastManifestRecordIsRefused(t *testing.T) {
	fs := createClosedEngine(t)
	description, err := pebble.Peek(testEngineDirectory, fs)
	require.NoError(t, err)
	manifest, err := fs.UnsafeGetFileDataBuffer(description.ManifestFilename)
	require.NoError(t, err)
	lastOffset := findInvalidRecord(manifest[:len(manifest)-1])
	require.Positive(t, lastOffset)
	for offset := range manifest {
		manifest[offset] ^= 1
		if err := checkManifest(fs, testEngineDirectory, true); offset < lastOffset {
			require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		} else {
			require.NoError(t, err, "offset %d", offset)
		}
		manifest[offset] ^= 1
	}
}

// A record of several chunks may start after the padding of a block, and any of its sectors may be torn.
func TestTornLargeManifestRecordIsAccepted(t *testing.T) {
	const blockBytes = 32 << 10
	for paddingLength := range chunkHeaderLength + 2 {
		var buffer bytes.Buffer
		writer := record.NewWriter(&buffer)
		for _, length := range []int{blockBytes - chunkHeaderLength - paddingLength, 3 * blockBytes} {
			_, err := writer.WriteRecord(bytes.Repeat([]byte{'x'}, length))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		clear(buffer.Bytes()[2*blockBytes+512:][:512])
		require.NoError(t, checkManifestRecords(buffer.Bytes()), "padding of %d bytes", paddingLength)
	}
}
