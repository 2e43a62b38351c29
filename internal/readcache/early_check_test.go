package readcache_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/eventloop"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// earlyCheckCluster holds every caller for no time, and counts the early checks.
type earlyCheckCluster struct {
	*hookedCluster
	clock.Runtime
	earlyCount, homeReadCount atomic.Int64
	dropsReplies              atomic.Bool
}

func (*earlyCheckCluster) HoldsCaller() bool { return true }
func (*earlyCheckCluster) WaitForRound()     {}

// AfterFunc lets only the check whose reply is dropped time out.
func (c *earlyCheckCluster) AfterFunc(delay time.Duration, action func()) clock.Timer {
	if !c.dropsReplies.Load() {
		delay = time.Hour
	}
	return c.Runtime.AfterFunc(delay, action)
}

func (c *earlyCheckCluster) Send(ctx context.Context, clusterKey, request []byte) ([]byte, error) {
	if message.Type(request[0]) == message.TypeRead {
		c.homeReadCount.Add(1)
	}
	return c.hookedCluster.Send(ctx, clusterKey, request)
}

// earlyCheckCounter is a kvclient.DatabaseCache.
type earlyCheckCounter struct {
	kvclient.DatabaseCache
	cluster *earlyCheckCluster
}

func (c earlyCheckCounter) StartEarlyCheck(rounds eventloop.Rounds) kv.PendingCheck {
	c.cluster.earlyCount.Add(1)
	return c.DatabaseCache.StartEarlyCheck(rounds)
}

func (c *earlyCheckCluster) SendToQuorum(ctx context.Context, quorum routing.Quorum, clusterKey, voters, request []byte) ([]byte, error) {
	if c.dropsReplies.Swap(false) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return c.hookedCluster.SendToQuorum(ctx, quorum, clusterKey, voters, request)
}

// startEarlyCheckingShop returns a shop whose reader's next run of script follows an early check.
func startEarlyCheckingShop(t *testing.T, script string) (*shop, *earlyCheckCluster) {
	s := startShop(t, readcache.ModeNever)
	c := &earlyCheckCluster{hookedCluster: s.hooked, Runtime: clock.SystemRuntime}
	cache := readcache.New(t.Context(), readcache.Config{Router: c, Runtime: c, Mode: readcache.ModeAlways, Size: 64 << 20})
	client := s.cluster.NewClient(kvclient.Config{Sender: c, Rounds: c, OpenCache: func(source kvclient.CacheSource) kvclient.DatabaseCache {
		return earlyCheckCounter{cache.OpenDatabase(source), c}
	}})
	s.readerURL = sqltest.StartNodeWithOptions(t, s.cluster, sql.Options{Cluster: client}, pgwire.Options{}).GetURL("shop")
	s.statistics, s.reader = &cache.Statistics, sqltest.Connect(t, s.readerURL)
	s.requireSumUntilCached("200")
	// An occasional read at home withdraws the prediction.
	for runCount := 0; c.earlyCount.Swap(0) == 0 || c.homeReadCount.Load() > 0; runCount++ {
		require.Less(t, runCount, 50, "the script is never checked early")
		c.homeReadCount.Store(0)
		s.reader.Run(script)
	}
	return s, c
}

func TestEarlyCheckReplacesThatOfTheStatement(t *testing.T) {
	s, c := startEarlyCheckingShop(t, sumQuery)
	const runCount = 20
	checkCount := s.statistics.CheckCount.Load()
	for index := range runCount {
		s.writer.Run("UPDATE item SET amount = amount + 1 WHERE id = 1")
		require.Equal(t, strconv.Itoa(201+index), s.reader.Run(sumQuery))
	}
	require.Positive(t, c.earlyCount.Load())
	require.LessOrEqual(t, s.statistics.CheckCount.Load()-checkCount, int64(runCount))
}

func TestEarlyCheckCoversOnlyTheFirstStatement(t *testing.T) {
	for _, script := range []string{sumQuery + "; " + sumQuery, "BEGIN READ ONLY; " + sumQuery + "; COMMIT; " + sumQuery, sumQuery + "; ROLLBACK; " + sumQuery} {
		s, c := startEarlyCheckingShop(t, script)
		s.hooked.afterReply.Store(new(func() { assert.NoError(t, s.cluster.DeleteDatabase(t.Context(), "shop")) }))
		require.Equal(t, "57P04", s.reader.TryRun(script))
		require.EqualValues(t, 1, c.earlyCount.Load())
	}
}

func TestEarlyCheckEndsWithTheFirstWait(t *testing.T) {
	const script = "DO 'BEGIN IF current_setting(''app.waits'', true) = ''yes'' THEN PERFORM pg_sleep(0.001); END IF; " +
		"IF (" + sumQuery + ") <> 200 THEN RAISE ''changed''; END IF; END'"
	s, c := startEarlyCheckingShop(t, script)
	s.reader.Run("SET app.waits = 'yes'")
	s.hooked.afterReply.Store(new(func() { s.writer.Run("UPDATE item SET amount = 2 WHERE id = 1") }))
	require.Equal(t, "P0001", s.reader.TryRun(script))
	require.EqualValues(t, 1, c.earlyCount.Load())
}

func TestWritesAndBlocksAreNotCheckedEarly(t *testing.T) {
	s, c := startEarlyCheckingShop(t, sumQuery)
	for range 3 {
		for _, statement := range []string{"UPDATE item SET amount = 1 WHERE id = 1", "BEGIN", sumQuery, "COMMIT"} {
			s.reader.Run(statement)
		}
	}
	sqltest.Connect(t, s.readerURL).Run(sumQuery)
	require.Zero(t, c.earlyCount.Load())
}

func TestUnansweredEarlyCheckTimesOut(t *testing.T) {
	s, c := startEarlyCheckingShop(t, sumQuery)
	c.dropsReplies.Store(true)
	require.Equal(t, "200", s.reader.Run(sumQuery))
	require.EqualValues(t, 1, c.earlyCount.Load())
}
