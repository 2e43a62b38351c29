package mvcc

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/baltra/baltradb/internal/kv"
)

func TestInlineUndoRestoresEveryCoveredVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		smallByte := rapid.ByteRange(0, 2)
		record := Record{Version: 1, Value: rapid.SliceOfN(smallByte, 1, 200).Draw(t, "value")}
		covered := []Record{record}
		for range rapid.IntRange(1, 20).Draw(t, "updateCount") {
			value := slices.Clone(record.Value)
			for range rapid.IntRange(0, 3).Draw(t, "editCount") {
				start := rapid.IntRange(0, len(value)-1).Draw(t, "start")
				end := rapid.IntRange(start, min(len(value), start+4)).Draw(t, "end")
				value = slices.Replace(value, start, end, rapid.SliceOfN(smallByte, 1, 4).Draw(t, "replacement")...)
			}
			version := record.Version + kv.Version(rapid.IntRange(1, 1000).Draw(t, "versionStep"))
			encoded := (&Record{Version: version, Value: value, Undo: appendUndo(nil, value, version, &record, true)}).append(nil)
			require.NoError(t, record.decode(encoded))
			require.LessOrEqual(t, len(record.Undo), getMaxUndoSize(len(record.Value)))
			if len(record.Undo) == 0 {
				covered = nil
			}
			covered = append(covered, record)

			var reader Reader
			for _, expected := range covered {
				actual, err := reader.rewindRecord(&record, expected.Version)
				require.NoError(t, err)
				require.Equal(t, expected.Value, actual)
			}
			actual, err := reader.rewindRecord(&record, covered[0].Version-1)
			require.NoError(t, err)
			require.Nil(t, actual)
		}
	})
}

func TestInlineUndoOfDistantChangesIsSmall(t *testing.T) {
	previous := Record{Version: 1, Value: make([]byte, 4000)}
	value := slices.Clone(previous.Value)
	value[10], value[3000] = 1, 1
	require.Len(t, appendUndo(nil, value, 2, &previous, true), 11)
}

func TestUndoHasShiftsOnlyInTheCompactFormat(t *testing.T) {
	var body []byte
	for index := range 200 {
		body = append(body, byte(index))
	}
	previous := Record{Version: 1, Value: slices.Concat([]byte("draft"), body, []byte("1"))}
	for _, usesCompactFormat := range []bool{false, true} {
		writer := Writer{UsesCompactFormat: usesCompactFormat}
		undo := writer.Commit([]byte("key"), slices.Concat([]byte("published"), body, []byte("2")), 2, &previous)
		require.Equal(t, usesCompactFormat, len(undo) > 0)
	}
}
