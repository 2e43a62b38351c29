package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/baltra/baltradb/internal/kv/message"
)

// The timeouts of a job cover neither the time between its steps nor a suspension of the machine. After such a pause, the Collector
// may have deleted its objects, so neither the manifest nor the index gets them.

var errExpiredExport = fmt.Errorf("%w: its objects are too old to be recorded", errSuperseded)

// getRemainingLifetime returns for how long the objects of e may still be recorded. A result of zero is final.
func (c *Config) getRemainingLifetime(e *export) time.Duration {
	// This exceeds getUploadTimeout. The Collector deletes no object before the age of one window.
	maxAge := c.getWindow() / 4 * 3
	remaining := maxAge
	for _, extent := range e.extents {
		if startTime := extent.entry.Object.Time; startTime != 0 {
			remaining = min(remaining, maxAge-time.Duration(c.getTime()-startTime)*time.Microsecond)
		}
	}
	if e.isExpired = e.isExpired || remaining <= 0; e.isExpired {
		return 0
	}
	return remaining
}

// updateIndexBeforeExpiry calls update with a context that ends with the lifetime of e.
func (c *Config) updateIndexBeforeExpiry(ctx context.Context, e *export, update func(context.Context) error) error {
	remaining := c.getRemainingLifetime(e)
	if remaining == 0 {
		return errExpiredExport
	}
	ctx, cancel := context.WithTimeout(ctx, remaining)
	defer cancel()
	return update(ctx)
}

// indexImage adds the result of exportImage, which is in the store and in the manifest, to the index.
func (e *export) indexImage(ctx context.Context) error {
	update := &message.UpdateExtents{DatabaseID: e.database.id, Added: []message.Extent{e.extents[0].entry.Extent}, StoreID: e.page.State.StoreID}
	return e.config.updateIndexBeforeExpiry(ctx, e, func(ctx context.Context) error { return e.log.UpdateExtents(ctx, update) })
}
