package backup

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/control"
)

// witnessTimeout bounds the requests to the store that another node waits for.
const witnessTimeout = 2 * time.Second

func (s *Store) probeWrite(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	return writeEmptyObject(ctx, s.bucket, s.clusterPrefix+"probe")
}

// InspectStore answers another node. It adds no identity.
func (u *Uploader) InspectStore(ctx context.Context, query control.StoreQuery) control.StoreReport {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	ids, err := u.config.Store.listStoreIDs(ctx)
	if err == nil && query.RequiresWrite {
		err = u.config.Store.probeWrite(ctx)
	}
	if last := u.identity.lastIDs.Load(); err != nil && last != nil {
		ids = *last
	}
	return control.StoreReport{IsReachable: err == nil, StoreIDs: ids}
}

// isStoreAvailableElsewhere reports whether at least half of the witnesses can write to their store.
func (u *Uploader) isStoreAvailableElsewhere(ctx context.Context) bool {
	reports, reachableCount := u.config.AskWitnesses(ctx, control.StoreQuery{RequiresWrite: true}), 0
	for _, report := range reports {
		if report.IsReachable {
			reachableCount++
		}
	}
	return reachableCount > 0 && 2*reachableCount >= len(reports)
}
