package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxInlineChunkSize is the largest encoded chunk that is stored in its descriptor, and kept in a leader's memory.
const maxInlineChunkSize = 4 << 10

// Chunk holds sorted intents of one two-phase commit: its provisional writes, which also lock their keys. It is stored
// as one value, so preparing it costs bytes and not keys. Its descriptor is in keys.IntentSpace, and the intents of a
// large chunk are under the same cluster key in keys.ChunkSpace.
//
// An intent's Condition is ConditionAbsent if its key has no committed value.
type Chunk struct {
	ID message.CommitID
	// IsResolving is set once the chunk's removal is proposed. The database's latch guards it.
	IsResolving bool

	dataPrefix, firstKey, lastKey []byte
	isInline                      bool
	// committedAt is the commit's version once the leader has learned it, and otherwise zero.
	committedAt atomic.Uint64
	// intents is nil if they are only in the engine.
	intents atomic.Pointer[[]message.Mutation]
}

func (c *Chunk) overlaps(span keys.Span) bool {
	if span.IsPoint() {
		return bytes.Compare(c.firstKey, span.Start) <= 0 && bytes.Compare(span.Start, c.lastKey) <= 0
	}
	return bytes.Compare(c.firstKey, span.End) < 0 && bytes.Compare(span.Start, c.lastKey) <= 0
}

func (c *Chunk) makeKeySuffix() []byte {
	return message.AppendCommitID(slices.Clip(c.firstKey), c.ID)
}

// IsInline reports whether the chunk is small.
func (c *Chunk) IsInline() bool { return c.isInline }

// MarkStored releases the memory of a large chunk, once the engine holds it.
func (c *Chunk) MarkStored() {
	if !c.isInline {
		c.intents.Store(nil)
	}
}

// loadIntents returns nil if the engine no longer holds the chunk.
func (c *Chunk) loadIntents(engine *pebble.DB) ([]message.Mutation, error) {
	if intents := c.intents.Load(); intents != nil {
		return *intents, nil
	}
	encoded, err := GetCopy(engine, append(keys.ChunkSpace.AppendKey(nil, c.dataPrefix), c.makeKeySuffix()...))
	if encoded == nil {
		return nil, err
	}
	decoder := codec.NewDecoder(encoded)
	intents := message.ReadMutations(&decoder)
	return intents, decoder.Err()
}

// SetChunk stores intents, which are sorted, not empty and stay unchanged.
func (w *Writer) SetChunk(id message.CommitID, intents []message.Mutation) *Chunk {
	chunk := &Chunk{
		ID: id, dataPrefix: bytes.Clone(w.dataPrefix),
		firstKey: bytes.Clone(intents[0].Key), lastKey: bytes.Clone(intents[len(intents)-1].Key),
	}
	chunk.intents.Store(&intents)
	suffix := chunk.makeKeySuffix()
	w.value = codec.AppendBytes(w.value[:0], chunk.lastKey)
	descriptorSize := len(w.value)
	w.value = message.AppendMutations(w.value, intents)
	if chunk.isInline = len(w.value)-descriptorSize <= maxInlineChunkSize; !chunk.isInline {
		w.Set(keys.ChunkSpace, w.dataPrefix, suffix, w.value[descriptorSize:])
		w.value = w.value[:descriptorSize]
	}
	w.Set(keys.IntentSpace, w.dataPrefix, suffix, w.value)
	return chunk
}

// DeleteChunk removes a stored chunk.
func (w *Writer) DeleteChunk(chunk *Chunk) {
	suffix := chunk.makeKeySuffix()
	w.Set(keys.IntentSpace, chunk.dataPrefix, suffix, nil)
	if !chunk.isInline {
		w.Set(keys.ChunkSpace, chunk.dataPrefix, suffix, nil)
	}
}

// decodeChunk decodes an entry of keys.IntentSpace, which the chunk then aliases.
func decodeChunk(clusterKey, descriptor []byte) (*Chunk, error) {
	keyStart, keyEnd := len(keys.GetDatabasePrefix(clusterKey))+keys.IncarnationLength, len(clusterKey)-message.CommitIDLength
	if keyEnd <= keyStart {
		return nil, fmt.Errorf("chunk key %x: %w", clusterKey, codec.ErrMalformed)
	}
	idDecoder, decoder := codec.NewDecoder(clusterKey[keyEnd:]), codec.NewDecoder(descriptor)
	chunk := &Chunk{
		ID: message.ReadCommitID(&idDecoder), dataPrefix: clusterKey[:keyStart], firstKey: clusterKey[keyStart:keyEnd],
		lastKey: decoder.ReadBytes(),
	}
	if chunk.isInline = decoder.HasMore(); chunk.isInline {
		chunk.intents.Store(new(message.ReadMutations(&decoder)))
	}
	return chunk, decoder.Err()
}

// listChunks returns the stored chunks that start in a span of cluster keys, in key order.
func listChunks(engine *pebble.DB, clusterSpan keys.Span) (chunks []*Chunk, err error) {
	err = IterateSpace(engine, keys.IntentSpace, clusterSpan, func(clusterKey, descriptor []byte) (bool, error) {
		chunk, err := decodeChunk(bytes.Clone(clusterKey), bytes.Clone(descriptor))
		chunks = append(chunks, chunk)
		return true, err
	})
	return chunks, err
}

// SplitChunks adds to batch the writes that divide each chunk with intents on both sides of a new range boundary. The
// boundary is leftSpan.End.
func SplitChunks(engine *pebble.DB, leftSpan keys.Span, batch *pebble.Batch) error {
	if !keys.IsInsideDatabase(leftSpan.End) {
		return nil
	}
	chunks, err := listChunks(engine, leftSpan.Intersect(keys.MakePrefixSpan(keys.GetDatabasePrefix(leftSpan.End))))
	if err != nil {
		return err
	}
	var writer Writer
	for _, chunk := range chunks {
		boundary := keys.MakeRelativeSpan(leftSpan, chunk.dataPrefix).End
		if bytes.Compare(chunk.lastKey, boundary) < 0 {
			continue
		}
		intents, err := chunk.loadIntents(engine)
		if intents == nil || err != nil {
			return errors.Join(newMissingChunkError(chunk), err)
		}
		leftCount := message.SearchMutations(intents, boundary)
		writer.dataPrefix = chunk.dataPrefix
		writer.DeleteChunk(chunk)
		writer.SetChunk(chunk.ID, intents[:leftCount])
		writer.SetChunk(chunk.ID, intents[leftCount:])
	}
	return batch.Apply(&writer.batch, nil)
}

func newMissingChunkError(chunk *Chunk) error {
	return fmt.Errorf("cannot read the chunk of commit %x at key %x", chunk.ID, chunk.firstKey)
}
