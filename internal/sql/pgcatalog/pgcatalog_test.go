package pgcatalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/pgcatalog"
	"github.com/baltra/baltradb/internal/sql/sqltest"
	"github.com/baltra/baltradb/internal/sql/types"
)

// everyObjectKind creates one object of each kind that a system relation lists.
const everyObjectKind = `
	CREATE EXTENSION pgcrypto;
	CREATE TYPE mood AS ENUM ('calm');
	CREATE TABLE parent (id serial PRIMARY KEY, gone int, mood mood DEFAULT 'calm', name text COLLATE "C" UNIQUE CHECK (name <> ''));
	CREATE TABLE child (id int GENERATED ALWAYS AS IDENTITY, parent_id int REFERENCES parent, tags text[]);
	ALTER TABLE parent DROP COLUMN gone;
	CREATE INDEX ON child ((id + 1)) INCLUDE (parent_id) WHERE id > 0;
	CREATE INDEX ON child USING gin (tags);
	CREATE VIEW names AS SELECT name FROM parent;
	CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM child;
	CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
	CREATE PROCEDURE run(a int DEFAULT 1) LANGUAGE sql AS 'SELECT 1';
	CREATE TRIGGER keep BEFORE UPDATE ON child FOR EACH ROW WHEN (new.id > 0) EXECUTE FUNCTION keep();
	CREATE POLICY visible ON child USING (id > 0);
	COMMENT ON COLUMN parent.name IS 'comment'`

func getQualifiedName(relation *catalog.Table) string {
	return catalog.Empty.GetSchemaName(relation) + "." + relation.Name
}

// A generator skips the rows that an equality excludes. Grouping computes the expected counts without any equality.
func TestEqualityFiltersKeepEveryMatchingRow(t *testing.T) {
	const maxValueCount = 12
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	connection.Run(everyObjectKind)
	for _, relation := range catalog.ListSystemRelations() {
		name := getQualifiedName(relation)
		for _, column := range relation.Columns {
			if !column.Type.Is(types.Oid) && !column.Type.Is(types.Name) && !column.Type.Is(types.Char) {
				continue
			}
			query := fmt.Sprintf(`SELECT count(*) FROM (SELECT %[2]s AS value, count(*) AS expected FROM %[1]s WHERE %[2]s IS NOT NULL
				GROUP BY 1 ORDER BY 1 DESC LIMIT %[3]d) grouped WHERE expected <> (SELECT count(*) FROM %[1]s WHERE %[2]s = grouped.value)`,
				name, types.QuoteIdentifier(column.Name), maxValueCount)
			require.Equal(t, "0", connection.Run(query), "%s.%s", name, column.Name)
		}
	}
}

func TestSystemRelationsRevealNoOtherTenant(t *testing.T) {
	node := sqltest.StartNode(t)
	sqltest.Connect(t, node.CreateDatabase("secret_app")).Run("CREATE TABLE secret_table (secret_column int)")
	connection := sqltest.Connect(t, node.CreateDatabase("app"))
	connection.Run(everyObjectKind)
	for _, relation := range catalog.ListSystemRelations() {
		query := fmt.Sprintf(`SELECT count(*) FROM %s r WHERE r::text LIKE '%%secret\_%%'`, getQualifiedName(relation))
		require.Equal(t, "0", connection.Run(query), relation.Name)
	}
}

// Every function of one OID accepts the OID of every object, whatever its kind, and an OID that names nothing.
func TestFunctionsAcceptAnyOID(t *testing.T) {
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("app"))
	connection.Run(everyObjectKind)
	results, err := connection.Exec(t.Context(), "SELECT DISTINCT proname FROM pg_proc").ReadAll()
	require.NoError(t, err)
	callCount := 0
	for _, row := range results[0].Rows {
		for _, function := range pgcatalog.LookupFunctions(string(row[0])) {
			if len(function.Parameters) != 1 || function.Parameters[0].Family != types.FamilyOID {
				continue
			}
			callCount++
			connection.Run(fmt.Sprintf(`SELECT %s(n::%s) FROM (SELECT generate_series(16380, 16450) UNION VALUES (0), (1259), (2200)) oids (n)`,
				function.Name, function.Parameters[0]))
		}
	}
	require.Positive(t, callCount)
}
