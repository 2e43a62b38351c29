package mvcc

import (
	"bytes"
	"errors"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A scan need not wait for the resolution of a commit whose version is known. An intent locks its key, and the directory is
// read after the snapshot is taken, so at every snapshot from that version on the intent is the key's value.

// MarkCommitted records the version of the decided commit of chunk.
func (i Intents) MarkCommitted(chunk *Chunk, version kv.Version) {
	if chunk.committedAt.Load() == 0 {
		for _, other := range i.findCommit(chunk.ID).chunks {
			other.committedAt.Store(uint64(version))
		}
	}
}

// selectCommittedChunks handles the failure of CheckIntents for a scan. If all intents in the span belong to one commit
// with a known version, it sets s.chunks and reports true.
func (s *scanner) selectCommittedChunks(failure error) bool {
	blocker, isBlocked := errors.AsType[*IntentError](failure)
	if !isBlocked || !s.options.MergesChunks || s.read.AwaitsAllIntents {
		return false
	}
	chunks := s.intents.ListChunks(blocker.ID, blocker.Span)
	version := kv.Version(chunks[0].committedAt.Load())
	if version == 0 || s.checkOtherIntents(blocker.Span, blocker.ID) != nil {
		return false
	}
	if version <= s.options.Snapshot {
		s.chunks = chunks
	}
	return true
}

// scanWithChunks scans span. It merges s.chunks into the part that they cover.
func (s *scanner) scanWithChunks(span keys.Span) error {
	if len(s.chunks) == 0 {
		return s.scan(span)
	}
	// takePart removes the keys that the scan passes before boundary from span, and returns them.
	takePart := func(boundary []byte) (part keys.Span) {
		below, above := span.Intersect(keys.Span{Start: span.Start, End: boundary}), span.Intersect(keys.Span{Start: boundary, End: span.End})
		if s.read.Reverse {
			below, above = above, below
		}
		span = above
		return below
	}
	for index, chunk := range s.chunks {
		if s.read.Reverse {
			chunk = s.chunks[len(s.chunks)-1-index]
		}
		nearBoundary, farBoundary := chunk.firstKey, keys.MakePrefixEnd(chunk.lastKey)
		if s.read.Reverse {
			nearBoundary, farBoundary = farBoundary, nearBoundary
		}
		if index == 0 {
			if err := s.scan(takePart(nearBoundary)); err != nil || s.resume != nil {
				return err
			}
		}
		if err := s.scanChunk(chunk, takePart(farBoundary)); err != nil || s.resume != nil {
			return err
		}
	}
	return s.scan(span)
}

// scanChunk merges the intents of chunk in span with the engine's records.
func (s *scanner) scanChunk(chunk *Chunk, span keys.Span) error {
	intents, err := s.loadIntents(chunk)
	if err != nil {
		return err
	} else if len(intents) == 0 || !bytes.Equal(intents[len(intents)-1].Key, chunk.lastKey) {
		// A resolution has removed the chunk, or a split has divided it.
		return &IntentError{ID: chunk.ID, Span: span}
	}
	intents = intents[message.SearchMutations(intents, span.Start):message.SearchMutations(intents, span.End)]
	// addIntents adds the intents up to lastKey, or all if that is nil, and reports whether one has lastKey.
	addIntents := func(lastKey []byte) (isReplaced bool, err error) {
		for len(intents) > 0 && s.resume == nil && !isReplaced && err == nil {
			next, rest := &intents[0], intents[1:]
			if s.read.Reverse {
				next, rest = &intents[len(intents)-1], intents[:len(intents)-1]
			}
			if lastKey != nil && s.read.CompareKeys(next.Key, lastKey) > 0 {
				break
			}
			s.Cost += admission.CachedRowCost + admission.ReadByteCost*admission.Cost(len(next.Value))
			intents, isReplaced, err = rest, bytes.Equal(next.Key, lastKey), s.addRowAndCheckLimits(next.Key, next.Value)
		}
		return isReplaced, err
	}
	lookup := s.makeHistoryLookup(s.options.Snapshot, s.read.Reverse)
	defer lookup.closeCursors()
	err = s.Iterate(span, s.read.Reverse, func(key []byte, record *Record) (bool, error) {
		isReplaced, err := addIntents(key)
		if err == nil && !isReplaced && s.resume == nil {
			err = s.addRecord(key, record, &lookup)
		}
		return s.resume == nil, err
	})
	if err == nil {
		_, err = addIntents(nil)
	}
	return err
}
