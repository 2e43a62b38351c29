package backup

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// expireEpochsBefore drops the history below the epoch of version.
func (f *fixture) expireEpochsBefore(version kv.Version) {
	f.Server.RaiseHistoryFloor(uint64(version) / uint64(mvcc.EpochDuration.Microseconds()))
}

// uploadWithSender makes one upload of a database whose requests go through sender.
func (d *testDatabase) uploadWithSender(sender kv.Sender) *Uploader {
	config := d.config
	config.Client = d.NewClient(kvclient.Config{Sender: sender})
	uploader := NewUploader(config, idleInterval)
	require.NoError(d.t, uploader.UploadDatabase(d.t.Context(), d.name))
	return uploader
}

func TestImageOutlastsTheHistoryOfItsFirstVersion(t *testing.T) {
	t.Parallel()
	for _, rowSize := range []int{32 << 10, 128 << 10} {
		t.Run(fmt.Sprint("rowSize=", rowSize), func(t *testing.T) {
			t.Parallel()
			const rowCount = 24
			database := newFixture(t, idleInterval).createDatabase("app")
			before := database.requestSnapshot()
			database.stopUploader()
			for indexID := uint32(8); indexID <= 11; indexID++ {
				for number := range rowCount {
					database.commitRows(makeRows(indexID, number, 1, makeRandomValue(rowSize)))
				}
			}
			database.SplitDatabase("app", keys.AppendIndexID(nil, 9), keys.AppendIndexID(nil, 11))
			latest := database.commitRows(makeRows(8, 0, 1, "in the gap"))
			for range 2 {
				database.startNextEpoch(latest.version)
				latest = database.commitRows(makeRows(8, 1, 1, "in the gap"))
			}
			database.expireEpochsBefore(latest.version)

			// Each segment has one page and an epoch of its own, and the epochs before it expire.
			database.config.GetWallTime = func() time.Time {
				database.timeOffset.Add(int64(segmentDuration + time.Second))
				return database.GetWallTime()
			}
			segmentCount := 0
			database.uploadWithSender(pausingSender{database.Cluster, message.TypeLogEmptyChange, func() {
				segmentCount++
				database.expireEpochsBefore(latest.version)
				database.startNextEpoch(latest.version)
				written := rows{makeKey(8, segmentCount): "behind", makeKey(8, segmentCount+10): "", makeKey(11, rowCount-segmentCount): "ahead"}
				// These are logged as deltas, which the image precedes, follows or omits.
				for _, key := range []string{makeKey(8, 9), makeKey(10, rowCount-1), makeKey(11, 0)} {
					if value := database.expected[key]; value != "" && written[key] == "" {
						written[key] = fmt.Sprint(segmentCount, value)
					}
				}
				if segmentCount == 2 {
					latest = database.commitRows(written, 10)
				} else {
					latest = database.commitRows(written)
				}
			}})
			require.Greater(t, segmentCount, 2)

			database.config.GetWallTime = database.GetWallTime
			database.restartNode()
			_, err := database.reader.ReadVersion(t.Context(), "app", database.id, latest.version)
			require.ErrorIs(t, err, kv.ErrHistoryGap)
			database.requireStates(before, database.captureState(aboveAllChanges))
			after := database.requestSnapshot()
			database.requireStates(database.commitRows(makeRows(8, 0, 1, "after")))
			recovered, _ := database.recoverWithSnapshots("second")
			require.True(t, maps.Equal(database.expected, exportRows(t, recovered, "app")))
			recovered.requireSnapshots([]pastState{before, after})
		})
	}
}

func TestFirstImageOfAnIdleCloneOutlastsTheHistoryOfItsVersion(t *testing.T) {
	t.Parallel()
	for name, isIdle := range map[string]bool{"idle": true, "written": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, idleInterval)
			source := f.createDatabase("source")
			f.stopUploader()
			for number := range 48 {
				source.commitRows(makeRows(8, number, 1, makeRandomValue(128<<10)))
			}
			_, _, state, err := f.ExportDatabase(t.Context(), source.name)
			require.NoError(t, err)
			header, err := f.ImportDatabase(t.Context(), "clone", &message.Create{Header: kv.Header{Budget: storagetest.UnlimitedBudget}}, state)
			require.NoError(t, err)
			clone := &testDatabase{fixture: f, name: "clone", id: header.GetCreationVersion(), expected: maps.Clone(source.expected)}
			states := []pastState{clone.captureState(header.SchemaVersion)}

			// Each segment has one page. Meanwhile a neighbor writes in a new epoch, and the epochs before the previous one expire.
			f.config.GetWallTime = func() time.Time {
				f.timeOffset.Add(int64(segmentDuration + time.Second))
				return f.GetWallTime()
			}
			latest, segmentCount := states[0], 0
			uploader := clone.uploadWithSender(pausingSender{f.Cluster, message.TypeRead, func() {
				segmentCount++
				if isIdle {
					// A new leader does not know which of its databases have deleted rows.
					f.Restart()
					f.startNextEpoch(latest.version)
					f.expireEpochsBefore(latest.version)
				} else if segmentCount == 2 {
					states = append(states, clone.commitRows(makeRows(8, 47, 1, "ahead")))
				}
				latest = source.commitRows(makeRows(9, 0, 1, "neighbor"))
			}})
			require.Greater(t, segmentCount, 3)

			f.config.GetWallTime = f.GetWallTime
			f.restartNode()
			clone.requireStates(append(states, clone.commitRows(makeRows(8, 0, 1, "after")))...)
			require.Zero(t, uploader.gapCount.Load()+f.uploader.Load().gapCount.Load())
		})
	}
}

func TestUploadMayTakeHalfOfTheWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, idleInterval)
	remainingTimes := make(chan time.Duration, 1)
	f.interceptRequest.Store(new(func(ctx context.Context, requestType message.Type) error {
		if deadline, _ := ctx.Deadline(); requestType == message.TypeReadChanges {
			select {
			case remainingTimes <- time.Until(deadline):
			default:
			}
		}
		return nil
	}))
	f.createDatabase("app").flushChanges()
	require.Greater(t, <-remainingTimes, DefaultWindow/3)
}
