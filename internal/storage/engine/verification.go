package engine

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/baltra/baltradb/internal/keys"
)

// VerifySpan reads from the disk each block whose Damage would overlap a span of cluster keys. An iterator would not do, because
// the caches hide corruption until a restart. A corrupt table becomes suspect.
func (e *Engine) VerifySpan(ctx context.Context, span keys.Span) (isIntact bool, err error) {
	levels, err := e.DB.SSTables(pebble.WithKeyRangeFilter(keys.ReplicatedSpaces.Start, keys.ReplicatedSpaces.End))
	if err != nil {
		return false, err
	}
	afterRead := func(byteCount int) error { return errors.Join(e.yieldProcessor(byteCount), ctx.Err()) }
	for _, table := range slices.Concat(levels...) {
		if !GetClusterSpan(getTableSpan(&table)).Overlaps(span) {
			continue
		}
		switch err := e.readTable(&table, afterRead, func(reader *sstable.Reader) error { return e.verifyBlocks(reader, &table, span) }); {
		case pebble.IsCorruptionError(err):
			e.failure.suspects.add(e.getTablePath(&table))
			return false, nil
		case ctx.Err() != nil || isDescriptorShortage(err):
			return false, nil
		case err != nil && !errors.Is(err, fs.ErrNotExist): // A compaction may have rewritten the table.
			return false, err
		}
	}
	return true, nil
}

func (e *Engine) verifyBlocks(reader *sstable.Reader, table *pebble.SSTableInfo, span keys.Span) error {
	// These two calls and the reader's creation verify the footer, the properties and the indexes.
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	dataBlocks, err := e.listDataBlocks(reader, table, layout)
	if err != nil {
		return err
	}
	var handles []block.Handle
	for _, data := range dataBlocks {
		if GetClusterSpan(data.getSpan()).Overlaps(span) {
			handles = append(handles, data.handle)
		}
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	if layout.RangeDel.Length > 0 {
		handles = append(handles, layout.RangeDel)
	}
	for _, handle := range handles {
		if _, err := readBlock(reader, handle); err != nil {
			return err
		}
	}
	return nil
}
