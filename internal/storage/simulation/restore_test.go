package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/mvcc"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// makeLoadedPairs returns rows of which two fit in a chunk.
func makeLoadedPairs(indexID uint32, count int) (pairs []kv.Pair) {
	for position := range count {
		pairs = append(pairs, kv.Pair{Key: makeRelativeKey(indexID, position), Value: bytes.Repeat([]byte{byte(count)}, maxOnePhaseSize/16)})
	}
	return pairs
}

func exportPairs(ctx context.Context, client *kvclient.Client, name string) (exported []kv.Pair, err error) {
	_, _, state, err := client.ExportDatabase(ctx, name)
	if err != nil {
		return nil, err
	}
	for pairs, readError := range state {
		exported, err = append(exported, pairs...), readError
	}
	return exported, err
}

func makeRestoreScenario(pairs []kv.Pair) commitScenario {
	return commitScenario{
		name: fmt.Sprintf("restore of %d rows", len(pairs)),
		change: func(ctx context.Context, client *kvclient.Client, name string, _ kv.Database) error {
			header, _, err := client.ListSnapshots(ctx, name)
			if err == nil {
				_, err = client.RestoreDatabase(ctx, name, kv.Snapshot{Incarnation: header.Incarnation}, func(yield func([]kv.Pair, error) bool) { yield(pairs, nil) })
			}
			return err
		},
		isApplied: func(t *testing.T, client *kvclient.Client, name string, old kv.Database) bool {
			actual, err := exportPairs(t.Context(), client, name)
			require.NoError(t, err)
			_, err = beginTransaction(old, false).Read(t.Context(), []kv.Read{{Start: lastRowKey}}, kv.ReadOptions{})
			if !hasSnapshot(t, client, name, old) {
				require.NoError(t, err)
				require.Len(t, actual, tokenCount+1)
				return false
			}
			require.Equal(t, kv.NewRestoredError(), err)
			require.Equal(t, pairs, actual)
			return true
		},
	}
}

// makeCloneScenario copies the database after extraPairs, whose keys precede its own.
func makeCloneScenario(extraPairs []kv.Pair) commitScenario {
	return commitScenario{
		name: fmt.Sprintf("clone with %d more rows", len(extraPairs)),
		change: func(ctx context.Context, client *kvclient.Client, name string, _ kv.Database) error {
			_, _, state, err := client.ExportDatabase(ctx, name)
			if err == nil {
				_, err = client.CreateDatabaseFrom(ctx, "clone", kv.Header{Budget: storagetest.UnlimitedBudget}, func(yield func([]kv.Pair, error) bool) {
					if yield(extraPairs, nil) {
						state(yield)
					}
				})
			}
			return err
		},
		isApplied: func(t *testing.T, client *kvclient.Client, name string, _ kv.Database) bool {
			source, err := exportPairs(t.Context(), client, name)
			require.NoError(t, err)
			require.Len(t, source, tokenCount+1)
			actual, err := exportPairs(t.Context(), client, "clone")
			if errors.Is(err, kv.ErrDatabaseNotFound) {
				return false
			}
			require.NoError(t, err)
			require.Equal(t, slices.Concat(extraPairs, source), actual)
			return true
		},
	}
}

func hasSnapshot(t *testing.T, client *kvclient.Client, name string, _ kv.Database) bool {
	_, snapshots, err := client.ListSnapshots(t.Context(), name)
	require.NoError(t, err)
	require.LessOrEqual(t, len(snapshots), 1)
	return len(snapshots) == 1
}

var snapshotScenario = commitScenario{
	name: "snapshot",
	change: func(ctx context.Context, client *kvclient.Client, name string, _ kv.Database) error {
		_, err := client.CreateSnapshot(ctx, name, kv.Snapshot{})
		return err
	},
	isApplied: hasSnapshot,
}

func TestCrashAtEveryStepOfARestore(t *testing.T) {
	scenarios := []commitScenario{
		snapshotScenario, makeRestoreScenario(makeLoadedPairs(rowIndexID, 2)), makeRestoreScenario(makeLoadedPairs(rowIndexID, 5)),
		makeCloneScenario(nil), makeCloneScenario(makeLoadedPairs(keys.CatalogIndexID, 5)),
	}
	for index := range scenarios {
		scenarios[index].checkStorage = (*transactionCluster).waitUntilReclaimed
	}
	crashScenariosAtEveryStep(t, scenarios)
}

