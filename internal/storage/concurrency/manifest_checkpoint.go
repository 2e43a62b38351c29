package concurrency

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// maxCheckpointPageLength is the number of stored keys after which a page of a checkpoint ends with its current database.
const maxCheckpointPageLength = 1024

// ListLedSpans returns the spans of the ranges that this node leads, in order.
func (s *Server) ListLedSpans() (spans []keys.Span) {
	for _, rangeLeader := range s.listLeaders() {
		spans = append(spans, rangeLeader.span)
	}
	return spans
}

// ReadCheckpointPage describes the live and the deleted databases from the start of span to end. It returns a nil end if this node does not
// lead that start. windowStart is that of the restore window, in Unix microseconds.
func (s *Server) ReadCheckpointPage(span keys.Span, windowStart int64) (records []message.ManifestRecord, end []byte, err error) {
	rangeLeader := s.findLeader(span.Start)
	if rangeLeader == nil {
		return nil, nil, nil
	}
	page := checkpointPage{span: span.Intersect(rangeLeader.span), windowStart: windowStart, minUnlistedTime: math.MinInt64}
	if listener := s.config.Backup; listener != nil {
		page.minUnlistedTime = listener.GetWallTime().Add(-message.MaxUnlistedCreationAge).UnixMicro()
	}
	isOpen := s.useEngine(func() {
		// One iterator shows all spaces at one moment.
		if page.iterator, err = s.config.Engine.NewIter(nil); err == nil {
			err = errors.Join(page.addRecords(keys.HeaderSpace, page.addDatabase), page.addRecords(keys.DeletedIDSpace, page.addDeletion), page.iterator.Close())
		}
	})
	// A replica that no longer leads may have been destroyed.
	if err != nil || !isOpen || rangeLeader.isStopped.Load() {
		return nil, nil, err
	}
	return slices.DeleteFunc(page.records, func(record message.ManifestRecord) bool { return !page.span.Contains(record.DatabasePrefix) }), page.span.End, nil
}

type checkpointPage struct {
	iterator    *pebble.Iterator
	span        keys.Span
	windowStart int64
	// minUnlistedTime is the time from which a pending creation is omitted.
	minUnlistedTime int64
	records         []message.ManifestRecord
	// keyCount is the number of keys that the current call of addRecords has read.
	keyCount int
}

// visitValues stops when visit returns false. The iterator's error is sticky only until the next seek, so it is returned here.
func (p *checkpointPage) visitValues(space keys.Space, span keys.Span, isReverse bool, visit func(value []byte) (bool, error)) error {
	bounds := space.MakeSpan(span)
	p.iterator.SetBounds(bounds.Start, bounds.End)
	start, step := p.iterator.First, p.iterator.Next
	if isReverse {
		start, step = p.iterator.Last, p.iterator.Prev
	}
	for isValid := start(); isValid; isValid = step() {
		p.keyCount++
		if hasMore, err := visit(p.iterator.Value()); !hasMore || err != nil {
			return err
		}
	}
	return p.iterator.Error()
}

// addRecords calls add with the first value of each database in space. It shortens p.span if that has too many.
func (p *checkpointPage) addRecords(space keys.Space, add func(prefix, firstValue []byte) error) error {
	p.keyCount = 0
	for remaining := p.span; !remaining.IsEmpty(); {
		if p.keyCount >= maxCheckpointPageLength {
			p.span.End = remaining.Start
			return nil
		}
		var prefix, firstValue []byte
		err := p.visitValues(space, remaining, false, func(value []byte) (bool, error) {
			prefix, firstValue = bytes.Clone(keys.GetDatabasePrefix(p.iterator.Key()[keys.SpaceLength:])), bytes.Clone(value)
			return false, nil
		})
		if prefix == nil || err != nil {
			return err
		} else if err := add(prefix, firstValue); err != nil {
			return err
		}
		remaining.Start = keys.MakePrefixEnd(prefix)
	}
	return nil
}

