package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

const exportKeyCount = 300

func openInMemory(t *testing.T, fs vfs.FS, directory string) *Engine {
	engine, err := Open(Options{Directory: directory, FS: fs, MemTableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, engine.EnableFileRemoval())
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return engine
}

func makeExportKey(index int) []byte { return fmt.Appendf(nil, "d%04d", index) }

func writeRandomKeys(t *testing.T, engine *Engine, random *rand.Rand, count int) {
	for range count {
		index := random.IntN(exportKeyCount)
		switch key, kind := makeExportKey(index), random.IntN(100); {
		case kind < 3:
			require.NoError(t, engine.Flush())
		case kind < 6:
			require.NoError(t, engine.DB.DeleteRange(key, makeExportKey(index+1+random.IntN(30)), pebble.NoSync))
		case kind < 30:
			require.NoError(t, engine.DB.Delete(key, pebble.NoSync))
		default:
			require.NoError(t, engine.DB.Set(key, fmt.Append(nil, random.Int()), pebble.NoSync))
		}
	}
}

func listPairs(t *testing.T, reader pebble.Reader, span keys.Span) (pairs []string) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		pairs = append(pairs, fmt.Sprintf("%s=%s", iterator.Key(), iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	return pairs
}

func TestExportReproducesItsSnapshotBesideOtherKeys(t *testing.T) {
	span, unchangedCount := keys.Span{Start: makeExportKey(100), End: makeExportKey(200)}, 0
	for seed := range uint64(40) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		source, target := openInMemory(t, fs, "/source"), openInMemory(t, fs, "/target")
		writeRandomKeys(t, source, random, 400)
		for _, index := range []int{120, 180} {
			require.NoError(t, source.SplitTablesAt(t.Context(), append(makeExportKey(index), 0)))
		}
		// This keeps overwritten and deleted versions in the tables.
		earlier := source.DB.NewSnapshot()
		writeRandomKeys(t, source, random, random.IntN(60))
		later := source.DB.NewSnapshot()
		writeRandomKeys(t, source, random, random.IntN(60))
		snapshot := source.DB.NewSnapshot()
		export, err := source.BeginExport("/export")
		require.NoError(t, err)
		writeRandomKeys(t, source, random, random.IntN(60))
		tableCount, err := export.LinkTables([]keys.Span{span})
		require.NoError(t, err)
		expected := append(append([]string{"d0099="}, listPairs(t, snapshot, span)...), "d0200=")
		for _, opened := range []*pebble.Snapshot{earlier, later, snapshot} {
			require.NoError(t, opened.Close())
		}
		writeRandomKeys(t, source, random, 400)

		require.NoError(t, target.DB.Set(makeExportKey(99), nil, pebble.NoSync))
		require.NoError(t, target.SetDurably(makeExportKey(200), nil))
		require.NoError(t, target.SplitTablesAt(t.Context(), span.Start))
		for index := range tableCount {
			path, _, err := export.PrepareTable(index)
			require.NoError(t, err)
			if !strings.Contains(path, "rewritten") {
				unchangedCount++
			}
			require.NoError(t, vfs.Copy(fs, path, "/copy.sst"))
			require.NoError(t, target.DB.Ingest(t.Context(), []string{"/copy.sst"}))
		}
		require.Equal(t, expected, listPairs(t, target.DB, keys.ReplicatedSpaces), "seed %d", seed)
		require.Positive(t, target.DB.Metrics().Levels[6].TablesIngested, "seed %d", seed)
	}
	require.Positive(t, unchangedCount)
}
