package sql_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const noteSchema = `CREATE TABLE post (id bigint PRIMARY KEY); INSERT INTO post VALUES (1), (2), (3);
	CREATE TABLE note (id serial PRIMARY KEY, post_id bigint REFERENCES post, slug text UNIQUE, token uuid DEFAULT gen_random_uuid()); CREATE INDEX ON note (post_id)`

func TestReinsertedKeyDoesNotWidenAnEscalatedLock(t *testing.T) {
	// The index of account lies between those of job and item. The row locks of item exceed the size that escalates them.
	const schema = `CREATE TABLE job (id serial PRIMARY KEY, name text UNIQUE); INSERT INTO job (name) VALUES ('daily');
		CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100);
		CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 20000)`
	forEachLayout(t, schema, func(t *testing.T, block, other *sqltest.Connection) {
		for _, statement := range []string{
			"BEGIN", "INSERT INTO job (name) VALUES ('started')", "DELETE FROM job WHERE name = 'daily'", "SELECT id FROM item FOR UPDATE",
			"INSERT INTO job (name) VALUES ('daily')", "SELECT balance FROM account WHERE id = 1 FOR UPDATE",
		} {
			block.Run(statement)
		}
		other.Run("SET lock_timeout = 50")
		require.Equal(t, "55P03", other.TryRun("UPDATE account SET balance = balance + 50 WHERE id = 1"))
	})
}

func TestInsertWithASequenceLocksAndChecksItsKeys(t *testing.T) {
	forEachLayout(t, noteSchema, func(t *testing.T, block, other *sqltest.Connection) {
		other.Run("SET lock_timeout = 50; INSERT INTO note VALUES (100, 3, 'taken')")
		for _, test := range []struct {
			nextID           int
			values, expected string
		}{
			{100, "1, 'free'", "23505"}, {1, "1, 'taken'", "23505"}, {1, "9, 'free'", "23503"},
		} {
			block.Run(fmt.Sprintf("SELECT setval('note_id_seq', %d, false); BEGIN", test.nextID))
			require.Equal(t, test.expected, block.TryRun("INSERT INTO note (post_id, slug) VALUES ("+test.values+")"), test.values)
			block.Run("ROLLBACK")
		}
		block.Run("SELECT setval('note_id_seq', 500, false); BEGIN")
		block.Run("INSERT INTO note (post_id, slug) VALUES (1, 'first')")
		for statement, expected := range map[string]string{
			"INSERT INTO note (id) VALUES (500)": "55P03", "INSERT INTO note (slug) VALUES ('first')": "55P03", "DELETE FROM post WHERE id = 1": "55P03",
			"DELETE FROM note WHERE post_id = 1": "55P03", "DELETE FROM note WHERE post_id = 2": "", "INSERT INTO note (post_id, slug) VALUES (1, 'second')": "",
		} {
			other.Run("BEGIN")
			require.Equal(t, expected, other.TryRun(statement), statement)
			other.Run("ROLLBACK")
		}
	})
}

// repeatingSender discards the first reply to each request that a voter may fail to confirm.
type repeatingSender struct{ kv.Sender }

func (s repeatingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.AcceptsConfirmingVoter(request) {
		reply, err := s.Sender.Send(ctx, clusterKey, request)
		var response message.Response
		if err != nil || response.Decode(reply) != nil || response.Details != nil && response.Details.IsSequenceStored {
			return reply, err
		}
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

func TestUnconfirmedInsertSkipsNoSequenceValue(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	options := sql.Options{Cluster: cluster.NewClient(kvclient.Config{Sender: repeatingSender{cluster}})}
	connection := sqltest.Connect(t, sqltest.StartNodeWithOptions(t, cluster, options, pgwire.Options{}).CreateDatabase("shop"))
	connection.Run(noteSchema)
	connection.Run("BEGIN")
	for index := range 100 {
		require.Equal(t, fmt.Sprint(index+1), connection.Run("INSERT INTO note (post_id) VALUES (1) RETURNING id"))
	}
}

func TestInsertWithASequenceLocksNoKeyThatItDoesNotWrite(t *testing.T) {
	forEachLayout(t, noteSchema+"; INSERT INTO note (post_id, slug) VALUES (1, 'taken')", func(t *testing.T, block, other *sqltest.Connection) {
		other.Run("CREATE TABLE event (id serial PRIMARY KEY, kind int); CREATE INDEX ON event (kind, id DESC); SET lock_timeout = 50")
		for insert, statement := range map[string]string{
			"INSERT INTO note (post_id, slug) VALUES (2, 'taken') ON CONFLICT DO NOTHING":                        "DELETE FROM post WHERE id = 2",
			"INSERT INTO note (post_id, slug) VALUES (2, 'taken') ON CONFLICT (slug) DO UPDATE SET token = NULL": "DELETE FROM post WHERE id = 2",
			"INSERT INTO event (kind) VALUES (1)":                                                                "DELETE FROM event WHERE kind = 1 AND id > 100",
		} {
			block.Run("BEGIN")
			block.Run(insert)
			other.Run("BEGIN")
			assert.Empty(t, other.TryRun(statement), insert)
			other.Run("ROLLBACK")
			block.Run("ROLLBACK")
		}
	})
}
