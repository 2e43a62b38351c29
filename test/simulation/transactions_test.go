package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
)

// Each transaction reads the highest number of a series, and inserts the next one under a key of its own. No constraint protects the
// numbers, so they are unique only if the transactions are serializable.
const (
	ticketDatabase = "tickets"
	ticketSchema   = `
		CREATE TABLE tickets (token bigint PRIMARY KEY, series int, number int, id serial, nonce float8 DEFAULT random(), padding text DEFAULT repeat('x', 500));
		CREATE INDEX ON tickets (series, number);
		CREATE TABLE counters (id int PRIMARY KEY, value int NOT NULL);
		INSERT INTO counters SELECT generate_series(0, 3), 0;
		CREATE TABLE parents (id int PRIMARY KEY);
		CREATE TABLE children (token bigint, parent int REFERENCES parents ON DELETE CASCADE);
		CREATE FUNCTION get_last_number(int) RETURNS int LANGUAGE plpgsql AS $$
			BEGIN RETURN (SELECT coalesce(max(number), 0) FROM tickets WHERE series = $1); END $$`
	counterCount = 4
)

// The last row of each of these lists of statements has the highest number of {series}.
var numberReads = [][]string{
	{`SELECT coalesce(max(number), 0) FROM tickets WHERE series = {series}`},
	{`SELECT count(nonce) FROM tickets WHERE series = {series}`},
	{`SELECT count(*) FROM tickets WHERE series + 0 = {series}`},
	{`SELECT get_last_number({series})`},
	{`SELECT coalesce((SELECT number FROM tickets WHERE series = {series} ORDER BY number DESC LIMIT 1 FOR UPDATE), 0)`},
	{`SAVEPOINT s`, `SELECT count(*) FROM tickets WHERE series = {series}`, `ROLLBACK TO s`},
	{`SAVEPOINT s`, `SET LOCAL transaction_read_only = on`, `SELECT count(*) FROM tickets WHERE series = {series}`, `ROLLBACK TO s`},
	{`DECLARE c CURSOR FOR SELECT count(*) FROM tickets WHERE series = {series}`, `FETCH c`},
}

// lockingStatements provoke waits, deadlocks and replays. They change neither tickets nor counters.
var lockingStatements = [][]string{
	{`SELECT FROM counters WHERE id = {counter} FOR UPDATE`},
	{`SELECT FROM counters WHERE id = {counter} FOR SHARE`},
	{`SELECT pg_advisory_xact_lock({counter})`},
	{`SAVEPOINT s`, `UPDATE counters SET value = value + 1000000 WHERE id = {counter}`, `ROLLBACK TO s`},
	{`DO $$ BEGIN UPDATE counters SET value = NULL WHERE id = {counter}; EXCEPTION WHEN not_null_violation THEN NULL; END $$`},
	{`INSERT INTO parents VALUES ({counter}) ON CONFLICT DO NOTHING`, `INSERT INTO children VALUES ({token}, {counter})`},
	{`INSERT INTO parents VALUES ({counter}) ON CONFLICT DO NOTHING`},
	{`DO $$ BEGIN INSERT INTO children VALUES ({token}, {counter}); EXCEPTION WHEN foreign_key_violation THEN NULL; END $$`},
	{`DELETE FROM parents WHERE id = {counter}`},
	{`ALTER TABLE children ADD IF NOT EXISTS extra int`, `ALTER TABLE children DROP extra`},
}

// TestTransactions runs random interactive transactions and pipelines on one contended database, under faults.
func TestTransactions(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		w := startTicketCluster(s)
		w.seriesCount, w.locksSeries, w.pipelineInterval = chooseOne(s.random, 1, 3, 8), s.random.IntN(5) == 0, 4
		w.maxIdleTime = chooseOne(s.random, 20*time.Millisecond, time.Second, 3*time.Second, 15*time.Second)
		w.checkError = s.requireDocumentedError
		w.runClients(chooseOne(s.random, 3, 8), func() { w.injectFaults(time.Minute, leaderFaults...) })
	})
}

// TestDenseTransactions has more clients and pipelines, and no fault, which would discard a lock table in a deadlock or a livelock.
func TestDenseTransactions(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		w := startTicketCluster(s)
		w.seriesCount, w.pipelineInterval = chooseOne(s.random, 1, 3, 8), 2
		w.maxIdleTime = chooseOne(s.random, 20*time.Millisecond, 200*time.Millisecond, time.Second)
		w.checkError = s.requireConflictError
		w.runClients(8+s.random.IntN(13), func() { time.Sleep(time.Minute) })
	})
}

