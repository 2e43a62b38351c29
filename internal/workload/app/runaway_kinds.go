package app

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	// stalledLoopFactor multiplies the loops of kinds whose connections stop and hold their resources.
	stalledLoopFactor = 25
	// leakedConnectionCount is what one loop of a connection storm opens before it closes them all.
	leakedConnectionCount = 600
	// storageLimit is a budget that a write flood fills within a second.
	storageLimit = 4 << 20
)

// RunawayKind is one way in which a buggy app consumes shared resources.
type RunawayKind struct {
	Name string
	// ExtraLoopFactor adds that multiple of the configured number of loops.
	ExtraLoopFactor int
	// IsEndless is set if an iteration may run until it is canceled.
	IsEndless bool
	// RetriesAtOnce is set if the app does not pause after an error.
	RetriesAtOnce bool
	// StorageLimit, if positive, replaces the database's storage budget, in bytes.
	StorageLimit int64
	// Run is one iteration of a loop.
	Run func(*Runaway, RunawayLoop) error
}

// RunawayLoop is what one loop of a buggy app works with.
type RunawayLoop struct {
	// Context ends with the loop.
	Context    context.Context
	Connection *client.Connection
	Random     *rand.Rand
	// Connect opens a further connection.
	Connect func() (*client.Connection, error)
}

// RunawayKinds lists every kind. Those whose statements and compactions outlast their phase come last.
var RunawayKinds = []RunawayKind{
	{Name: "queries", Run: (*Runaway).runAnyQuery},
	{Name: "scan", Run: (*Runaway).runScan},
	{Name: "cross-join", IsEndless: true, Run: makeEndlessRun("SELECT count(*) FROM events a, events b, generate_series(1, 1000000000) n WHERE a.amount + b.amount > n")},
	{Name: "recursive-cte", IsEndless: true, Run: makeEndlessRun("WITH RECURSIVE t(n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM t) SELECT count(*) FROM t")},
	{Name: "plpgsql-loop", IsEndless: true, Run: makeEndlessRun("DO $$ DECLARE n bigint := 0; BEGIN LOOP n := n + 1; END LOOP; END $$")},
	{Name: "huge-sort", IsEndless: true, Run: makeEndlessRun("SELECT md5(n::text) FROM generate_series(1, 10000000000) n ORDER BY 1 OFFSET 9999999999")},
	{Name: "huge-string", IsEndless: true, Run: makeEndlessRun("DO $$ DECLARE s text := 'x'; BEGIN LOOP s := upper(s || s); END LOOP; END $$")},
	{Name: "regex", IsEndless: true, Run: (*Runaway).runRegularExpression},
	{Name: "long-calls", IsEndless: true, Run: makeEndlessRun("SELECT count(gcd(repeat('9', 131000)::numeric + n, 7::numeric ^ 150000)) FROM generate_series(1, 1000000) n")},
	{Name: "huge-output", IsEndless: true, Run: makeEndlessRun("SELECT " + strings.Repeat("ROW(", 40) + `'"'::text` + strings.Repeat(")", 40))},
	{Name: "huge-parse", IsEndless: true, Run: makeEndlessRun("DO $$ BEGIN LOOP EXECUTE 'SELECT ARRAY[' || repeat('1, ', 50000) || random() || ']'; END LOOP; END $$")},
	{Name: "huge-plan", IsEndless: true, Run: makeEndlessRun("SELECT " + strings.Repeat("(", 40) + "1" + strings.Repeat(" BETWEEN SYMMETRIC 1 AND 2)::int", 40))},
	{Name: "deep-recursion", IsEndless: true, Run: makeEndlessRun(
		"CREATE FUNCTION pg_temp.f(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN pg_temp.f(n)" + strings.Repeat(" + n", 2000) + "; END'; SELECT pg_temp.f(1)")},
	{Name: "connection-storm", IsEndless: true, Run: (*Runaway).leakConnections},
	{Name: "prepared-statements", Run: (*Runaway).leakPreparedStatement},
	{Name: "unread-results", ExtraLoopFactor: stalledLoopFactor - 1, IsEndless: true, Run: (*Runaway).leaveResultUnread},
	{Name: "abandoned-transaction", ExtraLoopFactor: stalledLoopFactor - 1, IsEndless: true, Run: (*Runaway).abandonTransaction},
	{Name: "retry-loop", ExtraLoopFactor: stalledLoopFactor - 1, RetriesAtOnce: true, Run: (*Runaway).runScan},
	{Name: "full-storage", StorageLimit: storageLimit, Run: makeInsertLoop(floodRowCount)},
	{Name: "ddl-flood", Run: (*Runaway).createTable},
	{Name: "write-flood", Run: makeInsertLoop(floodRowCount)},
	{Name: "bulk-load", Run: makeInsertLoop(bulkLoadRowCount)},
}

