package sql_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartKeepsValuesOfACyclicSequence(t *testing.T) {
	for options, expected := range map[string]string{
		"MAXVALUE 3":                         "1 2 3 1 2 3 1 2 3 1",
		"MAXVALUE 3 START 3":                 "3 1 2 3 1 2 3 1 2 3",
		"MINVALUE 1 MAXVALUE 6 INCREMENT -2": "6 4 2 6 4 2 6 4 2 6",
	} {
		app, _ := startShop(t)
		app.Run("CREATE SEQUENCE next_shard CYCLE " + options)
		app.Run("CREATE TABLE job (id int PRIMARY KEY, shard int); INSERT INTO job SELECT generate_series(1, 10)")
		app.Run("UPDATE job SET shard = nextval('next_shard'); BEGIN")
		require.Equal(t, expected, app.Run("SELECT string_agg(shard::text, ' ' ORDER BY id) FROM job"), options)
	}
}

func TestRestartReadsLastValueAfterANewAllocation(t *testing.T) {
	app, other := startShop(t)
	other.Run("SELECT pg_advisory_lock(1)")
	finishApp := startStatement(t, app, `INSERT INTO purchase (note) SELECT id FROM product;
		UPDATE purchase SET note = (SELECT last_value FROM purchase_id_seq); SELECT pg_advisory_xact_lock(1); BEGIN`)
	require.Eventually(t, func() bool { return other.Run("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" }, time.Minute, time.Millisecond)
	other.Run("SELECT nextval('purchase_id_seq')")
	other.Run("SELECT pg_advisory_unlock(1)")
	require.Empty(t, finishApp())
	require.Equal(t, app.Run("SELECT id FROM purchase"), app.Run("SELECT note FROM purchase"))
}
