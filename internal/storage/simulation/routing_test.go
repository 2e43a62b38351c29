package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/membership"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/replica"
)

const (
	// pingTimeout is how long a call waits on a node that does not answer.
	pingTimeout = time.Second
	// maxCancellationDelay bounds the period at which a waiting call looks at its context.
	maxCancellationDelay = 100 * time.Millisecond
)

var errConnectionLost = errors.New("the connection was lost")

func (n *node) getAddress() string { return fmt.Sprint(n.id) }

func (c *transactionCluster) newRuntime(owner *process, logger *slog.Logger) *clientRuntime {
	runtime := &clientRuntime{
		process: owner, cluster: c, handlers: map[rpc.Method]func([]byte, routing.Replier){},
		unreachable: map[kv.NodeID]bool{}, hasTimedOut: map[kv.NodeID]bool{},
	}
	config := routing.Config{Transport: runtime, Runtime: runtime, Logger: logger}
	for id := 1; id <= c.nodeCount; id++ {
		config.SeedAddresses = append(config.SeedAddresses, fmt.Sprint(id))
	}
	runtime.Router = routing.NewRouterWithConfig(config)
	return runtime
}

// routedNode implements routing.Node.
type routedNode struct{ *node }

func (n *node) describeMember() membership.Member {
	return membership.Member{
		NodeID: n.id, Address: n.getAddress(), FailureDomain: n.getAddress(), StartID: n.startCount, IsLive: n.isRunning(),
	}
}

func (n routedNode) GetView() *membership.View {
	var members []membership.Member
	for _, other := range n.cluster.nodes {
		members = append(members, other.describeMember())
	}
	return membership.NewView(members)
}

func (n routedNode) ListRoutes(span keys.Span) (routes []routing.Route) {
	for _, status := range n.store.ListRanges(span) {
		routes = append(routes, routing.Route{Descriptor: status.Descriptor, LeaderNodeID: status.LeaderNodeID, Term: status.Term})
	}
	return routes
}

func (n routedNode) RequestLeader(clusterKey []byte) { n.store.FindRange(clusterKey) }

func (n routedNode) ConfirmLeader(voter kv.ConfirmingVoter) bool { return n.store.ConfirmLeader(voter) }

func (r *clientRuntime) Handle(method rpc.Method, handler func([]byte, routing.Replier)) {
	r.handlers[method] = handler
}

func (r *clientRuntime) GetPeer(target rpc.Target) routing.Peer { return peer{r, target} }

// peer may delay, reorder and lose requests and replies, but like TCP never duplicates them.
type peer struct {
	runtime *clientRuntime
	target  rpc.Target
}

func (p peer) GetTarget() rpc.Target { return p.target }

func (p peer) StartCall(method rpc.Method, prefix, body []byte) (routing.Call, error) {
	r, c := p.runtime, p.runtime.cluster
	id, err := strconv.Atoi(p.target.Address)
	require.NoError(c.t, err)
	target := c.findNode(kv.NodeID(id))
	// Like an rpc.Peer, this fails at once after a ping timeout, until the node answers a handshake.
	if !target.isRunning() || r.unreachable[target.id] || r.hasTimedOut[target.id] && target.process.isPaused {
		return nil, fmt.Errorf("%w to node %d", rpc.ErrNotSent, id)
	}
	delete(r.hasTimedOut, target.id)
	pending := &call{runtime: r, nodeID: target.id, process: target.process}
	handler, payload := target.application.(*transactionApplication).runtime.handlers[method], slices.Concat(prefix, body)
	c.callCounts[method]++
	pending.transmit(func() { pending.process.run(func() { handler(payload, pending) }) })
	c.AfterFunc(pingTimeout, pending.checkConnection)
	return pending, nil
}

// call implements routing.Call and routing.Replier.
type call struct {
	runtime        *clientRuntime
	nodeID         kv.NodeID
	process        *process
	reply          []byte
	err            error
	isLost, isDone bool
	// wake is set while the caller waits.
	wake func()
}

func (c *call) transmit(deliver func()) {
	cluster := c.runtime.cluster
	if c.process.isEnded || cluster.drawBool(cluster.lossRate/4) {
		c.isLost = true
		return
	}
	cluster.AfterFunc(cluster.drawLatency(), deliver)
}

func (c *call) finish(reply []byte, err error) {
	if !c.isDone {
		c.reply, c.err, c.isDone = reply, err, true
		if c.wake != nil {
			c.wake()
		}
	}
}

func (c *call) checkConnection() {
	cluster := c.runtime.cluster
	if !c.isDone && (c.isLost || c.process.isEnded || c.process.isPaused || cluster.drawBool(cluster.lossRate)) {
		c.runtime.hasTimedOut[c.nodeID] = true
		c.finish(nil, errConnectionLost)
	}
	if !c.isDone {
		cluster.AfterFunc(pingTimeout, c.checkConnection)
	}
}

func (c *call) checkContext(ctx context.Context, delay time.Duration) {
	if ctx.Err() != nil {
		c.finish(nil, context.Cause(ctx))
	} else if !c.isDone && ctx.Done() != nil {
		c.runtime.AfterFunc(delay, func() { c.checkContext(ctx, min(2*delay, maxCancellationDelay)) })
	}
}

func (c *call) Wait(ctx context.Context) ([]byte, error) {
	c.checkContext(ctx, 2*time.Millisecond)
	if !c.isDone {
		c.runtime.suspend(func(wake func()) { c.wake = wake })
	}
	return c.reply, c.err
}

