package routing

import (
	"bytes"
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
	// A witness may answer between one and two witnessTimeout after the leader. The read is then repeated.
	witnessTimeout = 5 * time.Millisecond
	// witnessRetryDelay is how long a range's leader confirms reads itself after its witness has failed.
	witnessRetryDelay = time.Second
	// maxWitnessCallCount bounds the confirmations that a query node has in flight for one range.
	maxWitnessCallCount = 2
	// witnessBufferSize holds the encoding of a typical kv.Witness.
	witnessBufferSize = 32
)

var (
	errUnconfirmed = errors.New("the witness did not confirm the range's leader")
	noWitness      = kv.Witness{}.Append(nil)
)

// witnessCache holds the witness that a range's leader named last.
type witnessCache struct {
	current atomic.Pointer[witnessQueue]
	// retryTime is the time of clock.System before which no witness is asked.
	retryTime atomic.Int64
}

// setWitness forgets the current witness if peer is nil.
func (c *witnessCache) setWitness(witness kv.Witness, peer *rpc.Peer) {
	if peer == nil {
		c.current.Store(nil)
		return
	}
	// A request that accepts no witness is also told of the current one.
	encoded, current := witness.Append(nil), c.current.Load()
	if (current == nil || !bytes.Equal(current.encoded, encoded)) && int64(clock.System.Now()) >= c.retryTime.Load() {
		c.current.Store(&witnessQueue{encoded: encoded, peer: peer})
	}
}

// waitForConfirmation fails unless the witness confirms before ctx is done.
func (c *witnessCache) waitForConfirmation(ctx context.Context, round *witnessRound) error {
	if !round.isConfirmed.Load() {
		select {
		case <-round.done:
		case <-ctx.Done():
		}
	}
	if round.isConfirmed.Load() {
		return nil
	}
	c.retryTime.Store(int64(clock.System.Now() + witnessRetryDelay))
	c.current.Store(nil)
	return errUnconfirmed
}

// witnessQueue sends the confirmations of one witness. The reads that start while maxWitnessCallCount are in flight
// share the next.
type witnessQueue struct {
	encoded []byte
	peer    *rpc.Peer

	mutex     sync.Mutex
	callCount int
	// unsent is nil unless callCount is at its limit.
	unsent *witnessRound
}

// witnessRound is one confirmation. It implements rpc.ResultHandler.
type witnessRound struct {
	queue       *witnessQueue
	isConfirmed atomic.Bool
	done        chan struct{}
}

// joinRound returns a round that is sent after the start of the call.
func (q *witnessQueue) joinRound() *witnessRound {
	q.mutex.Lock()
	round := q.unsent
	if round == nil {
		round = &witnessRound{queue: q, done: make(chan struct{})}
	}
	if q.callCount == maxWitnessCallCount {
		q.unsent = round
		q.mutex.Unlock()
		return round
	}
	q.callCount++
	q.mutex.Unlock()
	q.peer.StartCall(round, rpc.MethodConfirm, q.encoded)
	return round
}

func (r *witnessRound) HandleResult(reply []byte, _ error) {
	decoder, q := codec.NewDecoder(reply), r.queue
	r.isConfirmed.Store(decoder.ReadBool())
	close(r.done)
	q.mutex.Lock()
	next := q.unsent
	if q.unsent = nil; next == nil {
		q.callCount--
	}
	q.mutex.Unlock()
	if next != nil {
		q.peer.StartCall(next, rpc.MethodConfirm, q.encoded)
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
