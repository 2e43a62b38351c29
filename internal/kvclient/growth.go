package kvclient

import (
	"bytes"
	"context"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Clients ignore an error at COMMIT, so the storage budget is checked at the statements of a block. The size of the
// written values bounds the growth from above, at no cost. Only if that bound does not fit is the growth measured. A large
// block also reserves its growth at home, which bounds what concurrent blocks can add together.

const (
	// recordOverhead is what a buffered write takes on disk, beyond its key and value.
	recordOverhead = 16
	// A transaction of more than smallBufferSize is measured again only after it has grown by 1/remeasureDivisor, so that
	// the time of all measurements stays linear in its size.
	smallBufferSize  = 64 << 10
	remeasureDivisor = 32
	// maxMeasuredSpanCount bounds the spans of one message.Measure.
	maxMeasuredSpanCount = 1024
)

// growth tracks a transaction's effect on the size of its database.
type growth struct {
	// bufferedSize counts every buffered write, even a replaced one.
	bufferedSize int64
	// measuredSize is the result of the last measurement, and addedSize bounds the growth since.
	measuredSize, addedSize int64
	// checkedSize is bufferedSize at the last checkStorageBudget that has passed.
	checkedSize int64
	// reservedSize is the growth that home has last accepted.
	reservedSize int64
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

func newCommitSizeError() error {
	return newCommitLimitError("write far more than storage_bytes allows")
}

// bufferWrite adds a write or a condition to the buffer, unless the database's transactions on this node have buffered
// more than it could ever store.
func (t *txn) bufferWrite(key []byte, added version) error {
	budget, size := &t.database.budget, int64(len(key)+len(added.value))
	if t.writes.isEmpty() {
		t.releaseBufferedSize()
	}
	t.growth.bufferedSize += size + recordOverhead
	if len(added.value) > 0 {
		t.growth.addedSize += size
	}
	totalSize := budget.bufferedSize.Add(size + recordOverhead)
	// Small transactions proceed beside a large one that has used up the allowance.
	if maxSize := budget.maxStorageSize.Load(); t.growth.bufferedSize > smallBufferSize && maxSize != 0 &&
		totalSize > admission.GetStorageCeiling(max(maxSize, budget.storageBytes.Load())) {
		if t.meter.IsCommitting() {
			return newCommitSizeError()
		}
		return admission.NewThrottleError("storage", time.Second).
			WithDetail("Uncommitted writes of %d bytes are too many for storage_bytes (%d). Commit in smaller transactions.", totalSize, maxSize)
	}
	return t.writes.add(key, added)
}

// releaseBufferedSize follows the discarding of all writes.
func (t *txn) releaseBufferedSize() {
	if t.growth.bufferedSize != 0 {
		t.database.budget.bufferedSize.Add(-t.growth.bufferedSize)
	}
	t.growth = growth{}
}

// invalidateMeasurement follows a rollback to a savepoint, which may have undone deletions.
func (t *txn) invalidateMeasurement() {
	if t.writes.isEmpty() {
		t.releaseBufferedSize()
	}
	t.growth.measuredSize, t.growth.addedSize = 0, t.growth.bufferedSize
}

// mayExceedStorageBudget reports whether the upper bound on the growth does not fit, or home refuses all writes.
func (t *txn) mayExceedStorageBudget() bool {
	budget := &t.database.budget
	return t.growth.addedSize > 0 && (t.growth.getBound() > max(0, budget.getFreeSize()) || budget.isOverWriteVolume.Load())
}

// checkStorageBudget ends a statement of a block. It is free unless the block is large or the database is close to its
// storage budget. What the statements of a COMMIT write is left to the commit's own check.
func (t *txn) checkStorageBudget(ctx context.Context) error {
	g := &t.growth
	if g.checkedSize == g.bufferedSize || t.meter.IsCommitting() {
		return nil
	}
	isMeasuredLately := g.bufferedSize > smallBufferSize && g.addedSize < g.bufferedSize/remeasureDivisor
	needsReservation := t.isInteractive && g.getBound() > max(smallBufferSize, g.reservedSize)
	if !isMeasuredLately && (needsReservation || t.mayExceedStorageBudget()) {
		if err := t.retryRouting(ctx, func() error { return t.admitGrowth(ctx) }); err != nil {
			return err
		}
	}
	g.checkedSize = g.bufferedSize
	return nil
}

// admitGrowth reserves twice the upper bound on the growth while that is far from the budget, and otherwise measures it.
func (t *txn) admitGrowth(ctx context.Context) error {
	if size := 2 * t.growth.getBound(); 2*size < t.database.budget.getFreeSize() && !t.mayExceedStorageBudget() {
		return t.reserveGrowth(ctx, &message.CheckGrowth{SizeDelta: size})
	}
	decision, err := t.makeDecision(ctx)
	if err != nil {
		return err
	}
	decision.SizeLimit = message.SizeLimitBudget
	return t.checkGrowth(ctx, decision)
}

// getSizeLimit returns what the commit must still fit in.
func (t *txn) getSizeLimit() message.SizeLimit {
	switch isChecked := t.growth.checkedSize > 0 && t.growth.checkedSize == t.growth.bufferedSize; {
	case isChecked && t.isInteractive, t.locks.options.IgnoresStorageBudget:
		return message.SizeLimitNone
	case isChecked || t.meter.IsCommitting():
		return message.SizeLimitCeiling
	default:
		return message.SizeLimitBudget
	}
}

// checkGrowth measures the buffered writes, and asks home whether a commit with decision could store them.
func (t *txn) checkGrowth(ctx context.Context, decision message.Decision) error {
	check := &message.CheckGrowth{Decision: decision}
	var replacedKeys []keys.Span
	subtractReplacedSize := func() error {
		size, err := t.measureSpans(ctx, replacedKeys)
		check.SizeDelta, replacedKeys = check.SizeDelta-size, replacedKeys[:0]
		return err
	}
	err := t.writes.iterateMutations(decision.Drops, func(mutation message.Mutation) (bool, error) {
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
	if err := t.reserveGrowth(ctx, check); err != nil {
		return err
	}
	t.growth.measuredSize, t.growth.addedSize = t.growth.reservedSize, 0
	return nil
}

func (t *txn) reserveGrowth(ctx context.Context, check *message.CheckGrowth) error {
	err := t.call(ctx, t.database.prefix, &message.Request{Body: check}, new(message.Response))
	if err == nil {
		t.growth.reservedSize = check.SizeDelta - check.DroppedSize
	}
	return err
}

// measureSpans returns the stored size of sorted spans.
func (t *txn) measureSpans(ctx context.Context, spans []keys.Span) (int64, error) {
	t.meter.Pause()
	defer t.meter.Resume()
	return t.database.measureSpans(ctx, spans)
}

func (d *database) measureSpans(ctx context.Context, spans []keys.Span) (int64, error) {
	return d.processSpans(ctx, message.Request{}, spans, func(remaining []keys.Span) message.Body {
		return &message.Measure{Spans: remaining[:min(len(remaining), maxMeasuredSpanCount)]}
	})
}
