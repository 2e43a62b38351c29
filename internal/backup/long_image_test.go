package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup/manifest"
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

func (d *testDatabase) createClone(name string) (_ *testDatabase, initial pastState) {
	_, _, state, err := d.ExportDatabase(d.t.Context(), d.name)
	require.NoError(d.t, err)
	header, err := d.ImportDatabase(d.t.Context(), name, &message.Create{Header: kv.Header{Budget: storagetest.UnlimitedBudget}}, state)
	require.NoError(d.t, err)
	clone := &testDatabase{fixture: d.fixture, name: name, id: header.GetCreationVersion(), expected: maps.Clone(d.expected)}
	return clone, clone.captureState(header.SchemaVersion)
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
			clone, initial := source.createClone("clone")
			states := []pastState{initial}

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

func TestFirstImageOfAWrittenCloneKeepsItsHistory(t *testing.T) {
	t.Parallel()
	for name, isSplit := range map[string]bool{"one range": false, "split": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const rowCount = 24
			f := newFixture(t, idleInterval)
			source := f.createDatabase("source")
			f.stopUploader()
			for indexID := uint32(8); indexID <= 11; indexID++ {
				for number := range rowCount {
					source.commitRows(makeRows(indexID, number, 1, makeRandomValue(48<<10)))
				}
			}
			clone, initial := source.createClone("clone")
			states := []pastState{initial}
			if isSplit {
				f.SplitDatabase("clone", keys.AppendIndexID(nil, 9), keys.AppendIndexID(nil, 11))
			}
			// This commit has two phases, and is pending at the start of the image.
			states = append(states, clone.commitRows(makeRows(11, 10, 2, makeRandomValue(48<<10))))

			// Each segment has one page and an epoch of its own, and the epochs before it expire.
			f.config.GetWallTime = func() time.Time {
				f.timeOffset.Add(int64(segmentDuration + time.Second))
				return f.GetWallTime()
			}
			segmentCount := 0
			uploader := clone.uploadWithSender(pausingSender{f.Cluster, message.TypeLogEmptyChange, func() {
				require.Less(t, segmentCount, 2*rowCount, "the image reads the rows that are inserted ahead of it")
				// The first two empty changes follow one segment.
				if segmentCount++; segmentCount > 2 {
					f.expireEpochsBefore(states[len(states)-1].version)
				}
				f.startNextEpoch(states[len(states)-1].version)
				written := makeRows(12, 100*segmentCount, 2*preservedReadCount, "inserted")
				for _, indexID := range []uint32{8, 10, 11} {
					if indexID != 10 || segmentCount < 3 {
						written[makeKey(indexID, rowCount-segmentCount%8)], written[makeKey(indexID, 1+segmentCount%8)] = fmt.Sprint("updated", segmentCount), ""
						// This is logged as a delta.
						written[makeKey(indexID, 0)] = fmt.Sprint(segmentCount, clone.expected[makeKey(indexID, 0)])
					}
				}
				if segmentCount == 3 {
					states = append(states, clone.commitRows(written, 10))
				} else {
					states = append(states, clone.commitRows(written))
				}
			}})
			require.Greater(t, segmentCount, 4)

			f.config.GetWallTime = f.GetWallTime
			f.restartNode()
			clone.requireStates(append(states, clone.commitRows(makeRows(8, 0, 1, "after")))...)
			require.Zero(t, uploader.gapCount.Load()+f.uploader.Load().gapCount.Load())
			f.waitUntilUploaded()
			target, _ := f.recoverFleet(ClusterRestore{Name: "clone", Time: states[2].time})
			require.True(t, maps.Equal(states[2].expected, exportRows(t, target, "clone")))
		})
	}
}

