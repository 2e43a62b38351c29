package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// maxRestoredKeyCount bounds the deleted keys per epoch that one scan restores from history.
	maxRestoredKeyCount = 256
	// manyFollowedCount is the number of rows after which a request reads the rest through an iterator, past the cache.
	manyFollowedCount = 64
)

// ReadOptions applies to one Read.
type ReadOptions struct {
	Snapshot kv.Version
	// MaxCost stops a scan once Reader.Cost exceeds it, after at least one key.
	MaxCost admission.Cost
	// ShouldSkip, if set, omits rows by their key.
	ShouldSkip func(rowKey []byte) bool
}

// Read executes a point read or a scan.
func (r *Reader) Read(read kv.Read, options ReadOptions) (kv.Result, error) {
	start := len(r.pairs)
	if read.End == nil {
		value, err := r.Get(read.Start, options.Snapshot)
		if err == nil {
			err = r.addPair(&read, &options, read.Start, value)
		}
		return kv.Result{Pairs: r.pairs[start:]}, err
	}
	var resume []byte
	span := keys.Span{Start: read.Start, End: read.End}
	if err := r.CheckIntents(span); err != nil {
		return kv.Result{}, err
	}
	err := r.Iterate(span, read.Reverse, func(key []byte, record *Record) (_ bool, err error) {
		r.NewestVersion = max(r.NewestVersion, record.Version)
		key = r.retain(key)
		var value []byte
		if record.Version <= options.Snapshot {
			value = r.retain(record.Value)
		} else if value, err = r.getReplacedValue(key, record, options.Snapshot); err != nil {
			return false, err
		}
		err = r.addPair(&read, &options, key, value)
		if (read.Limit > 0 && len(r.pairs)-start >= read.Limit) || r.Cost > options.MaxCost {
			resume = read.MakeResumeAfter(key)
		}
		return resume == nil, err
	})
	if err != nil {
		return kv.Result{}, err
	}
	return r.restoreDeletedPairs(read, options, start, resume)
}

// addPair adds key to the current result, unless value is empty or the row is skipped.
func (r *Reader) addPair(read *kv.Read, options *ReadOptions, key, value []byte) (err error) {
	if len(value) == 0 {
		return nil
	}
	pair := kv.Pair{Key: key, Value: value}
	if read.Follow {
		if len(r.pairs) == manyFollowedCount {
			r.ExpectManyKeys(keys.RelativeSpan)
		}
		pair.RowKey = value
		if pair.Value, err = r.Get(value, options.Snapshot); err != nil {
			return err
		} else if pair.Value == nil {
			return fmt.Errorf("index entry refers to a row that is absent at snapshot %d", options.Snapshot)
		}
	}
	if options.ShouldSkip == nil || !options.ShouldSkip(pair.GetRowKey()) {
		r.pairs = append(r.pairs, pair)
	}
	return nil
}

// restoreDeletedPairs completes the result r.pairs[start:] with the keys that were deleted above the snapshot.
func (r *Reader) restoreDeletedPairs(read kv.Read, options ReadOptions, start int, resume []byte) (kv.Result, error) {
	var deletedKeys [][]byte
	var currentEpoch uint32
	var countInEpoch int
	covered := read.GetCoveredSpan(resume)
	err := r.iterateDeletions(covered, options.Snapshot, read.Reverse, func(key []byte, epoch uint32) bool {
		if epoch != currentEpoch {
			currentEpoch, countInEpoch = epoch, 0
		}
		if !covered.Contains(key) {
			return false
		}
		key = r.retain(key)
		deletedKeys = append(deletedKeys, key)
		if countInEpoch++; countInEpoch < maxRestoredKeyCount {
			return true
		}
		resume = read.MakeResumeAfter(key)
		covered = read.GetCoveredSpan(resume)
		return false
	})
	if err != nil || deletedKeys == nil {
		return kv.Result{Pairs: r.pairs[start:], Resume: resume}, err
	}
	for _, key := range deletedKeys {
		value, err := r.getFromHistory(key, options.Snapshot)
		if err == nil {
			err = r.addPair(&read, &options, key, value)
		}
		if err != nil {
			return kv.Result{}, err
		}
	}
	pairs := slices.DeleteFunc(r.pairs[start:], func(pair kv.Pair) bool { return !covered.Contains(pair.Key) })
	slices.SortFunc(pairs, func(left, right kv.Pair) int { return read.CompareKeys(left.Key, right.Key) })
	pairs = slices.CompactFunc(pairs, func(left, right kv.Pair) bool { return bytes.Equal(left.Key, right.Key) })
	return read.ApplyLimit(kv.Result{Pairs: pairs, Resume: resume}), nil
}
