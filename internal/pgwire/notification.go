package pgwire

import "github.com/baltra/baltradb/internal/kv"

// AppendNotification implements notification.Client.
func (c *connection) AppendNotification(output []byte, notification *kv.Notification) []byte {
	output, start := beginMessage(output, 'A')
	return endMessage(appendString(appendString(appendInt32(output, notification.ProcessID), notification.Channel), notification.Payload), start)
}

// startIdleDelivery lends the sending side of the connection to its listener, between transactions.
func (c *connection) startIdleDelivery() {
	if listener := c.session.GetListener(); listener != nil && !c.session.IsInTransaction() && len(c.session.Output) == 0 {
		listener.StartIdle()
	}
}

// endIdleDelivery takes it back, after a read with the result readError.
func (c *connection) endIdleDelivery(readError error) {
	if listener := c.session.GetListener(); listener != nil {
		listener.EndIdle(func() {
			if readError != nil {
				c.abort()
			}
			c.task.Detach()
		})
	}
}
