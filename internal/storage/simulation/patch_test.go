package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var errNotPatched = errors.New("the patch was not applied")

// The counter row is incremented by one-request updates and by locking transactions, and read without locks. It precedes
// every split key, so it stays in the home range.
var (
	counterRowKey  = makeRelativeKey(counterIndexID, 0)
	incrementPatch = fields.AppendAddition(nil, 1, 64, 1)
)

// incrementRecord is one increment or read of the counter row, as its client saw it.
type incrementRecord struct {
	outcome            transactionOutcome
	isRead             bool
	startTime, endTime time.Duration
	// row is the value that a committed operation returned, if it returned one.
	row []byte
	// forwardedCommitID is set if the increment is delegated. fenceOutcomes are the answers of its fences.
	forwardedCommitID kv.ForwardedCommitID
	fenceOutcomes     []transactionOutcome
}

func makeCounterRow(count int) []byte { return fields.AppendInteger([]byte{1, 1}, int64(count)) }

func readCounterRow(ctx context.Context, txn kv.Txn, lock kv.LockMode) ([]byte, error) {
	results, err := txn.Read(ctx, []kv.Read{{Start: counterRowKey}}, kv.ReadOptions{Lock: lock})
	if err != nil {
		return nil, err
	}
	return results[0].Pairs[0].Value, nil
}

func (c *transactionCluster) incrementCounter(database kv.Database, history *databaseHistory) (err error) {
	ctx, txn := context.Background(), beginTransaction(database, false)
	defer txn.Rollback()
	txn.StartStatement()
	if c.drawBool(0.15) {
		return c.fenceIncrement(database, history)
	}
	record := &incrementRecord{startTime: c.now, isRead: c.drawBool(0.3)}
	history.increments = append(history.increments, record)
	switch {
	case record.isRead:
		record.row, err = readCounterRow(ctx, txn, kv.LockNone)
	case c.drawBool(0.6):
		var result kv.PatchResult
		result, err = txn.CommitPatch(ctx, counterRowKey, incrementPatch, c.drawBool(0.8))
		record.row = result.Value
		if !result.IsApplied && err == nil {
			err = errNotPatched
		}
	default:
		record.forwardedCommitID = database.NewForwardedCommitID()
		if record.row, err = readCounterRow(ctx, txn, kv.LockWait); err == nil {
			record.row, _ = fields.ApplyPatch(nil, record.row, incrementPatch)
			require.NoError(c.t, txn.Put(counterRowKey, record.row))
			txn.SetForwardedCommits([]kv.ForwardedCommit{{ID: record.forwardedCommitID, Reply: record.row}})
			_, err = txn.Commit(ctx)
		}
	}
	record.endTime = c.now
	if err == nil {
		record.outcome = outcomeCommitted
	} else if !sqlstate.HasCode(err, sqlstate.StatementCompletionUnknown) {
		record.outcome = outcomeAborted
	}
	if _, isFenced := errors.AsType[*kv.FencedError](err); isFenced || errors.Is(err, errNotPatched) {
		return nil
	}
	return err
}

// fenceIncrement fences the latest delegated increment, which may be committing.
func (c *transactionCluster) fenceIncrement(database kv.Database, history *databaseHistory) error {
	for _, record := range slices.Backward(history.increments) {
		if record.forwardedCommitID == (kv.ForwardedCommitID{}) {
			continue
		}
		reply, isCommitted, err := database.FenceForwardedCommit(context.Background(), record.forwardedCommitID)
		if isCommitted {
			require.Equal(c.t, record.row, reply)
			record.fenceOutcomes = append(record.fenceOutcomes, outcomeCommitted)
		} else if err == nil {
			record.fenceOutcomes = append(record.fenceOutcomes, outcomeAborted)
		}
		return err
	}
	return nil
}

// checkCounterRow checks that each increment is applied once, and that every returned count respects real time.
func (c *transactionCluster) checkCounterRow(database kv.Database, history *databaseHistory) {
	txn := beginTransaction(database, false)
	defer txn.Rollback()
	finalRow, err := readCounterRow(context.Background(), txn, kv.LockWait)
	require.NoError(c.t, err)
	records := append(history.increments, &incrementRecord{outcome: outcomeCommitted, isRead: true, startTime: c.now, endTime: c.now, row: finalRow})
	for _, record := range records {
		for _, outcome := range record.fenceOutcomes {
			if record.outcome != outcomeCommitted && record.outcome != outcomeAborted && outcome == outcomeAborted {
				record.outcome = outcomeAborted
			} else if isKnown := record.outcome == outcomeCommitted || record.outcome == outcomeAborted; isKnown && record.outcome != outcome {
				c.t.Fatalf("%s: a fence contradicts %+v", history.name, *record)
			}
		}
	}
	countsByRow, isReturned := map[string]int{}, map[int]bool{}
	for count := range len(records) {
		countsByRow[string(makeCounterRow(count))] = count
	}
	for _, record := range records {
		if record.outcome != outcomeCommitted || record.row == nil {
			continue
		}
		count, isValid := countsByRow[string(record.row)]
		minCount, maxCount := 0, 0
		for _, other := range records {
			isEarlier := other.outcome == outcomeCommitted && other.endTime < record.startTime
			if !other.isRead && (isEarlier || other == record) {
				minCount++
			}
			if !other.isRead && other.outcome != outcomeAborted && other.startTime <= record.endTime {
				maxCount++
			}
			if isEarlier && countsByRow[string(other.row)] > count {
				c.t.Fatalf("%s: %+v returned a lower count than the earlier %+v", history.name, *record, *other)
			}
		}
		if !isValid || count < minCount || count > maxCount || !record.isRead && isReturned[count] {
			c.t.Fatalf("%s: %+v returned count %d, expected an unrepeated one from %d to %d", history.name, *record, count, minCount, maxCount)
		}
		isReturned[count] = isReturned[count] || !record.isRead
	}
}
