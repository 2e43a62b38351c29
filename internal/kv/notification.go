package kv

import (
	"context"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// Notification is the effect of one NOTIFY.
type Notification struct {
	Channel, Payload string
	// ProcessID identifies the sending session.
	ProcessID int32
	// Serial is that of its record in the log. Only ReadNotifications sets it.
	Serial uint64
}

// NotificationPosition is a position in the notification log of one incarnation.
type NotificationPosition struct {
	// Serial is that of the last record before the position. Records are numbered without gaps, in commit order.
	Serial uint64
	// RecoveryVersion is Header.RecoveryVersion. A forced recovery may issue a Serial again.
	RecoveryVersion Version
}

// NotificationLog holds the notifications of a database's recent commits.
type NotificationLog interface {
	// FetchNotificationPosition returns a position after every acknowledged commit.
	FetchNotificationPosition(ctx context.Context) (NotificationPosition, error)
	// ReadNotifications returns the next notifications after start, and the position after them. It waits a few seconds for the first.
	// It returns ErrNotificationsLost unless the log is complete from start.
	ReadNotifications(ctx context.Context, start NotificationPosition) ([]Notification, NotificationPosition, error)
}

// ErrNotificationsLost means that a reader of a NotificationLog cannot continue.
var ErrNotificationsLost = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection because notifications may have been lost").
	WithDetail("They have expired before this node could read them, or the database has been through a range recovery.").
	WithHint("Connect again, repeat LISTEN, and then read the current state.")
