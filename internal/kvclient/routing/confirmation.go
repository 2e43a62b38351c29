package routing

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

const (
	// A confirming voter may answer between one and two timeouts after the leader. The read is then repeated. The timeout is
	// what a read usually takes, within these bounds.
	minConfirmationTimeout, maxConfirmationTimeout = 5 * time.Millisecond, 50 * time.Millisecond
	// voterRetryDelay is how long a range's leader confirms reads itself after its voter has failed.
	voterRetryDelay = time.Second
	// For hedgingDuration after a node has answered lateAnswerDelay later than a leader, reads also ask its alternate.
	lateAnswerDelay, hedgingDuration = 4 * time.Millisecond, 10 * time.Second
	// voterBufferSize holds the encoding of a typical kv.ConfirmingVoter.
	voterBufferSize = 48
)

var errUnconfirmed = errors.New("the voter did not confirm the range's leader")

// voterCache holds the voter that a range's leader named last.
type voterCache struct {
	current atomic.Pointer[encodedVoter]
	// retryTime is the time before which no confirming voter is asked.
	retryTime atomic.Int64
	// predictedTerm is the last term for which predictVoter has run.
	predictedTerm atomic.Uint64
}

type encodedVoter struct {
	kv.ConfirmingVoter
	encoded []byte
}

func encodeVoter(voter kv.ConfirmingVoter) *encodedVoter {
	return &encodedVoter{voter, voter.Append(nil)}
}

var noConfirmation = confirmationCall{voter: encodeVoter(kv.ConfirmingVoter{})}

// confirmationCall is a confirmation in flight, or noConfirmation.
type confirmationCall struct {
	voter *encodedVoter
	// call is nil if no voter has been asked, and secondCall unless both have.
	call, secondCall Call
	startTime        time.Duration
}

// predictVoter derives a range's voter from its route, once per term, so that the first read of a new range or leader needs
// no confirmation by the leader. The leader ignores a wrong prediction.
func (r *Router) predictVoter(cached *entry) {
	term := cached.term.Load()
	if cached.voter.predictedTerm.Load() == term {
		return
	}
	cached.voter.predictedTerm.Store(term)
	for _, replica := range cached.descriptor.Replicas {
		if bootID, isKnown := r.voterBootIDs.Load(replica.NodeID); isKnown && !replica.IsLearner && uint64(replica.NodeID) != cached.target.Load() {
			cached.voter.setVoter(kv.ConfirmingVoter{
				NodeID: replica.NodeID, BootID: bootID.(uint64), RangeID: cached.descriptor.RangeID, ReplicaID: replica.ReplicaID, Term: term,
			}, r.config.Runtime.Now())
			return
		}
	}
}

// recordVoter stores the voter that the leader of clusterKey has named. It follows the reply's routes, which may replace the key's entry.
func (r *Router) recordVoter(clusterKey []byte, voter kv.ConfirmingVoter) {
	if r.cache.findEntry(clusterKey).voter.setVoter(voter, r.config.Runtime.Now()) {
		r.voterBootIDs.Store(voter.NodeID, voter.BootID)
	}
}

// startConfirmation asks the cached confirming voter of a range, if there is one.
func (r *Router) startConfirmation(cached *voterCache, isLogin bool) confirmationCall {
	voter := cached.current.Load()
	if voter == nil {
		return noConfirmation
	}
	return r.callVoter(cached, voter, isLogin)
}

// callVoter also asks the voter's alternate for a login, and if the voter has been late or is unreachable. Asking both for
// every read would add half to its packets.
func (r *Router) callVoter(cached *voterCache, voter *encodedVoter, isLogin bool) confirmationCall {
	pending := confirmationCall{voter: voter, call: r.tryCallVoter(voter.NodeID, voter.encoded), startTime: r.config.Runtime.Now()}
	switch alternateID := voter.Alternate.NodeID; {
	case alternateID == 0:
	case pending.call == nil:
		pending.call = r.tryCallVoter(alternateID, voter.encoded)
	case isLogin || r.wasLate(voter.NodeID, pending.startTime):
		pending.secondCall = r.tryCallVoter(alternateID, voter.encoded)
	}
	if pending.call == nil {
		cached.recordFailure(pending.startTime)
		return noConfirmation
	}
	return pending
}

