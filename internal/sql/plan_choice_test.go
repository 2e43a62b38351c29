package sql_test

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const ticketSchema = `
	CREATE TABLE users (id int PRIMARY KEY, country text, name text);
	CREATE INDEX users_country ON users (country);
	CREATE TABLE tickets (id int PRIMARY KEY, user_id int, status text, created int, title text);
	CREATE INDEX tickets_status ON tickets (status);
	CREATE INDEX tickets_user ON tickets (user_id);
	CREATE INDEX tickets_created ON tickets (created)`

// formatTicketRows returns a script that gives user 1 half of the tickets, and rareStatus to the 5 oldest.
func formatTicketRows(commonStatus, rareStatus string) string {
	return fmt.Sprintf(`
		INSERT INTO users SELECT n, CASE WHEN n %% 500 = 8 THEN 'IS' ELSE 'US' END, 'user' FROM generate_series(1, 2000) n;
		INSERT INTO tickets SELECT n, CASE WHEN n %% 2 = 0 THEN 1 ELSE n %% 2000 + 1 END, CASE WHEN n <= 5 THEN '%s' ELSE '%s' END, n, 'title'
		FROM generate_series(1, 12000) n`, rareStatus, commonStatus)
}

func connectToTickets(t *testing.T, node *sqltest.Node, databaseName, rowScript string) *sqltest.Connection {
	connection := sqltest.Connect(t, node.CreateDatabase(databaseName))
	connection.Run(ticketSchema)
	connection.Run(rowScript)
	connection.Run("VACUUM")
	return connection
}

// explainAnalyze returns the executed plan of query as one line.
func explainAnalyze(t *testing.T, connection *sqltest.Connection, query string) string {
	results, err := connection.Exec(t.Context(), "EXPLAIN ANALYZE "+query).ReadAll()
	require.NoError(t, err)
	return fmt.Sprintf("%s", results[0].Rows)
}

// findMaxRowCount returns the most rows, or restarts, of any operator of an executed plan.
func findMaxRowCount(executedPlan string) (maxRowCount int) {
	for _, match := range regexp.MustCompile(`rows=(\d+) loops=(\d+)`).FindAllStringSubmatch(executedPlan, -1) {
		rowCount, _ := strconv.Atoi(match[1])
		loopCount, _ := strconv.Atoi(match[2])
		maxRowCount = max(maxRowCount, max(rowCount, 1)*loopCount)
	}
	return maxRowCount
}

func TestPlanFollowsSkewedData(t *testing.T) {
	connection := connectToTickets(t, sqltest.StartNode(t), "helpdesk", formatTicketRows("closed", "open"))
	const join = "SELECT max(name), max(title) FROM users u JOIN tickets t ON t.user_id = u.id WHERE "
	for query, expectedIndex := range map[string]string{
		"SELECT max(title) FROM tickets WHERE status = 'closed' AND user_id = 8":          "tickets_user",
		"SELECT max(title) FROM tickets WHERE status = 'open' AND user_id = 1":            "tickets_status",
		"SELECT max(title) FROM tickets WHERE status = 'closed' AND created > 11990":      "tickets_created",
		"SELECT title FROM tickets WHERE status = 'closed' ORDER BY created DESC LIMIT 5": "tickets_created",
		"SELECT title FROM tickets WHERE status = 'open' ORDER BY created DESC LIMIT 5":   "tickets_status",
		join + "country = 'IS' AND status = 'closed'":                                     "users_country",
		join + "country = 'US' AND status = 'open'":                                       "tickets_status",
	} {
		executedPlan := explainAnalyze(t, connection, query)
		require.Contains(t, executedPlan, expectedIndex, query)
		require.Less(t, findMaxRowCount(executedPlan), 100, executedPlan)
	}
}

func TestRewrittenQueriesReadFewRows(t *testing.T) {
	connection := connectToTickets(t, sqltest.StartNode(t), "helpdesk", formatTicketRows("closed", "open"))
	connection.Run("CREATE INDEX ON tickets USING gin ((ARRAY[status]))")
	const countUsers = "SELECT count(*) FROM users u WHERE "
	for query, expected := range map[string]string{
		countUsers + "EXISTS (SELECT 1 FROM tickets WHERE user_id = u.id AND status = 'open' LIMIT 1)":                     "4",
		countUsers + "country = 'IS' AND id IN (SELECT user_id FROM tickets WHERE status = 'closed')":                      "4",
		countUsers + "country = 'IS' AND id NOT IN (SELECT user_id FROM tickets WHERE user_id IS NOT NULL)":                "0",
		"SELECT count(*) FROM users u LEFT JOIN tickets t ON user_id = u.id WHERE u.id < 10 AND t.id IS NULL":              "4",
		"SELECT count(*) FROM users u JOIN tickets ON user_id = u.id WHERE country = 'IS' AND ARRAY[status] @> '{closed}'": "24",
		"SELECT count(*) FROM users u JOIN tickets ON user_id = u.id WHERE country = 'US' AND ARRAY[status] @> '{open}'":   "5",
		"SELECT count(*) FROM tickets WHERE id = 77 OR ARRAY[status] @> '{open}'":                                          "6",
		"SELECT count(title) FROM tickets WHERE id < 3 OR created > 11990":                                                 "12",
		"SELECT id FROM tickets WHERE created < 50 OR created = 50 AND id < 50 ORDER BY created DESC, id DESC LIMIT 1":     "49",
		"SELECT created FROM tickets UNION SELECT id FROM users ORDER BY 1 LIMIT 1 OFFSET 4":                               "5",
	} {
		require.Equal(t, expected, connection.Run(query), query)
		executedPlan := explainAnalyze(t, connection, query)
		require.Less(t, findMaxRowCount(executedPlan), 100, executedPlan)
	}
}

