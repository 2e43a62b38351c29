package exec

// DeferredChecks holds a transaction's deferred foreign key checks and its SET CONSTRAINTS modes.
type DeferredChecks struct{}

// DeferredMark is a position in a DeferredChecks.
type DeferredMark struct{}

// Mark returns the current position, for a savepoint or a statement restart.
func (d *DeferredChecks) Mark() DeferredMark { return DeferredMark{} }

// RollbackTo restores the state at mark.
func (d *DeferredChecks) RollbackTo(mark DeferredMark) {}

// Reset ends the transaction.
func (d *DeferredChecks) Reset() {}

// Flush runs the pending checks. Call it before every commit.
func (d *DeferredChecks) Flush(environment *Environment) error { return nil }

type mutationQueue struct{}
