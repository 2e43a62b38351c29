package ddl

import (
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
)

// LoadCatalog is catalog.Load that also migrates a catalog of format 1 in memory. The next schema change stores the result.
//
// Stored text of format 1 names functions, and the parameters of a standard body, so objects that were created later
// captured those names. The recorded dependencies tell which objects the names denoted at first.
func LoadCatalog(records []catalog.Record) (*catalog.Catalog, error) {
	stored, err := catalog.Load(records)
	if err != nil || !stored.NeedsMigration() {
		return stored, err
	}
	editor := catalog.NewMigrationEditor(stored)
	for object := range catalog.IterateObjects[catalog.Object](stored) {
		if !slices.ContainsFunc(listStoredTexts(object, object), func(text storedText) bool { return needsMigration(stored, text) }) {
			continue
		}
		migrated, err := migrateObject(editor.GetCatalog(), object.GetHeader().OID)
		if err == nil {
			err = editor.Put(migrated)
		}
		if err != nil {
			return nil, err
		}
	}
	return editor.GetCatalog().WithHashOf(stored), nil
}

func needsMigration(stored *catalog.Catalog, text storedText) bool {
	isFunction := func(dependency catalog.Dependency) bool {
		object := stored.GetObject(dependency.OID)
		_, isFunction := object.(*catalog.Function)
		_, isExtension := object.(*catalog.Extension)
		return isFunction || isExtension
	}
	// The default of a serial column has always had its dependency, and is the most common text.
	hasObjectLiteral := strings.Contains(*text.text, "::reg") && !strings.HasPrefix(*text.text, "nextval(")
	return text.function != nil || hasObjectLiteral || slices.ContainsFunc(*text.dependencies, isFunction) || hasChangedResult(text)
}

// migrateObject returns the object of current with the given OID, with its stored text bound by identity. A text that
// no longer binds stays as it is, so that the database opens and the text reports its error when it is used.
func migrateObject(current *catalog.Catalog, oid catalog.OID) (catalog.Object, error) {
	old := current.GetObject(oid)
	clone, err := catalog.Clone(current, old)
	if err != nil {
		return nil, err
	}
	oldTexts := listStoredTexts(old, old)
	for index, text := range listStoredTexts(old, clone) {
		recorded := *oldTexts[index].dependencies
		if text.function == nil && !needsMigration(current, oldTexts[index]) {
			continue
		}
		if hasChangedResult(oldTexts[index]) {
			text.index.IsInvalid = true
		}
		result, err := text.format(newFormat1Formatter(current, text, recorded))
		switch function, _ := clone.(*catalog.Function); {
		case err != nil && text.function != nil:
			// As a quoted body, it runs as it did in format 1.
			function.Body, _ = catalog.ConvertReturnBody(function.Body)
			function.HasStandardBody = false
			continue
		case err != nil:
			continue
		case text.function != nil:
			// Format 1 made a body depend on every overload of its functions. The parameters' defaults follow.
			function.Dependencies = nil
			for _, other := range oldTexts[index+1:] {
				defaultResult, _ := other.format(newFormat1Formatter(current, other, recorded))
				function.Dependencies = mergeDependencies(function.Dependencies, defaultResult.Dependencies)
			}
		case text.view != nil:
			// Format 1 made a view depend on every column of a function's row type.
			*text.dependencies = nil
		}
		*text.text, *text.dependencies = result.Text, mergeDependencies(*text.dependencies, result.Dependencies)
	}
	return clone, nil
}

func newFormat1Formatter(current *catalog.Catalog, text storedText, recorded []catalog.Dependency) *deparse.Formatter {
	formatter := newDetachedFormatter(current, current)
	formatter.Input.Format1Dependencies = append([]catalog.Dependency{}, recorded...)
	if text.function != nil {
		// A body did not qualify the functions of extensions and the names in reg* literals.
		formatter.Input.SearchPath = catalog.MakeSearchPath(catalog.PublicSchemaName)
		for extension := range current.IterateExtensions() {
			formatter.Input.SearchPath.Schemas = append(formatter.Input.SearchPath.Schemas, current.GetSchemaName(extension))
		}
	}
	return formatter
}
