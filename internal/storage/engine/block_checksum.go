package engine

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a checksum mismatch, Pebble searches for a flipped bit to name in its error, which takes about 20 s per MB of the block.
// Each of its reads of a table is the footer or one block, so the file verifies the block first, and Pebble sees no mismatch.

// minVerifiedBytes exceeds the length of a footer.
const minVerifiedBytes = 256

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// verifiedFile is a table that only Pebble's readers use.
type verifiedFile struct {
	vfs.File
	path string
}

// ReadAt implements io.ReaderAt.
func (f verifiedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	if length < len(buffer) || length < minVerifiedBytes {
		return length, err
	}
	// A block ends with the masked CRC of LevelDB's table format.
	const maskRotation, maskDelta = 17, 0xa282ead8
	data, stored := buffer[:length-crc32.Size], binary.LittleEndian.Uint32(buffer[length-crc32.Size:])
	if bits.RotateLeft32(crc32.Checksum(data, castagnoliTable), maskRotation)+maskDelta != stored {
		return 0, fmt.Errorf("%w: checksum mismatch in the %d bytes at offset %d of %q", pebble.ErrCorruption, length, offset, f.path)
	}
	return length, err
}

// verifiedFS opens each table as a verifiedFile.
type verifiedFS struct{ vfs.FS }

// Open implements vfs.FS.
func (v verifiedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := v.FS.Open(path, options...)
	if err != nil || !isTablePath(path) {
		return file, err
	}
	return verifiedFile{File: file, path: path}, nil
}

// OpenCheckpoint opens a checkpoint for reading. Its corruption only fails the read.
func (e *Engine) OpenCheckpoint(directory string) (*pebble.DB, error) {
	// The default listener ends the process.
	listener := &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	return pebble.Open(directory, &pebble.Options{FS: verifiedFS{e.FS}, ReadOnly: true, EventListener: listener})
}
