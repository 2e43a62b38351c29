package hotrow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const (
	nodeCount   = 3
	clientCount = 12
	// minForwardedCount ends a test's load.
	minForwardedCount = 300
)

// shop is one database on several query nodes.
type shop struct {
	t          *testing.T
	urls       []string
	nodes      []*sqltest.Node
	registries []*prometheus.Registry
	admin      *sqltest.Connection
}

func startShop(t *testing.T, storage *storagetest.Cluster, cluster kv.Cluster, setup string) *shop {
	s := &shop{t: t}
	for index := range nodeCount {
		s.registries = append(s.registries, prometheus.NewRegistry())
		node := sqltest.StartNodeWithOptions(t, storage, sql.Options{Cluster: cluster, Registerer: s.registries[index]}, pgwire.Options{})
		s.urls, s.nodes = append(s.urls, node.GetURL("shop")), append(s.nodes, node)
		if index == 0 {
			s.admin = sqltest.Connect(t, node.CreateDatabase("shop"))
		}
	}
	s.admin.Run(setup)
	return s
}

func (s *shop) countForwarded() (count float64) {
	for _, registry := range s.registries {
		families, err := registry.Gather()
		assert.NoError(s.t, err)
		for _, family := range families {
			if family.GetName() == "baltradb_sql_forwarded_statements_total" {
				count += family.Metric[0].GetCounter().GetValue()
			}
		}
	}
	return count
}

// runClients repeats body on every connection until enough statements have been forwarded, and returns how often.
func (s *shop) runClients(setup func(index int) string, body func(index int, connection *sqltest.Connection)) int {
	var group sync.WaitGroup
	var callCount atomic.Int64
	var isDone atomic.Bool
	for index := range clientCount {
		connection := sqltest.Connect(s.t, s.urls[index%nodeCount])
		connection.Run(setup(index))
		group.Go(func() {
			for ; !isDone.Load() && !s.t.Failed(); callCount.Add(1) {
				body(index, connection)
			}
		})
	}
	assert.Eventually(s.t, func() bool { return s.t.Failed() || s.countForwarded() >= minForwardedCount }, time.Minute, 10*time.Millisecond)
	isDone.Store(true)
	group.Wait()
	return int(callCount.Load())
}

func selectNothing(int) string { return "SELECT 1" }

// queryRow returns the only row of a statement, or nil after a failure of the test.
func queryRow(t *testing.T, connection *sqltest.Connection, text string, arguments ...[]byte) (row []string) {
	result := connection.ExecParams(t.Context(), text, arguments, nil, nil, nil).Read()
	if !assert.NoError(t, result.Err) || !assert.Len(t, result.Rows, 1) {
		return nil
	}
	for _, value := range result.Rows[0] {
		row = append(row, string(value))
	}
	return row
}

func TestForwardedStatementKeepsItsSession(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, `CREATE TABLE page (id serial PRIMARY KEY, name text UNIQUE, total int, writer text);
		CREATE TABLE visit (id serial PRIMARY KEY, total int UNIQUE);
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.writer := current_setting('app.name') || ' ' || pg_backend_pid() || ' ' || extract(timezone_hour FROM now());
			INSERT INTO visit (total) VALUES (NEW.total);
			RETURN NEW;
		END $$;
		CREATE TRIGGER record BEFORE UPDATE ON page FOR EACH ROW EXECUTE FUNCTION record();
		INSERT INTO page VALUES (0, 'home', 0)`)
	callCount := s.runClients(func(index int) string { return fmt.Sprintf("SET app.name = 'user%d'; SET TIME ZONE %[1]d", index) },
		func(index int, connection *sqltest.Connection) {
			row := queryRow(t, connection, `INSERT INTO page (name) VALUES ($1) ON CONFLICT (name) DO UPDATE SET total = page.total + 1
				RETURNING total, writer, $2::numeric[], timestamptz '2020-01-01 00:00Z'`, []byte("home"), []byte("{1.50,NULL}"))
			if row != nil {
				assert.Equal(t, []string{
					fmt.Sprintf("user%d %d %[1]d", index, connection.PID()), "{1.50,NULL}", fmt.Sprintf("2020-01-01 %02d:00:00+%02[1]d", index),
				}, row[1:])
				assert.Equal(t, row[:1], queryRow(t, connection, "SELECT total FROM visit WHERE id = (SELECT lastval())"))
			}
		})
	require.Equal(t, fmt.Sprintf("(%d,%[1]d,%[1]d)", callCount), s.admin.Run("SELECT (count(*), max(total), (SELECT total FROM page)) FROM visit"))
}

