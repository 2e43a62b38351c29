package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const hiddenRowSchema = `CREATE ROLE member; GRANT member TO current_user;
	CREATE TABLE account (id int PRIMARY KEY, author text, email text UNIQUE, note text);
	INSERT INTO account VALUES (1, 'ada', 'a'), (2, 'bob', 'b');
	GRANT ALL ON account TO member; ALTER TABLE account ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON account USING (author = 'ada')`

// readBesideBlock returns the SQLSTATE of query in a block of member, while a block of owner idles after statement.
func readBesideBlock(owner, member *sqltest.Connection, statement, query string) string {
	owner.Run("BEGIN")
	defer owner.Run("ROLLBACK")
	owner.Run(statement)
	member.Run("BEGIN; SET LOCAL ROLE member; SET LOCAL lock_timeout = 50")
	defer member.Run("ROLLBACK")
	return member.TryRun(query)
}

func TestBlockWaitsForAWriteOnlyIfItsPolicyShowsTheRow(t *testing.T) {
	forEachLayout(t, hiddenRowSchema, func(t *testing.T, owner, member *sqltest.Connection) {
		for statement, expectedCode := range map[string]string{
			"UPDATE account SET note = 'x' WHERE id = 2":     "",
			"DELETE FROM account WHERE id = 2":               "",
			"UPDATE account SET note = 'x' WHERE id = 1":     "55P03",
			"UPDATE account SET author = 'ada' WHERE id = 2": "55P03",
		} {
			for _, query := range []string{"SELECT * FROM account FOR UPDATE NOWAIT", "SELECT * FROM account WHERE id IN (1, 2) FOR SHARE NOWAIT"} {
				require.Equal(t, expectedCode, readBesideBlock(owner, member, statement, query), "%s beside %s", query, statement)
			}
		}
	})
}

func TestBlockDoesNotWaitForTheLockOfAHiddenRow(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("app")
	owner, member := sqltest.Connect(t, url), sqltest.Connect(t, url)
	owner.Run(hiddenRowSchema)
	// Under a policy, the holder's read precedes its row lock, so home expects its write and lets no update lock pass.
	owner.Run(`CREATE ROLE author; GRANT author TO current_user; GRANT ALL ON account TO author;
		CREATE POLICY known ON account TO author USING (author = 'bob'); SET ROLE author`)
	for _, statement := range []string{"SELECT id FROM account WHERE id = 2 FOR UPDATE", "UPDATE account SET note = 'x' WHERE id = 2"} {
		for _, query := range []string{"SELECT * FROM account WHERE id = 2", "UPDATE account SET note = 'y' WHERE id = 2", "DELETE FROM account WHERE email = 'b'"} {
			require.Empty(t, readBesideBlock(owner, member, statement, query), "%s beside %s", query, statement)
		}
	}
	require.Equal(t, "55P03", readBesideBlock(owner, member, "SELECT id FROM account WHERE id = 1 FOR UPDATE", "UPDATE account SET note = 'y' WHERE id = 1"))
}
