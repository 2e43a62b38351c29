package exec_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const setupScript = `
	CREATE TABLE users (id int PRIMARY KEY, name text NOT NULL, team int);
	CREATE TABLE orders (id int PRIMARY KEY, user_id int, total numeric(10, 2), note text);
	CREATE INDEX ON orders (user_id);
	INSERT INTO users SELECT n, 'user ' || n, n % 10 FROM generate_series(1, 100) n;
	INSERT INTO orders SELECT n, n % 100 + 1, n % 997 / 4.0, md5(n::text) FROM generate_series(1, 5000) n`

// bufferingQueries cover every operator that holds memory.
var bufferingQueries = map[string]string{
	"point":       "SELECT id, name, team FROM users WHERE id = $1",
	"page":        "SELECT * FROM orders WHERE user_id = $1 ORDER BY id DESC LIMIT 10",
	"filter":      "SELECT count(*) FROM orders WHERE total > 100 AND id > $1",
	"group":       "SELECT user_id, count(*), sum(total), max(note) FROM orders GROUP BY 1",
	"ordered":     "SELECT string_agg(DISTINCT note, ','), json_agg(id ORDER BY total) FROM orders GROUP BY user_id",
	"sort":        "SELECT * FROM orders ORDER BY note",
	"top":         "SELECT * FROM orders ORDER BY total DESC, id LIMIT 10",
	"lookup":      "SELECT name, total FROM orders o JOIN users u ON u.id = o.user_id",
	"hash":        "SELECT name, total FROM orders o FULL JOIN users u ON u.team = o.id",
	"lateral":     "SELECT name, (SELECT json_agg(o) FROM orders o WHERE user_id = u.id) FROM users u ORDER BY id LIMIT 10",
	"window":      "SELECT rank() OVER w, array_agg(id) OVER w FROM orders WINDOW w AS (PARTITION BY user_id ORDER BY total)",
	"membership":  "SELECT id + 1 NOT IN (SELECT user_id FROM orders), ARRAY(SELECT name FROM users) FROM users",
	"set":         "SELECT DISTINCT user_id FROM orders EXCEPT SELECT team FROM users UNION SELECT 0",
	"commonTable": "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 1000) SELECT * FROM r a JOIN r b USING (n)",
}

// replayingTxn answers the reads of a repeated execution from the first one, which leaves only the executor's cost.
type replayingTxn struct {
	kv.StatementTxn
	replies  [][]kv.Result
	position int
}

func (t *replayingTxn) Read(ctx context.Context, reads []kv.Read, options kv.ReadOptions) ([]kv.Result, error) {
	if t.position++; t.position <= len(t.replies) {
		return t.replies[t.position-1], nil
	}
	results, err := t.StatementTxn.Read(ctx, reads, options)
	t.replies = append(t.replies, append([]kv.Result(nil), results...))
	return results, err
}

// newEnvironment returns an environment whose transaction has run setupScript.
func newEnvironment(t testing.TB) *exec.Environment {
	meter := admission.NewUnlimitedMeter()
	meter.Start(t.Context())
	environment := &exec.Environment{StatementContext: t.Context(), Catalog: catalog.Empty, SearchPath: catalog.MakeSearchPath("public")}
	environment.Access.RoleOID, environment.Identity = catalog.UserRoleOID, ownerIdentity{}
	environment.Meter, environment.Host = meter, environment
	database := storagetest.NewDatabase(t)
	txn := database.Begin(kv.TxnOptions{Meter: meter})
	environment.Txn = txn
	t.Cleanup(txn.Rollback)
	statements, err := parser.Parse(setupScript)
	require.NoError(t, err)
	for _, statement := range statements {
		if statement.AST.GetInsertStmt() != nil {
			runStatement(t, environment, compileStatement(t, environment, statement.Text))
			continue
		}
		result, err := ddl.Execute(environment, soleHost{}, statement.AST)
		require.NoError(t, err)
		environment.Catalog = result.Catalog
	}
	return environment
}