// requireConflictError reports each error that neither a conflict nor a timeout of sendWithTimeout explains.
func (s *simulation) requireConflictError(err error) {
	if err != nil && !slices.Contains([]sqlstate.Code{"40001", "40P01", "55P03", "57014"}, client.GetSQLState(err)) {
		s.reportViolation("unexpected error without a fault: %v", err)
	}
}

func startTicketCluster(s *simulation) *ticketWorkload {
	c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
	c.createDatabaseWithSchema(ticketDatabase, ticketSchema)
	return &ticketWorkload{cluster: c}
}

// runClients runs clientCount clients until action returns, and then checks the database.
func (w *ticketWorkload) runClients(clientCount int, action func()) {
	clients := make([]*ticketClient, clientCount)
	for index := range clients {
		clients[index] = &ticketClient{ticketWorkload: w, random: w.makeRandom(fmt.Sprint("ticket", index))}
	}
	stopClients := startLoops(len(clients), func(index int) time.Duration {
		clients[index].runTransaction()
		return drawDuration(clients[index].random, 600*time.Millisecond)
	})
	action()
	stopClients()
	w.checkConsistency()
	w.retryUntilSuccess("the final read", w.checkTables)
}

// leaderFaults end the leadership that holds the lock table of ticketDatabase.
var leaderFaults = []fault{
	{name: "partition of the home range leader from its followers", inject: func(f *faultRun) {
		ranges, err := f.client.Admin.ListDatabaseRanges(context.Background(), ticketDatabase)
		if err != nil || len(ranges) == 0 {
			return
		}
		if leader := f.findNode(ranges[0].LeaderNodeID); leader != nil {
			isolatedFrom := slices.Concat(f.storageNodes, f.queryNodes[:f.random.IntN(queryNodeCount)])
			defer f.partitionNetwork(listMachines(leader), listMachines(isolatedFrom...))()
			time.Sleep(2 * time.Second)
		}
	}},
	{name: "leadership transfer", inject: func(f *faultRun) {
		// Another fault may prevent the transfer.
		_ = f.client.Admin.TransferLeadership(context.Background(), ticketDatabase, chooseOne(f.random, f.storageNodes...).nodeID.Load())
	}},
}

type ticketWorkload struct {
	*cluster
	seriesCount int
	maxIdleTime time.Duration
	// One in pipelineInterval transactions is a pipeline.
	pipelineInterval int
	// checkError reports the errors that the scenario does not explain.
	checkError func(error)
	// locksSeries makes every transaction use sendLockedBody.
	locksSeries bool
	// transactions has each *ticketTransaction that has or may have committed, by token.
	transactions     sync.Map
	lastAcknowledged atomic.Pointer[ticketTransaction]
}

type ticketTransaction struct {
	token, series   string
	incrementCounts [counterCount]int
	// returnedRow is the ticket as the client saw it, or empty.
	returnedRow    string
	isAcknowledged bool
	statements     []string
}

type ticketClient struct {
	*ticketWorkload
	random     *rand.Rand
	connection *client.Connection

	current *ticketTransaction
	// isPipeline makes sendStatements only collect the statements.
	isPipeline bool
	// err is the first error of current.
	err error
}

// sendStatements returns the first value of the last row that has one.
func (c *ticketClient) sendStatements(counterID int, templates ...string) (value string) {
	replacer := strings.NewReplacer("{token}", c.current.token, "{series}", c.current.series, "{counter}", strconv.Itoa(counterID))
	for _, template := range templates {
		if c.err != nil {
			break
		}
		statement := replacer.Replace(template)
		c.current.statements = append(c.current.statements, statement)
		if c.isPipeline {
			continue
		}
		if c.random.IntN(6) == 0 {
			time.Sleep(drawDuration(c.random, c.maxIdleTime))
		}
		var rows client.Rows
		if rows, c.err = c.connection.Query(statement); len(rows) > 0 && len(rows[0]) > 0 {
			value = rows[0][0]
		}
	}
	return value
}

// chooseStatements omits savepoints and cursors in a pipeline, which is an implicit transaction.
func (c *ticketClient) chooseStatements(choices [][]string) []string {
	for {
		if chosen := chooseOne(c.random, choices...); !c.isPipeline || !strings.HasPrefix(chosen[0], "SAVEPOINT") && !strings.HasPrefix(chosen[0], "DECLARE") {
			return chosen
		}
	}
}

