package replica_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/engine"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// These tests use goroutines, sockets and files. The package simulation tests the protocol.

const (
	nodeCount   = 3
	waitTimeout = time.Minute
)

var lanesByClass = [...]rpc.Lane{
	replica.UrgentClass: rpc.LaneHeartbeat, replica.LogClass: rpc.LaneRaft, replica.BulkClass: rpc.LaneBulk,
}

// testCluster implements replica.Application for all of its nodes.
type testCluster struct {
	nodes     [nodeCount]*testNode
	addresses [nodeCount]string
	// leaderships is indexed by range ID minus one.
	leaderships []atomic.Pointer[replica.Leadership]
}

// testNode implements replica.Transport.
type testNode struct {
	cluster  *testCluster
	endpoint *rpc.Endpoint
	config   replica.Config
	store    atomic.Pointer[replica.Store]
	// losesLogMessages drops the messages of replica.LogClass to the node.
	losesLogMessages atomic.Bool
}

func (c *testCluster) StartLeadership(leadership replica.Leadership, _ []byte) {
	c.leaderships[leadership.GetDescriptor().RangeID-1].Store(&leadership)
}

func (*testCluster) StopLeadership(replica.Leadership) {}
func (*testCluster) ObserveState([]byte)               {}
func (*testCluster) SplitData(_ keys.Span, state []byte, _ *pebble.Batch) ([]byte, error) {
	return state, nil
}

func (*testCluster) MergeStates(left, _ []byte) []byte { return left }
func (*testCluster) GetHistoryFloor() uint64           { return 0 }
func (*testCluster) RaiseHistoryFloor(uint64)          {}

func (n *testNode) Send(to kv.NodeID, class replica.MessageClass, message []byte) {
	if class == replica.LogClass && n.cluster.nodes[to-1].losesLogMessages.Load() {
		return
	}
	target := rpc.Target{Address: n.cluster.addresses[to-1], NodeID: to, Lane: lanesByClass[class]}
	_ = n.endpoint.GetPeer(target).Send(rpc.MethodRaft, message)
}

func makeDescriptors(rangeCount int) (descriptors []*kv.RangeDescriptor) {
	for index := range rangeCount {
		descriptor := &kv.RangeDescriptor{
			RangeID: kv.RangeID(index + 1), Span: keys.MakePrefixSpan(keys.MakeHashBoundary(index, rangeCount)), NextReplicaID: nodeCount + 1,
		}
		for offset := range nodeCount {
			id := (index+offset)%nodeCount + 1
			descriptor.Replicas = append(descriptor.Replicas, kv.ReplicaDescriptor{NodeID: kv.NodeID(id), ReplicaID: kv.ReplicaID(id)})
		}
		descriptors = append(descriptors, descriptor)
	}
	return descriptors
}

func startCluster(t testing.TB, rangeCount, logSegmentBytes int) *testCluster {
	return startClusterOnDisks(t, rangeCount, logSegmentBytes, [nodeCount]vfs.FS{})
}

// startClusterOnDisks uses the operating system's filesystem where disks holds nil.
func startClusterOnDisks(t testing.TB, rangeCount, logSegmentBytes int, disks [nodeCount]vfs.FS) *testCluster {
	c := &testCluster{leaderships: make([]atomic.Pointer[replica.Leadership], rangeCount)}
	for index := range c.nodes {
		id := kv.NodeID(index + 1)
		storageEngine, err := engine.Open(engine.Options{Directory: t.TempDir(), FS: disks[index], YieldsProcessor: true})
		require.NoError(t, err)
		require.NoError(t, replica.Bootstrap(storageEngine, id, makeDescriptors(rangeCount)))
		n := &testNode{cluster: c, endpoint: rpc.NewEndpoint(rpc.Config{Logger: slog.New(slog.DiscardHandler)})}
		n.endpoint.SetIdentity("test", id)
		n.config = replica.Config{
			NodeID: id, Engine: storageEngine, Application: c, Transport: n, LogSegmentBytes: logSegmentBytes, MaxBacklogBytes: maxBacklogBytes,
			Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
		}
		n.openStore(t)
		n.endpoint.Handle(rpc.MethodRaft, func(request rpc.Request) { n.store.Load().Receive(request.GetSourceNodeID(), request.Payload) })
		address, err := n.endpoint.Listen("127.0.0.1:0")
		require.NoError(t, err)
		c.nodes[index], c.addresses[index] = n, address.String()
		t.Cleanup(func() {
			n.endpoint.Close()
			n.closeStore(t)
		})
	}
	for _, n := range c.nodes {
		n.store.Load().Start()
	}
	for index := range c.leaderships {
		require.Eventually(t, func() bool { return c.leaderships[index].Load() != nil }, waitTimeout, time.Millisecond)
	}
	return c
}

func (n *testNode) openStore(t testing.TB) {
	store, err := replica.Open(n.config)
	require.NoError(t, err)
	n.store.Store(store)
}

func (n *testNode) closeStore(t testing.TB) {
	require.NoError(t, n.store.Load().Close())
	require.NoError(t, n.config.Engine.Close())
}

