package manifest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
)

// maxOpenSegmentCount bounds the footers in memory, unless more segments share one bit of the filter.
const maxOpenSegmentCount = 4096

// Slice holds all records of a span, in any order.
type Slice struct {
	Span    keys.Span
	Records []Record
	// Gaps is empty if the records are complete.
	Gaps []Gap
	// WindowStart is the latest Checkpoint.WindowStart of the segments that were read.
	WindowStart int64
}

func isDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, codec.ErrMalformed)
}

// segmentCursor follows a segment through the merges of a running writer.
type segmentCursor struct {
	openedSegment
	// loss is set once the segment has turned out to be missing or corrupt.
	loss *loss
	// isDeleted is set once its log has turned out to be deleted after its expiry.
	isDeleted bool
}

// isDeletedLog reports whether the registry accounts for a log without listed segments.
func isDeletedLog(ctx context.Context, bucket Bucket, log logID, listed []segment) (bool, error) {
	if len(listed) > 0 {
		return false, nil
	}
	registered, err := loadRegistry(ctx, bucket)
	return err == nil && log.expiryTime <= registered.deletionHorizon, err
}

// readSegment calls read after the footer is loaded, and again if the segment has been replaced. It turns damage into c.loss.
func (c *segmentCursor) readSegment(ctx context.Context, read func() error) (err error) {
	for c.loss == nil && !c.isDeleted {
		if c.LogFilter == nil {
			err = c.loadFooter(ctx)
		}
		if err == nil {
			err = read()
		}
		if !isDamage(err) {
			return err
		}
		listed, listError := listLog(ctx, c.bucket, c.log)
		if listError != nil {
			return listError
		} else if index := slices.IndexFunc(listed, func(other segment) bool { return other.containsSegment(&c.segment) && !c.containsSegment(&other) }); index >= 0 {
			c.openedSegment = openedSegment{segment: listed[index], bucket: c.bucket}
		} else if isDeleted, err := isDeletedLog(ctx, c.bucket, c.log, listed); err != nil {
			return err
		} else if isDeleted {
			// deleteLog has also deleted the empty replacement.
			c.openedSegment, c.isDeleted = openedSegment{}, true
		} else {
			description := fmt.Sprintf("the manifest segment %s%08x.* is missing or corrupt", c.log.makeSegmentPrefix(), c.lastSequence)
			c.loss = &loss{gapID: makeGapID(c.log, c.lastSequence), description: description, filter: c.filter}
		}
	}
	return nil
}

func (r *Reader) openSegments(ctx context.Context, segments []segment) ([]segmentCursor, error) {
	cursors := make([]segmentCursor, len(segments))
	return cursors, runConcurrently(ctx, len(segments), func(ctx context.Context, index int) error {
		cursors[index].segment, cursors[index].bucket = segments[index], r.bucket
		return cursors[index].readSegment(ctx, func() error { return nil })
	})
}

// LoadHashKey returns the writers' WriterConfig.HashKey, or nil if no segment is readable.
func (r *Reader) LoadHashKey(ctx context.Context) ([]byte, error) {
	for index := range r.segments {
		if cursors, err := r.openSegments(ctx, r.segments[index:index+1]); err != nil || cursors[0].HashKey != nil {
			return cursors[0].HashKey, err
		}
	}
	return nil, nil
}

// VisitSlices divides span, which is within those of OpenReader, into slices with about targetSize bytes of records. It visits them in key
// order, until visit fails. A slice has all records of its keys.
func (r *Reader) VisitSlices(ctx context.Context, span keys.Span, targetSize int, visit func(*Slice) error) error {
	if span = span.Intersect(keys.DatabasesSpan); span.IsEmpty() {
		return nil
	}
	segments := selectSegments(r.segments, makeFilter(span))
	if firstBit, lastBit := getBitInterval(span); len(segments) > maxOpenSegmentCount && firstBit < lastBit {
		middle := makeBitBoundary((firstBit + lastBit + 1) / 2)
		if err := r.VisitSlices(ctx, keys.Span{Start: span.Start, End: middle}, targetSize, visit); err != nil {
			return err
		}
		return r.VisitSlices(ctx, keys.Span{Start: middle, End: span.End}, targetSize, visit)
	}
	cursors, err := r.openSegments(ctx, segments)
	if err != nil {
		return err
	}
	for _, part := range divideSpan(span, cursors, max(1, targetSize/targetBlockSize)) {
		slice, err := r.readSlice(ctx, part, cursors)
		if err == nil {
			err = visit(slice)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// divideSpan returns parts in each of which about blockCount blocks start.
func divideSpan(span keys.Span, cursors []segmentCursor, blockCount int) (parts []keys.Span) {
	var firstKeys [][]byte
	for index := range cursors {
		for _, handle := range cursors[index].Blocks {
			if span.Contains(handle.FirstKey) {
				firstKeys = append(firstKeys, handle.FirstKey)
			}
		}
	}
	slices.SortFunc(firstKeys, bytes.Compare)
	for index := blockCount; index < len(firstKeys); index += blockCount {
		parts, span.Start = append(parts, keys.Span{Start: span.Start, End: firstKeys[index]}), firstKeys[index]
	}
	return slices.DeleteFunc(append(parts, span), keys.Span.IsEmpty)
}

func (r *Reader) readSlice(ctx context.Context, span keys.Span, cursors []segmentCursor) (*Slice, error) {
	records, filter := make([][]Record, len(cursors)), makeFilter(span)
	err := runConcurrently(ctx, len(cursors), func(ctx context.Context, index int) error {
		return cursors[index].readSegment(ctx, func() (err error) {
			if filter.overlapsFilter(cursors[index].filter) {
				records[index], err = cursors[index].readRecords(ctx, span)
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	slice, losses, checkpoints := &Slice{Span: span, Records: slices.Concat(records...)}, slices.Clone(r.losses), listCheckpoints(cursors)
	for index := range cursors {
		if lost := cursors[index].loss; lost != nil {
			losses = append(losses, *lost)
		}
	}
	for _, checkpoint := range checkpoints {
		slice.WindowStart = max(slice.WindowStart, checkpoint.WindowStart)
	}
	for _, lost := range losses {
		isRepair := func(checkpoint Checkpoint) bool { return slices.Contains(checkpoint.RepairedGapIDs, lost.gapID) }
		if spans := subtractCheckpoints(lost.filter.intersectSpan(span), checkpoints, isRepair); len(spans) > 0 {
			slice.Gaps = append(slice.Gaps, Gap{ID: lost.gapID, Description: lost.description, Spans: spans})
		}
	}
	for _, uncovered := range subtractCheckpoints([]keys.Span{span}, checkpoints, func(Checkpoint) bool { return true }) {
		description := fmt.Sprintf("the manifest has no checkpoint of the keys from %x to %x", uncovered.Start, uncovered.End)
		slice.Gaps = append(slice.Gaps, Gap{Description: description, Spans: []keys.Span{uncovered}})
	}
	return slice, nil
}

func listCheckpoints(cursors []segmentCursor) (checkpoints []Checkpoint) {
	for index := range cursors {
		checkpoints = append(checkpoints, cursors[index].Checkpoints...)
	}
	return checkpoints
}
