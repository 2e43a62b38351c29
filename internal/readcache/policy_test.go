package readcache_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

const replyDelay, rowSize = 4 * time.Millisecond, 1000

// delayedCluster delays the replies to freshness checks, in virtual time.
type delayedCluster struct {
	*storagetest.Cluster
	*readcache.Statistics
	t             *testing.T
	client        *kvclient.Client
	panicsInCheck atomic.Bool
	usesRounds    bool
}

func (c *delayedCluster) SendToQuorum(ctx context.Context, quorum routing.Quorum, clusterKey, voters, request []byte) ([]byte, error) {
	defer time.Sleep(replyDelay)
	if c.panicsInCheck.Load() {
		panic("injected failure of a freshness check")
	}
	return c.Cluster.SendToQuorum(ctx, quorum, clusterKey, voters, request)
}

// HoldsCaller and WaitForRound implement eventloop.Rounds.
func (c *delayedCluster) HoldsCaller() bool { return c.usesRounds }
func (*delayedCluster) WaitForRound()       { time.Sleep(time.Microsecond) }

func runInVirtualTime(t *testing.T, cacheSize int64, run func(*delayedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		// A bubble starts before the origin of clock.System.
		time.Sleep(time.Second - clock.System.Now())
		c := &delayedCluster{Cluster: storagetest.NewCluster(t), t: t}
		cache := readcache.New(t.Context(), readcache.Config{Router: c, Runtime: clock.SystemRuntime, Mode: readcache.ModeAuto, Size: cacheSize})
		c.client, c.Statistics = c.NewClient(kvclient.Config{OpenCache: cache.OpenDatabase, Rounds: c}), &cache.Statistics
		run(c)
	})
}

type testDatabase struct {
	kv.Database
	t             *testing.T
	schemaVersion kv.Version
}

func (c *delayedCluster) createDatabase(name string, rowCount int) *testDatabase {
	c.AddDatabase(name)
	opened, header, _, err := c.client.OpenDatabase(c.t.Context(), name, 0)
	require.NoError(c.t, err)
	d := &testDatabase{opened, c.t, header.SchemaVersion}
	d.writeRows(rowCount, 0)
	return d
}

func makeRowKey(index int) []byte {
	return append(keys.AppendIndexID(nil, keys.FirstUserIndexID), byte(index>>8), byte(index))
}

func (d *testDatabase) beginTxn() kv.Txn {
	return d.Begin(kv.TxnOptions{SchemaVersion: d.schemaVersion, Meter: admission.NewUnlimitedMeter()})
}

func (d *testDatabase) writeRows(rowCount int, value byte) {
	txn := d.beginTxn()
	for index := range rowCount {
		require.NoError(d.t, txn.Put(makeRowKey(index), bytes.Repeat([]byte{value}, rowSize)))
	}
	_, err := txn.Commit(d.t.Context())
	require.NoError(d.t, err)
}

func (d *testDatabase) readRow(readCount int, expected byte) {
	for range readCount {
		results, err := d.beginTxn().Read(d.t.Context(), []kv.Read{{Start: makeRowKey(0)}}, kv.ReadOptions{})
		if assert.NoError(d.t, err) {
			assert.Equal(d.t, expected, results[0].Pairs[0].Value[0])
		}
		time.Sleep(time.Millisecond)
	}
}

func TestOnlyActiveDatabasesHaveCopies(t *testing.T) {
	runInVirtualTime(t, 1<<20, func(c *delayedCluster) {
		d := c.createDatabase("shop", 10)
		for range 10 {
			d.readRow(20, 0)
			time.Sleep(time.Minute)
		}
		require.Zero(c.t, c.LoadCount.Load())
		d.readRow(100, 0)
		require.Positive(c.t, c.Size.Load())
		time.Sleep(time.Minute)
		require.Zero(c.t, c.Size.Load())
	})
}

func TestReadAfterEachIdleTimeSeesTheLastWrite(t *testing.T) {
	runInVirtualTime(t, 1<<20, func(c *delayedCluster) {
		d := c.createDatabase("shop", 10)
		for step := range byte(45) {
			d.readRow(150, step)
			time.Sleep(time.Duration(step) * time.Second)
			d.writeRows(1, step+1)
		}
		require.Greater(c.t, c.ReadCount.Load(), int64(45*75))
	})
}

