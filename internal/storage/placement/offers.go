package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/headroom"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// maxIncomingReplicaCount bounds the snapshots that one node receives at a time.
	maxIncomingReplicaCount = 4
	// A reservation expires, because its sender may have failed. The sender of a replica renews it.
	reservationLifetime = 3 * time.Second
	callTimeout         = 2 * time.Second
	// maxApplyBacklogBytes bounds what a new leader has to apply before it serves.
	maxApplyBacklogBytes = 2 << 20
	// avoidancePeriod is the number of intervals for which a node that is unfit or did not answer gets no further replica.
	avoidancePeriod = 20
)

var (
	getLoadProcedure = control.Procedure[control.None, []byte]("GetLoad")
	offerProcedure   = control.Procedure[offer, offerAnswer]("Offer")
)

type offerAnswer string

const (
	offerAccepted offerAnswer = "accepted"
	offerRefused  offerAnswer = "refused"  // The target is busy, or the move gains too little.
	offerUnfit    offerAnswer = "unfit"    // The target is not available, or is full.
	offerOverlaps offerAnswer = "overlaps" // Another replica on the target has keys of the range, so it would refuse the snapshot.
)

var (
	errRefused = errors.New("target refused")
	errUnfit   = errors.New("target is degraded, draining or full")
)

type reservationKey struct {
	rangeID      kv.RangeID
	isLeadership bool
}

type reservation struct {
	offer
	expiresAt time.Duration
}

func sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

func callNode[Request, Reply any](
	ctx context.Context, c *Controller, procedure control.Procedure[Request, Reply], nodeID kv.NodeID, request Request,
) (reply Reply, err error) {
	member, isKnown := c.node.Gossip.GetView().FindMember(nodeID)
	if !isKnown {
		return reply, fmt.Errorf("node %d is unknown", nodeID)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return procedure.CallNode(ctx, c.node.Endpoint, member.Address, nodeID, request)
}

// sendOffer returns nil if the action's target has made a reservation.
func (c *Controller) sendOffer(ctx context.Context, led *ledRange, planned *action) error {
	c.mutex.Lock()
	proposed := c.planner.makeOffer(led, planned)
	c.mutex.Unlock()
	switch answer, err := callNode(ctx, c, offerProcedure, planned.target, proposed); answer {
	case offerAccepted:
		return nil
	case offerRefused:
		return errRefused
	case offerOverlaps:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.planner.avoidForRange(led, planned.target)
		return errRefused
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.planner.avoidedUntil[planned.target] = c.planner.now + avoidancePeriod*c.config.Interval
		return cmp.Or(err, errUnfit)
	}
}

// isBlockedBy reports whether an overlapping replica may stay until a forced recovery. One that has a leader catches up with its split.
func (o offer) isBlockedBy(overlapping replica.RangeStatus) bool {
	return overlapping.IsRetained || overlapping.Descriptor.RangeID != o.RangeID && overlapping.LeaderNodeID == 0
}

// hasApplyBacklog reports whether a range would be unavailable for a while if this node led it. A leader knows only that a
// follower has the log, whose application can be many seconds behind in a bulk load.
func (c *Controller) hasApplyBacklog(ctx context.Context, rangeID kv.RangeID) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	result := make(chan int, 1)
	c.node.Store.MeasureApplyBacklog(rangeID, func(sizeBytes int) { result <- sizeBytes })
	select {
	case sizeBytes := <-result:
		return sizeBytes > maxApplyBacklogBytes
	case <-ctx.Done():
		return true
	}
}

func (c *Controller) handleOffer(ctx context.Context, proposed offer) (answer offerAnswer, err error) {
	if proposed.IsLeadership && proposed.Reason != reasonOperator && c.hasApplyBacklog(ctx, proposed.RangeID) {
		return offerRefused, nil
	}
	// A learner that cannot catch up holds a reservation here, and one of its leader's few actions.
	if !proposed.IsLeadership && slices.ContainsFunc(c.node.Store.ListRanges(proposed.Span), proposed.isBlockedBy) {
		return offerOverlaps, nil
	}
	var figure headroom.Figure
	var lacksSpace bool
	if !proposed.IsLeadership {
		figure, lacksSpace = c.node.Store.GetHeadroomMeter().Measure(), c.node.Store.LacksSnapshotSpace(proposed.RangeID)
	}
	c.withState(func() {
		p := &c.planner
		c.observeLayoutVersionLocked(proposed.SenderID, proposed.LayoutVersion)
		key := reservationKey{rangeID: proposed.RangeID, isLeadership: proposed.IsLeadership}
		_, isRenewal := c.reservations[key]
		incomingCount := 0
		for other := range c.reservations {
			incomingCount += countIf(!other.isLeadership)
		}
		isRepair := proposed.Reason == reasonRequired || proposed.Reason == reasonLastResort
		hasSpace := figure.WithReserved(c.sumReservedBytesLocked()).FitsReplica(proposed.SizeBytes, isRepair)
		isNewReplica := !proposed.IsLeadership && !isRenewal
		isFit := p.getHealth(p.localID) == healthAvailable || proposed.Reason == reasonLastResort && p.isOnlyDegraded(p.localID)
		// A replica on a withheld node never catches up, and its addition keeps the range from any other.
		isFit = isFit && (proposed.IsLeadership || !c.node.Store.IsWithheld())
		switch {
		case !isFit || lacksSpace || isNewReplica && (!hasSpace || c.holdings.replicaCount >= c.config.MaxNodeReplicas):
			answer = offerUnfit
		case !c.config.isWorthwhile(proposed, p.getLoad(p.localID)) || p.exceedsMeasuredLimit(proposed) || isNewReplica && incomingCount >= maxIncomingReplicaCount:
			answer = offerRefused
		default:
			answer = offerAccepted
			if !proposed.IsLeadership {
				delete(c.departures, proposed.RangeID)
			}
			c.reservations[key] = reservation{offer: proposed, expiresAt: p.now + reservationLifetime}
		}
	})
	return answer, nil
}
