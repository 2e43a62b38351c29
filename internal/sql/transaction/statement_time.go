package transaction

import (
	"time"

	"github.com/baltra/baltradb/internal/sql/types"
)

// setStatementTime sets statement_timestamp() for the first execution of a statement. The statements of one message share
// messageTime, and keep a timestamp that renewStatementTime has replaced.
func (r *Runner) setStatementTime(messageTime int64) {
	if messageTime != r.messageTime {
		r.messageTime, r.environment.StatementTime = messageTime, messageTime
	}
}

// renewStatementTime is setStatementTime for a retry or replay. The timestamp must follow every commit that the earlier
// messages have now read or awaited, as it does in PostgreSQL.
func (r *Runner) renewStatementTime(messageTime int64) {
	isNextMessage := messageTime != r.messageTime
	r.setStatementTime(messageTime)
	if isNextMessage && r.storage.mayHaveObservedCommit() {
		r.environment.StatementTime = types.TimestampFromTime(time.Now())
	}
}
