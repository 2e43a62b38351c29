package builtins

import (
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The limits of a notification, in bytes.
const (
	maxChannelNameLength = 63
	maxPayloadLength     = 7999
)

func registerNotifications(r *registry) {
	r.add("pg_notify(text, text) void volatile nullable", adaptScalar(func(ctx *Context, args []datum) (datum, error) {
		return types.VoidValue, SendNotification(ctx.Session, args[0].GetText(), args[1].GetText())
	}))
	r.add("pg_listening_channels() setof text stable", adaptRows(func(ctx *Context, _ []datum) (RowIterator, error) {
		channels, err := ctx.Session.ListChannels()
		return iterateIndexes(len(channels), func(index int, row []datum) error {
			row[0] = types.NewText(channels[index])
			return nil
		}), err
	}))
}

// SendNotification executes NOTIFY and pg_notify.
func SendNotification(session Session, channel, payload string) error {
	switch {
	case channel == "":
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "channel name cannot be empty")
	case len(channel) > maxChannelNameLength:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "channel name too long")
	case len(payload) > maxPayloadLength:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "payload string too long")
	}
	return session.Notify(channel, payload)
}
