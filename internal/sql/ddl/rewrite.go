package ddl

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/plpgsql"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// changeNames runs change, which renames or moves the object with the given OID or one of its columns or labels, and
// then updates the stored text that mentions the object. It binds each text to the old catalog and prints it with
// the names of the new one.
func (e *executor) changeNames(oid catalog.OID, change func() error) error {
	before := e.Catalog
	if err := change(); err != nil {
		return err
	}
	err := e.rewriteDependents(before, oid, slices.Collect(catalog.IterateObjects[catalog.Object](before)))
	if err != nil || before.GetTable(oid) == nil {
		return err
	}
	return e.checkStandardBodies(before)
}

// checkStandardBodies fails if a standard body that was valid in before no longer is. A body records no dependency on
// the fields of composite values.
func (e *executor) checkStandardBodies(before *catalog.Catalog) error {
	options := e.getFormatter().ForStoredText().Input
	oldOptions := options
	oldOptions.Catalog = before
	for old := range catalog.IterateObjects[*catalog.Function](before) {
		if !old.HasStandardBody {
			continue
		}
		if err := checkChangedBody(options, e.Catalog.GetFunction(old.OID)); err != nil && plpgsql.CheckFunction(oldOptions, old) == nil {
			return err
		}
	}
	return nil
}

// rewriteRowTypeUsers follows a new column, which shifts the positions in stored text that uses the table's row type:
// the column aliases of a function in FROM, and the fields of a row constructor.
func (t *tableEditor) rewriteRowTypeUsers(before *catalog.Catalog) error {
	if err := t.save(); err != nil {
		return err
	}
	var users []catalog.Object
	for object := range catalog.IterateObjects[catalog.Object](before) {
		if table, isTable := object.(*catalog.Table); !isTable || table.OID != t.table.OID && (table.Query != "" || t.table.IsType()) {
			users = append(users, object)
		}
	}
	return t.rewriteDependents(before, t.table.OID, users)
}

// rewriteDependents updates those of candidates, which are objects of before, whose stored text mentions oid.
func (e *executor) rewriteDependents(before *catalog.Catalog, oid catalog.OID, candidates []catalog.Object) error {
	formatter := e.getFormatter().ForStoredText()
	formatter.Input.Catalog = before
	r := &rewriter{formatter: formatter, changedOID: oid}
	for _, object := range candidates {
		if !slices.ContainsFunc(listStoredTexts(object, object), r.isAffected) {
			continue
		}
		err := edit(e, e.Catalog.GetObject(object.GetHeader().OID), func(clone catalog.Object) error {
			return r.rewriteObject(object, clone)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

type rewriter struct {
	formatter  *deparse.Formatter
	changedOID catalog.OID
}

// storedText is one piece of SQL text in an object.
type storedText struct {
	text            *string
	dependencies    []catalog.Dependency
	site            plan.ExpressionSite
	isQuery, isBody bool
}

func (r *rewriter) isAffected(stored storedText) bool {
	return *stored.text != "" && slices.ContainsFunc(stored.dependencies, func(dependency catalog.Dependency) bool {
		object := r.formatter.Input.Catalog.GetObject(dependency.OID)
		if object == nil {
			object = r.formatter.Input.Catalog.GetOwningTable(dependency.OID)
		}
		return dependency.OID == r.changedOID || object.GetHeader().SchemaOID == r.changedOID
	})
}

func (r *rewriter) rewriteObject(old, clone catalog.Object) error {
	for _, stored := range listStoredTexts(old, clone) {
		if !r.isAffected(stored) {
			continue
		}
		var result deparse.Result
		var err error
		switch {
		case stored.isQuery:
			result, err = r.formatter.FormatView(stored.site.Table)
		case stored.isBody:
			result, err = r.rewriteBody(clone.(*catalog.Function))
		default:
			result, err = r.formatter.FormatText(stored.site, *stored.text)
		}
		if err != nil {
			return err
		}
		*stored.text = result.Text
	}
	return nil
}

// listStoredTexts returns the texts of object, with sites that bind them to old, an earlier version of it.
func listStoredTexts(old, object catalog.Object) []storedText {
	var texts []storedText
	add := func(site plan.ExpressionSite, dependencies []catalog.Dependency, fields ...*string) {
		for _, field := range fields {
			texts = append(texts, storedText{text: field, dependencies: dependencies, site: site})
		}
	}
	if function, ok := object.(*catalog.Function); ok {
		if function.HasStandardBody {
			texts = append(texts, storedText{text: &function.Body, dependencies: function.Dependencies, isBody: true})
		}
		for i := range function.Parameters {
			add(plan.ExpressionSite{}, function.Dependencies, &function.Parameters[i].Default)
		}
	}
	table, ok := object.(*catalog.Table)
	if !ok {
		return texts
	}
	oldTable, _ := old.(*catalog.Table)
	rowSite := plan.ExpressionSite{Table: oldTable, AllowSubquery: true}
	texts = append(texts, storedText{text: &table.Query, dependencies: table.Dependencies, site: rowSite, isQuery: true})
	for i := range table.Columns {
		add(rowSite, table.Columns[i].Dependencies, &table.Columns[i].Default, &table.Columns[i].Generated)
	}
	for _, index := range table.Indexes {
		add(rowSite, index.Dependencies, &index.Predicate)
		for i := range index.Keys {
			add(rowSite, index.Dependencies, &index.Keys[i].Expression)
		}
	}
	for _, check := range table.Checks {
		add(rowSite, check.Dependencies, &check.Expression)
	}
	for _, trigger := range table.Triggers {
		add(deparse.GetTriggerSite(oldTable), trigger.Dependencies, &trigger.When)
	}
	for _, policy := range table.Policies {
		add(rowSite, policy.Dependencies, &policy.Using, &policy.WithCheck)
	}
	return texts
}

// rewriteBody follows the new names of objects in a standard body. It cannot follow those of columns and labels.
func (r *rewriter) rewriteBody(function *catalog.Function) (deparse.Result, error) {
	result, err := r.formatter.FormatStoredBody(function.Body)
	if err != nil {
		return result, err
	}
	options, rewritten := r.formatter.Input, *function
	options.Catalog, rewritten.Body = r.formatter.Output.Catalog, result.Text
	return result, checkChangedBody(options, &rewritten)
}

func checkChangedBody(options plan.Options, function *catalog.Function) error {
	if err := plpgsql.CheckFunction(options, function); err != nil {
		return sqlstate.Unsupportedf(`a change that invalidates the body of function "%s"`, function.Name).
			WithDetail("%s.", sqlstate.Convert(err).Message).WithHint("Drop the function first, and create it again afterwards.")
	}
	return nil
}
