package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// historyLookup finds the replaced values of the keys of one iteration. It keeps an iterator per history space, so that a run of
// keys without history costs one seek. A scan must pass the rows that were inserted after its snapshot faster than writers add
// them, or it never ends.
//
// The iterators see the history as it is at their first use, so the records must come from an iterator that was opened before.
// The caller defers closeCursors.
type historyLookup struct {
	reader   *Reader
	snapshot kv.Version
	// bounds holds the history keys of every key that is looked up.
	bounds    keys.Span
	isReverse bool
	// cursors has an element per kind and epoch, oldest first. It is nil until the first lookup.
	cursors []historyCursor
}

type historyCursor struct {
	space    keys.Space
	iterator *pebble.Iterator
	// gap is a span without history keys.
	gap keys.Span
}

func (r *Reader) makeHistoryLookup(snapshot kv.Version, isReverse bool) historyLookup {
	return historyLookup{reader: r, snapshot: snapshot, bounds: keys.RelativeSpan, isReverse: isReverse}
}

// getFromHistory is historyLookup.getValue for a single key.
func (r *Reader) getFromHistory(key []byte, snapshot kv.Version) ([]byte, error) {
	lookup := historyLookup{reader: r, snapshot: snapshot, bounds: r.makeReplacedSpan(key, snapshot)}
	defer lookup.closeCursors()
	return lookup.getValue(key)
}

// makeReplacedSpan returns the history keys of the records of key that were replaced above snapshot.
func (r *Reader) makeReplacedSpan(key []byte, snapshot kv.Version) keys.Span {
	start := appendVersion(append(r.historySpanBuffer[:0], key...), snapshot+1)
	r.historySpanBuffer = appendVersion(append(start, key...), math.MaxUint64)
	return keys.Span{Start: r.historySpanBuffer[:len(start)], End: r.historySpanBuffer[len(start):]}
}

// getReplacedValue returns the value at the snapshot of a key whose latest record is above it.
func (l *historyLookup) getReplacedValue(key []byte, latest *Record) ([]byte, error) {
	if value, err := l.reader.rewindRecord(latest, l.snapshot); value != nil || err != nil {
		return value, err
	}
	return l.getValue(key)
}

// getValue returns the value at the snapshot of a key from the first record that moved to history above the snapshot. An insert
// replaces nothing and leaves no history.
func (l *historyLookup) getValue(key []byte) ([]byte, error) {
	const kindCount = 2
	r := l.reader
	if l.cursors == nil {
		epochs, err := r.listEpochs(l.snapshot)
		if err != nil {
			return nil, err
		}
		l.cursors = make([]historyCursor, 0, kindCount*len(epochs))
		for _, epoch := range epochs {
			for _, kind := range [kindCount]byte{keys.UpdateHistory, keys.DeleteHistory} {
				l.cursors = append(l.cursors, historyCursor{space: keys.MakeHistorySpace(kind, epoch)})
			}
		}
	}
	span := r.makeReplacedSpan(key, l.snapshot)
	var replaced Record
	for epochCursors := range slices.Chunk(l.cursors, kindCount) {
		for index := range epochCursors {
			cursor := &epochCursors[index]
			isFound, err := l.seekCursor(cursor, span)
			if isFound {
				value := cursor.iterator.Value()
				r.Cost += admission.ScannedRowCost + admission.ReadByteCost*admission.Cost(len(value))
				span.End, err = r.retain(r.getRelativeKey(cursor.iterator.Key())), replaced.decode(r.retain(value))
			}
			if err != nil {
				return nil, err
			}
		}
		if replaced.Exists() {
			break
		}
	}
	return r.rewindRecord(&replaced, l.snapshot)
}

// seekCursor reports whether span has a history key, and then leaves the cursor at the first.
func (l *historyLookup) seekCursor(cursor *historyCursor, span keys.Span) (isFound bool, err error) {
	r := l.reader
	switch {
	case cursor.iterator == nil:
		if cursor.iterator, err = r.openIterator(cursor.space, l.bounds); err != nil {
			return false, err
		}
	case cursor.gap.ContainsSpan(span):
		r.Cost += admission.CachedRowCost
		return false, nil
	default:
		r.Cost += admission.SeekCost / 2
	}
	iterator, end := cursor.iterator, l.bounds.End
	r.storedKey = r.appendStoredKey(r.storedKey[:0], cursor.space, span.Start)
	if iterator.SeekGE(r.storedKey) {
		end = r.getRelativeKey(iterator.Key())
	} else if err := iterator.Error(); err != nil {
		return false, err
	}
	cursor.gap = keys.Span{Start: append(cursor.gap.Start[:0], span.Start...), End: append(cursor.gap.End[:0], end...)}
	if isFound = bytes.Compare(end, span.End) < 0; isFound || !l.isReverse {
		return isFound, nil
	}
	r.Cost += admission.ScannedRowCost
	if iterator.SeekLT(r.storedKey) {
		cursor.gap.Start = append(append(cursor.gap.Start[:0], r.getRelativeKey(iterator.Key())...), 0)
	} else {
		cursor.gap.Start = append(cursor.gap.Start[:0], l.bounds.Start...)
	}
	return false, iterator.Error()
}

func (l *historyLookup) closeCursors() {
	for _, cursor := range l.cursors {
		if cursor.iterator != nil {
			// seekCursor has returned every error of the iterator.
			_ = cursor.iterator.Close()
		}
	}
}
