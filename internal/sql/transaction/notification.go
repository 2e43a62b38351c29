package transaction

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/notification"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// listenActionSize is the memory of a listenAction with the longest channel.
	listenActionSize = 128
	// channelStepCount is the metered work of one notification, or of one change or listing of a channel.
	channelStepCount = 32
	// ownNotificationTimeout bounds AwaitOwnNotifications. Those that are later arrive like any other.
	ownNotificationTimeout = time.Second
)

// listenAction is a LISTEN or an UNLISTEN that awaits its commit. It is immutable.
type listenAction struct {
	previous *listenAction
	// channel is empty for UNLISTEN *.
	channel  string
	isListen bool
}

// listenState is what a session keeps after its first LISTEN.
type listenState struct {
	listener *notification.Listener
	// mayHaveOwnNotifications is set from a NOTIFY that the session may receive until AwaitOwnNotifications.
	mayHaveOwnNotifications bool
}

// GetListener returns nil before the session's first LISTEN.
func (r *Runner) GetListener() *notification.Listener { return r.listening.listener }

// Notify executes NOTIFY.
func (r *Runner) Notify(channel, payload string) error {
	const bytesPerStep = 16
	if err := r.environment.RequireLogin(); err != nil {
		return err
	} else if r.isSessionReadOnly {
		return kv.NewReadOnlyError("execute NOTIFY")
	} else if err := r.Cursors.countEffect(); err != nil {
		return err
	} else if err := r.environment.Meter.Step(channelStepCount + len(payload)/bytesPerStep); err != nil {
		return err
	}
	if r.Session.current.listenActions != nil || r.listening.listener.HasChannel(channel) {
		r.listening.mayHaveOwnNotifications = true
	}
	return r.storage.Notify(kv.Notification{Channel: channel, Payload: payload, ProcessID: int32(r.sessionID)})
}

// Listen executes LISTEN.
func (r *Runner) Listen(channel string) error {
	if err := r.RecordEffect(EffectSession); err != nil {
		return err
	}
	client, canReceive := r.output.Client.(notification.Client)
	if !canReceive {
		return sqlstate.Unsupportedf("LISTEN over HTTP")
	} else if r.listening.listener == nil {
		r.listening.listener = r.database.notifications.NewListener(notification.Config{
			Database: r.database.Storage, Memory: r.database.Memory, Client: client, Terminate: r.terminate,
		})
	}
	return r.addListenAction(channel, true)
}

// Unlisten executes UNLISTEN. An empty channel denotes all.
func (r *Runner) Unlisten(channel string) error {
	if err := r.RecordEffect(EffectSession); err != nil || r.listening.listener == nil {
		return err
	}
	return r.addListenAction(channel, false)
}

func (r *Runner) addListenAction(channel string, isListen bool) error {
	action := &listenAction{channel: strings.Clone(channel), isListen: isListen}
	// UNLISTEN * supersedes the earlier actions, and must succeed when channels have taken all memory.
	if channel != "" {
		if err := r.meter.Grow(listenActionSize); err != nil {
			return err
		}
		action.previous = r.Session.current.listenActions
	}
	r.Session.current.listenActions = action
	return r.meter.Step(channelStepCount)
}

// ListChannels returns the result of pg_listening_channels.
func (r *Runner) ListChannels() ([]string, error) {
	if err := r.RecordEffect(EffectSession); err != nil {
		return nil, err
	}
	channels := r.listening.listener.ListChannels()
	return channels, r.meter.Step(channelStepCount * len(channels))
}

// resolveListenActions returns the net effect of the transaction's actions.
func (r *Runner) resolveListenActions() (addedChannels, removedChannels []string) {
	var actions []*listenAction
	// isListened has the last action of each channel.
	listener, isListened := r.listening.listener, map[string]bool{}
	for action := r.Session.current.listenActions; action != nil; action = action.previous {
		actions = append(actions, action)
	}
	slices.Reverse(actions)
	for _, action := range actions {
		isListened[action.channel] = action.isListen
		if action.channel == "" {
			removedChannels = listener.ListChannels()
		} else if !action.isListen {
			removedChannels = append(removedChannels, action.channel)
		}
	}
	removedChannels = slices.DeleteFunc(removedChannels, func(channel string) bool { return isListened[channel] })
	for _, action := range actions {
		if isListened[action.channel] && !listener.HasChannel(action.channel) {
			addedChannels, isListened[action.channel] = append(addedChannels, action.channel), false
		}
	}
	return addedChannels, removedChannels
}

// commitWithListenActions applies the transaction's actions if commit succeeds. New channels are added first, because that can fail, and
// because the session receives the transaction's own notifications.
func (r *Runner) commitWithListenActions(commit func() error) error {
	if r.Session.current.listenActions == nil {
		return commit()
	}
	addedChannels, removedChannels := r.resolveListenActions()
	if len(addedChannels) > 0 {
		start, err := r.fetchNotificationPosition(r.environment.StatementContext)
		if err != nil {
			return err
		} else if err := r.listening.listener.AddChannels(addedChannels, start); err != nil {
			return err
		}
	}
	obsoleteChannels := addedChannels
	defer func() { r.listening.listener.RemoveChannels(obsoleteChannels) }()
	err := commit()
	if err == nil {
		obsoleteChannels = removedChannels
	}
	return err
}

func (r *Runner) fetchNotificationPosition(ctx context.Context) (kv.NotificationPosition, error) {
	r.database.Storage.Charge(admission.ReadRequestCost)
	r.meter.Pause()
	defer r.meter.Resume()
	return r.database.Storage.FetchNotificationPosition(ctx)
}

// AwaitOwnNotifications follows the end of a transaction. As in PostgreSQL, a session's own notifications precede its ReadyForQuery.
func (r *Runner) AwaitOwnNotifications() {
	if !r.listening.mayHaveOwnNotifications {
		return
	}
	r.listening.mayHaveOwnNotifications = false
	ctx, cancel := context.WithTimeout(r.environment.StatementContext, ownNotificationTimeout)
	defer cancel()
	if end, err := r.fetchNotificationPosition(ctx); err == nil {
		r.meter.Pause()
		defer r.meter.Resume()
		r.listening.listener.WaitForPosition(ctx, end)
	}
}
