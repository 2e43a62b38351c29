// Package admission keeps tenants from harming each other: a cost model, token buckets, a fair CPU scheduler and
// memory accounts.
package admission

import "time"

// Cost is an amount of work, in nanoseconds of cluster CPU time.
type Cost int64

// RequestUnit is the cost of one primary-key read of a small row.
const RequestUnit = Cost(25 * time.Microsecond)

// The modelled costs of storage work, which is spread over replicas and background compactions and so cannot be timed
// per request. Query nodes charge the time that they measure.
const (
	ReadRequestCost  = RequestUnit * 7 / 10
	SeekCost         = RequestUnit / 10
	ScannedRowCost   = RequestUnit / 125
	ReadByteCost     = Cost(1)
	WriteRequestCost = RequestUnit * 2
	WrittenKeyCost   = RequestUnit * 4 / 10
	WrittenByteCost  = Cost(22)
	// RequestByteCost is for the keys and filters of a read, which both node kinds copy.
	RequestByteCost = Cost(2)
	// The work on rows that the page cache holds, and on a scan's result.
	CachedSeekCost   = Cost(800)
	CachedRowCost    = Cost(20)
	CountedRowCost   = Cost(4)
	FieldTestCost    = Cost(10)
	ReturnedPairCost = Cost(40)

	ConnectionCost = RequestUnit * 8
)

// ScaleWriteCost returns the cost of a write on replicaCount replicas. The modelled costs are those of up to three.
func ScaleWriteCost(cost Cost, replicaCount int) Cost {
	const modelledReplicaCount = 3
	return cost * Cost(max(replicaCount, modelledReplicaCount)) / modelledReplicaCount
}

// ToRequestUnits returns c in request units.
func (c Cost) ToRequestUnits() float64 { return float64(c) / float64(RequestUnit) }

// Budget is the ceiling on a database's consumption.
type Budget struct {
	RUPerSecond    int64
	BurstRU        int64
	MaxStorageSize int64 // In bytes.
	// Cheap statements may exceed RUPerSecond up to MaxRUPerSecond, by AutoscaleRUPerDay per AutoscaleWindow. Zero turns that off.
	MaxRUPerSecond, AutoscaleRUPerDay int64
}

// DefaultBudget applies where the creator of a database sets none.
var DefaultBudget = Budget{RUPerSecond: 1000, BurstRU: 100_000, MaxStorageSize: 1 << 30}

// The autoscaling limits that a new cluster adds to DefaultBudget.
const DefaultMaxRUPerSecond, DefaultAutoscaleRUPerDay = 200_000, 500_000_000
