package manifest

import (
	"maps"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

func TestLossOfAllObjectsOfALogIsReportedUntilItsRepair(t *testing.T) {
	bucket := newMemoryBucket()
	bucket.writeCheckpoint(t, fullCheckpoint)
	var writers []*Writer
	var appends sync.WaitGroup
	for _, name := range makeNames(0, 20) {
		writer := bucket.newWriter()
		writers = append(writers, writer)
		appends.Go(func() { assert.NoError(t, writer.AppendBatch(t.Context(), testStoreID, makeBatch(name))) })
	}
	appends.Wait()
	for _, writer := range writers {
		maps.DeleteFunc(bucket.objects, func(key string, _ []byte) bool { return strings.Contains(key, writer.log.id.String()) })
		// A later generation of the registry keeps the lost log.
		bucket.writeCheckpoint(t, fullCheckpoint)
		_, gaps := bucket.readSpan(t, keys.DatabasesSpan)
		require.NotEmpty(t, gaps)
		require.Contains(t, gaps[0].Description, writer.log.id.String())
		bucket.writeCheckpoint(t, Checkpoint{Spans: fullCheckpoint.Spans, RepairedGapIDs: []string{gaps[0].ID}})
		_, gaps = bucket.readSpan(t, keys.DatabasesSpan)
		require.Empty(t, gaps)
	}
	registered, err := loadRegistry(t.Context(), bucket)
	require.NoError(t, err)
	require.Len(t, registered.objectNames, registryCopyCount)
}

func TestLogThatIsShorterThanItsRegisteredLengthIsReported(t *testing.T) {
	bucket := newMemoryBucket()
	writer := bucket.newWriter()
	appendEachName(t, writer, []string{"blog"})
	earlierObjects := maps.Clone(bucket.objects)
	appendEachName(t, writer, []string{"shop"})
	bucket.writeCheckpoint(t, fullCheckpoint)
	maps.DeleteFunc(bucket.objects, func(key string, _ []byte) bool { return strings.Contains(key, writer.log.id.String()) })
	maps.Copy(bucket.objects, earlierObjects)
	_, gaps := bucket.readSpan(t, makeNameSpan("shop"))
	require.Len(t, gaps, 1)
}

// A binary without the registry would delete logs that it names.
func TestRegistryStartsWithItsClusterVersion(t *testing.T) {
	bucket := newMemoryBucket()
	bucket.precedesRegistry = true
	writer := bucket.newWriter()
	appendEachName(t, writer, []string{"blog"})
	require.NoError(t, updateRegistry(t.Context(), bucket, 1))
	names, _, err := listRegistry(t.Context(), bucket)
	require.NoError(t, err)
	require.Empty(t, names)

	bucket.precedesRegistry = false
	appendEachName(t, writer, []string{"shop"})
	// This writer does not know the version, like that of a command.
	bucket.precedesRegistry = true
	bucket.writeCheckpoint(t, fullCheckpoint)
	registered, err := loadRegistry(t.Context(), bucket)
	require.NoError(t, err)
	require.Len(t, registered.lengths, 2)
}

func TestIdleWriterCreatesTheRegistryWithItsClusterVersion(t *testing.T) {
	bucket := newMemoryBucket()
	bucket.precedesRegistry = true
	writer := bucket.newWriter()
	appendEachName(t, bucket.newWriter(), []string{"blog"})
	appendEachName(t, writer, []string{"shop"})
	for _, expectedLogCount := range []int{0, 2} {
		require.NoError(t, writer.RegisterCurrentLog(t.Context(), testStoreID))
		registered, err := loadRegistry(t.Context(), bucket)
		require.NoError(t, err)
		require.Len(t, registered.lengths, expectedLogCount)
		bucket.precedesRegistry = false
	}
}

func TestReaderReportsOnlyAnUnexpiredLogThatDisappears(t *testing.T) {
	for _, isExpired := range []bool{true, false} {
		bucket := newMemoryBucket()
		writer := bucket.newWriter()
		appendEachName(t, writer, []string{"blog"})
		bucket.now.Store(10 * testLogPeriod)
		bucket.writeCheckpoint(t, fullCheckpoint, "shop")
		reader, log := bucket.openReader(t, keys.DatabasesSpan), writer.log.id
		if isExpired {
			segments, err := listLog(t.Context(), bucket, log)
			require.NoError(t, err)
			require.NoError(t, deleteLog(t.Context(), bucket, log, segments))
		}
		maps.DeleteFunc(bucket.objects, func(key string, _ []byte) bool { return strings.Contains(key, log.String()) })
		values, gaps := readValues(t, reader, keys.DatabasesSpan)
		require.Equal(t, []string{"shop"}, values)
		require.Equal(t, isExpired, len(gaps) == 0, gaps)
	}
}
