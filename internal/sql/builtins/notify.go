package builtins

import "github.com/baltra/baltradb/internal/sqlstate"

// The limits of a notification, in bytes.
const (
	maxChannelNameLength = 63
	maxPayloadLength     = 7999
)

// CheckNotification is all that NOTIFY and pg_notify do: LISTEN is not supported, so no session receives one.
func CheckNotification(channel, payload string) error {
	switch {
	case channel == "":
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "channel name cannot be empty")
	case len(channel) > maxChannelNameLength:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "channel name too long")
	case len(payload) > maxPayloadLength:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "payload string too long")
	}
	return nil
}
