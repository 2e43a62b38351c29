package message

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

// NotificationPageSize is the size from which a record of the notification log, or a reply with such records, is full.
const NotificationPageSize = 64 << 10

// ReadNotifications returns the next records of the notification log in Details.Notifications, and the position after them.
type ReadNotifications struct {
	// Start is nil to get only the end of the log.
	Start *kv.NotificationPosition
}

// GetType implements Body.
func (*ReadNotifications) GetType() Type { return TypeReadNotifications }

func (b *ReadNotifications) codeFields(c *coder) {
	codeOptionalRecord(c, 1, &b.Start, codeNotificationPosition)
}

func codeNotificationPosition(c *coder, position *kv.NotificationPosition) {
	codeInteger(c, 1, &position.Serial)
	codeInteger(c, 2, &position.RecoveryVersion)
}

// NotificationRecord is a part of one commit's notifications. Storage does not decode it.
type NotificationRecord struct{ Data []byte }

func codeNotificationRecord(c *coder, record *NotificationRecord) { codeBytes(c, 1, &record.Data) }

// AddNotification adds notification to d.Notifications.
func (d *Decision) AddNotification(notification kv.Notification) {
	if count := len(d.Notifications); count == 0 || len(d.Notifications[count-1].Data) >= NotificationPageSize {
		d.Notifications = append(d.Notifications, NotificationRecord{})
	}
	last := &d.Notifications[len(d.Notifications)-1]
	last.Data = codec.AppendBytes(codec.AppendBytes(codec.AppendInt(last.Data, int64(notification.ProcessID)), notification.Channel), notification.Payload)
}

// GetNotificationSize returns the stored size of d.Notifications.
func (d *Decision) GetNotificationSize() (size int64) {
	for _, record := range d.Notifications {
		size += int64(len(record.Data))
	}
	return size
}

// DecodeNotifications decodes the consecutive records that end at lastSerial.
func DecodeNotifications(records []NotificationRecord, lastSerial uint64) (notifications []kv.Notification, _ error) {
	for index, record := range records {
		decoder, serial := codec.NewDecoder(record.Data), lastSerial-uint64(len(records)-1-index)
		for decoder.HasMore() {
			notifications = append(notifications, kv.Notification{
				ProcessID: int32(decoder.ReadInt()), Channel: string(decoder.ReadBytes()), Payload: string(decoder.ReadBytes()), Serial: serial,
			})
		}
		if err := decoder.Err(); err != nil {
			return nil, err
		}
	}
	return notifications, nil
}
