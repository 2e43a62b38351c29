package parser

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitScript(t *testing.T) {
	for text, expected := range map[string][]string{
		"SELECT 1":                            nil,
		"SELECT 1;; -- ;":                     nil,
		"SELECT 1; SELECT 2 -- \x00":          nil,
		"; SELECT ';' /* ; */;\n\nEND":        {"SELECT ';' /* ; */", "END"},
		`DO $$ ; $$;SELECT E'\';', 1 AS ";";`: {"DO $$ ; $$", `SELECT E'\';', 1 AS ";"`},
		"SELECT 1; SELECT 'a;":                {"SELECT 1", "SELECT 'a;"},
		"CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2); SELECT 3":     nil,
		"SELECT 1; CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1; END;": nil,
	} {
		var actual []string
		for _, statement := range SplitScript(text) {
			require.Equal(t, statement.Text, text[statement.Offset:][:len(statement.Text)])
			actual = append(actual, statement.Text)
		}
		require.Equal(t, expected, actual, text)
	}
}
