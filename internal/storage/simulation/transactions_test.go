package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/replica"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const (
	databaseCount = 3
	rowCount      = 16
	// Tokens are rows that move by a delete and an insert, so their number is constant.
	tokenCount, tokenSlotCount = 3, 8
	counterIndexID             = keys.FirstUserIndexID
	rowIndexID                 = counterIndexID + 1
	tokenIndexID               = rowIndexID + 1
	sessionInterval            = 40 * time.Millisecond
	transactionLogSegmentBytes = 64 << 10
	sessionCount               = 3
)

var (
	hashKey          = []byte("simulation")
	errTokenConflict = errors.New("the slot holds a token")
)

// transactionCluster runs the real transaction server on every node, and real clients as coroutines.
type transactionCluster struct {
	*cluster
	databases [databaseCount]databaseHistory
	current   *coroutine
	// coroutineStops unwinds the coroutines once isEnded is set.
	coroutineStops []func()
	isEnded        bool
	// rowLimit is the number of rows that transactions use, which sets their contention.
	rowLimit   int
	hotRowRate float64
	// patchRate is the share of the transactions that increment the counter row.
	patchRate float64
	// bulkRate is the share of the transactions that use the bulk index.
	bulkRate   float64
	callCounts map[rpc.Method]int
}

type databaseHistory struct {
	name       string
	dataPrefix []byte
	records    []*transactionRecord
	bulk       bulkHistory
	increments []*incrementRecord
}

type transactionApplication struct {
	*concurrency.Server
	runtime *clientRuntime
}

func newTransactionCluster(t *testing.T, options clusterOptions) *transactionCluster {
	c := &transactionCluster{callCounts: map[rpc.Method]int{}}
	c.cluster = newCluster(t, options, func(n *node) replica.Application {
		c.cluster = n.cluster
		runtime := c.newRuntime(n.process, n.getLogger())
		server, err := concurrency.NewServer(concurrency.Config{
			Engine: n.engine.DB, Clock: n.process, Scheduler: admission.NewScheduler(n.process, 2), Client: c.connectClient(runtime),
			Logger: n.getLogger(), Random: c.random.Uint64, RowCacheSize: drawElement(&c.scheduler, []int{16 << 10, 1 << 20}), ScanCacheSize: 16 << 10,
			Backup: backupListener{c},
			// A short retention makes the run drop history and expire commit records.
			HistoryRetention: drawElement(&c.scheduler, []time.Duration{2 * time.Second, time.Minute}),
		})
		require.NoError(t, err)
		routeServer := routing.NewServer(runtime.Router, n.describeMember(), routedNode{n})
		routeServer.Handle(rpc.MethodKV, server)
		n.notifyRouteChange = routeServer.NotifyRouteChange
		runtime.Go(func() { routeServer.PublishRoutes(context.Background()) })
		return &transactionApplication{server, runtime}
	})
	t.Cleanup(func() {
		c.isEnded = true
		for _, stop := range c.coroutineStops {
			stop()
		}
		*c = transactionCluster{}
	})
	c.hotRowRate = drawElement(&c.scheduler, []float64{0, 0.2, 0.8})
	c.patchRate = drawElement(&c.scheduler, []float64{0.1, 0.4})
	c.rowLimit = drawElement(&c.scheduler, []int{1, 2, 6, rowCount})
	return c
}

func (c *transactionCluster) newClient(owner *process) (*kvclient.Client, *clientRuntime) {
	runtime := c.newRuntime(owner, slog.New(slog.DiscardHandler))
	return c.connectClient(runtime), runtime
}

func (c *transactionCluster) connectClient(runtime *clientRuntime) *kvclient.Client {
	settings := clusterconfig.NewCache(clusterconfig.MakeInitialSettings(clusterconfig.LatestVersion))
	return kvclient.New(kvclient.Config{Sender: runtime, Runtime: runtime, HashKey: hashKey, MaxOnePhaseSize: maxOnePhaseSize, Settings: settings})
}

// runToCompletion runs task as the only client of a new query node.
func (c *transactionCluster) runToCompletion(description string, task func(*kvclient.Client)) {
	client, runtime := c.newClient(&process{scheduler: &c.scheduler})
	c.runCoroutine(runtime, description, func() { task(client) })
}

func (c *transactionCluster) runCoroutine(runtime *clientRuntime, description string, task func()) {
	isDone := false
	runtime.Go(func() {
		task()
		isDone = true
	})
	c.waitUntil(2*settleTimeout, description, func() bool { return isDone })
}

