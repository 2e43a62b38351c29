package backup

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestCommitIsAcknowledgedAfterTheFirstImageInAnotherStore(t *testing.T) {
	t.Parallel()
	database := newFixture(t, idleInterval).createDatabase("app")
	require.False(t, database.commitAndObserve(8, 1, database.flushChanges), "a new database has no former store")
	database.flushChanges()
	database.waitUntilUploaded()
	database.stopUploader()
	require.NoError(t, os.RemoveAll(database.directory))
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	database.interceptRequest.Store(new(func(context.Context, message.Type) error {
		<-blocked.Done()
		return nil
	}))
	database.restartNode()
	require.Eventually(t, func() bool { return database.uploader.Load().storeIDs.Load() != nil }, testTimeout, time.Millisecond)

	require.False(t, database.commitAndObserve(keys.AdvisoryLockIndexID, 1, unblock))
	require.True(t, database.commitAndObserve(9, 1, unblock))
	require.True(t, database.isUploaded(aboveAllChanges))
	database.waitUntilUploaded()
	require.False(t, database.commitAndObserve(10, 1, database.flushChanges))
}
