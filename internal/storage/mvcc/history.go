// Package mvcc stores multiple versions of keys. The latest value of a key is stored in place, so a current read costs
// the same however often the key changes. Replaced values go to history spaces, one per epoch, which a node drops as a
// whole: garbage collection needs no scan, no per-key deletion and no replication.
package mvcc

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// epochShift makes an epoch about 134 seconds of versions.
const epochShift = 27

// EpochDuration is how long a node's version clock stays in one epoch.
const EpochDuration = time.Microsecond << epochShift

// MaxVersion is the highest version whose epoch has a history space.
const MaxVersion kv.Version = 1<<(24+epochShift) - 1

func getEpoch(version kv.Version) uint32 { return uint32(version >> epochShift) }

var floorKey = []byte("c/history-floor")

// History is a node's version clock and the floor below which it has dropped history.
//
// The clock counts monotonic microseconds from the highest version that the node has seen. It only decides when
// history expires; versions are ordered by the home range's log, whatever any clock says.
type History struct {
	engine *pebble.DB
	clock  clock.Clock
	// offset is the version clock minus the monotonic clock. It never decreases.
	offset atomic.Int64
	// floor is the lowest epoch whose history is complete. It is raised before history is dropped.
	floor atomic.Uint32
	// floorMutex orders the writes of floor.
	floorMutex sync.Mutex

	samplesMutex sync.Mutex
	// samples holds the values of offset in the retention period, oldest first, after the last one before it.
	samples []offsetSample
}

// offsetSample is a value that History.offset had reached by observedAt.
type offsetSample struct {
	observedAt time.Duration
	offset     int64
}

// OpenHistory reads the floor from engine.
func OpenHistory(engine *pebble.DB, source clock.Clock) (*History, error) {
	history := &History{engine: engine, clock: source}
	value, err := GetCopy(engine, floorKey)
	if value != nil {
		history.floor.Store(binary.BigEndian.Uint32(value))
	}
	history.observeFloor()
	history.samples = []offsetSample{{offset: history.offset.Load()}}
	return history, err
}

// GetCopy returns a copy of a stored key's value, or nil if the key is absent.
func GetCopy(engine *pebble.DB, storedKey []byte) ([]byte, error) {
	return appendValue(nil, engine, storedKey)
}

func appendValue(buffer []byte, engine *pebble.DB, storedKey []byte) ([]byte, error) {
	value, closer, err := engine.Get(storedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, nil
	} else if err != nil {
		return buffer, err
	}
	return append(buffer, value...), closer.Close()
}

// Now returns the version clock.
func (h *History) Now() kv.Version { return kv.Version(h.offset.Load() + h.clock.Now().Microseconds()) }

// IsInCurrentEpoch reports whether the history of every write above version is retained for a whole retention period from now.
func (h *History) IsInCurrentEpoch(version kv.Version) bool {
	return getEpoch(version) >= getEpoch(h.Now())
}

// Observe advances the version clock to at least version.
func (h *History) Observe(version kv.Version) {
	required := int64(version) - h.clock.Now().Microseconds()
	for current := h.offset.Load(); current < required && !h.offset.CompareAndSwap(current, required); {
		current = h.offset.Load()
	}
}

// observeFloor keeps new versions out of dropped epochs.
func (h *History) observeFloor() { h.Observe(kv.Version(h.floor.Load())<<epochShift + 1) }

// GetFloor returns the lowest epoch whose history is complete.
func (h *History) GetFloor() uint32 { return h.floor.Load() }

// GetExpiredVersion returns a lower bound on what the version clock was retention ago. A jump of the clock therefore expires
// nothing until retention has passed. Every call must pass the same retention.
func (h *History) GetExpiredVersion(retention time.Duration) kv.Version {
	h.samplesMutex.Lock()
	defer h.samplesMutex.Unlock()
	offset, now := h.offset.Load(), h.clock.Now()
	if offset != h.samples[len(h.samples)-1].offset {
		h.samples = append(h.samples, offsetSample{observedAt: now, offset: offset})
	}
	for len(h.samples) > 1 && h.samples[1].observedAt <= now-retention {
		h.samples = h.samples[1:]
	}
	return kv.Version(max(0, h.samples[0].offset+(now-retention).Microseconds()))
}

// Expire drops the epochs that ended more than retention ago.
func (h *History) Expire(retention time.Duration) error {
	return h.RaiseFloor(getEpoch(h.GetExpiredVersion(retention)))
}

// RaiseFloor drops the history below the epoch floor.
func (h *History) RaiseFloor(floor uint32) error {
	h.floorMutex.Lock()
	defer h.floorMutex.Unlock()
	if floor <= h.floor.Load() {
		return nil
	}
	h.floor.Store(floor)
	h.observeFloor()
	batch := h.engine.NewBatch()
	defer batch.Close()
	err := batch.Set(floorKey, binary.BigEndian.AppendUint32(nil, floor), nil)
	for _, kind := range []byte{keys.ChangeHistory, keys.ChunkHistory, keys.LargeChunkHistory, keys.UpdateHistory, keys.DeleteHistory, keys.CommitHistory} {
		start, end := keys.MakeHistorySpace(kind, 0), keys.MakeHistorySpace(kind, floor)
		err = errors.Join(err, batch.DeleteRange(start[:], end[:], nil))
	}
	return errors.Join(err, batch.Commit(pebble.NoSync))
}

// IterateSpace calls visit for the keys of span in space until it returns false.
func IterateSpace(engine *pebble.DB, space keys.Space, span keys.Span, visit func(clusterKey, value []byte) (bool, error)) error {
	stored := space.MakeSpan(span)
	iterator, err := engine.NewIter(&pebble.IterOptions{LowerBound: stored.Start, UpperBound: stored.End})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if hasMore, err := visit(iterator.Key()[keys.SpaceLength:], iterator.Value()); !hasMore || err != nil {
			return err
		}
	}
	return iterator.Error()
}
