package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/baltra/baltradb/internal/kv"
)

// A forced recovery of a database's other range needs a gap at home. While home is unavailable, the store holds that request, so
// that no snapshot precedes it, and it outlasts the recovering node.

func (s *Store) makeGapRequestPrefix() string { return s.clusterPrefix + "gaps/" }

// AddGapRequest records that the database of name needs a message.MarkBackupGap.
func (s *Store) AddGapRequest(ctx context.Context, name string) error {
	return s.writeMarker(ctx, s.makeGapRequestPrefix()+name)
}

// DeleteGapRequest follows that message.
func (s *Store) DeleteGapRequest(ctx context.Context, name string) error {
	return ignoreMissingObject(s.deleteKey(ctx, s.makeGapRequestPrefix()+name))
}

// markRequestedGap serves the request for name, if there is one.
func (c *Config) markRequestedGap(ctx context.Context, name string) error {
	probeContext, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	isRequested, err := c.Store.hasKey(probeContext, c.Store.makeGapRequestPrefix()+name)
	if err == nil && isRequested {
		if err := c.Client.OpenChangeLog(name).MarkGap(ctx); err != nil {
			return err
		}
		err = c.Store.DeleteGapRequest(ctx, name)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", kv.ErrHistoryUnavailable, err)
	}
	return nil
}

// markRequestedGaps serves all requests.
func (c *Config) markRequestedGaps(ctx context.Context) error {
	var names []string
	err := c.Store.visitNames(ctx, c.Store.makeGapRequestPrefix(), func(listed listedKey) bool {
		names = append(names, listed.name)
		return true
	})
	for _, name := range names {
		err = errors.Join(err, c.markRequestedGap(ctx, name))
	}
	return err
}
