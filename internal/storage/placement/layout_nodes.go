package placement

import (
	"context"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
)

// ReadLayoutNodeIDs returns the nodes of the stored layout. Unlike gossip, it includes those that are down since this node's start.
func (c *Controller) ReadLayoutNodeIDs(ctx context.Context) ([]kv.NodeID, error) {
	txn := c.node.SystemDatabase.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	defer txn.Rollback()
	stored, err := readLayout(ctx, txn)
	if err != nil {
		return nil, err
	}
	return slices.Concat(stored.Groups...), nil
}
