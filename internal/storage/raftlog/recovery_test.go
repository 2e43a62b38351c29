package raftlog

import (
	"bytes"
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

const testSegmentBytes = 1 << 20

func appendEntry(log *Log, data []byte) {
	group := log.GetGroup(testGroupID)
	group.Append([]*raftpb.Entry{MakeEntry(group.GetLastIndex()+1, 1, raftpb.EntryNormal, data)})
}

// writeFrames returns a log with one frame for each payload, the bytes of its segment, and the offset of its last frame.
func writeFrames(t require.TestingT, payloads ...string) (log *Log, data []byte, lastOffset int) {
	fs := vfs.NewMem()
	log, err := Open(fs, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	for _, payload := range payloads {
		lastOffset = log.pendingPosition.getOffset()
		appendEntry(log, []byte(payload))
		require.NoError(t, log.Sync())
	}
	data, err = fs.UnsafeGetFileDataBuffer(log.segments[0].path)
	require.NoError(t, err)
	return log, data[:log.pendingPosition.getOffset()], lastOffset
}

func requireLastIndex(t require.TestingT, fs vfs.FS, expected int) *Log {
	log, err := Open(fs, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	require.EqualValues(t, expected, log.GetGroup(testGroupID).GetLastIndex())
	return log
}

// damageBytes changes at least one byte of data, and none outside it.
func damageBytes(t *rapid.T, data []byte) {
	original := bytes.Clone(data)
	start := rapid.IntRange(0, len(data)-1).Draw(t, "start")
	end := rapid.IntRange(start, len(data)).Draw(t, "end")
	copy(data[start:end], bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, end-start))
	if bytes.Equal(data, original) {
		data[start] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
	}
}

func drawPayloads(t *rapid.T) []string {
	return rapid.SliceOfN(rapid.StringN(0, 100, -1), 2, 40).Draw(t, "payloads")
}

func TestTornLastFrameIsDiscarded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payloads := drawPayloads(t)
		log, data, lastOffset := writeFrames(t, payloads...)
		require.NoError(t, log.SaveCheckpoint(log.GetDurableSequence()-1))
		damageBytes(t, data[lastOffset:])
		for range 2 {
			require.NoError(t, requireLastIndex(t, log.fs, len(payloads)-1).Sync())
		}
	})
}