func TestForwardedStatementGetsNoSequenceValueOfAnotherClient(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, `CREATE SEQUENCE ticket;
		CREATE TABLE counter (id int PRIMARY KEY, total bigint CHECK (total >= 0)); INSERT INTO counter VALUES (1, 0)`)
	s.runClients(selectNothing, func(index int, connection *sqltest.Connection) {
		increment, expectedCode := "nextval('ticket')", ""
		if index%2 == 0 {
			increment, expectedCode = "1", "55000"
		}
		assert.Empty(t, connection.TryRun("UPDATE counter SET total = total + "+increment+" WHERE id = 1"))
		assert.Equal(t, expectedCode, connection.TryRun("SELECT lastval()"))
	})
}

func TestBatchDoesNotRecheckNotValidForeignKey(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, `CREATE TABLE site (id int PRIMARY KEY); CREATE TABLE counter (id int PRIMARY KEY, site_id int, total int);
		INSERT INTO counter VALUES (1, 9, 0); ALTER TABLE counter ADD FOREIGN KEY (site_id) REFERENCES site NOT VALID`)
	callCount := s.runClients(selectNothing, func(_ int, connection *sqltest.Connection) {
		assert.Empty(t, connection.TryRun("UPDATE counter SET total = total + 1 WHERE id = 1"))
	})
	require.Equal(t, fmt.Sprint(callCount), s.admin.Run("SELECT total FROM counter"))
}

func TestFailuresInBatchBelongToTheirStatements(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, `CREATE TABLE stock (id int PRIMARY KEY, sold int CHECK (sold >= 0)); INSERT INTO stock VALUES (1, 0);
		CREATE TABLE sale (id int PRIMARY KEY); INSERT INTO sale VALUES (0)`)
	var saleCount atomic.Int64
	s.runClients(selectNothing, func(index int, connection *sqltest.Connection) {
		const sell = "WITH sold AS (UPDATE stock SET sold = sold + %d WHERE id = 1 RETURNING sold) INSERT INTO sale SELECT %s FROM sold"
		switch index {
		case 0, 1:
			assert.Equal(t, "23514", connection.TryRun(fmt.Sprintf(sell, -1_000_000_000, "sold")))
		case 2:
			assert.Equal(t, "23505", connection.TryRun(fmt.Sprintf(sell, 1, "0")))
		case 3:
			assert.Empty(t, connection.TryRun("ALTER TABLE sale ADD extra int; ALTER TABLE sale DROP extra"))
			time.Sleep(20 * time.Millisecond)
		default:
			assert.Empty(t, connection.TryRun(fmt.Sprintf(sell, 1, "sold")))
			saleCount.Add(1)
		}
	})
	require.Equal(t, fmt.Sprintf("(%d,%[1]d,%[1]d)", saleCount.Load()), s.admin.Run("SELECT (count(*) - 1, max(id), (SELECT sold FROM stock)) FROM sale"))
}

func TestViolationPrecedesALaterErrorOfItsStatement(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, `CREATE TABLE account (id int PRIMARY KEY, balance int, payment_id int); INSERT INTO account VALUES (1, 0, 7);
		CREATE TABLE payment (id int PRIMARY KEY); INSERT INTO payment VALUES (7);
		CREATE FUNCTION decline_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO payment VALUES (NEW.payment_id); RAISE 'declined'; END $$;
		CREATE TRIGGER decline_payment BEFORE UPDATE OF payment_id ON account FOR EACH ROW EXECUTE FUNCTION decline_payment()`)
	s.runClients(selectNothing, func(index int, connection *sqltest.Connection) {
		switch index {
		case 0, 1:
			assert.Equal(t, "23505", connection.TryRun("UPDATE account SET payment_id = 7 WHERE id = 1"))
		case 2:
			assert.Equal(t, "P0001", connection.TryRun("UPDATE account SET payment_id = 8 WHERE id = 1"))
		default:
			assert.Empty(t, connection.TryRun("UPDATE account SET balance = balance + 1 WHERE id = 1"))
		}
	})
}

