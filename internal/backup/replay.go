package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/idlesync"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/delta"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient/recordstore"
)

const (
	// A replay requests up to prefetchCount extents of at most maxPrefetchSize ahead.
	prefetchCount, maxPrefetchSize = 64, 256 << 10
	// maxReplayMemorySize is the size above which a replay sorts its changes in temporary files.
	maxReplayMemorySize = 64 << 20
	// replayBatchSize is the bytes of one element of a kv.State.
	replayBatchSize = 256 << 10
)

// errStopped ends a visit early.
var errStopped = errors.New("visit was stopped")

var deltaTag = recordstore.Tag{Flags: 1}

// keyWrites holds the last whole value that the changes give a key, if hasValue is set, and the deltas after it.
type keyWrites struct {
	key, value []byte
	hasValue   bool
	deltas     [][]byte
}

// position is a point in a database's history: after the changes that are at or below both its version and its time.
type position struct {
	version kv.Version
	time    int64
}

var latestPosition = position{version: aboveAllChanges, time: math.MaxInt64}

func makeVersionPosition(version kv.Version) position {
	return position{version: version, time: latestPosition.time}
}

func (p position) precedes(version kv.Version, time int64) bool {
	return p.version < version || p.time < time
}

// replay rebuilds one state from a chain: a base image, and then extents of changes, which may overlap.
type replay struct {
	store *Store
	chain []message.Extent
	// fetches has, for each small extent that has been requested, a function that waits for its bytes.
	fetches []func() ([]byte, error)
	// prefetchBudget is the number of bytes that may still be requested ahead.
	prefetchBudget int64

	writes recordstore.Store
	// drops await the end of the catalog, which precedes every other key and is collected in catalogPairs meanwhile.
	drops        []keys.Span
	catalogPairs []kv.Pair
	// liveSpans are those that no change has dropped, and that the output has not passed.
	liveSpans []keys.Span

	yield     func([]kv.Pair, error) bool
	batch     []kv.Pair
	batchSize int
}

func (s *Store) replayChain(ctx context.Context, chain []message.Extent, target position) kv.State {
	return s.replayChainWithMemoryLimit(ctx, chain, target, maxReplayMemorySize)
}

// replayChainWithMemoryLimit sorts the changes beyond memorySize in temporary files. It prefetches up to a quarter of that.
func (s *Store) replayChainWithMemoryLimit(ctx context.Context, chain []message.Extent, target position, memorySize int) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r := &replay{store: s, chain: chain, prefetchBudget: int64(memorySize / 4), yield: yield, writes: recordstore.Store{Meter: admission.NewUnlimitedMeter(), MaxMemorySize: invariants.VaryValue("maxReplayMemorySize", memorySize, 64<<10)}}
		defer r.writes.Clear()
		err := r.loadChanges(ctx, target)
		if err == nil {
			err = r.mergeImage(ctx)
		}
		if err == nil && len(r.batch) > 0 {
			yield(r.batch, nil)
		} else if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

// visitExtent reads the extent at index in the chain.
func (r *replay) visitExtent(ctx context.Context, index int, visit func(*message.Change) error) (err error) {
	for len(r.fetches) < min(len(r.chain), index+prefetchCount) && (len(r.fetches) <= index || r.prefetchBudget > 0) {
		var fetch func() ([]byte, error)
		if extent := r.chain[len(r.fetches)]; extent.Size > 0 && extent.Size <= maxPrefetchSize {
			fetch = idlesync.OnceValues(func() ([]byte, error) { return r.store.readRange(ctx, extent.Object, extent.Offset, extent.Size) })
			go func() { _, _ = fetch() }()
			r.prefetchBudget -= extent.Size
		}
		r.fetches = append(r.fetches, fetch)
	}
	extent, fetch := r.chain[index], r.fetches[index]
	defer func() {
		if err != nil {
			err = fmt.Errorf("read backup object %s: %w", r.store.makeObjectKey(extent.Object), err)
		}
	}()
	if extent.Size == 0 {
		return nil
	} else if fetch != nil {
		r.fetches[index], r.prefetchBudget = nil, r.prefetchBudget+extent.Size
		data, err := fetch()
		if err != nil {
			return err
		}
		return visitChanges(bytes.NewReader(data), extent.Size, visit)
	}
	reader := r.store.newRangeReader(ctx, extent.Object, extent.Offset, extent.Size)
	defer reader.close()
	return visitChanges(reader, extent.Size, visit)
}

// visitChain visits the changes up to target, with the index of their extent. It repeats those in an overlap, which ends in the
// same state.
func (r *replay) visitChain(ctx context.Context, target position, visit func(index int, change *message.Change) error) error {
	for index := 1; index < len(r.chain); index++ {
		err := r.visitExtent(ctx, index, func(change *message.Change) error {
			if index == len(r.chain)-1 && change.Version > r.chain[index-1].To && target.precedes(change.Version, change.Time) {
				return errStopped
			}
			return visit(index, change)
		})
		if err != nil && !errors.Is(err, errStopped) {
			return err
		}
	}
	return nil
}

