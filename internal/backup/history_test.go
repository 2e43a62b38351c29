package backup

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

func makeRandomValue(size int) string {
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(rand.Uint32())
	}
	return string(value)
}

// startNextEpoch gives later commits a version in the epoch after that of version.
func (f *fixture) startNextEpoch(version kv.Version) {
	f.Server.ObserveState(codec.AppendUint(nil, mvcc.GetEpochEnd(version)+1))
}

func TestEveryPastStateIsRebuilt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, interval := rand.New(rand.NewPCG(seed, 0)), fastInterval
			if seed%2 == 1 {
				interval = idleInterval
			}
			database := newFixture(t, interval).createDatabase("app")
			indexIDs, nextIndexID, epochCount := []uint32{8, 9, 10}, uint32(11), 0
			states, snapshots := []pastState{database.captureState(database.id)}, []pastState{}
			for step := range 120 {
				position, value := random.IntN(len(indexIDs)), fmt.Sprint("value ", step)
				written := makeRows(indexIDs[position], random.IntN(300), 1+random.IntN(3), value)
				maps.Copy(written, makeRows(indexIDs[random.IntN(len(indexIDs))], random.IntN(300), random.IntN(20), ""))
				var dropped []uint32
				switch random.IntN(24) {
				case 0, 1:
					written = makeRows(indexIDs[position], 0, 300, strings.Repeat(value, 40))
				case 2:
					dropped, indexIDs[position], nextIndexID = []uint32{indexIDs[position]}, nextIndexID, nextIndexID+1
					written[makeKey(keys.CatalogIndexID, 0)] = value
				case 3, 4:
					database.SplitDatabase("app", []byte(makeKey(indexIDs[position], random.IntN(300))))
				case 5:
					database.MergeAll()
				case 6:
					database.restartNode()
				case 7:
					states = append(states, database.restoreInPlace(states[random.IntN(len(states))]))
					snapshots = append(snapshots, states[len(states)-1])
				case 9, 10, 11, 12:
					snapshots = append(snapshots, database.createSnapshot())
				case 13:
					if len(snapshots) > 0 {
						index := random.IntN(len(snapshots))
						require.NoError(t, database.DeleteSnapshot(t.Context(), "app", snapshots[index].version))
						snapshots = slices.Delete(snapshots, index, index+1)
					}
				case 8:
					// History outlasts four epochs.
					if epochCount++; epochCount <= 3 {
						database.startNextEpoch(states[len(states)-1].version)
					}
				}
				states = append(states, database.commitRows(written, dropped...))
			}
			database.requireStates(states...)
			require.Zero(t, database.uploader.Load().GetStatistics().GapCount)

			latest, _ := database.recoverWithSnapshots("second")
			latest.requireSnapshots(snapshots)
			require.Equal(t, database.expected, exportRows(t, latest, "app"))
			earlier, _ := database.recoverFleet(ClusterRestore{Time: states[60].time})
			require.Equal(t, states[60].expected, exportRows(t, earlier, "app"))
		})
	}
}

// restoreInPlace returns the replaced state.
func (d *testDatabase) restoreInPlace(target pastState) pastState {
	ctx, replaced := d.t.Context(), d.captureState(0)
	info, err := d.GetDatabase(ctx, d.name)
	require.NoError(d.t, err)
	state, err := d.reader.ReadVersion(ctx, d.name, d.id, target.version)
	require.NoError(d.t, err)
	d.flushChanges()
	snapshot, err := d.RestoreDatabase(ctx, d.name, kv.Snapshot{Incarnation: info.Header.Incarnation}, state)
	require.NoError(d.t, err)
	d.expected, replaced.version = maps.Clone(target.expected), snapshot.Version
	return replaced
}

