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

// intentShardCount limits what a change of the directory copies while thousands of commits are in progress.
const intentShardCount = 64

// Intents is an immutable directory of one database's chunks in one range. The zero value is empty.
type Intents struct {
	// shards is nil if commitCount is zero.
	shards      [][]commitIntents
	commitCount int
}

type commitIntents struct {
	id message.CommitID
	// filter has every key that chunks has had.
	filter keyFilter
	chunks commitChunks
}

// commitChunks is sorted and disjoint.
type commitChunks []*Chunk

// LoadIntents reads the directory of the chunks in a span of cluster keys.
func LoadIntents(engine *pebble.DB, clusterSpan keys.Span) (intents Intents, err error) {
	chunks, err := listChunks(engine, clusterSpan)
	if err != nil {
		return Intents{}, err
	}
	for _, chunk := range chunks {
		commit := intents.findCommit(chunk.ID)
		commit.chunks = append(commit.chunks, chunk)
		commit.filter.addChunk(chunk)
		intents = intents.replaceCommit(commit)
	}
	return intents, nil
}

// GetCommitCount returns the number of commits that have a chunk.
func (i Intents) GetCommitCount() int { return i.commitCount }

// getShardIndex uses the random half of id.
func getShardIndex(id message.CommitID) uint64 { return id[1] % intentShardCount }

// findCommit returns an element without chunks if the directory has none for id.
func (i Intents) findCommit(id message.CommitID) commitIntents {
	if i.commitCount > 0 {
		shard := i.shards[getShardIndex(id)]
		if index := slices.IndexFunc(shard, func(commit commitIntents) bool { return commit.id == id }); index >= 0 {
			return shard[index]
		}
	}
	return commitIntents{id: id}
}

// replaceCommit returns the directory with commit, or without it if it has no chunks.
func (i Intents) replaceCommit(commit commitIntents) Intents {
	shards := make([][]commitIntents, intentShardCount)
	copy(shards, i.shards)
	previous := shards[getShardIndex(commit.id)]
	shard := slices.DeleteFunc(append(make([]commitIntents, 0, len(previous)+1), previous...), func(other commitIntents) bool { return other.id == commit.id })
	if len(commit.chunks) > 0 {
		shard = append(shard, commit)
	}
	shards[getShardIndex(commit.id)] = shard
	if commitCount := i.commitCount + len(shard) - len(previous); commitCount > 0 {
		return Intents{shards: shards, commitCount: commitCount}
	}
	return Intents{}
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
	return i.findCommit(id).chunks.listOverlapping(span)
}

// Add returns the directory with added, which replaces an earlier delivery of itself. It reports false if added overlaps
// any other chunk of its commit.
func (i Intents) Add(added *Chunk) (Intents, bool) {
	commit := i.findCommit(added.ID)
	chunks := commit.chunks
	start := chunks.search(added.firstKey)
	end := start
	if start < len(chunks) && bytes.Compare(chunks[start].firstKey, added.lastKey) <= 0 {
		if !bytes.Equal(chunks[start].firstKey, added.firstKey) || !bytes.Equal(chunks[start].lastKey, added.lastKey) {
			return Intents{}, false
		}
		end++
	}
	commit.chunks = slices.Concat(chunks[:start], commitChunks{added}, chunks[end:])
	commit.filter.addChunk(added)
	return i.replaceCommit(commit), true
}

// Remove returns the directory without removed, unless a later delivery has replaced that.
func (i Intents) Remove(removed *Chunk) Intents {
	commit := i.findCommit(removed.ID)
	position := commit.chunks.search(removed.firstKey)
	if position == len(commit.chunks) || commit.chunks[position] != removed {
		return i
	}
	commit.chunks = slices.Concat(commit.chunks[:position], commit.chunks[position+1:])
	return i.replaceCommit(commit)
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
	var required keyFilter
	if span.IsPoint() && r.intents.commitCount > 0 {
		required.addKey(span.Start)
	}
	for _, shard := range r.intents.shards {
		for index := range shard {
			commit := &shard[index]
			if !commit.filter.mayContain(&required) || commit.id == excludedID || slices.Contains(r.IgnoredIntents, commit.id) {
				continue
			}
			if err := r.checkChunks(commit.chunks, span); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Reader) checkChunks(chunks commitChunks, span keys.Span) error {
	for _, chunk := range chunks.listOverlapping(span) {
		if hasIntent, err := r.hasIntentIn(chunk, span); err != nil {
			return err
		} else if hasIntent {
			return &IntentError{ID: chunk.ID, Span: span}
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