func (n *testNode) startAgain(t testing.TB) {
	var err error
	n.config.Engine, err = engine.Open(engine.Options{Directory: n.config.Engine.Directory})
	require.NoError(t, err)
	n.openStore(t)
	n.store.Load().Start()
}

// request starts one operation on a leadership.
type request func(leadership replica.Leadership, done func(isSuccessful bool))

func confirmRead(leadership replica.Leadership, done func(bool)) { leadership.Confirm(done) }

// updateRow proposes the writes of a single-row UPDATE: the row, its previous value and the commit's outcome.
func updateRow(leadership replica.Leadership, done func(bool)) {
	var batch pebble.Batch
	var keyArray [64]byte
	var value [128]byte
	_ = batch.SetRepr(make([]byte, 12, 384))
	prefix, row := leadership.GetDescriptor().Span.Start, rand.Uint64N(10_000)
	makeKey := func(space keys.Space, number uint64) []byte {
		return binary.BigEndian.AppendUint64(space.AppendKey(keyArray[:0], prefix), number)
	}
	_ = batch.Set(makeKey(keys.DataSpace, row), value[:], nil)
	_ = batch.Set(makeKey(keys.MakeHistorySpace(keys.UpdateHistory, 1), row<<32|uint64(rand.Uint32())), value[:], nil)
	_ = batch.Set(makeKey(keys.MakeHistorySpace(keys.CommitHistory, 1), rand.Uint64()), value[:8], nil)
	leadership.Propose(&replica.Command{Batch: batch.Repr(), SizeDelta: 1}, func(outcome replica.Outcome) { done(outcome == replica.Applied) })
}

// runRequests keeps inFlightCount requests on random ranges in progress, until totalCount have succeeded.
func (c *testCluster) runRequests(totalCount, inFlightCount int, start request) {
	var startedCount atomic.Int64
	var group sync.WaitGroup
	for range inFlightCount {
		group.Go(func() {
			results := make(chan bool, 1)
			done := func(isSuccessful bool) { results <- isSuccessful }
			tryRequest := func() bool {
				start(*c.leaderships[rand.IntN(len(c.leaderships))].Load(), done)
				return <-results
			}
			for startedCount.Add(1) <= int64(totalCount) {
				for !tryRequest() {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	group.Wait()
}

func TestReplicasAgreeAfterConcurrentLoadAndARestart(t *testing.T) {
	const rangeCount, writeCount = 4, 2000
	c := startCluster(t, rangeCount, 32<<10)
	var group sync.WaitGroup
	group.Go(func() { c.runRequests(writeCount, 16, updateRow) })
	group.Go(func() { c.runRequests(writeCount, 16, confirmRead) })
	c.nodes[0].closeStore(t)
	group.Wait()
	c.nodes[0].startAgain(t)

	for rangeID := kv.RangeID(1); rangeID <= rangeCount; rangeID++ {
		require.Eventually(t, func() bool { return c.haveEqualChecksums(rangeID) }, waitTimeout, 10*time.Millisecond)
	}
	require.Eventually(t, func() bool {
		appliedCount := 0
		for _, status := range c.nodes[0].store.Load().ListRanges(keys.ClusterSpan) {
			appliedCount += int(status.SizeBytes)
		}
		return appliedCount >= writeCount
	}, waitTimeout, 10*time.Millisecond)
}

func (c *testCluster) haveEqualChecksums(rangeID kv.RangeID) bool {
	status, _ := c.nodes[0].store.Load().GetRange(rangeID)
	if status.LeaderNodeID == 0 {
		return false
	}
	leader := c.nodes[status.LeaderNodeID-1].store.Load()
	status, _ = leader.GetRange(rangeID)
	for _, follower := range status.Followers {
		if !follower.IsCaughtUp {
			return false
		}
	}
	areEqual := make(chan bool, 1)
	leader.ComputeChecksums(rangeID, func(results []replica.ReplicaChecksum, err error) {
		areEqual <- err == nil && string(results[0].Checksum) == string(results[1].Checksum) &&
			string(results[0].Checksum) == string(results[2].Checksum)
	})
	return <-areEqual
}

func BenchmarkPropose(b *testing.B) { measureRequests(b, updateRow) }
func BenchmarkConfirm(b *testing.B) { measureRequests(b, confirmRead) }

// measureRequests reports the CPU time of a request, summed over three nodes in this process.
func measureRequests(b *testing.B, start request) {
	getProcessorTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for _, rangeCount := range []int{1, 256} {
		for _, inFlightCount := range []int{1, 16, 256} {
			b.Run(fmt.Sprintf("ranges=%d/inflight=%d", rangeCount, inFlightCount), func(b *testing.B) {
				c := startCluster(b, rangeCount, 0)
				b.ResetTimer()
				startTime := getProcessorTime()
				c.runRequests(b.N, inFlightCount, start)
				b.StopTimer()
				b.ReportMetric(float64(getProcessorTime()-startTime)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
