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
	// voterBufferSize holds the encoding of a typical kv.ConfirmingVoter.
	voterBufferSize = 32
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
	voter     *encodedVoter
	call      Call
	startTime time.Duration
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
func (r *Router) startConfirmation(cached *voterCache) confirmationCall {
	voter := cached.current.Load()
	if voter == nil {
		return noConfirmation
	}
	return r.callVoter(cached, voter)
}

func (r *Router) callVoter(cached *voterCache, voter *encodedVoter) confirmationCall {
	if peer := r.findPeer(voter.NodeID); peer != nil {
		if call, err := peer.StartCall(rpc.MethodConfirm, voter.encoded, nil); err == nil {
			return confirmationCall{voter, call, r.config.Runtime.Now()}
		}
	}
	cached.recordFailure(r.config.Runtime.Now())
	return noConfirmation
}

// finishConfirmation ends a call. If the leader's reply depends on it, it fails unless the confirming voter confirms in time.
func (r *Router) finishConfirmation(cached *voterCache, pending confirmationCall, isRequired bool) error {
	if !isRequired {
		if pending.voter.NodeID != 0 {
			pending.call.Cancel()
		}
		return nil
	}
	if pending.voter.NodeID == 0 {
		return errUnconfirmed
	}
	reply, _ := pending.call.Wait(r.confirmationDeadline.getContext(r.config.Runtime, pending.startTime))
	if decoder := codec.NewDecoder(reply); decoder.ReadBool() {
		return nil
	}
	cached.recordFailure(r.config.Runtime.Now())
	return errUnconfirmed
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
func (d *sharedDeadline) getContext(source clock.Clock, startTime time.Duration) context.Context {
	now := source.Now()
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
