package simulation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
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

// runStatementAtDeposedLeader starts a transaction in a database that has only lastRowKey. The next leader replaces that by
// firstRowKey. runStatement then reaches the deposed leader first, which still has the locks of a block.
func runStatementAtDeposedLeader(t *testing.T, isBlock bool, runStatement func(txn kv.Txn)) {
	c := newTransactionCluster(t, clusterOptions{seed: 1, nodeCount: replicaCount, logSegmentBytes: transactionLogSegmentBytes})
	c.runToCompletion("the databases exist", c.createDatabases)
	history, deposed := &c.databases[0], c.nodes[0]
	staleClient, staleRuntime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(staleRuntime, "the route is cached", func() { c.openDatabase(staleClient, history) })

	client, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, "the scenario ends", func() {
		database := c.openDatabase(client, history)
		require.NoError(t, insertKeys(t.Context(), beginTransaction(database, false), lastRowKey))
		txn := beginTransaction(database, isBlock)
		defer txn.Rollback()
		if isBlock {
			_, err := txn.Read(t.Context(), []kv.Read{{Start: keys.MakeSuccessor(lastRowKey)}}, kv.ReadOptions{})
			require.NoError(t, err)
		}
		c.isolate(deposed)
		deposed.process.isPaused = true
		writer := beginTransaction(database, false)
		require.NoError(t, errors.Join(writer.Delete(lastRowKey), insertKeys(t.Context(), writer, firstRowKey)))
		deposed.process.resume()
		runtime.Router = staleRuntime.Router
		txn.StartStatement()
		runStatement(txn)
	})
}

// A block whose update finds no row has no write, so its commit would not notice the change of the leader.
func TestDeposedLeaderReportsNoAbsentRowToABlindUpdate(t *testing.T) {
	runStatementAtDeposedLeader(t, true, func(block kv.Txn) {
		results, err := block.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{Lock: kv.LockWait, IsBlind: true})
		require.NoError(t, err)
		require.Len(t, results[0].Pairs, 1, "the read misses an acknowledged commit")
	})
}

func TestDeposedLeaderReportsNoDeletedRowToABlindUpdate(t *testing.T) {
	runStatementAtDeposedLeader(t, true, func(block kv.Txn) {
		results, err := block.Read(t.Context(), []kv.Read{{Start: lastRowKey}}, kv.ReadOptions{Lock: kv.LockWait, IsBlind: true})
		require.NoError(t, err)
		require.Empty(t, results[0].Pairs, "the read misses an acknowledged deletion")
	})
}

func TestDeposedLeaderAcceptsNoDuplicateKey(t *testing.T) {
	runStatementAtDeposedLeader(t, true, func(block kv.Txn) {
		violation := errors.New("firstRowKey exists")
		require.NoError(t, block.Insert(t.Context(), firstRowKey, []byte{1}, func() error { return violation }))
		require.ErrorIs(t, block.CheckWrite(t.Context()), violation)
	})
}

func TestDeposedLeaderAcceptsNoDeletedParent(t *testing.T) {
	runStatementAtDeposedLeader(t, true, func(block kv.Txn) {
		errMissing := errors.New("lastRowKey is absent")
		require.NoError(t, block.Require(t.Context(), lastRowKey, func() error { return errMissing }))
		require.ErrorIs(t, block.CheckWrite(t.Context()), errMissing)
	})
}

// No validation covers the rows that kv.LockSkipLocked has not returned.
func TestDeposedLeaderHidesNoRowFromSkipLocked(t *testing.T) {
	runStatementAtDeposedLeader(t, false, func(txn kv.Txn) {
		results, err := txn.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{Lock: kv.LockSkipLocked})
		require.NoError(t, errors.Join(err, txn.Check(t.Context())))
		require.Len(t, results[0].Pairs, 1, "the read misses an acknowledged commit")
	})
}

// The first row lock takes its snapshot without a confirmation, and no validation covers a scan for candidates.
func TestDeposedLeaderHidesNoCandidateAfterARowLock(t *testing.T) {
	runStatementAtDeposedLeader(t, false, func(txn kv.Txn) {
		_, err := txn.Read(t.Context(), []kv.Read{{Start: keys.MakeSuccessor(lastRowKey)}}, kv.ReadOptions{Lock: kv.LockWait})
		require.NoError(t, err)
		results, err := txn.Read(t.Context(), []kv.Read{{Start: firstRowKey}}, kv.ReadOptions{Lock: kv.LockCandidates, SeenAt: new(kv.Version)})
		require.NoError(t, errors.Join(err, txn.Check(t.Context())))
		require.Len(t, results[0].Pairs, 1, "the read misses an acknowledged commit")
	})
}
