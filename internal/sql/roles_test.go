package sql_test

import (
	"fmt"
	"net/url"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/pgwire"
	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/sqltest"
)

const protectedSchema = `
	CREATE ROLE member LOGIN PASSWORD 'secret'; CREATE ROLE service BYPASSRLS; GRANT member, service TO current_user;
	CREATE TABLE note (id int PRIMARY KEY, author text, likes int DEFAULT 0); INSERT INTO note VALUES (1, 'ann'), (2, 'ben');
	GRANT ALL ON note TO member, service; ALTER TABLE note ENABLE ROW LEVEL SECURITY;
	CREATE POLICY own ON note USING (author = current_setting('app.user', true))`

func makeRoleURL(t *testing.T, ownerURL, name, password string) string {
	address, err := url.Parse(ownerURL)
	require.NoError(t, err)
	address.User = url.UserPassword(name, password)
	return address.String()
}

// startProtectedDatabase returns the owner's URL on each of two query nodes.
func startProtectedDatabase(t *testing.T) (string, string) {
	node := sqltest.StartNode(t)
	sqltest.Connect(t, node.CreateDatabase("app")).Run(protectedSchema)
	return node.GetURL("app"), sqltest.StartNodeWithOptions(t, node.Cluster, sql.Options{}, pgwire.Options{}).GetURL("app")
}

func TestRoleLogin(t *testing.T) {
	ownerURL, otherURL := startProtectedDatabase(t)
	owner := sqltest.Connect(t, ownerURL)
	for _, step := range []struct{ statement, name, password, expectedCode string }{
		{"", "member", "secret", ""},
		{"", "member", sqltest.Password, "28P01"},
		{"", "app", "secret", "28P01"},
		{"", "absent", "secret", "28P01"},
		{"BEGIN; ALTER ROLE member PASSWORD 'aborted'; ROLLBACK", "member", "secret", ""},
		{"ALTER ROLE member PASSWORD 'changed'", "member", "secret", "28P01"},
		{"ALTER ROLE member RENAME TO renamed", "renamed", "changed", ""},
		{"CREATE USER member", "member", "changed", "28P01"},
		{"ALTER ROLE renamed VALID UNTIL '2001-01-01'", "renamed", "changed", "28P01"},
		{"ALTER ROLE renamed VALID UNTIL 'infinity' NOLOGIN", "renamed", "changed", "28000"},
		// The secret of RFC 7677's example.
		{"ALTER ROLE member PASSWORD 'SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU='", "member", "pencil", ""},
		{"REVOKE CONNECT ON DATABASE app FROM PUBLIC", "member", "pencil", "42501"},
		{"ALTER ROLE member PASSWORD NULL", "member", "pencil", "28P01"},
	} {
		require.Empty(t, owner.TryRun(step.statement))
		connection, err := pgconn.Connect(t.Context(), makeRoleURL(t, otherURL, step.name, step.password))
		require.Equal(t, step.expectedCode, sqltest.GetCode(err), step)
		if err == nil {
			require.NoError(t, connection.Close(t.Context()))
		}
	}
}

func TestRoleSessionKeepsItsIdentity(t *testing.T) {
	ownerURL, otherURL := startProtectedDatabase(t)
	owner := sqltest.Connect(t, ownerURL)
	owner.Run(`ALTER ROLE member SET "app.user" = 'ann'; ALTER ROLE app SET app.key = 'private'`)
	member := sqltest.Connect(t, makeRoleURL(t, otherURL, "member", "secret"))
	for _, statement := range []string{"RESET ROLE", "SET ROLE NONE", "RESET SESSION AUTHORIZATION", "DISCARD ALL"} {
		member.Run(statement)
		require.Equal(t, "member member 1", member.Run("SELECT concat_ws(' ', current_user, session_user, count(*), current_setting('app.key', true)) FROM note"))
	}
	ownerProcessID := owner.Run("SELECT pg_backend_pid()")
	for _, statement := range []string{
		"SET ROLE app", "SET ROLE service", "SET SESSION AUTHORIZATION app", "ALTER ROLE member BYPASSRLS", "ALTER ROLE service PASSWORD 'x'",
		"ALTER DATABASE app SET work_mem = '1MB'", "SELECT pg_terminate_backend(" + ownerProcessID + ")",
	} {
		require.Equal(t, "42501", member.TryRun(statement), statement)
	}
	require.Equal(t, "<insufficient privilege>", member.Run("SELECT query FROM pg_stat_activity WHERE pid = "+ownerProcessID))
}

