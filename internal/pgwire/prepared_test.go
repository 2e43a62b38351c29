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

func TestTypeInferredDuringMigrationDoesNotRoundArgument(t *testing.T) {
	const read, write = "SELECT id FROM payment WHERE amount = $1", "DELETE FROM payment WHERE amount = $1"
	makeExecution := func(format int16, argument string) messages {
		bind := &pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{format}, Parameters: [][]byte{[]byte(argument)}}
		return messages{bind, &pgproto3.Execute{}, &pgproto3.Sync{}}
	}
	describe := messages{&pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}}
	executeText, executeBinary := makeExecution(0, "1234567.89"), makeExecution(1, "\x49\x96\xb4\x3f")
	for name, test := range map[string]struct {
		query          string
		during         messages
		expectedDuring string
		after          messages
		expectedAfter  string
	}{
		"described read":    {read, describe, "1 t T Z:I", executeText, "2 D:1 C:SELECT_1 Z:I"},
		"binary argument":   {read, describe, "1 t T Z:I", executeBinary, "E:0A000 Z:I"},
		"executed read":     {read, executeText, "1 2 C:SELECT_0 Z:I", executeText, "2 D:1 C:SELECT_1 Z:I"},
		"write of no row":   {write, executeText, "1 2 C:DELETE_0 Z:I", executeText, "2 C:DELETE_1 Z:I"},
		"subquery of write": {"UPDATE item SET n = coalesce((" + read + "), 0) RETURNING n", executeText, "1 2 D:0 C:UPDATE_1 Z:I", executeText, "2 D:1 C:UPDATE_1 Z:I"},
	} {
		t.Run(name, func(t *testing.T) {
			client, other := openItems(t)
			other.Run("CREATE TABLE payment (id int, amount real)")
			other.Run("BEGIN; ALTER TABLE payment ALTER amount TYPE numeric")
			client.exchange(append(messages{&pgproto3.Parse{Name: "s", Query: test.query}}, test.during...), test.expectedDuring)
			other.Run("INSERT INTO payment VALUES (1, 1234567.89); COMMIT")
			client.exchange(makeQuery("SELECT id FROM payment"), "T D:1 C:SELECT_1 Z:I")
			client.exchange(test.after, test.expectedAfter)
		})
	}
}

func TestNarrowIntegerDescribedDuringMigrationIsStale(t *testing.T) {
	describe := messages{&pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}}
	prepare := append(messages{&pgproto3.Parse{Name: "s", Query: "SELECT id FROM payment WHERE amount = $1"}}, describe...)
	makeExecution := func(argumentSize int) messages {
		argument := append(make([]byte, argumentSize-1), 7)
		bind := &pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{argument}}
		return messages{bind, &pgproto3.Execute{}, &pgproto3.Sync{}}
	}
	const stale, found = "E:0A000 Z:I", "2 D:1 C:SELECT_1 Z:I"
	for name, test := range map[string]struct {
		oldType, newType, outcome string
		isDescribedBefore         bool
		after                     messages
		expected                  string
	}{
		"widened":            {"int", "bigint", "COMMIT", false, makeExecution(4), stale},
		"described again":    {"int", "bigint", "COMMIT", false, describe, stale},
		"narrowed":           {"bigint", "int", "COMMIT", false, makeExecution(8), found},
		"rolled back":        {"int", "bigint", "ROLLBACK", false, makeExecution(4), found},
		"before a migration": {"int", "bigint", "COMMIT", true, makeExecution(4), found},
	} {
		t.Run(name, func(t *testing.T) {
			client, other := openItems(t)
			other.Run("CREATE TABLE payment (id int, amount " + test.oldType + "); INSERT INTO payment VALUES (1, 7)")
			if test.isDescribedBefore {
				client.exchange(prepare, "1 t T Z:I")
			}
			other.Run("BEGIN; ALTER TABLE payment ALTER amount TYPE " + test.newType)
			if !test.isDescribedBefore {
				client.exchange(prepare, "1 t T Z:I")
			}
			other.Run(test.outcome)
			client.exchange(test.after, test.expected)
		})
	}
}