func TestPatternParameterBoundsIndexScan(t *testing.T) {
	connection := connectToTickets(t, sqltest.StartNode(t), "helpdesk", "INSERT INTO users VALUES (1, 'IS'), (2, 'IT'), (3, 'US'), (4, NULL)")
	run := func(query string, pattern []byte) string {
		result := connection.ExecParams(t.Context(), query, [][]byte{pattern}, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		return fmt.Sprintf("%s", result.Rows)
	}
	const query = "SELECT sum(id) FROM users WHERE country LIKE $1"
	require.Contains(t, run("EXPLAIN "+query, []byte("I%")), "users_country")
	for pattern, expected := range map[string]string{"I%": "[[3]]", "%S": "[[4]]", "IT": "[[2]]", "": "[[]]"} {
		require.Equal(t, expected, run(query, []byte(pattern)), pattern)
	}
	require.Equal(t, "[[]]", run(query, nil))
}

func TestSharedPlanFollowsParametersAndDatabase(t *testing.T) {
	node := sqltest.StartNode(t)
	first, second := connectToTickets(t, node, "first", formatTicketRows("closed", "open")), connectToTickets(t, node, "second", formatTicketRows("open", "closed"))
	const query = "SELECT title FROM tickets WHERE status = $1 ORDER BY created DESC LIMIT 5"
	requireIndex := func(connection *sqltest.Connection, status, expectedIndex string) {
		result := connection.ExecParams(t.Context(), "EXPLAIN ANALYZE "+query, [][]byte{[]byte(status)}, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Contains(t, fmt.Sprintf("%s", result.Rows), expectedIndex)
	}
	for range 3 {
		requireIndex(first, "closed", "tickets_created")
		requireIndex(second, "closed", "tickets_status")
		requireIndex(first, "open", "tickets_status")
		requireIndex(second, "open", "tickets_created")
	}
}

func TestSmallTablesAreProbedUntilKnownAndAfterGrowth(t *testing.T) {
	connection := connectToTickets(t, sqltest.StartNode(t), "helpdesk", "SELECT 1")
	const query = "SELECT title FROM tickets WHERE status = 'closed' ORDER BY created DESC LIMIT 5"
	require.Contains(t, explainAnalyze(t, connection, query), "Probe Round Trips: 1]")
	require.NotContains(t, explainAnalyze(t, connection, query), "Probe")
	connection.Run(formatTicketRows("closed", "open"))
	require.Contains(t, explainAnalyze(t, connection, query), "tickets_status")
	require.Contains(t, explainAnalyze(t, connection, query), "tickets_created")
}

func TestProbeTakesNoLockAndWaitsForNone(t *testing.T) {
	node := sqltest.StartNode(t)
	reader := connectToTickets(t, node, "helpdesk", formatTicketRows("closed", "open"))
	const query = "SELECT count(title) FROM tickets WHERE status = 'closed' AND user_id = %d"
	reader.Run("BEGIN; LOCK TABLE tickets")
	require.Equal(t, "6", reader.Run(fmt.Sprintf(query, 8)))
	reader.Run("COMMIT")

	reader.Run("BEGIN")
	reader.Run("UPDATE users SET name = 'reader' WHERE id = 1")
	require.Equal(t, "6", reader.Run(fmt.Sprintf(query, 10)))
	writer := sqltest.Connect(t, node.GetURL("helpdesk"))
	writer.Run("SET lock_timeout = '5s'")
	writer.Run("DELETE FROM tickets WHERE id = 6")
	reader.Run("COMMIT")
}

func TestSemiJoinLooksUpFrequentKeyOnce(t *testing.T) {
	connection := connectToTickets(t, sqltest.StartNode(t), "helpdesk", formatTicketRows("closed", "open"))
	// A writer keeps its lookups. Each of user 1's tickets would read all 6,000.
	executedPlan := explainAnalyze(t, connection, `DELETE FROM tickets t WHERE id <= 200 AND NOT EXISTS (
		SELECT FROM tickets other WHERE other.user_id = t.user_id AND other.id % 4 = 1 AND other.title >= t.title)`)
	require.Contains(t, executedPlan, "Lookup Anti Join (actual rows=150 ")
	require.Regexp(t, `\[Round Trips: \d\d?\]`, executedPlan)

	executedPlan = explainAnalyze(t, connection, `DELETE FROM tickets t WHERE id BETWEEN 201 AND 400 AND (created = 0 OR EXISTS (
		SELECT 1 FROM tickets other WHERE other.user_id = t.user_id AND other.id % 4 = 1 LIMIT 1))`)
	require.Contains(t, executedPlan, "Delete on tickets t (actual rows=50 ")
	require.Contains(t, executedPlan, "loops=101)")
}

func TestUnderestimatedSemiJoinDoesNotRescan(t *testing.T) {
	connection := connectToTickets(t, sqltest.StartNode(t), "helpdesk", formatTicketRows("closed", "open"))
	connection.Run("DROP INDEX tickets_user")
	require.NotContains(t, explainAnalyze(t, connection, `SELECT id FROM users WHERE id IN (SELECT user_id FROM tickets WHERE id > 10)
		ORDER BY country LIMIT 2`), "Nested Loop")
}
