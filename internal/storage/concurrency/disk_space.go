package concurrency

import (
	"bytes"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// Budgets overcommit the disks, and a node exits when its disk is full. So the last free space is kept for the log, for
// compactions and for deletions. A range takes light writes while a majority of its voters has space, as it does while a majority
// runs. It takes heavy ones only while every live voter has headroom.

// DiskLevel says how full a node's disk is.
type DiskLevel uint8

// The levels, in ascending order.
const (
	DiskAmple DiskLevel = iota
	// DiskLow refuses copies of databases, and the databases that write more than lowDiskAllowance.
	DiskLow
	// DiskFull refuses all writes other than deletions and drops.
	DiskFull
)

const (
	// lowDiskAllowance is what a database may commit in each lowDiskPeriod at DiskLow. Its admitted blocks get more to stage.
	lowDiskAllowance, lowDiskStagingAllowance = 1 << 20, 4 << 20
	lowDiskPeriod                             = 10 * time.Second
	// negligibleSize covers a lock record, or the growth of the catalog by a truncation.
	negligibleSize = 1 << 10
	// replacementSize covers what a truncation stores for each span that it drops: a longer index ID, and a sequence's new record.
	replacementSize = 32
)

// lowDiskWrites counts a database's written bytes in one range during one lowDiskPeriod.
type lowDiskWrites struct {
	committedSize, stagedSize int64
	expiresAt                 time.Duration
}

// SetDiskLevels records the levels of this node and its live peers, and takes over levels.
func (s *Server) SetDiskLevels(levels map[kv.NodeID]DiskLevel) {
	for _, level := range levels {
		if level != DiskAmple {
			s.diskLevels.Store(&levels)
			return
		}
	}
	s.diskLevels.Store(nil)
}

// GetDiskLevel returns a node's level of the last SetDiskLevels.
func (s *Server) GetDiskLevel(nodeID kv.NodeID) DiskLevel {
	if levels := s.diskLevels.Load(); levels != nil {
		return (*levels)[nodeID]
	}
	return DiskAmple
}

// getRangeDiskLevels returns the level that a majority of the live voters is within, and the range's level, which is at least
// DiskLow if that of any live voter is.
func getRangeDiskLevels(replicas []kv.ReplicaDescriptor, levels map[kv.NodeID]DiskLevel) (majority, level DiskLevel) {
	voterCount, live := 0, make([]DiskLevel, 0, 8)
	for _, replica := range replicas {
		if replica.IsLearner {
			continue
		}
		voterCount++
		if level, isLive := levels[replica.NodeID]; isLive {
			live = append(live, level)
		}
	}
	if len(live) == 0 {
		return DiskAmple, DiskAmple
	}
	slices.Sort(live)
	majority = live[min(voterCount/2, len(live)-1)]
	return majority, max(majority, min(live[len(live)-1], DiskLow))
}

// getDiskLevels is getRangeDiskLevels for the request. The cluster's own records are exempt.
func (a *attempt) getDiskLevels() (majority, level DiskLevel) {
	levels := a.server.diskLevels.Load()
	if levels == nil || bytes.Equal(a.tenant.prefix, keys.SystemPrefix) {
		return DiskAmple, DiskAmple
	}
	return getRangeDiskLevels(a.view.leader.leadership.GetDescriptor().Replicas, *levels)
}

func (a *attempt) getLowDiskWritesLocked() *lowDiskWrites {
	writes := &a.view.usage.lowDiskWrites
	if a.now >= writes.expiresAt {
		*writes = lowDiskWrites{expiresAt: a.now + lowDiskPeriod}
	}
	return writes
}

// lacksDiskSpaceLocked reports whether the database may not commit size more bytes.
func (a *attempt) lacksDiskSpaceLocked(size int64) bool {
	_, level := a.getDiskLevels()
	return level == DiskFull || level == DiskLow && a.getLowDiskWritesLocked().committedSize+size > lowDiskAllowance
}

// isExemptDropLocked reports whether a commit only drops or truncates, which frees space whatever the level.
func (a *attempt) isExemptDropLocked(decision *message.Decision, sizeDelta int64) bool {
	maxGrowth := int64(negligibleSize + replacementSize*len(decision.Drops))
	return len(decision.Drops) > 0 && sizeDelta <= maxGrowth && a.getLowDiskWritesLocked().committedSize <= 2*lowDiskAllowance
}

// SetMaxHistorySize sets the bytes of replaced and deleted values that this node's disk can take from one commit.
func (s *Server) SetMaxHistorySize(size int64) { s.maxHistorySize.Store(&size) }

// checkDiskSpaceForHistory precedes the decision to copy replacedSize bytes to history, which nothing can stop afterwards. While a
// majority has space, this node's disk limits only large commits.
func (a *attempt) checkDiskSpaceForHistory(decision *message.Decision, replacedSize int64) error {
	const minLargeSize = 64 << 20
	maxSize := a.server.maxHistorySize.Load()
	if maxSize == nil || replacedSize <= max(*maxSize, negligibleSize) || len(decision.Drops) > 0 && replacedSize <= lowDiskAllowance {
		return nil
	}
	if majority, _ := a.getDiskLevels(); majority == DiskAmple && replacedSize < minLargeSize {
		return nil
	}
	return message.StatusDiskFull
}

// countDiskWriteLocked follows the decision to commit size bytes.
func (a *attempt) countDiskWriteLocked(size int64) {
	if _, level := a.getDiskLevels(); level != DiskAmple {
		a.getLowDiskWritesLocked().committedSize += size
	}
}

// admitStagedRowsLocked precedes the intents of a two-phase commit, which take disk space before home has checked it.
// The limit on a schema's size bounds its catalog and its sequences, which a truncation writes.
func (a *attempt) admitStagedRowsLocked(mutations []message.Mutation) error {
	_, level := a.getDiskLevels()
	if level == DiskAmple {
		return nil
	}
	var size int64
	for index := range mutations {
		if mutation := &mutations[index]; mutation.Key[0] >= keys.FirstUserIndexID && !keys.IsIndexID(mutation.Key) {
			size += mutation.GetWrittenSize()
		}
	}
	writes := a.getLowDiskWritesLocked()
	if size > 0 && (level == DiskFull || writes.stagedSize+size > lowDiskStagingAllowance) {
		return message.StatusDiskFull
	}
	writes.stagedSize += size
	return nil
}

// checkDiskSpaceForCopy precedes the rows of a clone or a restore. Staged rows have no bound, so each voter needs space for them.
func (a *attempt) checkDiskSpaceForCopy(isStaged bool) error {
	if majority, level := a.getDiskLevels(); majority != DiskAmple || isStaged && level != DiskAmple {
		return message.StatusDiskFull
	}
	return nil
}
