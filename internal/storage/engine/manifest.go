package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt reports that durable state of the engine is damaged or missing.
var ErrCorrupt = errors.New("the storage engine is corrupt")

// A chunk of Pebble's manifest is a masked CRC-32C of its type and payload (4 bytes), the payload's length (2), the type (1)
// and the payload. A record starts with a chunk of one of these two types.
const (
	chunkHeaderLength             = 7
	fullChunkType, firstChunkType = 1, 2
	checksumMaskDelta             = 0xa282ead8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// checkManifest finds, without a write, the damage that Pebble would take for a new engine or for a torn write.
func checkManifest(fileSystem vfs.FS, directory string, mustExist bool) error {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	description := new(pebble.DBDesc)
	if len(names) > 0 {
		if description, err = pebble.Peek(directory, fileSystem); err != nil {
			return err
		}
	}
	if !description.Exists {
		if mustExist || slices.ContainsFunc(names, isTablePath) {
			return fmt.Errorf("%w: %q or its empty file marker.manifest.* is missing", ErrCorrupt, directory)
		}
		return nil
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := checkManifestRecords(data); err != nil {
		return fmt.Errorf("file %q: %w", description.ManifestFilename, err)
	}
	return nil
}

// checkManifestRecords accepts a torn last record. Each record is synced before the next is written, so a later record proves
// that an invalid one is damaged.
func checkManifestRecords(manifest []byte) error {
	invalidOffset := findInvalidRecord(manifest)
	// The invalid record starts after less than chunkHeaderLength bytes of padding.
	for offset := invalidOffset + chunkHeaderLength; offset < len(manifest); offset++ {
		if isRecordStart(manifest[offset:]) {
			return fmt.Errorf("%w: the record at offset %d is damaged, and a later record follows at offset %d", ErrCorrupt, invalidOffset, offset)
		}
	}
	return nil
}

func isTablePath(path string) bool { return strings.HasSuffix(path, ".sst") }

// findInvalidRecord returns the end of the last record that Pebble would replay.
func findInvalidRecord(manifest []byte) int {
	for reader := record.NewReader(bytes.NewReader(manifest), 0); ; {
		offset := reader.Offset()
		payload, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, payload)
		}
		if err != nil {
			return int(offset)
		}
	}
}

func isRecordStart(data []byte) bool {
	if len(data) < chunkHeaderLength || data[6] != fullChunkType && data[6] != firstChunkType {
		return false
	}
	end := chunkHeaderLength + int(binary.LittleEndian.Uint16(data[4:]))
	if end > len(data) {
		return false
	}
	checksum := crc32.Checksum(data[6:end], checksumTable)
	return binary.LittleEndian.Uint32(data) == (checksum>>15|checksum<<17)+checksumMaskDelta
}
