package replica

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/storage/engine"
)

// scanSpan visits the stored keys of a span in order, until visit returns false.
func scanSpan(reader pebble.Reader, stored keys.Span, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: stored.Start, UpperBound: stored.End})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Next()
	}
	return iterator.Close()
}

// scanLocalKeys is scanSpan for the store's own keys of one kind. No peer can repair them, so corruption is engine.ErrCorrupt.
func (s *Store) scanLocalKeys(kind byte, visit func(key, value []byte) bool) error {
	prefix := []byte{'a', kind}
	err := scanSpan(s.config.Engine.DB, keys.MakePrefixSpan(prefix), visit)
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("read the keys with prefix %q: %w: %w", prefix, engine.ErrCorrupt, err)
	}
	return err
}

// listStoredSpans returns the stored keys of span in each of the spaces where it is not empty. It seeks about twice per
// space.
func listStoredSpans(reader pebble.Reader, spaces, span keys.Span) ([]keys.Span, error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: spaces.Start, UpperBound: spaces.End})
	if err != nil {
		return nil, err
	}
	var result []keys.Span
	for isValid := iterator.First(); isValid; {
		space, clusterKey := keys.Space(iterator.Key()), iterator.Key()[keys.SpaceLength:]
		if bytes.Compare(clusterKey, span.Start) < 0 {
			isValid = iterator.SeekGE(space.AppendKey(nil, span.Start))
			continue
		}
		if span.Contains(clusterKey) {
			result = append(result, space.MakeSpan(span))
		}
		isValid = iterator.SeekGE(keys.MakePrefixEnd(space[:]))
	}
	return result, iterator.Close()
}
