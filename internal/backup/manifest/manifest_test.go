package manifest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

var fullCheckpoint = Checkpoint{Spans: []keys.Span{keys.DatabasesSpan}}

func makeNames(first, count int) (names []string) {
	for number := first; number < first+count; number++ {
		names = append(names, fmt.Sprintf("app%07d", number))
	}
	return names
}

func appendEachName(t testing.TB, writer *Writer, names []string) {
	for _, name := range names {
		require.NoError(t, writer.AppendBatch(t.Context(), testStoreID, makeBatch(name)))
		require.NoError(t, writer.MergeSegments(t.Context()))
	}
}

func TestAnyDamagedObjectIsHarmlessOrReported(t *testing.T) {
	bucket, names := newMemoryBucket(), makeNames(0, 2*mergeFanIn+3)
	bucket.writeCheckpoint(t, fullCheckpoint, names[0])
	writer := bucket.newWriter()
	appendEachName(t, writer, names[1:])
	values, gaps := bucket.readSpan(t, keys.DatabasesSpan)
	require.Equal(t, names, values)
	require.Empty(t, gaps)

	reportedCount := 0
	for key, data := range maps.Clone(bucket.objects) {
		variants := [][]byte{nil, data[:len(data)/2]}
		for offset := 0; offset < len(data); offset += 13 {
			variants = append(variants, slices.Clone(data))
			variants[len(variants)-1][offset] ^= 0x10
		}
		for _, variant := range variants {
			bucket.objects[key] = variant
			if variant == nil {
				delete(bucket.objects, key)
			}
			values, gaps := bucket.readSpan(t, keys.DatabasesSpan)
			for _, name := range names {
				isReported := slices.ContainsFunc(gaps, func(gap Gap) bool { return slices.ContainsFunc(gap.Spans, makeNameSpan(name).Overlaps) })
				require.True(t, isReported || slices.Contains(values, name), "%s is lost silently with %s", name, key)
			}
			reportedCount += len(gaps)
		}
		bucket.objects[key] = data
	}
	require.Positive(t, reportedCount)
}

func TestLostLogIsReportedUntilACheckpointRepairsIt(t *testing.T) {
	bucket := newMemoryBucket()
	appendEachName(t, bucket.newWriter(), []string{"shop"})
	maps.DeleteFunc(bucket.objects, func(key string, _ []byte) bool { return strings.HasPrefix(key, segmentPrefix) })
	bucket.writeCheckpoint(t, fullCheckpoint)
	_, gaps := bucket.readSpan(t, keys.DatabasesSpan)
	require.Len(t, gaps, 1)

	gapIDs := []string{gaps[0].ID}
	bucket.writeCheckpoint(t, Checkpoint{Spans: []keys.Span{MakePartSpan(0, 2)}, RepairedGapIDs: gapIDs})
	_, gaps = bucket.readSpan(t, keys.DatabasesSpan)
	require.Len(t, gaps, 1)
	require.Equal(t, []keys.Span{MakePartSpan(1, 2)}, gaps[0].Spans)
	bucket.writeCheckpoint(t, Checkpoint{Spans: gaps[0].Spans, RepairedGapIDs: gapIDs})
	_, gaps = bucket.readSpan(t, keys.DatabasesSpan)
	require.Empty(t, gaps)
}

func TestWriterFindsItsLostTail(t *testing.T) {
	bucket := newMemoryBucket()
	bucket.writeCheckpoint(t, fullCheckpoint)
	writer := bucket.newWriter()
	appendEachName(t, writer, []string{"blog"})
	earlierObjects := maps.Clone(bucket.objects)
	appendEachName(t, writer, []string{"shop"})
	gapID, err := writer.FindLostTail(t.Context(), testStoreID)
	require.NoError(t, err)
	require.Empty(t, gapID)

	bucket.objects = earlierObjects
	gapID, err = writer.FindLostTail(t.Context(), testStoreID)
	require.NoError(t, err)
	_, gaps := bucket.readSpan(t, makeNameSpan("shop"))
	require.Len(t, gaps, 1)
	require.Equal(t, gapID, gaps[0].ID)
	_, gaps = bucket.readSpan(t, makeNameSpan("wiki"))
	require.Empty(t, gaps, "the log has never had this key")
}

func TestLossOfTheNewestObjectsIsReported(t *testing.T) {
	for _, lostPrefix := range []string{segmentPrefix, ""} {
		bucket := newMemoryBucket()
		bucket.writeCheckpoint(t, fullCheckpoint)
		writer := bucket.newWriter()
		appendEachName(t, writer, []string{"blog"})
		earlierObjects := maps.Clone(bucket.objects)
		appendEachName(t, writer, []string{"shop", "wiki"})
		maps.DeleteFunc(bucket.objects, func(key string, _ []byte) bool {
			_, isEarlier := earlierObjects[key]
			return !isEarlier && strings.HasPrefix(key, lostPrefix)
		})
		_, gaps := bucket.readSpan(t, makeNameSpan("shop"))
		require.Len(t, gaps, 1, "lostPrefix is %q", lostPrefix)
	}
}

func TestLostTailOfARotatedLogIsReported(t *testing.T) {
	bucket := newMemoryBucket()
	bucket.writeCheckpoint(t, fullCheckpoint)
	writer := bucket.newWriter()
	appendEachName(t, writer, []string{"blog", "shop"})
	lastKey := writer.log.getLastSegment().makeKey()
	bucket.now.Store(testLogPeriod / 2)
	appendEachName(t, writer, []string{"wiki"})
	delete(bucket.objects, lastKey)
	_, gaps := bucket.readSpan(t, makeNameSpan("shop"))
	require.Len(t, gaps, 1)
	require.False(t, IsExpiredKey(lastKey, testLogPeriod-1))
	require.True(t, IsExpiredKey(lastKey, testLogPeriod))
}

