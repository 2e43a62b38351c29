package concurrency

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/locktable"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// This file applies the lock table's timeouts, and carries it from one leadership to the next.
//
// A stored table keeps its tokens valid, because no lock is granted and no commit is proposed until its deletion is applied.
// Only a leadership that is older than storedLocksLifetime does not look for one, and the version of its first command
// makes its successors ignore the table too.

const (
	// storedLocksLifetime is the age, on the version clock, from which a stored lock table is ignored. It also bounds a
	// freeze, whose operation normally has a much shorter timeout.
	storedLocksLifetime = 10 * time.Second
	// frozenLocksDelay is the interval at which a request checks for the end of a freeze.
	frozenLocksDelay = 2 * time.Millisecond
)

func (s *Server) scheduleLockTickLocked(database *tenant) {
	if !database.isLockTickScheduled {
		database.isLockTickScheduled = true
		s.config.Clock.AfterFunc(locktable.TickInterval, func() { s.tickLocks(database) })
	}
}

func (s *Server) tickLocks(database *tenant) {
	database.mutex.Lock()
	var granted []*operation
	now, home := s.config.Clock.Now(), database.lockView
	database.isLockTickScheduled = false
	if home.leader.isStopped.Load() {
		granted = appendWoken(granted, database.locks.ListWaiters())
	} else {
		granted = home.expireRegistrationsLocked(now, granted)
		if !home.leader.isHandingOver(now) {
			database.locks.Tick(now)
		}
		granted = appendWoken(granted, database.locks.TakeWoken())
		if len(database.locks.ListWaiters()) > 0 {
			s.scheduleLockTickLocked(database)
		}
	}
	database.mutex.Unlock()
	runAll(granted)
}

// releaseExpiredLocks removes the locks of dead coordinators that no one has waited for.
func (t *tenant) releaseExpiredLocks(now time.Duration) {
	var granted []*operation
	t.mutex.Lock()
	if t.locks != nil {
		granted = t.lockView.expireRegistrationsLocked(now, granted)
		if t.lockView.leader.isStopped.Load() {
			t.locks.Close(now)
		}
		t.locks.ReleaseExpired(now)
		granted = appendWoken(granted, t.locks.TakeWoken())
	}
	t.mutex.Unlock()
	runAll(granted)
}

// adoptLocksLocked makes home the view that the lock table serves, with the stored owners or none.
func (a *attempt) adoptLocksLocked(home *view) error {
	a.tenant.lockRecovery = lockRecovery{}
	stored, err := home.loadLocksLocked(a.now)
	if err != nil {
		return err
	}
	a.view, a.tenant.lockView = home, home
	if home.tenant.lockRecovery.markerVersion != 0 {
		a.getLocksLocked() // The next handover must replace the marker.
	}
	if stored.LockStatistics != nil {
		a.getLocksLocked().ImportStatistics(stored.LockStatistics)
	}
	// Another leader may have given away the space of an earlier term's reservations. Before StorageReservationVersion,
	// a handover does not carry them, so those of open blocks must stay for a split or a merge.
	if a.server.config.Settings.IsActive(clusterconfig.StorageReservationVersion) {
		clear(a.tenant.reservations)
	}
	a.tenant.deleteEndedReservationsLocked()
	if a.tenant.locks != nil {
		a.tenant.locks.Import(stored.LockOwners, home.leader.startedAt, a.now)
		for _, owner := range stored.LockOwners {
			if owner.ReservedSize > 0 {
				a.tenant.reserveSizeLocked(owner.TxnID, storageReservation{size: owner.ReservedSize})
			}
		}
		a.finishLockWorkLocked(0)
	}
	home.deleteStoredLocksLocked(a.now)
	return nil
}

