package placement

import "time"

// A primary leads all packed ranges of its cell until it is overloaded. Request units are only a model: a node whose cores are
// saturated serves fewer than Config.PrimaryRUPerSecond, however many are offered. The load at that point is then its limit.
const (
	// primaryReturnShare is the part of its limit up to which a primary takes leaderships back.
	primaryReturnShare = 0.75
	// Below Config.PrimaryRUPerSecond / minLimitDivisor, saturated cores have another cause than the node's leaderships.
	minLimitDivisor = 4
	// measuredLimitPeriod is the number of intervals for which a measured limit holds.
	measuredLimitPeriod = 1200
)

// capacity follows the local node's load. Its times are those of planner.now.
type capacity struct {
	// coreShare is the smoothed part of the node's cores that it uses.
	coreShare float64
	// withinLimitAt is the last time at which the node was not above a limit.
	withinLimitAt time.Duration
	// measuredRUPerSecond is the load during the last overload of the cores, and holds until measuredUntil.
	measuredRUPerSecond float64
	measuredUntil       time.Duration
}

func (p *planner) observeCapacity() {
	ruPerSecond, limit := p.getLoad(p.localID).RUPerSecond, float64(p.config.PrimaryRUPerSecond)
	isSaturated := p.capacity.coreShare > saturatedCoreShare && ruPerSecond >= limit/minLimitDivisor
	if !isSaturated && ruPerSecond <= limit {
		p.capacity.withinLimitAt = p.now
	} else if isSaturated && p.isOverloaded() {
		p.capacity.measuredRUPerSecond, p.capacity.measuredUntil = ruPerSecond, p.now+measuredLimitPeriod*p.config.Interval
	}
}

func (p *planner) isOverloaded() bool {
	return p.now-p.capacity.withinLimitAt >= overloadDelay*p.config.Interval
}

// exceedsMeasuredLimit reports whether an offer would bring load that this node has no cores for. So saturated nodes exchange none.
func (p *planner) exceedsMeasuredLimit(proposed offer) bool {
	if proposed.Reason == reasonLoad {
		return p.capacity.coreShare > saturatedCoreShare
	}
	return proposed.Reason == reasonPrimary && p.now < p.capacity.measuredUntil &&
		p.getLoad(p.localID).RUPerSecond+proposed.RUPerSecond > primaryReturnShare*p.capacity.measuredRUPerSecond
}

// markRefused follows a failed move for balance.
func (r *ledRange) markRefused(config Config, now time.Duration, why reason, isOverLimit bool) {
	r.balanceAt = now + 2*config.Interval
	if why == reasonPrimary && isOverLimit {
		r.returnAt = now + primaryReturnDelay*config.Interval
	}
}
