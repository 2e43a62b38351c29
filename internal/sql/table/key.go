package table

import (
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// AppendKeyValue appends value, which may be NULL, as one column of an index key. The value's type must be in the
// family of column.Type.
func AppendKeyValue(key []byte, column *catalog.IndexKey, value types.Datum) []byte {
	return column.Type.AppendCollatedKey(key, value, getKeyOrder(column), column.Order)
}

func getKeyOrder(column *catalog.IndexKey) types.KeyOrder {
	return types.KeyOrder{Descending: column.Descending, NullsFirst: column.NullsFirst}
}

// AppendKeyPrefix appends the bytes that start every entry of index whose leading key columns equal values. If
// IsCompleteKey holds, they are the whole key.
func AppendKeyPrefix(key []byte, index *catalog.Index, values []types.Datum) []byte {
	key = keys.AppendIndexID(key, index.ID)
	for i, value := range values {
		key = AppendKeyValue(key, &index.Keys[i], value)
	}
	return key
}

// IsCompleteKey reports whether values, one for each leading key column, identify at most one entry of index. A point
// read then finds it.
func IsCompleteKey(index *catalog.Index, values []types.Datum) bool {
	return index.Unique && len(values) == len(index.Keys) &&
		(index.NullsNotDistinct || !slices.ContainsFunc(values, types.Datum.IsNull))
}

// Bound is one end of a range of values. The zero value is unbounded.
type Bound struct {
	Value     types.Datum
	Inclusive bool
}

// MakeRangeSpan returns the entries that start with prefix and whose next key column, column, is not NULL and lies
// between lower and upper. The span may be empty, and it does not alias prefix.
func MakeRangeSpan(prefix []byte, column *catalog.IndexKey, lower, upper Bound) keys.Span {
	prefix = slices.Clip(prefix)
	first, last := lower, upper
	if column.Descending {
		first, last = upper, lower
	}
	// NULL is an exclusive bound on its own side of the values.
	var span keys.Span
	if first.Value.IsNull() && !column.NullsFirst {
		span.Start = slices.Clone(prefix)
	} else {
		span.Start = makeBoundary(prefix, column, first.Value, first.Value.IsNull() || !first.Inclusive)
	}
	if last.Value.IsNull() && column.NullsFirst {
		span.End = keys.MakePrefixEnd(prefix)
	} else {
		span.End = makeBoundary(prefix, column, last.Value, !last.Value.IsNull() && last.Inclusive)
	}
	return span
}

// makeBoundary returns the key just before or just after the entries whose next key column equals value.
func makeBoundary(prefix []byte, column *catalog.IndexKey, value types.Datum, isAfter bool) []byte {
	key := AppendKeyValue(prefix, column, value)
	if isAfter {
		return keys.MakePrefixEnd(key)
	}
	return key
}

// MakeTextPrefixSpan returns the entries that start with prefix and whose next key column, which is of
// types.FamilyText and in code point order, starts with text. The span does not alias prefix.
func MakeTextPrefixSpan(prefix []byte, column *catalog.IndexKey, text string) keys.Span {
	return keys.MakePrefixSpan(types.AppendTextPrefixKey(slices.Clone(prefix), text, getKeyOrder(column)))
}
