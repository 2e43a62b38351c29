package steering

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A node is short of CPU time if a field of its Health exceeds factor * baseline + margin, where the baseline is the median of all
	// nodes. So a load that all nodes share moves no connection.
	utilizationFactor, utilizationMargin = 1.2, 0.1
	stealFactor, stealMargin             = 2, 0.1
	delayFactor, delayMargin             = 2, 1500 * time.Microsecond
	// At twice a limit or more, the weight falls by up to decreaseRate per second of itself. It rises by up to increaseRate per second,
	// from increaseHeadroom below all limits. Both rates go to zero at a limit, where the weight therefore settles.
	decreaseRate, increaseRate, increaseHeadroom = 4.0, 0.1, 0.3
	// minWeight keeps a loaded node ahead of one that cannot reach storage, whose weight is zero.
	minWeight = 1e-9
	// warmUpTime is the uptime from which a node can have the full weight.
	warmUpTime = 20 * time.Second
	// The median of the last sampleCount samples counts, so one garbage collection changes nothing.
	sampleCount = 3
)

// Regulator is the feedback loop of one query node. The zero value is that of a healthy node.
type Regulator struct {
	// reduction is 1 minus the weight.
	reduction float64
	// samples has the newest last.
	samples []Health
}

// AddSample takes the node's health during the last interval. It returns the weight, and the health to report.
func (r *Regulator) AddSample(sample, baseline Health, interval, uptime time.Duration) (weight float64, _ Health) {
	r.samples = append(r.samples[max(0, len(r.samples)+1-sampleCount):], sample)
	health := findMedianHealth(r.samples)
	excess := max(
		health.Utilization/(utilizationFactor*baseline.Utilization+utilizationMargin),
		health.StealShare/(stealFactor*baseline.StealShare+stealMargin),
		float64(health.QueueDelay)/float64(delayFactor*baseline.QueueDelay+delayMargin),
	) - 1
	weight = 1 - r.reduction
	if excess > 0 {
		// The others' queues grow with the inverse square of their idle share. A constant rate would overload them in turn.
		idleShare := 1 - baseline.Utilization
		weight *= math.Exp(-decreaseRate * idleShare * idleShare * min(excess, 1) * interval.Seconds())
	} else {
		weight += increaseRate * min(-excess/increaseHeadroom, 1) * interval.Seconds()
	}
	weight = min(max(weight, minWeight), 1, float64(uptime)/float64(warmUpTime))
	r.reduction = 1 - weight
	return weight, health
}

func findMedianHealth(samples []Health) Health {
	return Health{
		Utilization: findMedian(samples, func(h Health) float64 { return h.Utilization }),
		StealShare:  findMedian(samples, func(h Health) float64 { return h.StealShare }),
		QueueDelay:  findMedian(samples, func(h Health) time.Duration { return h.QueueDelay }),
	}
}

// findMedian returns the lower of two middle values, so the healthier of two nodes is the baseline. It is zero without elements.
func findMedian[Element any, Value cmp.Ordered](elements []Element, getValue func(Element) Value) (median Value) {
	if len(elements) == 0 {
		return median
	}
	values := make([]Value, len(elements))
	for index, element := range elements {
		values[index] = getValue(element)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
