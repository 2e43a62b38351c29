package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/blocking"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
)

type filterFixture struct {
	t       *testing.T
	engine  *pebble.DB
	history *History
	filter  *AbsenceFilter
}

func newFilterFixture(t *testing.T, cacheSize int) *filterFixture {
	engine, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	history, err := OpenHistory(engine, clock.System)
	require.NoError(t, err)
	return &filterFixture{t, engine, history, NewScanCache(cacheSize).NewAbsenceFilter(1, testPrefix)}
}

func makeNumberedKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendIndexID(nil, 1), number)
}

func (f *filterFixture) insertKey(key []byte) {
	require.NoError(f.t, f.engine.Set(slices.Concat(keys.DataSpace[:], testPrefix, key), []byte{1}, pebble.NoSync))
	f.filter.Add(key)
}

func (f *filterFixture) deleteKey(key []byte) {
	require.NoError(f.t, f.engine.Delete(slices.Concat(keys.DataSpace[:], testPrefix, key), pebble.NoSync))
}

func (f *filterFixture) newReader() *Reader {
	reader := new(Reader)
	reader.Reset(f.history, nil, CacheScope{}, testPrefix)
	return reader
}

// insertNewKeys inserts count keys as commits do, and returns how many of them the filter did not know to be absent.
func (f *filterFixture) insertNewKeys(count int, makeNumber func() uint64) (inserted [][]byte, missCount int) {
	for range count {
		key := makeNumberedKey(makeNumber())
		if !f.filter.IsAbsent(key) {
			missCount++
			if f.filter.ReportMiss() {
				f.filter.Fill(f.newReader(), key)
			}
		}
		f.insertKey(key)
		inserted = append(inserted, key)
	}
	return inserted, missCount
}

func TestFilterAnswersMostInsertsAndHidesNoKey(t *testing.T) {
	const keyCount = 60_000
	var lastNumber uint64
	for name, makeNumber := range map[string]func() uint64{
		"random": rand.New(rand.NewPCG(1, 2)).Uint64, "ascending": func() uint64 { lastNumber++; return lastNumber },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFilterFixture(t, 64<<20)
			var earlier [][]byte
			for range keyCount / 3 {
				earlier = append(earlier, makeNumberedKey(makeNumber()))
				f.insertKey(earlier[len(earlier)-1])
			}
			inserted, missCount := f.insertNewKeys(keyCount, makeNumber)
			require.Less(t, missCount, keyCount/10)
			require.False(t, slices.ContainsFunc(append(earlier, inserted...), f.filter.IsAbsent))
		})
	}
}

func TestFiltersStayWithinHalfOfTheCache(t *testing.T) {
	const cacheSize = 32 << 10
	f := newFilterFixture(t, cacheSize)
	inserted, _ := f.insertNewKeys(20_000, rand.New(rand.NewPCG(1, 2)).Uint64)
	require.LessOrEqual(t, f.filter.cache.filterSize.Load(), int64(cacheSize/2))
	require.NotEmpty(t, *f.filter.segments.Load())
	require.False(t, slices.ContainsFunc(inserted, f.filter.IsAbsent))
}

func TestFillKeepsKeysThatItsIteratorDoesNotSee(t *testing.T) {
	f := newFilterFixture(t, 1<<20)
	f.insertKey(makeNumberedKey(1))
	reader := f.newReader()
	reader.stepHook = func([]byte) bool {
		f.insertKey(makeNumberedKey(2))
		return false
	}
	f.filter.Fill(reader, makeNumberedKey(0))
	require.False(t, f.filter.IsAbsent(makeNumberedKey(1)))
	require.False(t, f.filter.IsAbsent(makeNumberedKey(2)))
	require.True(t, f.filter.IsAbsent(makeNumberedKey(3)))
}

func TestGapHasNoKey(t *testing.T) {
	f := newFilterFixture(t, 1<<20)
	f.insertKey(makeNumberedKey(10))
	isGap := func(first, last uint64) bool {
		return IsGap(f.engine, testPrefix, makeNumberedKey(first), makeNumberedKey(last))
	}
	require.Equal(t, []bool{true, false, false, false, true}, []bool{isGap(1, 9), isGap(1, 10), isGap(1, 20), isGap(10, 20), isGap(11, 20)})
}

type blockingCounter struct{ count int }

func (c *blockingCounter) ObserveBlocking(int) { c.count++ }

func TestLongRunOfTombstonesNotifiesObservers(t *testing.T) {
	f := newFilterFixture(t, 1<<20)
	for number := range uint64(2 * pacedKeyCount) {
		f.deleteKey(makeNumberedKey(number))
	}
	var counter blockingCounter
	blocking.AddObserver(&counter)
	defer blocking.RemoveObserver()
	countNotifications := func(end uint64, isReverse bool) int {
		counter.count = 0
		require.NoError(t, f.newReader().Iterate(keys.Span{Start: makeNumberedKey(0), End: makeNumberedKey(end)}, isReverse, nil))
		return counter.count
	}
	require.Zero(t, countNotifications(pacedKeyCount/2, false))
	require.Positive(t, countNotifications(2*pacedKeyCount, false))
	require.Positive(t, countNotifications(2*pacedKeyCount, true))
}
