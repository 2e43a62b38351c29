package hotrow

import (
	"context"
	"errors"
	"hash/fnv"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/idlesync"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// peerListAge is how long query nodes can disagree on an owner, which only splits its batches.
	peerListAge           = 10 * time.Second
	prefetchedPeerListAge = 10 * time.Minute
	// maxForwardCount bounds the owners that a statement tries before it queues on its own node.
	maxForwardCount = 4
	// withdrawalTimeout is how long a canceled statement waits for its owner before it asks storage.
	withdrawalTimeout = 200 * time.Millisecond
	// outageFenceTimeout bounds the fence of a commit for which the owner has already waited through an outage.
	outageFenceTimeout = 2 * time.Second
)

// ErrNotForwarded means that a statement has had no effect, and must queue on its own node.
var ErrNotForwarded = errors.New("the statement was not forwarded")

// prefetchPeers loads the list of query nodes before a row is contended. Without it, every node's first batches queue for
// the row's lock.
func (n *Node) prefetchPeers() {
	if n.Peers != nil {
		n.Peers.GetKnownAddresses(prefetchedPeerListAge)
	}
}

// FindOwner returns the address of the node that executes the statements on a contended key, or "" for this node. It
// skips the excluded addresses. Rendezvous hashing makes the nodes agree without any message.
func (q *Queues) FindOwner(key []byte, excluded []string) (owner string) {
	if q.Node.Peers == nil {
		return ""
	}
	hasher := fnv.New64a()
	hasher.Write([]byte(q.Database.Name))
	hasher.Write(key)
	var highestScore uint64
	for _, address := range q.Node.Peers.GetKnownAddresses(peerListAge) {
		const multiplier = 0x9e3779b97f4a7c15
		score := hasher.Sum64()
		for index := range len(address) {
			score = (score ^ score>>29 ^ uint64(address[index])) * multiplier
		}
		if score = (score ^ score>>32) * multiplier; score >= highestScore && !slices.Contains(excluded, address) {
			owner, highestScore = address, score
		}
	}
	if owner == q.Node.Address {
		return ""
	}
	return owner
}

// Forward has owner, a result of FindOwner, execute a statement exactly once. If that node fails, storage decides whether
// it has. The result is for Request's sender to decode, and is nil after an error.
func (q *Queues) Forward(ctx context.Context, owner string, request *Request) (result []byte, outcome Outcome) {
	var failed []string
	for ; owner != "" && len(failed) < maxForwardCount; owner = q.FindOwner(request.Row.Start, failed) {
		request.ID = q.Database.Storage.NewForwardedCommitID()
		fence := q.makeFence(ctx, request.ID)
		encoded, err := q.callOwner(ctx, owner, request, fence)
		if err == nil {
			result, outcome, err = decodeReply(encoded)
		}
		if err == nil && !sqlstate.HasCode(outcome.Err, sqlstate.StatementCompletionUnknown) {
			return result, q.acceptOutcome(ctx, request, outcome)
		}
		failed = append(failed, owner)
		if errors.Is(err, rpc.ErrNotSent) {
			continue
		} else if err == nil && !isFenceAnswered(fence) {
			return nil, outcome
		}
		switch fenced := fence(); {
		case fenced.isResultLost():
			return nil, Outcome{Err: sqlstate.Errorf(sqlstate.StatementCompletionUnknown,
				"the statement has committed, but its result was lost with the query node that executed it")}
		case fenced.isCommitted || fenced.err != nil:
			return fenced.result, Outcome{Err: fenced.err}
		case ctx.Err() != nil:
			return nil, Outcome{Err: context.Cause(ctx)}
		}
	}
	return nil, Outcome{Err: ErrNotForwarded}
}

// fenceOutcome is the result of kv.Database.FenceForwardedCommit.
type fenceOutcome struct {
	result      []byte
	isCommitted bool
	err         error
}

func (o fenceOutcome) isResultLost() bool { return o.isCommitted && len(o.result) == 0 }

// makeFence returns a function that fences id once, and that is safe for concurrent use.
func (q *Queues) makeFence(ctx context.Context, id kv.ForwardedCommitID) func() fenceOutcome {
	return idlesync.OnceValue(func() fenceOutcome {
		result, isCommitted, err := q.Database.Storage.FenceForwardedCommit(ctx, id)
		return fenceOutcome{result, isCommitted, err}
	})
}

// isFenceAnswered reports whether fence returns within outageFenceTimeout.
func isFenceAnswered(fence func() fenceOutcome) bool {
	answer := make(chan fenceOutcome, 1)
	go func() { answer <- fence() }()
	select {
	case <-answer:
		return true
	case <-time.After(outageFenceTimeout):
		return false
	}
}

func (q *Queues) acceptOutcome(ctx context.Context, request *Request, outcome Outcome) Outcome {
	q.Node.ForwardedCount.Inc()
	// Storage checks a forwarded commit faster if its ID has a recent version.
	q.Database.Storage.ObserveVersion(outcome.Version)
	if outcome.IsContended {
		q.markHot(hashKey(request.Row.Start))
	}
	if errors.Is(outcome.Err, transaction.ErrNotBatched) && ctx.Err() != nil {
		outcome.Err = context.Cause(ctx)
	}
	return outcome
}

// callOwner asks the owner to withdraw the statement when ctx ends, which spares storage a fence. It abandons the call only
// if the fence has the whole outcome.
func (q *Queues) callOwner(ctx context.Context, owner string, request *Request, fence func() fenceOutcome) ([]byte, error) {
	callContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	withdrawal := Request{Database: request.Database, Incarnation: request.Incarnation, ID: request.ID}
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(withdrawalTimeout, func() {
			if callContext.Err() == nil && !fence().isResultLost() {
				cancel()
			}
		})
		_, _ = q.Node.Peers.Call(callContext, owner, rpc.MethodForward, withdrawal.Append(nil))
	})()
	return q.Node.Peers.Call(callContext, owner, rpc.MethodForward, request.Append(nil))
}

// RunForwarded is RunInBatch for a statement of another node, which can withdraw it.
func (q *Queues) RunForwarded(id kv.ForwardedCommitID, statement Statement) Outcome {
	ctx, cancel := context.WithCancelCause(context.Background())
	q.mutex.Lock()
	if q.withdrawals == nil {
		q.withdrawals = map[kv.ForwardedCommitID]context.CancelCauseFunc{}
	}
	q.withdrawals[id] = cancel
	q.mutex.Unlock()
	defer q.Withdraw(id)
	return q.RunInBatch(ctx, statement)
}

// Withdraw cancels a forwarded statement.
func (q *Queues) Withdraw(id kv.ForwardedCommitID) {
	q.mutex.Lock()
	cancel := q.withdrawals[id]
	delete(q.withdrawals, id)
	if len(q.withdrawals) == 0 {
		q.withdrawals = nil
	}
	q.mutex.Unlock()
	if cancel != nil {
		cancel(transaction.ErrNotBatched)
	}
}
