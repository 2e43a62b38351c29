// Package model checks proposed protocols exhaustively, on histories of a few transactions.
package model

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A block has read the key product. A writer then changes product, and the block writes the key sale. Each rule decides whether
// the block may commit, ordered before that writer. Two readers run beside them. See journal/reordering-blocks.md.

const product, sale, unrelated = "product", "sale", "unrelated"

// The indexes of the transactions in a history. The readers follow.
const blockIndex, writerIndex, firstReaderIndex = 0, 1, 2

type rule struct {
	name string
	// refusesAll is the product's rule.
	refusesAll bool
	// tracksKeys refuses the block once home has served a read of sale that follows the writer.
	tracksKeys bool
	// tracksCacheChecks and tracksSnapshots refuse it once a reader of the cache, or any reader, has a snapshot that includes the writer.
	tracksCacheChecks, tracksSnapshots bool
	// isBackdated stores the block's write below the writer's version.
	isBackdated bool
}

type program struct {
	readKeys []string
	// isCached readers confirm their snapshot with home, but do not name their keys.
	isCached bool
}

type transaction struct {
	program
	writtenKey string
	// isChanged has the result of each read so far.
	isChanged          []bool
	startTime, endTime int
}

// executeSchedule runs one step of the transaction at each index of schedule. It returns nil if the rule refuses the block.
func executeSchedule(applied rule, programs []program, schedule []int) []transaction {
	history := make([]transaction, len(programs))
	for index := range history {
		history[index].program = programs[index]
	}
	block, writer := &history[blockIndex], &history[writerIndex]
	block.writtenKey, block.isChanged, writer.writtenKey = sale, []bool{false}, product
	isRefused := applied.refusesAll
	for step, index := range schedule {
		current := &history[index]
		if index == blockIndex {
			block.endTime = step + 1
			if isRefused {
				return nil
			}
			continue
		}
		current.endTime = step + 1
		if current.startTime == 0 {
			current.startTime = step + 1
		}
		key := current.readKeys[len(current.isChanged)]
		followsWriter := writer.endTime != 0 && writer.endTime <= current.startTime
		seesBlock := block.endTime != 0 && (block.endTime < current.startTime || applied.isBackdated && followsWriter)
		current.isChanged = append(current.isChanged, key == product && followsWriter && current != writer || key == sale && seesBlock)
		isRefused = isRefused || followsWriter && (applied.tracksKeys && key == sale && !current.isCached ||
			applied.tracksCacheChecks && current.isCached || applied.tracksSnapshots && current != writer)
	}
	return history
}

// hasSerialOrder reports whether remaining can follow the transactions that have written changedKeys.
func hasSerialOrder(remaining []transaction, changedKeys []string, isStrict bool) bool {
	for index, next := range remaining {
		isValid := !isStrict || !slices.ContainsFunc(remaining, func(other transaction) bool { return other.endTime < next.startTime })
		for readIndex, key := range next.readKeys {
			isValid = isValid && next.isChanged[readIndex] == slices.Contains(changedKeys, key)
		}
		if isValid && hasSerialOrder(slices.Concat(remaining[:index], remaining[index+1:]), append(slices.Clip(changedKeys), next.writtenKey), isStrict) {
			return true
		}
	}
	return len(remaining) == 0
}

// visitSchedules calls visit with each order of the steps in which the writer commits before the block.
func visitSchedules(stepCounts, prefix []int, visit func([]int)) {
	if slices.Max(stepCounts) == 0 {
		visit(prefix)
	}
	for index := range stepCounts {
		if stepCounts[index] > 0 && (index != blockIndex || stepCounts[writerIndex] == 0) {
			stepCounts[index]--
			visitSchedules(stepCounts, append(prefix, index), visit)
			stepCounts[index]++
		}
	}
}

type outcome struct{ historyCount, commitCount, anomalyCount, strictAnomalyCount int }

func checkRule(applied rule, hasCache bool) (total outcome) {
	var readers []program
	for _, readKeys := range [][]string{{product}, {sale}, {unrelated}, {product, sale}, {sale, product}, {unrelated, sale}} {
		readers = append(readers, program{readKeys, false})
		if hasCache {
			readers = append(readers, program{readKeys, true})
		}
	}
	for _, writerKey := range []string{product, sale} {
		for pairIndex := range len(readers) * len(readers) {
			programs := []program{{readKeys: []string{product}}, {readKeys: []string{writerKey}}, readers[pairIndex/len(readers)], readers[pairIndex%len(readers)]}
			visitSchedules([]int{1, 1, len(programs[firstReaderIndex].readKeys), len(programs[firstReaderIndex+1].readKeys)}, nil, func(schedule []int) {
				total.addHistory(executeSchedule(applied, programs, schedule))
			})
		}
	}
	return total
}

func (o *outcome) addHistory(history []transaction) {
	o.historyCount++
	if history == nil {
		return
	}
	o.commitCount++
	if !hasSerialOrder(history, nil, false) {
		o.anomalyCount++
	}
	if !hasSerialOrder(history, nil, true) {
		o.strictAnomalyCount++
	}
}

func TestRulesThatOrderABlockBeforeALaterWriter(t *testing.T) {
	for _, test := range []struct {
		rule
		isSafeWithoutCache, isSafeWithCache bool
	}{
		{rule{name: "never", refusesAll: true}, true, true},
		{rule{name: "always"}, false, false},
		{rule{name: "keys", tracksKeys: true}, false, false},
		{rule{name: "keys, backdated", tracksKeys: true, isBackdated: true}, true, false},
		{rule{name: "keys and cache checks, backdated", tracksKeys: true, tracksCacheChecks: true, isBackdated: true}, true, true},
		{rule{name: "snapshots", tracksSnapshots: true}, false, false},
		{rule{name: "keys and snapshots", tracksKeys: true, tracksSnapshots: true}, true, true},
	} {
		for hasCache, isSafe := range map[bool]bool{false: test.isSafeWithoutCache, true: test.isSafeWithCache} {
			total := checkRule(test.rule, hasCache)
			t.Logf("%s, cache %t: %+v", test.name, hasCache, total)
			require.Equal(t, isSafe, total.strictAnomalyCount == 0, "%s, cache %t", test.name, hasCache)
		}
	}
}
