package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func TestListExtentsDecodesImportedSnapshotsOnce(t *testing.T) {
	const snapshotCount, nonce, maxAllocationsPerSnapshot = 500, 7, 50
	key, listed := databaseKey{name: "app", id: 1}, new(inventory)
	var image entry
	for version := kv.Version(1); version <= snapshotCount; version++ {
		change := message.AppendSnapshotChange(nil, kv.Snapshot{Version: version, Label: "nightly", ImportedID: version, ImportNonce: nonce}, false)
		image.snapshotChanges = append(image.snapshotChanges, change...)
		listed.entries = append(listed.entries, entry{database: key, snapshotChanges: change, Extent: message.Extent{From: version - 1, To: version}})
	}
	group := &databaseGroup{databasesByName: map[string][]*storedDatabase{key.name: {{key: key, snapshotEntries: []entry{image}}}}, source: listed.visitInventory}
	allocationCount := testing.AllocsPerRun(1, func() {
		extents, err := group.listExtents()
		require.NoError(t, err)
		require.Len(t, extents[key], snapshotCount)
	})
	require.Less(t, int(allocationCount), snapshotCount*maxAllocationsPerSnapshot)
}
