package ddl

import (
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/pgcatalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// storedText is one non-empty piece of stored text in an object. Exactly one of site, view and function applies.
type storedText struct {
	text *string
	// dependencies belongs to the index, policy or function, and so can cover several texts.
	dependencies *[]catalog.Dependency
	site         binder.ExpressionSite
	view         *catalog.Table
	function     *catalog.Function
	index        *catalog.Index // Set for a key expression or a predicate.
}

// format binds the text under formatter.Input, and prints it with the names of formatter.Output.
func (s storedText) format(formatter *deparse.Formatter) (deparse.Result, error) {
	switch {
	case s.view != nil:
		return formatter.FormatView(s.view)
	case s.function != nil:
		return formatter.FormatBodyText(s.function)
	default:
		return formatter.FormatText(s.site, *s.text)
	}
}

// withRowType gives site the type of its value if that is composite, because a stored row constructor may have no label.
func withRowType(site binder.ExpressionSite, valueType *types.Type) binder.ExpressionSite {
	if valueType.Fields != nil {
		site.Type = valueType.GetBaseType()
	}
	return site
}

// listStoredTexts returns the texts of object, with sites that bind them to old, an earlier version of it.
func listStoredTexts(old, object catalog.Object) []storedText {
	var texts []storedText
	add := func(template storedText, fields ...*string) {
		for _, field := range fields {
			if *field != "" {
				template.text = field
				texts = append(texts, template)
			}
		}
	}
	if function, ok := object.(*catalog.Function); ok {
		if function.HasStandardBody {
			add(storedText{dependencies: &function.Dependencies, function: old.(*catalog.Function)}, &function.Body)
		}
		for i := range function.Parameters {
			site := withRowType(binder.ExpressionSite{}, old.(*catalog.Function).Parameters[i].Type)
			add(storedText{dependencies: &function.Dependencies, site: site}, &function.Parameters[i].Default)
		}
	}
	table, ok := object.(*catalog.Table)
	if !ok {
		return texts
	}
	oldTable := old.(*catalog.Table)
	rowSite := binder.ExpressionSite{Table: oldTable, AllowSubquery: true}
	add(storedText{dependencies: &table.Dependencies, view: oldTable}, &table.Query)
	for i := range table.Columns {
		column, site := &table.Columns[i], rowSite
		if position := oldTable.FindColumnByID(column.ID); position >= 0 {
			site = withRowType(site, oldTable.Columns[position].Type)
		}
		add(storedText{dependencies: &column.Dependencies, site: site}, &column.Default, &column.Generated)
	}
	for _, index := range table.Indexes {
		template := storedText{dependencies: &index.Dependencies, site: rowSite, index: index}
		add(template, &index.Predicate)
		for i := range index.Keys {
			add(template, &index.Keys[i].Expression)
		}
	}
	for _, check := range table.Checks {
		add(storedText{dependencies: &check.Dependencies, site: rowSite}, &check.Expression)
	}
	for _, trigger := range table.Triggers {
		add(storedText{dependencies: &trigger.Dependencies, site: deparse.GetTriggerSite(oldTable)}, &trigger.When)
	}
	for _, statistics := range table.Statistics {
		for i := range statistics.Expressions {
			add(storedText{dependencies: &statistics.Dependencies, site: rowSite}, &statistics.Expressions[i])
		}
	}
	for _, policy := range table.Policies {
		add(storedText{dependencies: &policy.Dependencies, site: rowSite}, &policy.Using, &policy.WithCheck)
	}
	return texts
}

// newDetachedFormatter returns a formatter of stored text that depends on no session, so that databases can share its results.
func newDetachedFormatter(input, output *catalog.Catalog) *deparse.Formatter {
	names := pgcatalog.NewObjectNames(&exec.Environment{Catalog: input, SearchPath: catalog.MakeSearchPath(catalog.PublicSchemaName)})
	return &deparse.Formatter{
		Input:    plan.Options{Catalog: input, LookupSystemFunctions: pgcatalog.LookupFunctions}.ForStoredText(),
		Output:   catalog.Names{Catalog: output, SearchPath: catalog.StoredSearchPath},
		Settings: types.Settings{Names: detachedNames{names}},
		Style:    deparse.StyleStored,
	}
}

// detachedNames is the input and output of the reg* types other than regrole, which needs the session's role.
type detachedNames struct{ types.ObjectNames }

// ResolveObjectName implements types.ObjectNames.
func (n detachedNames) ResolveObjectName(aliasType *types.Type, text string) (types.OID, error) {
	if aliasType.Is(types.RegRole) {
		return 0, sqlstate.Unsupportedf("a stored constant of type regrole")
	}
	return n.ObjectNames.ResolveObjectName(aliasType, text)
}

// FormatObjectName implements types.ObjectNames.
func (n detachedNames) FormatObjectName(aliasType *types.Type, oid types.OID) (string, bool) {
	if aliasType.Is(types.RegRole) {
		return "", false
	}
	return n.ObjectNames.FormatObjectName(aliasType, oid)
}
