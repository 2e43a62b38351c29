package ddl

import (
	"regexp"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// These match more than the expressions whose results differ from those of format 1, which only costs a needless rebuild.
var (
	// changedCallPattern matches regular expressions, time zone conversions, and any call of a function. An overload, even
	// one that was dropped since, can have captured such a call.
	changedCallPattern = regexp.MustCompile(`(?i)[\w"]\(|similar|at time zone|(^|[^~])~([^~]|$)`)
	// caseConversionPattern matches the operators that have changed only under the collations C and POSIX.
	caseConversionPattern = regexp.MustCompile(`(?i)ilike|~~\*`)
	asciiCollationPattern = regexp.MustCompile(`(?i)\bcollate\b|::name\b`)
)

// hasChangedResult reports whether text, a key or the predicate of an index, may now give other values than in format 1.
func hasChangedResult(text storedText) bool {
	if text.index == nil || !text.index.IsStored() {
		return false
	}
	source := strings.ToLower(*text.text)
	hasASCIICollation := asciiCollationPattern.MatchString(source) || slices.ContainsFunc(text.site.Table.Columns, func(column catalog.Column) bool {
		columnCollation := column.Type.GetCollation()
		return strings.Contains(source, strings.ToLower(column.Name)) && (column.Collation != "" || columnCollation >= collation.C)
	})
	return changedCallPattern.MatchString(source) || hasASCIICollation && caseConversionPattern.MatchString(source)
}