func makeRelativeKey(indexID uint32, position int) []byte {
	return append(keys.AppendIndexID(nil, indexID), byte(position))
}

func beginTransaction(database kv.Database, isInteractive bool) kv.Txn {
	return database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), Interactive: isInteractive})
}

func (c *transactionCluster) openDatabase(client *kvclient.Client, history *databaseHistory) kv.Database {
	database, _, _, err := client.OpenDatabase(context.Background(), history.name, 0)
	require.NoError(c.t, err)
	return database
}

func (c *transactionCluster) createDatabases(client *kvclient.Client) {
	ctx := context.Background()
	for index := range c.databases {
		history := &c.databases[index]
		history.name = fmt.Sprint("database", index)
		header, err := client.CreateDatabase(ctx, history.name, nil, storagetest.UnlimitedBudget)
		require.NoError(c.t, err)
		history.dataPrefix = keys.AppendIncarnation(keys.MakeDatabasePrefix(hashKey, history.name), uint64(header.Incarnation))
		database := c.openDatabase(client, history)
		txn := beginTransaction(database, false)
		for slot := range tokenCount {
			require.NoError(c.t, txn.Insert(ctx, makeRelativeKey(tokenIndexID, slot), []byte{1}, func() error { return errTokenConflict }))
		}
		require.NoError(c.t, txn.Put(counterRowKey, makeCounterRow(0)))
		_, err = txn.Commit(ctx)
		require.NoError(c.t, err)
	}
}

// drawSplitKey returns a key between databases or, if splitsDatabases is set, perhaps between two rows.
func (c *transactionCluster) drawSplitKey(splitsDatabases bool) []byte {
	prefix := drawElement(&c.scheduler, c.databases[:]).dataPrefix
	switch {
	case !splitsDatabases || c.drawBool(0.3):
		return keys.GetDatabasePrefix(prefix)
	case c.bulkRate > 0 && c.drawBool(0.7):
		return slices.Concat(prefix, makeRelativeKey(bulkIndexID, c.random.IntN(bulkKeyCount)))
	case c.drawBool(0.3):
		return slices.Concat(prefix, makeRelativeKey(tokenIndexID, c.random.IntN(tokenSlotCount)))
	}
	return slices.Concat(prefix, makeRelativeKey(rowIndexID, c.random.IntN(c.rowLimit)))
}

func TestRandomTransactions(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomTransactions(t, seed) })
}

func runRandomTransactions(t *testing.T, seed uint64) *transactionCluster {
	c := newTransactionCluster(t, makeRandomOptions(seed, transactionLogSegmentBytes))
	c.runWithFaults()
	return c
}

func (c *transactionCluster) runWithFaults() {
	c.runToCompletion("the databases exist", c.createDatabases)
	isRunning, splitsDatabases := true, c.drawBool(0.75)
	c.runRandomOperations(func() []byte { return c.drawSplitKey(splitsDatabases) }, &isRunning)
	c.runRandomFaults(&isRunning)
	queryNodes := []*process{c.startQueryNode(&isRunning), c.startQueryNode(&isRunning)}
	c.repeat(2*time.Second, func() bool {
		index := c.random.IntN(len(queryNodes))
		if c.drawBool(0.5) {
			c.trace("crash query node %d", index)
			queryNodes[index].isEnded, queryNodes[index] = true, c.startQueryNode(&isRunning)
		} else {
			c.trace("pause query node %d", index)
			queryNodes[index].isPaused = true
			c.AfterFunc(c.drawDuration(8*time.Second>>c.random.IntN(6)), queryNodes[index].resume)
		}
		return isRunning
	})
	c.runFor(faultDuration)
	isRunning = false
	c.removeFaults()
	// Every client finishes or gives up, so that no transaction follows the final read.
	c.runFor(30 * time.Second)
	for _, queryNode := range queryNodes {
		queryNode.isEnded = true
	}
	c.runToCompletion("the final rows are read", c.checkDatabases)
	c.checkConvergence()
}

