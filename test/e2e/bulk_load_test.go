package e2e

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/test/harness"
)

// The default is above the 16 MiB from which a transaction's writes spill to a file, for the rows and for the index.
var bulkRowCount = flag.Int("bulk-rows", 50_000, "rows of 500 bytes that TestBulkLoad copies")

func makeBulkPayload(id int) string { return strings.Repeat(fmt.Sprintf("%010d", id), 50) }

// TestBulkLoad loads and indexes a table that is several ranges large, in one transaction each.
func TestBulkLoad(t *testing.T) {
	rowCount := *bulkRowCount
	cluster := harness.StartCluster(t, harness.Options{StorageFlags: []string{fmt.Sprint("--max-range-bytes=", rowCount*100)}})
	budget := *harness.LargeBudget
	budget.StorageBytes = new(int64(1 << 40))
	database := cluster.CreateDatabase(t, "bulk", &budget)
	writer, reader := database.Connect(t, 0), database.Connect(t, 1)
	harness.Execute(t, writer, "CREATE TABLE documents (id integer PRIMARY KEY, payload text NOT NULL)")
	copyRows := func(makeRow func(index int) ([]any, error)) error {
		_, err := writer.CopyFrom(t.Context(), pgx.Identifier{"documents"}, []string{"id", "payload"}, pgx.CopyFromSlice(rowCount, makeRow))
		return err
	}

	start := time.Now()
	require.NoError(t, copyRows(func(id int) ([]any, error) { return []any{id, makeBulkPayload(id)}, nil }))
	t.Logf("COPY of %d rows took %v", rowCount, time.Since(start))
	harness.WaitUntil(t, "the table spans several ranges", func() bool {
		ranges, err := cluster.Admin.ListDatabaseRanges(t.Context(), database.Name)
		return err == nil && len(ranges) >= 4
	})
	start = time.Now()
	_, err := writer.Exec(t.Context(), "CREATE UNIQUE INDEX documents_payload ON documents (payload)")
	require.NoError(t, err)
	t.Logf("CREATE INDEX took %v", time.Since(start))

	// Only the last row repeats a payload, so the load fails after its writes have spilled. It must leave no row.
	err = copyRows(func(index int) ([]any, error) {
		id := rowCount + index
		return []any{id, makeBulkPayload(id % (2*rowCount - 1))}, nil
	})
	harness.RequireSQLState(t, err, sqlstate.UniqueViolation)

	require.Equal(t, rowCount, harness.QueryValue[int](t, reader, "SELECT count(*) FROM documents"))
	require.Equal(t, rowCount, harness.QueryValue[int](t, reader,
		"SELECT count(*) FROM documents WHERE payload >= '0' AND payload = repeat(lpad(id::text, 10, '0'), 50)"))
	const lookup = "SELECT id FROM documents WHERE payload = '%s'"
	for _, id := range []int{0, rowCount / 2, rowCount - 1} {
		query := fmt.Sprintf(lookup, makeBulkPayload(id))
		require.Contains(t, harness.QueryValue[string](t, reader, "EXPLAIN "+query), "documents_payload")
		require.Equal(t, id, harness.QueryValue[int](t, reader, query))
	}
	indexReport, err := cluster.Admin.CheckIndexes(t.Context(), database.Name)
	require.NoError(t, err)
	require.Empty(t, indexReport.Inconsistencies)
	report, err := cluster.Admin.CheckConsistency(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Inconsistencies)
}
