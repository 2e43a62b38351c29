package concurrency

import (
	"bytes"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// maxChunkKeyCount bounds the keys that one request measures or reclaims.
	maxChunkKeyCount = 16384
	// maxChunkCost bounds the reading of large values.
	maxChunkCost = admission.Cost(10 * time.Millisecond)
	// seekKeyCount is what the start of a span counts toward maxChunkKeyCount.
	seekKeyCount = 16
	// maxPointDeletionCount is the most keys of a span that are deleted one by one. Many small range tombstones would slow
	// every iterator of the node.
	maxPointDeletionCount = 512
)

// measuredKey is a key with the length of its value.
type measuredKey struct {
	key       []byte
	valueSize int
}

// visitChunk measures spans from their start, until they leave the range or the chunk is full, and reports the progress
// in the details. It calls visit with each measured part and its first keys, of which more than maxPointDeletionCount
// mean that there may be further ones.
func (a *attempt) visitChunk(spans []keys.Span, visit func(part keys.Span, firstKeys []measuredKey)) error {
	if !a.bounds.Contains(spans[0].Start) {
		return message.StatusWrongRange
	}
	details, keyCount := a.getDetails(), 0
	for _, span := range spans {
		if keyCount += seekKeyCount; !a.bounds.Contains(span.Start) || keyCount > maxChunkKeyCount {
			break
		}
		part := span.Widen().Intersect(a.bounds)
		if err := a.reader.CheckIntents(part); err != nil {
			return err
		}
		var firstKeys []measuredKey
		err := a.reader.Iterate(part, false, func(key []byte, record *mvcc.Record) (bool, error) {
			details.Size += mvcc.GetSize(key, record.Value)
			if visit != nil && len(firstKeys) <= maxPointDeletionCount {
				firstKeys = append(firstKeys, measuredKey{key: bytes.Clone(key), valueSize: len(record.Value)})
			}
			keyCount++
			if a.reader.Cost > maxChunkCost {
				keyCount = maxChunkKeyCount
			}
			if keyCount >= maxChunkKeyCount {
				part = part.Intersect(keys.Span{Start: part.Start, End: keys.MakePrefixEnd(key)})
			}
			return keyCount < maxChunkKeyCount, nil
		})
		if err != nil {
			return err
		} else if len(firstKeys) > 0 {
			visit(part, firstKeys)
		}
		if !span.IsPoint() && bytes.Compare(part.End, span.End) < 0 {
			details.Span = keys.Span{Start: bytes.Clone(part.End), End: span.End}
			break
		}
		details.Count++
	}
	return nil
}

func (a *attempt) measure(measure *message.Measure) error { return a.visitChunk(measure.Spans, nil) }

// reclaim deletes the first chunk of dropped spans, without history.
func (a *attempt) reclaim(reclaim *message.Reclaim) error {
	err := a.withLock(func() error {
		for _, other := range slices.Backward(a.view.proposals) {
			if other.isReclaim || other.firstLoadedKey != nil && bytes.HasPrefix(other.firstLoadedKey[keys.SpaceLength:], a.dataPrefix) {
				return a.waitLocked(&other.waiters, message.WaitTimeout)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = a.visitChunk(reclaim.Spans, func(part keys.Span, firstKeys []measuredKey) {
		if len(firstKeys) > maxPointDeletionCount {
			a.writer.DeleteSpan(part)
			return
		}
		for _, measured := range firstKeys {
			a.writer.DeleteRecord(measured.key, measured.valueSize)
		}
	})
	if err != nil || a.getDetails().Size == 0 {
		return err
	}
	return a.propose(&proposal{isReclaim: true, sizeDelta: -a.getDetails().Size}, 0, func(kv.Version) {
		// Older snapshots now fail instead of missing rows.
		switch watermarks, header := &a.view.leader.watermarks, a.view.header; {
		case a.view.isHome && (header == nil || header.Incarnation != a.request.Incarnation):
			// Home refuses a deleted, replaced or staged incarnation by its header.
		case a.view.isHome:
			// A dropped span has outlasted the retention, so the neighbors lose no history that they are owed.
			watermarks.RaiseThreshold(reclaim.DroppedAt)
		default:
			// A merge can pass the threshold on to other databases.
			watermarks.RaiseIncarnationThreshold(a.dataPrefix, reclaim.DroppedAt)
		}
	})
}

// iterateTasks visits the stored tasks of the database's current incarnation.
func (a *attempt) iterateTasks(visit func(task *message.Task)) error {
	return mvcc.IterateSpace(a.server.config.Engine, keys.TaskSpace, makeHomeRecordSpan(a.tenant.prefix), func(_, value []byte) (bool, error) {
		a.reader.Cost += admission.ScannedRowCost
		task, err := message.DecodeTask(bytes.Clone(value))
		if err == nil && task.Incarnation == a.header.Incarnation {
			visit(&task)
		}
		return true, err
	})
}
