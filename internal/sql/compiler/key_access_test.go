package compiler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyAccessHasOnlyEqualitiesOnOneTable(t *testing.T) {
	for text, expected := range map[string]bool{
		`SELECT "t"."a" FROM "public"."t" WHERE ("t"."id" = $1 AND 1=1) LIMIT $2 OFFSET $3`: true,
		"SELECT * FROM t WHERE id = ANY($1::int[]) AND deleted_at IS NULL":                  true,
		"UPDATE t SET a = a + 1, updated_at = now() WHERE id = -1 RETURNING *":              true,
		"INSERT INTO t (id, a) VALUES ($1, lower($2))":                                      true,
		"SELECT * FROM t":                                   false,
		"SELECT * FROM t WHERE id > 1":                      false,
		"SELECT * FROM t WHERE md5(a) = $1":                 false,
		"SELECT * FROM generate_series(1, 9) n WHERE n = 0": false,
		"SELECT * FROM t JOIN u USING (id) WHERE id = 1":    false,
		"INSERT INTO t SELECT * FROM u WHERE id = 1":        false,
		"DO $$ BEGIN DELETE FROM t WHERE id = 1; END $$":    false,
	} {
		require.Equal(t, expected, mayBeKeyAccess(text), text)
	}
}
