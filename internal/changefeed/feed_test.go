package changefeed_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/changefeed"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

// idleListener makes storage log its changes, and uploads none.
type idleListener struct{}

func (idleListener) GetWallTime() time.Time                                  { return time.Now() }
func (idleListener) ObserveLeadership(keys.Span)                             {}
func (idleListener) ObserveChange(string, int64, bool)                       {}
func (idleListener) ExpediteUpload(string, int64) bool                       { return false }
func (idleListener) IsOtherStore(uint64) bool                                { return false }
func (idleListener) ObserveDeletion(string, kv.Version, message.BackupState) {}

// commits holds the writes of each version.
type commits = map[kv.Version]map[string]string

type fixture struct {
	*storagetest.Cluster
	t    *testing.T
	feed changefeed.Feed
	// after is the reader's position.
	after kv.Version
}

func newFixture(t *testing.T, listener concurrency.BackupListener) *fixture {
	f := &fixture{Cluster: storagetest.NewClusterWithConfig(t, concurrency.Config{Clock: clock.System, Backup: listener}), t: t}
	f.after = f.createDatabase()
	f.feed = changefeed.Open(f.OpenChangeLog("app"), f.after)
	return f
}

func (f *fixture) createDatabase() (databaseID kv.Version) {
	header, err := f.CreateDatabase(f.t.Context(), "app", []byte("verifier"), storagetest.UnlimitedBudget)
	require.NoError(f.t, err)
	return header.GetCreationVersion()
}

func (f *fixture) commitRows(written map[string]string) kv.Version {
	database, _, _, err := f.NewClient(kvclient.Config{MaxOnePhaseSize: 64 << 10}).OpenDatabase(f.t.Context(), "app", 0)
	require.NoError(f.t, err)
	txn := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
	defer txn.Rollback()
	for key, value := range written {
		require.NoError(f.t, txn.Put([]byte(key), []byte(value)))
	}
	version, err := txn.Commit(f.t.Context())
	require.NoError(f.t, err)
	return version
}

// readCommits reads up to the resolved version, and checks the order and the ends of the commits.
func (f *fixture) readCommits() commits {
	read, writes := commits{}, map[string]string{}
	for hasMore := true; hasMore; {
		page, err := f.feed.Read(f.t.Context(), f.after)
		require.NoError(f.t, err)
		require.NoError(f.t, page.VisitCommits(f.t.Context(), func(part *message.Change, isLast bool) error {
			require.Greater(f.t, part.Version, f.after)
			require.LessOrEqual(f.t, part.Version, page.ResolvedVersion)
			err := message.VisitWrites(part.Writes, func(key, value []byte) error {
				writes[string(key)] = string(value)
				return nil
			})
			if isLast {
				read[part.Version], writes, f.after = writes, map[string]string{}, part.Version
			}
			return err
		}))
		require.Empty(f.t, writes, "a page ends with a commit")
		f.after, hasMore = page.ResolvedVersion, page.HasMore
	}
	return read
}

func makeKey(indexID uint32, number int) string {
	return fmt.Sprintf("%s%06d", keys.AppendIndexID(nil, indexID), number)
}

func TestFeedHasEachCommitOnceAndWholeThroughSplitsAndRestarts(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, random, expected, read := newFixture(t, idleListener{}), rand.New(rand.NewPCG(seed, 0)), commits{}, commits{}
			for step := range 120 {
				written, rowCount, valueSize := map[string]string{}, 1+random.IntN(3), 1+random.IntN(100)
				if random.IntN(8) == 0 {
					rowCount, valueSize = 100, 1+random.IntN(8<<10)
				}
				for index := range rowCount {
					written[makeKey(8+random.Uint32N(4), 100*step+index)] = strings.Repeat(string(rune('a'+random.IntN(26))), valueSize)
				}
				expected[f.commitRows(written)] = written
				switch random.IntN(20) {
				case 0:
					f.MergeAll()
					f.SplitDatabase("app", keys.AppendIndexID(nil, 10))
				case 1:
					f.MergeAll()
				case 2:
					f.Restart()
				case 3, 4, 5, 6:
					maps.Copy(read, f.readCommits())
					require.Len(t, read, len(expected))
				}
			}
			maps.Copy(read, f.readCommits())
			require.True(t, maps.EqualFunc(expected, read, maps.Equal))
		})
	}
}

func TestRestoreStartsAPageOfItsOwn(t *testing.T) {
	f := newFixture(t, idleListener{})
	earlier := f.commitRows(map[string]string{makeKey(8, 0): "replaced"})
	header, _, state, err := f.ExportDatabase(t.Context(), "app")
	require.NoError(t, err)
	_, err = f.RestoreDatabase(t.Context(), "app", kv.Snapshot{Incarnation: header.Incarnation}, state)
	require.NoError(t, err)
	page, err := f.feed.Read(t.Context(), earlier-1)
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
	require.True(t, page.HasMore)
	page, err = f.feed.Read(t.Context(), page.ResolvedVersion)
	require.NoError(t, err)
	require.True(t, page.Changes[0].Kind.StartsIncarnation())
}

func TestFeedEndsWithItsDatabase(t *testing.T) {
	f := newFixture(t, idleListener{})
	require.NoError(t, f.DeleteDatabase(t.Context(), "app"))
	_, err := f.feed.Read(t.Context(), f.after)
	require.ErrorIs(t, err, message.StatusNotFound)
	f.createDatabase()
	_, err = f.feed.Read(t.Context(), f.after)
	require.ErrorIs(t, err, message.StatusNotFound, "the name has another database")
}

func TestUnloggedCommitIsAnError(t *testing.T) {
	f := newFixture(t, nil)
	f.commitRows(map[string]string{makeKey(8, 0): "row"})
	_, err := f.feed.Read(t.Context(), f.after)
	require.ErrorIs(t, err, message.StatusTooOld)
}
