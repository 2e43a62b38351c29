package pgwire_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

var (
	syncRequest  = messages{&pgproto3.Sync{}}
	flushRequest = messages{&pgproto3.Flush{}}
)

func makeStatement(text string) messages {
	return messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}}
}

// openItems returns two connections to a database whose table item has the ID 1.
func openItems(t *testing.T) (*rawClient, *sqltest.Connection) {
	url := sqltest.StartNode(t).CreateDatabase("shop")
	other := sqltest.Connect(t, url)
	other.Run("CREATE TABLE item (id int PRIMARY KEY, n bigint DEFAULT 0); INSERT INTO item VALUES (1); CREATE SEQUENCE number")
	return connectRaw(t, url), other
}

func TestViolationPrecedesEveryLaterError(t *testing.T) {
	client, other := openItems(t)
	client.exchange(makeQuery("BEGIN; SET statement_timeout = '1s'; COMMIT"), "C:BEGIN C:SET C:COMMIT Z:I")
	for _, suffix := range []messages{
		makeStatement("INSERT INTO item VALUES (3, setval('number', 100))"),
		makeStatement("INSERT INTO item SELECT 3, count(*) FROM generate_series(1, 1e12::bigint)"),
		{&pgproto3.Execute{Portal: "missing"}},
		makeStatement("SAVEPOINT s"),
	} {
		client.exchange(slices.Concat(makeStatement("INSERT INTO item VALUES (2)"), makeStatement("INSERT INTO item VALUES (1)"), suffix, syncRequest),
			"1 2 C:INSERT_0_1 1 2 E:23505 Z:I")
	}
	require.Equal(t, "1", other.Run("SELECT nextval('number')"))
	client.exchange(slices.Concat(makeStatement("INSERT INTO item VALUES (2)"), messages{&pgproto3.Execute{Portal: "missing"}}, syncRequest),
		"1 2 C:INSERT_0_1 E:34000 Z:I")
}

func TestSkippedMessagesHaveNoEffect(t *testing.T) {
	client, _ := openItems(t)
	client.exchange(makeQuery("DECLARE held CURSOR WITH HOLD FOR SELECT 8"), "C:DECLARE_CURSOR Z:I")
	client.exchange(messages{&pgproto3.Parse{Name: "kept", Query: "SELECT 7"}, &pgproto3.Sync{}}, "1 Z:I")
	client.exchange(slices.Concat(makeStatement("INSERT INTO item VALUES (1)"), messages{
		&pgproto3.Close{ObjectType: 'S', Name: "kept"}, &pgproto3.Parse{Name: "kept", Query: "SELECT 0"}, &pgproto3.Parse{Query: "SELECT 0"},
		&pgproto3.Close{ObjectType: 'P', Name: "held"},
	}, syncRequest), "1 2 E:23505 Z:I")
	client.exchange(messages{&pgproto3.Bind{PreparedStatement: "kept"}, &pgproto3.Execute{}, &pgproto3.Sync{}}, "2 D:7 C:SELECT_1 Z:I")
	client.exchange(messages{&pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}}, "2 E:23505 Z:I")
	client.exchange(makeQuery("FETCH held"), "T D:8 C:FETCH_1 Z:I")
}

func TestPortalSeesItsTransactionAsOfBind(t *testing.T) {
	client, _ := openItems(t)
	client.exchange(makeQuery("BEGIN; INSERT INTO item VALUES (2)"), "C:BEGIN C:INSERT_0_1 Z:T")
	client.exchange(messages{
		&pgproto3.Parse{Query: "SELECT id FROM item ORDER BY id"}, &pgproto3.Bind{DestinationPortal: "read"},
		&pgproto3.Parse{Query: "WITH d AS (DELETE FROM item RETURNING id) SELECT * FROM d"}, &pgproto3.Bind{DestinationPortal: "write"}, &pgproto3.Sync{},
	}, "1 2 1 2 Z:T")
	client.exchange(makeQuery("DELETE FROM item; INSERT INTO item VALUES (3)"), "C:DELETE_2 C:INSERT_0_1 Z:T")
	client.exchange(messages{&pgproto3.Execute{Portal: "write"}, &pgproto3.Execute{Portal: "read"}, &pgproto3.Sync{}},
		"D:3 C:SELECT_1 D:1 D:2 C:SELECT_2 Z:T")
}

