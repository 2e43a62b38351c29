package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/panics"
)

// markerKey never has a value.
var markerKey = []byte("c/marker")

// TableExport holds hard links to the tables with some stored keys. Ingesting its layers in ascending order into empty spans
// reproduces those keys. It is not safe for concurrent use.
type TableExport struct {
	engine    *Engine
	directory string
	// endSequence is above every exported write, and below every later one.
	endSequence pebble.SeqNum
	spans       []keys.Span
	// tables is ordered from the oldest to the newest. Those with the same element of layers are disjoint.
	tables []pebble.SSTableInfo
	layers []int
	// preparations is parallel to a prefix of tables.
	preparations []*tablePreparation
	// releasedCount is the number of tables whose files are removed.
	releasedCount int
	isRemoved     atomic.Bool
}

// Up to preparationConcurrency goroutines prepare the preparationLookahead tables after the one that is being read.
const preparationConcurrency, preparationLookahead = 2, 8

// tablePreparation has its result once done is closed.
type tablePreparation struct {
	path string
	err  error
	done chan struct{}
}

// BeginExport exports the engine's present state, of which the caller holds a pebble.Snapshot until LinkTables has returned.
func (e *Engine) BeginExport(directory string) (*TableExport, error) {
	batch := e.DB.NewBatch()
	defer batch.Close()
	err := errors.Join(batch.Delete(markerKey, nil), batch.Commit(pebble.NoSync))
	return &TableExport{engine: e, directory: directory, endSequence: batch.SeqNum()}, err
}

// LinkTables selects the tables of sorted, disjoint spans, and returns their number.
func (x *TableExport) LinkTables(spans []keys.Span) (tableCount int, err error) {
	x.spans = spans
	if err := x.engine.Flush(); err != nil {
		return 0, err
	}
	for {
		if err := errors.Join(x.engine.FS.RemoveAll(x.directory), x.engine.FS.MkdirAll(x.directory, 0o700)); err != nil {
			return 0, err
		}
		previous := x.tables
		// A compaction may remove a listed table. A table that is listed again is missing for another reason.
		if err := x.tryLinkTables(); !errors.Is(err, fs.ErrNotExist) || previous != nil && previous[len(previous)-1].FileNum == x.tables[len(x.tables)-1].FileNum {
			return len(x.tables), err
		}
	}
}

func (x *TableExport) tryLinkTables() error {
	levels, err := x.engine.DB.SSTables()
	slices.Reverse(levels)
	x.tables, x.layers = nil, nil
	var layer int
	var previousEnd []byte
	for _, table := range slices.Concat(levels...) {
		span := getTableSpan(&table)
		if table.SmallestSeqNum >= x.endSequence || !slices.ContainsFunc(x.spans, span.Overlaps) {
			continue
		} else if bytes.Compare(span.Start, previousEnd) < 0 {
			layer++
		}
		x.tables, x.layers, previousEnd = append(x.tables, table), append(x.layers, layer), span.End
		if err := x.engine.FS.Link(x.engine.getTablePath(&table), x.getLinkPath(len(x.tables)-1)); err != nil {
			return err
		}
	}
	return err
}

func (x *TableExport) getLinkPath(index int) string {
	return x.engine.FS.PathJoin(x.directory, fmt.Sprint(index, ".sst"))
}

// RemoveFiles ends the export.
func (x *TableExport) RemoveFiles() error {
	x.isRemoved.Store(true)
	for _, preparation := range x.preparations {
		<-preparation.done
	}
	return x.engine.FS.RemoveAll(x.directory)
}

// ReleaseTables removes the files of the first count tables, which PrepareTable has returned and must not return again.
func (x *TableExport) ReleaseTables(count int) (err error) {
	for ; x.releasedCount < count; x.releasedCount++ {
		for _, path := range slices.Compact([]string{x.getLinkPath(x.releasedCount), x.preparations[x.releasedCount].path}) {
			err = errors.Join(err, x.engine.FS.Remove(path))
		}
	}
	return err
}

// PrepareTable returns the path of an intact, ingestible file with the exported keys of one table.
func (x *TableExport) PrepareTable(index int) (path string, layer int, err error) {
	for next := len(x.preparations); next < min(index+1+preparationLookahead, len(x.tables)); next++ {
		started, earlier := &tablePreparation{done: make(chan struct{})}, x.preparations
		x.preparations = append(x.preparations, started)
		go func() {
			defer close(started.done)
			if next >= preparationConcurrency {
				<-earlier[next-preparationConcurrency].done
			}
			if !x.isRemoved.Load() {
				started.err = panics.Catch(func() (err error) {
					started.path, err = x.makeIngestibleFile(next)
					return err
				})
			}
		}()
	}
	<-x.preparations[index].done
	return x.preparations[index].path, x.layers[index], x.preparations[index].err
}

