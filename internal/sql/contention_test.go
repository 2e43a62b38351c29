package sql_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

var contentionURL = flag.String("contention-url", "", "measure TestContention on the database with this URL, of baltradb or PostgreSQL")

const (
	contentionClientCount    = 16
	contentionIterationCount = 100
	contendedRowCount        = 5
)

// contentionPattern is a transaction that apps run at READ COMMITTED without a retry. In its statements, HOT stands
// for one of a few existing keys, and FRESH for a key that a few consecutive transactions race to create.
type contentionPattern struct {
	name       string
	statements []string
	// total counts the committed transactions.
	total string
	// mayConflict is set if the pattern is not serializable at READ COMMITTED.
	mayConflict bool
}

var contentionPatterns = []contentionPattern{
	{
		name: "counter", total: "SELECT sum(sold) FROM product",
		statements: []string{"UPDATE product SET sold = sold + 1 WHERE id = HOT"},
	},
	{
		name: "checkout with FOR UPDATE", total: "SELECT sum(sold) FROM product",
		statements: []string{
			"SELECT sold FROM product WHERE id = HOT FOR UPDATE", "INSERT INTO purchase (product_id) VALUES (HOT)",
			"UPDATE product SET sold = sold + 1 WHERE id = HOT",
		},
	},
	{
		name: "checkout, insert first", total: "SELECT sum(sold) FROM product",
		statements: []string{"INSERT INTO purchase (product_id) VALUES (HOT)", "UPDATE product SET sold = sold + 1 WHERE id = HOT"},
	},
	{
		name: "checkout with a plain read", total: "SELECT sum(sold) FROM product", mayConflict: true,
		statements: []string{
			"SELECT sold FROM product WHERE id = HOT", "INSERT INTO purchase (product_id) VALUES (HOT)",
			"UPDATE product SET sold = sold + 1 WHERE id = HOT",
		},
	},
	{
		name: "upsert", total: "SELECT sum(uses) FROM tag",
		statements: []string{"INSERT INTO tag (name) VALUES ('FRESH') ON CONFLICT (name) DO UPDATE SET uses = tag.uses + 1"},
	},
	{
		name: "find or create", total: "SELECT count(*) FROM purchase", mayConflict: true,
		statements: []string{
			"SELECT id FROM tag WHERE name = 'FRESH'", "INSERT INTO tag (name) VALUES ('FRESH') ON CONFLICT DO NOTHING",
			"SELECT id FROM tag WHERE name = 'FRESH'", "INSERT INTO purchase (product_id) VALUES (HOT)",
		},
	},
}

// TestContention logs how often each pattern fails with 40001, and requires that exactly the others took effect.
func TestContention(t *testing.T) {
	for _, pattern := range contentionPatterns {
		t.Run(pattern.name, func(t *testing.T) {
			urls := []string{*contentionURL, *contentionURL}
			if *contentionURL == "" {
				urls[0], urls[1] = startTwoNodes(t)
			}
			admin := sqltest.Connect(t, urls[0])
			admin.Run(fmt.Sprintf(`CREATE TABLE product (id int PRIMARY KEY, sold int DEFAULT 0);
				CREATE TABLE purchase (id serial PRIMARY KEY, product_id int REFERENCES product);
				CREATE TABLE tag (id serial PRIMARY KEY, name text UNIQUE, uses int DEFAULT 1);
				INSERT INTO product SELECT generate_series(0, %d)`, contendedRowCount-1))
			defer admin.Run("DROP TABLE product, purchase, tag")
			var startedCount, failureCount atomic.Int64
			runClients(t, urls, contentionClientCount, contentionIterationCount, func(connection *sqltest.Connection) {
				const racerCount = 4
				keys := strings.NewReplacer("HOT", strconv.Itoa(rand.IntN(contendedRowCount)), "FRESH", fmt.Sprint(startedCount.Add(1)/racerCount))
				for _, text := range slices.Concat([]string{"BEGIN"}, pattern.statements, []string{"COMMIT"}) {
					if code := connection.TryRun(keys.Replace(text)); code != "" {
						assert.True(t, code == "40001" && pattern.mayConflict, "%s: %s", text, code)
						assert.Empty(t, connection.TryRun("ROLLBACK"))
						failureCount.Add(1)
						return
					}
				}
			})
			t.Logf("%d of %d transactions failed", failureCount.Load(), startedCount.Load())
			require.Equal(t, fmt.Sprint(startedCount.Load()-failureCount.Load()), admin.Run(pattern.total))
		})
	}
}
