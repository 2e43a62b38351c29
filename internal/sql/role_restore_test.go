package sql_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/kvclient"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/tenant"
)

// currentStateHistory returns a database's current state for every timestamp.
type currentStateHistory struct {
	tenant.History
	cluster kv.Cluster
}

func (h currentStateHistory) ReadTime(ctx context.Context, name string, _ kv.Version, _ time.Time) (kv.State, error) {
	_, _, state, err := h.cluster.ExportDatabase(ctx, name)
	return state, err
}

func (currentStateHistory) Flush(context.Context, string, kv.Version) error { return nil }

func (currentStateHistory) FlushSnapshot(context.Context, string, kv.Version, kv.Version) error {
	return nil
}

// Each statement commits just before the restore's last request reaches storage.
func TestRestoreNeverRevertsARolePassword(t *testing.T) {
	for _, test := range []struct {
		setup, statement, expectedPassword string
		expectedError                      error
	}{
		{"", "ALTER ROLE member PASSWORD 'changed'", "changed", kv.ErrLoadAborted},
		{"ALTER ROLE member PASSWORD NULL", "ALTER ROLE member PASSWORD 'first'", "first", kv.ErrLoadAborted},
		{"", "DROP TABLE note", "secret", nil},
	} {
		node := sqltest.StartNode(t)
		owner := sqltest.Connect(t, node.CreateDatabase("app"))
		owner.Run(protectedSchema + ";" + test.setup)
		runStatement := sync.OnceValue(func() string { return owner.TryRun(test.statement) })
		sender := &matchCountingSender{Sender: node.Cluster, isMatch: func(request []byte) bool {
			return message.Type(request[0]) == message.TypeRestore && runStatement() == ""
		}}
		service := tenant.NewService(node.Cluster.NewClient(kvclient.Config{Sender: sender}), tenant.Options{History: currentStateHistory{cluster: node.Cluster}})
		_, err := service.RestoreDatabase(t.Context(), "app", tenant.RestorePoint{Timestamp: new(time.Now())})
		require.ErrorIs(t, err, test.expectedError, test.statement)
		require.Positive(t, sender.matchCount.Load())
		member := sqltest.Connect(t, makeRoleURL(t, node.GetURL("app"), "member", test.expectedPassword))
		require.Equal(t, "0", member.Run("SELECT count(*) FROM note"))
	}
}

// Before each commit request of the restore, a TRUNCATE commits unless a lock delays it.
func TestRestoreSucceedsBesideContinuousDDL(t *testing.T) {
	node := sqltest.StartNode(t)
	owner := sqltest.Connect(t, node.CreateDatabase("app"))
	owner.Run(protectedSchema + "; SET lock_timeout = '50ms'")
	sender := &matchCountingSender{Sender: node.Cluster, isMatch: func(request []byte) bool {
		return message.Type(request[0]) == message.TypeRestore && owner.TryRun("TRUNCATE note") == ""
	}}
	service := tenant.NewService(node.Cluster.NewClient(kvclient.Config{Sender: sender}), tenant.Options{History: currentStateHistory{cluster: node.Cluster}})
	_, err := service.RestoreDatabase(t.Context(), "app", tenant.RestorePoint{Timestamp: new(time.Now())})
	require.NoError(t, err)
	require.Positive(t, sender.matchCount.Load())
	sqltest.Connect(t, node.GetURL("app")).Run("TRUNCATE note")
}

func TestRestoreDoesNotWaitForUncommittedDDL(t *testing.T) {
	node := sqltest.StartNode(t)
	owner := sqltest.Connect(t, node.CreateDatabase("app"))
	owner.Run(protectedSchema + "; SET idle_in_transaction_session_timeout = 0")
	runStatements := sync.OnceValue(func() string { return owner.TryRun("TRUNCATE note") + owner.TryRun("BEGIN; DROP TABLE note") })
	sender := &matchCountingSender{Sender: node.Cluster, isMatch: func(request []byte) bool {
		return message.Type(request[0]) == message.TypeRestore && runStatements() == ""
	}}
	service := tenant.NewService(node.Cluster.NewClient(kvclient.Config{Sender: sender}), tenant.Options{History: currentStateHistory{cluster: node.Cluster}})
	_, err := service.RestoreDatabase(t.Context(), "app", tenant.RestorePoint{Timestamp: new(time.Now())})
	require.NoError(t, err)
	require.Greater(t, sender.matchCount.Load(), int64(1))
}

func TestCloneCannotShadowARoleOfItsSource(t *testing.T) {
	node := sqltest.StartNode(t)
	sqltest.Connect(t, node.CreateDatabase("app")).Run(protectedSchema + `; CREATE ROLE "staging.operator"`)
	service := tenant.NewService(node.Cluster, tenant.Options{DecodeRoleName: catalog.DecodeRoleName})
	for name, expectedError := range map[string]error{"member": tenant.ErrInvalidArgument, "staging": tenant.ErrInvalidArgument, "note": nil} {
		_, _, err := service.CloneDatabase(t.Context(), name, tenant.Settings{}, "app", tenant.RestorePoint{})
		require.ErrorIs(t, err, expectedError, name)
		_, err = node.Cluster.GetDatabase(t.Context(), name)
		require.Equal(t, expectedError == nil, err == nil, name)
	}
}
