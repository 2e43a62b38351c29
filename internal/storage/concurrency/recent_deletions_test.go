package concurrency

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

func makeNumberedKey(number int) []byte {
	return binary.BigEndian.AppendUint32([]byte{1}, uint32(number))
}

func TestHeadOfQueueNarrowsToItsLastDeletions(t *testing.T) {
	var deletions recentDeletions
	const count = 4 * maxRecentDeletionCount
	for number := 1; number <= count; number++ {
		deletions.add(makeNumberedKey(number), kv.Version(number), 1)
	}
	queue := keys.Span{Start: makeNumberedKey(0), End: makeNumberedKey(2 * count)}
	require.Equal(t, keys.Span{Start: makeNumberedKey(count - 1), End: keys.MakeSuccessor(makeNumberedKey(count))}, deletions.narrowSpan(queue, count-2))
	require.True(t, deletions.narrowSpan(queue, count).IsEmpty())
	require.Equal(t, queue, deletions.narrowSpan(queue, 1))
}

func TestNarrowedSpanHoldsEveryLaterDeletion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var deletions recentDeletions
	var all []recentDeletion
	version := kv.Version(2 * maxRecentDeletionAge)
	for range 3000 {
		// The resolution of a two-phase commit has an earlier version.
		version += kv.Version(random.IntN([]int{100, 100, 100, maxRecentDeletionAge / 50}[random.IntN(4)]))
		added := recentDeletion{version - kv.Version(random.IntN(200)), makeNumberedKey(random.IntN(1000))}
		deletions.add(added.key, added.version, 1+maxRecentDeletionCount*(random.IntN(500)/499))
		all = append(all, added)
		start, snapshot := random.IntN(1000), all[len(all)-1-random.IntN(min(len(all), 1<<random.IntN(11)))].version
		span := keys.Span{Start: makeNumberedKey(start), End: makeNumberedKey(start + 1 + random.IntN(100))}
		narrowed := deletions.narrowSpan(span, snapshot)
		for _, deletion := range all {
			if deletion.version > snapshot && span.Contains(deletion.key) {
				require.True(t, narrowed.Contains(deletion.key))
			}
		}
	}
}
