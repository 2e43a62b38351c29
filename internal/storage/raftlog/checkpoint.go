package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The checkpoint file holds a checkpoint and a checksum. In storage format 2 it has only the sequence, and format 1 lacks it.
//
// It also exposes a copy of the log, by what no tool can copy and a change of owner or mode leaves alone. The file names its own
// inode and is often replaced, so neither a new file nor old content in the current file matches. The sentinel file is written once,
// so a plain overwrite shows in its modification time, however recent the copy is. The volume's ID exposes a restored snapshot.
const (
	checkpointName, newCheckpointName, sentinelName = "checkpoint", "checkpoint.new", "sentinel"
	checksumLength                                  = 4
	format2CheckpointLength                         = 12
	sentinelContent                                 = "The modification time of this file tells the Raft log from a copy of it.\n"
)

type checkpoint struct {
	// Sequence is that of a frame that was durable. Damage that reaches the end of the log looks like a torn write, and only
	// this lower bound tells the two apart.
	Sequence     uint64
	File         fileIdentity
	SentinelTime int64
	IsCopy       bool
	VolumeID     uint32
}

// fileIdentity is zero on a filesystem in memory. The birth time tells apart two files with one inode number.
type fileIdentity struct {
	Inode     uint64
	BirthTime int64
}

func readFileIdentity(file vfs.File) (fileIdentity, error) {
	if file.Fd() == vfs.InvalidFd {
		return fileIdentity{}, nil
	}
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fileIdentity{Inode: status.Ino, BirthTime: readBirthTime(int(file.Fd()))}, err
}

// IsCopy reports whether another program has copied or overwritten the log's files, or the checkpoint was lost, so that the
// log may lack durable frames. It stays set, across restarts, until MarkCurrent. Any goroutine may call it.
func (l *Log) IsCopy() bool { return l.isCopy.Load() }

// MarkCopy sets IsCopy. The next SaveCheckpoint makes that durable.
func (l *Log) MarkCopy() { l.isCopy.Store(true) }

// MarkCurrent clears IsCopy. The next SaveCheckpoint makes that durable.
func (l *Log) MarkCurrent() { l.isCopy.Store(false) }

// SaveCheckpoint makes Open report the loss of any frame up to sequence, a result of GetDurableSequence. One call of it or of
// ReplaceCheckpoint runs at a time.
func (l *Log) SaveCheckpoint(sequence uint64) error {
	return l.writeCheckpoint(checkpointName, sequence)
}

// ReplaceCheckpoint is SaveCheckpoint in a new file, which costs a further sync. Open then recognizes every earlier copy of the log.
func (l *Log) ReplaceCheckpoint(sequence uint64) error {
	if err := l.writeCheckpoint(newCheckpointName, sequence); err != nil {
		return err
	}
	if err := l.fs.Rename(l.fs.PathJoin(l.directory, newCheckpointName), l.fs.PathJoin(l.directory, checkpointName)); err != nil {
		return err
	}
	return syncDirectory(l.fs, l.directory)
}

func (l *Log) writeCheckpoint(name string, sequence uint64) error {
	_, err := withFile(l.fs, l.fs.PathJoin(l.directory, name), func(file vfs.File) (int, error) {
		identity, err := readFileIdentity(file)
		if err != nil {
			return 0, err
		}
		saved := checkpoint{Sequence: sequence, File: identity, SentinelTime: l.sentinelTime, IsCopy: l.IsCopy(), VolumeID: l.volumeID}
		data, _ := binary.Append(nil, binary.LittleEndian, saved) // The size is fixed.
		length, err := file.WriteAt(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable)), 0)
		return length, errors.Join(err, file.SyncData())
	})
	if err != nil {
		return fmt.Errorf("write the Raft log's checkpoint in %q: %w", l.directory, err)
	}
	return nil
}

// recoverCheckpoint checks the recovered frames against the checkpoint, and makes one durable before any new frame.
func (l *Log) recoverCheckpoint() error {
	path := l.fs.PathJoin(l.directory, checkpointName)
	data, err := readFile(l.fs, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var saved checkpoint
	end := len(data) - checksumLength
	isIntact := len(data) >= format2CheckpointLength && binary.LittleEndian.Uint32(data[end:]) == crc32.Checksum(data[:end], checksumTable)
	if isIntact {
		saved.Sequence = binary.LittleEndian.Uint64(data)
	}
	if saved.Sequence >= l.nextSequence {
		return fmt.Errorf("%w: frames %d to %d were durable, but are damaged or missing", ErrCorrupt, l.nextSequence, saved.Sequence)
	}
	if l.sentinelTime, err = l.openSentinel(); err != nil {
		return err
	} else if l.volumeID, err = withFile(l.fs, l.fs.PathJoin(l.directory, sentinelName), readVolumeID); err != nil {
		return err
	}
	if _, err := binary.Decode(data, binary.LittleEndian, &saved); err != nil || !isIntact {
		// Only the frames of this storage format record the oldest segment, and each of those follows a whole checkpoint.
		l.isCopy.Store(l.oldestSequence != 0)
	} else {
		identity, err := withFile(l.fs, path, readFileIdentity)
		if err != nil {
			return err
		}
		isOnAnotherVolume := saved.VolumeID != l.volumeID && saved.VolumeID != 0 && l.volumeID != 0
		l.isCopy.Store(saved.IsCopy || saved.File != identity || saved.SentinelTime != l.sentinelTime || isOnAnotherVolume)
	}
	return l.ReplaceCheckpoint(saved.Sequence)
}

// openSentinel creates the sentinel if necessary, and returns its durable modification time, or zero on a filesystem in memory.
func (l *Log) openSentinel() (int64, error) {
	return withFile(l.fs, l.fs.PathJoin(l.directory, sentinelName), func(file vfs.File) (int64, error) {
		info, err := file.Stat()
		if err == nil && info.Size() == 0 {
			_, err = file.WriteAt([]byte(sentinelContent), 0)
		}
		if err := errors.Join(err, file.Sync()); err != nil || file.Fd() == vfs.InvalidFd {
			return 0, err
		}
		if info, err = file.Stat(); err != nil {
			return 0, err
		}
		return info.ModTime().UnixNano(), nil
	})
}

// withFile opens or creates path for reading and writing, and closes it after use.
func withFile[Result any](fs vfs.FS, path string, use func(vfs.File) (Result, error)) (result Result, err error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return result, err
	}
	result, err = use(file)
	return result, errors.Join(err, file.Close())
}

func writeDurably(fs vfs.FS, path string, data []byte, offset int) error {
	_, err := withFile(fs, path, func(file vfs.File) (int, error) {
		length, err := file.WriteAt(data, int64(offset))
		return length, errors.Join(err, file.SyncData())
	})
	return err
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