func (c *ticketClient) sendLockingStatements() {
	for c.random.IntN(5) < 2 {
		counterID := c.random.IntN(counterCount)
		switch choice := c.random.IntN(8); {
		case choice < 3:
			c.sendStatements(counterID, c.chooseStatements(lockingStatements)...)
		case choice < 5 || c.isPipeline:
			c.sendStatements(counterID, c.recordIncrement(counterID))
		case choice < 6:
			c.sendRealTimeCheck()
		default:
			c.sendWithTimeout(counterID)
		}
	}
}

func (c *ticketClient) recordIncrement(counterID int) (statement string) {
	c.current.incrementCounts[counterID]++
	update := fmt.Sprint(`UPDATE counters SET value = value + 1 WHERE id = `, counterID)
	// Without a lock_timeout, the handler must never run.
	return chooseOne(c.random, update, update+` AND value >= 0`, `DO $$ BEGIN `+update+`; EXCEPTION WHEN lock_not_available THEN NULL; END $$`)
}

// sendRealTimeCheck requires a blind update, or a read after an advisory lock, to find the last acknowledged ticket.
func (c *ticketClient) sendRealTimeCheck() {
	last := c.lastAcknowledged.Load()
	if last == nil {
		return
	}
	statements := chooseOne(c.random,
		[]string{`UPDATE tickets SET padding = reverse(padding) WHERE token = ` + last.token + ` RETURNING token`},
		[]string{`SELECT pg_advisory_xact_lock({token})`, `SELECT token FROM tickets WHERE token = ` + last.token})
	if c.sendStatements(0, statements...) == "" && c.err == nil {
		c.reportViolation("transaction %s has not found the acknowledged ticket %s", c.current.token, last.token)
	}
}

// sendWithTimeout requests a row lock under a savepoint and a short timeout. After any error, it returns to the savepoint and continues.
func (c *ticketClient) sendWithTimeout(counterID int) {
	c.sendStatements(0, `SAVEPOINT attempt`)
	if c.err != nil {
		return
	}
	c.sendStatements(counterID, fmt.Sprint(`SET LOCAL `, chooseOne(c.random, "statement", "lock"), `_timeout = `, 1+drawDuration(c.random, 300*time.Millisecond).Milliseconds()),
		`SELECT value FROM counters WHERE id = {counter} FOR UPDATE`, `SET LOCAL statement_timeout = 0`, `SET LOCAL lock_timeout = 0`)
	if client.HadNoEffect(c.err) {
		c.checkError(c.err)
		c.err = nil
		c.sendStatements(0, `ROLLBACK TO attempt`)
	}
}

// sendLockedBody takes the ticket's sequence value before any read, so only the lock of the counter orders those values.
func (c *ticketClient) sendLockedBody() {
	c.current.incrementCounts[0]++
	c.sendStatements(0, `UPDATE counters SET value = value + 1 WHERE id = 0`, `INSERT INTO tickets VALUES ({token}, {series}, 0)`,
		`UPDATE tickets SET number = get_last_number({series}) + 1 WHERE token = {token}`)
}

func (c *ticketClient) sendBody() {
	if c.locksSeries {
		c.sendLockedBody()
		return
	}
	const returning = ` RETURNING concat_ws(' ', number, id, nonce)`
	c.sendLockingStatements()
	lastNumber := `get_last_number({series})`
	if c.random.IntN(3) > 0 {
		lastNumber = cmp.Or(c.sendStatements(0, c.chooseStatements(numberReads)...), lastNumber)
		c.sendLockingStatements()
	}
	c.current.returnedRow = c.sendStatements(0, `INSERT INTO tickets VALUES ({token}, {series}, `+lastNumber+` + 1)`+chooseOne(c.random, "", returning))
	c.sendLockingStatements()
}

func (c *ticketClient) runTransaction() {
	if c.connection == nil || c.connection.IsClosed() {
		if err := callWithTimeout(func(ctx context.Context) (err error) {
			c.connection, err = c.client.Connect(ctx, ticketDatabase)
			return err
		}); err != nil {
			c.checkError(err)
			return
		}
	}
	c.connection.SetDeadline(time.Now().Add(retryTimeout))
	c.current = &ticketTransaction{token: fmt.Sprint(c.random.Int64()), series: fmt.Sprint(c.random.IntN(c.seriesCount))}
	c.isPipeline, c.err = c.random.IntN(c.pipelineInterval) == 0, nil
	run := c.runBlock
	if c.isPipeline {
		run = c.runPipeline
	}
	if mayHaveCommitted := run(); mayHaveCommitted {
		c.current.isAcknowledged = c.err == nil
		c.transactions.Store(c.current.token, c.current)
		if c.current.isAcknowledged {
			c.lastAcknowledged.Store(c.current)
		}
	}
	c.logger.Info("transaction", "token", c.current.token, "statements", strings.Join(c.current.statements, "; "), "error", c.err)
	if errors.Is(c.err, os.ErrDeadlineExceeded) {
		c.reportViolation("transaction %s has not ended within %v", c.current.token, retryTimeout)
	}
	c.checkError(c.err)
}

