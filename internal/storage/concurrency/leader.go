package concurrency

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// leader is the state of one replica.Leadership.
//
// A snapshot is the highest applied version, and a version becomes visible only through the range's log. A later
// leadership therefore starts above every snapshot and every visible commit, with no ceiling and no clock.
type leader struct {
	server     *Server
	leadership replica.Leadership
	rangeID    kv.RangeID
	span       keys.Span
	// nonce identifies the leadership to the caches.
	nonce     uint64
	isStopped atomic.Bool
	startedAt time.Duration
	freeze    *lockFreeze
	// startVersion is the first appliedVersion.
	startVersion kv.Version
	// appliedVersion is at or above every acknowledged commit, and below every one-phase commit that is not applied.
	appliedVersion atomic.Uint64
	// gapVersion is the highest view.gapVersion, which outlasts the eviction of a view. It starts at startVersion, because only this
	// leadership is known to have logged its changes.
	gapVersion atomic.Uint64
	// isSearchScheduled is set while a search for tasks is pending, for each searchKind.
	isSearchScheduled [searchKindCount]atomic.Bool

	// mutex makes the order of versions the order of proposals. It is taken after a tenant's mutex.
	mutex sync.Mutex
	// watermarks covers every proposed command.
	watermarks mvcc.Watermarks
	// issuedVersion is the highest version given out. It is at least watermarks.GetMaxVersion().
	issuedVersion kv.Version
	// loadedViews are the views with load since the last TakeLoad.
	loadedViews []*view
	// commitCount is the next RangeLoad.CommitCount.
	commitCount int
}

func newLeader(server *Server, leadership replica.Leadership, watermarks mvcc.Watermarks) *leader {
	descriptor := leadership.GetDescriptor()
	started := &leader{
		server: server, leadership: leadership, rangeID: descriptor.RangeID, span: descriptor.Span,
		nonce: server.config.Random() | 1, watermarks: watermarks, startedAt: server.config.Clock.Now(),
		startVersion: watermarks.GetMaxVersion(), issuedVersion: watermarks.GetMaxVersion(),
	}
	started.appliedVersion.Store(uint64(started.issuedVersion))
	started.gapVersion.Store(uint64(started.startVersion))
	return started
}

func (l *leader) getAppliedVersion() kv.Version { return kv.Version(l.appliedVersion.Load()) }

func (l *leader) getCache() mvcc.CacheScope {
	return mvcc.CacheScope{Cache: l.server.cache, Nonce: l.nonce}
}

// issueVersionLocked returns a version above all earlier ones of the range.
func (l *leader) issueVersionLocked() kv.Version {
	l.issuedVersion = max(l.issuedVersion+1, l.server.history.Now())
	return l.issuedVersion
}

// proposeLocked replicates command, which writes at version unless that is zero.
func (l *leader) proposeLocked(command *replica.Command, version kv.Version, done func(replica.Outcome)) {
	if version != 0 {
		l.watermarks.Add(version)
		l.watermarks.ForgetExpiredEpochs(l.server.history.GetFloor())
	}
	l.issuedVersion = max(l.issuedVersion, l.watermarks.GetMaxVersion())
	command.State = l.watermarks.Encode()
	l.leadership.Propose(command, done)
}

// markApplied makes version visible to new snapshots. Proposal callbacks do not run concurrently.
func (l *leader) markApplied(version kv.Version) {
	if version > l.getAppliedVersion() {
		l.appliedVersion.Store(uint64(version))
	}
}
