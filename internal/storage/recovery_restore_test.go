package storage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/backup"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/recovery"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestRecoverySuspendsOnlyThePredecessorOfAnUnsavedDatabase(t *testing.T) {
	cluster := storagetest.NewCluster(t)
	emptyState := func(func([]kv.Pair, error) bool) {}
	header, err := cluster.ImportDatabase(t.Context(), "shop", &message.Create{Header: kv.Header{Budget: storagetest.UnlimitedBudget}}, emptyState)
	require.NoError(t, err)
	liveID := header.GetCreationVersion()
	restorer := &planRestorer{
		plan:   &recovery.Plan{Steps: []recovery.Step{{Span: keys.DatabasesSpan, Source: recovery.Source{RangeID: 1, Version: liveID}}}},
		client: cluster.Client, hashKey: cluster.GetHashKey(), reports: map[string]recovery.DatabaseReport{},
	}
	for _, unsavedID := range []kv.Version{liveID - 1, liveID, liveID + 1} {
		require.NoError(t, restorer.reconcileDatabase(t.Context(), &backup.SavedDatabase{Name: "shop", ID: unsavedID, Err: errors.New("not uploaded")}))
		require.Equal(t, unsavedID > liveID, restorer.reports["shop"].Outcome == recovery.OutcomeSuspended, "unsavedID=%d liveID=%d", unsavedID, liveID)
	}
}
