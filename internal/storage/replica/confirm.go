package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A timer runs while rounds are outstanding. Its period is the usual round trip of a request, within these bounds. A
	// round that survives a whole period asks every voter, and repeats that every confirmRetryInterval.
	minConfirmCheckInterval, maxConfirmCheckInterval = 5 * time.Millisecond, 50 * time.Millisecond
	confirmRetryInterval                             = 100 * time.Millisecond
	confirmTimeout                                   = electionTimeoutTicks * tickInterval
	// lateCheckCount is the number of checks after which a request or a round has survived a whole period.
	lateCheckCount = 2
	// A round of minPipelinedCallerCount callers does not wait for the request in flight, once that is minPipelineGap old,
	// unless maxPipelinedRequestCount are unanswered.
	minPipelinedCallerCount, maxPipelinedRequestCount = 8, 32
	minPipelineGap                                    = 500 * time.Microsecond
	// maxInlineVoterCount is the number of voters that are listed without an allocation.
	maxInlineVoterCount = 8
)

// confirmer confirms leaderships. A round asks a majority of the voters whether their term is still at most the
// leader's. If so, no later leader had been elected when the round was sent. A split, merge or freeze in the same term
// needs no check by the voters, because the leader seals the leadership before it proposes one.
//
// Each peer usually has one request in flight, and the rounds of all ranges that arrive meanwhile share the next. Any goroutine
// may call the methods.
type confirmer struct {
	store         *Store
	handleTimeout func()

	mutex sync.Mutex
	peers map[kv.NodeID]*confirmPeer
	// requests holds the unanswered requests, in order of their IDs.
	requests      []confirmRequest
	nextRequestID uint64
	// rounds holds every unfinished round, and finished ones until the next check.
	rounds     []*confirmRound
	checkCount int
	// checkedTime is the sum of the timer's periods, so a pause of this node times no round out.
	checkedTime, checkInterval time.Duration
	roundTrip                  clock.DelayEstimator
	isTimerArmed               bool
	buffer                     []byte
}

type confirmPeer struct {
	nodeID kv.NodeID
	// bootID is the start of the peer whose answers count. It has been verified against the peer's old disk version.
	bootID uint64
	isLive bool
	// lateCheck is the check at which the peer was last found slow, so the least is asked first.
	lateCheck int
	// inflightID is the request that holds back the queued rounds, or zero.
	inflightID   uint64
	lastSendTime time.Duration
	queued       []*confirmRound
}

type confirmRequest struct {
	id         uint64
	peer       *confirmPeer
	rounds     []*confirmRound
	startCheck int
	sendTime   time.Duration
}

// confirmationState is the confirmer's part of a leadership.
type confirmationState struct {
	// openRound has not been sent to any peer, so further callers may join it.
	openRound *confirmRound
	// parked holds the callers that arrived after the seal. They fail when the leadership stops.
	parked              []func(bool)
	isSealed, isStopped bool
}

type confirmRound struct {
	leadership *leadership
	descriptor *kv.RangeDescriptor
	// callbacks is nil once the round has finished.
	callbacks []func(bool)
	// confirmedMask has one bit per index of descriptor.Replicas.
	confirmedMask uint64
	missingCount  int
	startCheck    int
	// retryTime and endTime are values of confirmer.checkedTime.
	retryTime, endTime time.Duration
	// firstCallback backs callbacks, to save an allocation.
	firstCallback [1]func(bool)
}

func (c *confirmer) initialize(store *Store) {
	c.store, c.handleTimeout, c.peers = store, c.checkRounds, make(map[kv.NodeID]*confirmPeer)
	// A response to an earlier start of this node must match no request.
	c.nextRequestID = store.bootID>>1 + 1
}

func (c *confirmer) getPeerLocked(nodeID kv.NodeID) *confirmPeer {
	peer := c.peers[nodeID]
	if peer == nil {
		peer = &confirmPeer{nodeID: nodeID}
		c.peers[nodeID] = peer
	}
	return peer
}

func (c *confirmer) setPeer(nodeID kv.NodeID, bootID uint64, isLive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peer := c.getPeerLocked(nodeID)
	peer.bootID, peer.isLive = bootID, isLive
}

func (c *confirmer) removePeer(nodeID kv.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.peers, nodeID)
}

func (c *confirmer) confirm(l *leadership, done func(bool)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch state := &l.confirmation; {
	case state.isStopped:
		c.store.config.Execute(LoopTask, func() { done(false) })
	case state.isSealed:
		state.parked = append(state.parked, done)
	case state.openRound != nil:
		state.openRound.callbacks = append(state.openRound.callbacks, done)
		c.pipelineRoundLocked(state.openRound)
	default:
		c.startRoundLocked(l, done)
	}
}

