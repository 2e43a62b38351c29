package backup

import (
	"bytes"
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/kv/message"
)

func (f *fixture) verifyBackup() VerificationReport {
	report, err := f.config.Store.VerifyBackup(f.t.Context(), 0, 1)
	require.NoError(f.t, err)
	return report
}

// waitUntilRestorable makes no request for a repair.
func (d *testDatabase) waitUntilRestorable() {
	d.waitUntil("a restore is whole", func(Statistics) bool {
		target, report := d.tryRestore(ClusterRestore{})
		if len(report.Failures)+len(report.ManifestGaps) > 0 || !maps.Equal(d.expected, exportRows(d.t, target, d.name)) {
			time.Sleep(50 * time.Millisecond)
			return false
		}
		return true
	})
}

func (d *testDatabase) uploadRow(number int) (objectKey string) {
	d.commitRows(makeRows(8, number, 1, "row"))
	d.waitUntilUploaded()
	extents := d.listExtents()
	return d.config.Store.makeObjectKey(extents[len(extents)-1].Object)
}

func TestVerificationFindsADamagedObjectAndTheClusterRepairsIt(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte) []byte{
		"missing":           nil,
		"truncated":         func(data []byte) []byte { return data[:len(data)/2] },
		"corrupt extent":    func(data []byte) []byte { data[10]++; return data },
		"corrupt directory": func(data []byte) []byte { data[len(data)-10]++; return data },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fastInterval)
			database := f.createDatabase("app")
			f.createDatabase("neighbor").uploadRow(0)
			key := database.uploadRow(0)
			database.uploadRow(1)
			report := f.verifyBackup()
			require.Zero(t, report.CountDefects(), report)
			require.Equal(t, 2, report.DatabaseCount)

			if data, err := os.ReadFile(filepath.Join(f.directory, key)); damage == nil {
				f.hideObjects(key)
			} else {
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(filepath.Join(f.directory, key), damage(data), 0o600))
			}
			report = f.verifyBackup()
			require.Len(t, report.Failures, 1)
			require.Contains(t, report.Failures["app"], key)
			require.Contains(t, report.DamagedObjects, key)

			f.waitUntil("the repair ends", func(Statistics) bool { return len(f.listObjects("/repairs/")) == 0 })
			database.uploadRow(2)
			database.waitUntilRestorable()
			report = f.verifyBackup()
			require.Zero(t, report.CountDefects(), report)
			require.Contains(t, report.LostHistory, "app")
		})
	}
}

func TestCorruptExtentFailsOnlyItsOwnDatabase(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	databases := []*testDatabase{f.createDatabase("corrupt"), f.createDatabase("intact")}
	f.waitUntilUploaded()
	f.stopUploader()
	uploader := f.uploader.Load()
	var batch []exportedJob
	for _, database := range databases {
		database.commitRows(makeRows(8, 0, 1, "row"))
		batch = append(batch, exportedJob{export: uploader.config.newExport(database.name, *uploader.storeIDs.Load(), true)})
		require.NoError(t, batch[len(batch)-1].export.exportChanges(t.Context()))
	}
	require.NoError(t, uploader.writeBatch(t.Context(), batch))
	path := filepath.Join(f.directory, f.config.Store.makeObjectKey(batch[0].export.extents[0].entry.Object))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[0]++
	require.NoError(t, os.WriteFile(path, data, 0o600))
	report := f.verifyBackup()
	require.Len(t, report.Failures, 1)
	require.Contains(t, report.Failures, "corrupt")
}

func TestBackgroundVerificationRepairsAMissingObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	key := database.uploadRow(0)
	database.uploadRow(1)
	f.hideObjects(key)
	_, err := f.uploader.Load().verifyLedSpans(t.Context(), f.config.Store)
	require.NoError(t, err)
	require.EqualValues(t, 1, f.uploader.Load().GetStatistics().DamageCount)
	database.waitUntilRestorable()
}

func TestClusterRepairsAStoreThatHasLostItsNewestObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	database.uploadRow(0)
	earlierObjects := f.listObjects("")
	lostKey := database.uploadRow(1)
	f.hideObjects(lostKey)
	for key := range f.listObjects("/manifests/") {
		if _, isEarlier := earlierObjects[key]; !isEarlier {
			f.hideObjects(key)
		}
	}
	database.waitUntilRestorable()
}

// zeroBucket has objects of zero bytes.
type zeroBucket struct{ bucket }

func (zeroBucket) openRange(_ context.Context, _ string, _, size int64) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(make([]byte, size))), nil
}

func TestBackgroundVerificationBoundsRequestsAndBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttled := throttledBucket{bucket: zeroBucket{}, limiter: rate.NewLimiter(verifiedSizePerSecond, verificationRequestSize)}
		for size, count := range map[int64]int{1: 21, 21 << 20: 1} {
			startTime := time.Now()
			for range count {
				response, err := throttled.openRange(t.Context(), "key", 0, size)
				require.NoError(t, err)
				_, err = io.CopyN(io.Discard, response, size)
				require.NoError(t, err)
			}
			require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.5)
		}
	})
}

func TestVerificationIgnoresTheOriginalOfAnArchivedExtent(t *testing.T) {
	original := entry{database: databaseKey{name: "app", id: 1}, Extent: message.Extent{IsBase: true, To: 1, FirstVersion: 1, FirstTime: 10, LastTime: 10}}
	original.Object.Time = 10
	copied := original
	copied.Object = message.ObjectID{Time: 30, IsArchive: true}
	// The record of the original's removal has expired.
	listed := &inventory{entries: []entry{copied, original}}
	group, err := (&backupContent{target: latestPosition}).findDatabases(listed.visitInventory, func(string) bool { return true })
	require.NoError(t, err)
	for windowStart, expected := range map[int64][]message.Extent{20: {copied.Extent}, 5: {copied.Extent, original.Extent}} {
		extents, err := group.listNeededExtents(windowStart)
		require.NoError(t, err)
		require.Equal(t, expected, extents[original.database], "windowStart=%d", windowStart)
	}
}
