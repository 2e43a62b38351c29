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

const policyFunctionSchema = `; CREATE TABLE friend (name text, owner text); INSERT INTO friend VALUES ('ada', 'ada'), (NULL, 'ada'), ('bob', 'bob');
	GRANT SELECT ON friend TO member; CREATE SEQUENCE call_count; GRANT ALL ON SEQUENCE call_count TO member;
	CREATE FUNCTION uid() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('app.name') $$;
	CREATE FUNCTION list_friends() RETURNS text[] LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = public AS
		'BEGIN RETURN ARRAY(SELECT name FROM friend WHERE owner = uid() AND name IS NOT NULL); END';
	CREATE FUNCTION count_call() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN CASE nextval('call_count') WHEN 1 THEN 'ada' WHEN 2 THEN 'bob' END; END $$`

// The database has one range: a split one waits for the row lock of a hidden row under any policy.
func TestStorageTestsTheFunctionOrSubqueryOfAPolicy(t *testing.T) {
	url := sqltest.StartNode(t).CreateDatabase("app")
	owner, member := sqltest.Connect(t, url), sqltest.Connect(t, url)
	owner.Run(hiddenRowSchema + policyFunctionSchema)
	member.Run("SET app.name = ada")
	for _, policy := range []string{
		"author = uid()", "author = (SELECT uid())", "uid() = author OR note = 'public'", "author = ANY (list_friends())",
		"author IN (SELECT name FROM friend WHERE owner = uid())", "author = ANY (ARRAY(SELECT name FROM friend WHERE owner = uid() AND name > ''))",
		"id = 1 OR author IN (SELECT name FROM friend WHERE false)",
	} {
		owner.Run("ALTER POLICY own ON account USING (" + policy + ")")
		require.Equal(t, "{1}", member.Run("SET LOCAL ROLE member; SELECT array_agg(id) FROM account"), policy)
		for statement, expectedCode := range map[string]string{"UPDATE account SET note = 'x' WHERE id = 2": "", "UPDATE account SET note = 'x' WHERE id = 1": "55P03"} {
			for _, query := range []string{"SELECT * FROM account", "SELECT * FROM account WHERE id IN (1, 2)", "UPDATE account SET note = 'y'"} {
				require.Equal(t, expectedCode, readBesideBlock(owner, member, statement, query), "%s beside %s under %s", query, statement, policy)
			}
		}
	}
}

func TestEarlyEvaluationOfAPolicyChangesNoOutcome(t *testing.T) {
	forEachLayout(t, hiddenRowSchema+policyFunctionSchema, func(t *testing.T, session, _ *sqltest.Connection) {
		for policy, expected := range map[string]string{
			// app.name is not set.
			"note IS NULL OR author = uid()": "2", "email = 'a' OR author = uid()": "42704",
			"note IS NULL OR author = (SELECT name FROM friend)": "2", "email = 'a' OR author = (SELECT name FROM friend)": "21000",
			"note IS NULL OR author IN (SELECT uid())": "2", "email = 'a' OR author IN (SELECT uid())": "42704",
			// A STABLE routine with an effect runs once for each row, and never more often.
			"author = count_call()": "2",
		} {
			session.Run("BEGIN; ALTER POLICY own ON account USING (" + policy + "); SET LOCAL ROLE member")
			require.Equal(t, expected, queryValueOrCode(t, session, "SELECT count(*) FROM account"), policy)
			session.Run("ROLLBACK")
		}
	})
}

// The first condition of the policy ends the recursion. A second early evaluation for each level would double the calls of that level.
func TestPolicyCallsARoutineThatReadsItsOwnTable(t *testing.T) {
	const schema = hiddenRowSchema + `; CREATE FUNCTION get_own_email() RETURNS text LANGUAGE sql STABLE AS 'SELECT email FROM account WHERE id = 1'`
	forEachLayout(t, schema, func(t *testing.T, session, _ *sqltest.Connection) {
		for policy, expected := range map[string]string{
			"id = 1 OR email = get_own_email() OR note = get_own_email()":                     "1",
			"id = 1 OR email = (SELECT get_own_email()) OR note = (SELECT get_own_email())":   "1",
			"id = 1 OR email IN (SELECT get_own_email()) OR note IN (SELECT get_own_email())": "1",
			"email = get_own_email()": "54001",
		} {
			session.Run("BEGIN; ALTER POLICY own ON account USING (" + policy + "); SET LOCAL ROLE member; SET LOCAL statement_timeout = '2min'")
			require.Equal(t, expected, queryValueOrCode(t, session, "SELECT count(*) FROM account"), policy)
			session.Run("ROLLBACK")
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
