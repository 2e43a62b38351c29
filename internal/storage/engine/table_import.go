package engine

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
)

// SplitTablesAt compacts the tables that cross key, which has no value, into tables that do not. A table that spans a gap in the
// keys keeps everything that is ingested there above its level, from where compactions would rewrite it once per level.
func (e *Engine) SplitTablesAt(ctx context.Context, key []byte) error {
	e.splitKeys.Store(string(key), nil)
	defer e.splitKeys.Delete(string(key))
	// The deletion overlaps the crossing table of each level.
	if err := e.DB.Delete(key, pebble.NoSync); err != nil {
		return err
	}
	return e.compactSpan(ctx, keys.Span{Start: key, End: keys.MakeSuccessor(key)})
}

// findTableEnd implements pebble.SpanPolicyFunc.
func (e *Engine) findTableEnd(startKey []byte) (pebble.SpanPolicy, []byte, error) {
	policy, endKey, err := findTableBoundary(startKey)
	for splitKey := range e.splitKeys.Range {
		if key := []byte(splitKey.(string)); bytes.Compare(startKey, key) < 0 && (endKey == nil || bytes.Compare(key, endKey) < 0) {
			endKey = key
		}
	}
	return policy, endKey, err
}
