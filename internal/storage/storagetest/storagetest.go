// Package storagetest runs the real transaction code in one process, on an in-memory engine and without replication.
package storagetest

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/replica"
)

// UnlimitedBudget never throttles.
var UnlimitedBudget = admission.Budget{RUPerSecond: 1e9, BurstRU: 1e9, MaxStorageSize: math.MaxInt64}

var hashKey = []byte("storagetest")

// NodeID identifies the node of a Cluster.
const NodeID kv.NodeID = 1

// Cluster is a kv.Cluster whose ranges all live on one node.
type Cluster struct {
	*kvclient.Client
	Server *concurrency.Server
	Engine *pebble.DB
	// FollowerCount is the number of further replicas that a range lists from its next start on.
	FollowerCount int
	t             testing.TB
	config        concurrency.Config

	// mutex guards ranges, and orders commands with the ends of leaderships.
	mutex       sync.Mutex
	ranges      []*leadership
	lastRangeID kv.RangeID
	generation  uint64
	isClosed    bool

	queueMutex sync.Mutex
	// callbacks run in order on one goroutine, as on a real node.
	callbacks []func()
	isRunning bool
}

// NewCluster returns a cluster with one range, which is closed when the test ends.
func NewCluster(t testing.TB) *Cluster { return NewClusterWithClock(t, clock.System) }

// NewClusterWithClock is NewCluster with the clock of the storage side's timeouts, leases and budgets.
func NewClusterWithClock(t testing.TB, source clock.Clock) *Cluster {
	return NewClusterWithConfig(t, concurrency.Config{Clock: source})
}

// NewClusterWithConfig is NewCluster with the storage side's settings, apart from its engine.
func NewClusterWithConfig(t testing.TB, config concurrency.Config) *Cluster {
	engine, err := pebble.Open("", &pebble.Options{
		FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}, DisableWAL: true, MemTableSize: 32 << 20, CacheSize: 128 << 20,
		FormatMajorVersion: pebble.FormatTableFormatV6,
	})
	require.NoError(t, err)
	cluster := &Cluster{Engine: engine, t: t}
	cluster.Client = cluster.NewClient(kvclient.Config{})
	config.Client = cmp.Or[concurrency.TaskRunner](config.Client, cluster.Client)
	config.Engine, config.Scheduler = engine, cmp.Or(config.Scheduler, admission.NewProcessScheduler())
	cluster.config = config
	cluster.Server, err = concurrency.NewServer(config)
	require.NoError(t, err)
	cluster.ranges = []*leadership{cluster.startRange(keys.ClusterSpan, nil)}
	t.Cleanup(func() {
		cluster.Server.Close()
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		cluster.isClosed = true
		require.NoError(t, engine.Close())
	})
	return cluster
}

// quietLogger discards Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// NewDatabase returns an empty database without a budget, in a new cluster. Its transactions may leave
// TxnOptions.SchemaVersion zero, which skips the check.
func NewDatabase(t testing.TB) kv.Database { return NewCluster(t).AddDatabase("test") }

// AddDatabase creates and opens a database without a budget or a password.
func (c *Cluster) AddDatabase(name string) kv.Database {
	_, err := c.CreateDatabase(context.Background(), name, nil, UnlimitedBudget)
	require.NoError(c.t, err)
	database, _, _, err := c.OpenDatabase(context.Background(), name, 0)
	require.NoError(c.t, err)
	return database
}

// NewClient returns the client of another query node. The sender defaults to the cluster.
func (c *Cluster) NewClient(config kvclient.Config) *kvclient.Client {
	config.HashKey = hashKey
	if config.Settings == nil {
		config.Settings = clusterconfig.NewCache(clusterconfig.MakeInitialSettings(clusterconfig.LatestVersion))
	}
	if config.Sender == nil {
		config.Sender = c
	}
	return kvclient.New(config)
}

// SplitDatabase starts a range at each of a database's relative keys.
func (c *Cluster) SplitDatabase(name string, relativeKeys ...[]byte) {
	info, err := c.GetDatabase(context.Background(), name)
	require.NoError(c.t, err)
	c.SplitIncarnation(name, info.Header.Incarnation, relativeKeys...)
}

