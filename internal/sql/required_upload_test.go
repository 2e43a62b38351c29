package sql_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// uploadWaitCounter counts the requests of type message.TypeAwaitBackup, and fails them while isUnavailable is set.
type uploadWaitCounter struct {
	kv.Sender
	count         atomic.Int64
	isUnavailable atomic.Bool
}

func (c *uploadWaitCounter) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == message.TypeAwaitBackup {
		c.count.Add(1)
		if c.isUnavailable.Load() {
			return (&message.Response{Status: message.StatusOverloaded}).Append(nil), nil
		}
	}
	return c.Sender.Send(ctx, clusterKey, request)
}

func TestOnlyReductionsOfAccessWaitForTheBackup(t *testing.T) {
	t.Parallel()
	storage := storagetest.NewCluster(t)
	counter := &uploadWaitCounter{Sender: storage}
	node := sqltest.StartNodeWithOptions(t, storage, sql.Options{Cluster: storage.NewClient(kvclient.Config{Sender: counter})}, pgwire.Options{})
	connection := sqltest.Connect(t, node.CreateDatabase("shop"))
	for _, step := range []struct {
		text         string
		expectedWait bool
	}{
		{"CREATE TABLE item (id int, note text); CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE VIEW items AS TABLE item", false},
		{"CREATE ROLE reader LOGIN PASSWORD 'first'; CREATE ROLE team", false},
		{"GRANT SELECT, INSERT, UPDATE (note) ON item TO reader; GRANT team TO reader; GRANT team TO shop; GRANT CREATE ON SCHEMA public TO team", false},
		{"ALTER TABLE item ADD price int", false},
		{"CREATE TABLE secret (id int); ALTER TABLE secret ENABLE ROW LEVEL SECURITY; REVOKE ALL ON secret FROM shop", false},
		{"BEGIN; REVOKE SELECT ON item FROM reader; ROLLBACK", false},
		{"INSERT INTO item VALUES (1)", false},
		{"ALTER ROLE reader PASSWORD 'second'", true},
		{"ALTER ROLE reader VALID UNTIL '2000-01-01'", true},
		{"ALTER ROLE reader SET default_transaction_read_only = on", true},
		{"ALTER ROLE CURRENT_USER SET search_path = public", true},
		{"ALTER ROLE shop IN DATABASE shop SET search_path = public", true},
		{"ALTER ROLE shop RESET ALL", true},
		{"ALTER DATABASE shop SET search_path = public", false},
		{"BEGIN; ALTER ROLE reader NOLOGIN; INSERT INTO item VALUES (2); COMMIT", true},
		{"DO 'BEGIN REVOKE INSERT ON item FROM reader; END'", true},
		{"REVOKE UPDATE (note) ON item FROM reader", true},
		{"REVOKE EXECUTE ON FUNCTION one FROM PUBLIC", true},
		{"REVOKE CONNECT ON DATABASE shop FROM PUBLIC", true},
		{"REVOKE USAGE ON SCHEMA public FROM PUBLIC", true},
		{"ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC", true},
		{"GRANT team TO reader WITH INHERIT FALSE", true},
		{"REVOKE team FROM reader", true},
		{"ALTER TABLE item ENABLE ROW LEVEL SECURITY", true},
		{"CREATE POLICY visible ON item USING (true)", false},
		{"ALTER POLICY visible ON item USING (id > 1)", true},
		{"CREATE POLICY cheap ON item AS RESTRICTIVE USING (price < 9)", true},
		{"DROP POLICY visible ON item", true},
		{"ALTER TABLE item FORCE ROW LEVEL SECURITY", true},
		{"CREATE OR REPLACE VIEW items AS SELECT id, note FROM item WHERE id > 1", false},
		{"ALTER VIEW items SET (security_invoker = true)", true},
		{"DROP VIEW items", false},
		{"ALTER FUNCTION one SECURITY DEFINER", false},
		{"ALTER FUNCTION one SECURITY INVOKER", false},
		{"CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 2'", false},
		{"ALTER TABLE secret OWNER TO team", true},
		{"ALTER ROLE reader RENAME TO former", true},
		{"REVOKE ALL ON item FROM former", true},
		{"DROP ROLE former", true},
	} {
		connection.Run(step.text)
		assert.Equal(t, step.expectedWait, counter.count.Swap(0) > 0, step.text)
		if step.expectedWait {
			failure := connection.TryRun(step.text)
			assert.Equal(t, failure == "", counter.count.Swap(0) > 0, "repetition of %s: %s", step.text, failure)
		}
	}
	counter.isUnavailable.Store(true)
	assert.Equal(t, "40003", connection.TryRun("ALTER ROLE team PASSWORD 'unconfirmed'"))
}
