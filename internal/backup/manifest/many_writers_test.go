package manifest

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The nodes of a new or upgraded cluster start their logs within one upload round, and rotate them together.
func TestCostOfALogStartDoesNotGrowWithTheWriters(t *testing.T) {
	const writerCount, maxRequestCount = 600, 55
	synctest.Test(t, func(t *testing.T) {
		bucket := newMemoryBucket()
		bucket.latency = 30 * time.Millisecond
		var appends sync.WaitGroup
		for index, name := range makeNames(0, writerCount) {
			appends.Go(func() {
				time.Sleep(time.Duration(index) * 2 * time.Second / writerCount)
				assert.NoError(t, bucket.newWriter().AppendBatch(t.Context(), testStoreID, makeBatch(name)))
			})
		}
		appends.Wait()
		require.Less(t, bucket.requestCount.Load()/writerCount, int64(maxRequestCount), "requests per writer")
		require.Less(t, bucket.readSize.Load()/writerCount, int64(meanRegistryReadSize), "bytes read per writer")
		registered, err := loadRegistry(t.Context(), bucket)
		require.NoError(t, err)
		require.Len(t, registered.lengths, writerCount)
	})
}
