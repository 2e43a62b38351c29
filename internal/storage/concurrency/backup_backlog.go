package concurrency

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// backlogPartSize is the precision of a backlog's size.
	backlogPartSize = 64 << 10
	// maxQueuedUploadSize is the size up to which the uploads of a node are sequential. Larger ones share the link.
	maxQueuedUploadSize = 4 << 20
	// maxExportRate is the bytes per second at which the changes of one database are assumed to be read and compressed.
	maxExportRate = 32 << 20
	// backlogSweepInterval is the minimum time between two visits of all backlogs of a node.
	backlogSweepInterval = time.Second
)

// backupBacklog describes the changes of a database that the backup lacks. Times are Unix microseconds.
type backupBacklog struct {
	// parts measures the changes that this view has logged, from firstVersion on, and an inherited excess. size is their sum.
	parts        []backlogPart
	size         int
	firstVersion kv.Version
	// stagedVersion is that of the last staged commit, whose export awaits the resolution of its intents.
	stagedVersion kv.Version
	// neighborSize and smallNeighborSize are the last results of nodeBacklog.updateSize.
	neighborSize, smallNeighborSize int
	backupExcess
	// readVersion was the applied version at readTime, the last read of the change log. The store has every commit that was
	// acknowledged before uploadedTime, which can be a whole round later than message.BackupState.PendingTime.
	readVersion            kv.Version
	readTime, uploadedTime int64
	waiters                waitQueue
}

// backupExcess is the first change whose acknowledgment awaits its upload. The earlier changes are uploaded without it. It is
// stored with the usage, so that the next leadership holds back the same commits.
type backupExcess struct {
	// excessVersion is zero while there is no excess. excessSize was the backlog's size with that change.
	excessVersion kv.Version
	excessSize    int
}

type backlogPart struct {
	lastVersion kv.Version
	size        int
}

// addChange reports whether the change starts a part.
func (b *backupBacklog) addChange(version kv.Version, size int) bool {
	startsPart := len(b.parts) == 0 || b.parts[len(b.parts)-1].size+size > backlogPartSize
	if startsPart {
		b.parts = append(b.parts, backlogPart{})
	}
	last := &b.parts[len(b.parts)-1]
	last.lastVersion, last.size, b.size = max(last.lastVersion, version), last.size+size, b.size+size
	return startsPart
}

func (b *backupBacklog) inheritExcess(excess backupExcess) {
	b.backupExcess = excess
	if excess.excessVersion != 0 {
		b.addChange(excess.excessVersion, excess.excessSize)
	}
}

// addToBacklogLocked follows the logging of change, and returns its size.
func (a *attempt) addToBacklogLocked(pending *proposal, change *message.Change) (size int) {
	backlog := &a.view.backlog
	backlog.firstVersion = cmp.Or(backlog.firstVersion, change.Version)
	if change.Kind == message.ChangeIncarnation {
		size = int(pending.usageDelta + a.view.usage.StorageBytes)
	}
	for _, undecided := range a.view.registrations {
		if undecided.version == change.Version {
			size = undecided.size
			if undecided.isStaged {
				backlog.stagedVersion = max(backlog.stagedVersion, change.Version)
			}
		}
	}
	for index := range pending.mutations {
		if mutation := &pending.mutations[index]; mutation.IsWrite {
			size += len(mutation.Key) + len(mutation.Value)
		}
	}
	size -= pending.omittedSize
	if backlog.addChange(change.Version, size) || backlog.size > roundUpSize(backlog.size-size) {
		a.updateNodeBacklogLocked()
	}
	return size
}

// dateChangeLocked returns the time of the change of version that is logged at now. A two-phase commit gets that of the first
// commit that has overtaken it, so that the times ascend with the versions.
func (v *view) dateChangeLocked(version kv.Version, now int64) int64 {
	for _, undecided := range v.registrations {
		if undecided.version == version {
			now = cmp.Or(undecided.overtakenTime, now)
		}
	}
	for _, undecided := range v.registrations {
		if undecided.version != 0 && undecided.version < version {
			undecided.overtakenTime = cmp.Or(undecided.overtakenTime, now)
		}
	}
	return now
}

func (a *attempt) recordLogReadLocked() {
	if listener := a.server.config.Backup; listener != nil {
		a.view.backlog.readVersion, a.view.backlog.readTime = a.appliedVersion, listener.GetWallTime().UnixMicro()
	}
}

func (a *attempt) recordUploadLocked(resolvedVersion kv.Version) {
	backlog := &a.view.backlog
	if resolvedVersion >= backlog.readVersion {
		backlog.uploadedTime = backlog.readTime
	}
	backlog.parts = slices.DeleteFunc(backlog.parts, func(part backlogPart) bool {
		if part.lastVersion <= resolvedVersion {
			backlog.size -= part.size
		}
		return part.lastVersion <= resolvedVersion
	})
	if backlog.excessVersion <= resolvedVersion {
		backlog.backupExcess = backupExcess{}
	}
	a.updateNodeBacklogLocked()
	a.granted = backlog.waiters.drainInto(a.granted)
}

