package notification

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
)

// registrationSize is the memory of one channel of one listener.
const registrationSize = 448

// Client is a connection that can receive notifications.
type Client interface {
	// AppendNotification encodes notification.
	AppendNotification(output []byte, notification *kv.Notification) []byte
	// SendWhileIdle is called from another goroutine than the session's, between Listener.StartIdle and Listener.EndIdle.
	SendWhileIdle(output []byte) error
}

// Config configures a Listener.
type Config struct {
	// Database and Memory are the same for all listeners of a Dispatcher.
	Database kv.Database
	Memory   *admission.MemoryAccount
	Client   Client
	// Terminate ends the session, from any goroutine and without blocking.
	Terminate func(cause error)
}

// Listener is one session's channels and undelivered notifications. Only that session calls its methods.
type Listener struct {
	dispatcher *Dispatcher
	config     Config
	// sender counts the running sendWhileIdle.
	sender sync.WaitGroup

	channels          map[string]registration
	registrationCount int
	pages             []*page
	isIdle, isSending bool
	// failure is set once the listener has missed a notification.
	failure error
}

type registration struct {
	// startSerial is that of the last record before LISTEN, and index orders the listener's channels.
	startSerial uint64
	index       int
}

// NewListener returns a listener without channels.
func (d *Dispatcher) NewListener(config Config) *Listener {
	return &Listener{dispatcher: d, config: config}
}

// ListChannels returns the channels in the order of their addition. l may be nil.
func (l *Listener) ListChannels() []string {
	if l == nil {
		return nil
	}
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(l.channels), func(left, right string) int { return cmp.Compare(l.channels[left].index, l.channels[right].index) })
}

// HasChannel reports whether l, which may be nil, receives the notifications of channel.
func (l *Listener) HasChannel(channel string) bool {
	if l == nil {
		return false
	}
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	_, isFound := l.channels[channel]
	return isFound
}

// AddChannels makes l receive the notifications after start of channels, which are distinct and new to it. A dispatcher that has passed start
// has passed only commits that precede this call.
func (l *Listener) AddChannels(channels []string, start kv.NotificationPosition) error {
	d := l.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if l.failure != nil {
		return l.failure
	} else if err := l.config.Memory.Reserve(int64(registrationSize * len(channels))); err != nil {
		return err
	}
	if d.subscription == nil {
		d.subscribeLocked(&l.config, start)
	}
	if l.channels == nil {
		l.channels, d.subscription.listeners[l] = map[string]registration{}, struct{}{}
	}
	for _, channel := range channels {
		if d.subscription.channels[channel] == nil {
			d.subscription.channels[channel] = map[*Listener]struct{}{}
		}
		l.registrationCount++
		l.channels[channel], d.subscription.channels[channel][l] = registration{start.Serial, l.registrationCount}, struct{}{}
	}
	return nil
}

// RemoveChannels also discards the undelivered notifications of channels. l may be nil.
func (l *Listener) RemoveChannels(channels []string) {
	if l == nil || len(channels) == 0 {
		return
	}
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	for _, channel := range channels {
		l.removeChannelLocked(channel)
	}
}

func (l *Listener) removeChannelLocked(channel string) {
	if _, isFound := l.channels[channel]; !isFound {
		return
	}
	current := l.dispatcher.subscription
	l.config.Memory.Release(registrationSize)
	delete(l.channels, channel)
	delete(current.channels[channel], l)
	if len(current.channels[channel]) == 0 {
		delete(current.channels, channel)
	}
	if len(l.channels) > 0 {
		return
	}
	for len(l.pages) > 0 {
		l.takePageLocked()
	}
	l.channels = nil
	delete(current.listeners, l)
	if len(current.listeners) == 0 {
		l.dispatcher.subscription = nil
		current.cancel()
		current.reportProgressLocked()
	}
}

