package sql

import (
	"context"
	"errors"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/exec"
)

// An UPDATE of one row by its primary key has two shortcuts. See journal/explicit-transactions.md and
// journal/single-row-update.md.

// isBlindUpdate reports whether a statement updates one row by its primary key, and shows the client only whether that
// row exists. Transaction blocks then pass the row's lock on without waiting for each other's replication.
func isBlindUpdate(compiled *exec.Statement) bool {
	if compiled == nil || compiled.ReturnsRows {
		return false
	}
	update, _ := compiled.FindKeyUpdate()
	return update != nil
}

// deliverBlindResult is deliverResult for a blind update. The transaction's history must be complete, because a change
// of the leader fails a blind read's transaction, and only a replay hides that.
func (s *Session) deliverBlindResult(current step) error {
	s.isUpdatingBlindly = true
	defer func() { s.isUpdatingBlindly = false }()
	return s.deliverResult(current.portal, current.ExecuteOptions)
}

// commitPatch executes and commits an autocommit statement in one request, and writes its rows. It returns
// kv.ErrNotPatched, without any effect, if the statement needs the executor.
func (s *Session) commitPatch(current step) error {
	p, ctx := current.portal, s.environment.StatementContext
	key, patch := p.cursor.MakePatch()
	if patch == nil {
		return kv.ErrNotPatched
	}
	if err := s.claimingTxn.claimKey(key); err != nil {
		return err
	}
	if err := s.prepareResult(p); err != nil {
		return err
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	s.transaction.isCommitting = true
	value, err := s.transaction.txn.CommitPatch(ctx, key, patch, p.result.ReturnsRows)
	if err != nil {
		s.transaction.isCommitting = !errors.Is(err, kv.ErrNotPatched)
		return err
	}
	// The statement has committed, so it is no longer subject to cancellation, limits or a retry.
	s.describeResult(p, current.ExecuteOptions)
	if p.result.ReturnsRows {
		row, err := p.cursor.DecodePatchedRow(value)
		if err != nil {
			return err
		}
		s.Output = s.options.Client.AppendRow(s.Output, &p.result, row)
	}
	p.rowCount, p.isExhausted = 1, true
	p.closeCursor()
	return nil
}