// SplitIncarnation is SplitDatabase for any incarnation, such as a staged one.
func (c *Cluster) SplitIncarnation(name string, incarnation kv.Version, relativeKeys ...[]byte) {
	dataPrefix := keys.AppendIncarnation(keys.MakeDatabasePrefix(hashKey, name), uint64(incarnation))
	for _, key := range relativeKeys {
		c.split(slices.Concat(dataPrefix, key))
	}
}

// SplitByIndex gives each of a database's first indexCount indexes a range of its own, before or after they exist.
func (c *Cluster) SplitByIndex(name string, indexCount uint32) {
	var boundaries [][]byte
	for index := range indexCount {
		boundaries = append(boundaries, keys.AppendIndexID(nil, keys.FirstUserIndexID+index))
	}
	c.SplitDatabase(name, boundaries...)
}

func (c *Cluster) split(key []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findRangeLocked(key)
	old := c.ranges[index]
	if span := old.descriptor.Span; !bytes.Equal(span.Start, key) {
		c.stopRange(old)
		batch := c.Engine.NewBatch()
		rightState, err := c.Server.SplitData(keys.Span{Start: span.Start, End: key}, old.state, batch)
		require.NoError(c.t, err)
		require.NoError(c.t, batch.Commit(pebble.NoSync))
		c.ranges = slices.Replace(c.ranges, index, index+1,
			c.startRange(keys.Span{Start: span.Start, End: key}, old.state), c.startRange(keys.Span{Start: key, End: span.End}, rightState))
	}
}

// MergeAll replaces all ranges by one. Like a leader change, it ends every leadership.
func (c *Cluster) MergeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var state []byte
	for _, old := range c.ranges {
		c.stopRange(old)
		state = c.Server.MergeStates(state, old.state)
	}
	c.ranges = []*leadership{c.startRange(keys.ClusterSpan, state)}
}

// RunOnAnotherNode transfers every range to a new server for the duration of action. The present server keeps its memory.
func (c *Cluster) RunOnAnotherNode(action func()) {
	original := c.Server
	other, err := concurrency.NewServer(c.config)
	require.NoError(c.t, err)
	defer other.Close()
	c.transferRanges(other)
	defer c.transferRanges(original)
	action()
}

func (c *Cluster) transferRanges(target *concurrency.Server) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, old := range c.ranges {
		c.stopRange(old)
		c.ranges[index] = &leadership{cluster: c, state: old.state, descriptor: old.descriptor}
		target.StartLeadership(c.ranges[index], old.state)
	}
	c.Server = target
}

// Restart discards the storage side's memory, as a leader's crash does after which no block recovers its locks in time.
// No commit may be in flight.
func (c *Cluster) Restart() {
	server, err := concurrency.NewServer(c.config)
	require.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, old := range c.ranges {
		c.stopRange(old)
	}
	defer c.Server.Close()
	c.Server = server
	for index, old := range c.ranges {
		c.ranges[index] = c.startRange(old.descriptor.Span, old.state)
	}
}

// SaveReplicas returns a function that discards every later write, as a forced recovery from replicas that lack them does. Versions
// continue. No commit may be in flight at either call.
func (c *Cluster) SaveReplicas() (recoverRanges func()) {
	batch := c.Engine.NewBatch()
	require.NoError(c.t, batch.DeleteRange([]byte{0}, []byte{0xff}, nil))
	iterator, err := c.Engine.NewIter(nil)
	require.NoError(c.t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		require.NoError(c.t, batch.Set(iterator.Key(), iterator.Value(), nil))
	}
	require.NoError(c.t, iterator.Close())
	return func() {
		require.NoError(c.t, batch.Commit(pebble.NoSync))
		c.generation += recovery.GenerationGap
		c.Restart()
	}
}

// deleteStoredLocks removes the records of the zero commit ID, which tell a new leader to wait for blocks.
func (c *Cluster) deleteStoredLocks() {
	iterator, err := c.Engine.NewIter(&pebble.IterOptions{LowerBound: []byte{keys.CommitHistory}, UpperBound: []byte{keys.CommitHistory + 1}})
	require.NoError(c.t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if bytes.HasSuffix(iterator.Key(), message.AppendCommitID(nil, message.CommitID{})) {
			require.NoError(c.t, c.Engine.Delete(iterator.Key(), pebble.NoSync))
		}
	}
	require.NoError(c.t, iterator.Close())
}