// loadLocksLocked returns the stored lock table, or an empty one.
func (v *view) loadLocksLocked(now time.Duration) (message.Details, error) {
	if v.header == nil || now-v.leader.startedAt > storedLocksLifetime+time.Millisecond {
		return message.Details{}, nil
	}
	startVersion := v.leader.startVersion
	// A table that was stored before the database's creation belongs to a deleted one of the same name.
	earliestVersion := max(v.header.Incarnation, startVersion-min(startVersion, kv.Version(lockMarkerLifetime.Microseconds())))
	encoded, version, err := mvcc.LoadLocks(v.leader.server.config.Engine, v.tenant.prefix, earliestVersion, startVersion)
	if encoded == nil {
		return message.Details{}, err
	}
	var stored message.Response
	if err := stored.Decode(encoded); err != nil {
		return message.Details{}, err
	}
	if version+kv.Version(storedLocksLifetime.Microseconds()) < startVersion {
		// Of an older table, only the possibility of blocks remains.
		stored = message.Response{Status: message.StatusLocksLost}
	}
	if stored.Status == message.StatusLocksLost {
		v.startLockRecoveryLocked(version)
	}
	if stored.Details == nil {
		v.tenant.lockRecovery.markerVersion = version
		return message.Details{}, nil
	}
	v.locksStoredAt = version
	return *stored.Details, nil
}

// deleteStoredLocksLocked does nothing during a handover.
func (v *view) deleteStoredLocksLocked(now time.Duration) {
	storedAt := v.locksStoredAt
	if storedAt == 0 || storedAt == v.locksDeletedAt || v.leader.isHandingOver(now) {
		return
	}
	var writer mvcc.Writer
	writer.DeleteLocks(v.tenant.prefix, storedAt)
	v.locksDeletedAt = storedAt
	v.leader.mutex.Lock()
	defer v.leader.mutex.Unlock()
	var markerVersion kv.Version
	if v == v.tenant.lockView && (v.tenant.locks.HasWritingBlock() || now < v.tenant.lockRecovery.endsAt) {
		markerVersion = v.writeLockMarkerLocked(&writer, now)
	}
	v.leader.proposeLocked(&replica.Command{Batch: writer.CopyBatch()}, markerVersion, func(outcome replica.Outcome) {
		v.tenant.mutex.Lock()
		defer v.tenant.mutex.Unlock()
		if outcome == replica.Applied && v.locksStoredAt == storedAt {
			v.locksStoredAt = 0
		}
	})
}

// lockFreeze belongs to a range. An operation can also end a leadership that starts after the operation was requested.
type lockFreeze struct {
	// handoverCount is the number of unfinished operations. While there is one, the lock tables do not change before deadline.
	handoverCount atomic.Int32
	deadline      atomic.Int64
}

func (l *leader) isHandingOver(now time.Duration) bool {
	return l.freeze.handoverCount.Load() > 0 && now < time.Duration(l.freeze.deadline.Load())
}

// freezeLocks returns the current leadership of the range, which may be nil.
func (s *Server) freezeLocks(rangeID kv.RangeID) (rangeLeader *leader, unfreeze func()) {
	s.leadersMutex.Lock()
	defer s.leadersMutex.Unlock()
	freeze := cmp.Or(s.freezes[rangeID], new(lockFreeze))
	if index := slices.IndexFunc(s.leaders, func(candidate *leader) bool { return candidate.rangeID == rangeID }); index >= 0 {
		rangeLeader, freeze = s.leaders[index], s.leaders[index].freeze
	}
	s.freezes[rangeID] = freeze
	freeze.deadline.Store(int64(s.config.Clock.Now() + storedLocksLifetime))
	freeze.handoverCount.Add(1)
	return rangeLeader, func() {
		s.leadersMutex.Lock()
		defer s.leadersMutex.Unlock()
		if freeze.handoverCount.Add(-1) == 0 {
			delete(s.freezes, rangeID)
		}
	}
}

// areLocksFrozenLocked reports whether another leadership may continue with the stored lock table, or with an empty one.
func (v *view) areLocksFrozenLocked(now time.Duration) bool {
	return v.locksStoredAt != 0 || v.leader.isHandingOver(now)
}

// waitForHandoverLocked evaluates the operation again when the lock table may no longer be frozen.
func (a *attempt) waitForHandoverLocked() error {
	a.view.deleteStoredLocksLocked(a.now)
	a.server.config.Clock.AfterFunc(frozenLocksDelay, a.run)
	return errHandedOver
}

