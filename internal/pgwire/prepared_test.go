package pgwire_test

import (
	"slices"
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
