package compiler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestActivityQueriesHaveNoOtherWork(t *testing.T) {
	for text, expected := range map[string]bool{
		"SELECT * FROM pg_catalog.pg_stat_activity;": true,
		"select pg_cancel_backend($1)":               true,
		"SELECT a.pid, now() - query_start, extract(epoch FROM xact_start) FROM pg_stat_activity a ORDER BY 1, 2":      true,
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND state IN ('active')": true,

		"SELECT 1":                                            false,
		"SELECT pg_cancel_backend(id) FROM item":              false,
		"SELECT * FROM pg_stat_activity a, item":              false,
		"SELECT (TABLE item) FROM pg_stat_activity":           false,
		"SELECT * FROM pg_stat_activity NATURAL JOIN item":    false,
		"SELECT repeat(query, 1000000) FROM pg_stat_activity": false,
		"SELECT * INTO copied FROM pg_stat_activity":          false,
		"SELECT pg_cancel_backend(1); DELETE FROM item":       false,
	} {
		require.Equal(t, expected, isActivityQuery(text), text)
	}
}