func (c *Cluster) startRange(span keys.Span, state []byte) *leadership {
	c.lastRangeID++
	started := &leadership{cluster: c, state: state, descriptor: &kv.RangeDescriptor{
		RangeID: c.lastRangeID, Generation: c.generation, Span: span, Replicas: slices.Repeat([]kv.ReplicaDescriptor{{NodeID: NodeID}}, 1+c.FollowerCount),
	}}
	c.Server.StartLeadership(started, state)
	return started
}

func (c *Cluster) stopRange(old *leadership) {
	c.deleteStoredLocks()
	old.isStopped = true
	c.Server.StopLeadership(old)
}

func (c *Cluster) findRangeLocked(clusterKey []byte) int {
	return slices.IndexFunc(c.ranges, func(candidate *leadership) bool { return candidate.descriptor.Span.Contains(clusterKey) })
}

// Locate implements kv.Sender.
func (c *Cluster) Locate(_ context.Context, clusterKey []byte) (*kv.RangeDescriptor, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ranges[c.findRangeLocked(clusterKey)].descriptor, nil
}

// responder receives a reply, or nil for a redirect.
type responder chan []byte

func (r responder) Reply(reply []byte, _ bool) { r <- bytes.Clone(reply) }

func (responder) DelegateConfirmation(kv.ConfirmingVoter) bool { return false }

func (r responder) Redirect() { r <- nil }

// Send implements kv.Sender.
func (c *Cluster) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	return c.SendToHandler(ctx, (*concurrency.Server).Handle, clusterKey, request)
}

// SendToHandler is Send with another entry point of the server.
func (c *Cluster) SendToHandler(ctx context.Context, handle func(*concurrency.Server, []byte, []byte, kv.Responder), clusterKey, request []byte) ([]byte, error) {
	replies := make(responder, 1)
	c.mutex.Lock()
	server := c.Server
	c.mutex.Unlock()
	handle(server, bytes.Clone(clusterKey), bytes.Clone(request), replies)
	select {
	case reply := <-replies:
		if reply == nil {
			return nil, kv.ErrNotDelivered
		}
		return reply, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *Cluster) enqueue(callback func()) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	c.callbacks = append(c.callbacks, callback)
	if !c.isRunning {
		c.isRunning = true
		go c.runCallbacks()
	}
}

func (c *Cluster) runCallbacks() {
	for {
		c.queueMutex.Lock()
		callbacks := c.callbacks
		c.callbacks, c.isRunning = nil, len(callbacks) > 0
		c.queueMutex.Unlock()
		if len(callbacks) == 0 {
			return
		}
		for _, callback := range callbacks {
			callback()
		}
	}
}

// leadership implements replica.Leadership. The cluster's mutex guards its fields.
type leadership struct {
	cluster    *Cluster
	descriptor *kv.RangeDescriptor
	state      []byte
	isStopped  bool
}

func (l *leadership) GetDescriptor() *kv.RangeDescriptor { return l.descriptor }

func (*leadership) GetConfirmingVoters() (preferred, alternate kv.ConfirmingVoter) {
	return preferred, alternate
}

func (l *leadership) Confirm(done func(bool)) {
	l.cluster.enqueue(func() {
		l.cluster.mutex.Lock()
		isConfirmed := !l.isStopped
		l.cluster.mutex.Unlock()
		done(isConfirmed)
	})
}

func (l *leadership) Resign() {
	l.cluster.t.Errorf("a request to range %d has panicked", l.descriptor.RangeID)
}

func (l *leadership) Propose(command *replica.Command, done func(replica.Outcome)) {
	l.cluster.enqueue(func() { done(l.apply(command)) })
}

func (l *leadership) apply(command *replica.Command) replica.Outcome {
	l.cluster.mutex.Lock()
	defer l.cluster.mutex.Unlock()
	if l.isStopped || l.cluster.isClosed {
		return replica.Rejected
	}
	batch := l.cluster.Engine.NewBatch()
	defer batch.Close()
	if len(command.Batch) > 0 {
		require.NoError(l.cluster.t, batch.SetRepr(command.Batch))
	}
	if command.Summary.Key != nil {
		require.NoError(l.cluster.t, batch.Set(command.Summary.Key, command.Summary.Value, nil))
	}
	require.NoError(l.cluster.t, batch.Commit(pebble.NoSync))
	l.state = command.State
	return replica.Applied
}
