package concurrency

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	// DefaultMaxBacklogSize is the default of Config.MaxBacklogSize.
	DefaultMaxBacklogSize = 256 << 20
	// MaxSmallBacklogSize is the backlog up to which a database neither waits nor counts toward Config.MaxBacklogSize.
	MaxSmallBacklogSize = 1 << 20
	// backlogPartSize is the precision of a backlog's size.
	backlogPartSize = 64 << 10
	// urgentBacklogSize is the backlog from which an upload starts without waiting for the next round.
	urgentBacklogSize = 8 << 20
)

// backupBacklog measures the logged changes of a database that the backup lacks. Base images do not count.
type backupBacklog struct {
	// parts has the changes that this view has logged, after an inherited part. size is their sum.
	parts []backlogPart
	size  int
	// parts has every change above startVersion. isLastPartRead is set once an export may end with the last part.
	startVersion   kv.Version
	isLastPartRead bool
	// progressAt is the time of the last upload, or the last at which the backlog was small.
	progressAt time.Duration
	// advancedAt is the time of the last upload that had an extent, or else of the view's loading.
	advancedAt time.Duration
	// waiters await the next upload.
	waiters waitQueue
}

// backlogPart is size bytes of changes with versions up to lastVersion.
type backlogPart struct {
	lastVersion kv.Version
	size        int
	// firstTime is the lowest message.Change.Time, or zero if the part is inherited.
	firstTime int64
}

func (b *backupBacklog) isLarge() bool { return b.size > MaxSmallBacklogSize }

// summarize returns the part that the next leadership inherits of a large backlog.
func (b *backupBacklog) summarize() backlogPart {
	return backlogPart{lastVersion: b.parts[len(b.parts)-1].lastVersion, size: b.size}
}

// addToBacklogLocked reports whether the backlog has passed a multiple of urgentBacklogSize.
func (v *view) addToBacklogLocked(added backlogPart, now time.Duration) (isUrgent bool) {
	backlog, previous := &v.backlog, v.backlog
	startsPart := len(backlog.parts) == 0 || backlog.isLastPartRead || backlog.parts[len(backlog.parts)-1].size+added.size > backlogPartSize
	if startsPart {
		backlog.parts, backlog.isLastPartRead = append(backlog.parts, backlogPart{firstTime: added.firstTime}), false
	}
	last := &backlog.parts[len(backlog.parts)-1]
	last.lastVersion, last.size, backlog.size = max(last.lastVersion, added.lastVersion), last.size+added.size, backlog.size+added.size
	last.firstTime = min(last.firstTime, added.firstTime)
	if !previous.isLarge() {
		backlog.progressAt = now
	}
	if backlog.isLarge() && (startsPart || !previous.isLarge()) {
		v.leader.server.backlog.setSize(v, backlog.size)
	}
	return backlog.size/urgentBacklogSize > previous.size/urgentBacklogSize
}

// findFirstTimeAbove returns a lower bound on the times of the logged changes above version, or zero if it knows none. An undecided
// commit gets no earlier time than one of those.
func (b *backupBacklog) findFirstTimeAbove(version kv.Version) (firstTime int64) {
	isFound := false
	for _, part := range b.parts {
		if version >= b.startVersion && part.lastVersion > version && (!isFound || part.firstTime < firstTime) {
			firstTime, isFound = part.firstTime, true
		}
	}
	return firstTime
}

// recordUploadLocked removes the changes up to resolvedVersion from the backlog.
func (a *attempt) recordUploadLocked(resolvedVersion kv.Version) {
	backlog := &a.view.backlog
	wasLarge := backlog.isLarge()
	backlog.parts = slices.DeleteFunc(backlog.parts, func(part backlogPart) bool {
		if part.lastVersion <= resolvedVersion {
			backlog.size -= part.size
		}
		return part.lastVersion <= resolvedVersion
	})
	if wasLarge {
		a.server.backlog.setSize(a.view, backlog.size)
	}
	backlog.progressAt, a.granted = a.now, backlog.waiters.drainInto(a.granted)
}

// measureChunksLocked returns the bytes that the ranges log for change beside its own record.
func (v *view) measureChunksLocked(change *message.Change) int {
	for _, undecided := range v.registrations {
		if undecided.version == change.Version {
			return undecided.size
		}
	}
	return 0
}

// nodeBacklog holds the large backlogs of a node. Their views are not evicted.
type nodeBacklog struct {
	mutex sync.Mutex
	sizes map[*view]int
	// size is the sum of sizes.
	size int
}

func (n *nodeBacklog) setSize(home *view, size int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.size -= n.sizes[home]
	delete(n.sizes, home)
	// removeLeader follows the stop, so no entry outlasts its leadership.
	if size > MaxSmallBacklogSize && !home.leader.isStopped.Load() {
		n.sizes[home], n.size = size, n.size+size
	}
}

func (n *nodeBacklog) removeLeader(stopped *leader) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for home, size := range n.sizes {
		if home.leader == stopped {
			n.size -= size
			delete(n.sizes, home)
		}
	}
}

// exceedsShare reports whether the node is above maxSize, and home above an equal share of that.
func (n *nodeBacklog) exceedsShare(home *view, maxSize int) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.size > maxSize && n.sizes[home]*len(n.sizes) > maxSize
}

// GetBacklogSize returns the bytes that count toward Config.MaxBacklogSize.
func (s *Server) GetBacklogSize() int {
	s.backlog.mutex.Lock()
	defer s.backlog.mutex.Unlock()
	return s.backlog.size
}
