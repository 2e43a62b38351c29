package command

import (
	"errors"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/hotrow"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sql/types"
)

// An update of one row has four shortcuts. See journal/explicit-transactions.md, journal/single-row-update.md and
// journal/hot-row-batching.md.

// deliverBlindUpdate is deliverResult for a blind update in a block.
func (e *Executor) deliverBlindUpdate(p *portal.Portal, options portal.Options) error {
	err := kv.ErrNotPatched
	// A row limit can suspend the portal, which needs a started cursor.
	if key, patch := p.Cursor.MakePatch(); patch != nil && (options.MaxRowCount == 0 || !p.Result.ReturnsRows) {
		err = e.Runner.DeferPatch(key, patch)
	}
	if errors.Is(err, kv.ErrNotPatched) {
		return e.Runner.RunBlindUpdate(func() error { return e.deliverResult(p, options) })
	} else if err == nil {
		err = e.prepareResult(p)
	}
	if err != nil {
		return err
	}
	if err := e.writePatchedRow(p, options, p.Cursor.MakeBlindResultRow); err != nil {
		return err
	}
	return e.completeResult(p, options.IsLast)
}

// canDelegate reports whether a started portal is a whole transaction that writes.
func (e *Executor) canDelegate(p *portal.Portal, options portal.Options) bool {
	return p.Compiled != nil && p.Compiled.ModifiesData && options.IsLast && options.MaxRowCount == 0 && e.hotRows != nil &&
		e.Runner.CanDelegate()
}

// deliverDelegatedResult is deliverResult for a statement that storage or a batch may commit.
func (e *Executor) deliverDelegatedResult(p *portal.Portal, options portal.Options) (err error) {
	ownTxn := e.environment.Txn
	e.claim = hotrow.Claim{Txn: ownTxn, Queues: e.hotRows}
	e.environment.Txn = &e.claim
	defer func() {
		e.claim.Release(err)
		e.environment.Txn = ownTxn
	}()
	err = e.commitPatch(p, options)
	if errors.Is(err, kv.ErrNotPatched) {
		if err = e.deliverResult(p, options); err == nil {
			return nil
		}
	}
	if errors.Is(err, hotrow.ErrRowContended) {
		e.environment.Txn = ownTxn
		err = e.commitContended(p, options, e.claim.Row)
	}
	if errors.Is(err, transaction.ErrNotBatched) {
		return e.Runner.RequireOwnTransaction()
	} else if err != nil {
		return err
	}
	e.environment.Meter.ChargeReplication()
	e.Runner.FinishDelegated()
	return e.completeResult(p, true)
}

// commitContended has a batch commit the statement of a started portal, on the row's owner or else on this node.
func (e *Executor) commitContended(p *portal.Portal, options portal.Options, row kv.Read) error {
	p.HasFailed = false // The cursor has only been refused its first read, so it can be reused.
	p.CloseCursor()
	e.Runner.ReleaseOwnLocks()
	ctx, cancel := e.Runner.LimitLockWait(e.environment.StatementContext)
	defer cancel()
	if err := e.forwardStatement(ctx, p, options, row); !errors.Is(err, hotrow.ErrNotForwarded) {
		return err
	}
	meter := e.environment.Meter
	meter.Pause()
	defer meter.Resume()
	outcome := e.hotRows.RunInBatch(ctx, hotrow.Statement{
		Runner: e.Runner, Row: row, SessionID: uint64(e.connection.GetBackendPID()),
		Execute: func() (bool, error) { return e.executeInBatch(p, options, func() error { return e.startPortal(p) }) },
	})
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

// commitPatch executes and commits an autocommit statement in one request, and writes its rows. It returns
// kv.ErrNotPatched, without any effect, if the statement needs the executor.
func (e *Executor) commitPatch(p *portal.Portal, options portal.Options) error {
	key, patch := p.Cursor.MakePatch()
	if patch == nil {
		return kv.ErrNotPatched
	}
	if err := e.prepareResult(p); err != nil {
		return err
	}
	value, err := e.Runner.CommitPatch(key, patch, p.Result.ReturnsRows)
	if err != nil {
		return err
	}
	return e.writePatchedRow(p, options, func() ([]types.Datum, error) { return p.Cursor.DecodePatchedRow(value) })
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
