package parser

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// ParsePLpgSQL returns the library's JSON tree of the body of one CREATE FUNCTION or DO statement.
func ParsePLpgSQL(text string) (string, error) {
	statement, err := ParseStatement(text)
	if err != nil {
		return "", err
	}
	options := statement.GetCreateFunctionStmt().GetOptions()
	if block := statement.GetDoStmt(); block != nil {
		options = block.Args
	}
	// The library aborts the process if there is no body.
	err = sqlstate.Errorf(sqlstate.InvalidFunctionDefinition, "no function body specified")
	for _, option := range options {
		if definition := option.GetDefElem(); definition.GetDefname() == "as" {
			body := definition.Arg
			if items := body.GetList().GetItems(); len(items) > 0 {
				body = items[len(items)-1]
			}
			_, err = CheckLimits(body.GetString_().GetSval())
		}
	}
	if err != nil {
		return "", err
	}
	tree, err := pg_query.ParsePlPgSqlToJSON(text)
	if err != nil {
		return "", convertError(err)
	}
	return tree, nil
}
