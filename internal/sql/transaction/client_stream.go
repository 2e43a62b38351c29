package transaction

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// ClientStream exchanges data with the client in the middle of a statement. Sent output ends the retry scope, so it first
// makes sure that the transaction can continue without a retry.
type ClientStream struct {
	runner *Runner
	// input is nil unless the retry scope has read from the client.
	input *keptInput
	// inputFields are the columns for which the client has encoded input.
	inputFields []exec.CopyField
}

// noticeOverhead is the memory of a short notice per byte of its message.
const noticeOverhead = 8

// CanStream reports whether sendOutput can succeed in the running statement.
func (c *ClientStream) CanStream() bool { return c.runner.execution == executingForClient }

// sendOutput sends the output so far in the middle of a statement, which can then no longer be retried.
func (c *ClientStream) sendOutput() error {
	r := c.runner
	if err := r.PrepareIrreversible(); err != nil {
		return err
	}
	r.storage.enableSchemaAdoption()
	return c.WaitForClient(r.output.Send)
}

// StreamRows is sendOutput for a caller that returns its error, and so can be restarted with locks.
func (c *ClientStream) StreamRows() error {
	r := c.runner
	if r.storage.mayHaveWrites && r.storage.hasRead && r.canRestartWithLocks() {
		return errNeedsLocks
	}
	if err := c.advanceAfterAdvisoryLock(); err != nil {
		return err
	}
	return c.sendOutput()
}

// StreamNotices is sendOutput for a caller that cannot fail. After a conflict it keeps the notices, and the statement's next read or check
// meets that conflict again. A transaction that only reads stays at its snapshot, as it does for streamed rows.
func (c *ClientStream) StreamNotices() error {
	r := c.runner
	err := c.advanceAfterAdvisoryLock()
	if err == nil && r.canRestartWithLocks() && c.mayCommitWrites() {
		r.storage.LockReads()
		err = r.Verifier.Check()
	}
	if IsRetryable(err) {
		return r.output.Charge()
	} else if err != nil {
		return err
	}
	return c.sendOutput()
}

// ShouldHoldNotices reports whether the running statement's notices are to stay in memory, because a conflict can be
// retried only while they are unsent.
func (c *ClientStream) ShouldHoldNotices() bool {
	r := c.runner
	return r.canRestartWithLocks() && (r.storage.hasRead || c.input != nil) && r.record.canRetain(0, noticeOverhead*r.output.GetSize())
}

// mayCommitWrites reports whether the implicit transaction has written or can still write. A STABLE routine can call any
// volatile function, which is unknown until that statement of its body is planned.
func (c *ClientStream) mayCommitWrites() bool {
	r := c.runner
	if r.storage.mayHaveWrites || !r.retryScope.isStatementReadOnly || !r.retryScope.isStatementLast {
		return true
	}
	for function := range catalog.IterateObjects[*catalog.Function](r.environment.Catalog) {
		if function.Volatility == catalog.Volatile && !function.IsProcedure && !function.ReturnType.Is(types.Trigger) {
			return true
		}
	}
	return false
}

// advanceAfterAdvisoryLock precedes the streaming of output. It completes RequireLatestSnapshot while a conflict can be retried.
func (c *ClientStream) advanceAfterAdvisoryLock() (err error) {
	r := c.runner
	if s, scope := &r.storage, &r.retryScope; s.hasAcquiredAdvisoryLock && s.hasRead && !s.isInteractive && scope.isWholeTransaction && scope.isRetryable() {
		_, err = s.Read(r.environment.StatementContext, []kv.Read{{Start: unusedKey}}, kv.ReadOptions{})
	}
	return err
}

// WaitForClient runs wait, which blocks on the client within a statement. A client that stops there is idle too.
func (c *ClientStream) WaitForClient(wait func() error) error {
	if txn := c.runner.storage.Txn; txn != nil {
		txn.SetClientWait(true)
		defer txn.SetClientWait(false)
	}
	return wait()
}
