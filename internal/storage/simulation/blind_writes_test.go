package simulation

import (
	"context"
	"encoding/binary"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
)

// The block workload's log and counter are seldom read, so their locks and patches are often deferred. The model keeps
// each as the amount of an item that is in no group.

const logItemID, counterItemID = itemCount, itemCount + 1

// initialCounterRow ends with the lowest byte of its count.
var initialCounterRow = fields.AppendInteger([]byte{fields.RowHeader, amountFieldID}, 1<<16)

func makeIncrementStep(id byte) blockStep {
	return func(table *itemTable) bool {
		(*table)[id] = item{group: groupCount, amount: (*table)[id].amount + 1}
		return true
	}
}

func (a *blockAttempt) appendLogEntry(context.Context) error {
	a.workload.lastLogID++
	a.trace, a.steps = append(a.trace, "log"), append(a.steps, makeIncrementStep(logItemID))
	return a.txn.Create(binary.BigEndian.AppendUint32(keys.AppendIndexID(nil, logIndexID), a.workload.lastLogID), item{}.encode())
}

func (a *blockAttempt) countLogEntries(ctx context.Context) error {
	span, entryCount := keys.MakeIndexSpan(logIndexID), 0
	a.trace = append(a.trace, "count log")
	for read, hasMore := (kv.Read{Start: span.Start, End: span.End}), true; hasMore; {
		results, err := a.txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return err
		}
		hasMore, entryCount = read.Advance(results[0]), entryCount+len(results[0].Pairs)
	}
	a.steps = append(a.steps, func(table *itemTable) bool { return (*table)[logItemID].amount == byte(entryCount) })
	return nil
}

func (a *blockAttempt) incrementCounter(ctx context.Context) error {
	key, patch := makeRelativeKey(patchedIndexID, 0), fields.AppendAddition(nil, amountFieldID, 32, 1)
	a.trace, a.steps = append(a.trace, "increment"), append(a.steps, makeIncrementStep(counterItemID))
	if isDeferred, err := a.txn.DeferPatch(ctx, key, patch); isDeferred || err != nil {
		return err
	}
	row, err := a.fetchCounterRow(ctx, kv.ReadOptions{Lock: kv.LockWait, IsBlind: true})
	if err != nil {
		return err
	}
	row, _ = fields.ApplyPatch(nil, row, patch)
	return a.txn.Put(key, row)
}

func (a *blockAttempt) readCounter(ctx context.Context) error {
	a.trace = append(a.trace, "read counter")
	row, err := a.fetchCounterRow(ctx, kv.ReadOptions{})
	a.steps = append(a.steps, func(table *itemTable) bool { return (*table)[counterItemID].amount == row[len(row)-1] })
	return err
}

func (a *blockAttempt) fetchCounterRow(ctx context.Context, options kv.ReadOptions) ([]byte, error) {
	results, err := a.txn.Read(ctx, []kv.Read{{Start: makeRelativeKey(patchedIndexID, 0)}}, options)
	if err != nil || len(results[0].Pairs) == 0 {
		return initialCounterRow, err
	}
	return results[0].Pairs[0].Value, nil
}
