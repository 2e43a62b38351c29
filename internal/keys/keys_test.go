package keys

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestIndexIDsAreOrderedAndPrefixFree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := rapid.Uint32().Draw(t, "left"), rapid.Uint32().Draw(t, "right")
		leftKey, rightKey := AppendIndexID(nil, left), AppendIndexID(nil, right)
		require.Equal(t, cmp.Compare(left, right), bytes.Compare(leftKey, rightKey))
		require.Equal(t, left == right, MakeIndexSpan(left).Contains(rightKey))
		require.Equal(t, left == right, HaveSameIndex(append(leftKey, 1), append(rightKey, 2)))
		require.True(t, RelativeSpan.ContainsSpan(MakeIndexSpan(left)))
	})
}

func TestStrideCutsAnInitialPart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bounds := rapid.SliceOfNDistinct(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 1, 14), 3, 3, func(key []byte) string { return string(key) }).Draw(t, "bounds")
		slices.SortFunc(bounds, bytes.Compare)
		span := Span{Start: bounds[1], End: bounds[2]}
		cut := MakeStride(Span{Start: bounds[0], End: bounds[1]}, rapid.Float64Range(0, 8).Draw(t, "factor")).Cut(span)
		require.Equal(t, span.Start, cut.Start)
		require.True(t, span.ContainsSpan(cut) && !cut.IsEmpty())
	})
}

func TestDatabasePrefixIsRecoveredFromAnyKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching(`[a-z0-9_][a-z0-9_-]{0,62}`).Draw(t, "name")
		prefix := MakeDatabasePrefix([]byte("key"), name)
		suffix := rapid.SliceOf(rapid.Byte()).Draw(t, "suffix")
		require.Equal(t, prefix, GetDatabasePrefix(slices.Concat(prefix, suffix)))
		require.Equal(t, len(suffix) > 0, IsInsideDatabase(slices.Concat(prefix, suffix)))
		require.False(t, IsInsideDatabase(MakePrefixEnd(prefix)))
		require.Equal(t, name, GetDatabaseName(prefix))
	})
}

func TestRelativeSpanAgreesWithClusterSpan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKey := func(label string) []byte { return rapid.SliceOfN(rapid.ByteRange(0, 2), 1, 4).Draw(t, label) }
		span, dataPrefix, key := Span{Start: drawKey("start"), End: drawKey("end")}, []byte{1, 1}, drawKey("key")
		require.Equal(t, span.Contains(slices.Concat(dataPrefix, key)), MakeRelativeSpan(span, dataPrefix).Contains(key))
	})
}