// pipelineRoundLocked sends an open round early if enough callers share its messages.
func (c *confirmer) pipelineRoundLocked(round *confirmRound) {
	if len(round.callbacks) < minPipelinedCallerCount || len(c.requests) >= maxPipelinedRequestCount {
		return
	}
	now := c.store.config.Clock.Now()
	for _, member := range round.descriptor.Replicas {
		if peer := c.peers[member.NodeID]; peer != nil && len(peer.queued) > 0 && now-peer.lastSendTime >= minPipelineGap {
			peer.inflightID = 0
			c.sendRequestLocked(peer)
		}
	}
}

func (c *confirmer) startRoundLocked(l *leadership, done func(bool)) {
	round := &confirmRound{leadership: l, descriptor: l.GetDescriptor(), startCheck: c.checkCount, endTime: c.checkedTime + confirmTimeout}
	var storage [maxInlineVoterCount]*confirmPeer
	peers := selectQuorum(c.appendVoterPeersLocked(storage[:0], round.descriptor))
	round.missingCount = len(peers)
	if round.missingCount == 0 {
		c.store.config.Execute(LoopTask, func() { done(true) })
		return
	}
	round.firstCallback[0] = done
	round.callbacks = round.firstCallback[:]
	l.confirmation.openRound = round
	c.rounds = append(c.rounds, round)
	for _, peer := range peers {
		peer.queued = append(peer.queued, round)
		c.sendRequestLocked(peer)
	}
	if !c.isTimerArmed {
		c.armTimerLocked()
	}
}

func (c *confirmer) armTimerLocked() {
	c.isTimerArmed, c.checkInterval = true, c.roundTrip.GetTimeout(minConfirmCheckInterval, maxConfirmCheckInterval)
	c.store.config.Clock.AfterFunc(c.checkInterval, c.handleTimeout)
}

// appendVoterPeersLocked appends the other voters to an empty slice, in order of preference.
func (c *confirmer) appendVoterPeersLocked(peers []*confirmPeer, descriptor *kv.RangeDescriptor) []*confirmPeer {
	for _, member := range descriptor.Replicas {
		if !member.IsLearner && member.NodeID != c.store.config.NodeID {
			peers = append(peers, c.getPeerLocked(member.NodeID))
		}
	}
	// The order is the same for all ranges, so that their confirmations share messages.
	slices.SortFunc(peers, c.comparePeers)
	return peers
}

// selectQuorum returns the shortest prefix of the other voters that forms a majority with this node.
func selectQuorum(peers []*confirmPeer) []*confirmPeer { return peers[:(len(peers)+1)/2] }

func (c *confirmer) comparePeers(a, b *confirmPeer) int {
	switch {
	case a.isLive && !b.isLive:
		return -1
	case b.isLive && !a.isLive:
		return 1
	case a.lateCheck != b.lateCheck:
		return a.lateCheck - b.lateCheck
	}
	return cmp.Compare(c.store.rankNode(a.nodeID), c.store.rankNode(b.nodeID))
}

// sendRequestLocked sends a peer's queued rounds, unless a request is in flight.
func (c *confirmer) sendRequestLocked(peer *confirmPeer) {
	if peer.inflightID != 0 {
		return
	}
	peer.queued = slices.DeleteFunc(peer.queued, (*confirmRound).isFinished)
	if len(peer.queued) == 0 {
		return
	}
	c.nextRequestID++
	peer.lastSendTime = c.store.config.Clock.Now()
	c.requests = append(c.requests, confirmRequest{c.nextRequestID, peer, peer.queued, c.checkCount, peer.lastSendTime})
	c.buffer = codec.AppendUint(append(c.buffer[:0], confirmRequestMessage), c.nextRequestID)
	for _, round := range peer.queued {
		round.close()
		member, _ := round.descriptor.FindReplica(peer.nodeID)
		c.buffer = codec.AppendUint(codec.AppendUint(c.buffer, round.descriptor.RangeID), member.ReplicaID)
		c.buffer = codec.AppendUint(c.buffer, round.leadership.term)
	}
	peer.inflightID, peer.queued = c.nextRequestID, nil
	c.store.config.Transport.Send(peer.nodeID, UrgentClass, c.buffer)
}

func (r *confirmRound) isFinished() bool { return r.callbacks == nil }

// close stops further callers from joining the round.
func (r *confirmRound) close() {
	if state := &r.leadership.confirmation; state.openRound == r {
		state.openRound = nil
	}
}

// finish appends the round's callbacks to callbacks.
func (r *confirmRound) finish(callbacks []func(bool)) []func(bool) {
	r.close()
	callbacks = append(callbacks, r.callbacks...)
	r.callbacks, r.firstCallback[0] = nil, nil
	return callbacks
}

// answerConfirmRequest runs on the transport's goroutine.
func (s *Store) answerConfirmRequest(from kv.NodeID, request []byte) {
	if !s.isServing.Load() {
		return
	}
	decoder := codec.NewDecoder(request)
	response := append(make([]byte, 0, 32+len(request)/3), confirmResponseMessage)
	response = codec.AppendUint(codec.AppendUint(response, decoder.ReadUint()), s.bootID)
	response = codec.AppendInt(response, 0) // The duration of a read lease, which earlier releases could grant.
	s.directory.mutex.RLock()
	for decoder.HasMore() {
		r, replicaID, term := s.directory.byID[kv.RangeID(decoder.ReadUint())], decoder.ReadUint(), decoder.ReadUint()
		response = codec.AppendBool(response, r != nil && uint64(r.id) == replicaID && s.confirmTerm(r, term))
	}
	s.directory.mutex.RUnlock()
	s.config.Transport.Send(from, UrgentClass, response)
}

