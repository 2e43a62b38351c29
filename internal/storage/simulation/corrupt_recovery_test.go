package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

func TestForcedRecoveryKeepsACheckpointOfAQuarantinedReplica(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.blockSnapshots()
	survivor := c.nodes[2]
	survivor.corruptAndReadRow(corruptRowIndex)
	c.waitForPatch(survivor)
	c.nodes[0].crash()
	c.nodes[1].crash()
	c.runFor(5 * time.Second)
	c.recoverReplica(survivor, replicaRecovery{Descriptor: survivor.store.ListRanges(keys.ClusterSpan)[0].Descriptor})
	survivor.crash()
	survivor.start()

	sources, err := survivor.store.ListCheckpoints()
	require.NoError(t, err)
	require.Empty(t, sources)
	fs := survivor.engine.FS
	names, err := fs.List(survivor.engine.Directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "corrupt-") })
	require.Len(t, names, 1)
	checkpoint, err := pebble.Open(fs.PathJoin(survivor.engine.Directory, names[0]), &pebble.Options{FS: fs, ReadOnly: true})
	require.NoError(t, err)
	iterator, err := checkpoint.NewIter(&pebble.IterOptions{LowerBound: keys.DurableSpaces.Start, UpperBound: keys.DurableSpaces.End})
	require.NoError(t, err)
	require.True(t, iterator.First())
	require.NoError(t, iterator.Close())
	require.NoError(t, checkpoint.Close())
}