// failingCluster makes owners lose the outcomes of their commits, which happen before the fences, after them, or never.
type failingCluster struct{ kv.Cluster }

func (c *failingCluster) OpenDatabase(ctx context.Context, name string, cached kv.Version) (kv.Database, kv.Header, kv.Catalog, error) {
	database, header, stored, err := c.Cluster.OpenDatabase(ctx, name, cached)
	return failingDatabase{database}, header, stored, err
}

type failingDatabase struct{ kv.Database }

func (d failingDatabase) Begin(options kv.TxnOptions) kv.Txn {
	return &failingTxn{Txn: d.Database.Begin(options)}
}

// failingTxn spares the batches with a statement of the owner's own client, who would rightly get 40003.
type failingTxn struct {
	kv.Txn
	writeCount                   int
	isOnlyDelegated, commitsLate bool
}

func (t *failingTxn) Put(key, value []byte) error {
	t.writeCount++
	return t.Txn.Put(key, value)
}

func (t *failingTxn) SetForwardedCommits(forwardedCommits []kv.ForwardedCommit) {
	t.isOnlyDelegated = len(forwardedCommits) == t.writeCount
	t.Txn.SetForwardedCommits(forwardedCommits)
}

func (t *failingTxn) Commit(ctx context.Context) (kv.Version, error) {
	switch choice := rand.IntN(5); {
	case !t.isOnlyDelegated || choice > 2:
		return t.Txn.Commit(ctx)
	case choice == 0:
		_, _ = t.Txn.Commit(ctx)
	case choice == 1:
		t.commitsLate = true
	}
	return 0, sqlstate.Errorf(sqlstate.StatementCompletionUnknown, "injected loss of the outcome")
}

func (t *failingTxn) Rollback() {
	if t.commitsLate {
		time.Sleep(time.Duration(rand.IntN(2000)) * time.Microsecond)
		_, _ = t.Txn.Commit(context.Background())
	}
	t.Txn.Rollback()
}

func TestForwardedStatementCommitsExactlyOnce(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		storage := storagetest.NewCluster(t)
		s := startShop(t, storage, &failingCluster{Cluster: storage},
			"CREATE TABLE counter (id int PRIMARY KEY, total int CHECK (total >= 0)); INSERT INTO counter VALUES (1, 0)")
		if isSplit {
			storage.SplitByIndex("shop", 64)
		}
		var totals sync.Map
		callCount := s.runClients(selectNothing, func(_ int, connection *sqltest.Connection) {
			if row := queryRow(t, connection, "UPDATE counter SET total = total + 1 WHERE id = 1 RETURNING total"); row != nil {
				_, isDuplicate := totals.LoadOrStore(row[0], true)
				assert.False(t, isDuplicate)
			}
		})
		require.Equal(t, strconv.Itoa(callCount), s.admin.Run("SELECT total FROM counter"))
	}
}

func TestCanceledStatementLeavesItsQueue(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, "CREATE TABLE counter (id int PRIMARY KEY, total int CHECK (total >= 0)); INSERT INTO counter VALUES (1, 0)")
	const increment = "UPDATE counter SET total = total + 1 WHERE id = 1"
	callCount := s.runClients(selectNothing, func(_ int, connection *sqltest.Connection) { assert.Empty(t, connection.TryRun(increment)) })
	s.admin.Run("BEGIN; SELECT id FROM counter FOR UPDATE")
	var group sync.WaitGroup
	for index := range clientCount {
		connection, setting, expectedCode := sqltest.Connect(t, s.urls[index%nodeCount]), "statement_timeout", "57014"
		if index%2 == 0 {
			setting, expectedCode = "lock_timeout", "55P03"
		}
		connection.Run("SET " + setting + " = 100")
		group.Go(func() { assert.Equal(t, expectedCode, connection.TryRun(increment)) })
	}
	group.Wait()
	s.admin.Run("COMMIT")
	s.admin.Run(increment)
	require.Equal(t, strconv.Itoa(callCount+1), s.admin.Run("SELECT total FROM counter"))
}