// Each writer stores its commit count in two keys. Those of odd writers are in different ranges, so one-phase commits
// overtake two-phase commits.
func TestConcurrentCommitsAreRebuiltInVersionOrder(t *testing.T) {
	t.Parallel()
	const writerCount, commitCount = 6, 60
	database := newFixture(t, fastInterval).createDatabase("app")
	database.SplitDatabase("app", keys.AppendIndexID(nil, 10))
	listKeys := func(writer int) []string { return []string{makeKey(8, writer), makeKey(uint32(9+writer%2), writer)} }
	var versions [writerCount][]kv.Version
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for count := 1; count <= commitCount; count++ {
				txn := database.beginTransaction()
				for _, key := range listKeys(writer) {
					assert.NoError(t, txn.Put([]byte(key), []byte(strconv.Itoa(count))))
				}
				version, err := txn.Commit(t.Context())
				assert.NoError(t, err)
				versions[writer] = append(versions[writer], version)
			}
		})
	}
	writers.Wait()
	for _, version := range slices.Concat(versions[:]...) {
		expected := rows{}
		for writer := range writerCount {
			count, _ := slices.BinarySearch(versions[writer], version+1)
			for _, key := range listKeys(writer)[:min(2, 2*count)] {
				expected[key] = strconv.Itoa(count)
			}
		}
		require.Equal(t, expected, database.readVersion(version))
	}
}

func TestRebuiltSequenceIsBeyondItsUsedValues(t *testing.T) {
	t.Parallel()
	sequence := kv.Sequence{ID: 9, Increment: 1, Min: 1, Max: math.MaxInt64}
	key := keys.AppendIndexID(nil, sequence.ID)
	for _, layout := range []string{"in the home range", "in another range", "merged before the upload"} {
		t.Run(layout, func(t *testing.T) {
			ctx, database := t.Context(), newFixture(t, idleInterval).createDatabase("app")
			txn := database.beginTransaction()
			require.NoError(t, txn.CreateSequence(sequence.ID, kv.SequenceState{LastValue: 1}))
			_, err := txn.Commit(ctx)
			require.NoError(t, err)
			database.flushChanges()
			if layout != "in the home range" {
				database.SplitDatabase("app", key)
			}
			usedValues := map[kv.Version]int64{}
			for number := range 5 {
				value, _, err := database.beginTransaction().AdvanceSequence(ctx, sequence, 1)
				require.NoError(t, err)
				usedValues[database.commitRows(makeRows(8, number, 1, "row")).version] = value
			}
			if layout == "merged before the upload" {
				database.MergeAll()
			}
			readLastValue := func(version kv.Version) int64 {
				decoder := codec.NewDecoder([]byte(database.readVersion(version)[string(key)]))
				state := message.ReadSequenceState(&decoder)
				require.True(t, state.IsCalled)
				return state.LastValue
			}
			for version, used := range usedValues {
				if layout == "in the home range" {
					require.Equal(t, used, readLastValue(version))
				} else {
					require.GreaterOrEqual(t, readLastValue(version), used)
				}
			}
			database.flushChanges()
			require.NoError(t, database.beginTransaction().SetSequence(ctx, sequence, kv.SequenceState{LastValue: 700, IsCalled: true}, false))
			require.EqualValues(t, 700, readLastValue(aboveAllChanges))

			database.commitRows(makeRows(keys.CatalogIndexID, 0, 1, "dropped"), sequence.ID)
			database.flushChanges()
			database.requireStates(database.commitRows(makeRows(8, 0, 1, "later")))
		})
	}
}

// This test is not parallel: a paced image multiplies the delay that other tests cause by 1+pauseRatio.
func TestBaseImagesBoundTheReplay(t *testing.T) {
	for name, rowCount := range map[string]int{"small": 16, "large": 160} {
		t.Run(name, func(t *testing.T) {
			database := newFixture(t, fastInterval).createDatabase("app")
			database.commitRows(makeRows(9, 0, 10, "dropped"))
			states := []pastState{database.commitRows(makeRows(keys.CatalogIndexID, 0, 1, "schema"), 9)}
			states = append(states, database.writeUntilNewImage(rowCount)...)
			database.requireStates(append(states, database.commitRows(makeRows(8, 3, 2, "")))...)
		})
	}
}

