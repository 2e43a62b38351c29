// Package notification passes a database's committed notifications to the sessions of one query node that listen for them. See
// docs/guides/notifications.md.
package notification

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxBacklogSize bounds the memory of the pages that listeners have not taken.
	maxBacklogSize = 32 << 20
	// The memory of a page, of a notification and a channel besides their texts, and of a listener's reference to a page.
	pageOverheadSize, notificationOverheadSize, channelOverheadSize, referenceSize = 384, 64, 128, 16
	// The modelled costs of one write to a socket, and of each notification and byte in it.
	writeCost, notificationCost, byteCost = admission.RequestUnit * 4 / 10, admission.Cost(100), admission.Cost(2)
	// retryDelay follows a failed read of the log, and a refusal by the budget.
	retryDelay = 100 * time.Millisecond
	// sendersPerTurn is the number of senders that start before the dispatcher yields its processor to other databases.
	sendersPerTurn = 32
)

var errBacklog = sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "terminating connection because it has too many undelivered notifications").
	WithHint("A listening client must read its connection, and keep its transactions short.")

// Dispatcher reads the notification log of one database while any session listens. The zero value is ready for use.
type Dispatcher struct {
	// mutex also guards the listeners and the reference counts of pages.
	mutex sync.Mutex
	// subscription is nil while no session listens.
	subscription *subscription
	backlogSize  int64
}

// subscription is one uninterrupted reading of the log.
type subscription struct {
	dispatcher *Dispatcher
	database   kv.Database
	memory     *admission.MemoryAccount
	cancel     context.CancelFunc
	// listeners has those with a channel, and channels the listeners of each.
	listeners map[*Listener]struct{}
	channels  map[string]map[*Listener]struct{}
	// serial is that of the last dispatched record. progress is nil, or is closed when it changes.
	serial   uint64
	progress chan struct{}
}

// page is the result of one read of the log, which its listeners share.
type page struct {
	notifications []kv.Notification
	channels      map[string]channelPage
	// endSerial is that of the last record.
	endSerial      uint64
	memorySize     int64
	referenceCount int
}

// channelPage is one channel's part of a page.
type channelPage struct {
	indexes      []int32
	deliveryCost admission.Cost
}

func newPage(notifications []kv.Notification, endSerial uint64) *page {
	created := &page{notifications: notifications, channels: map[string]channelPage{}, endSerial: endSerial, memorySize: pageOverheadSize}
	for index, notification := range notifications {
		part, size := created.channels[notification.Channel], len(notification.Channel)+len(notification.Payload)
		created.channels[notification.Channel] = channelPage{append(part.indexes, int32(index)), part.deliveryCost + notificationCost + byteCost*admission.Cost(size)}
		created.memorySize += int64(notificationOverheadSize + size)
	}
	created.memorySize += int64(channelOverheadSize * len(created.channels))
	return created
}

func (d *Dispatcher) subscribeLocked(config *Config, start kv.NotificationPosition) {
	ctx, cancel := context.WithCancel(context.Background())
	d.subscription = &subscription{
		dispatcher: d, database: config.Database, memory: config.Memory, cancel: cancel, serial: start.Serial,
		listeners: map[*Listener]struct{}{}, channels: map[string]map[*Listener]struct{}{},
	}
	go d.subscription.readLog(ctx, start)
}

// readLog outlasts any outage, since the log reports a gap.
func (s *subscription) readLog(ctx context.Context, position kv.NotificationPosition) {
	for meter := admission.NewUnlimitedMeter(); ctx.Err() == nil; {
		var notifications []kv.Notification
		end, err := position, s.database.AdmitStatement(ctx, meter, admission.StageNew)
		meter.Stop()
		if err == nil {
			notifications, end, err = s.database.ReadNotifications(ctx, position)
		}
		switch {
		case err == nil:
			position = end
			s.dispatchPage(newPage(notifications, end.Serial))
		case isTransient(err):
			select {
			case <-time.After(retryDelay):
			case <-ctx.Done():
			}
		default:
			s.terminateListeners(err)
		}
	}
}

func isTransient(err error) bool {
	code := sqlstate.Convert(err).Code
	return code == sqlstate.CannotConnectNow || code == sqlstate.InsufficientResources || code == sqlstate.ConfigurationLimitExceeded
}

func (s *subscription) terminateListeners(cause error) {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	for listener := range s.listeners {
		listener.terminateLocked(cause)
	}
}

func (s *subscription) dispatchPage(added *page) {
	senders, cost := s.enqueuePage(added)
	s.database.Charge(cost)
	for turn := range slices.Chunk(senders, sendersPerTurn) {
		for _, listener := range turn {
			go listener.sendWhileIdle()
		}
		runtime.Gosched()
	}
}

// enqueuePage returns the listeners whose sendWhileIdle must start.
func (s *subscription) enqueuePage(added *page) (senders []*Listener, cost admission.Cost) {
	d := s.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.serial, cost = added.endSerial, notificationCost*admission.Cost(len(added.notifications))
	s.reportProgressLocked()
	for channel, part := range added.channels {
		for listener := range s.channels[channel] {
			cost += part.deliveryCost
			if len(listener.pages) > 0 && listener.pages[len(listener.pages)-1] == added {
				continue
			}
			listener.pages, cost = append(listener.pages, added), cost+writeCost
			added.referenceCount++
			if listener.tryStartSenderLocked() {
				senders = append(senders, listener)
			}
		}
	}
	if added.referenceCount > 0 {
		added.memorySize += int64(referenceSize * added.referenceCount)
		d.backlogSize += added.memorySize
		s.memory.ReserveAllocated(added.memorySize)
		s.limitBacklogLocked()
	}
	return senders, cost
}

func (s *subscription) reportProgressLocked() {
	if s.progress != nil {
		close(s.progress)
		s.progress = nil
	}
}

// limitBacklogLocked terminates the listeners that are furthest behind. The backlog leaves half of the database's memory to its statements.
func (s *subscription) limitBacklogLocked() {
	maxSize := min(maxBacklogSize, s.memory.GetLimit()/2)
	if s.dispatcher.backlogSize <= maxSize {
		return
	}
	lagging := slices.DeleteFunc(slices.Collect(maps.Keys(s.listeners)), func(listener *Listener) bool { return len(listener.pages) == 0 })
	slices.SortFunc(lagging, func(left, right *Listener) int { return cmp.Compare(left.pages[0].endSerial, right.pages[0].endSerial) })
	for index := 0; index < len(lagging) && s.dispatcher.backlogSize > maxSize; index++ {
		lagging[index].terminateLocked(errBacklog)
	}
}
