package storage

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func TestOverlayStateReplacesExactlyItsSpans(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKeys := func(label string) []byte {
			return slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.ByteRange(0, 20), rapid.ID).Draw(t, label)))
		}
		var spans []keys.Span
		for bounds := drawKeys("bounds"); len(bounds) >= 2; bounds = bounds[2:] {
			spans = append(spans, keys.Span{Start: bounds[:1], End: bounds[1:2]})
		}
		baseKeys, newerKeys, pageSize := drawKeys("base"), drawKeys("newer"), rapid.IntRange(1, 5).Draw(t, "page size")
		makeState := func(stateKeys []byte, span keys.Span, value string) kv.State {
			var pairs []kv.Pair
			for _, key := range stateKeys {
				if span.Contains([]byte{key}) {
					pairs = append(pairs, kv.Pair{Key: []byte{key}, Value: []byte(value)})
				}
			}
			return func(yield func([]kv.Pair, error) bool) {
				slices.Chunk(pairs, pageSize)(func(page []kv.Pair) bool { return yield(page, nil) })
			}
		}
		expected := map[byte]string{}
		for key := range byte(21) {
			if isReplaced := slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains([]byte{key}) }); isReplaced && slices.Contains(newerKeys, key) {
				expected[key] = "newer"
			} else if !isReplaced && slices.Contains(baseKeys, key) {
				expected[key] = "base"
			}
		}
		var resultKeys []byte
		for pairs, err := range overlayState(makeState(baseKeys, keys.RelativeSpan, "base"), spans, func(span keys.Span) kv.State { return makeState(newerKeys, span, "newer") }) {
			require.NoError(t, err)
			for _, pair := range pairs {
				require.Equal(t, expected[pair.Key[0]], string(pair.Value))
				resultKeys = append(resultKeys, pair.Key[0])
			}
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), resultKeys)
	})
}
