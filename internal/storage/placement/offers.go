package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/replica"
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

// chooseCandidatesLocked returns the next random candidates, if they are due. While no action runs and the membership
// is constant, that is ever less often, because each may cost a new connection.
func (c *Controller) chooseCandidatesLocked() (candidates []kv.NodeID) {
	p := &c.planner
	if p.now-c.polledAt < c.pollDelay || len(p.topology.available) == 0 {
		return nil
	}
	c.polledAt, c.pollDelay = p.now, min(2*c.pollDelay+c.config.Interval/2, maxPollDelay*c.config.Interval)
	for range candidateCount {
		if nodeID := p.topology.available[p.random.IntN(len(p.topology.available))].NodeID; nodeID != c.node.ID {
			candidates = append(candidates, nodeID)
		}
	}
	return candidates
}

// pollCandidates fetches the loads of the candidates that share no range with this node. Heartbeats carry the others'.
func (c *Controller) pollCandidates(ctx context.Context, candidates []kv.NodeID) {
	peers, loads := c.node.Store.ListPeers(), map[kv.NodeID]nodeLoad{}
	candidates = slices.DeleteFunc(candidates, func(nodeID kv.NodeID) bool {
		if slices.ContainsFunc(peers, func(peer replica.PeerStatus) bool { return peer.NodeID == nodeID }) {
			return false
		}
		load, err := callNode(ctx, c, getLoadProcedure, nodeID, control.None{})
		if err == nil {
			loads[nodeID] = load
		}
		return err != nil
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.candidateLoads, c.planner.candidates = loads, candidates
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
			delete(c.departures, proposed.RangeID)
			c.reservations[key] = reservation{offer: proposed, expiresAt: p.now + reservationLifetime}
		}
	})
	return isAccepted, nil
}