func TestTimeoutsEndTheWaitOfAnInsert(t *testing.T) {
	client, holder := openItems(t)
	holder.Run("BEGIN")
	holder.Run("INSERT INTO item VALUES (2)")
	insert := makeStatement("INSERT INTO item VALUES (2)")
	client.exchange(makeQuery("SET lock_timeout = 50"), "C:SET Z:I")
	client.exchange(messages{insert[0], &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Flush{}}, "1 t n")
	client.exchange(slices.Concat(insert[1:], syncRequest), "2 E:55P03 Z:I")
	client.exchange(makeQuery("RESET lock_timeout; SET statement_timeout = '1s'"), "C:RESET C:SET Z:I")
	client.exchange(slices.Concat(insert, flushRequest, syncRequest), "1 2 E:57014 Z:I")
	client.exchange(slices.Concat(insert, flushRequest), "1 2 E:57014")
	client.exchange(syncRequest, "Z:I")
	client.exchange(slices.Concat(insert, messages{&pgproto3.Bind{}}, syncRequest), "1 2 E:57014 Z:I")
}

func TestDescribedProcedureCanCommit(t *testing.T) {
	client, other := openItems(t)
	other.Run("CREATE PROCEDURE add() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO item VALUES (2); COMMIT; END $$")
	call := makeStatement("CALL add()")
	client.exchange(makeQuery("SET idle_in_transaction_session_timeout = 200"), "C:SET Z:I")
	client.exchange(messages{call[0], &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Flush{}}, "1 t n")
	time.Sleep(400 * time.Millisecond)
	client.exchange(slices.Concat(call[1:], flushRequest, syncRequest), "2 C:CALL Z:I")
}

func TestDiscardAllCommitsBeforeSync(t *testing.T) {
	client, _ := openItems(t)
	discard, failure := makeStatement("DISCARD ALL"), makeStatement("INSERT INTO item VALUES (1)")
	for expected, prefix := range map[string]messages{"": nil, "1 2 C:DISCARD_ALL ": discard, "1 2 I ": makeStatement("")} {
		client.exchange(makeQuery("SET app.user_id = 7; CREATE TEMP TABLE draft ()"), "C:SET C:CREATE_TABLE Z:I")
		client.exchange(slices.Concat(prefix, discard, makeStatement("INSERT INTO item VALUES (2)"), failure, syncRequest),
			expected+"1 2 C:DISCARD_ALL 1 2 C:INSERT_0_1 1 2 E:23505 Z:I")
		client.exchange(makeQuery("SHOW app.user_id; TABLE draft"), "T D: C:SHOW E:42P01 Z:I")
	}
	client.exchange(slices.Concat(makeStatement("INSERT INTO item VALUES (2)"), discard, syncRequest), "1 2 C:INSERT_0_1 1 2 E:25001 Z:I")
	client.exchange(makeQuery("SELECT count(*) FROM item"), "T D:1 C:SELECT_1 Z:I")
}

func TestPipelineOfCallsCanCommit(t *testing.T) {
	client, other := openItems(t)
	other.Run(`CREATE PROCEDURE add(id int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO item VALUES (id); COMMIT; INSERT INTO item VALUES (id + 1); END'`)
	first, second, insert := makeStatement("CALL add(10)"), makeStatement("CALL add(20)"), makeStatement("INSERT INTO item VALUES (2)")
	openCursor := messages{&pgproto3.Parse{Query: "SELECT id FROM item"}, &pgproto3.Bind{DestinationPortal: "read"}}
	for _, testCase := range []struct {
		requests                     messages
		expectedReplies, expectedIDs string
	}{
		{slices.Concat(first, second), "1 2 C:CALL 1 2 C:CALL", "{1,10,11,20,21}"},
		{slices.Concat(first, flushRequest, second, first), "1 2 C:CALL 1 2 C:CALL 1 2 E:23505", "{1,10,11,20}"},
		{slices.Concat(first, makeStatement("DO 'BEGIN ROLLBACK; END'"), second), "1 2 C:CALL 1 2 C:DO 1 2 C:CALL", "{1,10,20,21}"},
		// A routine ends no transaction that has another kind of statement.
		{slices.Concat(insert, second), "1 2 C:INSERT_0_1 1 2 E:2D000", "{1}"},
		{slices.Concat(first, insert, second), "1 2 C:CALL 1 2 C:INSERT_0_1 1 2 E:2D000", "{1,10}"},
		{slices.Concat(first, openCursor, second), "1 2 C:CALL 1 2 1 2 E:2D000", "{1,10}"},
	} {
		client.exchange(slices.Concat(testCase.requests, syncRequest), testCase.expectedReplies+" Z:I")
		require.Equal(t, testCase.expectedIDs, other.Run("SELECT array_agg(id ORDER BY id) FROM item"))
		other.Run("DELETE FROM item WHERE id > 1")
	}
}