// soleHost is the ddl.Host of a new database that has no other session and no temporary table.
type soleHost struct{}

func (soleHost) GetCommittedCatalog() *catalog.Catalog                                  { return catalog.Empty }
func (soleHost) ExcludeReaders([]catalog.OID, *catalog.Catalog, *catalog.Catalog) error { return nil }
func (soleHost) LockSchema(catalog.OID) error                                           { return nil }
func (soleHost) IsVersionActive(clusterconfig.Version) bool                             { return true }
func (soleHost) EnableTemporaryStorage()                                                {}

func compileStatement(t testing.TB, environment *exec.Environment, text string) *exec.Statement {
	node, err := parser.ParseStatement(text)
	require.NoError(t, err)
	statement, err := exec.Compile(plan.Options{Catalog: environment.Catalog, SearchPath: environment.SearchPath}, node)
	require.NoError(t, err)
	return statement
}

var parameters = []types.Datum{types.NewInt(7)}

func runStatement(t testing.TB, environment *exec.Environment, statement *exec.Statement) int64 {
	cursor, err := statement.Start(environment, parameters)
	for row := parameters; row != nil && err == nil; {
		row, err = cursor.Next()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer cursor.Close()
	return cursor.GetRowCount()
}

// prepareReplay returns a function that executes text without storage requests.
func prepareReplay(t testing.TB, environment *exec.Environment, text string) func() {
	statement, replaying := compileStatement(t, environment, text), &replayingTxn{StatementTxn: environment.Txn}
	private := *environment
	private.Txn = replaying
	run := func() {
		replaying.position = 0
		runStatement(t, &private, statement)
	}
	run()
	return run
}

func TestCursorReleasesItsMemoryAndIsReusable(t *testing.T) {
	environment := newEnvironment(t)
	for name, text := range bufferingQueries {
		statement, usedSize := compileStatement(t, environment, text), environment.Meter.GetUsedSize()
		expected := runStatement(t, environment, statement)
		require.Equal(t, usedSize, environment.Meter.GetUsedSize(), name)

		abandoned, err := statement.Start(environment, parameters)
		require.NoError(t, err)
		_, err = abandoned.Next()
		require.NoError(t, err)
		abandoned.Close()
		require.Equal(t, usedSize, environment.Meter.GetUsedSize(), name)
		require.Equal(t, expected, runStatement(t, environment, statement), name)
	}
}

func BenchmarkExecute(b *testing.B) {
	environment := newEnvironment(b)
	for name, text := range bufferingQueries {
		b.Run(name, func(b *testing.B) {
			run := prepareReplay(b, environment, text)
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}

func BenchmarkCompile(b *testing.B) {
	environment := newEnvironment(b)
	options := plan.Options{Catalog: environment.Catalog, SearchPath: environment.SearchPath}
	for _, name := range []string{"point", "lookup", "lateral"} {
		node, err := parser.ParseStatement(bufferingQueries[name])
		require.NoError(b, err)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err = exec.Compile(options, node)
			}
			require.NoError(b, err)
		})
	}
}

func TestInterruptedCursorReturnsNoRowWithItsError(t *testing.T) {
	environment := newEnvironment(t)
	statement := compileStatement(t, environment, "SELECT body FROM (SELECT repeat('x', 1000000) AS body OFFSET 0) constant, generate_series(1, 100000000)")
	ctx, cancel := context.WithCancel(t.Context())
	environment.Meter.Stop()
	environment.Meter.Start(ctx)
	cursor, err := statement.Start(environment, nil)
	require.NoError(t, err)
	defer cursor.Close()
	row, err := cursor.Next()
	require.NoError(t, err)
	cancel()
	for row != nil && err == nil {
		row, err = cursor.Next()
	}
	require.Error(t, err)
	require.Zero(t, len(row))
}

// ownerIdentity is the identity in a database that has only its owner.
type ownerIdentity struct{ exec.Identity }

func (ownerIdentity) SwapDefiner(catalog.OID) catalog.OID { return 0 }
