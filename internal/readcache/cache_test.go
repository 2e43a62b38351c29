package readcache_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const sumQuery = "SELECT sum(amount) FROM item"

// shop is a database with a reader on a caching query node, and a writer on another node.
type shop struct {
	*testing.T
	cluster        *storagetest.Cluster
	statistics     *readcache.Statistics
	reader, writer *sqltest.Connection
	readerURL      string
	// hooked carries the requests of the reader's node.
	hooked *hookedCluster
}

func startShop(t *testing.T, mode readcache.Mode) *shop {
	writerNode := sqltest.StartNode(t)
	s := &shop{T: t, cluster: writerNode.Cluster, writer: sqltest.Connect(t, writerNode.CreateDatabase("shop"))}
	s.writer.Run(`CREATE TABLE item (id int PRIMARY KEY, parent_id int, amount int, note text); CREATE INDEX ON item (parent_id);
		INSERT INTO item SELECT id, id % 20 + 1, 1, 'note' FROM generate_series(1, 200) id`)
	s.hooked = &hookedCluster{Cluster: s.cluster}
	cache := readcache.New(t.Context(), readcache.Config{Router: s.hooked, Runtime: clock.SystemRuntime, Mode: mode, Size: 64 << 20})
	client := s.cluster.NewClient(kvclient.Config{Sender: s.hooked, OpenCache: cache.OpenDatabase})
	s.readerURL = sqltest.StartNodeWithOptions(t, s.cluster, sql.Options{Cluster: client}, pgwire.Options{}).GetURL("shop")
	s.statistics, s.reader = &cache.Statistics, sqltest.Connect(t, s.readerURL)
	return s
}

// requireSumUntilCached checks every result until the cache has given one.
func (s *shop) requireSumUntilCached(expected string) {
	s.Helper()
	for startTime, startCount := time.Now(), s.statistics.ReadCount.Load(); s.statistics.ReadCount.Load() == startCount; time.Sleep(time.Millisecond) {
		require.Equal(s, expected, s.reader.Run(sumQuery))
		require.Less(s, time.Since(startTime), time.Minute, "the cache answers no read")
	}
}

func TestReadsFollowAcknowledgedChanges(t *testing.T) {
	for name, change := range map[string]struct {
		script, expectedSum string
		expectedLoadCount   int64
	}{
		"update":                {"UPDATE item SET amount = amount + 1 WHERE id = 1", "201", 1},
		"insert and delete":     {"INSERT INTO item VALUES (0, 1, 7); DELETE FROM item WHERE id > 100", "107", 1},
		"beyond a check's size": {"UPDATE item SET amount = 2, note = repeat('n', 1000)", "400", 1},
		"staged commit":         {"UPDATE item SET amount = 2, note = repeat('n', 10000)", "400", 2},
		"table rewrite":         {"ALTER TABLE item ALTER amount TYPE numeric USING amount + 0.5", "300.0", 1},
		"truncation":            {"TRUNCATE item; INSERT INTO item VALUES (0, 1, 7)", "7", 1},
		"column swap":           {"ALTER TABLE item DROP amount; ALTER TABLE item RENAME parent_id TO amount", "2100", 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t, readcache.ModeAlways)
			s.requireSumUntilCached("200")
			s.writer.Run(change.script)
			s.requireSumUntilCached(change.expectedSum)
			require.Equal(t, change.expectedLoadCount, min(s.statistics.LoadCount.Load(), 2))
		})
	}
}

func TestReadsFollowAnotherLeader(t *testing.T) {
	s := startShop(t, readcache.ModeAlways)
	s.requireSumUntilCached("200")
	s.cluster.RunOnAnotherNode(func() { s.writer.Run("UPDATE item SET amount = 2") })
	s.requireSumUntilCached("400")
	s.cluster.SplitByIndex("shop", 4)
	s.writer.Run("UPDATE item SET amount = 3")
	require.Equal(t, "600", s.reader.Run(sumQuery))
	s.cluster.MergeAll()
	s.requireSumUntilCached("600")
}

// unresolvingSender is that of a query node that fails after each decision of a two-phase commit.
type unresolvingSender struct{ kv.Sender }

func (s unresolvingSender) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == message.TypeResolve {
		return (&message.Response{Status: message.StatusUnsupported}).Append(nil), nil
	}
	return s.Sender.Send(ctx, clusterKey, request)
}

