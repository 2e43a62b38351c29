package kvclient

import (
	"context"
	"strings"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// maxNotificationSize bounds the notifications of one transaction, which are part of one log entry.
	maxNotificationSize = 8 << 20
	// Besides its texts, a notification takes up to notificationHeaderSize there, and pendingNotificationSize in a notificationSet.
	notificationHeaderSize, pendingNotificationSize = 8, 160
)

// notificationSet holds a transaction's distinct notifications, in the order of their first Notify.
type notificationSet struct {
	pending     []pendingNotification
	distinct    map[kv.Notification]struct{}
	encodedSize int
}

type pendingNotification struct {
	kv.Notification
	position kv.Savepoint
}

// measureNotification includes the copies that a commit makes in memorySize.
func measureNotification(notification kv.Notification) (encodedSize, memorySize int) {
	encodedSize = notificationHeaderSize + len(notification.Channel) + len(notification.Payload)
	return encodedSize, pendingNotificationSize + 3*encodedSize
}

// Notify implements kv.Txn.
func (t *txn) Notify(notification kv.Notification) error {
	if t.notifications == nil {
		t.notifications = &notificationSet{distinct: map[kv.Notification]struct{}{}}
	}
	set := t.notifications
	encodedSize, memorySize := measureNotification(notification)
	if _, isDuplicate := set.distinct[notification]; isDuplicate {
		return nil
	} else if set.encodedSize+encodedSize > maxNotificationSize {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "notifications of the transaction exceed the limit of %d bytes", maxNotificationSize).
			WithHint("Send fewer or shorter notifications in each transaction.")
	} else if err := t.meter.Grow(memorySize); err != nil {
		return err
	}
	notification.Channel, notification.Payload = strings.Clone(notification.Channel), strings.Clone(notification.Payload)
	set.pending = append(set.pending, pendingNotification{notification, t.writes.usePosition()})
	set.distinct[notification], set.encodedSize = struct{}{}, set.encodedSize+encodedSize
	return nil
}

func (t *txn) hasNotifications() bool {
	return t.notifications != nil && len(t.notifications.pending) > 0
}

// discardNotifications discards those that follow savepoint.
func (t *txn) discardNotifications(savepoint kv.Savepoint) {
	for set := t.notifications; t.hasNotifications() && set.pending[len(set.pending)-1].position >= savepoint; {
		last := &set.pending[len(set.pending)-1]
		encodedSize, memorySize := measureNotification(last.Notification)
		delete(set.distinct, last.Notification)
		*last, set.pending, set.encodedSize = pendingNotification{}, set.pending[:len(set.pending)-1], set.encodedSize-encodedSize
		t.meter.Shrink(memorySize)
	}
	if !t.hasNotifications() {
		t.notifications = nil
	}
}

func (t *txn) attachNotifications(decision *message.Decision) {
	if t.notifications != nil {
		for _, pending := range t.notifications.pending {
			decision.AddNotification(pending.Notification)
		}
	}
}

// needsValidatedNotifications implements kv.TxnOptions.ValidatesNotifications.
func (t *txn) needsValidatedNotifications() bool {
	return t.locks.options.ValidatesNotifications && t.hasNotifications()
}

// commitOnlyNotifications follows finishReadOnly. The reads are serialized at their snapshot, so the notifications need no validation, and
// commit as a transaction of their own.
func (t *txn) commitOnlyNotifications(ctx context.Context) (kv.Version, error) {
	sender := t.database.Begin(kv.TxnOptions{Meter: t.meter, IsReadOnly: t.locks.options.IsReadOnly}).(*txn)
	defer t.meter.SetReporter(&t.costs)
	defer sender.Rollback()
	sender.costs.stage = t.costs.stage
	commit, response := new(message.Commit), new(message.Response)
	t.attachNotifications(&commit.Decision)
	err := sender.retryRouting(ctx, func() error { return sender.commitOnePhase(ctx, commit, response) })
	return response.Version, err
}

// FetchNotificationPosition implements kv.NotificationLog.
func (d *database) FetchNotificationPosition(ctx context.Context) (kv.NotificationPosition, error) {
	_, end, err := d.readNotificationLog(ctx, nil)
	if sqlstate.HasCode(err, sqlstate.FeatureNotSupported) {
		err = sqlstate.Errorf(sqlstate.FeatureNotSupported, "LISTEN is not supported until the upgrade of the cluster is finalized").MarkRestriction()
	}
	return end, err
}

// ReadNotifications implements kv.NotificationLog.
func (d *database) ReadNotifications(ctx context.Context, start kv.NotificationPosition) ([]kv.Notification, kv.NotificationPosition, error) {
	return d.readNotificationLog(ctx, &start)
}

func (d *database) readNotificationLog(ctx context.Context, start *kv.NotificationPosition) ([]kv.Notification, kv.NotificationPosition, error) {
	var response message.Response
	request := &message.Request{Body: &message.ReadNotifications{Start: start}, Stage: admission.StageRunning}
	if err := d.call(ctx, d.prefix, request, &response, nil); hasStatus(err, message.StatusTooOld) {
		return nil, kv.NotificationPosition{}, kv.ErrNotificationsLost
	} else if err != nil {
		return nil, kv.NotificationPosition{}, d.convertError(err, &response)
	}
	notifications, err := message.DecodeNotifications(response.Details.Notifications, response.Details.NotificationPosition.Serial)
	return notifications, response.Details.NotificationPosition, err
}
