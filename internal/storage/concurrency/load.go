package concurrency

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// maxHotDatabaseCount bounds RangeLoad.Hottest.
	maxHotDatabaseCount = 8
	// A short read is delayed if it has queued on this node for longer than maxReadQueueTime.
	maxReadQueueTime = 2 * time.Millisecond
)

// loadKind classifies a request for placement.
type loadKind uint8

const (
	loadShort loadKind = iota
	// loadDelayed is a short read that has queued. A write also queues behind its own database, so its delay says nothing about neighbors.
	loadDelayed
	loadBulk
)

// loadCounters hold a database's load since the last TakeLoad.
type loadCounters struct{ cost, bulkCost, delayedCount atomic.Int64 }

// classifyLoad precedes the evaluation, which may hand the operation over.
func (a *attempt) classifyLoad() loadKind {
	switch {
	case a.isLarge:
		return loadBulk
	case !a.hasTrait(isWrite) && a.firstAttemptAt-a.arrivedAt > maxReadQueueTime:
		return loadDelayed
	}
	return loadShort
}

// addLoad attributes cost to a database for placement.
func (l *leader) addLoad(loaded *view, cost admission.Cost, kind loadKind) {
	switch kind {
	case loadBulk:
		loaded.load.bulkCost.Add(int64(cost))
	case loadDelayed:
		loaded.load.delayedCount.Add(1)
	}
	if loaded.load.cost.Add(int64(cost)) == int64(cost) && cost > 0 {
		l.mutex.Lock()
		l.loadedViews = append(l.loadedViews, loaded)
		l.mutex.Unlock()
	}
}

// RangeLoad is the storage work in one range.
type RangeLoad struct {
	RangeID kv.RangeID
	// BulkCost is the part of Cost that large requests have caused.
	Cost, BulkCost admission.Cost
	// CommitCount is the number of one-phase commits, in which a forwarded statement counts as one.
	CommitCount int
	// DelayedCount is the number of short reads that have queued on this node.
	DelayedCount int
	// Hottest is ordered by descending cost.
	Hottest []DatabaseLoad
}

// DatabaseLoad is one database's part of a RangeLoad.
type DatabaseLoad struct {
	Prefix         []byte
	Cost, BulkCost admission.Cost
	DelayedCount   int
}

// TakeLoad returns the work since the last call in each led range that had any.
func (s *Server) TakeLoad() []RangeLoad {
	var loads []RangeLoad
	for _, rangeLeader := range s.listLeaders() {
		rangeLeader.mutex.Lock()
		views, commitCount := rangeLeader.loadedViews, rangeLeader.commitCount
		rangeLeader.loadedViews, rangeLeader.commitCount = nil, 0
		rangeLeader.mutex.Unlock()
		if len(views) == 0 {
			continue
		}
		load := RangeLoad{RangeID: rangeLeader.rangeID, CommitCount: commitCount}
		for _, loaded := range views {
			database := DatabaseLoad{
				Prefix: loaded.tenant.prefix, Cost: admission.Cost(loaded.load.cost.Swap(0)), DelayedCount: int(loaded.load.delayedCount.Swap(0)),
			}
			database.BulkCost = min(database.Cost, admission.Cost(loaded.load.bulkCost.Swap(0)))
			load.Cost, load.BulkCost = load.Cost+database.Cost, load.BulkCost+database.BulkCost
			load.DelayedCount += database.DelayedCount
			load.Hottest = append(load.Hottest, database)
		}
		slices.SortStableFunc(load.Hottest, func(left, right DatabaseLoad) int { return cmp.Compare(right.Cost, left.Cost) })
		load.Hottest = load.Hottest[:min(len(load.Hottest), maxHotDatabaseCount)]
		loads = append(loads, load)
	}
	return loads
}

// sizeSample is the size of the keys from one possible split key up to the next.
type sizeSample struct {
	key  []byte
	size int64
}