func TestReadsSeeAnUnresolvedCommit(t *testing.T) {
	s := startShop(t, readcache.ModeAlways)
	s.requireSumUntilCached("200")
	client := s.cluster.NewClient(kvclient.Config{Sender: unresolvingSender{s.cluster}, MaxOnePhaseSize: 8 << 10})
	writerNode := sqltest.StartNodeWithOptions(t, s.cluster, sql.Options{Cluster: client}, pgwire.Options{})
	sqltest.Connect(t, writerNode.GetURL("shop")).Run("UPDATE item SET amount = 2")
	require.Equal(t, "400", s.reader.Run(sumQuery))
}

func TestReadOnlyBlockKeepsItsSnapshot(t *testing.T) {
	s := startShop(t, readcache.ModeAlways)
	s.requireSumUntilCached("200")
	require.Equal(t, "200", s.reader.Run("BEGIN READ ONLY; "+sumQuery))
	for range 8 {
		s.writer.Run("UPDATE item SET amount = amount + 1 WHERE id = 1")
		require.Equal(t, "200", s.reader.Run(sumQuery))
	}
}

func TestHomeStillRefusesReads(t *testing.T) {
	for name, refuseReads := range map[string]func(*shop) error{
		"deletion": func(s *shop) error { return s.cluster.DeleteDatabase(s.Context(), "shop") },
		"suspension": func(s *shop) error {
			_, err := s.cluster.UpdateDatabase(s.Context(), "shop", kv.DatabaseUpdate{IsSuspended: new(true)})
			return err
		},
		"restore": func(s *shop) error {
			header, _, state, err := s.cluster.ExportDatabase(s.Context(), "shop")
			require.NoError(s, err)
			_, err = s.cluster.RestoreDatabase(s.Context(), "shop", kv.Snapshot{Incarnation: header.Incarnation}, state)
			return err
		},
		"table lock": func(s *shop) error {
			s.writer.Run("BEGIN; LOCK TABLE item")
			s.reader.Run("SET lock_timeout = 10")
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			uncached, cached := startShop(t, readcache.ModeNever), startShop(t, readcache.ModeAlways)
			cached.requireSumUntilCached("200")
			require.NoError(t, refuseReads(uncached))
			require.NoError(t, refuseReads(cached))
			expectedCode := uncached.reader.TryRun(sumQuery)
			require.NotEmpty(t, expectedCode)
			require.Equal(t, expectedCode, cached.reader.TryRun(sumQuery))
		})
	}
}

func TestBudgetAdmitsAsManyReads(t *testing.T) {
	if invariants.Enabled {
		t.Skip("instrumented code exceeds the cost model, and is charged its CPU time")
	}
	for _, query := range []string{
		"SELECT note FROM item WHERE id = 7",
		"SELECT note FROM item WHERE parent_id = 7 ORDER BY id DESC LIMIT 5",
		"SELECT parent.note FROM item JOIN item parent ON parent.id = item.parent_id WHERE item.id BETWEEN 30 AND 39",
		sumQuery + " WHERE amount > 0",
	} {
		countAdmitted := func(mode readcache.Mode) (count int64) {
			s := startShop(t, mode)
			_, err := s.cluster.UpdateDatabase(t.Context(), "shop", kv.DatabaseUpdate{RUPerSecond: new(int64(1)), BurstRU: new(int64(1000))})
			require.NoError(t, err)
			for ; count < 2000 && s.reader.TryRun(query) == ""; count++ {
			}
			require.Equal(t, "53400", s.reader.TryRun(query))
			require.Equal(t, mode == readcache.ModeAlways, s.statistics.ReadCount.Load() > 0)
			return count
		}
		expected, actual := countAdmitted(readcache.ModeNever), countAdmitted(readcache.ModeAlways)
		t.Logf("%d without the cache and %d with it: %s", expected, actual, query)
		require.InEpsilon(t, expected, actual, 0.15, query)
	}
}

func TestCountedLeavesRespectBoundsAndOffsets(t *testing.T) {
	s := startShop(t, readcache.ModeAlways)
	s.writer.Run("INSERT INTO item SELECT id, 1, 1, 'note' FROM generate_series(201, 1000) id")
	s.requireSumUntilCached("1000")
	for offset := 0; offset < 500; offset += 3 {
		require.Equal(t, fmt.Sprint(1000-2*offset), s.reader.Run(fmt.Sprintf("SELECT count(*) FROM item WHERE id BETWEEN %d AND %d", offset+1, 1000-offset)))
		require.Equal(t, fmt.Sprint(offset+1), s.reader.Run(fmt.Sprint("SELECT id FROM item ORDER BY id LIMIT 1 OFFSET ", offset)))
		require.Equal(t, fmt.Sprint(1000-offset), s.reader.Run(fmt.Sprint("SELECT id FROM item ORDER BY id DESC LIMIT 1 OFFSET ", offset)))
	}
}
