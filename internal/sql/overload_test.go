package sql_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestOverloadRefusesBeforeParsingButNeverBeginOrLaterStatements(t *testing.T) {
	node := sqltest.StartNode(t)
	url := node.CreateDatabase("shop")
	idle, begun := sqltest.Connect(t, url), sqltest.Connect(t, url)
	// A statement that is cached stays within its first time slice, and so needs no slot.
	for _, statement := range []string{"BEGIN", "ROLLBACK", "BEGIN", "SELECT 1"} {
		begun.Run(statement)
	}
	const cachedText = "SELECT $1::int"
	_, err := idle.Prepare(t.Context(), "", cachedText, nil)
	require.NoError(t, err)
	release := node.Engine.FillSlotQueue("shop")
	defer release()
	require.Equal(t, "53000", idle.TryRun("this is not SQL"))
	_, err = idle.Prepare(t.Context(), "", cachedText, nil)
	require.Equal(t, "53000", sqltest.GetCode(err))
	idle.Run("BEGIN")
	require.Equal(t, "53000", idle.TryRun("SELECT 1"))
	idle.Run("ROLLBACK")
	require.Equal(t, "1", begun.Run("SELECT 1"))
}

func TestOnlyCorrectPasswordsSpendBudget(t *testing.T) {
	const burst, loginCount = 200, 60
	url := sqltest.StartNode(t).CreateDatabaseWithBudget("shop", admission.Budget{RUPerSecond: 1, BurstRU: burst, MaxStorageSize: 1 << 30})
	var group sync.WaitGroup
	for range loginCount {
		group.Go(func() {
			_, err := pgconn.Connect(t.Context(), strings.Replace(url, sqltest.Password, "wrong", 1))
			assert.Equal(t, "28P01", sqltest.GetCode(err))
		})
	}
	group.Wait()
	connection := sqltest.Connect(t, url)
	connection.Run("SELECT 1")

	logIn := func() {
		opened, err := pgconn.Connect(t.Context(), url)
		if assert.NoError(t, err) {
			assert.NoError(t, opened.Close(t.Context()))
		}
	}
	for range loginCount {
		logIn()
	}
	require.Eventually(t, func() bool { return connection.TryRun("SELECT 1") == "53400" }, 10*time.Second, 500*time.Millisecond)
	startTime := time.Now()
	for range loginCount {
		group.Go(logIn)
	}
	group.Wait()
	require.GreaterOrEqual(t, time.Since(startTime), time.Second, "the logins of a throttled database are delayed")
}