func TestRowLimitWritesEveryRow(t *testing.T) {
	client, other := openItems(t)
	insert := makeStatement("INSERT INTO item SELECT generate_series(2, 4) RETURNING id")
	client.exchange(messages{insert[0], insert[1], &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{}}, "1 2 D:2 s Z:I")
	require.Equal(t, "4", other.Run("SELECT count(*) FROM item"))
}

func TestUnreadResultEndsWithoutAnotherMessage(t *testing.T) {
	client, other := openItems(t)
	client.exchange(makeQuery("SET idle_in_transaction_session_timeout = 100; SELECT pg_advisory_lock(1)"), "C:SET T D: C:SELECT_1 Z:I")
	client.exchange(makeQuery("UPDATE item SET n = 1 RETURNING repeat('x', 60000000)"), "")
	other.Run("SET lock_timeout = '1 min'; SELECT pg_advisory_lock(1)")
	received, err := io.ReadAll(client.socket)
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(string(received), "xxxx"), "an error follows an incomplete row")
}

func TestFlushedTransactionLocksAsABlockDoes(t *testing.T) {
	const insert = "INSERT INTO item SELECT nextval('number') + 1, count(*) FROM item RETURNING id"
	for name, testCase := range map[string]struct {
		requests messages
		expected string
	}{
		"the first statement is flushed": {makeStatement(insert), "1 2 D:2 C:INSERT_0_1"},
		"a later statement is flushed":   {slices.Concat(makeStatement(insert), makeStatement("SELECT 1")), "1 2 D:2 C:INSERT_0_1 1 2 D:1 C:SELECT_1"},
		"a lock and a setval precede the Flush": {
			slices.Concat(makeStatement("SELECT pg_try_advisory_lock(1), setval('number', 1, false)"), makeStatement(insert)),
			"1 2 D:t,1 C:SELECT_1 1 2 D:2 C:INSERT_0_1",
		},
		"a long pipeline is not flushed": {
			slices.Concat(makeStatement(insert), slices.Repeat(makeStatement(""), 5000)), "1 2 D:2 C:INSERT_0_1" + strings.Repeat(" 1 2 I", 5000),
		},
	} {
		client, other := openItems(t)
		for _, request := range slices.Concat(testCase.requests, flushRequest) {
			client.frontend.Send(request)
		}
		require.NoError(t, client.frontend.Flush())
		for _, expected := range strings.Fields(testCase.expected) {
			client.exchange(nil, expected)
		}
		other.Run("SET lock_timeout = 20")
		require.Equal(t, "55P03", other.TryRun("INSERT INTO item VALUES (9)"), name)
		client.exchange(syncRequest, "Z:I")
		require.Equal(t, "2", other.Run("SELECT count(*) FROM item"), name)
	}
}

func TestFlushedTransactionIsReplayed(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("shop")
	client, other := connectRaw(t, url), sqltest.Connect(t, url)
	other.Run("CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0)")
	for _, prefix := range []string{"", "1 2 C:SET 1 2 D:1 C:SELECT_1 "} {
		requests := slices.Concat(makeStatement("UPDATE item SET n = n * 2 + 1"), flushRequest)
		if prefix != "" {
			requests = slices.Concat(makeStatement("SET app.name = 'a'"), makeStatement("SELECT 1"), requests)
		}
		client.exchange(requests, prefix+"1 2 C:UPDATE_1")
		node.Cluster.Restart()
		other.Run("UPDATE item SET n = 10")
		client.exchange(syncRequest, "Z:I")
		require.Equal(t, "21", other.Run("SELECT n FROM item"))
	}
	client.exchange(makeQuery("SHOW app.name"), "T D:a C:SHOW Z:I")
}

func TestBlockThatBeginsAfterAQueryLocks(t *testing.T) {
	client, other := openItems(t)
	client.exchange(makeQuery("INSERT INTO item SELECT 2, count(*) FROM item; BEGIN"), "C:INSERT_0_1 C:BEGIN Z:T")
	other.Run("SET lock_timeout = 20")
	require.Equal(t, "55P03", other.TryRun("INSERT INTO item VALUES (9)"))
	client.exchange(makeQuery("COMMIT"), "C:COMMIT Z:I")
}

