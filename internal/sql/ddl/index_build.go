package ddl

import (
	"bytes"
	"context"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
)

// A batch ends with the row at which its entries reach either limit. They bound the time for which its commit delays writers.
const maxBatchEntryCount, maxBatchSize = 1024, 128 << 10

// IndexBuild fills a building index with the entries of the rows that precede it. Writers maintain the index meanwhile, so
// each of its entries belongs to a current row.
type IndexBuild struct {
	IndexID  catalog.IndexID
	tableOID catalog.OID
}

// findIndex returns the index's position in the table's Indexes.
func (b *IndexBuild) findIndex(current *catalog.Catalog) (*catalog.Table, int, error) {
	if definition := current.GetTable(b.tableOID); definition != nil {
		for position, index := range definition.Indexes {
			if index.IsBuilding && index.ID == b.IndexID {
				return definition, position, nil
			}
		}
	}
	return nil, 0, ErrBuildRemoved
}

// indexPass is the state of one transaction of an IndexBuild.
type indexPass struct {
	*executor
	definition *catalog.Table
	writer     *table.Writer
	encoder    *table.IndexEncoder
}

func (b *IndexBuild) runPass(environment *exec.Environment, host Host, run func(indexPass) error) error {
	_, err := execute(environment, host, "CREATE INDEX", func(e *executor) error {
		definition, position, err := b.findIndex(e.Catalog)
		if err != nil {
			return err
		}
		defer e.SwitchToOwner(definition)()
		return e.useWriter(definition, func(_ *catalog.Table, writer *table.Writer) error {
			return run(indexPass{e, definition, writer, writer.GetEncoder(definition.Indexes[position])})
		})
	})
	return err
}

// FindRowSpan returns a span that ends with the table's last row, so that later inserts cannot prolong the build.
func (b *IndexBuild) FindRowSpan(environment *exec.Environment, host Host) (span keys.Span, err error) {
	err = b.runPass(environment, host, func(p indexPass) error {
		rows := keys.MakeIndexSpan(p.definition.Primary.ID)
		lastKey, err := p.readLastKey(rows)
		span = keys.Span{Start: rows.Start, End: rows.Start}
		if lastKey != nil {
			span.End = keys.MakePrefixEnd(lastKey)
		}
		return err
	})
	return span, err
}

// WriteBatch buffers the entries of the first rows in span, and returns the rest of span.
func (b *IndexBuild) WriteBatch(environment *exec.Environment, host Host, span keys.Span) (rest keys.Span, err error) {
	err = b.runPass(environment, host, func(p indexPass) error {
		batch := &entryBatch{Writer: p.Txn}
		rowLimit := invariants.VaryValue("rows per batch of an index build", maxBatchEntryCount, 7)
		rest, err = table.ScanPage(p.StatementContext, p.Txn, p.Meter, p.definition, p.encoder.ListColumnPositions(), span, rowLimit,
			func(rowKey []byte, row []types.Datum) (bool, error) {
				err := p.writer.InsertIndexEntry(p.StatementContext, batch, p.encoder, rowKey, row)
				return batch.entryCount < maxBatchEntryCount && batch.size < maxBatchSize, err
			})
		if err != nil {
			return err
		}
		return batch.writeUniqueEntries(p.StatementContext, p.Txn)
	})
	return rest, err
}

// entryBatch is a kv.Writer of entries that a concurrent writer of the same row may have stored already.
type entryBatch struct {
	kv.Writer
	entryCount, size int
	// uniqueEntries parallels uniqueReads.
	uniqueReads   []kv.Read
	uniqueEntries []uniqueEntry
}

type uniqueEntry struct {
	rowKey    []byte
	makeError func() error
}

func (b *entryBatch) countEntry(key, rowKey []byte) {
	b.entryCount, b.size = b.entryCount+1, b.size+len(key)+len(rowKey)
}

func (b *entryBatch) Create(key, rowKey []byte) error {
	b.countEntry(key, rowKey)
	return b.Put(key, rowKey)
}

func (b *entryBatch) Insert(_ context.Context, key, rowKey []byte, makeError func() error) error {
	b.countEntry(key, rowKey)
	b.uniqueReads, b.uniqueEntries = append(b.uniqueReads, kv.Read{Start: bytes.Clone(key)}), append(b.uniqueEntries, uniqueEntry{rowKey, makeError})
	return nil
}

func (b *entryBatch) writeUniqueEntries(ctx context.Context, txn kv.Rows) error {
	if len(b.uniqueReads) == 0 {
		return nil
	}
	results, err := txn.Read(ctx, b.uniqueReads, kv.ReadOptions{})
	isWritten := make(map[string]bool, len(results))
	for position := 0; position < len(results) && err == nil; position++ {
		key, entry := b.uniqueReads[position].Start, b.uniqueEntries[position]
		switch stored := results[position].Pairs; {
		case isWritten[string(key)] || len(stored) > 0 && !bytes.Equal(stored[0].Value, entry.rowKey):
			err = entry.makeError()
		case len(stored) == 0:
			isWritten[string(key)], err = true, txn.Create(key, entry.rowKey)
		}
	}
	return err
}

// VerifyEntries follows the last batch, and reports whether every row has its entry. Rows with equal keys share the entry
// of a unique index, so the deletion of a duplicate that no batch has reached removes the entry of the other row. Equal counts
// at one snapshot exclude both a missing entry and a duplicate, and writers preserve that.
func (b *IndexBuild) VerifyEntries(environment *exec.Environment, host Host) (isComplete bool, err error) {
	var missingCount int
	err = b.runPass(environment, host, func(p indexPass) error {
		if !p.encoder.Index.Unique {
			return nil
		}
		return host.RunAtSnapshot(func() (err error) {
			missingCount, err = p.countMissingEntries()
			return err
		})
	})
	return missingCount == 0, err
}

func (p indexPass) countMissingEntries() (missingCount int, _ error) {
	err := table.Scan(p.StatementContext, p.Txn, p.Meter, p.definition, p.encoder.ListColumnPositions(), func(_ []byte, row []types.Datum) error {
		_, isIndexed, err := p.encoder.GetKeyValues(row)
		if isIndexed {
			missingCount++
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	span := keys.MakeIndexSpan(p.encoder.Index.ID)
	selection := &kv.Selection{Program: fields.AppendProgram(nil, nil, fields.Projection{}), IsPacked: true}
	for read := (kv.Read{Start: span.Start, End: span.End, Selection: selection}); ; {
		results, err := p.Txn.Read(p.StatementContext, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return 0, err
		}
		missingCount -= results[0].GetRowCount()
		if !read.Advance(results[0]) {
			return missingCount, nil
		}
	}
}
