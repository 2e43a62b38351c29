package transaction

import (
	"hash/maphash"
	"math"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sql/cache"
)

// Sequence values and clock readings are ordered values: one that is taken after a read or a lock exceeds those of the commits
// before it. A replay reads newer commits, so a recorded value is outdated once its source has issued another.
//
// A replay renews outdated values. If it then diverges, the client may have seen one, so it pins that source and starts again.
// It repeats the values of a pinned source, and diverges if the rows that are written with them depend on changed data.

// maxPinCount is the number of divergences after which a replay pins every source.
const maxPinCount = 6

// valueSource is a sequence or the clock.
type valueSource struct {
	kind valueKind
	key  int64
}

// valueRenewal is the state of one replay.
type valueRenewal struct {
	// allocations has the first value and the number of values that the block has taken from each sequence, by its OID.
	allocations map[int64]sequenceChange
	// isAssigned has the OIDs of the sequences that the block has set.
	isAssigned map[int64]bool
	// pinnedStepCounts has the number of initial steps in which each source is pinned.
	pinnedStepCounts map[valueSource]int
	pinCount         int

	// stepIndex is that of the running step.
	stepIndex int
	// renewedStepCount counts the steps of the running attempt up to the last that has renewed a value. renewedSource is the
	// source of the first such value in that step.
	renewedStepCount int
	renewedSource    valueSource
	// hasOutdatedValue is set while the running step may write an outdated value.
	hasOutdatedValue bool
}

// makeValueRenewal precedes the replay of those steps that are before the unit interrupted.
func makeValueRenewal(steps []step, interrupted *unit) valueRenewal {
	allocations, isAssigned := map[int64]sequenceChange{}, map[int64]bool{}
	for index := range steps {
		for _, value := range steps[index].values {
			if value.kind == sequenceAssignment {
				isAssigned[value.key] = true
			}
			if value.kind != sequenceValues || index >= interrupted.firstStepIndex {
				continue
			}
			allocation, found := allocations[value.key]
			if !found {
				allocation = sequenceChange{first: value.first, allocatedCount: countValues(interrupted.sequenceChanges.current, value.key)}
			}
			allocation.allocatedCount += value.allocatedCount
			allocations[value.key] = allocation
		}
	}
	return valueRenewal{allocations: allocations, isAssigned: isAssigned, pinnedStepCounts: map[valueSource]int{}}
}

// tryRenewValue reports whether the running step is to replace an outdated value of source.
func (v *valueRenewal) tryRenewValue(source valueSource) bool {
	if v.pinCount >= maxPinCount || v.stepIndex < v.pinnedStepCounts[source] {
		v.hasOutdatedValue = true
		return false
	}
	if v.renewedStepCount <= v.stepIndex {
		v.renewedStepCount, v.renewedSource = v.stepIndex+1, source
	}
	return true
}

// pinSource follows the divergence of a step, and reports false if no renewed value can have caused it.
func (v *valueRenewal) pinSource() bool {
	switch {
	case v.renewedStepCount == 0:
		return false
	case v.pinnedStepCounts[v.renewedSource] == 0:
		v.pinnedStepCounts[v.renewedSource] = v.stepIndex + 1
	default:
		v.pinnedStepCounts[v.renewedSource] = math.MaxInt
	}
	v.pinCount++
	return true
}

// valueDependencies covers the data that a step stores with ordered values.
type valueDependencies struct {
	// digest covers the rows that the step inserts after taking a value, or while unusedCount is positive. For the first write
	// after each value, it also covers what the step had read of that table before the value.
	digest uint64
	// unusedCount is the number of the block's sequence values that no written row has followed yet.
	unusedCount int
	// hasValue is set once the step has taken a value, and awaitsWrite from each value until the next write of a row.
	hasValue, awaitsWrite bool
}

// indexReads covers what the running step has read of one index: so far, and before its last ordered value.
type indexReads struct {
	// keyPrefix starts with the index ID.
	keyPrefix                 [5]byte
	digest, digestBeforeValue uint64
	// packedRows covers the projections, which digest only counts.
	packedRows maphash.Hash
}

// startStep precedes each execution of the step that follows previous.
func (c *record) startStep(previous []step) {
	c.running, c.reads = stepEffects{}, c.reads[:0]
	if len(previous) > 0 {
		c.running.dependencies.unusedCount = previous[len(previous)-1].dependencies.unusedCount
	}
}

func (c *record) getIndexReads(key []byte) *indexReads {
	for index := range c.reads {
		if keys.HaveSameIndex(c.reads[index].keyPrefix[:], key) {
			return &c.reads[index]
		}
	}
	var created indexReads
	copy(created.keyPrefix[:], key)
	created.packedRows.SetSeed(cache.Seed)
	c.reads = append(c.reads, created)
	return &c.reads[len(c.reads)-1]
}

// isTableRow rejects catalog records, and index entries, which can hold a row ID that differs in each execution.
func isTableRow(key, value []byte) bool {
	return len(key) > 0 && key[0] >= keys.FirstUserIndexID && len(value) > 0 && value[0] == fields.RowHeader
}

func (c *record) recordReads(reads []kv.Read, results []kv.Result) {
	for index, result := range results {
		for _, pair := range result.Pairs {
			if key := pair.GetRowKey(); isTableRow(key, pair.Value) {
				c.getIndexReads(key).digest += maphash.Bytes(cache.Seed, pair.Value)
			}
		}
		read := &reads[index]
		isPacked := read.Selection != nil && read.Selection.IsPacked && len(result.Pairs) == 0
		if result.PackedCount > 0 || isPacked && (read.IsContinued || result.Resume != nil) {
			key := read.Start
			if read.Selection != nil && len(read.Selection.RowSpan.Start) > 0 {
				key = read.Selection.RowSpan.Start
			}
			c.getIndexReads(key).addPackedResult(read, result)
		}
	}
}

// addPackedResult gives the same digests for each division of a scan into replies.
func (r *indexReads) addPackedResult(read *kv.Read, result kv.Result) {
	_, _ = r.packedRows.Write(result.Packed)
	r.digest += uint64(result.PackedCount)
	// A projection can omit the column that orders the scan, and only the final Resume then identifies the last row.
	if result.Resume != nil {
		r.digest += maphash.Bytes(cache.Seed, result.Resume)
	}
	if read.IsContinued {
		previousResume := read.Start
		if read.Reverse {
			previousResume = read.End
		}
		r.digest -= maphash.Bytes(cache.Seed, previousResume)
	}
}

// recordOrderedValue follows a clock reading, for which sequenceValueCount is zero, or an allocation.
func (c *record) recordOrderedValue(sequenceValueCount int) {
	d := &c.running.dependencies
	d.hasValue, d.awaitsWrite, d.unusedCount = true, true, d.unusedCount+sequenceValueCount
	for index := range c.reads {
		// An entry without rows must have the digest of a missing entry, which is zero.
		c.reads[index].digestBeforeValue = c.reads[index].digest + c.reads[index].packedRows.Sum64() - maphash.Bytes(cache.Seed, nil)
	}
}

func (c *record) recordWrite(key, value []byte, isInsert bool) {
	d := &c.running.dependencies
	if !c.isReplayable || !d.hasValue && d.unusedCount == 0 || !isInsert && !d.awaitsWrite || !isTableRow(key, value) {
		return
	}
	if isInsert {
		d.digest += maphash.Bytes(cache.Seed, value)
	}
	if d.awaitsWrite {
		d.digest += c.getIndexReads(key).digestBeforeValue
	}
	d.awaitsWrite, d.unusedCount = false, max(0, d.unusedCount-1)
}