func (c *ticketClient) runBlock() (mayHaveCommitted bool) {
	c.err = c.connection.Execute(chooseOne(c.random, "BEGIN", "BEGIN", "BEGIN", "SELECT value FROM counters WHERE id = 0; BEGIN"))
	hasBegun := c.err == nil
	c.sendBody()
	if hasBegun && c.err != nil && c.connection.Execute("SELECT 1") == nil {
		c.reportViolation("transaction %s has accepted a statement after the error %v", c.current.token, c.err)
	}
	if c.err == nil && c.random.IntN(10) > 0 {
		c.sendStatements(0, "COMMIT")
		return !client.HadNoEffect(c.err)
	}
	if c.connection.Execute("ROLLBACK") != nil {
		c.connection.Close()
	}
	return false
}

func (c *ticketClient) runPipeline() (mayHaveCommitted bool) {
	c.sendBody()
	var statements []client.Statement
	for _, text := range c.current.statements {
		statements = append(statements, client.Statement{Text: text})
	}
	_, c.err = c.connection.QueryPipeline(statements)
	return !client.HadNoEffect(c.err)
}

// checkTables returns only the errors of its queries.
func (w *ticketWorkload) checkTables(ctx context.Context) error {
	connection, err := w.client.Connect(ctx, ticketDatabase)
	if err != nil {
		return err
	}
	defer connection.Close()
	results, err := connection.QueryPipeline([]client.Statement{
		{Text: `SELECT token, concat_ws(' ', number, id, nonce), number, row_number() OVER (PARTITION BY series ORDER BY number) FROM tickets`},
		{Text: `SELECT value FROM counters ORDER BY id`},
		{Text: `SELECT token FROM children WHERE parent NOT IN (SELECT id FROM parents)`},
		{Text: `SELECT id FROM tickets GROUP BY id HAVING count(*) > 1`},
		{Text: `SELECT token FROM (SELECT token, id < lag(id) OVER (PARTITION BY series ORDER BY number) AS is_reordered FROM tickets) WHERE is_reordered`},
	})
	if err != nil {
		return err
	}
	tickets, counters, orphans, duplicateIDs := results[0], results[1], results[2], results[3]
	if len(tickets) == 0 || len(orphans)+len(duplicateIDs) > 0 {
		w.reportViolation("found %d tickets, the orphaned children %v and the duplicate sequence values %v", len(tickets), orphans, duplicateIDs)
	}
	for counterID, expected := range w.checkTickets(tickets) {
		if counters[counterID][0] != strconv.Itoa(expected) {
			w.reportViolation("counter %d is %s, expected %d", counterID, counters[counterID][0], expected)
		}
	}
	if reordered := results[4]; len(reordered) > 0 {
		w.reportViolation("the transactions %v have a lower sequence value than a ticket that they have read", reordered)
	}
	return nil
}

// checkTickets returns the increments of the transactions that have committed.
func (w *ticketWorkload) checkTickets(tickets client.Rows) (incrementCounts [counterCount]int) {
	for _, row := range tickets {
		token, storedRow, number, expectedNumber := row[0], row[1], row[2], row[3]
		loaded, mayHaveCommitted := w.transactions.LoadAndDelete(token)
		if !mayHaveCommitted {
			w.reportViolation("transaction %s has failed or rolled back, but its ticket exists", token)
		}
		transaction := loaded.(*ticketTransaction)
		if number != expectedNumber {
			w.reportViolation("transaction %s has number %s in series %s, expected %s", token, number, transaction.series, expectedNumber)
		} else if transaction.returnedRow != "" && transaction.returnedRow != storedRow {
			w.reportViolation("transaction %s has stored %q, but returned %q", token, storedRow, transaction.returnedRow)
		}
		for counterID, count := range transaction.incrementCounts {
			incrementCounts[counterID] += count
		}
	}
	for token, transaction := range w.transactions.Range {
		if transaction.(*ticketTransaction).isAcknowledged {
			w.reportViolation("transaction %s was acknowledged, but its ticket is missing", token)
		}
	}
	return incrementCounts
}