// sampleDatabases returns one sample per database whose header is in span.
func (s *Server) sampleDatabases(span keys.Span) (samples []sizeSample, err error) {
	err = mvcc.IterateSpace(s.config.Engine, keys.HeaderSpace, span, func(prefix, _ []byte) (bool, error) {
		samples = append(samples, sizeSample{key: bytes.Clone(prefix), size: headerSize})
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	index := 0
	err = mvcc.IterateSpace(s.config.Engine, keys.UsageSpace, span, func(prefix, value []byte) (bool, error) {
		for index < len(samples) && bytes.Compare(samples[index].key, prefix) < 0 {
			index++
		}
		usage, _, err := decodeUsage(value)
		if index < len(samples) && bytes.Equal(samples[index].key, prefix) {
			samples[index].size += usage.StorageBytes
		}
		return true, err
	})
	if err != nil {
		return nil, err
	}
	return s.addUnlistedIncarnations(samples, span)
}

// addUnlistedIncarnations adds the rows that are staged or await reclamation, which no usage record counts.
func (s *Server) addUnlistedIncarnations(samples []sizeSample, span keys.Span) ([]sizeSample, error) {
	err := mvcc.IterateSpace(s.config.Engine, keys.TaskSpace, span, func(clusterKey, value []byte) (bool, error) {
		task, err := message.DecodeTask(value)
		if err != nil || !task.IsWholeIncarnation() {
			return true, err
		}
		prefix := keys.GetDatabasePrefix(bytes.Clone(clusterKey))
		index, isFound := slices.BinarySearchFunc(samples, prefix, func(sample sizeSample, key []byte) int { return bytes.Compare(sample.key, key) })
		if !isFound {
			samples = slices.Insert(samples, index, sizeSample{key: prefix})
		}
		rows, err := s.sampleRows(span.Intersect(keys.MakePrefixSpan(keys.AppendIncarnation(prefix, uint64(task.Incarnation)))))
		samples[index].size += sumSizes(rows)
		return true, err
	})
	return samples, err
}

// joinStagedSamples removes the split keys between a header and its catalog, where a restore stages its rows. It reads the
// header after the rows, so no later header names an incarnation that follows a remaining key.
func (s *Server) joinStagedSamples(samples []sizeSample) ([]sizeSample, error) {
	for len(samples) > 1 {
		prefix := keys.GetDatabasePrefix(samples[1].key)
		stored, err := mvcc.GetCopy(s.config.Engine, keys.HeaderSpace.AppendKey(nil, prefix))
		if stored == nil {
			return samples, err
		}
		header, err := decodeHeader(stored)
		if err != nil || bytes.Compare(samples[1].key, keys.AppendIncarnation(prefix, uint64(header.Incarnation))) > 0 {
			return samples, err
		}
		samples[1] = sizeSample{key: samples[0].key, size: samples[0].size + samples[1].size}
		samples = samples[1:]
	}
	return samples, nil
}

// sampleRows reads the rows in span, and returns samples that are at most about 1% of the size read so far.
func (s *Server) sampleRows(span keys.Span) (samples []sizeSample, err error) {
	var totalSize int64
	err = mvcc.IterateSpace(s.config.Engine, keys.DataSpace, span, func(clusterKey, value []byte) (bool, error) {
		relativeKey := clusterKey[len(keys.GetDatabasePrefix(clusterKey))+keys.IncarnationLength:]
		isSplittable := relativeKey[0] >= keys.FirstUserIndexID
		if len(samples) == 0 || (isSplittable && samples[len(samples)-1].size > totalSize/100) {
			samples = append(samples, sizeSample{key: bytes.Clone(clusterKey)})
		}
		size, err := mvcc.GetStoredSize(relativeKey, value)
		samples[len(samples)-1].size += size
		totalSize += size
		return s.ctx.Err() == nil, err
	})
	return samples, err
}

func sumSizes(samples []sizeSample) (size int64) {
	for _, sample := range samples {
		size += sample.size
	}
	return size
}

// isPartial reports whether span holds only a part of a database.
func isPartial(span keys.Span) bool {
	return keys.IsInsideDatabase(span.Start) || keys.IsInsideDatabase(span.End)
}

// FindOnlyDatabase returns the prefix of the database whose home is in span, or nil unless there is exactly one.
func (s *Server) FindOnlyDatabase(span keys.Span) (prefix []byte, err error) {
	var samples []sizeSample
	s.useEngine(func() { samples, err = s.sampleDatabases(span) })
	if len(samples) != 1 {
		return nil, err
	}
	return samples[0].key, err
}

// ChooseSplit returns a key that halves a led range by size, and the size of the right side. The key lies between
// databases unless the range holds at most one. It is nil if there is none. ChooseSplit may read the whole range.
func (s *Server) ChooseSplit(rangeID kv.RangeID) (key []byte, rightSize int64, err error) {
	rangeLeader := s.findLeaderByID(rangeID)
	if rangeLeader == nil {
		return nil, 0, errNotLeader
	}
	var samples []sizeSample
	s.useEngine(func() {
		if samples, err = s.sampleDatabases(rangeLeader.span); err == nil && len(samples) < 2 {
			if samples, err = s.sampleRows(rangeLeader.span); err == nil {
				samples, err = s.joinStagedSamples(samples)
			}
		}
	})
	if err != nil || len(samples) < 2 {
		return nil, 0, err
	}
	totalSize := sumSizes(samples)
	index, leftSize := 1, samples[0].size
	for ; index < len(samples)-1 && leftSize+samples[index].size/2 < totalSize/2; index++ {
		leftSize += samples[index].size
	}
	return samples[index].key, totalSize - leftSize, nil
}

// MeasureRight returns the size of a led range's part from key on. Between whole databases it reads no row.
func (s *Server) MeasureRight(rangeID kv.RangeID, key []byte) (size int64, err error) {
	rangeLeader := s.findLeaderByID(rangeID)
	if rangeLeader == nil {
		return 0, errNotLeader
	}
	return s.MeasureSpan(keys.Span{Start: key, End: rangeLeader.span.End})
}

// MeasureSpan returns the size of a part of a local replica.
func (s *Server) MeasureSpan(span keys.Span) (size int64, err error) {
	sample := s.sampleDatabases
	if isPartial(span) {
		sample = s.sampleRows
	}
	var samples []sizeSample
	s.useEngine(func() { samples, err = sample(span) })
	return sumSizes(samples), err
}
