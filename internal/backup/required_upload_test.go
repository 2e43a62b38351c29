package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (d *testDatabase) commitWithRequiredUpload() (isUploaded bool) {
	txn := d.beginTransaction()
	require.NoError(d.t, txn.Put([]byte(makeKey(8, 0)), []byte("revoked")))
	txn.RequireUpload()
	version, err := txn.Commit(d.t.Context())
	require.NoError(d.t, err)
	return d.isUploaded(version)
}

func TestRequiredUploadPrecedesTheAcknowledgment(t *testing.T) {
	t.Parallel()
	database := newMeasuredDatabase(t)
	database.flushChanges()
	require.True(t, database.commitWithRequiredUpload())
	require.False(t, database.isUploaded(database.commitRows(makeRows(8, 1, 1, "ordinary")).version))
}

func TestUnreachableStoreStopsNoCommitWithARequiredUpload(t *testing.T) {
	t.Parallel()
	database := newFixture(t, fastInterval).createDatabase("app")
	database.waitUntilUploaded()
	database.disconnectStore()
	require.False(t, database.commitWithRequiredUpload())
}

func TestRequiredUploadWaitsForTheImageOfAGap(t *testing.T) {
	t.Parallel()
	database := newMeasuredDatabase(t)
	database.flushChanges()
	require.NoError(t, database.OpenChangeLog(database.name).MarkGap(t.Context()))
	require.True(t, database.commitWithRequiredUpload())
}

func TestRequiredUploadOutlastsTheSuspicionOfAStall(t *testing.T) {
	t.Parallel()
	database := newMeasuredDatabase(t)
	database.flushChanges()
	database.commitRows(makeRows(8, 1, 1, "before the pause"))
	database.config.Store.bucket.(*directoryBucket).recordStall()
	require.True(t, database.commitWithRequiredUpload())
}
