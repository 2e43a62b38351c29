package pgwire

import "github.com/baltra/baltradb/internal/kv"

// peekStatementText returns the text of the statement that the next message concerns, if that has arrived.
func (c *connection) peekStatementText() (text string, isFound bool) {
	next, _ := c.input.peekMessage()
	fields := fieldReader{remaining: next.body}
	switch first := fields.readString(); next.kind {
	case messageQuery:
		return first, true
	case messageParse:
		return fields.readString(), true
	case messageBind:
		return c.session.GetPreparedText(fields.readString()), true
	default:
		return "", false
	}
}

// startEarlyCheck follows a read between statements, and reports whether it has suspended the task until the check's reply. The next
// message is complete, so no further read precedes its handling.
func (c *connection) startEarlyCheck() (isSuspended bool) {
	if c.pendingCheck != nil || !c.session.MayCheckEarly() {
		return false
	}
	text, isFound := c.peekStatementText()
	if !isFound {
		return false
	}
	c.isIdle.Store(false)
	if c.pendingCheck = c.session.StartEarlyCheck(text); c.pendingCheck == nil {
		return false
	}
	event := c.pendingCheck.GetEvent()
	return event != nil && c.task.TrySuspendOnEvent(event, c.resumeSession)
}

// finishEarlyCheck returns zero unless a check has been started and has succeeded.
func (c *connection) finishEarlyCheck() kv.Version {
	pending := c.pendingCheck
	if pending == nil {
		return 0
	}
	c.pendingCheck = nil
	return pending.WaitForVersion()
}
