package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/baltra/baltradb/internal/keys"
)

// maxCleanInspectionCount bounds how often Pebble may report a table whose checksums are valid on the disk. Reads that race with
// a patch explain a few reports, and faulty memory explains more.
const maxCleanInspectionCount = 10

// suspectSet holds the paths of the tables that are reported as corrupt.
type suspectSet struct {
	mutex sync.Mutex
	paths map[string]struct{}
	// hasUnnamed records a background error, which names no table if it comes from the collection of statistics.
	hasUnnamed atomic.Bool
}

func (s *suspectSet) add(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.paths[path] = struct{}{}
}

func (s *suspectSet) remove(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.paths, path)
}

// ListSuspectTables returns the paths of the tables that are reported as corrupt, and are not patched yet.
func (e *Engine) ListSuspectTables() []string {
	suspects := &e.failure.suspects
	suspects.mutex.Lock()
	defer suspects.mutex.Unlock()
	return slices.Sorted(maps.Keys(suspects.paths))
}

// HasSuspectTables reports whether LocateDamage has work.
func (e *Engine) HasSuspectTables() bool {
	return e.failure.suspects.hasUnnamed.Load() || len(e.ListSuspectTables()) > 0
}

// Damage is the unreadable part of one table.
type Damage struct {
	Path string
	// Spans cover the stored keys whose values are arbitrary after PatchTable.
	Spans []keys.Span

	table pebble.SSTableInfo
	// patches is nil if the whole table must be replaced.
	patches []blockPatch
}

// IsEqual reports whether two inspections have found the same damage.
func (d *Damage) IsEqual(other *Damage) bool {
	return d.Path == other.Path && slices.EqualFunc(d.Spans, other.Spans, func(left, right keys.Span) bool {
		return left.ContainsSpan(right) && right.ContainsSpan(left)
	})
}

// ListClusterSpans returns the cluster keys that Spans cover in any space.
func (d *Damage) ListClusterSpans() (spans []keys.Span) {
	for _, stored := range d.Spans {
		spans = append(spans, GetClusterSpan(stored))
	}
	return spans
}

// GetClusterSpan returns the cluster keys that a span of stored keys covers in any space.
func GetClusterSpan(stored keys.Span) keys.Span {
	if len(stored.Start) >= keys.SpaceLength && bytes.HasPrefix(stored.End, stored.Start[:keys.SpaceLength]) {
		return keys.Span{Start: stored.Start[keys.SpaceLength:], End: stored.End[keys.SpaceLength:]}
	}
	return keys.ClusterSpan
}

// LocateDamage reads the suspect tables, and modifies none. It returns ErrCorrupt for damage that no peer can repair. Calls
// must not overlap.
func (e *Engine) LocateDamage() (damages []*Damage, err error) {
	// The paths are listed first, so that a path without a table is one that a compaction has removed.
	paths, hasUnnamed := e.ListSuspectTables(), e.failure.suspects.hasUnnamed.Swap(false)
	levels, err := e.DB.SSTables()
	if err != nil {
		return nil, err
	}
	for _, table := range slices.Concat(levels...) {
		path := e.getTablePath(&table)
		isNamed := slices.Contains(paths, path)
		if !isNamed && (!hasUnnamed || table.TableStats.NumEntries > 0) {
			continue
		}
		damage, err := e.inspectTable(table)
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("inspect %q: %w", path, err)
		case damage != nil && (table.Virtual || bytes.Compare(damage.Spans[0].Start, keys.ReplicatedSpaces.Start) < 0):
			return nil, fmt.Errorf("%w: file %q is corrupt, and no peer can replace its keys", ErrCorrupt, path)
		case damage != nil:
			damages = append(damages, damage)
			e.failure.suspects.add(path)
			paths = slices.DeleteFunc(paths, func(other string) bool { return other == path })
		case isNamed:
			if e.cleanInspectionCounts[path]++; e.cleanInspectionCounts[path] > maxCleanInspectionCount {
				return nil, fmt.Errorf("reads of %q keep failing although its checksums are valid on the disk; check the machine's memory", path)
			}
		}
	}
	for _, path := range paths {
		e.failure.suspects.remove(path)
	}
	e.gate.releaseTables(func(path string) bool { return slices.Contains(paths, path) })
	return damages, nil
}

// inspectTable returns nil for an intact table.
func (e *Engine) inspectTable(table pebble.SSTableInfo) (*Damage, error) {
	damage := &Damage{Path: e.getTablePath(&table), table: table}
	err := e.readTable(&table, func(int) error { return nil }, func(reader *sstable.Reader) error {
		if err := e.findDamagedBlocks(reader, damage); err != nil || damage.patches != nil {
			return err
		}
		return reader.ValidateBlockChecksums()
	})
	if pebble.IsCorruptionError(err) {
		damage.Spans, damage.patches = []keys.Span{getTableSpan(&table)}, nil
	} else if err != nil || damage.patches == nil {
		return nil, err
	}
	return damage, nil
}

func readBlock(reader *sstable.Reader, handle block.Handle) ([]byte, error) {
	buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.Metadata,
		func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	defer buffer.Release()
	return bytes.Clone(buffer.BlockData()), nil
}

// dataBlock has keys from lowerBound to upperBound, inclusive.
type dataBlock struct {
	handle                 block.Handle
	lowerBound, upperBound []byte
}

func (b dataBlock) getSpan() keys.Span {
	return keys.Span{Start: b.lowerBound, End: keys.MakeSuccessor(b.upperBound)}
}

func (e *Engine) listDataBlocks(reader *sstable.Reader, table *pebble.SSTableInfo, layout *sstable.Layout) (blocks []dataBlock, _ error) {
	bounds := [][]byte{table.Smallest.UserKey}
	for _, handle := range layout.Index {
		data, err := readBlock(reader, handle)
		if err != nil {
			return nil, err
		}
		var iterator colblk.IndexIter
		if err := iterator.Init(e.options.Comparer, data, block.NoTransforms); err != nil {
			return nil, err
		}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			bounds = append(bounds, iterator.Separator())
		}
	}
	bounds[len(bounds)-1] = table.Largest.UserKey
	for index, data := range layout.Data {
		blocks = append(blocks, dataBlock{handle: data.Handle, lowerBound: bounds[index], upperBound: bounds[index+1]})
	}
	return blocks, nil
}

// findDamagedBlocks adds the corrupt data blocks to damage. It returns a corruption error if patches cannot repair the table.
func (e *Engine) findDamagedBlocks(reader *sstable.Reader, damage *Damage) error {
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	blocks, err := e.listDataBlocks(reader, &damage.table, layout)
	if err != nil {
		return err
	}
	for _, data := range blocks {
		_, readError := readBlock(reader, data.handle)
		if readError == nil {
			continue
		} else if !pebble.IsCorruptionError(readError) {
			return readError
		}
		// The key is unique, because a compaction panics on two versions of a key with one sequence number.
		key := binary.AppendUvarint(slices.Concat(data.lowerBound, []byte{0, 0}), uint64(damage.table.BackingSSTNum))
		placeholder := e.makePlaceholderBlock(pebble.MakeInternalKey(key, damage.table.SmallestSeqNum, pebble.InternalKeyKindDelete), int(data.handle.Length))
		if placeholder == nil || bytes.Compare(key, data.upperBound) >= 0 {
			return readError
		}
		damage.Spans = append(damage.Spans, data.getSpan())
		damage.patches = append(damage.patches, blockPatch{offset: int64(data.handle.Offset), data: placeholder})
	}
	return nil
}
