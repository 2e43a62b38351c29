package backup

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
)

// interruptedClone is a clone whose first image has one page per segment. Each segment has a commit in a new epoch.
type interruptedClone struct {
	*testDatabase
	states []pastState
}

func createInterruptedClone(t *testing.T, isSplit bool) *interruptedClone {
	f := newFixture(t, idleInterval)
	source := f.createDatabase("source")
	f.stopUploader()
	for indexID := uint32(8); indexID <= 11; indexID++ {
		for number := range 24 {
			source.commitRows(makeRows(indexID, number, 1, makeRandomValue(64<<10)))
		}
	}
	clone, initial := source.createClone("clone")
	if isSplit {
		f.SplitDatabase("clone", keys.AppendIndexID(nil, 9), keys.AppendIndexID(nil, 11))
	}
	return &interruptedClone{testDatabase: clone, states: []pastState{initial}}
}

// commitSegment changes rows behind and ahead of the image, and expires the epochs before that of the previous commit.
func (c *interruptedClone) commitSegment() {
	count, previous := len(c.states), c.states[len(c.states)-1]
	if count > 2 {
		c.expireEpochsBefore(previous.version)
	}
	c.startNextEpoch(previous.version)
	written := makeRows(12, count, 1, "inserted")
	for _, indexID := range []uint32{8, 11} {
		written[makeKey(indexID, 23-count%4)], written[makeKey(indexID, 1+count%8)] = fmt.Sprint("updated", count), ""
		// This is logged as a delta.
		written[makeKey(indexID, 0)] = fmt.Sprint(count, c.expected[makeKey(indexID, 0)])
	}
	if count == 3 {
		c.states = append(c.states, c.commitRows(written, 9))
	} else {
		c.states = append(c.states, c.commitRows(written))
	}
}

// failUpload calls injectFault after segmentCount segments of an attempt at the image, once the store has their journal.
func (c *interruptedClone) failUpload(segmentCount int, injectFault func(cancel func())) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	config := c.config
	config.GetWallTime = func() time.Time {
		c.timeOffset.Add(int64(segmentDuration + time.Second))
		return c.GetWallTime()
	}
	config.Client = c.NewClient(kvclient.Config{Sender: pausingSender{c.Cluster, message.TypeLogEmptyChange, func() {
		if segmentCount--; segmentCount >= 0 {
			c.commitSegment()
		} else if segmentCount == -1 {
			c.waitForJournal()
			injectFault(cancel)
		}
	}}})
	require.Error(c.t, NewUploader(config, idleInterval).UploadDatabase(ctx, c.name))
}

// waitForJournal waits until the store's journal has the last commit.
func (c *interruptedClone) waitForJournal() {
	assert.Eventually(c.t, func() bool {
		parts := c.listJournalParts()
		return len(parts) > 0 && parts[len(parts)-1].to > c.states[len(c.states)-1].version
	}, testTimeout, time.Millisecond)
}

func (c *interruptedClone) makeJournalPrefix() string {
	exported := c.config.newExport(c.name, nil, true)
	exported.database.id, exported.page = c.id, new(kvclient.ChangePage)
	exported.page.Header.Incarnation = c.id
	return exported.makeJournalPrefix()
}

func (c *interruptedClone) listJournalParts() []journalPart {
	parts, err := c.config.Store.listJournalParts(c.t.Context(), c.makeJournalPrefix())
	assert.NoError(c.t, err)
	return parts
}

func cancelUpload(cancel func()) { cancel() }

func TestInterruptedFirstImageKeepsItsHistory(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*interruptedClone){
		"two restarts": func(c *interruptedClone) {
			c.failUpload(5, cancelUpload)
			c.Restart()
			c.failUpload(2, cancelUpload)
		},
		"failing directory": func(c *interruptedClone) {
			c.failUpload(5, func(func()) {
				require.NoError(c.t, os.Rename(c.directory, c.directory+".offline"))
				require.NoError(c.t, os.WriteFile(c.directory, nil, 0o600))
			})
			c.reconnectStore()
		},
	} {
		for _, isSplit := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isSplit=", isSplit), func(t *testing.T) {
				t.Parallel()
				clone := createInterruptedClone(t, isSplit)
				interrupt(clone)
				clone.states = append(clone.states, clone.commitRows(makeRows(8, 0, 1, "in the outage")))
				clone.restartNode()
				clone.requireStates(append(clone.states, clone.commitRows(makeRows(8, 0, 1, "after")))...)
				clone.waitUntilUploaded()
				require.Empty(t, clone.listObjects("image-journals"))
				target, _ := clone.recoverFleet(ClusterRestore{Name: "clone", Time: clone.states[2].time})
				require.True(t, maps.Equal(clone.states[2].expected, exportRows(t, target, "clone")))
			})
		}
	}
}

func TestResumedImageKeepsTheSnapshotsOfItsJournal(t *testing.T) {
	t.Parallel()
	clone := createInterruptedClone(t, false)
	snapshot, err := clone.CreateSnapshot(t.Context(), "clone", kv.Snapshot{})
	require.NoError(t, err)
	expected := clone.captureState(snapshot.Version)
	clone.failUpload(5, cancelUpload)
	clone.restartNode()
	clone.flushChanges()
	recovered, _ := clone.recoverWithSnapshots("second")
	recovered.requireSnapshots([]pastState{expected})
}

func TestUnusableJournalLeavesAGap(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(c *interruptedClone, prefix string, last journalPart) error{
		"truncated part": func(_ *interruptedClone, prefix string, last journalPart) error {
			return os.Truncate(prefix+last.formatName(), 0)
		},
		"last change of another history": func(_ *interruptedClone, prefix string, last journalPart) error {
			return os.Rename(prefix+last.formatName(), prefix+journalPart{from: last.from, to: last.to, time: last.time + 1}.formatName())
		},
		"expired change log": func(c *interruptedClone, _ string, _ journalPart) error {
			c.commitSegment()
			c.commitSegment()
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clone := createInterruptedClone(t, false)
			clone.failUpload(5, cancelUpload)
			parts := clone.listJournalParts()
			require.NoError(t, damage(clone, filepath.Join(clone.directory, clone.makeJournalPrefix()), parts[len(parts)-1]))
			clone.restartNode()
			clone.flushChanges()
			_, err := clone.reader.ReadVersion(t.Context(), "clone", clone.id, clone.states[1].version)
			require.ErrorIs(t, err, kv.ErrHistoryGap)
			clone.requireStates(clone.commitRows(makeRows(8, 0, 1, "after")))
		})
	}
}

func TestJournalOfADeletedDatabaseIsCollected(t *testing.T) {
	t.Parallel()
	clone := createInterruptedClone(t, false)
	clone.failUpload(5, cancelUpload)
	require.NoError(t, clone.DeleteDatabase(t.Context(), "clone"))
	clone.interval = fastInterval
	clone.restartNode()
	clone.collectGarbageAfter(0)
	require.NotEmpty(t, clone.listObjects("image-journals"))
	clone.collectGarbageAfter(DefaultWindow + 2*collectionInterval)
	require.Empty(t, clone.listObjects("image-journals"))
}
