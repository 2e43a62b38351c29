package backup

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/kvclient/recordstore"
)

const (
	// maxPreservedMemorySize is the size above which preservedRows moves to temporary files.
	maxPreservedMemorySize = 16 << 20
	// preservedReadCount is the number of keys that preservedRows reads at once.
	preservedReadCount = 64
)

var preservedTag = recordstore.Tag{Flags: 1}

// preservedRows lets a base image read ascending versions, and still have the state of the first. It holds that state's value of
// each key that has changed before the image has reached it. An empty value means that the key was absent.
type preservedRows struct {
	log         kvclient.ChangeLog
	incarnation kv.Version
	// remaining holds the keys that the image lacks. Unless values has one, it has its first value at version.
	remaining keys.Span
	version   kv.Version
	values    recordstore.Store
	// unreadKeys await readKeys.
	unreadKeys [][]byte
	// observePair, if set, gets each addition to values. That then also covers the keys before remaining, which another attempt needs.
	observePair func(kv.Pair) error
}

// newPreservedRows requires a later values.Clear.
func newPreservedRows(log kvclient.ChangeLog, incarnation kv.Version) *preservedRows {
	return &preservedRows{
		log: log, incarnation: incarnation, remaining: keys.RelativeSpan,
		values: recordstore.Store{Meter: admission.NewUnlimitedMeter(), MaxMemorySize: maxPreservedMemorySize},
	}
}

// addChange preserves what a change above p.version writes or drops. readKeys must follow the last one.
func (p *preservedRows) addChange(ctx context.Context, change *message.Change) error {
	span := p.remaining
	if p.observePair != nil {
		span = keys.RelativeSpan
	}
	for _, drop := range change.Drops {
		if err := p.addSpan(ctx, drop.Widen().Intersect(span)); err != nil {
			return err
		}
	}
	return message.VisitWritesAndDeltas(change.Writes, func(key, _ []byte, _ bool) error {
		if !span.Contains(key) {
			return nil
		} else if isPreserved, err := p.hasKey(key); isPreserved || err != nil {
			return err
		}
		if p.unreadKeys = append(p.unreadKeys, bytes.Clone(key)); len(p.unreadKeys) < preservedReadCount {
			return nil
		}
		return p.readKeys(ctx)
	})
}

func (p *preservedRows) addSpan(ctx context.Context, span keys.Span) error {
	if span.IsEmpty() {
		return nil
	}
	skipped, err := p.log.FinishCommits(ctx, p.incarnation, p.version)
	if err != nil {
		return err
	}
	for pairs, err := range p.log.ReadSpans(ctx, p.incarnation, p.version, span.Subtract(skipped)) {
		if err == nil {
			err = p.addPairs(pairs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *preservedRows) readKeys(ctx context.Context) error {
	if len(p.unreadKeys) == 0 {
		return nil
	}
	slices.SortFunc(p.unreadKeys, bytes.Compare)
	pairs, err := p.log.ReadKeys(ctx, p.incarnation, p.version, slices.CompactFunc(p.unreadKeys, bytes.Equal))
	if err != nil {
		return err
	}
	p.unreadKeys = nil
	return p.addPairs(pairs)
}

func (p *preservedRows) hasKey(key []byte) (bool, error) {
	found, err := p.values.Find(key, preservedTag.Flags, func(recordstore.Tag) bool { return true })
	return found != nil, err
}

// addPairs keeps the first value of each key.
func (p *preservedRows) addPairs(pairs []kv.Pair) error {
	for _, pair := range pairs {
		isPreserved, err := p.hasKey(pair.Key)
		if err == nil && !isPreserved {
			err = p.values.Add(pair.Key, pair.Value, preservedTag)
		}
		if err == nil && !isPreserved && p.observePair != nil {
			err = p.observePair(pair)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceInState returns state, which has the keys of p.remaining, with the preserved values.
func (p *preservedRows) replaceInState(state kv.State) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		unmerged := p.remaining
		for pairs, err := range state {
			if err != nil {
				yield(nil, err)
				return
			} else if len(pairs) == 0 {
				continue
			}
			page := keys.Span{Start: unmerged.Start, End: keys.MakeSuccessor(pairs[len(pairs)-1].Key)}
			unmerged.Start = page.End
			if !p.mergePage(page, pairs, yield) {
				return
			}
		}
		p.mergePage(unmerged, nil, yield)
	}
}

// mergePage yields pairs, which are all rows of span, with the preserved values. It reports whether yield accepts more.
func (p *preservedRows) mergePage(span keys.Span, pairs []kv.Pair, yield func([]kv.Pair, error) bool) bool {
	var merged []kv.Pair
	preservedSize, isAccepting := 0, true
	err := p.values.Iterate(span, false, func(record recordstore.Record) (bool, error) {
		index, isReplaced := slices.BinarySearchFunc(pairs, record.GetKey(), func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
		merged, pairs = append(merged, pairs[:index]...), pairs[index:]
		if isReplaced {
			pairs = pairs[1:]
		}
		if len(record.GetValue()) > 0 {
			merged = append(merged, kv.Pair{Key: bytes.Clone(record.GetKey()), Value: bytes.Clone(record.GetValue())})
			preservedSize += len(record.GetKey()) + len(record.GetValue())
		}
		if preservedSize >= replayBatchSize {
			isAccepting, merged, preservedSize = yield(merged, nil), nil, 0
		}
		return isAccepting, nil
	})
	return isAccepting && yield(append(merged, pairs...), err) && err == nil
}
