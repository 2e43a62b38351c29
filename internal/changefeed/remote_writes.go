package changefeed

import (
	"bytes"
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// visitChunks passes the writes of each chunk to visit, in order. It reads several at once, unless they hold huge rows.
func visitChunks(ctx context.Context, log kvclient.ChangeLog, incarnation kv.Version, chunks []kvclient.VersionedPair, visit func(writes []byte) error) error {
	const maxBatchCount, maxBatchSize = 12, 4 << 20
	for count := 1; len(chunks) > 0; {
		batch, err := log.ReadChunks(ctx, incarnation, chunks[:min(count, len(chunks))])
		if err != nil {
			return err
		}
		chunks, count = chunks[len(batch):], min(2*count, maxBatchCount)
		for _, writes := range batch {
			count = min(count, 1+maxBatchSize/(1+len(writes)))
			if err := visit(writes); err != nil {
				return err
			}
		}
	}
	return nil
}

// remoteWrites holds the writes of a page that are not in the home range's log.
//
// A nextval outside the home range has no order with the commits. So each state of the page gets a sequence's last value
// before the next setval, which is beyond every value that its commits have used.
type remoteWrites struct {
	chunks map[kv.Version][]kvclient.VersionedPair
	// sequences holds those values by key for the change that is being written, and sequenceWrites by their first version.
	sequences      map[string][]byte
	sequenceWrites map[kv.Version][]byte
}

func (r *remoteWrites) load(ctx context.Context, log kvclient.ChangeLog, first *message.Change, lastVersion kv.Version, hasChunks, hasSequences bool) error {
	var chunks, sequences []kvclient.VersionedPair
	var drops []keys.Span
	_, err := log.FinishCommits(ctx, first.Incarnation, lastVersion)
	if err == nil && hasChunks {
		chunks, err = log.ListChunks(ctx, first.Incarnation, first.Version, lastVersion)
	}
	if err == nil && hasSequences {
		if drops, err = log.FinishCommits(ctx, first.Incarnation, first.Version); err == nil {
			sequences, err = log.ListSequences(ctx, first.Incarnation, first.Version)
		}
	}
	*r = remoteWrites{chunks: map[kv.Version][]kvclient.VersionedPair{}, sequences: map[string][]byte{}, sequenceWrites: map[kv.Version][]byte{}}
	for _, chunk := range chunks {
		r.chunks[chunk.Version] = append(r.chunks[chunk.Version], chunk)
	}
	for _, sequence := range sequences {
		if !slices.ContainsFunc(drops, func(drop keys.Span) bool { return drop.Widen().Contains(sequence.Key) }) {
			version := max(sequence.Version, first.Version)
			r.sequenceWrites[version] = message.AppendWrite(r.sequenceWrites[version], sequence.Key, sequence.Value)
		}
	}
	return err
}

// takeSequenceWrites returns the values that start at version, and makes them current.
func (r *remoteWrites) takeSequenceWrites(version kv.Version) []byte {
	_ = message.VisitWrites(r.sequenceWrites[version], func(key, value []byte) error {
		r.sequences[string(key)] = value
		return nil
	})
	return r.sequenceWrites[version]
}

// replaceSequences appends the current value of each sequence that writes has.
func (r *remoteWrites) replaceSequences(writes []byte) []byte {
	if len(r.sequences) == 0 {
		return writes
	}
	extended := slices.Clip(writes)
	// Malformed writes stay as they are, and fail when they are read.
	_ = message.VisitWritesAndDeltas(writes, func(key, value []byte, _ bool) error {
		if current := r.sequences[string(key)]; current != nil && !bytes.Equal(current, value) {
			extended = message.AppendWrite(extended, key, current)
		}
		return nil
	})
	return extended
}
