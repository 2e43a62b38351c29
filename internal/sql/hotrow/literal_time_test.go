package hotrow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestForwardedStatementKeepsTheTimeOfItsLiterals(t *testing.T) {
	storage := storagetest.NewCluster(t)
	s := startShop(t, storage, storage, "CREATE TABLE counter (id int PRIMARY KEY, total bigint CHECK (total >= 0)); INSERT INTO counter VALUES (1, 0)")
	var isPrepared [clientCount]bool
	s.runClients(selectNothing, func(index int, connection *sqltest.Connection) {
		if !isPrepared[index] {
			_, err := connection.Prepare(t.Context(), "increment", "UPDATE counter SET total = total + 1 WHERE id = 1 RETURNING timestamptz 'now', now()", nil)
			isPrepared[index] = assert.NoError(t, err)
		}
		var rows [2][][]byte
		for position := range rows {
			result := connection.ExecPrepared(t.Context(), "increment", nil, nil, nil).Read()
			if !assert.NoError(t, result.Err) {
				return
			}
			rows[position] = result.Rows[0]
		}
		assert.Equal(t, string(rows[0][0]), string(rows[1][0]))
		assert.NotEqual(t, string(rows[0][1]), string(rows[1][1]))
	})
}
