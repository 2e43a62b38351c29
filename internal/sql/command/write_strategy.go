package command

import (
	"errors"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/hotrow"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sql/types"
)

// writeStrategy is how a statement's writes reach storage. See journal/explicit-transactions.md, journal/single-row-update.md
// and journal/hot-row-batching.md.
type writeStrategy uint8

const (
	// strategyBuffered leaves the writes, if there are any, to the commit of the session's transaction.
	strategyBuffered writeStrategy = iota
	// strategyBlindUpdate, in a block, does not wait for the replication of its row's last update.
	strategyBlindUpdate
	// strategyDeferredPatch has the block's commit apply a patch. If storage declines, it continues as strategyBlindUpdate.
	strategyDeferredPatch
	// strategyAutocommit joins a batch if other statements are updating the row that it locks first.
	strategyAutocommit
	// strategyAutocommitPatch executes and commits in one request. If storage declines, it continues as strategyAutocommit.
	strategyAutocommitPatch
)

// chooseWriteStrategy is called once for each execution of a started portal.
func (e *Executor) chooseWriteStrategy(p *portal.Portal, options portal.Options) writeStrategy {
	if p.Compiled == nil || !p.Compiled.ModifiesData || p.Compiled.HasPolicies {
		return strategyBuffered
	}
	isAutocommit := options.IsLast && options.MaxRowCount == 0 && e.hotRows != nil && e.Runner.Autocommit.IsEligible()
	switch {
	case isAutocommit && p.Cursor.HasPatch():
		return strategyAutocommitPatch
	case isAutocommit:
		return strategyAutocommit
	case !e.Runner.IsReplayable() || !p.Compiled.IsBlindUpdate():
		return strategyBuffered
	// A row limit can suspend the portal, which needs a started cursor.
	case p.Cursor.HasPatch() && (options.MaxRowCount == 0 || !p.Result.ReturnsRows):
		return strategyDeferredPatch
	}
	return strategyBlindUpdate
}

// executeWithStrategy runs a started portal, and buffers its rows.
func (e *Executor) executeWithStrategy(p *portal.Portal, options portal.Options, strategy writeStrategy) error {
	switch strategy {
	case strategyDeferredPatch:
		if isDeferred, err := e.deferPatch(p, options); isDeferred || err != nil {
			return err
		}
		fallthrough
	case strategyBlindUpdate:
		return e.Runner.RunBlindUpdate(func() error { return e.writeRows(p, options) })
	case strategyAutocommitPatch:
		if isApplied, err := e.commitPatch(p, options); isApplied || err != nil {
			return err
		}
		fallthrough
	case strategyAutocommit:
		return e.executeAutocommitWrite(p, options)
	default:
		return e.writeRows(p, options)
	}
}

// deferPatch reports false, without any effect, if the statement needs the executor.
func (e *Executor) deferPatch(p *portal.Portal, options portal.Options) (isDeferred bool, err error) {
	key, patch := p.Cursor.MakePatch()
	if patch == nil {
		return false, nil
	} else if isDeferred, err := e.Runner.DeferPatch(key, patch); !isDeferred {
		return false, err
	} else if err := e.prepareResult(p); err != nil {
		return true, err
	}
	return true, e.writePatchedRow(p, options, p.Cursor.MakeBlindResultRow)
}

// executeAutocommitWrite holds the claim of the statement's row until EndExecution, which follows the commit.
func (e *Executor) executeAutocommitWrite(p *portal.Portal, options portal.Options) error {
	autocommit := &e.Runner.Autocommit
	contendedRow, err := autocommit.RunWithClaim(&e.claim, func() error { return e.writeRows(p, options) })
	if contendedRow == nil {
		return err
	}
	if err = e.commitContended(p, options, *contendedRow); errors.Is(err, transaction.ErrNotBatched) {
		return autocommit.RequireOwnTransaction()
	} else if err == nil {
		e.finishForwardedCommit()
	}
	return err
}

// finishForwardedCommit follows a commit by storage or a batch.
func (e *Executor) finishForwardedCommit() {
	e.environment.Meter.ChargeReplication()
	e.Runner.Autocommit.MarkCommitted()
}

// commitContended has a batch commit the statement of a started portal, on the row's owner or else on this node.
func (e *Executor) commitContended(p *portal.Portal, options portal.Options, row kv.Read) error {
	p.HasFailed = false // The cursor has only been refused its first read, so it can be reused.
	p.CloseCursor()
	e.Runner.Autocommit.ReleaseOwnLocks()
	ctx, cancel := e.Runner.Session.LimitLockWait(e.environment.StatementContext)
	defer cancel()
	if err := e.forwardStatement(ctx, p, options, row); !errors.Is(err, hotrow.ErrNotForwarded) {
		return err
	}
	meter := e.environment.Meter
	meter.Pause()
	defer meter.Resume()
	statement := hotrow.Statement{
		Runner: e.Runner, Row: row, SessionID: uint64(e.connection.GetBackendPID()),
		Execute: func() (bool, error) { return e.executeInBatch(p, options, func() error { return e.startPortal(p) }) },
	}
	var outcome hotrow.Outcome
	e.Runner.Autocommit.RunCommit(func() { outcome = e.hotRows.RunInBatch(ctx, statement) })
	meter.RecordStorageCost(outcome.Cost)
	return outcome.Err
}

func (e *Executor) executeInBatch(p *portal.Portal, options portal.Options, start func() error) (hasWrites bool, err error) {
	defer p.CloseCursor()
	p.Rewind()
	if err := start(); err != nil {
		return false, err
	}
	err = e.writeRows(p, options)
	return p.HasWrites(), err
}

// commitPatch executes and commits a statement in one request, and buffers its rows. It reports false, without any effect,
// if the statement needs the executor.
func (e *Executor) commitPatch(p *portal.Portal, options portal.Options) (isApplied bool, err error) {
	key, patch := p.Cursor.MakePatch()
	if patch == nil {
		return false, nil
	} else if err := e.prepareResult(p); err != nil {
		return false, err
	}
	result, err := e.Runner.Autocommit.CommitPatch(key, patch, p.Result.ReturnsRows)
	if !result.IsApplied {
		return false, err
	}
	e.finishForwardedCommit()
	return true, e.writePatchedRow(p, options, func() ([]types.Datum, error) { return p.Cursor.DecodePatchedRow(result.Value) })
}

// writePatchedRow ends the execution of a portal whose one row storage updates.
func (e *Executor) writePatchedRow(p *portal.Portal, options portal.Options, makeRow func() ([]types.Datum, error)) error {
	e.describeResult(p, options)
	if p.Result.ReturnsRows {
		row, err := makeRow()
		if err != nil {
			return err
		}
		*e.output.Data = e.output.Client.AppendRow(*e.output.Data, &p.Result, row)
	}
	p.RowCount, p.IsExhausted = 1, true
	p.CloseCursor()
	return nil
}
