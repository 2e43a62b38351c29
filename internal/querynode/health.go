package querynode

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
)

const (
	// maxSilenceDuration outlasts one announcement that a hung storage node holds until its timeout.
	maxSilenceDuration = control.CallTimeout + 5*time.Second
	// maxQuorumLossDuration outlasts the false suspicions of gossip.
	maxQuorumLossDuration = 10 * time.Second
	// balancerDelay is the time in which a load balancer fails two checks, one second apart.
	balancerDelay = 3 * time.Second
)

// healthState answers a load balancer's checks.
type healthState struct {
	getSilenceDuration    func() time.Duration
	getQuorumLossDuration func() time.Duration
	isStopping            atomic.Bool
	// firstCheckTime and lastCheckTime are times of clock.System, or zero before the first check.
	firstCheckTime, lastCheckTime atomic.Int64
}

func (h *healthState) checkHealth() error {
	now := int64(clock.System.Now())
	h.firstCheckTime.CompareAndSwap(0, now)
	h.lastCheckTime.Store(now)
	if h.isStopping.Load() {
		return errors.New("the node is stopping")
	} else if duration := h.getSilenceDuration(); duration > maxSilenceDuration {
		return fmt.Errorf("no storage node has answered for %v", duration.Round(time.Second))
	} else if duration := h.getQuorumLossDuration(); duration > maxQuorumLossDuration {
		return fmt.Errorf("the storage nodes that answer have reached no range's majority for %v", duration.Round(time.Second))
	}
	return nil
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