// estimateUploadDurationLocked returns how long the export and upload of size bytes of the database would take now.
func (a *attempt) estimateUploadDurationLocked(size int) time.Duration {
	neighborSize := a.view.backlog.neighborSize + int(a.server.backlog.singlePartSize.Load())
	listener := a.server.config.Backup
	measuredSeconds := float64(size)/maxExportRate + float64(size+neighborSize)/float64(listener.GetUploadRate())
	// The trusted rate applies to one database, since it would otherwise cap the throughput of the node.
	seconds := max(measuredSeconds, float64(size)/float64(listener.GetTrustedUploadRate()))
	return time.Duration(seconds * float64(time.Second))
}

func (a *attempt) updateNodeBacklogLocked() {
	backlog := &a.view.backlog
	summary := databaseBacklog{leader: a.view.leader, size: backlog.size, updateTime: a.now, pendingVersion: a.view.backup.PendingVersion}
	if summary.pendingVersion == 0 && len(backlog.parts) > 0 {
		// The first change precedes the update of the state.
		summary.pendingVersion = backlog.parts[0].lastVersion
	}
	summary.isHeld = backlog.excessVersion != 0 && summary.pendingVersion >= backlog.excessVersion
	backlog.neighborSize, backlog.smallNeighborSize = a.server.backlog.updateSize(a.tenant.prefix, summary)
}

// ListPrecedingBacklogs returns nothing unless the backlog of the database of prefix starts with its excess. It then returns the
// databases with an earlier, acknowledged backlog above backlogPartSize that can still be in time. So it returns nothing once the
// excess is promisedBackupLag old.
func (s *Server) ListPrecedingBacklogs(prefix []byte) (names []string) {
	s.backlog.mutex.Lock()
	defer s.backlog.mutex.Unlock()
	held, now := s.backlog.byPrefix[string(prefix)], s.history.Now()
	if !held.isHeld {
		return nil
	}
	for neighborPrefix, neighbor := range s.backlog.byPrefix {
		isInTime := time.Duration(now-neighbor.pendingVersion)*time.Microsecond < promisedBackupLag
		if !neighbor.isHeld && neighbor.pendingVersion < held.pendingVersion && isInTime && !neighbor.leader.isStopped.Load() {
			names = append(names, keys.GetDatabaseName([]byte(neighborPrefix)))
		}
	}
	return names
}

// nodeBacklog holds the backlogs that compete for a node's link to the store.
type nodeBacklog struct {
	mutex sync.Mutex
	// byPrefix holds the backlogs above backlogPartSize, and singlePartByPrefix the others, which are too many to visit in a commit.
	byPrefix, singlePartByPrefix map[string]databaseBacklog
	// singlePartSize is the sum of the sizes in singlePartByPrefix. Commits read it without the mutex.
	singlePartSize atomic.Int64
	sweepTime      time.Duration
}

type databaseBacklog struct {
	leader     *leader
	size       int
	updateTime time.Duration
	// pendingVersion is that of the first change. isHeld is set if that is the excess.
	pendingVersion kv.Version
	isHeld         bool
}

// roundUpSize returns an upper bound of size that changes only when size doubles, so that few commits report to the node.
func roundUpSize(size int) int { return 1<<bits.Len(uint(size)) - 1 }

// updateSize sets the backlog of one database, and returns the bytes of the others that the link carries until that is uploaded.
// smallNeighborSize counts only the backlogs up to maxSmallBacklogSize. Both omit singlePartSize.
func (n *nodeBacklog) updateSize(prefix []byte, backlog databaseBacklog) (neighborSize, smallNeighborSize int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.byPrefix == nil {
		n.byPrefix, n.singlePartByPrefix = map[string]databaseBacklog{}, map[string]databaseBacklog{}
	}
	n.sweepLocked(backlog.updateTime)
	n.removeLocked(string(prefix))
	if backlog.size == 0 {
		return 0, 0
	} else if backlog.size <= backlogPartSize {
		backlog.size = min(roundUpSize(backlog.size), backlogPartSize)
		n.singlePartByPrefix[string(prefix)] = backlog
		n.singlePartSize.Add(int64(backlog.size))
		return 0, 0
	}
	for neighborPrefix, neighbor := range n.byPrefix {
		if neighbor.leader.isStopped.Load() {
			n.removeLocked(neighborPrefix)
			continue
		} else if neighbor.size <= maxSmallBacklogSize {
			smallNeighborSize += neighbor.size
		}
		neighborSize += min(neighbor.size, max(backlog.size, maxQueuedUploadSize))
	}
	n.byPrefix[string(prefix)] = backlog
	return neighborSize, smallNeighborSize
}

func (n *nodeBacklog) removeLocked(prefix string) {
	n.singlePartSize.Add(-int64(n.singlePartByPrefix[prefix].size))
	delete(n.singlePartByPrefix, prefix)
	delete(n.byPrefix, prefix)
}

// sweepLocked removes the entries of singlePartByPrefix that no upload will: those of former leaderships and deleted databases.
func (n *nodeBacklog) sweepLocked(now time.Duration) {
	if now-n.sweepTime < backlogSweepInterval {
		return
	}
	n.sweepTime = now
	for prefix, backlog := range n.singlePartByPrefix {
		if backlog.leader.isStopped.Load() || now-backlog.updateTime > maxHeldBackupLag {
			n.removeLocked(prefix)
		}
	}
}
