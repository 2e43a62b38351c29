package app

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	eventsPerScript = 500
	// crossJoinWidth is the number of rows that the cross join pairs with the whole table.
	crossJoinWidth = 100
	maxAmount      = 1000
)

// Runaway is the data of a buggy app, and the answers of a full scan, a cross join and a sort of its large table.
type Runaway struct {
	// Scripts create and load the table.
	Scripts []string
	queries []checkedQuery
}

type checkedQuery struct{ statement, expected string }

// NewRunaway returns the app with a table of rowCount rows, which is positive.
func NewRunaway(rowCount int) *Runaway {
	random := rand.New(rand.NewPCG(uint64(rowCount), 0))
	amounts, payloads, tuples := make([]int, rowCount), make([]string, rowCount), make([]string, rowCount)
	var matchCount int
	for index := range rowCount {
		// Digits of a fixed width sort alike in every collation.
		amounts[index], payloads[index] = random.IntN(maxAmount), fmt.Sprintf("%020d%020d", random.Uint64(), random.Uint64())
		tuples[index] = fmt.Sprintf("(%d, %d, '%s')", index, amounts[index], payloads[index])
		if strings.Contains(payloads[index], "77") {
			matchCount++
		}
	}
	slices.Sort(payloads)
	runaway := &Runaway{
		Scripts: []string{"CREATE TABLE events (id integer PRIMARY KEY, amount integer NOT NULL, payload text NOT NULL);" +
			"CREATE TABLE logs (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), payload text NOT NULL)"},
		queries: []checkedQuery{
			{"SELECT count(*) FROM events WHERE payload LIKE '%77%'", strconv.Itoa(matchCount)},
			{fmt.Sprintf("SELECT count(*) FROM events a CROSS JOIN events b WHERE a.id < %d AND a.amount + b.amount > %d",
				crossJoinWidth, maxAmount), strconv.Itoa(countPairs(amounts))},
			{fmt.Sprintf("SELECT payload FROM events ORDER BY payload OFFSET %d", rowCount-1), payloads[rowCount-1]},
		},
	}
	for chunk := range slices.Chunk(tuples, eventsPerScript) {
		runaway.Scripts = append(runaway.Scripts, "INSERT INTO events VALUES "+strings.Join(chunk, ", "))
	}
	return runaway
}

func countPairs(amounts []int) (pairCount int) {
	for _, left := range amounts[:min(len(amounts), crossJoinWidth)] {
		for _, right := range amounts {
			if left+right > maxAmount {
				pairCount++
			}
		}
	}
	return pairCount
}

func (q checkedQuery) run(connection *client.Connection) error {
	return expectRows(connection, client.Rows{{q.expected}}, q.statement)
}
