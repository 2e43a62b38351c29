package routing

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

const (
	// A witness may answer between one and two witnessTimeout after the leader. The read is then repeated.
	witnessTimeout = 5 * time.Millisecond
	// witnessRetryDelay is how long a range's leader confirms reads itself after its witness has failed.
	witnessRetryDelay = time.Second
	// witnessBufferSize holds the encoding of a typical kv.Witness.
	witnessBufferSize = 32
)

var errUnconfirmed = errors.New("the witness did not confirm the range's leader")

// witnessCache holds the witness that a range's leader named last.
type witnessCache struct {
	current atomic.Pointer[kv.Witness]
	// retryTime is the time of clock.System before which no witness is asked.
	retryTime atomic.Int64
}

// witnessCall is a confirmation in flight. The zero value is none.
type witnessCall struct {
	witness kv.Witness
	call    rpc.Call
}

// startWitnessCall asks the cached witness of a range, if there is one.
func (r *Router) startWitnessCall(cached *witnessCache) witnessCall {
	witness := cached.current.Load()
	if witness == nil {
		return witnessCall{}
	}
	if peer := r.findPeer(witness.NodeID); peer != nil {
		var buffer [witnessBufferSize]byte
		if call, err := peer.StartCall(rpc.MethodConfirm, witness.Append(buffer[:0])); err == nil {
			return witnessCall{*witness, call}
		}
	}
	cached.recordFailure()
	return witnessCall{}
}

// finishWitnessCall ends a call. If the leader's reply depends on it, it fails unless the witness confirms in time.
func (r *Router) finishWitnessCall(cached *witnessCache, pending witnessCall, isRequired bool) error {
	if !isRequired {
		if pending.witness.NodeID != 0 {
			pending.call.Cancel()
		}
		return nil
	}
	reply, _ := pending.call.Wait(r.witnessDeadline.getContext())
	if decoder := codec.NewDecoder(reply); decoder.ReadBool() {
		return nil
	}
	cached.recordFailure()
	return errUnconfirmed
}

func (c *witnessCache) recordFailure() {
	c.retryTime.Store(int64(clock.System.Now() + witnessRetryDelay))
	c.current.Store(nil)
}

func (c *witnessCache) setWitness(witness kv.Witness) {
	if witness.NodeID == 0 {
		c.current.Store(nil)
	} else if int64(clock.System.Now()) >= c.retryTime.Load() {
		c.current.Store(new(witness))
	}
}

// sharedDeadline gives all waits that start within one witnessTimeout the same timer. A timer for each would wake
// another thread for most reads.
type sharedDeadline struct{ current atomic.Pointer[deadline] }

type deadline struct {
	ctx       context.Context
	startTime time.Duration
}

func (d *sharedDeadline) getContext() context.Context {
	now := clock.System.Now()
	if current := d.current.Load(); current != nil && now-current.startTime < witnessTimeout {
		return current.ctx
	}
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(2*witnessTimeout, cancel)
	d.current.Store(&deadline{ctx, now})
	return ctx
}

func (s *Server) handleConfirmation(request rpc.Request) {
	decoder := codec.NewDecoder(request.Payload)
	witness := kv.ReadWitness(&decoder)
	var buffer [1]byte
	request.Reply(codec.AppendBool(buffer[:0], decoder.Err() == nil && s.node.ConfirmAsWitness(witness)))
}
