package pgwire_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestLockingPortalSkipsRowsWrittenSinceItStarted(t *testing.T) {
	client, other := openItems(t)
	other.Run("INSERT INTO item VALUES (2), (3), (4)")
	fetch := messages{&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{}}
	client.exchange(makeQuery("BEGIN"), "C:BEGIN Z:T")
	client.exchange(slices.Concat(messages{&pgproto3.Parse{Query: "SELECT id FROM item ORDER BY id FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}}, fetch),
		"1 2 D:1 s Z:T")
	client.exchange(makeQuery("UPDATE item SET n = 1 WHERE id = 2"), "C:UPDATE_1 Z:T")
	client.exchange(fetch, "D:3 s Z:T")
}

func TestLiteralNowIsTheTransactionTimeOfParse(t *testing.T) {
	client, _ := openItems(t)
	parse := &pgproto3.Parse{Name: "s", Query: "SELECT 'now'::timestamptz = now() FROM pg_sleep(0.001)"}
	execute := messages{&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	client.exchange(messages{parse, &pgproto3.Flush{}}, "1")
	client.exchange(execute, "2 D:t C:SELECT_1 Z:I")
	client.exchange(execute, "2 D:f C:SELECT_1 Z:I")
	parse.Name = ""
	client.exchange(messages{parse, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}}, "1 2 D:t C:SELECT_1 Z:I")
}

func TestDescribedPortalFixesTheResultOfItsStatement(t *testing.T) {
	for _, name := range []string{"s", ""} {
		for label, separator := range map[string]messages{"flushed": {&pgproto3.Flush{}}, "pipelined": nil} {
			t.Run(label+"_"+name, func(t *testing.T) {
				client, other := openItems(t)
				bind := &pgproto3.Bind{PreparedStatement: name}
				describe := messages{&pgproto3.Parse{Name: name, Query: "SELECT * FROM item"}, bind, &pgproto3.Describe{ObjectType: 'P'}}
				client.exchange(slices.Concat(describe, separator, messages{&pgproto3.Execute{}}, syncRequest), "1 2 T D:1,0 C:SELECT_1 Z:I")
				other.Run("ALTER TABLE item DROP n, ADD label text")
				client.exchange(messages{bind, &pgproto3.Execute{}, &pgproto3.Sync{}}, "E:0A000 Z:I")
			})
		}
	}
}

func TestDescribedFetchFollowsItsCursor(t *testing.T) {
	client, _ := openItems(t)
	client.exchange(messages{&pgproto3.Parse{Name: "s", Query: "FETCH c"}, &pgproto3.Sync{}}, "1 Z:I")
	for _, value := range []string{"1", "1.5"} {
		client.exchange(makeQuery("BEGIN; DECLARE c CURSOR FOR SELECT "+value), "C:BEGIN C:DECLARE_CURSOR Z:T")
		client.exchange(messages{&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Flush{}, &pgproto3.Execute{}, &pgproto3.Sync{}},
			"2 T D:"+value+" C:FETCH_1 Z:T")
		client.exchange(makeQuery("COMMIT"), "C:COMMIT Z:I")
	}
}

func TestStatementsOfOneQueryShareTheirTimestamp(t *testing.T) {
	client, _ := openItems(t)
	const comparison = "SELECT created_at = statement_timestamp(), created_at = now() FROM event"
	client.exchange(makeQuery("BEGIN; CREATE TABLE event AS SELECT statement_timestamp() AS created_at FROM pg_sleep(0.001); COMMIT; "+comparison),
		"C:BEGIN C:SELECT_1 C:COMMIT T D:t,t C:SELECT_1 Z:I")
	client.exchange(makeQuery(comparison), "T D:f,f C:SELECT_1 Z:I")
}

func TestDescriptionWaitsForMigration(t *testing.T) {
	bind := &pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{[]byte("1234567.89")}}
	for name, test := range map[string]struct {
		describe messages
		expected string
	}{
		"statement": {messages{&pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}}, "1 t T Z:I"},
		"portal":    {messages{bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Sync{}}, "1 2 T Z:I"},
	} {
		t.Run(name, func(t *testing.T) {
			client, other := openItems(t)
			other.Run("CREATE TABLE payment (amount real)")
			other.Run("BEGIN; ALTER TABLE payment ALTER amount TYPE numeric, ADD fee int DEFAULT 7")
			var migration sync.WaitGroup
			defer migration.Wait()
			migration.Go(func() { other.Run("SELECT pg_sleep(0.2); COMMIT") })
			client.exchange(append(messages{&pgproto3.Parse{Name: "s", Query: "INSERT INTO payment VALUES ($1) RETURNING *"}}, test.describe...), test.expected)
			client.exchange(messages{bind, &pgproto3.Execute{}, &pgproto3.Sync{}}, "2 D:1234567.89,7 C:INSERT_0_1 Z:I")
		})
	}
}

func TestTextArgumentKeepsItsTypeAfterMigration(t *testing.T) {
	client, other := openItems(t)
	other.Run("CREATE TABLE event (state bool)")
	client.exchange(makeQuery("PREPARE s AS INSERT INTO event VALUES ($1)"), "C:PREPARE Z:I")
	other.Run("ALTER TABLE event ALTER state TYPE text")
	client.exchange(makeQuery("EXECUTE s('t')"), "C:INSERT_0_1 Z:I")
	client.exchange(messages{&pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{[]byte("t")}}, &pgproto3.Execute{}, &pgproto3.Sync{}}, "2 C:INSERT_0_1 Z:I")
	client.exchange(makeQuery("SELECT state FROM event"), "T D:true D:true C:SELECT_2 Z:I")
}

func TestQueryStartIsTheStatementTimestamp(t *testing.T) {
	client, _ := openItems(t)
	client.exchange(makeQuery("SELECT 1 FROM pg_sleep(0.001); SELECT query_start = statement_timestamp() FROM pg_stat_activity WHERE pid = pg_backend_pid()"),
		"T D:1 C:SELECT_1 T D:t C:SELECT_1 Z:I")
}

func TestDescribedPortalNeverReinterpretsBinaryArgument(t *testing.T) {
	client, other := openItems(t)
	client.exchange(makeQuery("ALTER TABLE item ALTER n TYPE int"), "C:ALTER_TABLE Z:I")
	execute := messages{
		&pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{0, 0, 0, 7}}},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Flush{}, &pgproto3.Execute{}, &pgproto3.Sync{},
	}
	client.exchange(append(messages{&pgproto3.Parse{Name: "s", Query: "UPDATE item SET n = $1 RETURNING n"}}, execute...), "1 2 T D:7 C:UPDATE_1 Z:I")
	other.Run("ALTER TABLE item ALTER n TYPE real")
	client.exchange(execute, "2 E:0A000 Z:I")
	client.exchange(execute, "2 E:0A000 Z:I")
}