// tryCallVoter returns nil if the request cannot be sent.
func (r *Router) tryCallVoter(nodeID kv.NodeID, encoded []byte) Call {
	if peer := r.findPeer(nodeID); peer != nil {
		if call, err := peer.StartCall(rpc.MethodConfirm, encoded, nil); err == nil {
			return call
		}
	}
	return nil
}

func (r *Router) wasLate(nodeID kv.NodeID, now time.Duration) bool {
	lateTime, isFound := r.lateAnswerTimes.Load(nodeID)
	return isFound && now-lateTime.(time.Duration) < hedgingDuration
}

// finishConfirmation ends the calls. If the leader's reply depends on them, it fails unless a voter confirms in time.
func (r *Router) finishConfirmation(cached *voterCache, pending confirmationCall, isRequired bool) error {
	switch {
	case !isRequired:
		cancelCall(pending.call)
		cancelCall(pending.secondCall)
		return nil
	case pending.call == nil:
		return errUnconfirmed
	}
	replyTime := r.config.Runtime.Now()
	isConfirmed := r.waitForEitherVoter(r.confirmationDeadline.getContext(r.config.Runtime, pending.startTime, replyTime), pending)
	now := r.config.Runtime.Now()
	if now-replyTime >= lateAnswerDelay {
		r.lateAnswerTimes.Store(pending.voter.NodeID, now)
	}
	if !isConfirmed {
		cached.recordFailure(now)
		return errUnconfirmed
	}
	return nil
}

func (r *Router) waitForEitherVoter(ctx context.Context, pending confirmationCall) (isConfirmed bool) {
	first, second := pending.call, pending.secondCall
	if second != nil && r.config.Transport.SelectCall(ctx, first, second) == second {
		first, second = second, first
	}
	if waitForVoter(ctx, first) {
		cancelCall(second)
		return true
	}
	return second != nil && waitForVoter(ctx, second)
}

func waitForVoter(ctx context.Context, call Call) (isConfirmed bool) {
	reply, _ := call.Wait(ctx)
	decoder := codec.NewDecoder(reply)
	return decoder.ReadBool()
}

func cancelCall(call Call) {
	if call != nil {
		call.Cancel()
	}
}

func (c *voterCache) recordFailure(now time.Duration) {
	c.retryTime.Store(int64(now + voterRetryDelay))
	c.current.Store(nil)
}

// setVoter reports whether it has stored a new voter.
func (c *voterCache) setVoter(voter kv.ConfirmingVoter, now time.Duration) bool {
	if voter.NodeID == 0 {
		c.current.Store(nil)
		return false
	}
	if current := c.current.Load(); int64(now) < c.retryTime.Load() || current != nil && current.ConfirmingVoter == voter {
		return false
	}
	c.current.Store(encodeVoter(voter))
	return true
}

// sharedDeadline gives all waits that start within one timeout the same timer. A timer for each would wake another thread
// for most reads.
type sharedDeadline struct {
	current atomic.Pointer[deadline]
	// mutex is held to replace current, which also adds one sample to readDuration.
	mutex        sync.Mutex
	readDuration clock.DelayEstimator
}

type deadline struct {
	ctx context.Context
	// Waits share ctx until renewalTime.
	renewalTime time.Duration
}

// getContext is called when the leader has answered a read that was sent at startTime.
func (d *sharedDeadline) getContext(source clock.Clock, startTime, now time.Duration) context.Context {
	if current := d.current.Load(); current != nil && now < current.renewalTime {
		return current.ctx
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readDuration.AddSample(min(now-startTime, maxConfirmationTimeout))
	timeout := d.readDuration.GetTimeout(minConfirmationTimeout, maxConfirmationTimeout)
	ctx, cancel := context.WithCancel(context.Background())
	source.AfterFunc(2*timeout, cancel)
	d.current.Store(&deadline{ctx, now + timeout})
	return ctx
}

var confirmedReply, refusedReply = codec.AppendBool(nil, true), codec.AppendBool(nil, false)

// handleConfirmation confirms a sequence of voters, or none of them.
func (s *Server) handleConfirmation(payload []byte, replier Replier) {
	decoder := codec.NewDecoder(payload)
	isConfirmed := decoder.HasMore()
	for isConfirmed && decoder.HasMore() {
		isConfirmed = s.node.ConfirmLeader(kv.ReadConfirmingVoter(&decoder))
	}
	if isConfirmed && decoder.Err() == nil {
		replier.Reply(nil, confirmedReply)
	} else {
		replier.Reply(nil, refusedReply)
	}
}
