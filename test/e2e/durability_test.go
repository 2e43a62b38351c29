package e2e

import (
	"os"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

const schemaFile = "testdata/schema.sql"

type book struct {
	Author, Title string
	Year          int
}

// expectedBooks is what every client's session leaves in its database.
var expectedBooks = []book{{"Austen", "Emma", 1815}, {"Borges", "Ficciones", 1944}}

// requireSessionResult checks the rows, the foreign key and the absence of the DDL that was rolled back.
func requireSessionResult(t *testing.T, connection *pgx.Conn) {
	ctx := harness.NewContext(t)
	rows, err := connection.Query(ctx, `SELECT a.name, b.title, (b.details ->> 'year')::integer
		FROM authors a JOIN books b ON b.author_id = a.id ORDER BY a.name`)
	require.NoError(t, err)
	books, err := pgx.CollectRows(rows, pgx.RowToStructByPos[book])
	require.NoError(t, err)
	require.Equal(t, expectedBooks, books)

	_, err = connection.Exec(ctx, "INSERT INTO books (author_id, title) VALUES ($1, $2)", 99, "Orphan")
	harness.RequireSQLState(t, err, sqlstate.ForeignKeyViolation)
	_, err = connection.Exec(ctx, "SELECT * FROM reviews")
	harness.RequireSQLState(t, err, sqlstate.UndefinedTable)
}

// requireSessionSurvivesCrash checks a session's result on another query node, and after SIGKILL of every node.
func requireSessionSurvivesCrash(t *testing.T, cluster *harness.Cluster, database harness.Database) {
	requireSessionResult(t, database.Connect(t, 1))
	cluster.Kill()
	cluster.Restart(t, cluster.ListNodes()...)

	connection := database.Connect(t, 0)
	requireSessionResult(t, connection)
	require.Greater(t, harness.QueryValue[int](t, connection, "INSERT INTO authors (name) VALUES ('Calvino') RETURNING id"), len(expectedBooks))
}

func TestPgxSessionSurvivesCrash(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	database := cluster.CreateDatabase(t, "library", nil)
	connection := database.Connect(t, 0)

	schema, err := os.ReadFile(schemaFile)
	require.NoError(t, err)
	harness.Execute(t, connection, string(schema))
	for _, book := range expectedBooks {
		authorID := harness.QueryValue[int](t, connection, "INSERT INTO authors (name) VALUES ($1) RETURNING id", book.Author)
		harness.Execute(t, connection, "INSERT INTO books (author_id, title, details) VALUES ($1, $2, $3)",
			authorID, book.Title, map[string]int{"year": book.Year})
	}
	for _, statement := range []string{
		"BEGIN", "CREATE TABLE reviews (book_id uuid REFERENCES books (id))", "ALTER TABLE books DROP COLUMN title", "ROLLBACK",
	} {
		harness.Execute(t, connection, statement)
	}
	requireSessionResult(t, connection)
	requireSessionSurvivesCrash(t, cluster, database)
}
