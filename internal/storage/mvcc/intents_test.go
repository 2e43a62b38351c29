package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestDirectoryFindsEachIntentAmongManyCommits(t *testing.T) {
	makeKey := func(table, row int) []byte { return fmt.Appendf(nil, "%d/%04d", table, row) }
	var directory Intents
	var chunks []*Chunk
	for row := range 500 {
		for _, table := range []int{0, 2} {
			// Every hundredth commit is too large for a filter.
			value := make([]byte, 1+maxInlineChunkSize*(row%100/99))
			intents := []message.Mutation{{Key: makeKey(table, row), Value: value, IsWrite: true}, {Key: makeKey(table+1, row), Value: value, IsWrite: true}}
			chunks = append(chunks, new(Writer).SetChunk(message.CommitID{1, uint64(row)}, intents))
			var isAdded bool
			directory, isAdded = directory.Add(chunks[len(chunks)-1])
			require.True(t, isAdded)
		}
	}
	checkSpan := func(intents Intents, span keys.Span) error {
		return (&Reader{intents: intents, hasIntents: true}).CheckIntents(span)
	}
	for _, chunk := range chunks {
		previous := directory
		directory = directory.Remove(chunk)
		for _, span := range []keys.Span{{Start: chunk.firstKey}, {Start: chunk.lastKey}, keys.MakePrefixSpan(chunk.lastKey)} {
			require.Equal(t, &IntentError{ID: chunk.ID, Span: span}, checkSpan(previous, span))
			require.NoError(t, checkSpan(directory, span))
		}
	}
	require.Zero(t, directory)
}