func (l *Listener) terminateLocked(cause error) {
	l.failure = cause
	l.config.Terminate(cause)
	for channel := range l.channels {
		l.removeChannelLocked(channel)
	}
}

func (l *Listener) takePageLocked() *page {
	first := l.pages[0]
	l.pages[0], l.pages = nil, l.pages[1:]
	if len(l.pages) == 0 {
		l.pages = nil
	}
	first.referenceCount--
	if first.referenceCount == 0 {
		l.dispatcher.backlogSize -= first.memorySize
		l.config.Memory.Release(first.memorySize)
	}
	return first
}

// WaitForPosition returns once l has been given the notifications before position, or ctx has ended.
func (l *Listener) WaitForPosition(ctx context.Context, position kv.NotificationPosition) {
	for progress := l.watchProgress(position); progress != nil; progress = l.watchProgress(position) {
		select {
		case <-progress:
		case <-ctx.Done():
			return
		}
	}
}

func (l *Listener) watchProgress(position kv.NotificationPosition) <-chan struct{} {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	current := l.dispatcher.subscription
	if len(l.channels) == 0 || current.serial >= position.Serial {
		return nil
	} else if current.progress == nil {
		current.progress = make(chan struct{})
	}
	return current.progress
}

// CountPages returns the number of calls of AppendPage that deliver the notifications so far.
func (l *Listener) CountPages() int {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	return len(l.pages)
}

// AppendPage appends the next undelivered notifications, if there are any.
func (l *Listener) AppendPage(output []byte) []byte {
	notifications, indexes := l.takeNotifications()
	slices.Sort(indexes)
	for _, index := range indexes {
		output = l.config.Client.AppendNotification(output, &notifications[index])
	}
	return output
}

// takeNotifications returns those of the first page, and the indexes of the ones that l receives.
func (l *Listener) takeNotifications() (notifications []kv.Notification, indexes []int32) {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	if len(l.pages) == 0 {
		return nil, nil
	}
	first, channels := l.takePageLocked(), maps.Keys(l.channels)
	if len(first.channels) < len(l.channels) {
		channels = maps.Keys(first.channels)
	}
	for channel := range channels {
		if registered, isFound := l.channels[channel]; isFound {
			candidates := first.channels[channel].indexes
			for len(candidates) > 0 && first.notifications[candidates[0]].Serial <= registered.startSerial {
				candidates = candidates[1:]
			}
			indexes = append(indexes, candidates...)
		}
	}
	return first.notifications, indexes
}

// StartIdle lets l send notifications as they arrive, until EndIdle.
func (l *Listener) StartIdle() {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	l.isIdle = true
	if l.tryStartSenderLocked() {
		go l.sendWhileIdle()
	}
}

// EndIdle returns once l has stopped sending. prepareWait precedes a wait.
func (l *Listener) EndIdle(prepareWait func()) {
	l.dispatcher.mutex.Lock()
	l.isIdle = false
	isSending := l.isSending
	l.dispatcher.mutex.Unlock()
	if isSending {
		prepareWait()
		l.sender.Wait()
	}
}

func (l *Listener) tryStartSenderLocked() bool {
	if !l.isIdle || l.isSending || len(l.pages) == 0 {
		return false
	}
	l.isSending = true
	l.sender.Add(1)
	return true
}

// sendWhileIdle has a goroutine of its own, so that a client that does not read delays no other.
func (l *Listener) sendWhileIdle() {
	var output []byte
	for err := error(nil); l.continueSending(err); {
		output = l.AppendPage(output[:0])
		l.config.Memory.ReserveAllocated(int64(cap(output)))
		err = l.config.Client.SendWhileIdle(output)
		l.config.Memory.Release(int64(cap(output)))
	}
}

func (l *Listener) continueSending(err error) bool {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	if err != nil && l.failure == nil {
		l.terminateLocked(err)
	}
	l.isSending = l.isIdle && len(l.pages) > 0
	if !l.isSending {
		l.sender.Done()
	}
	return l.isSending
}