// writeUntilNewImage overwrites rowCount rows of 32 KiB until a base image is due, and waits for that.
func (d *testDatabase) writeUntilNewImage(rowCount int) (states []pastState) {
	const valueSize = 32 << 10
	for size := 0; size <= minReplayCost+rowCount*valueSize/2; size += rowCount * valueSize {
		written := makeRows(8, 0, rowCount, "")
		for key := range written {
			written[key] = makeRandomValue(valueSize)
		}
		states = append(states, d.commitRows(written))
	}
	d.flushChanges()
	d.waitUntil("the index has a new base image", func(Statistics) bool {
		return slices.ContainsFunc(d.listExtents(), func(extent message.Extent) bool { return extent.IsBase && extent.To >= states[0].version })
	})
	return states
}

func TestReplacedSequenceOutlastsTheUploadOfItsCommits(t *testing.T) {
	t.Parallel()
	sequence := kv.Sequence{ID: 9, Increment: 1, Min: 1, Max: math.MaxInt64}
	key := keys.AppendIndexID(nil, sequence.ID)
	ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
	database.commitRows(rows{string(key): string(message.AppendSequenceState(nil, kv.SequenceState{LastValue: 1, IsCalled: true}))})
	database.SplitDatabase("app", key)
	database.waitUntilUploaded()

	database.stopUploader()
	usedValue, _, err := database.beginTransaction().AdvanceSequence(ctx, sequence, 1)
	require.NoError(t, err)
	database.commitRows(makeRows(8, 0, 1, "row"))
	replaced, err := database.RestoreDatabase(ctx, "app", kv.Snapshot{Incarnation: database.id}, nil)
	require.NoError(t, err)
	// A new leader finds the task after most of the history retention.
	database.Server.ObserveState(codec.AppendUint(nil, replaced.Version+kv.Version((7*time.Minute).Microseconds())))
	database.createDatabase("other")
	database.Restart()
	for deadline := time.Now().Add(200 * time.Millisecond); time.Now().Before(deadline); {
		sequences, err := database.OpenChangeLog("app").ListSequences(ctx, database.id, replaced.Version)
		require.NoError(t, err)
		require.Len(t, sequences, 1, "the replaced incarnation is reclaimed before the upload")
	}

	database.restartNode()
	decoder := codec.NewDecoder([]byte(database.readVersion(replaced.Version)[string(key)]))
	require.Equal(t, usedValue, message.ReadSequenceState(&decoder).LastValue)
}

func TestLoweredSequenceLeavesEarlierStatesUnchanged(t *testing.T) {
	t.Parallel()
	sequence := kv.Sequence{ID: 9, Increment: 1, Min: 1, Max: math.MaxInt64}
	key := keys.AppendIndexID(nil, sequence.ID)
	for layout, splitKey := range map[string][]byte{"one range": nil, "in another range": key, "in the home range": keys.AppendIndexID(nil, 10)} {
		t.Run(layout, func(t *testing.T) {
			ctx, database := t.Context(), newFixture(t, fastInterval).createDatabase("app")
			created := database.commitRows(rows{string(key): string(message.AppendSequenceState(nil, kv.SequenceState{LastValue: 900}))})
			state, err := database.reader.ReadVersion(ctx, "app", database.id, created.version)
			require.NoError(t, err)
			// The base image of the restored incarnation is read after the last setval, as are the changes.
			database.stopUploader()
			replaced, err := database.RestoreDatabase(ctx, "app", kv.Snapshot{Incarnation: database.id}, state)
			require.NoError(t, err)
			if splitKey != nil {
				database.SplitDatabase("app", splitKey)
			}
			expected := map[kv.Version]int64{replaced.Version + 1: 900, aboveAllChanges: 1}
			for _, lowered := range []int64{500, 700, 1} {
				value, _, err := database.beginTransaction().AdvanceSequence(ctx, sequence, 1)
				require.NoError(t, err)
				expected[database.commitRows(makeRows(8, 0, 1, "row")).version] = value
				require.NoError(t, database.beginTransaction().SetSequence(ctx, sequence, kv.SequenceState{LastValue: lowered, IsCalled: true}, false))
			}
			database.restartNode()
			for version, value := range expected {
				decoder := codec.NewDecoder([]byte(database.readVersion(version)[string(key)]))
				require.Equal(t, value, message.ReadSequenceState(&decoder).LastValue)
			}
		})
	}
}
