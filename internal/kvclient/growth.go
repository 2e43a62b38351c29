package kvclient

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Clients ignore an error at COMMIT, so the storage budget is checked at the statements of a block. The size of the
// written values bounds the growth from above, at no cost. Only if that bound does not fit is the growth measured. A large
// block, or one of many, also reserves its growth at home, which bounds what concurrent blocks can add together.

const (
	// recordOverhead is what a buffered write takes on disk, beyond its key and value.
	recordOverhead = 16
	// A transaction of more than smallBufferSize is measured again only after it has grown by 1/remeasureDivisor, so that
	// the time of all measurements stays linear in its size. In between, an increment tracks its growth.
	smallBufferSize  = 64 << 10
	remeasureDivisor = 32
	// maxUnreservedSize bounds the growth that the blocks of a database on one query node have not reserved.
	maxUnreservedSize = 512 << 10
	// maxMeasuredSpanCount bounds the spans of one message.Measure.
	maxMeasuredSpanCount = 1024
)

// growth tracks a transaction's effect on the size of its database.
type growth struct {
	txn *txn
	// bufferedSize counts every buffered write, even a replaced one.
	bufferedSize int64
	// measuredSize is the result of the last measurement, and addedSize bounds the growth since.
	measuredSize, addedSize int64
	// checkedSize is bufferedSize at the last checkStorageBudget that has passed.
	checkedSize int64
	// uncheckedPosition is that of the first write since then. undoneSize counts the writes that were rolled back before any check had passed.
	uncheckedPosition kv.Savepoint
	undoneSize        int64
	// reservedSize is the growth that home has last accepted.
	reservedSize int64
	// reservedPosition is the position of the write buffer when reservedSize was set, or zero.
	reservedPosition kv.Savepoint
	// isRestored is set once a rollback has undone writes that reservedSize covers, which may have restored a larger growth.
	isRestored bool
	// unreservedSize is the part of budgetState.unreservedSize that is this transaction's.
	unreservedSize int64
	// increment is nil unless it covers every write since the last measurement.
	increment *growthIncrement
}

// growthIncrement is the growth by the writes since a measurement.
type growthIncrement struct {
	// size includes the stored values of replacedKeys, which are the first writes of their keys.
	size         int64
	replacedKeys []keys.Span
}

// trackIncrement precedes the buffering of a write.
func (g *growth) trackIncrement(increment *growthIncrement, key []byte, added version) error {
	previous, err := g.txn.writes.findVersion(key, 0)
	if len(added.value) > 0 {
		increment.size += int64(len(key) + len(added.value))
	}
	switch isRewrite := previous != nil && previous.isWrite; {
	case isRewrite && len(previous.value) > 0:
		increment.size -= int64(len(key) + len(previous.value))
	case !isRewrite && !added.condition.IsAbsent():
		increment.replacedKeys = append(increment.replacedKeys, keys.Span{Start: bytes.Clone(key)})
	}
	return err
}

// fitsByIncrement reports whether the increment shows that the transaction's growth is within the storage budget.
func (g *growth) fitsByIncrement(ctx context.Context) (bool, error) {
	increment, budget := g.increment, &g.txn.database.budget
	if increment == nil || budget.isOverWriteVolume.Load() {
		return false, nil
	}
	slices.SortFunc(increment.replacedKeys, func(left, right keys.Span) int { return bytes.Compare(left.Start, right.Start) })
	replacedSize, err := g.measureSpans(ctx, increment.replacedKeys)
	if err != nil {
		return false, err
	}
	increment.size, increment.replacedKeys = increment.size-replacedSize, nil
	return g.measuredSize+increment.size <= max(0, budget.getFreeSize()), nil
}

// getBound returns an upper bound on the growth.
func (g *growth) getBound() int64 { return g.measuredSize + g.addedSize }

func (b *budgetState) getFreeSize() int64 { return b.maxStorageSize.Load() - b.storageBytes.Load() }

func newStorageError(response *message.Response) error {
	if details := response.Details; details != nil && details.RetryDelay > 0 {
		return admission.NewThrottleError("storage", details.RetryDelay).WithDetail(
			"Replaced and dropped rows stay on disk, so storage_bytes (%d) allows %d written bytes in %.0f minutes. Reads and deletes still work.",
			response.MaxStorageSize, admission.GetMaxWriteVolume(response.MaxStorageSize), admission.WriteVolumePeriod.Minutes())
	}
	return admission.NewThrottleError("storage", time.Second).
		WithDetail("The write would exceed storage_bytes (%d). Reads and deletes still work.", response.MaxStorageSize)
}

