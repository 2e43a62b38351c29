package placement

import (
	"bytes"
	"time"
)

// A database leaves its range once it harms its neighbors and has done more work than its isolation and the later merges cost.
// See journal/placement-by-harm.md.
const (
	// warmLoadDivisor gives the least load that can do harm, as a part of Config.HotRUPerSecond.
	warmLoadDivisor = 4
	// dominantShare is the part of a range's or a node's load from which a database counts as its cause. It is below one half so
	// that several databases that go viral together all qualify.
	dominantShare = 0.125
	// A database must be warm and dominant in minDominantSampleCount consecutive measurements, and do harm in the last minHarmSampleCount.
	minDominantSampleCount, minHarmSampleCount = 6, 3
	// Neighbors wait if minDelayedCount of their reads have queued in one measurement.
	minDelayedCount = 4
	// saturationShare is the part of Config.PrimaryRUPerSecond from which a node is near saturation.
	saturationShare = 0.75
	// isolationCostIntervals is the cost of an isolation and its merges, in intervals of work at Config.HotRUPerSecond.
	isolationCostIntervals = 8
	// bulkWorkDivisor discounts large requests, which share the processors fairly and come to an end. A load of
	// Config.MaxRangeBytes, at which the range splits anyway, then does about the work of one isolation.
	bulkWorkDivisor = 128
	// copiedBytesPerRU is the size of a replica that one request unit copies to another node and back.
	copiedBytesPerRU = 1 << 10
	// moveBudgetSize is the number of isolations and copies for load that a node may start at once, and then per Config.MergeDelay.
	moveBudgetSize = 8
)

type databaseLoad struct {
	prefix []byte
	// bulkRUPerSecond is a part of ruPerSecond.
	ruPerSecond, bulkRUPerSecond float64
	delayedCount                 int
	// These cover the consecutive measurements in which the database was warm and dominated its range. work is in request units.
	dominantSampleCount, harmSampleCount int
	work                                 float64
}

// nodeSample is one measurement of all ranges that a node leads.
type nodeSample struct {
	seconds, ruPerSecond float64
	delayedCount         int
}

func (c Config) getWarmRUPerSecond() float64 { return float64(c.HotRUPerSecond) / warmLoadDivisor }

// causesHarm reports whether a warm database is hot by itself, or causes much of the load of a node that is short of capacity.
func (c Config) causesHarm(database *databaseLoad, node nodeSample) bool {
	isNearSaturation := c.PrimaryRUPerSecond > 0 && node.ruPerSecond >= saturationShare*float64(c.PrimaryRUPerSecond)
	doNeighborsWait := node.delayedCount-database.delayedCount >= minDelayedCount
	return database.ruPerSecond >= float64(c.HotRUPerSecond) ||
		(isNearSaturation || doNeighborsWait) && database.ruPerSecond >= dominantShare*node.ruPerSecond
}

// recordDatabaseLoads continues the series of the databases that were dominant in the previous measurement.
func (r *ledRange) recordDatabaseLoads(config Config, node nodeSample, rangeRUPerSecond float64, hottest []databaseLoad) {
	for index := range hottest {
		database := &hottest[index]
		if database.ruPerSecond < max(config.getWarmRUPerSecond(), dominantShare*rangeRUPerSecond) {
			continue
		}
		var previous databaseLoad
		for _, other := range r.hottest {
			if bytes.Equal(other.prefix, database.prefix) {
				previous = other
			}
		}
		shortRUPerSecond := database.ruPerSecond - database.bulkRUPerSecond
		database.work = previous.work + (shortRUPerSecond+database.bulkRUPerSecond/bulkWorkDivisor)*node.seconds
		database.dominantSampleCount = previous.dominantSampleCount + 1
		if config.causesHarm(database, node) {
			database.harmSampleCount = previous.harmSampleCount + 1
		}
	}
	r.hottest = hottest
}

func (c Config) getIsolationCost() float64 {
	return isolationCostIntervals * c.Interval.Seconds() * float64(c.HotRUPerSecond)
}

// planIsolation gives the harmful databases that share a range ranges of their own.
func (p *planner) planIsolation(led *ledRange) *action {
	if led.isSystem() || led.size.DatabaseCount <= 1 {
		return nil
	}
	var prefixes [][]byte
	for _, database := range led.hottest {
		isHarmful := database.dominantSampleCount >= minDominantSampleCount && database.harmSampleCount >= minHarmSampleCount
		if isHarmful && database.work >= p.config.getIsolationCost() && len(prefixes) < p.budget.countAvailable(p.config, p.now) {
			prefixes = append(prefixes, database.prefix)
		}
	}
	if prefixes == nil {
		return nil
	}
	return &action{kind: actionIsolate, keys: prefixes}
}

// isWorthCopying reports whether the load of an isolated database justifies a copy of its range. That relieves only other load.
func (p *planner) isWorthCopying(led *ledRange) bool {
	hasOtherLoad := p.getLoad(p.localID).RUPerSecond-led.ruPerSecond >= p.config.getWarmRUPerSecond()
	return hasOtherLoad && p.isWarm(led) && len(led.hottest) > 0 && led.hottest[0].work >= float64(led.size.Bytes)/copiedBytesPerRU &&
		p.budget.countAvailable(p.config, p.now) > 0
}

// moveBudget is a token bucket for the actions that load causes. The zero value is full.
type moveBudget struct {
	// fullAt is the time at which the bucket holds moveBudgetSize tokens again.
	fullAt time.Duration
}

func (c Config) getTokenPeriod() time.Duration { return max(1, c.MergeDelay/moveBudgetSize) }

func (b *moveBudget) countAvailable(config Config, now time.Duration) int {
	period := config.getTokenPeriod()
	return moveBudgetSize - int((max(0, b.fullAt-now)+period-1)/period)
}

// addCharge takes tokenCount tokens, or returns them if it is negative.
func (b *moveBudget) addCharge(config Config, now time.Duration, tokenCount int) {
	b.fullAt = max(b.fullAt, now) + time.Duration(tokenCount)*config.getTokenPeriod()
}

// countTokens returns what an action takes from the moveBudget.
func (a *action) countTokens() int {
	if a.kind == actionIsolate {
		return len(a.keys)
	}
	return countIf(a.kind == actionChangeReplicas && a.reason == reasonLoad)
}