func (r *clientRuntime) SelectCall(ctx context.Context, first, second routing.Call) routing.Call {
	calls := []*call{first.(*call), second.(*call)}
	calls[0].checkContext(ctx, 2*time.Millisecond)
	if !calls[0].isDone && !calls[1].isDone {
		r.suspend(func(wake func()) { calls[0].wake, calls[1].wake = wake, wake })
	}
	if calls[0].isDone {
		return first
	}
	return second
}

func (c *call) Cancel() { c.finish(nil, nil) }

func (c *call) Reply(prefix, body []byte) {
	reply := slices.Concat(prefix, body)
	if delay := c.runtime.answerDelays[c.nodeID]; delay > 0 {
		c.runtime.cluster.AfterFunc(delay, func() { c.transmit(func() { c.finish(reply, nil) }) })
	} else {
		c.transmit(func() { c.finish(reply, nil) })
	}
}

func (c *call) Fail(err error) {
	c.transmit(func() { c.finish(nil, &rpc.RemoteError{Message: err.Error()}) })
}

func TestUnreachableLeaderIsReachedThroughAFollower(t *testing.T) {
	runLockScenario(t, false, func(c *transactionCluster, runtime *clientRuntime, database kv.Database) {
		leader, _ := c.findLeader(c.databases[0].dataPrefix)
		runtime.unreachable[leader.id] = true
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), firstRowKey))
		require.Equal(t, 1, countKeys(t, database, firstRowKey))
		require.Positive(t, c.callCounts[rpc.MethodRelay])
	})
}

func TestUnreachableRangeIsLoggedWithItsCauses(t *testing.T) {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	var output bytes.Buffer
	runtime := c.newRuntime(&process{scheduler: &c.scheduler}, slog.New(slog.NewTextHandler(&output, nil)))
	c.runCoroutine(runtime, "the range is served again", func() {
		database := c.openDatabase(c.connectClient(runtime), &c.databases[0])
		c.nodes[0].crash()
		require.Zero(t, countKeys(t, database, firstRowKey))
		require.Empty(t, output.String(), "a failover is no outage")

		c.nodes[1].crash()
		_, err := beginTransaction(database, false).Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{})
		require.True(t, sqlstate.HasCode(err, sqlstate.CannotConnectNow), "%v", err)
		require.Regexp(t, `^[^\n]*WARN msg="cannot reach the leader of a range" range_id=1 .*`+
			`causes="node 1: request was not sent.*; node 2: request was not sent.*; node 3: it [^\n]*\n$`, output.String())

		c.nodes[1].start()
		require.Zero(t, countKeys(t, database, firstRowKey))
		require.Contains(t, output.String(), "reachable again")
	})
}

func TestSenderAsksTheConfirmingVoter(t *testing.T) {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	leader := c.findNode(2)
	c.completeOperation(c.databases[0].dataPrefix, bindNode((*replica.Store).TransferLeadership, leader.id))
	client, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, "the reads end", func() {
		database := c.openDatabase(client, &c.databases[0])
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), firstRowKey))
		requireFirstRow(t, database)

		clear(c.callCounts)
		requireFirstRow(t, database)
		require.Equal(t, 1, c.callCounts[rpc.MethodConfirm])
		txn := beginTransaction(database, true)
		require.NoError(t, lockKey(t, txn, firstRowKey))
		require.Equal(t, 2, c.callCounts[rpc.MethodConfirm])
		txn.Rollback()

		c.isolate(leader)
		runtime.unreachable[1], runtime.unreachable[3] = true, true
		c.AfterFunc(time.Second/2, func() { c.healPartitions(); clear(runtime.unreachable) })
		startTime := c.now
		requireFirstRow(t, database)
		require.GreaterOrEqual(t, c.now-startTime, time.Second/2, "the leader answered without a confirmation")
	})
}

func TestReadsDoNotWaitForTheSlowerFollower(t *testing.T) {
	for _, slowNodeID := range []kv.NodeID{2, 3} {
		c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
		c.runToCompletion("the databases exist", c.createDatabases)
		c.completeOperation(c.databases[0].dataPrefix, bindNode((*replica.Store).TransferLeadership, 1))
		client, runtime := c.newClient(&process{scheduler: &c.scheduler})
		c.runCoroutine(runtime, "the reads end", func() {
			database := c.openDatabase(client, &c.databases[0])
			require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), firstRowKey))
			requireFirstRow(t, database)
			// This delay is below the timeout after which a read is repeated.
			const answerDelay = 4500 * time.Microsecond
			runtime.answerDelays = map[kv.NodeID]time.Duration{slowNodeID: answerDelay}
			countSlowReads := func(read func()) (slowCount int) {
				for range 20 {
					startTime := c.now
					read()
					if c.now-startTime >= answerDelay {
						slowCount++
					}
				}
				return slowCount
			}
			require.Zero(t, countSlowReads(func() { c.openDatabase(client, &c.databases[0]) }), "logins")
			require.LessOrEqual(t, countSlowReads(func() { requireFirstRow(t, database) }), 1, "reads")

			runtime.answerDelays = nil
			require.NoError(t, runtime.Sleep(t.Context(), time.Minute))
			clear(c.callCounts)
			requireFirstRow(t, database)
			require.Equal(t, 1, c.callCounts[rpc.MethodConfirm])
		})
	}
}
