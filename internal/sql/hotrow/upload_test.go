package hotrow_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// uploadBlocker makes every commit need an upload, and answers no message.AwaitBackup while isBlocked is set.
type uploadBlocker struct {
	kv.Sender
	isBlocked, hasWaiter atomic.Bool
}

func (b *uploadBlocker) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if requestType := message.Type(request[0]); requestType != message.TypeAwaitBackup || !b.isBlocked.Load() {
		reply, err := b.Sender.Send(ctx, clusterKey, request)
		if response := new(message.Response); err == nil && response.Decode(reply) == nil && requestType.IsCommit() {
			response.NeedsUpload = response.Status == message.StatusOK
			reply = response.Append(nil)
		}
		return reply, err
	}
	b.hasWaiter.Store(true)
	time.Sleep(10 * time.Millisecond)
	return (&message.Response{Status: message.StatusRetry}).Append(nil), nil
}

func startShopWithBlockedUploads(t *testing.T) (*shop, *uploadBlocker) {
	storage := storagetest.NewCluster(t)
	blocker := &uploadBlocker{Sender: storage}
	s := startShop(t, storage, storage.NewClient(kvclient.Config{Sender: blocker}), counterSchema)
	blocker.isBlocked.Store(true)
	t.Cleanup(func() { blocker.isBlocked.Store(false) })
	return s, blocker
}

func TestTimeoutEndsOnlyItsOwnWaitForAnUpload(t *testing.T) {
	const update = "UPDATE counter SET total = abs(total) + 1 WHERE id = 1"
	s, blocker := startShopWithBlockedUploads(t)
	var timedOutCount atomic.Int64
	group := s.runOnce(func(index int) string {
		// The first statement of each node claims the row, so that the others share a batch after its timeout.
		timeouts := []int{500, 1000, 0}
		return fmt.Sprint("SET statement_timeout = ", timeouts[min(index/nodeCount, 2)])
	}, func(index int, connection *sqltest.Connection) {
		if index >= nodeCount {
			time.Sleep(200 * time.Millisecond)
		}
		if failure := connection.TryRun(update); index < 2*nodeCount {
			timedOutCount.Add(1)
		} else {
			assert.Empty(t, failure)
			assert.False(t, blocker.isBlocked.Load(), "a statement without a timeout was acknowledged before its upload")
		}
	})
	assert.Eventually(t, func() bool { return timedOutCount.Load() == 2*nodeCount }, time.Minute, time.Millisecond)
	time.Sleep(100 * time.Millisecond)
	blocker.isBlocked.Store(false)
	group.Wait()
}

func TestTerminationDoesNotAcknowledgeACommitBeforeItsUpload(t *testing.T) {
	s, blocker := startShopWithBlockedUploads(t)
	connection, failures := sqltest.Connect(t, s.urls[0]), make(chan error)
	go func() {
		_, err := connection.Exec(t.Context(), "INSERT INTO counter VALUES (2)").ReadAll()
		failures <- err
	}()
	require.Eventually(t, blocker.hasWaiter.Load, time.Minute, time.Millisecond)
	s.admin.Run(fmt.Sprintf("SELECT pg_terminate_backend(%d)", connection.PID()))
	require.ErrorContains(t, <-failures, "FATAL: the outcome of the commit is unknown (SQLSTATE 40003)")
}