// HandOver runs an operation that ends the leaderships of ranges: a transfer, a split or a merge. It first stores their
// state, and keeps their lock tables unchanged until it passes the operation's result to done.
func (s *Server) HandOver(rangeIDs []kv.RangeID, start func(done func(error)), done func(error)) {
	if len(rangeIDs) == 0 {
		start(done)
		return
	}
	rangeLeader, unfreeze := s.freezeLocks(rangeIDs[0])
	finish := func(err error) {
		unfreeze()
		done(err)
	}
	if rangeLeader == nil {
		s.HandOver(rangeIDs[1:], start, finish)
		return
	}
	for _, active := range s.listTenants() {
		if rangeLeader.span.Contains(active.prefix) {
			active.storeLocks(rangeLeader)
			active.storeUsage(s.config.Clock.Now(), func(replica.Outcome) {})
		}
	}
	// Commands are applied in order, so an empty one marks the end.
	var empty mvcc.Writer
	rangeLeader.mutex.Lock()
	defer rangeLeader.mutex.Unlock()
	rangeLeader.proposeLocked(&replica.Command{Batch: empty.CopyBatch()}, 0, func(replica.Outcome) {
		if rangeLeader.isStopped.Load() {
			finish(replica.ErrRangeBusy) // The state of the next leadership is not stored.
		} else {
			s.HandOver(rangeIDs[1:], start, finish)
		}
	})
}

// StoreLocks implements replica.LockHolder.
func (s *Server) StoreLocks(rangeID kv.RangeID) (unfreeze func(), isProposed bool) {
	rangeLeader, unfreeze := s.freezeLocks(rangeID)
	for _, active := range s.listTenants() {
		if rangeLeader != nil && rangeLeader.span.Contains(active.prefix) {
			isProposed = active.storeLocks(rangeLeader) || isProposed
		}
	}
	return unfreeze, isProposed
}

// storeLocks proposes the lock table of a database whose home rangeLeader is, for its successor.
func (t *tenant) storeLocks(rangeLeader *leader) (isProposed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	home, now := t.lockView, rangeLeader.server.config.Clock.Now()
	if t.locks == nil || home.leader != rangeLeader || !t.locks.IsWorthStoring() && home.tenant.lockRecovery.markerVersion == 0 {
		return false
	}
	// A proposed decision precedes the table in the log, and nothing would release its locks afterwards.
	isDecided := map[uint64]bool{}
	for _, commit := range home.registrations {
		if decision := home.proposalsByCommit[commit.id]; decision != nil && commit.isDeciding {
			isDecided[decision.op.request.TxnID] = true
		}
	}
	owners := slices.DeleteFunc(t.locks.Export(now), func(owner message.LockOwner) bool { return isDecided[owner.TxnID] })
	if rangeLeader.server.config.Settings.IsActive(clusterconfig.StorageReservationVersion) {
		for index := range owners {
			owners[index].ReservedSize = t.reservations[owners[index].TxnID].size
		}
	}
	if !rangeLeader.server.config.Settings.IsActive(clusterconfig.LockRequestAgeVersion) {
		for index := range owners {
			owners[index].TimeSinceRequest = 0
		}
	}
	var writer mvcc.Writer
	home.deleteLockMarkerLocked(&writer)
	if home.locksStoredAt != 0 {
		writer.DeleteLocks(t.prefix, home.locksStoredAt)
	}
	rangeLeader.mutex.Lock()
	defer rangeLeader.mutex.Unlock()
	home.locksStoredAt = rangeLeader.issueVersionLocked()
	statistics := t.locks.ExportStatistics(rangeLeader.server.config.Settings.IsActive(clusterconfig.SerialAdmissionVersion))
	stored := message.Response{Details: &message.Details{LockOwners: owners, LockStatistics: statistics}}
	if now < t.lockRecovery.endsAt {
		stored.Status = message.StatusLocksLost
	}
	writer.SetLocks(t.prefix, home.locksStoredAt, stored.Append(nil))
	rangeLeader.proposeLocked(&replica.Command{Batch: writer.CopyBatch()}, home.locksStoredAt, func(replica.Outcome) {})
	return true
}
