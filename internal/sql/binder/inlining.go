package binder

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/parser"
	"github.com/baltra/baltradb/internal/sql/types"
)

// IsInlinable reports whether PostgreSQL inlines function: one query that only reads, or, unless it returns a set,
// one expression without a subquery.
func IsInlinable(function *catalog.Function) bool {
	if function.Language != catalog.LanguageSQL || function.SecurityDefiner || len(function.Settings) > 0 || function.ReturnType.Is(types.Void) ||
		function.ReturnsSet && (function.Strict || function.Volatility == catalog.Volatile) {
		return false
	}
	body := function.Body
	if function.HasStandardBody {
		body, _ = catalog.ConvertReturnBody(body)
	}
	statements, err := parser.Parse(body)
	if err != nil || len(statements) != 1 || statements[0].AST.GetSelectStmt() == nil {
		return false
	}
	isAllowed := true
	err = protorange.Range(statements[0].AST.ProtoReflect(), func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			switch node := message.Interface().(type) {
			case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.IntoClause:
				isAllowed = false
			case *pg.SelectStmt:
				isAllowed = isAllowed && (function.ReturnsSet || node == statements[0].AST.GetSelectStmt() && len(node.FromClause) == 0)
			}
		}
		return nil
	})
	return isAllowed && err == nil
}