func (r *replay) loadChanges(ctx context.Context, target position) error {
	r.liveSpans = []keys.Span{keys.RelativeSpan}
	return r.visitChain(ctx, target, func(_ int, change *message.Change) error {
		r.drops = append(r.drops, change.Drops...)
		return message.VisitWritesAndDeltas(change.Writes, func(key, value []byte, isDelta bool) error {
			if isDelta {
				return r.writes.Add(key, value, deltaTag)
			}
			return r.writes.Add(key, value, recordstore.Tag{})
		})
	})
}

// applyDrops removes r.drops from r.liveSpans. An unused span is never used again, so it does not matter when it was dropped.
func (r *replay) applyDrops() (err error) {
	if filter := r.store.FilterDrops; filter != nil {
		r.drops, err = filter(r.catalogPairs, r.drops)
	}
	r.liveSpans, r.drops, r.catalogPairs = keys.ListRemainingSpans(r.drops), nil, nil
	return err
}

// mergeImage emits the base image with the last write of each key.
func (r *replay) mergeImage(ctx context.Context) error {
	// written holds the next keys of r.writes, and remaining the keys beyond those.
	var written []keyWrites
	remaining := keys.RelativeSpan
	// emitWrites emits the writes up to key, and reports whether key has one.
	emitWrites := func(key, imageValue []byte) (isWritten bool, err error) {
		for err == nil && !isWritten {
			if len(written) == 0 && !remaining.IsEmpty() {
				written, err = r.readWrites(&remaining)
				continue
			} else if len(written) == 0 || bytes.Compare(written[0].key, key) > 0 {
				break
			}
			if isWritten = bytes.Equal(written[0].key, key); isWritten && !written[0].hasValue {
				written[0].value = imageValue
			}
			err, written = r.emitKeyWrites(&written[0]), written[1:]
		}
		return isWritten, err
	}
	err := r.visitExtent(ctx, 0, func(part *message.Change) error {
		return message.VisitWrites(part.Writes, func(key, value []byte) error {
			if isWritten, err := emitWrites(key, value); isWritten || err != nil {
				return err
			}
			return r.emitPair(key, value)
		})
	})
	if err == nil {
		_, err = emitWrites(keys.RelativeSpan.End, nil)
	}
	return err
}

// readWrites returns the writes of the first keys in span, and removes those keys from span.
func (r *replay) readWrites(span *keys.Span) (written []keyWrites, err error) {
	size, next := 0, span.End
	err = r.writes.Iterate(*span, false, func(record recordstore.Record) (bool, error) {
		if key := record.GetKey(); len(written) == 0 || !bytes.Equal(written[len(written)-1].key, key) {
			if size >= 4*replayBatchSize {
				next = key
				return false, nil
			}
			written = append(written, keyWrites{key: key})
		}
		if last := &written[len(written)-1]; record.GetTag() == deltaTag {
			last.deltas = append(last.deltas, record.GetValue())
		} else {
			*last = keyWrites{key: record.GetKey(), value: record.GetValue(), hasValue: true}
		}
		size += len(record.GetKey()) + len(record.GetValue())
		return true, nil
	})
	span.Start = next
	return written, err
}

func (r *replay) emitKeyWrites(written *keyWrites) error {
	if value, isValid := delta.ApplyChecked(written.value, written.deltas); isValid {
		return r.emitPair(written.key, value)
	}
	// An image omits the keys of a span that its changes drop.
	if isLive, err := r.advanceToKey(written.key); err != nil || !isLive {
		return err
	}
	return fmt.Errorf("%w: the backup lacks the value that the changes of the key %x update", codec.ErrMalformed, written.key)
}

// advanceToKey reports whether no change has dropped key. The keys of its calls ascend.
func (r *replay) advanceToKey(key []byte) (isLive bool, err error) {
	if len(r.drops) > 0 && !keys.CatalogSpan.Contains(key) {
		err = r.applyDrops()
	}
	for len(r.liveSpans) > 0 && bytes.Compare(r.liveSpans[0].End, key) <= 0 {
		r.liveSpans = r.liveSpans[1:]
	}
	return len(r.liveSpans) > 0 && bytes.Compare(key, r.liveSpans[0].Start) >= 0, err
}

// emitPair omits a deleted or dropped key.
func (r *replay) emitPair(key, value []byte) error {
	if len(value) == 0 {
		return nil
	} else if isLive, err := r.advanceToKey(key); err != nil || !isLive {
		return err
	} else if len(r.drops) > 0 {
		r.catalogPairs = append(r.catalogPairs, kv.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
	r.batch = append(r.batch, kv.Pair{Key: key, Value: value})
	if r.batchSize += len(key) + len(value); r.batchSize < replayBatchSize {
		return nil
	}
	batch := r.batch
	r.batch, r.batchSize = make([]kv.Pair, 0, len(batch)+len(batch)/8), 0
	if !r.yield(batch, nil) {
		return errStopped
	}
	return nil
}
