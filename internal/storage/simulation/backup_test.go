package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// backupListener makes the nodes log their changes. The uploaders of a simulation poll.
type backupListener struct{ *transactionCluster }

func (l backupListener) GetWallTime() time.Time { return time.Unix(1_000_000_000, 0).Add(l.now) }

func (backupListener) ObserveLeadership(keys.Span) {}

func (backupListener) ObserveChange(string, int64, bool) {}

func (backupListener) ExpediteUpload(string, int64) bool { return false }

func (backupListener) IsOtherStore(uint64) bool { return false }

func (backupListener) ObserveDeletion(string, kv.Version, message.BackupState) {}

func (c *transactionCluster) openBackupStore() (makeConfig func(*kvclient.Client) backup.Config) {
	store, err := backup.OpenStore(context.Background(), c.t.TempDir())
	require.NoError(c.t, err)
	return func(client *kvclient.Client) backup.Config {
		return backup.Config{Store: store.SelectCluster("simulation"), Client: client, GetWallTime: backupListener{c}.GetWallTime}
	}
}

// observedState is what a snapshot read has returned.
type observedState struct {
	name        string
	id, version kv.Version
	pairs       map[string]string
}

func collectPairs(state kv.State, err error) (map[string]string, error) {
	if err != nil {
		return nil, err
	}
	collected := map[string]string{}
	for pairs, err := range state {
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			collected[string(pair.Key)] = string(pair.Value)
		}
	}
	return collected, nil
}

func observeState(client *kvclient.Client, name string) (observed observedState, err error) {
	header, version, state, err := client.ExportDatabase(context.Background(), name)
	observed = observedState{name: name, id: header.GetCreationVersion(), version: version}
	observed.pairs, err = collectPairs(state, err)
	return observed, err
}

// Two uploaders compete for every database, as a deposed leader and its successor do.
func TestBackupRebuildsEveryObservedState(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		ctx, c := context.Background(), newTransactionCluster(t, makeRandomOptions(seed, transactionLogSegmentBytes))
		c.bulkRate = drawElement(&c.scheduler, []float64{0, 0.1})
		makeConfig := c.openBackupStore()
		var states []observedState
		owner := &process{scheduler: &c.scheduler}
		for range 2 {
			client, runtime := c.newClient(owner)
			uploader, deadline := backup.NewUploader(makeConfig(client), 0), c.now+faultDuration
			runtime.Go(func() {
				for c.now < deadline && runtime.Sleep(ctx, c.drawDuration(time.Second)) == nil {
					// The sessions commit at these moments.
					_ = runtime.Sleep(ctx, sessionInterval-c.now%sessionInterval+c.drawDuration(10*time.Millisecond))
					name := drawElement(&c.scheduler, c.databases[:]).name
					if name == "" || uploader.UploadDatabase(ctx, name) != nil {
						continue
					} else if observed, err := observeState(client, name); err == nil {
						states = append(states, observed)
					}
				}
			})
		}
		c.runWithFaults()
		owner.isEnded = true
		c.runToCompletion("the backup is compared", func(client *kvclient.Client) {
			uploader, reader := backup.NewUploader(makeConfig(client), 0), backup.NewReader(makeConfig(client))
			for _, history := range c.databases {
				// An upload ends with its epoch, and the run has at most two.
				require.NoError(t, errors.Join(uploader.UploadDatabase(ctx, history.name), uploader.UploadDatabase(ctx, history.name)))
				observed, err := observeState(client, history.name)
				require.NoError(t, err)
				states = append(states, observed)
			}
			for _, observed := range states {
				rebuilt, err := collectPairs(reader.ReadVersion(ctx, observed.name, observed.id, observed.version))
				require.NoError(t, err)
				require.Equal(t, observed.pairs, rebuilt, "%s at version %d", observed.name, observed.version)
			}
		})
	})
}