func (c *transactionCluster) startQueryNode(isRunning *bool) *process {
	owner := &process{scheduler: &c.scheduler}
	client, runtime := c.newClient(owner)
	runtime.Go(func() { runtime.FollowChanges(context.Background()) })
	c.repeat(5*time.Second, func() bool {
		clear(runtime.unreachable)
		runtime.unreachable[drawElement(&c.scheduler, c.nodes).id] = *isRunning && c.drawBool(0.2)
		return *isRunning && !owner.isEnded
	})
	for range sessionCount {
		runtime.Go(func() {
			for ctx := context.Background(); *isRunning; {
				history := &c.databases[c.random.IntN(databaseCount)>>c.random.IntN(2)]
				database, _, _, err := client.OpenDatabase(ctx, history.name, 0)
				c.checkExpectedError(err)
				for count := 0; err == nil && count < 8 && *isRunning; count++ {
					c.runTransaction(database, history)
					// Sessions wake together, so that their transactions overlap.
					_ = runtime.Sleep(ctx, sessionInterval-c.now%sessionInterval+c.drawDuration(2*time.Millisecond))
				}
			}
		})
	}
	return owner
}

// checkExpectedError fails the test on an error that faults do not explain.
func (c *transactionCluster) checkExpectedError(err error) {
	if err == nil || errors.Is(err, kv.ErrConflict) || errors.Is(err, errTokenConflict) {
		return
	}
	require.Contains(c.t, []sqlstate.Code{
		sqlstate.SerializationFailure, sqlstate.DeadlockDetected, sqlstate.CannotConnectNow,
		sqlstate.StatementCompletionUnknown,
	}, sqlstate.Convert(err).Code, "at %v: %v", c.now, err)
}

// runTransaction runs a random transaction, and executes it again after a conflict, as a query node does.
func (c *transactionCluster) runTransaction(database kv.Database, history *databaseHistory) {
	if c.bulkRate > 0 && c.drawBool(c.bulkRate) {
		c.checkExpectedError(c.runBulkTransaction(database, &history.bulk))
		return
	}
	if c.drawBool(c.patchRate) {
		c.checkExpectedError(c.incrementCounter(database, history))
		return
	}
	ctx := context.Background()
	txn := beginTransaction(database, c.drawBool(0.5))
	defer txn.Rollback()
	txn.StartStatement()
	txn.DescribeStatement(kv.Statement{Shape: uint32(c.random.IntN(4)), Writes: c.drawBool(0.5), IsVisible: c.drawBool(0.5), IsReplayable: c.drawBool(0.5)})
	for attemptCount, startTime := 0, c.now; ; attemptCount++ {
		attempt := &transactionAttempt{cluster: c, txn: txn, index: len(history.records), tokenCount: tokenCount}
		attempt.outcome, attempt.startTime = outcomeAborted, startTime
		history.records = append(history.records, &attempt.transactionRecord)
		err := attempt.run(ctx)
		c.trace("%s: transaction %d: %+v: %v", history.name, attempt.index, attempt.transactionRecord, err)
		c.checkExpectedError(err)
		if !errors.Is(err, kv.ErrConflict) || attemptCount == 3 {
			return
		}
		if err := txn.RestartStatement(ctx); err != nil {
			c.checkExpectedError(err)
			return
		}
	}
}

type transactionAttempt struct {
	transactionRecord
	cluster *transactionCluster
	txn     kv.Txn
	index   int
	// tokenCount is the number of tokens that the attempt saw.
	tokenCount int
}

func (a *transactionAttempt) run(ctx context.Context) error {
	c := a.cluster
	if c.drawBool(c.hotRowRate) {
		// An implicit update of one row, which may read a write that is not yet durable.
		if err := a.appendToRow(ctx, 0, kv.LockWait); err != nil {
			return err
		}
		return a.commit(ctx)
	}
	for _, row := range c.random.Perm(c.rowLimit)[:1+c.random.IntN(min(3, c.rowLimit))] {
		var err error
		switch choice := c.random.IntN(10); {
		case choice < 5:
			err = a.appendToRow(ctx, row, drawElement(&c.scheduler, []kv.LockMode{kv.LockNone, kv.LockNone, kv.LockWait, kv.LockWait, kv.LockWait | kv.ForShare}))
		case choice < 7:
			_, err = a.readRows(ctx, kv.Read{Start: makeRelativeKey(rowIndexID, row)}, kv.LockNone)
		case choice < 9:
			end := makeRelativeKey(rowIndexID, min(rowCount, row+1+c.random.IntN(6)))
			scan := kv.Read{Start: makeRelativeKey(rowIndexID, row), End: end, Reverse: c.drawBool(0.3), Limit: c.random.IntN(4)}
			_, err = a.readRows(ctx, scan, kv.LockNone)
		default:
			err = a.moveToken(ctx)
		}
		if err != nil {
			return err
		}
	}
	return a.commit(ctx)
}

