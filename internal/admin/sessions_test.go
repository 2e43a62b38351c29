package admin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/storage/storagetest"
	"github.com/baltra/baltradb/internal/tenant"
)

// failingHistory serves an empty state, and fails each upload that follows a change.
type failingHistory struct{ tenant.History }

func (failingHistory) ReadTime(context.Context, string, kv.Version, time.Time) (kv.State, error) {
	return func(func([]kv.Pair, error) bool) {}, nil
}

func (failingHistory) Flush(context.Context, string, kv.Version) error { return nil }

func (failingHistory) FlushVersion(context.Context, string, kv.Version, kv.Version) error {
	return kv.ErrHistoryUnavailable
}

func (failingHistory) FlushSnapshot(context.Context, string, kv.Version, kv.Version) error {
	return kv.ErrHistoryUnavailable
}

func TestChangeEndsSessionsAlthoughItsUploadFails(t *testing.T) {
	var endedIncarnations []kv.Version
	s := &server{Config: Config{
		Tenants: tenant.NewService(storagetest.NewCluster(t).Client, tenant.Options{History: failingHistory{}}),
		EndSessions: func(_ string, incarnation kv.Version, _ *sqlstate.Error, _ time.Duration) {
			endedIncarnations = append(endedIncarnations, incarnation)
		},
	}}
	created, _, err := s.Tenants.CreateDatabase(t.Context(), "shop", tenant.Settings{})
	require.NoError(t, err)
	_, err = s.restoreDatabase(t.Context(), &restoreInput{Name: "shop"})
	require.ErrorIs(t, err, tenant.ErrInvalidArgument)
	_, err = s.restoreDatabase(t.Context(), &restoreInput{Name: "shop", Body: adminapi.RestorePoint{Timestamp: new(time.Now())}})
	require.ErrorIs(t, err, kv.ErrHistoryUnavailable)
	_, err = s.updateDatabase(t.Context(), &updateInput{Name: "shop", Body: adminapi.DatabaseSettings{Suspended: new(true)}})
	require.ErrorIs(t, err, kv.ErrHistoryUnavailable)
	restored, err := s.Tenants.GetDatabase(t.Context(), "shop")
	require.NoError(t, err)
	require.Equal(t, []kv.Version{created.Incarnation, restored.Header.Incarnation}, endedIncarnations)
}
