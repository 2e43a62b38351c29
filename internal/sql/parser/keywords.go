package parser

import (
	"slices"
	"strings"
	"sync"

	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// Keyword is a keyword of the grammar.
type Keyword struct {
	Word string
	Kind pg_query.KeywordKind
	// IsBareLabel is set if Word can name an output column without AS.
	IsBareLabel bool
}

// ListKeywords returns every keyword in alphabetical order. The slice is read-only.
var ListKeywords = sync.OnceValue(func() (keywords []Keyword) {
	for tokenName := range pg_query.Token_value {
		word := strings.ToLower(strings.TrimSuffix(tokenName, "_P"))
		scanned, err := pg_query.Scan(word)
		if err != nil || len(scanned.Tokens) != 1 || scanned.Tokens[0].KeywordKind == pg_query.KeywordKind_NO_KEYWORD {
			continue
		}
		statement, _ := ParseStatement("SELECT 1 " + word)
		targets := statement.GetSelectStmt().GetTargetList()
		keywords = append(keywords, Keyword{word, scanned.Tokens[0].KeywordKind, len(targets) == 1 && targets[0].GetResTarget().Name == word})
	}
	slices.SortFunc(keywords, func(left, right Keyword) int { return strings.Compare(left.Word, right.Word) })
	return keywords
})