func TestFailedWritesLeaveNoGap(t *testing.T) {
	bucket, random := newMemoryBucket(), rand.New(rand.NewPCG(1, 2))
	bucket.writeCheckpoint(t, fullCheckpoint)
	writer := bucket.newWriter()
	bucket.afterChange = func(key string) (err error) {
		bucket.runRequest(func() {
			if random.IntN(5) == 0 {
				err = errInjected
			}
			if err != nil && random.IntN(2) == 0 {
				delete(bucket.objects, key)
			}
		})
		return err
	}
	var acknowledgedNames []string
	for _, name := range makeNames(0, 2*mergeFanIn*mergeFanIn) {
		if writer.AppendBatch(t.Context(), testStoreID, makeBatch(name)) == nil {
			acknowledgedNames = append(acknowledgedNames, name)
		}
		_ = writer.MergeSegments(t.Context())
	}
	values, gaps := bucket.readSpan(t, keys.DatabasesSpan)
	require.Empty(t, gaps)
	require.Subset(t, values, acknowledgedNames)
}

func TestReaderFollowsMergesThatBoundTheSegments(t *testing.T) {
	bucket, names := newMemoryBucket(), makeNames(0, 20_000)
	bucket.writeCheckpoint(t, fullCheckpoint)
	writer := bucket.newWriter()
	require.NoError(t, writer.AppendBatch(t.Context(), testStoreID, makeBatch(names...)))
	reader := bucket.openReader(t, keys.DatabasesSpan)
	appendEachName(t, writer, names[:3*mergeFanIn*mergeFanIn])
	require.Less(t, len(bucket.objects), 2*mergeFanIn)

	var all []string
	for index := range 3 {
		values, gaps := readValues(t, reader, MakePartSpan(index, 3))
		require.Empty(t, gaps)
		all = append(all, values...)
	}
	slices.Sort(all)
	require.Equal(t, names, all)
}

func TestConcurrentAppendsShareSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, names := newMemoryBucket(), makeNames(0, 50)
		bucket.latency = time.Millisecond
		writer := bucket.newWriter()
		var appends sync.WaitGroup
		for _, name := range names {
			appends.Go(func() { assert.NoError(t, writer.AppendBatch(t.Context(), testStoreID, makeBatch(name))) })
		}
		appends.Wait()
		require.LessOrEqual(t, len(bucket.objects), 4, "two segments, the marker and the registry")
		values, _ := bucket.readSpan(t, keys.DatabasesSpan)
		require.Equal(t, names, values)
	})
}

func TestLogIsDeletedOnlyAfterLaterCheckpointsOfItsKeys(t *testing.T) {
	bucket := newMemoryBucket()
	deleteLogs := func() (err error) {
		for shard := uint32(0); err == nil && shard < ShardCount; shard++ {
			_, err = DeleteObsoleteLogs(t.Context(), bucket, []uint64{testStoreID}, shard, testLogPeriod)
		}
		return err
	}
	requireValues := func(expected ...string) {
		values, gaps := bucket.readSpan(t, keys.DatabasesSpan)
		require.Empty(t, gaps)
		require.Equal(t, expected, values)
	}
	listGapIDs := func() []string {
		logs, err := ListLogs(t.Context(), bucket)
		require.NoError(t, err)
		return logs.ListDeletionGapIDs(testLogPeriod)
	}
	bucket.writeCheckpoint(t, fullCheckpoint)
	writer := bucket.newWriter()
	appendEachName(t, writer, []string{"blog", "wiki"})
	outdatedGapIDs := listGapIDs()
	appendEachName(t, writer, []string{"shop"})
	bucket.now.Store(10 * testLogPeriod)
	gapIDs, shopSpans := listGapIDs(), []keys.Span{makeNameSpan("shop")}
	bucket.writeCheckpoint(t, Checkpoint{Spans: keys.DatabasesSpan.Subtract(shopSpans), WindowStart: testLogPeriod, RepairedGapIDs: gapIDs})
	bucket.writeCheckpoint(t, Checkpoint{Spans: shopSpans, WindowStart: testLogPeriod - 1, RepairedGapIDs: gapIDs})
	bucket.writeCheckpoint(t, Checkpoint{Spans: shopSpans, WindowStart: testLogPeriod, RepairedGapIDs: outdatedGapIDs})
	require.NoError(t, deleteLogs())
	requireValues("blog", "shop", "wiki")

	bucket.writeCheckpoint(t, Checkpoint{Spans: shopSpans, WindowStart: testLogPeriod, RepairedGapIDs: gapIDs}, "shop")
	// Each change of a key fails once, after it has taken effect.
	var failedKeys sync.Map
	bucket.afterChange = func(key string) error {
		if _, hasFailed := failedKeys.LoadOrStore(key, true); hasFailed {
			return nil
		}
		return errInjected
	}
	for deleteLogs() != nil {
		_, gaps := bucket.readSpan(t, keys.DatabasesSpan)
		require.Empty(t, gaps)
	}
	requireValues("shop")
	require.Equal(t, 4, bucket.openReader(t, keys.DatabasesSpan).LogCount)
}
