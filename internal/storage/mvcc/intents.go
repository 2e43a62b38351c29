package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Intents is an immutable directory of one database's chunks in one range. It has an element for each commit.
type Intents []commitChunks

// commitChunks is sorted, disjoint and not empty.
type commitChunks []*Chunk

// LoadIntents reads the directory of the chunks in a span of cluster keys.
func LoadIntents(engine *pebble.DB, clusterSpan keys.Span) (intents Intents, err error) {
	chunks, err := listChunks(engine, clusterSpan)
	if err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		if index := intents.findCommit(chunk.ID); index >= 0 {
			intents[index] = append(intents[index], chunk)
		} else {
			intents = append(intents, commitChunks{chunk})
		}
	}
	return intents, nil
}

func (i Intents) findCommit(id message.CommitID) int {
	return slices.IndexFunc(i, func(chunks commitChunks) bool { return chunks[0].ID == id })
}

// search returns the index of the first chunk that ends at or after key.
func (c commitChunks) search(key []byte) int {
	return sort.Search(len(c), func(index int) bool { return bytes.Compare(c[index].lastKey, key) >= 0 })
}

// listOverlapping returns the chunks whose key interval overlaps span.
func (c commitChunks) listOverlapping(span keys.Span) []*Chunk {
	c = c[c.search(span.Start):]
	return c[:sort.Search(len(c), func(index int) bool { return !c[index].overlaps(span) })]
}

// ListChunks returns the chunks of a commit whose key interval overlaps span.
func (i Intents) ListChunks(id message.CommitID, span keys.Span) []*Chunk {
	if index := i.findCommit(id); index >= 0 {
		return i[index].listOverlapping(span)
	}
	return nil
}

// Add returns the directory with added, which replaces an earlier delivery of itself. It reports false if added overlaps
// any other chunk of its commit.
func (i Intents) Add(added *Chunk) (Intents, bool) {
	index := i.findCommit(added.ID)
	if index < 0 {
		return append(slices.Clip(i), commitChunks{added}), true
	}
	chunks := i[index]
	start := chunks.search(added.firstKey)
	end := start
	if start < len(chunks) && bytes.Compare(chunks[start].firstKey, added.lastKey) <= 0 {
		if !bytes.Equal(chunks[start].firstKey, added.firstKey) || !bytes.Equal(chunks[start].lastKey, added.lastKey) {
			return nil, false
		}
		end++
	}
	i = slices.Clone(i)
	i[index] = slices.Concat(chunks[:start], commitChunks{added}, chunks[end:])
	return i, true
}

// Remove returns the directory without removed, unless a later delivery has replaced that.
func (i Intents) Remove(removed *Chunk) Intents {
	index := i.findCommit(removed.ID)
	if index < 0 {
		return i
	}
	chunks := i[index]
	position := chunks.search(removed.firstKey)
	switch {
	case position == len(chunks) || chunks[position] != removed:
		return i
	case len(chunks) == 1:
		return slices.Concat(i[:index], i[index+1:])
	}
	i = slices.Clone(i)
	i[index] = slices.Concat(chunks[:position], chunks[position+1:])
	return i
}

// IntentError means that an intent in Span must be resolved or ignored first.
type IntentError struct {
	ID   message.CommitID
	Span keys.Span
}

func (*IntentError) Error() string { return "key holds an intent of another transaction" }

// CheckIntents fails if span holds an intent that is not ignored. It must precede the reading of span.
//
// A chunk leaves the directory after the engine shows its values. So the first call fixes the directory, before any
// iterator opens. A commit that adds a chunk afterwards takes its version after the request's snapshot.
func (r *Reader) CheckIntents(span keys.Span) error {
	return r.checkOtherIntents(span, message.CommitID{})
}

func (r *Reader) checkOtherIntents(span keys.Span, excludedID message.CommitID) error {
	if !r.hasIntents {
		r.intents, r.hasIntents = r.changes.GetIntents(), true
	}
	for _, chunks := range r.intents {
		if chunks[0].ID == excludedID || slices.Contains(r.IgnoredIntents, chunks[0].ID) {
			continue
		}
		for _, chunk := range chunks.listOverlapping(span) {
			if hasIntent, err := r.hasIntentIn(chunk, span); err != nil {
				return err
			} else if hasIntent {
				return &IntentError{ID: chunk.ID, Span: span}
			}
		}
	}
	return nil
}

// hasIntentIn may wrongly report true for a chunk that has just been resolved, or under AssumesIntents.
func (r *Reader) hasIntentIn(chunk *Chunk, span keys.Span) (bool, error) {
	if !bytes.Equal(chunk.dataPrefix, r.dataPrefix) {
		return false, nil
	} else if span.Contains(chunk.firstKey) || (r.AssumesIntents && !chunk.isInline) {
		return true, nil
	}
	intents, err := r.loadIntents(chunk)
	if intents == nil {
		return true, err
	}
	index := message.SearchMutations(intents, span.Start)
	return index < len(intents) && (bytes.Equal(intents[index].Key, span.Start) || span.Contains(intents[index].Key)), err
}

// loadIntents keeps the last large chunk of each commit, because a request's keys are mostly sorted.
func (r *Reader) loadIntents(chunk *Chunk) ([]message.Mutation, error) {
	if intents := chunk.intents.Load(); intents != nil {
		return *intents, nil
	}
	index := slices.IndexFunc(r.loadedChunks, func(loaded loadedChunk) bool { return loaded.chunk.ID == chunk.ID })
	if index < 0 {
		index, r.loadedChunks = len(r.loadedChunks), append(r.loadedChunks, loadedChunk{})
	} else if r.loadedChunks[index].chunk == chunk {
		return r.loadedChunks[index].intents, nil
	}
	intents, err := chunk.loadIntents(r.history.engine)
	r.Cost += admission.SeekCost + admission.ScannedRowCost*admission.Cost(len(intents))/4
	r.loadedChunks[index] = loadedChunk{chunk: chunk, intents: intents}
	return intents, err
}

type loadedChunk struct {
	chunk   *Chunk
	intents []message.Mutation
}

// ReadChunk returns the intents of a chunk that is not being resolved.
func (r *Reader) ReadChunk(chunk *Chunk) ([]message.Mutation, error) {
	intents, err := chunk.loadIntents(r.history.engine)
	if intents == nil || err != nil {
		return nil, errors.Join(newMissingChunkError(chunk), err)
	}
	return intents, nil
}