// FindRunawayKinds returns the kinds with the given names. The name "all" stands for every kind.
func FindRunawayKinds(names []string) (kinds []RunawayKind, err error) {
	var knownNames []string
	for _, kind := range RunawayKinds {
		knownNames = append(knownNames, kind.Name)
	}
	for _, name := range names {
		switch index := slices.Index(knownNames, name); {
		case name == "all":
			kinds = append(kinds, RunawayKinds...)
		case index < 0:
			return nil, fmt.Errorf("unknown runaway kind %q, expected \"all\" or one of %q", name, knownNames)
		default:
			kinds = append(kinds, RunawayKinds[index])
		}
	}
	return kinds, nil
}

// makeEndlessRun returns the iteration of a statement that can only end with an error.
func makeEndlessRun(statement string) func(*Runaway, RunawayLoop) error {
	return func(_ *Runaway, loop RunawayLoop) error {
		if err := loop.Connection.Execute(statement); err != nil {
			return err
		}
		return newWrongAnswer("%s succeeded, expected an error", statement)
	}
}

func (r *Runaway) runAnyQuery(loop RunawayLoop) error {
	return r.queries[loop.Random.IntN(len(r.queries))].run(loop.Connection)
}

func (r *Runaway) runScan(loop RunawayLoop) error { return r.queries[0].run(loop.Connection) }

func (*Runaway) runRegularExpression(loop RunawayLoop) error {
	return expectRows(loop.Connection, client.Rows{{"f"}}, "SELECT repeat('ab', 500000) ~ $1", "(a|b|ab){1,200}(a*b*)*[^ab]")
}

// A commit of floodRowCount rows is one log entry, and one of bulkLoadRowCount rows is staged in chunks.
const floodRowCount, bulkLoadRowCount = 500, 100_000

func makeInsertLoop(rowCount int) func(*Runaway, RunawayLoop) error {
	statement := fmt.Sprintf("INSERT INTO logs (payload) SELECT repeat(md5(n || $1), 8) FROM generate_series(1, %d) n", rowCount)
	return func(_ *Runaway, loop RunawayLoop) error {
		_, err := loop.Connection.Query(statement, strconv.Itoa(loop.Random.Int()))
		return err
	}
}

func (*Runaway) createTable(loop RunawayLoop) error {
	return loop.Connection.Execute(fmt.Sprintf("CREATE TABLE table_%d (id serial PRIMARY KEY, name text UNIQUE, body jsonb)", loop.Random.Int()))
}

func (*Runaway) leakConnections(loop RunawayLoop) error {
	for range leakedConnectionCount {
		connection, err := loop.Connect()
		if err != nil {
			return err
		}
		defer connection.Close()
	}
	return nil
}

func (*Runaway) leakPreparedStatement(loop RunawayLoop) error {
	return loop.Connection.Prepare(fmt.Sprintf("SELECT a.payload, b.amount + %d FROM events a JOIN events b ON b.id = a.amount WHERE a.id = $1", loop.Random.Int()))
}

func (*Runaway) leaveResultUnread(loop RunawayLoop) error {
	if err := loop.Connection.SendWithoutReading("SELECT * FROM events a, events b"); err != nil {
		return err
	}
	<-loop.Context.Done()
	return loop.Context.Err()
}

// abandonTransaction leaves about 250 kB of writes uncommitted, and a lock that other loops may wait for.
func (*Runaway) abandonTransaction(loop RunawayLoop) error {
	err := loop.Connection.Execute(fmt.Sprintf(`BEGIN; INSERT INTO logs (payload) SELECT repeat('x', 2500) FROM generate_series(1, 100);
UPDATE events SET payload = '' WHERE id = %d`, loop.Random.IntN(stalledLoopFactor)))
	if err != nil {
		loop.Connection.Close()
		return err
	}
	<-loop.Context.Done()
	return loop.Context.Err()
}