// confirmTerm reports whether a voter has voted in no term above term. It runs on the transport's goroutine.
func (s *Store) confirmTerm(r *replica, term uint64) bool {
	return !s.isSuspended(r) && r.term.Load() <= term
}

func (c *confirmer) handleResponse(from kv.NodeID, response []byte) {
	decoder := codec.NewDecoder(response)
	requestID, bootID, _ := decoder.ReadUint(), decoder.ReadUint(), decoder.ReadInt()
	var callbacksArray [32]func(bool)
	callbacks := callbacksArray[:0]
	c.mutex.Lock()
	index := slices.IndexFunc(c.requests, func(request confirmRequest) bool { return request.id == requestID })
	if index >= 0 && c.requests[index].peer.nodeID == from && c.requests[index].peer.bootID == bootID {
		request := c.requests[index]
		c.requests = slices.Delete(c.requests, index, index+1)
		c.roundTrip.AddSample(min(c.store.config.Clock.Now()-request.sendTime, maxConfirmCheckInterval))
		for _, round := range request.rounds {
			if decoder.ReadBool() && !round.isFinished() && round.recordConfirmation(from) {
				callbacks = round.finish(callbacks)
			}
		}
		if request.peer.inflightID == requestID {
			request.peer.inflightID = 0
			c.sendRequestLocked(request.peer)
		}
	}
	c.mutex.Unlock()
	runCallbacks(callbacks, true)
}

// recordConfirmation reports whether a voter's confirmation completes the majority.
func (r *confirmRound) recordConfirmation(from kv.NodeID) bool {
	bit := uint64(1) << slices.IndexFunc(r.descriptor.Replicas, func(member kv.ReplicaDescriptor) bool {
		return member.NodeID == from
	})
	if r.confirmedMask&bit == 0 {
		r.confirmedMask |= bit
		r.missingCount--
	}
	return r.missingCount == 0
}

// checkRounds widens and repeats slow rounds, and fails those that have timed out.
func (c *confirmer) checkRounds() {
	var failed []func(bool)
	var asked []*confirmPeer
	c.mutex.Lock()
	c.checkCount, c.checkedTime = c.checkCount+1, c.checkedTime+c.checkInterval
	c.requests = slices.DeleteFunc(c.requests, func(request confirmRequest) bool {
		age := c.checkCount - request.startCheck
		isLate := age >= lateCheckCount
		if age == lateCheckCount {
			request.peer.inflightID, request.peer.lateCheck = 0, c.checkCount
			asked = append(asked, request.peer)
		}
		return isLate && !slices.ContainsFunc(request.rounds, func(round *confirmRound) bool { return !round.isFinished() })
	})
	c.rounds = slices.DeleteFunc(c.rounds, (*confirmRound).isFinished)
	for _, round := range c.rounds {
		if c.checkedTime > round.endTime {
			failed = round.finish(failed)
		} else if c.checkCount-round.startCheck >= lateCheckCount && c.checkedTime >= round.retryTime {
			round.retryTime = c.checkedTime + confirmRetryInterval
			asked = c.queueForAllVotersLocked(round, asked)
		}
	}
	for _, peer := range asked {
		c.sendRequestLocked(peer)
	}
	if c.isTimerArmed = len(c.rounds)+len(c.requests) > 0; c.isTimerArmed {
		c.armTimerLocked()
	}
	c.mutex.Unlock()
	runCallbacks(failed, false)
}

func (c *confirmer) queueForAllVotersLocked(round *confirmRound, asked []*confirmPeer) []*confirmPeer {
	for index, member := range round.descriptor.Replicas {
		if !member.IsLearner && member.NodeID != c.store.config.NodeID && round.confirmedMask&(1<<index) == 0 {
			peer := c.getPeerLocked(member.NodeID)
			peer.queued = append(peer.queued, round)
			asked = append(asked, peer)
		}
	}
	return asked
}

// seal keeps later callers out of every round. Earlier callers may still succeed.
func (c *confirmer) seal(l *leadership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.confirmation.isSealed = true
}

// stop fails all of a leadership's callers.
func (c *confirmer) stop(l *leadership) {
	var failed []func(bool)
	c.mutex.Lock()
	for _, round := range c.rounds {
		if round.leadership == l {
			failed = round.finish(failed)
		}
	}
	failed = append(failed, l.confirmation.parked...)
	l.confirmation = confirmationState{isStopped: true}
	c.mutex.Unlock()
	runCallbacks(failed, false)
}

func runCallbacks(callbacks []func(bool), isConfirmed bool) {
	for _, callback := range callbacks {
		callback(isConfirmed)
	}
}
