package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
)

func TestEntryKeepsTheLastOfConsecutiveSummaries(t *testing.T) {
	var proposals []proposal
	for _, write := range []string{"a1", "", "a2", "b3", "a4"} {
		command := new(Command)
		if write != "" {
			command.Summary = kv.Pair{Key: []byte(write[:1]), Value: []byte(write[1:])}
		}
		proposals = append(proposals, proposal{command: command})
	}
	batchOffset := len((&applier{minBulkBytes: defaultMinBulkBytes}).appendCommandEntry(nil, 1, proposals[1:2])) - batchrepr.HeaderLen
	batch := (&applier{minBulkBytes: defaultMinBulkBytes}).appendCommandEntry(nil, 1, proposals)[batchOffset:]
	var writes []string
	for reader := batchrepr.Read(batch); len(reader) > 0; {
		_, key, value, _, err := reader.Next()
		require.NoError(t, err)
		writes = append(writes, string(key)+string(value))
	}
	require.Equal(t, []string{"a2", "b3", "a4"}, writes)
	header, _ := batchrepr.ReadHeader(batch)
	require.EqualValues(t, 3, header.Count)
}
