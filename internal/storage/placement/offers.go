package placement

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// maxIncomingReplicaCount bounds the snapshots that one node receives at a time.
	maxIncomingReplicaCount = 4
	// A reservation expires, because its sender may have failed. The sender of a replica renews it.
	reservationLifetime = 3 * time.Second
	callTimeout         = 2 * time.Second
)

var (
	getLoadProcedure = control.Procedure[control.None, nodeLoad]("GetLoad")
	offerProcedure   = control.Procedure[offer, bool]("Offer")
)

var errRefused = errors.New("target refused")

type reservationKey struct {
	rangeID      kv.RangeID
	isLeadership bool
}

type reservation struct {
	offer
	expiresAt time.Duration
}

func (l nodeLoad) encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, l.ReplicaCount), l.LeaderCount), uint64(l.RUPerSecond))
}

func decodeLoad(encoded []byte) (nodeLoad, error) {
	decoder := codec.NewDecoder(encoded)
	load := nodeLoad{int(decoder.ReadUint()), int(decoder.ReadUint()), float64(decoder.ReadUint())}
	return load, decoder.Err()
}

// pollCandidates samples the nodes that this one may share no range with. Heartbeats carry the loads of the others.
func (c *Controller) pollCandidates(ctx context.Context) {
	for sleep(ctx, c.config.Interval) {
		c.mutex.Lock()
		available := c.planner.topology.available
		c.mutex.Unlock()
		loads := map[kv.NodeID]nodeLoad{}
		var candidates []kv.NodeID
		for attempt := 0; attempt < candidateCount && len(available) > 0; attempt++ {
			member := available[rand.IntN(len(available))]
			if member.NodeID == c.node.ID {
				continue
			}
			if load, err := callNode(ctx, c, getLoadProcedure, member.NodeID, control.None{}); err == nil {
				loads[member.NodeID], candidates = load, append(candidates, member.NodeID)
			}
		}
		c.mutex.Lock()
		c.candidateLoads, c.planner.candidates = loads, candidates
		c.mutex.Unlock()
	}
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
	isAccepted, err := callNode(ctx, c, offerProcedure, planned.target, proposed)
	if err == nil && !isAccepted {
		return errRefused
	}
	return err
}

func (c *Controller) handleOffer(_ context.Context, proposed offer) (isAccepted bool, err error) {
	c.withState(func() {
		p := &c.planner
		key := reservationKey{rangeID: proposed.RangeID, isLeadership: proposed.IsLeadership}
		incomingCount := 0
		for other := range c.reservations {
			incomingCount += countIf(!other.isLeadership && other != key)
		}
		isAccepted = p.getHealth(p.localID) == healthAvailable && c.config.isWorthwhile(proposed, p.getLoad(p.localID)) &&
			(proposed.IsLeadership || incomingCount < maxIncomingReplicaCount)
		if isAccepted {
			c.reservations[key] = reservation{offer: proposed, expiresAt: p.now + reservationLifetime}
		}
	})
	return isAccepted, nil
}