func newDiskFullError() error {
	return sqlstate.Errorf(sqlstate.DiskFull, "the storage nodes of this database are nearly out of disk space").
		WithHint("TRUNCATE and DROP TABLE free space; a DELETE needs space for the rows that it deletes. Or add storage nodes.")
}

func newCommitSizeError() error {
	return newCommitLimitError("write far more than storage_bytes allows")
}

// bufferWrite adds a write or a condition to the buffer, unless the database's transactions on this node have buffered
// more than it could ever store.
func (g *growth) bufferWrite(key []byte, added version) error {
	t := g.txn
	budget, size := &t.database.budget, int64(len(key)+len(added.value))
	if t.writes.isEmpty() {
		g.releaseBufferedSize()
	}
	t.meter.RecordWrite()
	if g.checkedSize == g.bufferedSize {
		g.uncheckedPosition = t.writes.position
	}
	// The increment ends with a failed write, and once a measurement is cheap beside the writes since the last.
	increment := g.increment
	g.increment = nil
	g.bufferedSize += size + recordOverhead
	if len(added.value) > 0 {
		g.addedSize += size
	}
	totalSize := budget.bufferedSize.Add(size + recordOverhead)
	// Small transactions proceed beside a large one that has used up the allowance.
	if maxSize := budget.maxStorageSize.Load(); g.bufferedSize > smallBufferSize && maxSize != 0 &&
		totalSize > admission.GetStorageCeiling(max(maxSize, budget.storageBytes.Load())) {
		if t.meter.IsCommitting() {
			return newCommitSizeError()
		}
		return admission.NewThrottleError("storage", time.Second).
			WithDetail("Uncommitted writes of %d bytes are too many for storage_bytes (%d). Commit in smaller transactions.", totalSize, maxSize)
	}
	if increment != nil && added.isWrite {
		if err := g.trackIncrement(increment, key, added); err != nil {
			return err
		}
	}
	if err := t.writes.add(key, added); err != nil {
		return err
	}
	if g.addedSize < g.bufferedSize/remeasureDivisor && increment != nil && len(increment.replacedKeys) < maxMeasuredSpanCount {
		g.increment = increment
	}
	return nil
}

// releaseBufferedSize follows the discarding of all writes.
func (g *growth) releaseBufferedSize() {
	if g.bufferedSize != 0 {
		g.txn.database.budget.bufferedSize.Add(-g.bufferedSize)
	}
	g.setUnreservedSize(0)
	*g = growth{txn: g.txn}
}

// setUnreservedSize returns the new sum of the database's transactions on this node, or zero if size is unchanged.
func (g *growth) setUnreservedSize(size int64) (totalSize int64) {
	if size != g.unreservedSize {
		totalSize, g.unreservedSize = g.txn.database.budget.unreservedSize.Add(size-g.unreservedSize), size
	}
	return totalSize
}

// needsReservation reports whether a block has outgrown its reservation, and is large or one of many.
func (g *growth) needsReservation() bool {
	excessSize := g.getBound() - max(0, g.reservedSize)
	return g.txn.locks.isInteractive() && excessSize > 0 && (g.getBound() > smallBufferSize || g.setUnreservedSize(excessSize) > maxUnreservedSize)
}

// invalidateMeasurement follows a rollback to a savepoint, which may have undone deletions.
func (g *growth) invalidateMeasurement(savepoint kv.Savepoint) {
	if g.txn.writes.isEmpty() {
		g.releaseBufferedSize()
	}
	// Without the writes of a failed statement, all remaining ones have passed a check.
	if g.uncheckedPosition >= savepoint {
		g.undoneSize, g.checkedSize = g.undoneSize+g.bufferedSize-g.checkedSize, g.bufferedSize
	}
	g.measuredSize, g.addedSize, g.increment = 0, g.bufferedSize-g.undoneSize, nil
	g.isRestored = g.isRestored || g.reservedPosition >= savepoint
}

// mayExceedStorageBudget reports whether the upper bound on the growth does not fit, or home refuses all writes.
func (g *growth) mayExceedStorageBudget() bool {
	budget := &g.txn.database.budget
	return g.addedSize > 0 && (g.getBound() > max(0, budget.getFreeSize()) || budget.isOverWriteVolume.Load())
}

