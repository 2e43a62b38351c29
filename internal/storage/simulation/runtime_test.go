package simulation

import (
	"context"
	"iter"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/rpc"
)

// coroutine is a blocking task that runs only while the scheduler waits for it.
type coroutine struct {
	next  func() (struct{}, bool)
	yield func(struct{}) bool
}

// testEnded is the panic that unwinds a suspended coroutine.
type testEnded struct{}

// clientRuntime implements clock.Runtime and routing.Transport for one process, and kv.Sender with the production router.
type clientRuntime struct {
	*process
	cluster *transactionCluster
	// Router may be replaced by a test, to give the client an outdated cache.
	*routing.Router
	handlers map[rpc.Method]func([]byte, routing.Replier)
	// unreachable holds the nodes that this process cannot connect to.
	unreachable map[kv.NodeID]bool
	// hasTimedOut holds the nodes whose last connection ended with a ping timeout.
	hasTimedOut map[kv.NodeID]bool
	// answerDelays is added to the replies of slow nodes.
	answerDelays map[kv.NodeID]time.Duration
}

func (r *clientRuntime) Random() uint64 { return r.cluster.random.Uint64() }

func (r *clientRuntime) Go(task func()) {
	r.AfterFunc(0, func() {
		started := &coroutine{}
		next, stop := iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				if cause := recover(); cause != nil && cause != (testEnded{}) {
					panic(cause)
				}
			}()
			started.yield = yield
			task()
		})
		started.next = next
		r.cluster.coroutineStops = append(r.cluster.coroutineStops, stop)
		r.resumeCoroutine(started)
	})
}

func (r *clientRuntime) resumeCoroutine(resumed *coroutine) {
	r.cluster.current = resumed
	resumed.next()
}

// suspend blocks the current coroutine until the first call of wake, which start arranges for.
func (r *clientRuntime) suspend(start func(wake func())) {
	suspended, isWoken := r.cluster.current, false
	start(func() {
		if !isWoken {
			isWoken = true
			r.AfterFunc(0, func() { r.resumeCoroutine(suspended) })
		}
	})
	if r.cluster.isEnded || !suspended.yield(struct{}{}) {
		panic(testEnded{})
	}
}

func (r *clientRuntime) Sleep(ctx context.Context, delay time.Duration) error {
	r.suspend(func(wake func()) { r.AfterFunc(delay, wake) })
	return context.Cause(ctx)
}