func TestPortalEndsWithItsSavepointOrTransaction(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("shop")
	client, other := connectRaw(t, url), sqltest.Connect(t, url)
	other.Run("CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0)")
	bind := func(name string) messages {
		return messages{&pgproto3.Bind{PreparedStatement: "s", DestinationPortal: name}}
	}
	fetch := func(name string) messages {
		return messages{&pgproto3.Execute{Portal: name, MaxRows: 1}, &pgproto3.Sync{}}
	}
	client.exchange(messages{&pgproto3.Parse{Name: "s", Query: "VALUES (1), (2)"}, &pgproto3.Sync{}}, "1 Z:I")
	client.exchange(slices.Concat(bind("p"), syncRequest, fetch("p")), "2 Z:I E:34000 Z:I")

	client.exchange(makeQuery("BEGIN; UPDATE item SET n = n * 2; SAVEPOINT a; ROLLBACK TO a"), "C:BEGIN C:UPDATE_1 C:SAVEPOINT C:ROLLBACK Z:T")
	client.exchange(slices.Concat(bind("outer"), fetch("outer")), "2 D:1 s Z:T")
	client.exchange(makeQuery("SAVEPOINT b"), "C:SAVEPOINT Z:T")
	client.exchange(slices.Concat(bind("inner"), fetch("inner")), "2 D:1 s Z:T")
	// The block loses its locks, and is replayed.
	node.Cluster.Restart()
	other.Run("UPDATE item SET n = 10")
	client.exchange(makeQuery("SELECT n FROM item"), "T D:20 C:SELECT_1 Z:T")
	client.exchange(makeQuery("ROLLBACK TO b"), "C:ROLLBACK Z:T")
	client.exchange(slices.Concat(fetch("outer"), fetch("inner")), "D:2 s Z:T E:34000 Z:E")
}

func TestFlushRepeatsNoReadOfASequence(t *testing.T) {
	client, other := openItems(t)
	other.Run("SELECT setval('number', 100)")
	client.exchange(slices.Concat(makeStatement("SELECT last_value FROM number"), makeStatement("SELECT nextval('number')"), flushRequest),
		"1 2 D:100 C:SELECT_1 1 2 D:101 C:SELECT_1")
	client.exchange(syncRequest, "Z:I")
	client.exchange(makeQuery("SELECT setval('number', last_value + 10) FROM number; BEGIN"), "T D:111 C:SELECT_1 C:BEGIN Z:T")
}

func TestStalledCopyCountsAsIdle(t *testing.T) {
	t.Parallel()
	client, other := openItems(t)
	client.exchange(makeQuery("BEGIN; CREATE TEMP TABLE staging (id int); INSERT INTO item SELECT 2, count(*) FROM item"), "C:BEGIN C:CREATE_TABLE C:INSERT_0_1 Z:T")
	client.exchange(makeQuery("COPY staging FROM STDIN"), "G")
	other.Run("SET statement_timeout = '25s'")
	require.Equal(t, "55P03", other.TryRun("INSERT INTO item VALUES (9)"))
	client.exchange(messages{&pgproto3.CopyDone{}}, "C:COPY_0 Z:T")
}

func TestQueryThatReadsLocksBeforeItsCopy(t *testing.T) {
	const statements = "INSERT INTO item SELECT 2, count(*) FROM item; COPY item (id) FROM STDIN"
	for _, testCase := range []struct{ query, beforeInput, afterInput string }{
		{statements, "C:INSERT_0_1 G", "C:COPY_0 Z:I"},
		{"BEGIN; " + statements + "; COMMIT", "C:BEGIN C:INSERT_0_1 G", "C:COPY_0 C:COMMIT Z:I"},
	} {
		client, other := openItems(t)
		client.exchange(makeQuery(testCase.query), testCase.beforeInput)
		other.Run("SET lock_timeout = 20")
		require.Equal(t, "55P03", other.TryRun("INSERT INTO item VALUES (9)"), testCase.query)
		client.exchange(messages{&pgproto3.CopyDone{}}, testCase.afterInput)
	}
}

func TestQueryThatWritesLocksBeforeItStreams(t *testing.T) {
	client, other := openItems(t)
	client.exchange(makeQuery("INSERT INTO item SELECT 2, count(*) FROM item; SELECT repeat('x', 1000) FROM generate_series(1, 1e9::int)"), "C:INSERT_0_1 T")
	other.Run("SET lock_timeout = 20")
	require.Equal(t, "55P03", other.TryRun("INSERT INTO item VALUES (9)"))
}
