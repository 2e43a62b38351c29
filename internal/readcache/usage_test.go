package readcache_test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/readcache"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

var requestUnitsPattern = regexp.MustCompile(`Request Units: ([0-9.]+)`)

// measurePrice returns the first decile of the prices of several runs, which excludes the fills of storage's pages, any charge for CPU time,
// and a single low price.
func (s *shop) measurePrice(connection *sqltest.Connection, query string) float64 {
	var prices []float64
	for range 40 {
		results, err := connection.Exec(s.Context(), "EXPLAIN ANALYZE "+query).ReadAll()
		require.NoError(s, err)
		price, err := strconv.ParseFloat(requestUnitsPattern.FindStringSubmatch(fmt.Sprintf("%s", results[0].Rows))[1], 64)
		require.NoError(s, err)
		prices = append(prices, price)
	}
	slices.Sort(prices)
	return prices[len(prices)/10]
}

func TestPricesEqualThoseOfStorage(t *testing.T) {
	if invariants.Enabled {
		t.Skip("instrumented code exceeds the cost model, and is charged its CPU time")
	}
	s := startShop(t, readcache.ModeAlways)
	s.writer.Run(`INSERT INTO item SELECT id, id % 20 + 1, 1, 'note' FROM generate_series(201, 10000) id;
		CREATE TABLE document (id int PRIMARY KEY, body text); INSERT INTO document SELECT id, repeat('b', 10000) FROM generate_series(1, 200) id`)
	s.requireSumUntilCached("10000")
	for _, query := range []string{
		"SELECT note FROM item WHERE id = 7",
		"SELECT note FROM item WHERE parent_id = 7 ORDER BY id LIMIT 40",
		"SELECT note FROM item WHERE parent_id = 7",
		"SELECT note FROM item ORDER BY parent_id LIMIT 3000",
		"SELECT note FROM item WHERE id = ANY (ARRAY(SELECT generate_series(1, 9000, 15)))",
		"SELECT count(*) FROM item",
		"SELECT * FROM item",
		sumQuery + " WHERE note LIKE 'x%'",
		"SELECT body FROM document WHERE id = 7",
		"SELECT body FROM document WHERE id < 9",
		"SELECT body FROM document",
	} {
		readCount := s.statistics.ReadCount.Load()
		expected, actual := s.measurePrice(s.writer, query), s.measurePrice(s.reader, query)
		t.Logf("%.2f without the cache and %.2f with it: %s", expected, actual, query)
		assert.Greater(t, s.statistics.ReadCount.Load(), readCount, query)
		assert.InEpsilon(t, expected, actual, 0.1, query)
	}
}