func TestRevocationAppliesOnEveryNode(t *testing.T) {
	for _, revocation := range []string{
		"REVOKE service FROM member", "REVOKE ALL ON note FROM service", "REVOKE ALL ON note FROM service; DROP ROLE service",
		"REVOKE USAGE ON SCHEMA public FROM PUBLIC", "ALTER ROLE service NOBYPASSRLS",
	} {
		ownerURL, otherURL := startProtectedDatabase(t)
		owner, member := sqltest.Connect(t, ownerURL), sqltest.Connect(t, makeRoleURL(t, otherURL, "member", "secret"))
		owner.Run("GRANT service TO member")
		member.Run("SET ROLE service; SET row_security = off")
		require.Equal(t, "2", member.Run("SELECT count(*) FROM public.note"))
		owner.Run(revocation)
		require.Equal(t, "42501", member.TryRun("SELECT count(*) FROM public.note"), revocation)
	}
}

func TestIdentityOfARequestNeedsOneRoundTripPerStatement(t *testing.T) {
	sender := &matchCountingSender{isMatch: func([]byte) bool { return true }}
	connection := connectThroughSender(t, sender)
	connection.Run(protectedSchema)
	sender.matchCount.Store(0)
	for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		connection.Run(begin)
		connection.Run("SET LOCAL ROLE service")
		connection.Run("SELECT set_config('role', 'member', true), set_config('app.user', 'ann', true)")
		_, err := connection.ExecParams(t.Context(), "SELECT set_config($1, $2, true)", [][]byte{[]byte("app.user"), []byte("ben")}, nil, nil, nil).Close()
		require.NoError(t, err)
		connection.Run("COMMIT")
		require.EqualValues(t, 3, sender.matchCount.Swap(0), begin)
	}
}

// The sessions share one statement text and one row, which the owner's patches, batches and forwarded statements update.
func TestContendedUpdatesKeepTheirRoles(t *testing.T) {
	const updateCount = 40
	ownerURL, otherURL := startProtectedDatabase(t)
	var group sync.WaitGroup
	for _, address := range []string{ownerURL, otherURL} {
		for setup, expected := range map[string]string{
			"RESET ROLE": "app", "SET ROLE service": "service", `SET ROLE member; SET "app.user" = ann`: "member", `SET ROLE member; SET "app.user" = ben`: "",
		} {
			connection := sqltest.Connect(t, address)
			connection.Run(setup)
			group.Go(func() {
				for range updateCount {
					connection.Run("UPDATE note SET likes = likes + 1 WHERE id = 1")
					assert.Equal(t, expected, connection.Run("UPDATE note SET likes = likes + 1 WHERE id = 1 RETURNING current_user"))
				}
			})
		}
	}
	group.Wait()
	require.Equal(t, fmt.Sprint(2*3*2*updateCount), sqltest.Connect(t, ownerURL).Run("SELECT likes FROM note WHERE id = 1"))
}

// The probe of a join takes a round trip of its own for the outer rows, on which it evaluates the inner keys.
func TestProbeReadsNoHiddenJoinKey(t *testing.T) {
	connection := connectToTickets(t, sqltest.StartNode(t), "helpdesk", formatTicketRows("closed", "open"))
	connection.Run(`CREATE ROLE member ROLE current_user; GRANT SELECT ON users, tickets TO member;
		ALTER TABLE users ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON users USING (name = current_user)`)
	const query = "SELECT count(*) FROM users u LEFT JOIN tickets t ON t.user_id = length(u.country) WHERE u.id BETWEEN 7 AND 7"
	require.Contains(t, explainAnalyze(t, connection, query), "Probe Round Trips: 3]")
	connection.Run("SET ROLE member")
	require.Contains(t, explainAnalyze(t, connection, query), "Probe Round Trips: 1]")
}

// PostgreSQL 17.10 evaluates the condition first, and so shows the hidden value in its error.
func TestConflictConditionSeesNoHiddenRow(t *testing.T) {
	ownerURL, _ := startProtectedDatabase(t)
	connection := sqltest.Connect(t, ownerURL)
	connection.Run(`SET ROLE member; SET "app.user" = ann`)
	require.Equal(t, "42501", connection.TryRun("INSERT INTO note VALUES (2, 'ann') ON CONFLICT (id) DO UPDATE SET likes = 1 WHERE note.author::int = 1"))
}
