package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestReplayDoesNotReacquireRevokedAdvisoryLock(t *testing.T) {
	node := sqltest.StartNode(t)
	app, other := openShop(t, node)
	app.Run("INSERT INTO product VALUES (2, 10, 0)")
	app.Run("BEGIN")
	app.Run("SELECT pg_advisory_xact_lock(1)")
	app.Run("UPDATE product SET sold = sold + 1 WHERE id = 1")

	// This deletes the lock's record, as a waiter does after the lease has expired.
	database, _, _, err := node.Cluster.OpenDatabase(t.Context(), "shop", 0)
	require.NoError(t, err)
	txn, span := database.Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()}), keys.MakeIndexSpan(keys.AdvisoryLockIndexID)
	results, err := txn.Read(t.Context(), []kv.Read{{Start: span.Start, End: span.End}}, kv.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, results[0].Pairs, 1)
	require.NoError(t, txn.Delete(results[0].Pairs[0].Key))
	_, err = txn.Commit(t.Context())
	require.NoError(t, err)

	forceReplay(t, app, other)
	_, err = app.Exec(t.Context(), "COMMIT").ReadAll()
	require.ErrorContains(t, err, "57P01")
	require.Equal(t, "10", other.Run("SELECT sold FROM product WHERE id = 1"))
}

func TestFailedReplayKeepsSessionStateOfSentResults(t *testing.T) {
	app, other := startShop(t)
	app.Run("SELECT pg_advisory_lock(2), nextval('purchase_id_seq')")
	app.Run("BEGIN")
	app.Run("SELECT sold FROM product")
	other.Run("UPDATE product SET sold = sold + 1")
	results, err := app.Exec(t.Context(), "SELECT (pg_try_advisory_lock(1), pg_advisory_unlock(2), nextval('purchase_id_seq')); UPDATE product SET sold = 0").ReadAll()
	require.ErrorContains(t, err, "40001")
	require.Equal(t, "(t,t,2)", string(results[0].Rows[0][0]))
	app.Run("ROLLBACK")
	require.Equal(t, "(f,t)", other.Run("SELECT (pg_try_advisory_lock(1), pg_try_advisory_lock(2))"))
	require.Equal(t, "2", app.Run("SELECT lastval()"))
}