func (x *TableExport) makeIngestibleFile(index int) (path string, err error) {
	e, table, path := x.engine, &x.tables[index], x.getLinkPath(index)
	err = e.readTableFile(path, e.yieldProcessor, func(reader *sstable.Reader) error {
		if isIngestible, err := x.isIngestible(table, reader); err != nil {
			return err
		} else if isIngestible {
			return reader.ValidateBlockChecksums()
		}
		path = e.FS.PathJoin(x.directory, fmt.Sprint(index, "-rewritten.sst"))
		writer, err := e.CreateTable(path)
		if err != nil {
			return err
		}
		for _, span := range x.spans {
			if err == nil && span.Overlaps(getTableSpan(table)) {
				err = x.rewriteSpan(reader, span, writer)
			}
		}
		return cmp.Or(err, writer.Close())
	})
	if pebble.IsCorruptionError(err) {
		e.failure.suspects.add(e.getTablePath(table))
	}
	return path, err
}

func (e *Engine) yieldProcessor(int) error {
	if _, isYielding := e.options.FS.(yieldingFS); isYielding {
		admission.Yield()
	}
	return nil
}

// isIngestible reports whether all of a table is exported, and its file has no sequence numbers. That holds for ingested tables,
// and for those that a compaction has written to the lowest level.
func (x *TableExport) isIngestible(table *pebble.SSTableInfo, reader *sstable.Reader) (bool, error) {
	if table.SmallestSeqNum != table.LargestSeqNum || !slices.ContainsFunc(x.spans, func(span keys.Span) bool { return span.ContainsSpan(getTableSpan(table)) }) {
		return false, nil
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false, err
	}
	pair := iterator.First()
	if pair != nil && pair.SeqNum() == 0 {
		pair = iterator.Last()
	}
	isIngestible := pair != nil && pair.SeqNum() == 0
	return isIngestible, cmp.Or(iterator.Error(), iterator.Close())
}

// rangeDeletion deletes the keys of span below sequence.
type rangeDeletion struct {
	span     keys.Span
	sequence pebble.SeqNum
}

// rewriteDeletions returns the table's exported range deletions within span, which are sorted and disjoint.
func (x *TableExport) rewriteDeletions(reader *sstable.Reader, span keys.Span, writer *sstable.Writer) (deletions []rangeDeletion, _ error) {
	iterator, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil || err != nil {
		return nil, err
	}
	defer iterator.Close()
	fragment, err := iterator.First()
	for ; fragment != nil && err == nil; fragment, err = iterator.Next() {
		deletion := rangeDeletion{span: span.Intersect(keys.Span{Start: bytes.Clone(fragment.Start), End: bytes.Clone(fragment.End)})}
		for _, key := range fragment.Keys {
			if key.SeqNum() < x.endSequence {
				deletion.sequence = max(deletion.sequence, key.SeqNum())
			}
		}
		if fragment.SmallestSeqNum() >= x.endSequence || deletion.span.IsEmpty() {
			continue
		} else if err := writer.DeleteRange(deletion.span.Start, deletion.span.End); err != nil {
			return nil, err
		}
		deletions = append(deletions, deletion)
	}
	return deletions, err
}

// rewriteSpan writes the last exported write of each key. The range deletions of an ingested table cover only older tables.
func (x *TableExport) rewriteSpan(reader *sstable.Reader, span keys.Span, writer *sstable.Writer) error {
	deletions, err := x.rewriteDeletions(reader, span, writer)
	if err != nil {
		return err
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, span.Start, span.End, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	var key, value []byte
	for pair := iterator.SeekGE(span.Start, 0); pair != nil && err == nil; pair = iterator.Next() {
		if pair.SeqNum() >= x.endSequence || bytes.Equal(pair.K.UserKey, key) {
			continue
		}
		key = append(key[:0], pair.K.UserKey...)
		deletions = deletions[sort.Search(len(deletions), func(index int) bool { return bytes.Compare(deletions[index].span.End, key) > 0 }):]
		if len(deletions) > 0 && deletions[0].span.Contains(key) && pair.SeqNum() < deletions[0].sequence {
			continue
		}
		switch pair.Kind() {
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
			if value, _, err = pair.Value(nil); err == nil {
				err = writer.Set(key, value)
			}
		case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized, pebble.InternalKeyKindSingleDelete:
			err = writer.Delete(key)
		default:
			err = fmt.Errorf("key %x has the kind %v, which an export does not support", key, pair.Kind())
		}
	}
	return cmp.Or(err, iterator.Error(), iterator.Close())
}
