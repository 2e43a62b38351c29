package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The checkpoint file holds the sequence number of a frame that was durable, and a checksum. Damage that reaches the end of
// the log looks like a torn write, and only this file tells the two apart. It is a lower bound, and an absent
// or damaged one proves nothing.
const (
	checkpointName   = "checkpoint"
	checkpointLength = 12
)

// SaveCheckpoint makes Open report the loss of any frame up to sequence, a result of GetDurableSequence. One call runs at
// a time.
func (l *Log) SaveCheckpoint(sequence uint64) error {
	data := binary.LittleEndian.AppendUint64(nil, sequence)
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
	file, err := l.fs.OpenReadWrite(l.fs.PathJoin(l.directory, checkpointName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(data, 0)
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	if err == nil && !l.hasCheckpointEntry {
		l.hasCheckpointEntry, err = true, syncDirectory(l.fs, l.directory)
	}
	if err != nil {
		return fmt.Errorf("write the Raft log's checkpoint in %q: %w", l.directory, err)
	}
	return nil
}

// readCheckpoint returns zero if there is no intact checkpoint.
func (l *Log) readCheckpoint() (uint64, error) {
	data, err := readFile(l.fs, l.fs.PathJoin(l.directory, checkpointName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if len(data) != checkpointLength || binary.LittleEndian.Uint32(data[8:]) != crc32.Checksum(data[:8], checksumTable) {
		return 0, nil
	}
	return binary.LittleEndian.Uint64(data), nil
}

func readFile(fs vfs.FS, path string) (data []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}
