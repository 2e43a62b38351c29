package parser

import (
	"strings"

	"github.com/maypok86/otter/v2"
	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// The cache of stored expressions holds at most about 10 MB.
const maxCachedExpressionSize, maxCachedExpressionCount = 64, 1024

var storedExpressions = otter.Must(&otter.Options[string, *pg_query.Node]{MaximumSize: maxCachedExpressionCount})

// ParseStoredExpression is ParseExpression for a text of the catalog. Defaults such as now() are the same in most
// databases, so the trees of short texts are shared.
func ParseStoredExpression(text string) (*pg_query.Node, error) {
	if len(text) > maxCachedExpressionSize {
		return ParseExpression(text)
	}
	if node, isCached := storedExpressions.GetIfPresent(text); isCached {
		return node, nil
	}
	node, err := ParseExpression(text)
	if err == nil {
		storedExpressions.Set(strings.Clone(text), node)
	}
	return node, err
}
