package transaction

import (
	"context"
	"time"
)

// getTransactionID returns txid_current(), which the first call in a transaction allocates. A re-execution keeps it.
func (r *Runner) getTransactionID() (int64, error) {
	allocator := &r.database.transactionIDs
	for r.environment.TransactionID == 0 {
		if r.environment.TransactionID = allocator.TryAllocate(time.Now()); r.environment.TransactionID != 0 {
			break
		}
		if err := r.Wait(func(ctx context.Context) error { return allocator.Renew(ctx, r.database.Storage, r.meter, time.Now()) }); err != nil {
			return 0, err
		}
	}
	return r.environment.TransactionID, nil
}
