package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestSharedPlansAreSeparatedByRoleAndSearchPath(t *testing.T) {
	node := sqltest.StartNode(t)
	var connections []*sqltest.Connection
	for _, name := range []string{"neighbor", "shop"} {
		connection := sqltest.Connect(t, node.CreateDatabase(name))
		connection.Run(protectedSchema + `; CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA ab;
			CREATE VIEW a.origin AS SELECT 'a'; CREATE VIEW b.origin AS SELECT 'b'; CREATE VIEW ab.origin AS SELECT 'ab'`)
		connections = append(connections, connection)
	}
	for _, connection := range connections {
		for _, example := range [][3]string{
			{"SET search_path = a, b", "TABLE origin", "a"}, {"SET search_path = b, a", "TABLE origin", "b"}, {"SET search_path = ab", "TABLE origin", "ab"},
			{"RESET search_path", "SELECT count(*) FROM note", "2"}, {"SET ROLE member", "SELECT count(*) FROM note", "0"},
			{"SET ROLE service", "SELECT count(*) FROM note", "2"},
		} {
			connection.Run(example[0])
			require.Equal(t, example[2], connection.Run(example[1]), example[0])
		}
	}
}