func TestFirstImageMovesToNewerVersionsWhileAWriteIsBlocked(t *testing.T) {
	t.Parallel()
	source, link, releaseLink := newSlowFixture(t)
	source.stopUploader()
	for number := range 64 {
		source.commitRows(makeRows(8, number, 1, makeRandomValue(128<<10)))
	}
	clone, initial := source.createClone("clone")
	states := []pastState{initial}
	defer time.AfterFunc(testTimeout, releaseLink).Stop()
	// Time passes only while the link blocks a write.
	const blockedSegmentCount = 3
	var isReleased atomic.Bool
	clone.config.GetWallTime = func() time.Time {
		if link.blockedCount.Load() > 0 && !isReleased.Load() {
			clone.timeOffset.Add(int64(segmentDuration + time.Second))
		}
		return clone.GetWallTime()
	}
	clone.uploadWithSender(pausingSender{clone.Cluster, message.TypeLogEmptyChange, func() {
		if link.blockedCount.Load() == 1 && !isReleased.Load() {
			states = append(states, clone.commitRows(makeRows(8, 64-len(states), 1, "ahead")))
		}
		if len(states) > blockedSegmentCount {
			isReleased.Store(true)
			releaseLink()
		}
	}})
	require.True(t, isReleased.Load())
	clone.config.GetWallTime = clone.GetWallTime
	clone.restartNode()
	clone.requireStates(states...)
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

// bufferingBucket accepts every write at once, as the buffer of an S3 upload does. The commit of the first archive waits for mayCommit.
type bufferingBucket struct {
	bucket
	hasArchive, isBlocked atomic.Bool
	mayCommit             chan struct{}
	// onLaterArchive runs before each other archive starts.
	onLaterArchive func()
}

type bufferingUpload struct {
	upload
	ctx    context.Context
	bucket *bufferingBucket
}

func (b *bufferingBucket) startUpload(ctx context.Context, key string) (upload, error) {
	if !strings.Contains(key, "/archives/") {
		return b.bucket.startUpload(ctx, key)
	} else if b.hasArchive.Swap(true) {
		b.onLaterArchive()
		return b.bucket.startUpload(ctx, key)
	}
	started, err := b.bucket.startUpload(ctx, key)
	return bufferingUpload{upload: started, ctx: ctx, bucket: b}, err
}

func (u bufferingUpload) commit() error {
	u.bucket.isBlocked.Store(true)
	defer u.bucket.isBlocked.Store(false)
	select {
	case <-u.bucket.mayCommit:
		return u.upload.commit()
	case <-u.ctx.Done():
		return u.ctx.Err()
	}
}

func (d *testDatabase) hasImageInManifest() (isListed bool) {
	content, err := d.config.Store.loadContent(d.t.Context(), d.GetHashKey(), keys.DatabasesSpan)
	if err == nil {
		err = content.visitManifest(d.t.Context(), keys.DatabasesSpan, func(_ *manifest.Slice, decoded *inventory) error {
			isListed = isListed || slices.ContainsFunc(decoded.entries, func(listed entry) bool { return listed.database.name == d.name && listed.IsBase })
			return nil
		})
	}
	assert.NoError(d.t, err)
	return isListed
}

func TestFirstImageKeepsItsHistoryWhileItsCommitIsBlocked(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ hasManySegments, isInterrupted bool }{
		"one segment":   {},
		"many segments": {hasManySegments: true},
		"restart":       {isInterrupted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clone := createInterruptedClone(t, false)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			link := &bufferingBucket{bucket: clone.config.Store.bucket, mayCommit: make(chan struct{})}
			link.onLaterArchive = func() {}
			var imageTarget *storagetest.Cluster
			if !testCase.isInterrupted {
				imageTarget = storagetest.NewCluster(t)
				link.onLaterArchive = sync.OnceFunc(func() {
					assert.True(t, clone.hasImageInManifest())
					report, err := ClusterRestore{Source: clone.config.Store, Target: Config{Client: imageTarget.Client}, Name: "clone"}.Run(ctx)
					assert.NoError(t, err)
					assert.Equal(t, 1, report.RestoredCount, "restore before the upload of the changes: %v", report.Failures)
				})
			}
			clone.config.Store.bucket = link
			config := clone.config
			config.GetWallTime = func() time.Time {
				if testCase.hasManySegments || link.isBlocked.Load() {
					clone.timeOffset.Add(int64(segmentDuration + time.Second))
				}
				return clone.GetWallTime()
			}
			const blockedSegmentCount = 4
			endBlocking := sync.OnceFunc(func() {
				if !testCase.isInterrupted {
					close(link.mayCommit)
					return
				}
				clone.waitForJournal()
				cancel()
			})
			config.Client = clone.NewClient(kvclient.Config{Sender: pausingSender{clone.Cluster, message.TypeLogEmptyChange, func() {
				if len(clone.states) > blockedSegmentCount {
					endBlocking()
				} else if link.isBlocked.Load() {
					clone.commitSegment()
				}
			}}})
			err := NewUploader(config, idleInterval).UploadDatabase(ctx, clone.name)
			require.Equal(t, blockedSegmentCount, len(clone.states)-1, "segments while the commit was blocked")
			require.Equal(t, testCase.isInterrupted, err != nil, "error: %v", err)
			if imageTarget != nil {
				require.True(t, maps.Equal(clone.states[0].expected, exportRows(t, imageTarget, "clone")))
			}

			clone.restartNode()
			clone.requireStates(append(clone.states, clone.commitRows(makeRows(8, 0, 1, "after")))...)
			clone.waitUntilUploaded()
			target, _ := clone.recoverFleet(ClusterRestore{Name: "clone", Time: clone.states[2].time})
			require.True(t, maps.Equal(clone.states[2].expected, exportRows(t, target, "clone")))
		})
	}
}
