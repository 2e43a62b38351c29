package querynode

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/kv/message"
)

const (
	probeInterval, probeTimeout = 250 * time.Millisecond, 2 * time.Second
	// A node is unhealthy after maxFailedIntervalCount probe intervals without a served request. That outlasts a failover, and unlike
	// a duration it is not reached by a pause of the process.
	maxFailedIntervalCount = 7
	// balancerDelay is the time in which a load balancer fails two checks, one second apart.
	balancerDelay = 3 * time.Second
)

// healthState answers a load balancer's checks. A check or a failed request starts probes, which end when storage serves any
// request. See journal/stable-overload.md.
type healthState struct {
	// ctx ends when the node stops.
	ctx context.Context
	// sendProbe sends a request to a random range. Its reply reaches observeReply.
	sendProbe func(context.Context)
	// failedIntervalCount is nil unless probes are running.
	failedIntervalCount atomic.Pointer[atomic.Int64]
	isStopping          atomic.Bool
	// firstCheckTime and lastCheckTime are times of clock.System, or zero before the first check.
	firstCheckTime, lastCheckTime atomic.Int64
}

func (h *healthState) checkHealth() error {
	now := int64(clock.System.Now())
	h.firstCheckTime.CompareAndSwap(0, now)
	h.lastCheckTime.Store(now)
	if h.isStopping.Load() {
		return errors.New("the node is stopping")
	} else if count := h.failedIntervalCount.Load(); count != nil && count.Load() >= maxFailedIntervalCount {
		return fmt.Errorf("storage has served no request of this node for %v", time.Duration(count.Load())*probeInterval)
	}
	h.startProbes()
	return nil
}

// observeReply takes the result of each kv.Sender.Send.
func (h *healthState) observeReply(reply []byte, err error) {
	if err != nil {
		h.startProbes()
	} else if h.failedIntervalCount.Load() != nil {
		switch message.PeekStatus(reply) {
		case message.StatusOK, message.StatusNotFound, message.StatusOverloaded:
			h.failedIntervalCount.Store(nil)
		default:
		}
	}
}

func (h *healthState) startProbes() {
	if h.failedIntervalCount.Load() != nil {
		return
	} else if count := new(atomic.Int64); h.failedIntervalCount.CompareAndSwap(nil, count) {
		go h.runProbes(count)
	}
}

// runProbes returns when count is no longer h.failedIntervalCount.
func (h *healthState) runProbes(count *atomic.Int64) {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-time.After(probeInterval):
		}
		if h.failedIntervalCount.Load() != count {
			return
		}
		count.Add(1)
		go func() {
			ctx, cancel := context.WithTimeout(h.ctx, probeTimeout)
			defer cancel()
			h.sendProbe(ctx)
		}()
	}
}

// leaveBalancer fails all later checks. If they are periodic, it waits until their sender has stopped forwarding requests,
// which the closing of an idle connection would otherwise drop without an answer.
func (h *healthState) leaveBalancer() {
	h.isStopping.Store(true)
	first, last := time.Duration(h.firstCheckTime.Load()), time.Duration(h.lastCheckTime.Load())
	if last-first > balancerDelay/4 && clock.System.Now()-last < balancerDelay {
		time.Sleep(balancerDelay)
	}
}
