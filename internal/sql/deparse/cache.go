package deparse

import (
	"time"

	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// expressionKey identifies a stored expression in catalog.Catalog.PrintedExpressions.
type expressionKey struct {
	table      *catalog.Table
	typeOID    catalog.OID // Zero except for a default.
	storedText string
}

// outputOptions, with the search path, is all that printed text depends on besides the catalog.
type outputOptions struct {
	style               Style
	databaseName        string
	location            *time.Location
	intervalStyle       types.IntervalStyle
	floatDigitReduction int
}

type printedExpression struct {
	options    outputOptions
	searchPath catalog.SearchPath
	text       string
}

// formatCached prints an expression that is stored in site.Table, and reuses the last result if its options are equal.
func (f *Formatter) formatCached(site binder.ExpressionSite, storedText string) (string, error) {
	current := f.Output.Catalog
	if f.Input.Catalog != current || site.Table == nil || current.GetTable(site.Table.OID) != site.Table {
		result, err := f.FormatText(site, storedText)
		return result.Text, err
	}
	key := expressionKey{table: site.Table, storedText: storedText}
	if site.Type != nil {
		key.typeOID = site.Type.OID
	}
	options := outputOptions{f.Style, f.DatabaseName, f.Settings.Location, f.Settings.IntervalStyle, f.Settings.FloatDigitReduction}
	entry, _ := current.PrintedExpressions.Load(key)
	if printed, isFound := entry.(*printedExpression); isFound && printed.options == options && printed.searchPath.Equal(f.Output.SearchPath) {
		return printed.text, nil
	}
	result, err := f.FormatText(site, storedText)
	if err == nil {
		current.PrintedExpressions.Store(key, &printedExpression{options, f.Output.SearchPath, result.Text})
	}
	return result.Text, err
}
