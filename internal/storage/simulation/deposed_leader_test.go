package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/rpc"
)

// runDeposedLeaderScenario commits firstRowKey on the successor of a paused and isolated leader. The scenario's
// useDeposedLeader resumes that node, and gives the client a router that knows only it and its confirming voter.
func runDeposedLeaderScenario(t *testing.T, scenario func(c *transactionCluster, database kv.Database, useDeposedLeader func())) {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	history, deposed := &c.databases[0], c.nodes[0]
	staleClient, staleRuntime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(staleRuntime, "the route is cached", func() { c.openDatabase(staleClient, history) })
	c.isolate(deposed)
	deposed.process.isPaused = true

	client, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, "the scenario ends", func() {
		database := c.openDatabase(client, history)
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), firstRowKey))
		scenario(c, database, func() {
			deposed.process.resume()
			runtime.Router = staleRuntime.Router
		})
	})
}

// A commit validates only what changed after its snapshot. So a deposed leader must not answer a locking read
// unconfirmed when the snapshot comes from its successor.
func TestDeposedLeaderCausesNoLostUpdate(t *testing.T) {
	runDeposedLeaderScenario(t, func(_ *transactionCluster, database kv.Database, useDeposedLeader func()) {
		txn := beginTransaction(database, false)
		defer txn.Rollback()
		_, err := txn.Read(t.Context(), []kv.Read{{Start: lastRowKey}}, kv.ReadOptions{})
		require.NoError(t, err)
		useDeposedLeader()
		results, err := txn.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{Lock: kv.LockWait})
		require.NoError(t, err)
		require.Len(t, results[0].Pairs, 1, "the read misses a commit below its snapshot")
	})
}

// The deposed leader still names the voter that the client has asked, so only that voter can refuse the read.
func TestConfirmingVoterRefusesDeposedLeader(t *testing.T) {
	runDeposedLeaderScenario(t, func(c *transactionCluster, database kv.Database, useDeposedLeader func()) {
		useDeposedLeader()
		clear(c.callCounts)
		requireFirstRow(t, database)
		require.Positive(t, c.callCounts[rpc.MethodConfirm])
	})
}

// Without an answer from the voter, the read must be repeated too.
func TestSilentConfirmingVoterFailsTheRead(t *testing.T) {
	runDeposedLeaderScenario(t, func(c *transactionCluster, database kv.Database, useDeposedLeader func()) {
		useDeposedLeader()
		for _, voter := range c.nodes[1:] {
			voter.process.isPaused = true
			c.AfterFunc(pingTimeout/2, voter.process.resume)
		}
		requireFirstRow(t, database)
	})
}

func requireFirstRow(t *testing.T, database kv.Database) {
	txn := beginTransaction(database, false)
	defer txn.Rollback()
	results, err := txn.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, results[0].Pairs, 1, "the read misses an acknowledged commit")
}

// A block whose update finds no row has no write, so its commit would not notice the change of the leader.
func TestDeposedLeaderReportsNoAbsentRowToABlindUpdate(t *testing.T) {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	history, deposed := &c.databases[0], c.nodes[0]
	staleClient, staleRuntime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(staleRuntime, "the route is cached", func() { c.openDatabase(staleClient, history) })

	client, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, "the scenario ends", func() {
		database := c.openDatabase(client, history)
		block := beginTransaction(database, true)
		defer block.Rollback()
		_, err := block.Read(t.Context(), []kv.Read{{Start: lastRowKey}}, kv.ReadOptions{})
		require.NoError(t, err)
		c.isolate(deposed)
		deposed.process.isPaused = true
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), firstRowKey))
		deposed.process.resume()
		runtime.Router = staleRuntime.Router
		block.StartStatement()
		results, err := block.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{Lock: kv.LockWait, IsBlind: true})
		require.NoError(t, err)
		require.Len(t, results[0].Pairs, 1, "the read misses an acknowledged commit")
	})
}
