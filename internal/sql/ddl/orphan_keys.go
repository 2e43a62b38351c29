package ddl

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
)

// allocateIndexID returns an index ID without keys for owner. Storage formats 1 and 2 could commit the rows of a schema
// change without its catalog records, so the first allocation in such a catalog skips the IDs of those rows.
func (e *executor) allocateIndexID(owner *catalog.Header) (catalog.IndexID, error) {
	if span, mayHaveKeys := e.editor.GetUncheckedSpan(); mayHaveKeys && owner.SchemaOID != catalog.TemporarySchemaOID {
		// The schema lock excludes every other writer of span.
		if err := e.prepareChange(owner.OID); err != nil {
			return 0, err
		}
		lastKey, err := e.readLastKey(span)
		if err != nil {
			return 0, err
		}
		e.editor.SkipOrphanKeys(lastKey)
	}
	return e.editor.AllocateIndexID(owner.SchemaOID), nil
}

// readLastKey returns nil if span has no key.
func (e *executor) readLastKey(span keys.Span) ([]byte, error) {
	for read := (kv.Read{Start: span.Start, End: span.End, Limit: 1, Reverse: true}); ; {
		results, err := e.Txn.Read(e.StatementContext, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return nil, err
		} else if pairs := results[0].Pairs; len(pairs) > 0 {
			return pairs[0].Key, nil
		} else if !read.Advance(results[0]) {
			return nil, nil
		}
	}
}
