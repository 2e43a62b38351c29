package concurrency

import (
	"errors"
	"maps"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// storageGraceSize is how far a commit that drops spans may exceed the storage budget, for its catalog entries.
const storageGraceSize = 64 << 10

// unreservedAllowance is the part of the ceiling that small blocks leave to those that have not reserved their growth, on 16 query nodes.
const unreservedAllowance = 8 << 20

const measurementPollInterval = 10 * time.Millisecond

var errDatabaseFull = errors.New("write exceeds the storage budget")

// storageReservation is the part of the ceiling that a block holds.
type storageReservation struct {
	// size is the last estimate or measurement of the growth, and at least maxMeasuredSize.
	size int64
	// maxMeasuredSize stays reserved, because a rollback to a savepoint can restore that growth without a request.
	maxMeasuredSize int64
}

// checkGrowth answers a statement whose transaction is large, one of many, or close to a limit on storage. The growth of a block
// stays reserved for as long as it holds locks, so that its commit needs no check.
func (a *attempt) checkGrowth(check *message.CheckGrowth) error {
	if err := a.checkStorageBudget(&check.Decision, check.SizeDelta); err != nil {
		return err
	}
	growth := check.SizeDelta - check.DroppedSize
	return a.withLock(func() error {
		reservation, requiredSize := a.tenant.reservations[a.request.TxnID], growth
		delete(a.tenant.reservations, a.request.TxnID)
		if growth <= storageGraceSize {
			requiredSize += unreservedAllowance
		}
		if growth > 0 && a.exceedsCeilingLocked(requiredSize) {
			// The block can still commit its earlier writes, after a rollback to a savepoint.
			a.tenant.reserveSizeLocked(a.request.TxnID, reservation)
			if check.IsEstimate() {
				return message.StatusStorageFull // The query node measures the growth next, so the statement is not yet refused.
			}
			return a.refuseWriteLocked()
		}
		if !check.IsEstimate() {
			reservation.maxMeasuredSize = max(reservation.maxMeasuredSize, growth)
		}
		reservation.size = max(reservation.maxMeasuredSize, growth)
		a.tenant.reserveSizeLocked(a.request.TxnID, reservation)
		return nil
	})
}

// reserveSizeLocked ignores an empty reservation.
func (t *tenant) reserveSizeLocked(txnID uint64, reservation storageReservation) {
	if reservation.size == 0 {
		return
	}
	if t.reservations == nil {
		t.reservations = map[uint64]storageReservation{}
	}
	t.reservations[txnID] = reservation
}

// deleteEndedReservationsLocked keeps those of the transactions that hold locks.
func (t *tenant) deleteEndedReservationsLocked() {
	maps.DeleteFunc(t.reservations, func(txnID uint64, _ storageReservation) bool { return t.locks.Find(txnID) == nil })
}

// exceedsCeilingLocked reports whether growth does not fit beside the database's size and all reservations.
func (a *attempt) exceedsCeilingLocked(growth int64) bool {
	a.tenant.deleteEndedReservationsLocked()
	totalSize := a.view.usage.StorageBytes + growth
	for _, reservation := range a.tenant.reservations {
		totalSize += reservation.size
	}
	return totalSize > admission.GetStorageCeiling(a.header.Budget.MaxStorageSize)
}

// checkUnreservedCommitLocked keeps the growth beyond a commit's reservation out of the space that other blocks have reserved.
// It runs in the critical section that adds sizeDelta to the database's size.
func (a *attempt) checkUnreservedCommitLocked(decision *message.Decision, sizeDelta int64) error {
	reservedSize := a.tenant.reservations[a.request.TxnID].size
	excessSize := sizeDelta - decision.DroppedSize - reservedSize
	// With SizeLimitReserved, the query node has bounded the growth since the reservation.
	if excessSize <= 0 || decision.SizeLimit == message.SizeLimitReserved && reservedSize > 0 {
		return nil
	}
	switch {
	case (decision.SizeLimit == message.SizeLimitReserved || decision.SizeLimit == message.SizeLimitRestored) && a.exceedsCeilingLocked(excessSize):
		a.recordRefusalLocked(kv.ResourceStorage)
		return message.StatusReservationLost
	// A block that its COMMIT has replayed has this limit.
	case decision.SizeLimit == message.SizeLimitCeiling && excessSize > storageGraceSize &&
		a.server.config.Settings.IsActive(clusterconfig.StorageReservationVersion) && a.exceedsCeilingLocked(excessSize):
		return a.refuseWriteLocked()
	}
	return nil
}

// checkStorageBudget refuses a transaction that grows the database beyond decision.SizeLimit, or exceeds its write volume
// or the free disk space.
func (a *attempt) checkStorageBudget(decision *message.Decision, sizeDelta int64) error {
	if err := a.checkDiskSpaceForHistory(decision, decision.WrittenSize-sizeDelta); err != nil {
		return err
	}
	if decision.SizeLimit.IsCheckedAtStatements() || decision.WrittenSize == 0 && sizeDelta <= 0 {
		return nil
	}
	growth, maxSize, hasGrace := sizeDelta-decision.DroppedSize, a.header.Budget.MaxStorageSize, false
	if decision.SizeLimit == message.SizeLimitCeiling {
		maxSize, hasGrace = admission.GetStorageCeiling(maxSize), true
	} else if len(decision.Drops) > 0 {
		growth, hasGrace = growth-storageGraceSize, decision.WrittenSize <= storageGraceSize
	}
	isFullLocked := func() bool { return sizeDelta > decision.DroppedSize && a.view.usage.StorageBytes+growth > maxSize }
	err := a.withLock(func() error {
		if isFullLocked() {
			return errDatabaseFull
		}
		if a.lacksDiskSpaceLocked(max(decision.WrittenSize, sizeDelta)) && !a.isExemptDropLocked(decision, sizeDelta) {
			return message.StatusDiskFull
		}
		if delay := a.view.usage.volume.GetDelay(a.header.Budget, a.now); delay > 0 && a.isCharged && (!hasGrace || delay > admission.WriteVolumePeriod/2) {
			a.getDetails().RetryDelay = delay
			return a.refuseWriteLocked()
		}
		return nil
	})
	if !errors.Is(err, errDatabaseFull) {
		return err
	}
	if err := a.waitForDropMeasurement(); err != nil {
		return err
	}
	// The last measurement may have ended since the size was read.
	return a.withLock(func() error {
		if isFullLocked() {
			return a.refuseWriteLocked()
		}
		return errRepeat
	})
}

// waitForDropMeasurement returns nil once the database's size excludes the spans that were dropped before the request.
func (a *attempt) waitForDropMeasurement() error {
	isPending, request := false, &a.request
	err := a.iterateTasks(func(task *message.Task) {
		isPending = isPending || task.Kind == message.TaskMeasure && task.Version <= max(request.SchemaVersion, request.Snapshot)
	})
	switch {
	case err != nil || !isPending:
		return err
	case request.GetType() == message.TypeDecide:
		// A decision cannot wait, so its coordinator repeats the commit.
		return message.StatusAborted
	case a.now-a.arrivedAt >= maxCongestionWait:
		return message.StatusRetry
	}
	a.server.config.Clock.AfterFunc(measurementPollInterval, a.run)
	return errHandedOver
}

func (a *attempt) refuseWriteLocked() error {
	a.recordRefusalLocked(kv.ResourceStorage)
	return message.StatusStorageFull
}

// addWriteVolumeLocked follows the decision to commit.
func (a *attempt) addWriteVolumeLocked(size int64) {
	if volume := &a.view.usage.volume; a.isCharged {
		volume.Add(a.header.Budget, size, a.now)
		a.response.IsOverWriteVolume = volume.GetDelay(a.header.Budget, a.now) > 0
	}
	a.countDiskWriteLocked(size)
	a.response.IsOverWriteVolume = a.response.IsOverWriteVolume || a.lacksDiskSpaceLocked(1)
}