func TestReadDescribedBeforeMigrationKeepsItsType(t *testing.T) {
	client, other := openItems(t)
	other.Run("CREATE TABLE event (day date); INSERT INTO event VALUES ('2024-01-01')")
	client.exchange(makeQuery("PREPARE s AS SELECT count(*) FROM event WHERE day = $1"), "C:PREPARE Z:I")
	other.Run("ALTER TABLE event ALTER day TYPE timestamp")
	client.exchange(makeQuery("EXECUTE s('2024-01-01 10:00')"), "T D:1 C:SELECT_1 Z:I")
}

func TestExecutedStatementDoesNotChangeItsTypes(t *testing.T) {
	for name, expected := range map[string]string{"s": "2 D:1 C:SELECT_1 Z:I", "": "E:0A000 Z:I"} {
		client, other := openItems(t)
		other.Run("CREATE TABLE event (day date); INSERT INTO event VALUES ('2024-01-01')")
		execute := messages{&pgproto3.Bind{PreparedStatement: name, Parameters: [][]byte{[]byte("2024-01-01 10:00")}}, &pgproto3.Execute{}, &pgproto3.Sync{}}
		other.Run("BEGIN; ALTER TABLE item ALTER n TYPE float8")
		client.exchange(append(messages{&pgproto3.Parse{Name: name, Query: "SELECT count(*) FROM event WHERE day = $1"}}, execute...), "1 2 D:1 C:SELECT_1 Z:I")
		other.Run("ALTER TABLE event ALTER day TYPE timestamp; COMMIT")
		client.exchange(execute, expected)
	}
}

func TestPipelineNeverReinterpretsBinaryArgument(t *testing.T) {
	client, other := openItems(t)
	execute := messages{
		&pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{0, 0, 0, 0, 0, 0, 0, 7}}}, &pgproto3.Execute{}, &pgproto3.Sync{},
	}
	client.exchange(append(messages{&pgproto3.Parse{Name: "s", Query: "UPDATE item SET n = $1"}}, execute...), "1 2 C:UPDATE_1 Z:I")
	other.Run("ALTER TABLE item ALTER n TYPE float8")
	client.exchange(append(messages{&pgproto3.Parse{Query: "UPDATE item SET n = 7"}, &pgproto3.Bind{}, &pgproto3.Execute{}}, execute...), "1 2 C:UPDATE_1 2 C:UPDATE_1 Z:I")
	client.exchange(makeQuery("SELECT n FROM item"), "T D:7 C:SELECT_1 Z:I")
}

func TestStatementOfReadOnlyBlockKeepsItsTypes(t *testing.T) {
	const migration = "ALTER TABLE event ALTER day TYPE timestamp"
	for _, test := range []struct{ beforeParse, afterBlock, expectedCount string }{
		{"SELECT 1", migration, "1"},
		// PostgreSQL's Parse sees the new type in these.
		{"BEGIN; " + migration, "COMMIT", "0"},
		{migration, "SELECT 1", "0"},
	} {
		client, other := openItems(t)
		other.Run("CREATE TABLE event (day date); INSERT INTO event VALUES ('2024-01-01')")
		makeExecution := func(argument string) messages {
			return messages{&pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{[]byte(argument)}}, &pgproto3.Execute{}, &pgproto3.Sync{}}
		}
		client.exchange(makeQuery("BEGIN READ ONLY; SELECT count(*) FROM item WHERE n = -1"), "C:BEGIN T D:0 C:SELECT_1 Z:T")
		other.Run(test.beforeParse)
		client.exchange(append(messages{&pgproto3.Parse{Name: "s", Query: "SELECT count(*) FROM event WHERE day = $1"}}, makeExecution("2024-01-01")...),
			"1 2 D:1 C:SELECT_1 Z:T")
		client.exchange(makeQuery("COMMIT"), "C:COMMIT Z:I")
		other.Run(test.afterBlock)
		client.exchange(makeExecution("2024-01-01 10:00"), "2 D:"+test.expectedCount+" C:SELECT_1 Z:I")
	}
}
