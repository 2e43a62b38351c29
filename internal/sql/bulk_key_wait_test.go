package sql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/locktable"
)

func TestBulkInsertWaitsOnlyForTheIdleHolderOfADuplicate(t *testing.T) {
	const insert = "INSERT INTO item SELECT generate_series(2, 24000, 2), repeat('x', 100)"
	for name, testCase := range map[string]struct{ heldID, load, ending, expected string }{
		"autocommit": {"50", insert, "ROLLBACK", ""},
		"block":      {"50", "BEGIN; " + insert, "COMMIT", "23505"},
		"other key":  {"51", insert, "", "55P03"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachLayout(t, "CREATE TABLE item (id int PRIMARY KEY, name text)", func(t *testing.T, holder, loader *sqltest.Connection) {
				holder.Run("BEGIN; INSERT INTO item VALUES (" + testCase.heldID + ")")
				finish := startStatement(t, loader, testCase.load)
				if testCase.ending != "" {
					time.Sleep(locktable.IdleWaitTimeout + 2*time.Second)
					holder.Run(testCase.ending)
				}
				require.Equal(t, testCase.expected, finish())
			})
		})
	}
}

func TestBulkInsertWaitsForADuplicateInAnotherBulkInsert(t *testing.T) {
	const insert = "INSERT INTO item SELECT generate_series(%s), repeat('x', 100)"
	for name, testCase := range map[string]struct{ heldIDs, load, ending, expected string }{
		"autocommit": {"1, 12000", fmt.Sprintf(insert, "1, 12000"), "ROLLBACK", ""},
		"block":      {"-12000, 1", "BEGIN; " + fmt.Sprintf(insert, "1, 12000"), "COMMIT", "23505"},
		"other keys": {"-12000, 0", "BEGIN; " + fmt.Sprintf(insert, "1, 12000"), "", "55P03"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachLayout(t, "CREATE TABLE item (id int PRIMARY KEY, name text)", func(t *testing.T, holder, loader *sqltest.Connection) {
				holder.Run("BEGIN; " + fmt.Sprintf(insert, testCase.heldIDs))
				finish := startStatement(t, loader, testCase.load)
				if testCase.ending != "" {
					time.Sleep(2*locktable.IdleWaitTimeout + 2*time.Second)
					holder.Run(testCase.ending)
				}
				require.Equal(t, testCase.expected, finish())
			})
		})
	}
}
