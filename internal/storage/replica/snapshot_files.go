package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// snapshotFiles stages a snapshot as tables for one atomic ingestion: at least one per space, which also delete the
// old keys, and one for each of the store's own keys. A table with several of those would overlap other ranges' keys in
// the memtable, and every write would then wait for a flush.
type snapshotFiles struct {
	// resumePoint.NextKey is the start of the open table, which is the last of TableNames.
	resumePoint
	engine    *engine.Engine
	directory string
	// streamID keeps the names of the tables apart from those that an earlier stream wrote after the resumePoint.
	streamID uint64

	// The open table is written by file if copiesTables is set, and otherwise by writer. Both may be nil.
	copiesTables                bool
	file                        vfs.File
	writer                      *sstable.Writer
	lastKey                     []byte
	unsavedBytes, maxTableBytes int
}

func (f *snapshotFiles) listPaths() (paths []string) {
	for _, name := range f.TableNames {
		paths = append(paths, f.engine.FS.PathJoin(f.directory, name))
	}
	return paths
}

func (f *snapshotFiles) hasAllTables() bool {
	return !slices.ContainsFunc(f.listPaths(), func(path string) bool {
		_, err := f.engine.FS.Stat(path)
		return err != nil
	})
}

func (f *snapshotFiles) sumFileBytes() (totalBytes int64) {
	for _, path := range f.listPaths() {
		if info, err := f.engine.FS.Stat(path); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func (f *snapshotFiles) addTablePath() (string, error) {
	name := fmt.Sprintf("%016x-%d.sst", f.streamID, len(f.TableNames))
	f.TableNames = append(f.TableNames, name)
	return f.engine.FS.PathJoin(f.directory, name), f.engine.FS.MkdirAll(f.directory, 0o700)
}

func (f *snapshotFiles) startTable() error {
	path, err := f.addTablePath()
	if err = errors.Join(err, f.finishTable()); err == nil {
		f.writer, err = f.engine.CreateTable(path)
	}
	return err
}

func (f *snapshotFiles) finishTable() error {
	if f.writer == nil {
		return nil
	}
	writer := f.writer
	f.writer = nil
	return writer.Close()
}

func (f *snapshotFiles) ensureTable() error {
	if f.writer == nil {
		return f.startTable()
	}
	return nil
}

// finishTableAt makes the open table delete the old keys up to endKey.
func (f *snapshotFiles) finishTableAt(endKey []byte) error {
	startKey := f.NextKey
	f.NextKey = endKey
	if bytes.Equal(startKey, endKey) {
		return nil
	} else if err := f.ensureTable(); err != nil {
		return err
	}
	return errors.Join(f.writer.DeleteRange(startKey, endKey), f.finishTable())
}

func (f *snapshotFiles) finishSpace() error {
	if len(f.Spaces) == 0 {
		return nil
	}
	return f.finishTableAt(f.Spaces[len(f.Spaces)-1].MakeSpan(f.ClearedSpan).End)
}

func (f *snapshotFiles) startSpace(space keys.Space) error {
	err := f.finishSpace()
	f.Spaces, f.NextKey = append(f.Spaces, space), space.MakeSpan(f.ClearedSpan).Start
	return err
}

// set adds a stored key above the earlier ones.
func (f *snapshotFiles) set(key, value []byte) error {
	if space := keys.Space(key); len(f.Spaces) == 0 || space != f.Spaces[len(f.Spaces)-1] {
		if err := f.startSpace(space); err != nil {
			return err
		}
	}
	if err := f.ensureTable(); err != nil {
		return err
	}
	f.lastKey, f.unsavedBytes = key, f.unsavedBytes+len(key)+len(value)
	return f.writer.Set(key, value)
}

// saveResumePoint requires that no table is open.
func (f *snapshotFiles) saveResumePoint() (encoded []byte, err error) {
	f.unsavedBytes = 0
	for _, path := range []string{f.directory, f.engine.FS.PathDir(f.directory), f.engine.Directory} {
		directory, openError := f.engine.FS.OpenDir(path)
		if openError != nil {
			return nil, openError
		}
		err = errors.Join(err, directory.Sync(), directory.Close())
	}
	encoded, encodeError := json.Marshal(f.resumePoint)
	return encoded, errors.Join(err, encodeError)
}

// ingest clears oldSpans, which are the stored spans of the old data, and installs the tables together with writes.
func (f *snapshotFiles) ingest(oldSpans []keys.Span, writes []localWrite) error {
	if err := f.writeLastTables(oldSpans, writes); err != nil {
		return fmt.Errorf("%w: %w", errStaging, err)
	}
	// An ingestion is durable at once, so everything before it must be too, or a crash would leave a state with a gap.
	if err := f.engine.Flush(); err != nil {
		return err
	}
	return f.engine.DB.Ingest(context.Background(), f.listPaths())
}

func (f *snapshotFiles) writeLastTables(oldSpans []keys.Span, writes []localWrite) (err error) {
	for _, stored := range oldSpans {
		if space := keys.Space(stored.Start); !slices.Contains(f.Spaces, space) {
			err = errors.Join(err, f.startSpace(space))
		}
	}
	err = errors.Join(err, f.finishSpace())
	for _, write := range writes {
		if err := errors.Join(err, f.startTable()); err != nil {
			return err
		}
		if write.value == nil {
			err = errors.Join(err, f.writer.Delete(write.key))
		} else {
			err = errors.Join(err, f.writer.Set(write.key, write.value))
		}
	}
	return errors.Join(err, f.finishTable())
}

func (f *snapshotFiles) discardOpenTable() {
	_ = f.finishTable()
	if f.file != nil {
		_, f.file = f.file.Close(), nil
	}
}

// discard removes the files that an ingestion has not consumed. Any that it cannot remove expire after the next start.
func (f *snapshotFiles) discard() {
	f.discardOpenTable()
	if f.TableNames != nil {
		_ = f.engine.FS.RemoveAll(f.directory)
	}
}
