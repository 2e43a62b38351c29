package placement

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// FindLedRange returns the range of key, or control.ErrNotLeader.
func (c *Controller) FindLedRange(key []byte) (replica.RangeStatus, error) {
	status, isLocal := c.node.Store.FindRange(key)
	if !isLocal || status.LeaderNodeID != c.node.ID {
		return status, control.ErrNotLeader
	}
	return status, nil
}

// translateError makes the caller of a procedure retry if the range or its leader has changed, or it will be ready soon.
func (c *Controller) translateError(ctx context.Context, before *kv.RangeDescriptor, err error) error {
	after, isLocal := c.node.Store.GetRange(before.RangeID)
	hasChanged := !isLocal || after.LeaderNodeID != c.node.ID || after.Descriptor.Generation != before.Generation
	if err != nil && (hasChanged || ctx.Err() != nil || errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrReplicaBehind)) {
		return control.ErrNotLeader
	}
	return err
}

// handleSplit serves control.SplitProcedure.
func (c *Controller) handleSplit(ctx context.Context, key []byte, none control.None) (control.None, error) {
	if keys.IsInsideDatabase(key) {
		indexOffset := len(keys.GetDatabasePrefix(key)) + keys.IncarnationLength
		if len(key) <= indexOffset || key[indexOffset] < keys.FirstUserIndexID {
			return none, fmt.Errorf("split key %x would separate a database's header from its catalog", key)
		}
	}
	for {
		status, err := c.FindLedRange(key)
		if err != nil {
			return none, err
		}
		descriptor := status.Descriptor
		if bytes.Equal(descriptor.Span.Start, key) {
			// A merge that is under way or due must not undo the request at once.
			c.withState(func() {
				if led := c.ranges[descriptor.RangeID]; led != nil {
					led.coolSince = c.planner.now
				}
			})
			return none, nil
		}
		if err := c.splitAtKeys(ctx, descriptor.RangeID, listSplitKeys(descriptor.Span, key)); err != nil {
			return none, c.translateError(ctx, descriptor, err)
		}
	}
}

// handleTransfer serves control.TransferProcedure.
func (c *Controller) handleTransfer(ctx context.Context, key []byte, target kv.NodeID) (control.None, error) {
	status, err := c.FindLedRange(key)
	if err != nil || target == c.node.ID {
		return control.None{}, err
	}
	descriptor := status.Descriptor
	if !hasReplica(descriptor, target) {
		return control.None{}, fmt.Errorf("node %d holds no replica of range %d", target, descriptor.RangeID)
	}
	var led *ledRange
	c.withState(func() { led = c.ranges[descriptor.RangeID] })
	if led == nil {
		return control.None{}, control.ErrNotLeader
	}
	err = c.executeAction(ctx, led, &action{kind: actionTransfer, descriptor: descriptor, target: target, reason: reasonOperator})
	return control.None{}, c.translateError(ctx, descriptor, err)
}
