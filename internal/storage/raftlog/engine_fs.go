package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/keys"
)

// engineFS stores the log in Pebble, whose write-ahead log makes it durable. Each frame is one key, which is fewer than
// one per entry and hard state: logPrefix, the segment's name, and the frame's offset.
type engineFS struct {
	vfs.FS
	engine *pebble.DB
}

// NewEngineFS returns a filesystem for Open that keeps the segments in engine, and their empty directory in base.
func NewEngineFS(base vfs.FS, engine *pebble.DB) vfs.FS { return engineFS{FS: base, engine: engine} }

const (
	logPrefix    = "c/log/"
	offsetLength = 8
)

func makeSegmentPrefix(name string) []byte { return []byte(logPrefix + path.Base(name)) }

func (e engineFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return &engineFile{engine: e.engine, prefix: makeSegmentPrefix(name)}, nil
}

func (e engineFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) { return e.Open(name) }

func (e engineFS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return e.Open(name)
}

func (e engineFS) Remove(name string) error {
	prefix := makeSegmentPrefix(name)
	return e.engine.DeleteRange(prefix, keys.MakePrefixEnd(prefix), pebble.Sync)
}

func (e engineFS) List(string) (names []string, err error) {
	iterator, err := e.engine.NewIter(&pebble.IterOptions{LowerBound: []byte(logPrefix), UpperBound: keys.MakePrefixEnd([]byte(logPrefix))})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; {
		prefix := bytes.Clone(iterator.Key()[:len(iterator.Key())-offsetLength])
		names = append(names, string(prefix[len(logPrefix):]))
		isValid = iterator.SeekGE(keys.MakePrefixEnd(prefix))
	}
	return names, iterator.Close()
}

// engineFile implements the methods of vfs.File that a Log uses.
type engineFile struct {
	vfs.File
	engine     *pebble.DB
	prefix     []byte
	readOffset int64
}

func (f *engineFile) makeKey(offset int64) []byte {
	return binary.BigEndian.AppendUint64(bytes.Clone(f.prefix), uint64(offset))
}

func (f *engineFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.engine.Set(f.makeKey(offset), data, pebble.Sync)
}

// visitFrame calls visit for the last frame that starts at or before offset, if there is one.
func (f *engineFile) visitFrame(offset int64, visit func(start int64, frame []byte)) error {
	iterator, err := f.engine.NewIter(&pebble.IterOptions{LowerBound: f.prefix, UpperBound: f.makeKey(offset + 1)})
	if err != nil {
		return err
	}
	if iterator.Last() {
		visit(int64(binary.BigEndian.Uint64(iterator.Key()[len(f.prefix):])), iterator.Value())
	}
	return iterator.Close()
}

// ReadAt reads from one frame.
func (f *engineFile) ReadAt(buffer []byte, offset int64) (size int, err error) {
	err = f.visitFrame(offset, func(start int64, frame []byte) { size = copy(buffer, frame[min(offset-start, int64(len(frame))):]) })
	if size == 0 && len(buffer) > 0 {
		err = errors.Join(err, io.EOF)
	}
	return size, err
}

func (f *engineFile) Read(buffer []byte) (int, error) {
	size, err := f.ReadAt(buffer, f.readOffset)
	f.readOffset += int64(size)
	return size, err
}

type engineFileInfo struct {
	fs.FileInfo
	size int64
}

func (i engineFileInfo) Size() int64               { return i.size }
func (engineFileInfo) DeviceID() (id vfs.DeviceID) { return id }

func (f *engineFile) Stat() (vfs.FileInfo, error) {
	var info engineFileInfo
	err := f.visitFrame(1<<62, func(start int64, frame []byte) { info.size = start + int64(len(frame)) })
	return info, err
}

func (*engineFile) SyncData() error { return nil }
func (*engineFile) Close() error    { return nil }