func (a *transactionAttempt) commit(ctx context.Context) error {
	if len(a.writtenRows) == 0 || a.cluster.drawBool(0.3) {
		if err := a.txn.Check(ctx); err != nil {
			return err
		}
	}
	a.outcome = outcomeUnknown
	_, err := a.txn.Commit(ctx)
	a.endTime = a.cluster.now
	if err == nil {
		a.outcome = outcomeCommitted
		require.Equal(a.cluster.t, tokenCount, a.tokenCount, "transaction %d saw a wrong number of tokens", a.index)
	} else if sqlstate.Convert(err).Code != sqlstate.StatementCompletionUnknown {
		a.outcome = outcomeAborted
	}
	return err
}

func (a *transactionAttempt) readAll(ctx context.Context, read kv.Read, lock kv.LockMode) (pairs []kv.Pair, err error) {
	for {
		results, err := a.txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{Lock: lock, IsBlind: a.cluster.drawBool(0.7)})
		if err != nil {
			return nil, err
		}
		pairs = append(pairs, results[0].Pairs...)
		if !read.Advance(results[0]) {
			return pairs, nil
		}
	}
}

// readRows records every row that the read covers, absent ones too, and returns all rows by position.
func (a *transactionAttempt) readRows(ctx context.Context, read kv.Read, lock kv.LockMode) ([][]int, error) {
	pairs, err := a.readAll(ctx, read, lock)
	if err != nil {
		return nil, err
	}
	rows := make([][]int, rowCount)
	for _, pair := range pairs {
		for decoder, row := codec.NewDecoder(pair.Value), pair.Key[1]; decoder.HasMore(); {
			rows[row] = append(rows[row], int(decoder.ReadUint()))
		}
	}
	first, end := int(read.Start[1]), int(read.Start[1])+1
	if read.End != nil {
		end = int(read.End[1])
	}
	for row := first; row < end; row++ {
		a.reads = append(a.reads, rowRead{row, rows[row]})
	}
	return rows, nil
}

func (a *transactionAttempt) appendToRow(ctx context.Context, row int, lock kv.LockMode) error {
	key := makeRelativeKey(rowIndexID, row)
	rows, err := a.readRows(ctx, kv.Read{Start: key}, lock)
	if err != nil {
		return err
	}
	var value []byte
	for _, writer := range rows[row] {
		value = codec.AppendUint(value, writer)
	}
	a.writtenRows = append(a.writtenRows, row)
	return a.txn.Put(key, codec.AppendUint(value, a.index))
}

func (a *transactionAttempt) listTokens(ctx context.Context) ([]kv.Pair, error) {
	span := keys.MakeIndexSpan(tokenIndexID)
	tokens, err := a.readAll(ctx, kv.Read{Start: span.Start, End: span.End}, kv.LockNone)
	if err == nil && len(tokens) != tokenCount {
		a.tokenCount = len(tokens)
	}
	return tokens, err
}

func (a *transactionAttempt) moveToken(ctx context.Context) error {
	c := a.cluster
	tokens, err := a.listTokens(ctx)
	if err != nil || len(tokens) == 0 || c.drawBool(0.3) {
		return err
	}
	if err := a.txn.Delete(drawElement(&c.scheduler, tokens).Key); err != nil {
		return err
	}
	slot := makeRelativeKey(tokenIndexID, c.random.IntN(tokenSlotCount))
	if err := a.txn.Insert(ctx, slot, []byte{1}, func() error { return errTokenConflict }); err != nil {
		return err
	}
	// A taken slot must be reported before the statement's next read counts the tokens.
	return a.txn.Check(ctx)
}

// checkDatabases locks and reads everything, which also shows that no abandoned lock remains.
func (c *transactionCluster) checkDatabases(client *kvclient.Client) {
	ctx := context.Background()
	for index := range c.databases {
		history := &c.databases[index]
		database := c.openDatabase(client, history)
		final := &transactionAttempt{cluster: c, txn: beginTransaction(database, false), index: math.MaxInt, tokenCount: tokenCount}
		final.startTime = c.now
		rows, err := final.readRows(ctx, kv.Read{Start: makeRelativeKey(rowIndexID, 0), End: makeRelativeKey(rowIndexID, rowCount)}, kv.LockWait)
		require.NoError(c.t, err)
		_, err = final.listTokens(ctx)
		require.NoError(c.t, errors.Join(err, final.commit(ctx)))
		require.NoError(c.t, checkHistory(history.records, rows), history.name)
		c.checkCounterRow(database, history)
	}
}