// addDeletion omits the unfinished deletions, which have no time, and which the uploader records.
func (p *checkpointPage) addDeletion(prefix, _ []byte) error {
	return p.visitValues(keys.DeletedIDSpace, makeHomeRecordSpan(prefix), false, func(value []byte) (bool, error) {
		decoder := codec.NewDecoder(value)
		id, _, deletionTime := kv.Version(decoder.ReadUint()), decoder.ReadUint(), decoder.ReadInt()
		if decoder.Err() == nil {
			p.records = append(p.records, message.ManifestRecord{DatabasePrefix: prefix, Kind: message.ManifestDeletion, DatabaseID: id, DeletionTime: deletionTime})
		}
		return true, nil
	})
}

func (p *checkpointPage) addDatabase(prefix, storedHeader []byte) error {
	header, err := decodeHeader(storedHeader)
	if err != nil {
		return err
	}
	var state message.BackupState
	err = p.visitValues(keys.UsageSpace, keys.Span{Start: prefix, End: keys.MakeSuccessor(prefix)}, false, func(value []byte) (_ bool, err error) {
		_, state, err = decodeUsage(value)
		return false, err
	})
	// Like any recent commit, a recent creation is not part of the backup before its upload.
	isCreationPending := state.StoreID == 0 && !state.HasGap && state.PendingVersion == header.GetCreationVersion()
	if isCreationPending && state.PendingTime >= p.minUnlistedTime || err != nil {
		return err
	}
	record := message.ManifestRecord{
		DatabasePrefix: prefix, Kind: message.ManifestCheckpoint, DatabaseID: header.GetCreationVersion(), Header: message.AppendHeader(nil, header),
		StoreID: state.StoreID, PendingVersion: state.PendingVersion, PendingTime: state.PendingTime,
	}
	if isCreationPending {
		record.Kind = message.ManifestUpload
	}
	versions := []kv.Version{math.MaxInt64}
	err = p.visitValues(keys.SnapshotSpace, makeHomeRecordSpan(prefix), false, func(value []byte) (bool, error) {
		snapshot, err := message.DecodeSnapshot(value)
		if snapshot.Version < state.Cursor {
			versions, record.SnapshotChanges = append(versions, snapshot.Version), message.AppendSnapshotChange(record.SnapshotChanges, snapshot, false)
		}
		return true, err
	})
	if err == nil && state.StoreID != 0 {
		record.Extents, err = p.selectExtents(slices.Concat(prefix, makeBackupSuffix(record.DatabaseID)), versions)
	}
	p.records = append(p.records, record)
	return err
}

// selectExtents returns, in order, the extents before the restore window, and the chain to each of versions with the extent that follows it.
func (p *checkpointPage) selectExtents(indexPrefix []byte, versions []kv.Version) (extents []message.Extent, _ error) {
	addExtents := func(span keys.Span, isReverse bool, isLast func(message.Extent) bool) error {
		return p.visitValues(keys.ExtentSpace, span, isReverse, func(value []byte) (bool, error) {
			decoder := codec.NewDecoder(value)
			extents = append(extents, message.ReadExtent(&decoder))
			return !isLast(extents[len(extents)-1]), decoder.Err()
		})
	}
	err := addExtents(keys.MakePrefixSpan(indexPrefix), false, func(extent message.Extent) bool { return extent.LastTime > p.windowStart })
	// The last chain has that of every version from its image on. Its extents are read once, however many snapshots share them.
	slices.Sort(versions)
	imageVersion := kv.Version(math.MaxUint64)
	for _, version := range slices.Backward(versions) {
		if version >= imageVersion {
			continue
		}
		imageVersion = 0
		span := keys.Span{Start: indexPrefix, End: codec.AppendFixedUint(slices.Clip(indexPrefix), uint64(version)+1)}
		err = errors.Join(err, addExtents(span, true, func(extent message.Extent) bool {
			isChainStart := extent.IsBase && extent.To <= version
			if isChainStart {
				imageVersion = extent.To
			}
			return isChainStart
		}))
	}
	slices.SortFunc(extents, func(left, right message.Extent) int {
		return cmp.Or(cmp.Compare(left.From, right.From), cmp.Compare(left.To, right.To))
	})
	return slices.Compact(extents), err
}
