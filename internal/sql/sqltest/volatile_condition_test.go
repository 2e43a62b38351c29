package sqltest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	volatileConditionsPerSeed = 60
	// volatileCall stands for the only volatile term of a generated condition.
	volatileCall = "is_odd_call()"
)

// TestGeneratedVolatileConditions puts a condition with one volatile call into each clause that can filter a table, and checks what holds
// for every plan: the call runs at most once for each row, and at least once for each row that it decides. Results of true alternate
// with false, so a call that is shared between rows or repeated for one gives a wrong row or a wrong count.
func TestGeneratedVolatileConditions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			connection, g := Connect(t, StartNode(t).CreateDatabase("subject")), newGenerator(seed)
			tables, indexes := g.makeSchema()
			connection.Run(strings.Join(slices.Concat(tables, indexes), ";"))
			connection.Run(`CREATE SEQUENCE call_count;
				CREATE FUNCTION is_odd_call() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('call_count') % 2 = 1; END $$`)
			for range volatileConditionsPerSeed {
				checkVolatileCondition(t, connection, g)
			}
		})
	}
}

func checkVolatileCondition(t *testing.T, connection *Connection, g *generator) {
	table, condition := g.chooseTable(), g.makeVolatileCondition()
	listIDs := func(query string) (ids []string) {
		results, err := connection.Exec(t.Context(), query).ReadAll()
		require.NoError(t, err, query)
		for _, row := range results[0].Rows {
			ids = append(ids, string(row[0]))
		}
		return ids
	}
	listMatches := func(callResult string) []string {
		return listIDs(fmt.Sprintf("SELECT id FROM %s WHERE %s", table, strings.Replace(condition, volatileCall, callResult, 1)))
	}
	rowCount, requiredIDs, allowedIDs := len(listIDs("SELECT id FROM "+table)), listMatches("false"), listMatches("true")

	definition, source := g.makeFilteredSource(table, condition)
	query := fmt.Sprintf(choose(g, "SELECT id FROM %s", "SELECT id FROM %s ORDER BY a, id LIMIT 100", "SELECT id FROM %s ORDER BY b DESC LIMIT 100",
		"SELECT id FROM %s WHERE id >= 0", "SELECT id FROM %s GROUP BY id", "SELECT id FROM %s FOR UPDATE",
		"SELECT id FROM %s UNION ALL SELECT -1 WHERE false ORDER BY 1 LIMIT 100"), source)
	connection.Run("BEGIN; SELECT setval('call_count', 1, false); " + definition)
	ids := listIDs(query)
	nextValue, err := strconv.Atoi(listIDs("SELECT nextval('call_count')")[0])
	require.NoError(t, err)
	connection.Run("ROLLBACK")

	description, callCount := definition+"; "+query, nextValue-1
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), len(ids), "duplicate rows: %s", description)
	require.Subset(t, ids, requiredIDs, description)
	require.Subset(t, allowedIDs, ids, description)
	require.LessOrEqual(t, callCount, rowCount, description)
	require.GreaterOrEqual(t, callCount, len(allowedIDs)-len(requiredIDs), description)
	require.LessOrEqual(t, len(ids)-len(requiredIDs), (callCount+1)/2, "more rows than results of true: %s", description)
}

// makeVolatileCondition returns a condition that has volatileCall once, and allows no fewer rows if that is true.
func (g *generator) makeVolatileCondition() string {
	makeTerm := func() string {
		if g.flipCoin(60) {
			return choose(g, "id", "id", "a", "b") + " = " + fmt.Sprint(g.IntN(8))
		}
		return g.makeCondition(tableColumns, 0)
	}
	condition := volatileCall
	for range 1 + g.IntN(3) {
		operands := []string{condition, makeTerm()}
		g.Shuffle(len(operands), func(i, j int) { operands[i], operands[j] = operands[j], operands[i] })
		condition = "(" + strings.Join(operands, choose(g, " OR ", " OR ", " AND ")) + ")"
	}
	return condition
}

// makeFilteredSource returns a FROM item with the rows of table that meet condition, and the statements that define it.
func (g *generator) makeFilteredSource(table, condition string) (definition, source string) {
	enablePolicies := fmt.Sprintf("ALTER TABLE %s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; ", table)
	switch query := fmt.Sprintf("SELECT * FROM %s WHERE %s", table, condition); g.IntN(6) {
	case 0:
		return "", "(" + query + ") AS filtered"
	case 1:
		return fmt.Sprintf("CREATE VIEW filtered WITH (security_barrier = %t) AS %s", g.flipCoin(50), query), "filtered"
	case 2:
		return enablePolicies + fmt.Sprintf("CREATE POLICY open ON %s USING (true); CREATE POLICY generated ON %[1]s AS RESTRICTIVE USING (%s)", table, condition), table
	}
	return enablePolicies + fmt.Sprintf("CREATE POLICY generated ON %s USING (%s)", table, condition), table
}
