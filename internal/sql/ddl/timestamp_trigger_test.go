package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

// Only a superuser can create moddatetime in PostgreSQL, so this is not among the recorded tests.
func TestTimestampTrigger(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	connection.Run(`SET TimeZone = 'Asia/Tokyo'; CREATE SCHEMA extensions; CREATE EXTENSION moddatetime SCHEMA extensions;
		CREATE TABLE notes (body text, updated timestamptz DEFAULT '2020-01-01', local timestamp);
		CREATE TRIGGER a BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION extensions.moddatetime(updated);
		CREATE TRIGGER b BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION extensions.moddatetime('local');
		INSERT INTO notes VALUES ('draft')`)
	require.Equal(t, "t", connection.Run("UPDATE notes SET body = 'final' RETURNING updated = now() AND local = localtimestamp"))
	require.Equal(t, "CREATE TRIGGER a BEFORE UPDATE ON public.notes FOR EACH ROW EXECUTE FUNCTION extensions.moddatetime('updated')",
		connection.Run("SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'a'"))
	require.Equal(t, "42883", connection.TryRun("CREATE TRIGGER c BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION moddatetime(updated)"))
	require.Equal(t, "42804", connection.TryRun("CREATE TRIGGER c BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION extensions.moddatetime(body); UPDATE notes SET body = ''"))
	require.Equal(t, "2BP01", connection.TryRun("DROP EXTENSION moddatetime"))
	require.Equal(t, "0", connection.Run("DROP EXTENSION moddatetime CASCADE; SELECT count(*) FROM pg_trigger"))
}

func TestDefaultWithAnInputFunction(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	connection.Run("CREATE TABLE users (id uuid PRIMARY KEY DEFAULT uuid_in(overlay(md5(random()::text) placing '4' from 13)::cstring))")
	require.Equal(t, "4", connection.Run("INSERT INTO users VALUES (DEFAULT), (DEFAULT) RETURNING substr(id::text, 15, 1)"))
	require.Equal(t, "uuid_in((OVERLAY(md5((random())::text) PLACING '4'::text FROM 13))::cstring)", connection.Run("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef"))
}
