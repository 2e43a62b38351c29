package manifest

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

const testStoreID, testLogPeriod = 7, 100

var (
	testHashKey = []byte("hash key")
	errInjected = errors.New("injected failure")
)

// memoryBucket implements Bucket.
type memoryBucket struct {
	mutex   sync.Mutex
	objects map[string][]byte
	latency time.Duration
	// precedesRegistry is the negation of WriterConfig.MayCreateRegistry.
	precedesRegistry bool
	// afterChange, if set, returns the result of a write or a deletion that has taken effect.
	afterChange            func(key string) error
	now                    atomic.Int64
	requestCount, readSize atomic.Int64
}

func newMemoryBucket() *memoryBucket { return &memoryBucket{objects: map[string][]byte{}} }

func (b *memoryBucket) runRequest(request func()) {
	b.requestCount.Add(1)
	time.Sleep(b.latency)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	request()
}

func (b *memoryBucket) ListKeys(_ context.Context, prefix string, isShallow bool, visit func(string, int64)) error {
	sizes := map[string]int64{}
	b.runRequest(func() {
		for key, data := range b.objects {
			if name, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix && isShallow {
				sizes[name[:strings.Index(name, "/")+1]] = 0
			} else if hasPrefix {
				sizes[name] = int64(len(data))
			}
		}
	})
	for index, name := range slices.Sorted(maps.Keys(sizes)) {
		if index%1000 == 999 {
			b.runRequest(func() {})
		}
		visit(name, sizes[name])
	}
	return nil
}

func (b *memoryBucket) ReadRange(_ context.Context, key string, offset, size int64) (data []byte, _ error) {
	b.runRequest(func() { data = b.objects[key] })
	if data == nil {
		return nil, fs.ErrNotExist
	}
	b.readSize.Add(size)
	return data[offset : offset+size], nil
}

func (b *memoryBucket) changeObject(key string, change func()) error {
	b.runRequest(change)
	if b.afterChange == nil {
		return nil
	}
	return b.afterChange(key)
}

func (b *memoryBucket) WriteObject(_ context.Context, key string, data []byte) error {
	return b.changeObject(key, func() { b.objects[key] = slices.Clone(data) })
}

func (b *memoryBucket) DeleteObject(_ context.Context, key string) error {
	return b.changeObject(key, func() { delete(b.objects, key) })
}

func (b *memoryBucket) newWriter() *Writer {
	return NewWriter(WriterConfig{
		Bucket: b, HashKey: testHashKey, GetTime: b.now.Load, GenerateNonce: rand.Uint64,
		MayCreateRegistry: func() bool { return !b.precedesRegistry },
		ScheduleLog:       func() (int64, int64) { return b.now.Load() + testLogPeriod/2, b.now.Load() + testLogPeriod },
	})
}

// makeBatch returns one record for each of names, with that name as its value.
func makeBatch(names ...string) (batch Batch) {
	for _, name := range names {
		batch.Records = append(batch.Records, Record{Key: keys.MakeDatabasePrefix(testHashKey, name), Value: []byte(name)})
	}
	return batch
}

func makeNameSpan(name string) keys.Span {
	return keys.MakePrefixSpan(keys.MakeDatabasePrefix(testHashKey, name))
}

func (b *memoryBucket) writeCheckpoint(t testing.TB, checkpoint Checkpoint, names ...string) {
	writer, batch := b.newWriter(), makeBatch(names...)
	batch.Checkpoints = []Checkpoint{checkpoint}
	require.NoError(t, writer.AppendBatch(t.Context(), testStoreID, batch))
}

func (b *memoryBucket) openReader(t testing.TB, span keys.Span) *Reader {
	reader, err := OpenReader(t.Context(), b, []uint64{testStoreID}, span)
	require.NoError(t, err)
	return reader
}

// readValues returns the distinct values in span, in order.
func readValues(t testing.TB, reader *Reader, span keys.Span) (values []string, gaps []Gap) {
	require.NoError(t, reader.VisitSlices(t.Context(), span, targetBlockSize, func(slice *Slice) error {
		for _, record := range slice.Records {
			values = append(values, string(record.Value))
		}
		gaps = append(gaps, slice.Gaps...)
		return nil
	}))
	slices.Sort(values)
	return slices.Compact(values), gaps
}

func (b *memoryBucket) readSpan(t testing.TB, span keys.Span) ([]string, []Gap) {
	return readValues(t, b.openReader(t, span), span)
}