// waitUntilReclaimed waits until the stored rows are those that the usage of the databases counts.
func (c *transactionCluster) waitUntilReclaimed() {
	var expectedSize int64
	c.runToCompletion("the usage is read", func(client *kvclient.Client) {
		databases, err := client.ListDatabases(c.t.Context(), "", 2*databaseCount)
		require.NoError(c.t, err)
		for _, database := range databases {
			expectedSize += database.Usage.StorageBytes
			c.uploadIfSplit(client, database.Name)
		}
	})
	for deadline := c.now + settleTimeout; ; c.runFor(time.Second) {
		var storedSize int64
		for _, status := range c.listLedRanges() {
			span := status.Descriptor.Span
			leader, _ := c.findLeader(span.Start)
			require.NoError(c.t, mvcc.IterateSpace(leader.engine.DB, keys.DataSpace, span, func(clusterKey, value []byte) (bool, error) {
				size, err := mvcc.GetStoredSize(clusterKey[len(keys.GetDatabasePrefix(clusterKey))+keys.IncarnationLength:], value)
				storedSize += size
				return true, err
			}))
		}
		if storedSize == expectedSize {
			return
		}
		require.Less(c.t, c.now, deadline, "%d bytes are stored, expected %d", storedSize, expectedSize)
	}
}

// uploadIfSplit releases the replaced incarnations of a database that has been split, which await their upload.
func (c *transactionCluster) uploadIfSplit(client *kvclient.Client, name string) {
	uploader := backup.NewUploader(c.openBackupStore()(client), 0)
	for {
		page, err := client.OpenChangeLog(name).ReadChanges(context.Background(), 0)
		require.NoError(c.t, err)
		if !page.State.WasSplit || page.State.PendingVersion == 0 {
			return
		}
		// runToCompletion bounds the attempts.
		_ = uploader.UploadDatabase(context.Background(), name)
	}
}

// Two query nodes create, restore, read and delete one database, while its ranges split where placement would split them.
func TestRandomLoads(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTransactionCluster(t, makeRandomOptions(seed, transactionLogSegmentBytes))
		isRunning, readCount := true, 0
		c.runRandomOperations(c.drawPlacementSplitKey, &isRunning)
		c.runRandomFaults(&isRunning)
		for range 2 {
			client, runtime := c.newClient(&process{scheduler: &c.scheduler})
			runtime.Go(func() {
				for ; isRunning; _ = runtime.Sleep(context.Background(), c.drawDuration(500*time.Millisecond)) {
					c.checkLoadError(c.changeLoadedDatabase(client))
					actual, err := exportPairs(context.Background(), client, "loaded")
					c.checkLoadError(err)
					if err == nil {
						readCount++
						require.NotEmpty(t, actual)
						require.Equal(t, makeLoadedPairs(rowIndexID, len(actual)), actual)
					}
				}
			})
		}
		c.runFor(faultDuration)
		c.waitUntil(10*settleTimeout, "a state is read", func() bool { return readCount > 0 })
		isRunning = false
		c.removeFaults()
		c.runFor(30 * time.Second)
		c.waitUntilReclaimed()
		c.checkConvergence()
	})
}

func (c *transactionCluster) drawPlacementSplitKey() []byte {
	statuses := c.listLedRanges()
	if len(statuses) == 0 {
		return keys.DatabasesSpan.Start
	}
	descriptor := drawElement(&c.scheduler, statuses).Descriptor
	if leader, _ := c.findLeader(descriptor.Span.Start); leader != nil {
		if key, _, _ := leader.application.(*transactionApplication).ChooseSplit(descriptor.RangeID); key != nil {
			return key
		}
	}
	return descriptor.Span.Start
}

func (c *transactionCluster) changeLoadedDatabase(client *kvclient.Client) error {
	ctx, pairs := context.Background(), makeLoadedPairs(rowIndexID, 1+c.random.IntN(40)>>c.random.IntN(5))
	state := func(yield func([]kv.Pair, error) bool) { yield(pairs, nil) }
	header, _, err := client.ListSnapshots(ctx, "loaded")
	switch {
	case err != nil:
		_, err = client.CreateDatabaseFrom(ctx, "loaded", kv.Header{Budget: storagetest.UnlimitedBudget}, state)
	case c.drawBool(0.3):
		err = client.DeleteDatabase(ctx, "loaded")
	default:
		_, err = client.RestoreDatabase(ctx, "loaded", kv.Snapshot{Incarnation: header.Incarnation}, state)
	}
	return err
}

// checkLoadError fails the test on an error that neither faults nor the other client explain.
func (c *transactionCluster) checkLoadError(err error) {
	if !errors.Is(err, kv.ErrDatabaseExists) && !errors.Is(err, kv.ErrDatabaseNotFound) && !errors.Is(err, kv.ErrLoadAborted) &&
		!sqlstate.HasCode(err, sqlstate.DatabaseDropped) && !sqlstate.HasCode(err, sqlstate.AdminShutdown) {
		c.checkExpectedError(err)
	}
}