func TestConcurrentReadsShareOnlyLaterChecks(t *testing.T) {
	for _, usesRounds := range []bool{false, true} {
		checkSharingOfChecks(t, usesRounds)
	}
}

func checkSharingOfChecks(t *testing.T, usesRounds bool) {
	runInVirtualTime(t, 1<<20, func(c *delayedCluster) {
		c.usesRounds = usesRounds
		databases := []*testDatabase{c.createDatabase("first", 1), c.createDatabase("second", 1)}
		var readers sync.WaitGroup
		for _, d := range databases {
			d.readRow(100, 0)
		}
		checkCount, readCount := c.CheckCount.Load(), c.ReadCount.Load()
		readers.Go(func() {
			_, _ = databases[0].beginTxn().Read(c.t.Context(), []kv.Read{{Start: makeRowKey(0)}}, kv.ReadOptions{})
		})
		time.Sleep(replyDelay / 2)
		for _, d := range databases {
			d.writeRows(1, 1)
			for range 50 {
				readers.Go(func() { d.readRow(1, 1) })
			}
		}
		readers.Wait()
		require.Equal(c.t, readCount+101, c.ReadCount.Load())
		require.Less(c.t, c.CheckCount.Load()-checkCount, int64(25))
	})
}

func TestWriteHeavyDatabaseIsRarelyLoaded(t *testing.T) {
	runInVirtualTime(t, 1<<20, func(c *delayedCluster) {
		d := c.createDatabase("shop", 1)
		for step := range 500 {
			for range 10 {
				d.writeRows(1, byte(step))
			}
			d.readRow(1, byte(step))
		}
		require.Positive(c.t, c.LoadCount.Load())
		require.Less(c.t, c.ReadCount.Load(), int64(125))
	})
}

func TestHotDatabasesReplaceColdOnesWithinTheSize(t *testing.T) {
	const cacheSize = 1 << 20
	runInVirtualTime(t, cacheSize, func(c *delayedCluster) {
		c.createDatabase("large", 300).readRow(500, 0)
		require.Zero(c.t, c.LoadCount.Load())
		for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
			readCount := c.ReadCount.Load()
			c.createDatabase(name, 200).readRow(500, 0)
			require.Greater(c.t, c.ReadCount.Load(), readCount, name)
			require.LessOrEqual(c.t, c.Size.Load(), int64(cacheSize))
		}
	})
}

func TestLoadOfDroppedRowsNeedsAsManyReads(t *testing.T) {
	runInVirtualTime(t, 64<<20, func(c *delayedCluster) {
		const rowCount = 8000
		d := c.createDatabase("shop", rowCount)
		txn := d.beginTxn()
		txn.DropSpan(keys.Span{Start: makeRowKey(1), End: makeRowKey(rowCount)})
		txn.MarkSchemaChanged()
		var err error
		d.schemaVersion, err = txn.Commit(c.t.Context())
		require.NoError(c.t, err)
		time.Sleep(time.Minute)
		usage, err := d.GetUsage(c.t.Context())
		require.NoError(c.t, err)
		require.Less(c.t, usage.StorageBytes, int64(2*rowSize))

		d.readRow(300, 0)
		require.Zero(c.t, c.Size.Load())
		require.LessOrEqual(c.t, c.LoadCount.Load(), int64(2))
		d.readRow(20_000, 0)
		require.Greater(c.t, c.Size.Load(), int64(rowCount*rowSize))
	})
}

func TestLargeRowIsReadAtHome(t *testing.T) {
	runInVirtualTime(t, 64<<20, func(c *delayedCluster) {
		d := c.createDatabase("shop", 1)
		txn, largeRow := d.beginTxn(), bytes.Repeat([]byte{1}, 1<<20)
		require.NoError(c.t, txn.Put(makeRowKey(1), largeRow))
		_, err := txn.Commit(c.t.Context())
		require.NoError(c.t, err)
		d.readRow(500, 0)
		readCount := c.ReadCount.Load()
		require.Positive(c.t, readCount)

		results, err := d.beginTxn().Read(c.t.Context(), []kv.Read{{Start: makeRowKey(1)}}, kv.ReadOptions{})
		require.NoError(c.t, err)
		require.Equal(c.t, largeRow, results[0].Pairs[0].Value)
		require.Equal(c.t, readCount, c.ReadCount.Load())
	})
}
