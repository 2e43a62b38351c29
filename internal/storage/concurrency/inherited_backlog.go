package concurrency

import (
	"bytes"
	"math"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// minStoredBacklogSize keeps the size of a usual backlog out of the usage record, which would need more writes.
const minStoredBacklogSize = 4 << 10

// storedBacklog tells the next leadership how much of the link a backlog needs, and how much of it is acknowledged. The
// fields are those of backupBacklog. size lags by less than a factor of two, and by less than backlogPartSize.
type storedBacklog struct{ size, heldSize int }

func (v *view) getStoredBacklogLocked() storedBacklog {
	if v.backlog.size < minStoredBacklogSize || !v.leader.server.config.Settings.IsActive(clusterconfig.BacklogSizeVersion) {
		return storedBacklog{}
	}
	return storedBacklog{size: v.backlog.size, heldSize: v.backlog.heldSize}
}

// storeBacklogLocked makes pending store the sizes of the backlog, if they have changed.
func (a *attempt) storeBacklogLocked(pending *proposal) {
	if a.view.getStoredBacklogLocked() != a.view.usage.backlog {
		a.storeUsageWithoutChargeLocked(pending)
	}
}

// inheritBacklogLocked reports the stored backlog of a new view to the node. One without a stored size counts as acknowledged.
func (v *view) inheritBacklogLocked(now time.Duration) {
	backlog, stored := &v.backlog, v.usage.backlog
	backlog.backupExcess = v.usage.excess
	if v.backup.PendingVersion == 0 || v.backup.HasGap || v.leader.server.config.Backup == nil {
		return
	}
	backlog.inheritedVersion, backlog.heldSize = v.loggedAt, stored.heldSize
	if acknowledgedSize := max(stored.size, backlog.excessSize, 1) - stored.heldSize; acknowledgedSize > 0 {
		lastVersion := v.loggedAt
		if stored.heldSize > 0 && backlog.excessVersion > v.backup.PendingVersion {
			// An export ends before the excess.
			lastVersion = backlog.excessVersion - 1
		}
		backlog.addChange(lastVersion, acknowledgedSize)
	}
	if stored.heldSize > 0 {
		backlog.addChange(v.loggedAt, stored.heldSize)
	}
	v.updateNodeBacklogLocked(now)
}

// loadInheritedBacklogs loads the views of the range's databases with a stored backlog, so that the node's other commits and
// uploads allow for them before the uploader's next round.
func (s *Server) loadInheritedBacklogs(rangeLeader *leader) {
	span := rangeLeader.span.Intersect(keys.DatabasesSpan)
	if s.config.Backup == nil || span.IsEmpty() || rangeLeader.isStopped.Load() {
		return
	}
	var prefixes [][]byte
	s.useEngine(func() {
		// The uploader's search reads the same records, and reports an error.
		_ = mvcc.IterateSpace(s.config.Engine, keys.UsageSpace, span, func(clusterKey, value []byte) (bool, error) {
			usage, state, err := decodeUsage(value)
			if err == nil && usage.backlog.size > 0 && state.PendingVersion != 0 && !state.HasGap {
				prefix := bytes.Clone(keys.GetDatabasePrefix(clusterKey))
				prefixes = append(prefixes, prefix)
				s.config.Backup.ObserveChange(keys.GetDatabaseName(prefix), state.PendingTime, false)
			}
			return true, err
		})
	})
	request := message.Request{Body: &message.ReadChanges{After: math.MaxInt64}}
	for _, prefix := range prefixes {
		s.Handle(prefix, request.Append(nil), discardingResponder{})
	}
}