// checkStorageBudget ends a statement of a block. It is free unless the block is large or the database is close to its
// storage budget. What the statements of a COMMIT write is left to the commit's own check.
func (g *growth) checkStorageBudget(ctx context.Context) error {
	t := g.txn
	if g.checkedSize == g.bufferedSize || t.meter.IsCommitting() {
		return nil
	}
	isMeasuredLately := g.bufferedSize > smallBufferSize && g.addedSize < g.bufferedSize/remeasureDivisor
	if g.needsReservation() && !isMeasuredLately || g.mayExceedStorageBudget() {
		if err := t.retryRouting(ctx, func() error { return g.admitGrowth(ctx, isMeasuredLately) }); err != nil {
			return err
		}
	}
	g.checkedSize = g.bufferedSize
	return nil
}

// admitGrowth reserves twice the upper bound on the growth while that is far from the budget and home accepts it, and otherwise measures it.
func (g *growth) admitGrowth(ctx context.Context, isMeasuredLately bool) error {
	if isMeasuredLately {
		if isFitting, err := g.fitsByIncrement(ctx); isFitting || err != nil {
			return err
		}
	}
	if size := 2 * g.getBound(); 2*size < g.txn.database.budget.getFreeSize() && !g.mayExceedStorageBudget() {
		if err := g.reserveGrowth(ctx, &message.CheckGrowth{SizeDelta: size}); !sqlstate.HasCode(err, sqlstate.ConfigurationLimitExceeded) {
			return err
		}
	}
	decision, err := g.txn.makeDecision(ctx)
	if err != nil {
		return err
	}
	decision.SizeLimit = message.SizeLimitBudget
	return g.checkGrowth(ctx, decision)
}

// getSizeLimit returns what the commit must still fit in.
func (g *growth) getSizeLimit() message.SizeLimit {
	t := g.txn
	switch isChecked := g.checkedSize > 0 && g.checkedSize == g.bufferedSize; {
	case t.locks.options.IgnoresStorageBudget:
		return message.SizeLimitNone
	case isChecked && t.locks.isInteractive():
		if t.database.client.config.Settings.IsActive(clusterconfig.StorageReservationVersion) {
			if g.isRestored {
				return message.SizeLimitRestored
			} else if g.reservedSize > 0 {
				return message.SizeLimitReserved
			}
		}
		return message.SizeLimitNone
	case isChecked || t.meter.IsCommitting():
		return message.SizeLimitCeiling
	default:
		return message.SizeLimitBudget
	}
}

// checkGrowth measures the buffered writes, and asks home whether a commit with decision could store them.
func (g *growth) checkGrowth(ctx context.Context, decision message.Decision) error {
	check := &message.CheckGrowth{Decision: decision}
	var replacedKeys []keys.Span
	subtractReplacedSize := func() error {
		size, err := g.measureSpans(ctx, replacedKeys)
		check.SizeDelta, replacedKeys = check.SizeDelta-size, replacedKeys[:0]
		return err
	}
	err := g.txn.writes.iterateMutations(decision.Drops, func(mutation message.Mutation) (bool, error) {
		check.WrittenSize += mutation.GetWrittenSize()
		if mutation.IsWrite && !mutation.Condition.IsAbsent() {
			replacedKeys = append(replacedKeys, keys.Span{Start: bytes.Clone(mutation.Key)})
		}
		if len(replacedKeys) < maxMeasuredSpanCount {
			return true, nil
		}
		return true, subtractReplacedSize()
	})
	if err != nil {
		return err
	}
	if err := subtractReplacedSize(); err != nil {
		return err
	}
	check.SizeDelta += check.WrittenSize
	if err := g.reserveGrowth(ctx, check); err != nil {
		return err
	}
	g.measuredSize, g.addedSize, g.increment = g.reservedSize, 0, new(growthIncrement)
	return nil
}

func (g *growth) reserveGrowth(ctx context.Context, check *message.CheckGrowth) error {
	err := g.txn.call(ctx, g.txn.database.prefix, &message.Request{Body: check}, new(message.Response))
	if err == nil {
		g.reservedSize = check.SizeDelta - check.DroppedSize
		g.reservedPosition, g.isRestored = g.txn.writes.position, false
		g.setUnreservedSize(0)
	}
	return err
}

// measureSpans returns the stored size of sorted spans.
func (g *growth) measureSpans(ctx context.Context, spans []keys.Span) (int64, error) {
	t := g.txn
	t.meter.Pause()
	defer t.meter.Resume()
	return t.database.measureSpans(ctx, spans)
}

func (d *database) measureSpans(ctx context.Context, spans []keys.Span) (int64, error) {
	return d.processSpans(ctx, message.Request{}, spans, func(remaining []keys.Span) message.Body {
		return &message.Measure{Spans: remaining[:min(len(remaining), maxMeasuredSpanCount)]}
	})
}
