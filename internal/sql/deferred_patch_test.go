package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestBlindUpdatesOfAContendedRowDoNotWait(t *testing.T) {
	const increment = "UPDATE post SET likes = coalesce(likes, 0) + 1 WHERE id = 1"
	// Each case starts with two open blocks that have both incremented the row.
	for name, run := range map[string]func(t *testing.T, node *sqltest.Node, first, second *sqltest.Connection) (expected string){
		"both commit": func(_ *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			second.Run("INSERT INTO comment VALUES (1, 1); COMMIT")
			second.Run(increment)
			first.Run("COMMIT")
			return "3"
		},
		"returned key": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			second.Run("ROLLBACK; SET lock_timeout = 20")
			require.Equal(t, "55P03", second.TryRun("BEGIN; "+increment+" RETURNING id, likes"))
			second.Run("ROLLBACK; RESET lock_timeout")
			second.Run("BEGIN")
			require.Equal(t, "1", second.Run(increment+" RETURNING id"))
			require.Empty(t, second.Run("UPDATE post SET likes = likes + 1 WHERE id = 9 RETURNING id"))
			second.Run("COMMIT")
			first.Run("COMMIT")
			return "2"
		},
		"read": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			finish := startStatement(t, first, "SELECT 1 / (likes / 2) FROM post WHERE title = 'first'")
			second.Run("COMMIT")
			require.Empty(t, finish())
			first.Run(increment + "; COMMIT")
			return "3"
		},
		"both read": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			finish := startStatement(t, first, increment+"; COMMIT")
			second.Run(increment + "; COMMIT")
			require.Empty(t, finish())
			return "4"
		},
		"savepoint": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			second.Run("ROLLBACK")
			first.Run("SAVEPOINT s; UPDATE post SET likes = 50 WHERE id = 1; ROLLBACK TO s")
			require.Equal(t, "1", first.Run("SELECT sum(likes) FROM post"))
			first.Run("COMMIT")
			return "1"
		},
		"read in a savepoint": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			second.Run("ROLLBACK; SET lock_timeout = 20")
			require.Equal(t, "1", first.Run("SAVEPOINT s; SELECT likes FROM post WHERE id = 1"))
			first.Run("ROLLBACK TO s")
			require.Equal(t, "55P03", second.TryRun("BEGIN; SELECT likes FROM post WHERE id = 1"))
			second.Run("ROLLBACK")
			first.Run("COMMIT")
			return "1"
		},
		"deletion waits": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			second.Run("COMMIT; SET lock_timeout = 20")
			require.Equal(t, "55P03", second.TryRun("DELETE FROM post WHERE id = 1"))
			require.Equal(t, "55P03", second.TryRun("UPDATE post SET likes = NULL WHERE id = 1"))
			require.Equal(t, "55P03", second.TryRun("SELECT FROM post WHERE id = 1 FOR UPDATE"))
			first.Run("COMMIT")
			return "2"
		},
		"absent row and NULL": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			first.Run("UPDATE post SET likes = likes + 1 WHERE id = 9")
			first.Run("UPDATE post SET likes = coalesce(likes, 6) + 1 WHERE id = 2")
			first.Run("COMMIT")
			second.Run("COMMIT")
			require.Equal(t, "7", first.Run("SELECT sum(likes) FROM post WHERE id > 1"))
			return "2"
		},
		"overflow": func(t *testing.T, _ *sqltest.Node, first, second *sqltest.Connection) string {
			second.Run("ROLLBACK; SET lock_timeout = 20")
			require.Equal(t, "55P03", second.TryRun("UPDATE post SET likes = 2147483647 WHERE id = 1"))
			second.Run("UPDATE post SET likes = 2147483646 WHERE id = 1")
			for _, statement := range []string{increment, "BEGIN; " + increment, "BEGIN; UPDATE post SET likes = NULL WHERE id = 1"} {
				require.Equal(t, "55P03", second.TryRun(statement), statement)
				second.Run("ROLLBACK")
			}
			first.Run("COMMIT")
			require.Equal(t, "22003", second.TryRun("BEGIN; "+increment))
			return "2147483647"
		},
		"split": func(_ *testing.T, node *sqltest.Node, first, second *sqltest.Connection) string {
			second.Run("COMMIT")
			node.Cluster.SplitByIndex("app", 8)
			first.Run("INSERT INTO comment VALUES (1, 1); COMMIT")
			return "2"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := sqltest.StartNode(t)
			url := node.CreateDatabase("app")
			first, second := sqltest.Connect(t, url), sqltest.Connect(t, url)
			first.Run(`CREATE TABLE post (id int PRIMARY KEY, title text, likes int); CREATE TABLE comment (id int PRIMARY KEY, post_id int REFERENCES post);
				INSERT INTO post VALUES (1, 'first', 0), (2, 'second', NULL)`)
			for attemptCount := 0; ; attemptCount++ {
				require.Less(t, attemptCount, 200)
				first.Run("BEGIN; " + increment)
				if second.TryRun("BEGIN; SET LOCAL lock_timeout = 1; "+increment+"; SET LOCAL lock_timeout = 0") == "" {
					break
				}
				first.Run("ROLLBACK")
				second.Run("ROLLBACK")
			}
			expected := run(t, node, first, second)
			require.Equal(t, expected, first.Run("SELECT likes FROM post WHERE id = 1"))
		})
	}
}
