//go:build clients

package clients

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

type item struct {
	ID      uuid.UUID
	Price   float64
	Tags    []string
	Data    map[string]any
	Content []byte
	Created time.Time
}

func TestPgx(t *testing.T) {
	ctx := t.Context()
	connection, err := pgx.Connect(ctx, startServer(t)(t))
	require.NoError(t, err)
	defer connection.Close(ctx)
	require.NoError(t, connection.Ping(ctx))
	harness.Execute(t, connection,
		"CREATE TABLE items (id uuid PRIMARY KEY, price numeric(8, 2), tags text[], data jsonb, content bytea, created timestamp)")

	expected := item{uuid.New(), 1.25, []string{"a", "b"}, map[string]any{"k": true}, []byte{0, 255}, time.Date(2024, 2, 29, 1, 2, 3, 4000, time.UTC)}
	rowCount, err := connection.CopyFrom(ctx, pgx.Identifier{"items"}, []string{"id", "price", "tags", "data", "content", "created"},
		pgx.CopyFromRows([][]any{{expected.ID, expected.Price, expected.Tags, expected.Data, expected.Content, expected.Created}}))
	require.NoError(t, err)
	require.EqualValues(t, 1, rowCount)
	rows, err := connection.Query(ctx, "SELECT * FROM items WHERE id = ANY($1) AND tags @> $2", []uuid.UUID{expected.ID}, []string{"a"})
	require.NoError(t, err)
	actual, err := pgx.CollectExactlyOneRow(rows, pgx.RowToStructByName[item])
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	// A batch is atomic.
	const insert = "INSERT INTO items (id) VALUES ($1)"
	batch := new(pgx.Batch)
	batch.Queue(insert, uuid.New())
	batch.Queue(insert, expected.ID)
	harness.RequireSQLState(t, connection.SendBatch(ctx, batch).Close(), sqlstate.UniqueViolation)

	require.NoError(t, pgx.BeginFunc(ctx, connection, func(outer pgx.Tx) error {
		harness.RequireSQLState(t, pgx.BeginFunc(ctx, outer, func(inner pgx.Tx) error {
			_, err := inner.Exec(ctx, insert, expected.ID)
			return err
		}), sqlstate.UniqueViolation)
		_, err := outer.Exec(ctx, insert, uuid.New())
		return err
	}))
	harness.Execute(t, connection, "ALTER TABLE items ADD COLUMN stock int NOT NULL DEFAULT 3")
	require.EqualValues(t, 6, harness.QueryValue[int64](t, connection, "SELECT sum(stock) FROM items"))
}
