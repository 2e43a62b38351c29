package concurrency

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// notificationPollTimeout bounds the wait of a reader, and so the time for which an isolated former leader can hold it.
const notificationPollTimeout = 5 * time.Second

// notificationLog is the applied end of a database's notification log. See docs/guides/notifications.md. The tenant's mutex guards it.
type notificationLog struct {
	appliedSerial uint64
	readers       waitQueue
}

// polledViewSet has a leadership's views with waiting readers. Its mutex is taken last.
type polledViewSet struct {
	mutex sync.Mutex
	views map[*view]struct{}
}

// logNotificationsLocked numbers the records in the order of the range's log, which is that of the commit points.
func (a *attempt) logNotificationsLocked(pending *proposal, records []message.NotificationRecord, version kv.Version) {
	// Every node requires the version before any considers it active, and so before any session listens.
	if len(records) == 0 || a.server.config.Settings.GetSettings().GetVersions().Required < clusterconfig.NotificationVersion {
		return
	}
	for _, record := range records {
		a.view.usage.notificationSerial++
		a.writer.LogNotifications(a.view.usage.notificationSerial, record.Data, version)
	}
	pending.notificationSerial, pending.storesUsage = a.view.usage.notificationSerial, true
}

// publishNotificationsLocked follows the application of a command. A new header may end the readers' incarnation, or suspend it.
func (v *view) publishNotificationsLocked(applied *proposal, granted []*operation) []*operation {
	if applied.notificationSerial == 0 && !applied.changesHeader {
		return granted
	}
	v.notifications.appliedSerial = max(v.notifications.appliedSerial, applied.notificationSerial)
	if v.header == nil {
		v.notifications.appliedSerial = 0
	}
	return v.wakeNotificationReadersLocked(granted)
}

func (v *view) wakeNotificationReadersLocked(granted []*operation) []*operation {
	v.leader.polledViews.removeView(v)
	return v.notifications.readers.drainInto(granted)
}

// readNotifications is free unless it returns records, because a charge would make an idle range store the usage.
func (a *attempt) readNotifications(body *message.ReadNotifications) error {
	if !a.isHome || a.request.Incarnation == 0 {
		return message.StatusWrongRange
	} else if body.Start == nil && !a.server.config.Settings.IsActive(clusterconfig.NotificationVersion) {
		return message.StatusUnsupported
	}
	var end kv.NotificationPosition
	err := a.withLock(func() error {
		if len(a.view.notifications.readers) == 0 {
			a.view.leader.polledViews.removeView(a.view)
		}
		if err := a.checkIncarnationLocked(); err != nil {
			return err
		}
		end = kv.NotificationPosition{Serial: a.view.notifications.appliedSerial, RecoveryVersion: a.view.header.RecoveryVersion}
		switch {
		case a.view.header.IsSuspended && !a.hasFlag(message.FlagOperator):
			return message.StatusSuspended
		case body.Start == nil || *body.Start != end || a.hasTimedOut:
			return nil
		case !a.view.leader.polledViews.tryAddView(a.view):
			return errNotLeader
		}
		return a.waitLocked(&a.view.notifications.readers, notificationPollTimeout)
	})
	if err != nil {
		return err
	}
	details := a.getDetails()
	details.NotificationPosition = end
	if body.Start == nil || *body.Start == end {
		return nil
	} else if body.Start.RecoveryVersion != end.RecoveryVersion || body.Start.Serial > end.Serial {
		return message.StatusTooOld
	}
	// Applied records are committed, whoever leads now.
	a.request.Flags |= message.FlagSkipConfirm
	a.reader.Cost += admission.ReadRequestCost
	details.Notifications, details.NotificationPosition.Serial, err = a.reader.ReadNotifications(body.Start.Serial+1, end.Serial)
	return err
}

// tryAddView reports false if the leadership has stopped.
func (s *polledViewSet) tryAddView(polled *view) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if polled.leader.isStopped.Load() {
		return false
	} else if s.views == nil {
		s.views = map[*view]struct{}{}
	}
	s.views[polled] = struct{}{}
	return true
}

func (s *polledViewSet) removeView(polled *view) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.views, polled)
}

// redirectNotificationReaders follows the stop of l. It does not block.
func (l *leader) redirectNotificationReaders() {
	l.polledViews.mutex.Lock()
	views := slices.SortedFunc(maps.Keys(l.polledViews.views), func(left, right *view) int { return bytes.Compare(left.tenant.prefix, right.tenant.prefix) })
	l.polledViews.mutex.Unlock()
	if len(views) == 0 {
		return
	}
	l.server.config.Clock.AfterFunc(0, func() {
		for _, polled := range views {
			polled.tenant.mutex.Lock()
			granted := polled.wakeNotificationReadersLocked(nil)
			polled.tenant.mutex.Unlock()
			runAll(granted)
		}
	})
}