func TestDamageBeforeTheLastFrameIsReported(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, data, lastOffset := writeFrames(t, drawPayloads(t)...)
		damageBytes(t, data[:lastOffset])
		_, err := Open(log.fs, testDirectory, testSegmentBytes)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

func TestAnyDamageBeforeTheCheckpointIsReported(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, data, _ := writeFrames(t, drawPayloads(t)...)
		require.NoError(t, log.SaveCheckpoint(log.GetDurableSequence()))
		if rapid.Bool().Draw(t, "removesSegment") {
			require.NoError(t, log.fs.Remove(log.segments[0].path))
		} else {
			damageBytes(t, data)
		}
		_, err := Open(log.fs, testDirectory, testSegmentBytes)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

func TestFramesInsideATornFrameAreNotEvidence(t *testing.T) {
	_, otherLog, _ := writeFrames(t, "1", "2", "3", "4")
	log, data, lastOffset := writeFrames(t, "first", string(otherLog))
	clear(data[lastOffset:][:frameHeaderLength])
	requireLastIndex(t, log.fs, 1)
}

func TestFrameThatWasFoundTornStaysDiscarded(t *testing.T) {
	log, data, lastOffset := writeFrames(t, "first", "second")
	data[lastOffset] ^= 1
	require.NoError(t, requireLastIndex(t, log.fs, 1).Sync())
	data[lastOffset] ^= 1
	requireLastIndex(t, log.fs, 1)
}

func TestUnreadableEntryIsReported(t *testing.T) {
	log, data, _ := writeFrames(t, "first", "second", "third")
	data[bytes.Index(data, []byte("second"))] = 0
	group := log.GetGroup(testGroupID)
	group.MarkApplied(3)
	_, err := group.Entries(1, 4, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorAs(t, err, new(*ReadError))
}

func TestMissingSegmentIsReported(t *testing.T) {
	fs := vfs.NewMem()
	log, err := Open(fs, testDirectory, 1)
	require.NoError(t, err)
	for range 3 {
		require.NoError(t, log.Sync())
	}
	require.NoError(t, fs.Remove(log.segments[1].path))
	_, err = Open(fs, testDirectory, 1)
	require.ErrorIs(t, err, ErrCorrupt)
}

// cachingFS models Linux: FS is the page cache, and a sync copies only the dirty bytes to disk. A failed sync marks them
// clean all the same.
type cachingFS struct {
	vfs.FS
	disk      vfs.FS
	syncError error
}

type cachedFile struct {
	vfs.File
	fs          *cachingFS
	path        string
	dirtyWrites map[int64][]byte
}

func (fs *cachingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.OpenReadWrite(path, category)
}

func (fs *cachingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category)
	return &cachedFile{File: file, fs: fs, path: path, dirtyWrites: map[int64][]byte{}}, err
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyWrites[offset] = bytes.Clone(data)
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) SyncData() error {
	defer clear(f.dirtyWrites)
	if f.fs.syncError != nil {
		return f.fs.syncError
	}
	file, err := f.fs.disk.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	for offset, data := range f.dirtyWrites {
		if err == nil {
			_, err = file.WriteAt(data, offset)
		}
	}
	return err
}

func TestFrameOfAFailedSyncIsDurableAfterARestart(t *testing.T) {
	fs := &cachingFS{FS: vfs.NewMem(), disk: vfs.NewMem()}
	require.NoError(t, fs.disk.MkdirAll(testDirectory, 0o700))
	log := requireLastIndex(t, fs, 0)
	appendEntry(log, []byte("synced"))
	require.NoError(t, log.Sync())
	appendEntry(log, []byte("only in the page cache"))
	fs.syncError = syscall.EIO
	require.ErrorIs(t, log.Sync(), syscall.EIO)
	_, err := Open(fs, testDirectory, testSegmentBytes)
	require.ErrorIs(t, err, syscall.EIO)

	fs.syncError = nil
	require.NoError(t, requireLastIndex(t, fs, 2).Sync())
	requireLastIndex(t, fs.disk, 2)
}

func TestAsynchronousWritesExtendSegments(t *testing.T) {
	const frameCount = 40
	directory := t.TempDir()
	log, err := Open(vfs.Default, directory, testSegmentBytes)
	require.NoError(t, err)
	for index := range frameCount {
		// The frames are both below and above the size that gets padding.
		appendEntry(log, bytes.Repeat([]byte{1}, index<<11))
		frame, result := log.TakeFrame(), make(chan error, 1)
		if !frame.StartWrite(func(err error) { result <- err }) {
			result <- frame.Write()
		}
		require.NoError(t, <-result)
		log.FinishFrame(frame)
		info, err := vfs.Default.Stat(log.writer.path)
		require.NoError(t, err)
		require.Equal(t, log.writer.size, info.Size())
	}
	require.NoError(t, log.Close())
	log, err = Open(vfs.Default, directory, testSegmentBytes)
	require.NoError(t, err)
	require.EqualValues(t, frameCount, log.GetGroup(testGroupID).GetLastIndex())
	require.NoError(t, log.Close())
}

func TestMissingOldestSegmentIsReported(t *testing.T) {
	for name, frameCount := range map[string]int{"before a compaction": 3, "after a compaction": maxSegmentCount} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			log, err := Open(fs, testDirectory, 1)
			require.NoError(t, err)
			for range frameCount {
				require.NoError(t, log.Sync())
			}
			if compaction := log.StartCompaction(Retention{}); compaction != nil {
				require.NoError(t, errors.Join(compaction.TruncateGroups(), log.Sync(), compaction.RemoveSegments(), log.Sync()))
			}
			requireLastIndex(t, fs, 0)
			require.NoError(t, fs.Remove(log.segments[0].path))
			_, err = Open(fs, testDirectory, 1)
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

// Formats 1 and 2 do not record the oldest segment.
func TestOldestSegmentOfAnOlderFormatIsChecked(t *testing.T) {
	require.NoError(t, new(Log).checkOldestSegment([]uint64{1, 7}))
	require.NoError(t, new(Log).checkOldestSegment([]uint64{7, 8, 9, 10, 11}))
	require.ErrorIs(t, new(Log).checkOldestSegment([]uint64{7, 8}), ErrCorrupt)
}

func TestCheckpointSurvivesAPowerFailure(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := requireLastIndex(t, fs, 0)
	appendEntry(log, []byte("acknowledged"))
	require.NoError(t, log.Sync())
	require.NoError(t, log.SaveCheckpoint(log.GetDurableSequence()))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	data, err := fs.UnsafeGetFileDataBuffer(log.segments[0].path)
	require.NoError(t, err)
	clear(data)
	_, err = Open(fs, testDirectory, testSegmentBytes)
	require.ErrorIs(t, err, ErrCorrupt)
}
