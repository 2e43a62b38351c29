package backup

import (
	"context"
	"io"
	"maps"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// skewedBucket calls afterListing at the first read of a manifest segment that follows each listing of the manifest.
type skewedBucket struct {
	bucket
	afterListing func()
	mutex        sync.Mutex
	isListed     bool
}

func (b *skewedBucket) visitKeys(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error {
	b.mutex.Lock()
	b.isListed = b.isListed || strings.HasSuffix(prefix, "/manifests/")
	b.mutex.Unlock()
	return b.bucket.visitKeys(ctx, prefix, isShallow, visit)
}

func (b *skewedBucket) openRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	b.mutex.Lock()
	if b.isListed && strings.Contains(key, "/manifests/") {
		b.isListed = false
		b.afterListing()
	}
	b.mutex.Unlock()
	return b.bucket.openRange(ctx, key, offset, size)
}

// openSkewedStore returns a store in which, after each listing of the manifest, a new node and then the first one upload a change of d.
// A merge then replaces the first node's listed segments with one that has the second change. states gets the rows after that change.
func (d *testDatabase) openSkewedStore(states *[]rows) *Store {
	const mergedSegmentCount = 32
	d.waitUntilUploaded()
	d.stopUploader()
	firstUploader := d.uploader.Load()
	writer, storeID := firstUploader.config.getManifestWriter(), (*firstUploader.storeIDs.Load())[0]
	store := d.config.Store.SelectCluster(d.config.Store.clusterID)
	uploadChange := func(uploader *Uploader) {
		d.commitRows(makeRows(8, len(d.expected), 1, "row"))
		require.NoError(d.t, uploader.UploadDatabase(d.t.Context(), d.name))
	}
	store.bucket = &skewedBucket{bucket: store.bucket, afterListing: func() {
		uploadChange(NewUploader(d.config, idleInterval))
		uploadChange(firstUploader)
		*states = append(*states, maps.Clone(d.expected))
		for range mergedSegmentCount {
			require.NoError(d.t, writer.AppendBatch(d.t.Context(), storeID, manifest.Batch{}))
		}
		require.NoError(d.t, writer.MergeSegments(d.t.Context()))
		// The next listing has an unmerged segment of d.
		uploadChange(firstUploader)
	}}
	return store
}

func TestVerificationReportsNoDefectAfterAConcurrentLeaderChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	store := f.createDatabase("app").openSkewedStore(new([]rows))
	_, err := f.uploader.Load().verifyLedSpans(t.Context(), store)
	require.NoError(t, err)
	require.Zero(t, f.uploader.Load().GetStatistics().DamageCount)
	require.Empty(t, f.listObjects("/repairs/"))
}

func TestRestoreSucceedsAfterAConcurrentLeaderChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	var states []rows
	store, target := f.createDatabase("app").openSkewedStore(&states), storagetest.NewCluster(t)
	report, err := ClusterRestore{Source: store, Target: Config{Client: target.Client}}.Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Failures)
	require.Contains(t, states, exportRows(t, target, "app"))
}

func TestTimestampRestoreKeepsRolePasswordsAfterAConcurrentLeaderChange(t *testing.T) {
	t.Parallel()
	database := newFixture(t, fastInterval).createDatabase("app")
	expected := rows{makePasswordKey(0): "verifier"}
	earlier := database.commitRows(expected)
	// The first listing has the chain of the target, and its next extent.
	database.waitUntilUploaded()
	database.commitRows(makeRows(9, 0, 1, "later"))
	store, target := database.openSkewedStore(new([]rows)), storagetest.NewCluster(t)
	report, err := ClusterRestore{Source: store, Target: Config{Client: target.Client}, Time: earlier.time}.Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.LostRolePasswords)
	require.Equal(t, expected, exportRows(t, target, "app"))
}

// lateObjectBucket omits each key of isLate from the first listing that has it.
type lateObjectBucket struct {
	bucket
	isLate *sync.Map
}

func (b lateObjectBucket) visitKeys(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error {
	return b.bucket.visitKeys(ctx, prefix, isShallow, func(listed listedKey) error {
		if _, isOmitted := b.isLate.LoadAndDelete(path.Base(listed.name)); isOmitted {
			return nil
		}
		return visit(listed)
	})
}

func TestScanListsAgainForAMissingPredecessor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	expected := rows{makePasswordKey(0): "verifier"}
	earlier := database.commitRows(expected)
	for number := range 3 {
		f.waitUntilUploaded()
		database.commitRows(makeRows(8, number, 1, "row"))
	}
	f.waitUntilUploaded()
	f.stopUploader()
	extents, isLate := database.listExtents(), new(sync.Map)
	isLate.Store(formatObjectName(extents[len(extents)-2].Object), true)
	for key := range f.listObjects("/manifest") {
		f.hideObjects(key)
	}
	store, target := f.config.Store.SelectCluster(f.config.Store.clusterID), storagetest.NewCluster(t)
	store.bucket = lateObjectBucket{bucket: store.bucket, isLate: isLate}
	report, err := ClusterRestore{Source: store, Target: Config{Client: target.Client}, Time: earlier.time}.Run(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.LostRolePasswords)
	require.Equal(t, expected, exportRows(t, target, "app"))
}

func TestVerificationReportsAnExtentThatNoListingHas(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fastInterval)
	database := f.createDatabase("app")
	f.waitUntilUploaded()
	f.stopUploader()
	uploader := f.uploader.Load()
	database.commitRows(makeRows(8, 0, 1, "unrecorded"))
	exported := exportedJob{export: uploader.config.newExport(database.name, *uploader.storeIDs.Load(), true)}
	require.NoError(t, exported.export.exportChanges(t.Context()))
	require.NoError(t, uploader.writeSharedObject(t.Context(), []exportedJob{exported}))
	require.NoError(t, uploader.recordUpload(t.Context(), exported))
	database.commitRows(makeRows(8, 1, 1, "recorded"))
	require.NoError(t, uploader.UploadDatabase(t.Context(), database.name))
	require.Contains(t, f.verifyBackup().Failures, database.name)
}
