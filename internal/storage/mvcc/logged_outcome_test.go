package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

type watermarkChanges struct {
	Changes
	watermarks Watermarks
}

func (c *watermarkChanges) AppendEpochsAfter(epochs []uint32, version kv.Version) ([]uint32, error) {
	return c.watermarks.AppendEpochsAfter(epochs, version)
}

func (*watermarkChanges) GetIntents() (intents Intents) { return intents }

func TestResendFindsEveryOutcomeThatTheWindowAdmits(t *testing.T) {
	engine, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	history, err := OpenHistory(engine, clock.System)
	require.NoError(t, err)
	var writer Writer
	var changes watermarkChanges
	prefix, window, random := []byte("app"), MakeOutcomeWindow(1), rand.New(rand.NewPCG(1, 2))
	versions, loggedIDs := []kv.Version{1}, []message.CommitID(nil)
	for index := range 3000 {
		snapshot, version := versions[max(0, index-random.IntN(600))], versions[index]+1<<(epochShift-9)
		var id message.CommitID
		if window.ContainsSnapshot(snapshot) {
			id = message.CommitID{uint64(snapshot), uint64(version)}
			loggedIDs = append(loggedIDs, id)
		}
		change := &message.Change{Version: version}
		if random.IntN(300) == 0 {
			change.Writes = make([]byte, random.IntN(600<<10))
		}
		window.AddChange(version, len(writer.LogChange(prefix, change, nil, nil, id)))
		changes.watermarks.Add(version)
		versions = append(versions, version)
	}
	batch := engine.NewBatch()
	require.NoError(t, batch.SetRepr(writer.CopyBatch()))
	require.NoError(t, batch.Commit(pebble.NoSync))
	require.Greater(t, len(loggedIDs), 1000)

	var reader Reader
	reader.Reset(history, &changes, CacheScope{}, prefix)
	for _, id := range loggedIDs {
		version, err := reader.FindLoggedOutcome(prefix, id, kv.Version(id[0]))
		require.NoError(t, err)
		require.EqualValues(t, id[1], version)
	}
	version, err := reader.FindLoggedOutcome(prefix, message.CommitID{1, 1}, 1)
	require.NoError(t, err)
	require.Zero(t, version)
}
