package manifest

import (
	"maps"
	"math/rand/v2"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// BenchmarkLookupInAWeekOf80Nodes reads the records of one database that has changed in every round, with 30 ms per request. The five nodes
// of its group upload 450 databases per round. The other nodes have as many segments, but few records, since the lookup only lists those.
func BenchmarkLookupInAWeekOf80Nodes(b *testing.B) {
	const groupCount, groupSize, activeCount, dayCount, roundsPerDay, roundInterval = 16, 5, 450, 7, 21_600, 4_000_000
	bucket, databaseKeys := newMemoryBucket(), make([][][]byte, groupCount*groupSize)
	for _, name := range makeNames(0, groupCount*groupSize*activeCount) {
		key := keys.MakeDatabasePrefix(testHashKey, name)
		if node := getFilterBit(key)*groupCount/filterBitCount*groupSize + rand.IntN(groupSize); node < groupSize || len(databaseKeys[node]) == 0 {
			databaseKeys[node] = append(databaseKeys[node], key)
		}
	}
	var nodes sync.WaitGroup
	for _, nodeKeys := range databaseKeys {
		nodes.Go(func() {
			writer := bucket.newWriter()
			for round := range int64(roundsPerDay) {
				var batch Batch
				object := message.ObjectID{Time: 1<<50 + round*roundInterval, Nonce: rand.Uint32()}
				for _, key := range nodeKeys {
					from, delay := kv.Version(round*roundInterval+rand.Int64N(roundInterval)), rand.Int64N(roundInterval)
					extent := message.Extent{
						From: from, To: from + roundInterval, FirstVersion: from + kv.Version(delay), FirstTime: object.Time - delay, LastTime: object.Time - delay/2,
						Object: object, Offset: rand.Int64N(1 << 20), Size: rand.Int64N(2000),
					}
					record := message.ManifestRecord{DatabaseID: 1 << 30, StoreID: 1 << 60, Extents: []message.Extent{extent}}
					batch.Records = append(batch.Records, Record{Key: key, Value: record.Append(make([]byte, 0, 64))})
				}
				assert.NoError(b, writer.AppendBatch(b.Context(), testStoreID, batch))
				assert.NoError(b, writer.MergeSegments(b.Context()))
			}
		})
	}
	nodes.Wait()
	// The other days repeat the first.
	for key, data := range maps.Clone(bucket.objects) {
		copied, isSegment := parseSegmentName(path.Base(key), 0)
		for day := 1; isSegment && day < dayCount; day++ {
			copied.log.nonce++
			bucket.objects[copied.makeKey()], bucket.objects[copied.log.makeMarkerKey(0)] = data, nil
		}
	}
	bucket.latency = 30 * time.Millisecond
	bucket.requestCount.Store(0)
	for b.Loop() {
		recordCount := 0
		require.NoError(b, bucket.openReader(b, keys.DatabasesSpan).VisitSlices(b.Context(), keys.MakePrefixSpan(databaseKeys[0][0]), 16<<20, func(slice *Slice) error {
			recordCount += len(slice.Records)
			return nil
		}))
		require.Equal(b, dayCount*roundsPerDay, recordCount)
	}
	storedSize := 0
	for _, data := range bucket.objects {
		storedSize += len(data)
	}
	b.ReportMetric(float64(bucket.requestCount.Load())/float64(b.N), "requests/op")
	b.ReportMetric(float64(bucket.readSize.Load())/float64(b.N)/1e6, "MB-read/op")
	b.ReportMetric(float64(len(bucket.objects)), "objects")
	b.ReportMetric(float64(storedSize)/1e6, "MB-stored")
}
